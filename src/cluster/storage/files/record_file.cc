#include "cluster/storage/files/record_file.h"

#include "common/base/check.h"
#include "common/base/checksum.h"

namespace redoguard::storage {
namespace {

uint32_t compute_envelope_checksum(ByteSpan bytes, uint64_t body_size) {
  return compute_crc32c(
      bytes.substr(sizeof(uint32_t), sizeof(EnvelopeHeader) - sizeof(uint32_t) + body_size));
}

}  // namespace

Bytes seal_envelope(DatabaseId database_id, uint64_t sequence, ByteSpan body, uint32_t format_version) {
  Bytes bytes(get_object_bytes(EnvelopeHeader{0, format_version, database_id, sequence, body.size()}));
  bytes.append(body);
  store_unaligned(bytes.data(), compute_envelope_checksum(bytes, body.size()));
  bytes.resize(round_up(bytes.size(), kDiskBlockSize));
  return bytes;
}

Result<Envelope> parse_envelope(ByteSpan bytes, uint32_t max_format_version) {
  if (bytes.size() < sizeof(EnvelopeHeader) || bytes.starts_with(get_object_bytes(EnvelopeHeader{}))) {
    return make_error(ErrorCode::kNotFound, "no record");
  }
  const auto header = load_unaligned<EnvelopeHeader>(bytes.data());
  if (header.body_size > bytes.size() - sizeof(header) ||
      header.checksum != compute_envelope_checksum(bytes, header.body_size)) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch");
  }
  if (header.format_version == 0 || header.format_version > max_format_version) {
    return make_error(ErrorCode::kInvalidArgument, "unsupported format_version={} supported_version={}",
                      header.format_version, max_format_version);
  }
  return Envelope{header, Bytes(bytes.substr(sizeof(header), header.body_size))};
}

std::string RecordFile::get_file_name(uint64_t sequence) const {
  return fmt::format("{}-{}", name_, sequence % 2);
}

Task<SharedBytes> read_preallocated_file(DiskClient& disk, std::string name, uint64_t size) {
  const bool is_allocated = co_await disk.allocate_file(name, size);
  if (!is_allocated) disk.terminate_process(fmt::format("disk full: cannot allocate file={}", name));
  // A killed process leaves writes that are readable but not durable.
  co_await disk.sync_file(name);
  co_return co_await disk.read_range(name, 0, size);
}

Task<std::optional<Envelope>> RecordFile::load_record(bool tolerates_corruption) {
  std::optional<Envelope> newest;
  bool is_second_copy_corrupt = false;
  for (uint64_t copy = 0; copy < 2; ++copy) {
    const std::string name = get_file_name(copy);
    const SharedBytes bytes = co_await read_preallocated_file(disk_, name, file_size_);
    Result<Envelope> envelope = parse_envelope(bytes.get_span(), format_version_);
    if (envelope) {
      if (!newest || envelope->header.sequence > newest->header.sequence) newest = std::move(*envelope);
    } else if (envelope.error().code == ErrorCode::kInvalidArgument) {
      disk_.terminate_process(fmt::format("{}: file={}", envelope.error().message, name));
    } else if (envelope.error().code == ErrorCode::kCorruption && copy == 1) {
      is_second_copy_corrupt = true;
    }
  }
  // The first write of all goes to copy 0, so only that copy can be torn while no record exists.
  if (!newest && is_second_copy_corrupt && !tolerates_corruption) {
    disk_.terminate_process(fmt::format("both copies are damaged: files={0}-0,{0}-1", name_));
  }
  if (newest) next_sequence_ = newest->header.sequence + 1;
  co_return newest;
}

Task<bool> RecordFile::reserve_space(uint64_t body_size) {
  if (body_size <= get_max_body_size()) co_return true;
  const uint64_t file_size = round_up(sizeof(EnvelopeHeader) + body_size, kDiskBlockSize);
  for (uint64_t copy = 0; copy < 2; ++copy) {
    const std::string name = get_file_name(copy);
    const bool is_allocated = co_await disk_.allocate_file(name, file_size);
    if (!is_allocated) co_return false;
  }
  file_size_ = file_size;
  co_return true;
}

void RecordFile::adopt_stored_size(const std::vector<DiskFile>& files) {
  for (const DiskFile& file : files) {
    if (file.name == get_file_name(0) || file.name == get_file_name(1))
      file_size_ = std::max(file_size_, round_up(file.size, kDiskBlockSize));
  }
}

SharedBytes RecordFile::seal_record(DatabaseId database_id, ByteSpan body) {
  REDOGUARD_CHECK(body.size() <= get_max_body_size(), "name={} size={}", name_, body.size());
  return disk_.gather_bytes(seal_envelope(database_id, next_sequence_++, body, written_version_));
}

Task<> RecordFile::write_one_copy(DatabaseId database_id, Bytes body) {
  const std::string name = get_file_name(next_sequence_);
  const SharedBytes data = seal_record(database_id, body);
  co_await disk_.write_durably(name, 0, data);
}

Task<> RecordFile::write_unflushed_copy(DatabaseId database_id, Bytes body) {
  const std::string name = get_file_name(next_sequence_);
  const SharedBytes data = seal_record(database_id, body);
  // The next write goes to the same file, so the other one always holds a durable record.
  ++next_sequence_;
  co_await disk_.write_range(name, 0, data);
}

Task<> RecordFile::write_both_copies(DatabaseId database_id, Bytes body) {
  for (int copy = 0; copy < 2; ++copy) co_await write_one_copy(database_id, body);
}

}  // namespace redoguard::storage
