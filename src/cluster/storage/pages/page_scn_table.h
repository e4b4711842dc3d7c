#pragma once

#include <absl/container/btree_map.h>

#include "cluster/storage/pages/page_scn_manifest.h"
#include "cluster/storage/storage_settings.h"

namespace redoguard::storage {

struct PageVersion {
  PageId page_id;
  Scn scn;
};

// Set in a stored SCN if the page lacks the change with that SCN.
inline constexpr uint64_t kSkippedChangeFlag = uint64_t{1} << 63;
// Set in a stored SCN if a rewind has written the page, and no later write of it has begun.
inline constexpr uint64_t kRewoundPageFlag = uint64_t{1} << 62;
// Replaces an SCN that neither copy of the table holds any more.
inline constexpr Scn kLostPageScn{UINT64_MAX};

// Two copies of a sparse file with one SCN per page, and a cache of its blocks. Each sector has its own
// checksum, so a torn block is valid. The SCNs of an unwritten sector are 0.
class PageScnTable {
 public:
  static constexpr size_t kSectorPageCount = 63;
  static constexpr size_t kBlockPageCount = 8 * kSectorPageCount;
  // The table is written in aligned ranges of this many pages.
  static constexpr size_t kRangePageCount = 64 * kBlockPageCount;
  // The ranges of one write_scns call, which share one flush per copy.
  static constexpr size_t kMaxWrittenRangeCount = 32;

  PageScnTable(DiskClient& disk, const StorageSettings& settings);

  Task<> open_file();
  // No page at or above it has an SCN.
  [[nodiscard]] PageId get_page_limit() const;
  // The table holds the entries of all log files up to this generation.
  [[nodiscard]] uint64_t get_merged_generation() const { return manifest_.get_merged_generation(); }
  // Calls of these three must not overlap. They are durable, and return false if the disk is full.
  // `generation` is that of the log file whose entries are written, or discarded with all earlier ones.
  Task<bool> write_scns(const std::vector<PageVersion>& ascending_versions, uint64_t generation);
  Task<bool> finish_merge(uint64_t generation);
  Task<> remove_file(uint64_t generation);
  // Fills in the `scn` fields. A concurrent write gives each page its old or its new SCN.
  Task<> read_scns(std::vector<PageVersion>& versions);

 private:
  using Block = std::array<Scn, kBlockPageCount>;
  struct CachedBlock {
    uint64_t block_index = 0;
    std::unique_ptr<Block> scns;
  };
  struct RangeWrite {
    uint64_t last_block_index = 0;
    std::span<const PageVersion> versions;
    // The rest is set by rewrite_ranges.
    PageScnManifest::Range range;
    std::vector<Scn> scns;
    SharedBytes sectors;
  };

  [[nodiscard]] Block* find_cached_block(uint64_t block_index);
  [[nodiscard]] bool is_unchanged_since(uint64_t sequence) const {
    return change_sequence_ == sequence && sequence % 2 == 0;
  }
  // `first_copy` is a read of the blocks that fill `scns`, and `range` their manifest entry before that read.
  Task<> decode_blocks(Future<SharedBytes> first_copy, PageScnManifest::Range range, uint64_t offset,
                       std::span<Scn> scns);
  // `writes` ascend.
  Task<bool> rewrite_ranges(std::vector<RangeWrite> writes, uint64_t generation);
  Task<bool> migrate_ranges(uint64_t generation);
  Task<bool> write_copy(size_t copy_index, const std::vector<RangeWrite>& writes);

  DiskClient& disk_;
  PageScnManifest manifest_;
  std::array<uint64_t, 2> file_sizes_{};  // Per copy.
  Condition write_finished_;
  // Odd while the file changes. A block that was read across a change is not cached.
  uint64_t change_sequence_ = 0;
  uint64_t cache_slot_count_;
  absl::btree_map<uint64_t, CachedBlock> cache_;  // By block index modulo cache_slot_count_.
};

}  // namespace redoguard::storage
