#include "commands/etcd_launcher/raft_log.h"

#include <array>
#include <fstream>
#include <set>

#include "common/base/checksum.h"

namespace redoguard {
namespace {

// The format is that of etcd's wal/decoder.go and wal/walpb/record.proto.
enum RecordType : uint8_t { kMetadata = 1, kEntry = 2, kChecksum = 4, kSnapshot = 5 };
constexpr uint64_t kRecordSizeMask = (uint64_t{1} << 56) - 1;
constexpr size_t kWalFrameAlignment = 8;

// A protobuf message with at most one length-delimited field.
struct ProtobufMessage {
  std::array<uint64_t, 5> integers{};  // By field number.
  ByteSpan data;
};

std::optional<uint64_t> consume_varint(ByteSpan& bytes) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !bytes.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(bytes.front());
    bytes.remove_prefix(1);
    value |= uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) return value;
  }
  return std::nullopt;
}

std::optional<ProtobufMessage> parse_message(ByteSpan bytes) {
  constexpr uint64_t kVarintWireType = 0;
  ProtobufMessage message;
  while (!bytes.empty()) {
    const std::optional<uint64_t> tag = consume_varint(bytes);
    const std::optional<uint64_t> value = consume_varint(bytes);
    if (!tag || !value || *tag / 8 >= message.integers.size()) return std::nullopt;
    if (*tag % 8 == kVarintWireType) {
      message.integers[*tag / 8] = *value;
      continue;
    }
    if (*value > bytes.size()) return std::nullopt;
    message.data = bytes.substr(0, *value);
    bytes.remove_prefix(*value);
  }
  return message;
}

// Returns false if the record is invalid.
bool summarize_record(ByteSpan bytes, RaftLogSummary& summary) {
  const std::optional<ProtobufMessage> record = parse_message(bytes);
  if (!record) return false;
  const uint64_t type = record->integers[1];
  const auto checksum = static_cast<uint32_t>(record->integers[2]);
  if (type != kChecksum && checksum != compute_crc32c(record->data, summary.checksum)) return false;
  const std::optional<ProtobufMessage> payload = parse_message(record->data);
  if (!payload) return false;
  const auto& fields = payload->integers;
  summary.checksum = checksum;
  if (type == kMetadata) {
    summary.member_id = fields[1];
    summary.cluster_id = fields[2];
  }
  // An entry replaces all entries from its index on. A snapshot record may follow entries that are newer.
  if (type == kEntry) summary.last_entry = {.term = fields[2], .index = fields[3]};
  if (type == kSnapshot)
    summary.last_entry = std::max(summary.last_entry, {.term = fields[2], .index = fields[1]});
  return true;
}

}  // namespace

void summarize_raft_log_file(ByteSpan content, RaftLogSummary& summary) {
  while (!summary.is_damaged && content.size() >= sizeof(uint64_t)) {
    const uint64_t size = load_unaligned<uint64_t>(content.data()) & kRecordSizeMask;
    if (size == 0) return;  // The rest is preallocated space.
    content.remove_prefix(sizeof(uint64_t));
    const uint64_t padded_size = round_up(size, kWalFrameAlignment);
    summary.is_damaged = padded_size > content.size() || !summarize_record(content.substr(0, size), summary);
    if (!summary.is_damaged) content.remove_prefix(padded_size);
  }
}

std::optional<RaftLogSummary> read_raft_log(const std::filesystem::path& data_directory) {
  const std::filesystem::path directory = data_directory / kEtcdStateDirectory / "wal";
  if (!std::filesystem::exists(directory)) return std::nullopt;
  std::set<std::filesystem::path> files;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() == ".wal") files.insert(entry.path());
  }
  if (files.empty()) return std::nullopt;
  // Each file repeats the metadata and the checksum, but the last one may have no entry yet.
  while (files.size() > 2) files.erase(files.begin());
  RaftLogSummary summary;
  for (const std::filesystem::path& file : files) {
    Bytes content(std::filesystem::file_size(file), '\0');
    if (!std::ifstream(file, std::ios::binary).read(content.data(), std::ssize(content)))
      throw std::runtime_error("cannot read " + file.string());
    summarize_raft_log_file(content, summary);
  }
  return summary;
}

}  // namespace redoguard
