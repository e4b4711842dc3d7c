#pragma once

#include <absl/container/btree_map.h>

#include "cluster/storage/disk_client.h"
#include "cluster/storage/storage_settings.h"

namespace redoguard::storage {

struct PageVersion {
  PageId page_id;
  Scn scn;
};

// Set in a stored SCN if the page lacks the change with that SCN.
inline constexpr uint64_t kSkippedChangeFlag = uint64_t{1} << 63;

// A sparse file with one SCN per page, and a cache of its blocks. Each sector has its own checksum, so a torn
// block is valid. The SCNs of an unwritten or damaged sector are 0.
class PageScnTable {
 public:
  static constexpr size_t kSectorPageCount = 63;
  static constexpr size_t kBlockPageCount = 8 * kSectorPageCount;
  // The pages of one write_scns call lie in one aligned range of this many pages.
  static constexpr size_t kRangePageCount = 64 * kBlockPageCount;

  PageScnTable(DiskClient& disk, const StorageSettings& settings);

  Task<> open_file();
  // No page at or above it has an SCN.
  [[nodiscard]] PageId get_page_limit() const { return {file_size_ / kDiskBlockSize * kBlockPageCount}; }
  // Calls of these two must not overlap. write_scns is durable, and returns false if the disk is full.
  Task<bool> write_scns(const std::vector<PageVersion>& ascending_versions);
  Task<> remove_file();
  // Fills in the `scn` fields. A concurrent write gives each page its old or its new SCN.
  Task<> read_scns(std::vector<PageVersion>& versions);

 private:
  using Block = std::array<Scn, kBlockPageCount>;
  struct CachedBlock {
    uint64_t block_index = 0;
    std::unique_ptr<Block> scns;
  };

  [[nodiscard]] Block* find_cached_block(uint64_t block_index);

  DiskClient& disk_;
  uint64_t file_size_ = 0;
  // Odd while the file changes. A block that was read across a change is not cached.
  uint64_t change_sequence_ = 0;
  uint64_t cache_slot_count_;
  absl::btree_map<uint64_t, CachedBlock> cache_;  // By block index modulo cache_slot_count_.
};

}  // namespace redoguard::storage
