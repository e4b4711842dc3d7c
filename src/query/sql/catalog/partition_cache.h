#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "query/sql/table/table.h"
#include "query/tree/tree_store.h"

namespace redoguard::sql {

struct Partition : Table {
  // A row that is checked and encoded for the parent needs no further check and has the same encoding here.
  bool has_parent_layout = false;
};

using PartitionPointer = std::shared_ptr<const Partition>;

// The partitions that statements have used, as tables. It belongs to the Table of their parent, and so
// outlives the plans and the catalog versions. Bounded and thread-safe. Methods throw SqlError, and may
// invalidate the pointers of `store`.
class PartitionCache {
 public:
  // The partition that takes `row`, or nullptr. A cached range costs no page but the guard page.
  [[nodiscard]] PartitionPointer route_row(TreeStore& store, const Table& parent, const Value* row);
  // The same for a whole partition key.
  [[nodiscard]] PartitionPointer route_key(TreeStore& store, const Table& parent, ByteSpan key);
  [[nodiscard]] PartitionPointer find_default_partition(TreeStore& store, const Table& parent);
  // nullptr if a page is missing.
  [[nodiscard]] PartitionPointer load_partition(TreeStore& store, const Table& parent,
                                                const std::string& name);

 private:
  struct CachedPartition {
    PartitionPointer partition;
    Bytes catalog_row;
    uint64_t catalog_version_id = 0;  // Of a catalog that is known to have this row, or 0.
    size_t memory_size = 0;
  };

  void store_partition(const std::string& name, CachedPartition entry);

  std::mutex mutex_;  // Never held during a call on a store.
  absl::flat_hash_map<std::string, CachedPartition> partitions_;
  size_t memory_size_ = 0;
  // The entries of `partitions_` with this catalog version, by their upper bounds.
  uint64_t range_version_id_ = 0;
  absl::btree_map<Bytes, PartitionPointer, std::less<>> ranges_;
};

}  // namespace redoguard::sql
