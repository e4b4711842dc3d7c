#include "commands/backup/block_file.h"

#include <fcntl.h>

#include "common/base/checksum.h"

namespace redoguard::backup {
namespace {

constexpr uint64_t kMaxFileSize = kGibibyte;
constexpr uint32_t kMaxBlockCount = 4096;

struct BlockPrefix {
  uint32_t checksum;
  uint32_t payload_checksum;
  uint64_t header_size;
  uint64_t payload_size;
};
static_assert(sizeof(BlockPrefix) == 24);

// It covers `position`, so that a block of another file or backup is invalid.
uint32_t compute_block_checksum(uint64_t backup_id, const FileReference& position, const BlockPrefix& prefix,
                                ByteSpan header) {
  uint32_t checksum = 0;
  for (const ByteSpan part : {get_object_bytes(backup_id), get_object_bytes(position),
                              get_object_bytes(prefix).substr(sizeof(prefix.checksum)), header}) {
    checksum = compute_crc32c(part, checksum);
  }
  return checksum;
}

}  // namespace

PageId BlockHeader::get_page_end() const {
  return std::max(page_ids.empty() ? PageId{} : PageId{page_ids.back().value + 1},
                  unchanged_pages.empty() ? PageId{} : unchanged_pages.back().end);
}

BlockWriter::BlockWriter(const std::filesystem::path& path, uint64_t backup_id, uint64_t number)
    : file_(path, O_WRONLY | O_CREAT | O_TRUNC), backup_id_(backup_id), reference_{number} {}

FileReference BlockWriter::append_block(const BlockHeader& header, ByteSpan payload) {
  Bytes bytes = encode_value(header);
  const uint64_t header_offset = reference_.size + sizeof(BlockPrefix);
  if (payload.size() >= kMinDirectSize)
    bytes.resize(round_up(header_offset + bytes.size(), kDiskBlockSize) - header_offset);
  BlockPrefix prefix{0, compute_crc32c(payload), bytes.size(), payload.size()};
  prefix.checksum = compute_block_checksum(backup_id_, reference_, prefix, bytes);
  bytes.insert(0, get_object_bytes(prefix));
  file_.write_range(reference_.size, bytes);
  file_.write_range(reference_.size + bytes.size(), payload);
  reference_.size += bytes.size() + payload.size();
  ++block_count_;
  return reference_;
}

void BlockWriter::sync_blocks() {
  if (synced_size_ != reference_.size) file_.sync_file();
  synced_size_ = reference_.size;
}

bool BlockWriter::is_full() const {
  return reference_.size >= kMaxFileSize || block_count_ == kMaxBlockCount;
}

BlockReader::BlockReader(const std::filesystem::path& path, uint64_t backup_id,
                         const FileReference& reference)
    : file_(path, O_RDONLY), reference_(reference) {
  if (const uint64_t size = file_.get_size(); size < reference.size) {
    throw BackupError(ErrorCode::kCorruption, "file={} is truncated: size={} expected_size={}", path.string(),
                      size, reference.size);
  }
  for (uint64_t offset = 0; offset < reference.size;) {
    const auto prefix = load_unaligned<BlockPrefix>(file_.read_range(offset, sizeof(BlockPrefix)).data());
    if (prefix.header_size > reference.size - offset) throw_damage(offset);
    const SharedBytes header = file_.read_range(offset + sizeof(prefix), prefix.header_size);
    if (prefix.checksum !=
        compute_block_checksum(backup_id, {reference.number, offset}, prefix, header.get_span()))
      throw_damage(offset);
    offset += sizeof(prefix) + header.size();
    blocks_.push_back({{}, offset, prefix.payload_size, prefix.payload_checksum});
    Decoder(header.get_span()).read_value(blocks_.back().header);
    offset += prefix.payload_size;
  }
  std::ranges::stable_sort(blocks_, {}, [](const Block& block) { return block.header.range; });
}

const SharedBytes& BlockReader::read_payload(const Block& block) {
  if (cached_offset_ == block.payload_offset) return cached_payload_;
  SharedBytes payload = file_.read_range(block.payload_offset, block.payload_size);
  if (compute_crc32c(payload.get_span()) != block.payload_checksum) throw_damage(block.payload_offset);
  cached_offset_ = block.payload_offset;
  cached_payload_ = std::move(payload);
  return cached_payload_;
}

void BlockReader::throw_damage(uint64_t offset) const {
  throw BackupError(ErrorCode::kCorruption, "file={} is damaged: checksum mismatch at offset={}",
                    file_.get_path().string(), offset);
}

}  // namespace redoguard::backup
