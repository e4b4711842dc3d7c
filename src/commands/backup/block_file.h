#pragma once

// A data file of a backup is a sequence of blocks. docs/formats.md describes them.

#include "commands/backup/file_store.h"
#include "platform/encryption/cipher.h"

namespace redoguard::backup {

// Describes either bytes of a stream or pages.
struct BlockHeader {
  StreamRange range;
  std::vector<PageId> page_ids;            // Ascending; the payload holds these.
  std::vector<PageRange> unchanged_pages;  // The previous layer describes these.
  std::vector<Scn> page_scns;  // Of `page_ids`. BlockWriter sets them; releases up to 0.6.0 wrote none.

  [[nodiscard]] PageId get_page_end() const;
};

class BlockWriter {
 public:
  // `cipher` is null for an unencrypted backup.
  BlockWriter(std::unique_ptr<OutputFile> file, uint64_t backup_id, uint64_t number,
              std::shared_ptr<const Cipher> cipher);

  // Returns the reference that includes the block. It is durable after sync_blocks. A release that does not
  // support `version` takes the block for damaged.
  FileReference append_block(BlockHeader header, ByteSpan payload, ClusterVersion version);
  void sync_blocks();
  [[nodiscard]] bool is_full() const;

 private:
  std::unique_ptr<OutputFile> file_;
  std::shared_ptr<const Cipher> cipher_;
  uint64_t backup_id_;
  FileReference reference_;
  uint64_t synced_size_ = 0;
  uint32_t block_count_ = 0;
};

// Throws BackupError if `file` is shorter than `reference`.
void check_file_size(const InputFile& file, const FileReference& reference);

// Throws FileDamageError with the path if the file is missing, or if a requested block is damaged.
class BlockReader {
 public:
  struct Block {
    BlockHeader header;
    uint64_t payload_offset = 0;
    uint64_t payload_size = 0;
    uint32_t payload_checksum = 0;
    CipherSeal payload_seal;
  };

  // Reads the headers up to the first damaged one. The blocks before it stay readable. It takes the first
  // headers from `previous` if that has read a shorter reference to the same file.
  BlockReader(FileStore& store, uint64_t backup_id, const FileReference& reference,
              std::shared_ptr<const Cipher> cipher, BlockReader* previous = nullptr);

  [[nodiscard]] bool covers_reference(const FileReference& reference) const {
    return reference.number == reference_.number && reference.size <= reference_.size;
  }
  [[nodiscard]] const std::vector<Block>& get_blocks() const { return blocks_; }
  // Throws if get_blocks omits the end of the reference.
  void check_completeness() const;
  // Keeps the last payload in memory.
  const SharedBytes& read_payload(const Block& block);

 private:
  void read_headers(uint64_t backup_id, uint64_t offset);
  [[noreturn]] void throw_damage(uint64_t offset, std::string_view reason = "checksum mismatch") const;

  std::unique_ptr<InputFile> file_;
  std::shared_ptr<const Cipher> cipher_;
  FileReference reference_;
  std::vector<Block> blocks_;  // Ascending by position in the streams, or by page.
  std::optional<BackupError> header_error_;
  uint64_t cached_offset_ = 0;
  SharedBytes cached_payload_;
};

}  // namespace redoguard::backup
