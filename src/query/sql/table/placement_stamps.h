#pragma once

#include <absl/container/flat_hash_map.h>

#include "query/sql/table/table.h"

namespace redoguard::sql {

// The tree stamp under which placement knows the rows of `table`. A session cannot tell the partition of a
// row, so a partitioned table and all its partitions have the same one.
[[nodiscard]] inline uint64_t get_placement_stamp(const Table& table) {
  if (table.partition_key) return table.partition_key->id;
  return table.partition ? table.partition->parent_id : table.tree.stamp;
}

// Gives that stamp for the pages that a writer has used. No result depends on it.
class PlacementStamps {
 public:
  void add_table(const Table& table) {
    if (!table.partition && stamps_.empty()) return;
    if (stamps_.size() >= kMaxStampCount) stamps_.clear();
    if (table.partition) {
      stamps_[table.tree.stamp] = table.partition->parent_id;
    } else {
      stamps_.erase(table.tree.stamp);  // It may have been detached.
    }
  }
  [[nodiscard]] uint64_t get_stamp(uint64_t tree_stamp) const {
    const auto found = stamps_.find(tree_stamp);
    return found == stamps_.end() ? tree_stamp : found->second;
  }

 private:
  static constexpr size_t kMaxStampCount = 65'536;

  absl::flat_hash_map<uint64_t, uint64_t> stamps_;  // By the stamp of a partition's tree.
};

}  // namespace redoguard::sql
