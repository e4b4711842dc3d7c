#pragma once

#include <absl/container/btree_map.h>

#include "cluster/storage/files/record_file.h"

namespace redoguard::storage {

// Lists the last write of each range of the PageScnTable, which distinguishes a lost sector from an unwritten
// one and an outdated sector from a current one. Calls of the methods that return a task must not overlap.
class PageScnManifest {
 public:
  struct Range {
    uint32_t range_index = 0;
    uint32_t block_count = 0;  // Written, from the start of the range.
    uint32_t generation = 0;   // Of the log file whose merge wrote these blocks.
  };

  explicit PageScnManifest(DiskClient& disk) : file_(disk, "page-scn-manifest", kDiskBlockSize) {}

  // `files` lists the directory. The manifest is empty if it has no valid copy.
  Task<> load_manifest(const std::vector<DiskFile>& files);
  // Makes the calls of set_range and remove_ranges durable. Returns false if the disk is full.
  Task<bool> store_manifest(uint64_t merged_generation);

  // The table holds the entries of all log files up to this generation.
  [[nodiscard]] uint64_t get_merged_generation() const { return merged_generation_; }
  [[nodiscard]] Range get_range(uint32_t range_index) const;
  [[nodiscard]] Range get_last_range() const { return ranges_.empty() ? Range{} : ranges_.rbegin()->second; }
  void set_range(Range range) { ranges_[range.range_index] = range; }
  void remove_ranges() { ranges_.clear(); }

 private:
  RecordFile file_;
  uint64_t merged_generation_ = 0;
  absl::btree_map<uint32_t, Range> ranges_;
};

}  // namespace redoguard::storage
