#pragma once

// A data file of a backup is a sequence of blocks. docs/formats.md describes them.

#include "commands/backup/catalog.h"
#include "commands/backup/posix_file.h"

namespace redoguard::backup {

// Describes either bytes of a stream or pages.
struct BlockHeader {
  StreamRange range;
  std::vector<PageId> page_ids;            // Ascending; the payload holds these.
  std::vector<PageRange> unchanged_pages;  // The previous layer describes these.

  [[nodiscard]] PageId get_page_end() const;
};

class BlockWriter {
 public:
  // Creates or empties the file.
  BlockWriter(const std::filesystem::path& path, uint64_t backup_id, uint64_t number);

  // Returns the reference that includes the block. It is durable after sync_blocks.
  FileReference append_block(const BlockHeader& header, ByteSpan payload);
  void sync_blocks();
  [[nodiscard]] bool is_full() const;

 private:
  PosixFile file_;
  uint64_t backup_id_;
  FileReference reference_;
  uint64_t synced_size_ = 0;
  uint32_t block_count_ = 0;
};

// Throws BackupError with the path if the file is missing or damaged.
class BlockReader {
 public:
  struct Block {
    BlockHeader header;
    uint64_t payload_offset = 0;
    uint64_t payload_size = 0;
    uint32_t payload_checksum = 0;
  };

  // Reads all headers.
  BlockReader(const std::filesystem::path& path, uint64_t backup_id, const FileReference& reference);

  [[nodiscard]] bool covers_reference(const FileReference& reference) const {
    return reference.number == reference_.number && reference.size <= reference_.size;
  }
  [[nodiscard]] const std::vector<Block>& get_blocks() const { return blocks_; }
  // Keeps the last payload in memory.
  const SharedBytes& read_payload(const Block& block);

 private:
  [[noreturn]] void throw_damage(uint64_t offset) const;

  PosixFile file_;
  FileReference reference_;
  std::vector<Block> blocks_;  // Ascending by position in the streams, or by page.
  uint64_t cached_offset_ = 0;
  SharedBytes cached_payload_;
};

}  // namespace redoguard::backup
