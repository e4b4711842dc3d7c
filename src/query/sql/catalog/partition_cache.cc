#include "query/sql/catalog/partition_cache.h"

#include <algorithm>

#include "query/sql/catalog/partition_store.h"
#include "query/sql/table/partition_bounds.h"

namespace redoguard::sql {
namespace {

// About 5,000 partitions of a table with 15 columns.
constexpr size_t kMaxPartitionCacheSize = 32 * kMebibyte;

// A partition has all the constraints of its parent, so equal counts mean equal constraints.
bool has_same_row_layout(const Table& parent, const Table& partition) {
  return partition.key_columns == parent.key_columns &&
         partition.added_column_count == parent.added_column_count &&
         partition.checks.size() == parent.checks.size() &&
         std::ranges::equal(partition.columns, parent.columns, {}, &Column::is_not_null,
                            &Column::is_not_null) &&
         std::ranges::equal(partition.indexes, parent.indexes, {}, &Index::parent_index, &Index::name);
}

}  // namespace

PartitionPointer PartitionCache::route_row(TreeStore& store, const Table& parent, const Value* row) {
  Bytes key;
  return encode_partition_key(parent, parent.partition_key->columns, row, key)
             ? route_key(store, parent, key)
             : find_default_partition(store, parent);
}

PartitionPointer PartitionCache::route_key(TreeStore& store, const Table& parent, ByteSpan key) {
  const uint64_t version_id = store.get_catalog_version_id().value_or(0);
  {
    const std::lock_guard lock(mutex_);
    const auto found = ranges_.upper_bound(key);
    if (version_id == range_version_id_ && found != ranges_.end() &&
        found->second->partition->contains_key(key))
      return found->second;
  }
  const std::optional<PartitionRange> range = find_partition_range(store, parent.partition_key->id, key);
  if (!range) return find_default_partition(store, parent);
  PartitionPointer partition = load_partition(store, parent, range->table_name);
  if (partition == nullptr || store.get_run().control.is_incomplete()) return partition;
  const std::lock_guard lock(mutex_);
  if (std::exchange(range_version_id_, version_id) != version_id) ranges_.clear();
  ranges_[range->upper] = partition;
  return partition;
}

PartitionPointer PartitionCache::find_default_partition(TreeStore& store, const Table& parent) {
  if (!parent.partition_key->has_default_partition) return nullptr;
  const std::optional<std::string> name = find_default_partition_name(store, parent.partition_key->id);
  return name ? load_partition(store, parent, *name) : nullptr;
}

PartitionPointer PartitionCache::load_partition(TreeStore& store, const Table& parent,
                                                const std::string& name) {
  const uint64_t version_id = store.get_catalog_version_id().value_or(0);
  CachedPartition entry;
  {
    const std::lock_guard lock(mutex_);
    if (const auto found = partitions_.find(name); found != partitions_.end()) {
      if (version_id != 0 && found->second.catalog_version_id == version_id) return found->second.partition;
      entry = found->second;
    }
  }
  const std::optional<ByteSpan> row = store.find_value(kCatalogTree, name);
  if (!row) {
    if (store.get_run().control.is_incomplete()) return nullptr;
    throw_error(sqlstate::kDataCorrupted, R"(the partition "{}" of table "{}" does not exist)", name,
                parent.name);
  }
  if (entry.catalog_row != *row) {
    entry.catalog_row = *row;
    add_current_cost(entry.catalog_row.size());
    Partition partition{build_table(decode_table_record(entry.catalog_row))};
    // A schema change of an incomplete run may have been partly applied.
    if (!partition.partition || partition.columns.size() != parent.columns.size()) {
      if (store.get_run().control.is_incomplete()) return nullptr;
      throw_error(sqlstate::kDataCorrupted, R"(the table "{}" is no partition of table "{}")", name,
                  parent.name);
    }
    partition.has_parent_layout = has_same_row_layout(parent, partition);
    entry.memory_size = sizeof(Partition) + partition.memory_size + entry.catalog_row.size();
    entry.partition = std::make_shared<const Partition>(std::move(partition));
  }
  PartitionPointer partition = entry.partition;
  entry.catalog_version_id = store.get_run().control.is_incomplete() ? 0 : version_id;
  store_partition(name, std::move(entry));
  return partition;
}

void PartitionCache::store_partition(const std::string& name, CachedPartition entry) {
  const std::lock_guard lock(mutex_);
  if (memory_size_ > kMaxPartitionCacheSize) {
    partitions_.clear();
    ranges_.clear();
    memory_size_ = 0;
  }
  CachedPartition& stored = partitions_[name];
  memory_size_ += entry.memory_size - stored.memory_size;
  stored = std::move(entry);
}

}  // namespace redoguard::sql
