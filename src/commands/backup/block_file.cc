#include "commands/backup/block_file.h"

#include "commands/backup/posix_file.h"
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
                                ByteSpan header, ClusterVersion version) {
  uint32_t checksum = 0;
  for (const ByteSpan part : {get_object_bytes(backup_id), get_object_bytes(position),
                              get_object_bytes(prefix).substr(sizeof(prefix.checksum)), header}) {
    checksum = compute_crc32c(part, checksum);
  }
  return version == kFirstClusterVersion ? checksum : compute_crc32c(get_object_bytes(version), checksum);
}

bool has_valid_checksum(uint64_t backup_id, const FileReference& position, const BlockPrefix& prefix,
                        ByteSpan header) {
  for (ClusterVersion version = kFirstClusterVersion; version <= get_process_versions().get_range().newest;
       ++version) {
    if (prefix.checksum == compute_block_checksum(backup_id, position, prefix, header, version)) return true;
  }
  return false;
}

Bytes make_header_context(uint64_t backup_id, const FileReference& position, uint64_t payload_size) {
  return encode_value(backup_id) + encode_value(position) + encode_value(payload_size);
}

std::unique_ptr<InputFile> open_data_file(FileStore& store, const FileReference& reference) {
  try {
    return store.open_file(reference);
  } catch (const BackupError& error) {
    throw FileDamageError(error, reference.number);
  }
}

BackupError make_truncation_error(const InputFile& file, uint64_t size, const FileReference& reference) {
  return {ErrorCode::kCorruption, "file={} is truncated: size={} expected_size={}", file.get_name(), size,
          reference.size};
}

}  // namespace

PageId BlockHeader::get_page_end() const {
  return std::max(page_ids.empty() ? PageId{} : PageId{page_ids.back().value + 1},
                  unchanged_pages.empty() ? PageId{} : unchanged_pages.back().end);
}

BlockWriter::BlockWriter(std::unique_ptr<OutputFile> file, uint64_t backup_id, uint64_t number,
                         std::shared_ptr<const Cipher> cipher)
    : file_(std::move(file)), cipher_(std::move(cipher)), backup_id_(backup_id), reference_{number} {}

FileReference BlockWriter::append_block(BlockHeader header, ByteSpan payload, ClusterVersion version) {
  for (size_t index = 0; index < header.page_ids.size(); ++index)
    header.page_scns.push_back(load_unaligned<PageHeader>(payload.data() + index * kPageSize).scn);
  Bytes bytes = encode_value(header);
  Bytes ciphertext(cipher_ ? payload : ByteSpan());
  if (cipher_) {
    // The header's authentication covers the payload's seal, and so binds the payload to this block.
    bytes.insert(0, encode_value(cipher_->encrypt_in_place(ciphertext, "")));
    payload = ciphertext;
  }
  const uint64_t header_offset = reference_.size + sizeof(BlockPrefix) + (cipher_ ? sizeof(CipherSeal) : 0);
  if (payload.size() >= kMinDirectSize)
    bytes.resize(round_up(header_offset + bytes.size(), kDiskBlockSize) - header_offset);
  if (cipher_)
    bytes = cipher_->encrypt_message(bytes, make_header_context(backup_id_, reference_, payload.size()));
  BlockPrefix prefix{0, compute_crc32c(payload), bytes.size(), payload.size()};
  prefix.checksum = compute_block_checksum(backup_id_, reference_, prefix, bytes, version);
  bytes.insert(0, get_object_bytes(prefix));
  file_->append_bytes(bytes);
  file_->append_bytes(payload);
  reference_.size += bytes.size() + payload.size();
  ++block_count_;
  return reference_;
}

void BlockWriter::sync_blocks() {
  if (synced_size_ != reference_.size) file_->sync_file();
  synced_size_ = reference_.size;
}

bool BlockWriter::is_full() const {
  return reference_.size >= kMaxFileSize || block_count_ == kMaxBlockCount;
}

void check_file_size(const InputFile& file, const FileReference& reference) {
  if (const uint64_t size = file.get_size(); size < reference.size)
    throw make_truncation_error(file, size, reference);
}

BlockReader::BlockReader(FileStore& store, uint64_t backup_id, const FileReference& reference,
                         std::shared_ptr<const Cipher> cipher, BlockReader* previous)
    : file_(open_data_file(store, reference)), cipher_(std::move(cipher)), reference_(reference) {
  uint64_t offset = 0;
  if (previous != nullptr && !previous->header_error_ && covers_reference(previous->reference_)) {
    blocks_ = std::move(previous->blocks_);
    offset = std::exchange(previous->reference_, {}).size;
  }
  try {
    read_headers(backup_id, offset);
  } catch (const BackupError& error) {
    header_error_ = error;
  }
  std::ranges::stable_sort(blocks_, {}, [](const Block& block) { return block.header.range; });
}

void BlockReader::read_headers(uint64_t backup_id, uint64_t offset) {
  const uint64_t file_size = file_->get_size();
  while (offset < reference_.size && offset + sizeof(BlockPrefix) <= file_size) {
    const auto prefix = load_unaligned<BlockPrefix>(file_->read_range(offset, sizeof(BlockPrefix)).data());
    if (prefix.header_size > reference_.size - offset) throw_damage(offset);
    const SharedBytes header = file_->read_range(offset + sizeof(prefix), prefix.header_size);
    if (!has_valid_checksum(backup_id, {reference_.number, offset}, prefix, header.get_span()))
      throw_damage(offset);
    const std::optional<Bytes> plaintext =
        cipher_ ? cipher_->decrypt_message(
                      header.get_span(),
                      make_header_context(backup_id, {reference_.number, offset}, prefix.payload_size))
                : Bytes(header.get_span());
    if (!plaintext) throw_damage(offset, "authentication failure");
    offset += sizeof(prefix) + header.size();
    blocks_.push_back({{}, offset, prefix.payload_size, prefix.payload_checksum});
    Decoder decoder(*plaintext);
    if (cipher_) decoder.read_value(blocks_.back().payload_seal);
    decoder.read_value(blocks_.back().header);
    offset += prefix.payload_size;
  }
  if (file_size < reference_.size) throw make_truncation_error(*file_, file_size, reference_);
}

void BlockReader::check_completeness() const {
  if (header_error_) throw FileDamageError(*header_error_, reference_.number);
}

const SharedBytes& BlockReader::read_payload(const Block& block) {
  if (cached_offset_ == block.payload_offset) return cached_payload_;
  try {
    SharedBytes payload = file_->read_range(block.payload_offset, block.payload_size);
    if (compute_crc32c(payload.get_span()) != block.payload_checksum) throw_damage(block.payload_offset);
    if (cipher_) {
      Bytes plaintext(payload.get_span());
      if (!cipher_->decrypt_in_place(plaintext, "", block.payload_seal))
        throw_damage(block.payload_offset, "authentication failure");
      payload = SharedBytes(std::move(plaintext));
    }
    cached_payload_ = std::move(payload);
  } catch (const BackupError& error) {
    throw FileDamageError(error, reference_.number);
  }
  cached_offset_ = block.payload_offset;
  return cached_payload_;
}

void BlockReader::throw_damage(uint64_t offset, std::string_view reason) const {
  throw BackupError(ErrorCode::kCorruption, "file={} is damaged: {} at offset={}", file_->get_name(), reason,
                    offset);
}

}  // namespace redoguard::backup
