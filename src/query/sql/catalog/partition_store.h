#pragma once

// The catalog rows that list the partitions of a table in the order of their bounds. They are derived from
// the rows of the partitions. Functions throw SqlError.

#include "query/sql/catalog/catalog.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {

struct PartitionRange {
  std::string table_name;
  Bytes lower;  // These two are the keys of its bounds.
  Bytes upper;
};

// Calls `visit_range` for each partition that overlaps `keys`, except the default one, until that returns
// false. Returns false then.
bool visit_partition_ranges(TreeStore& store, uint64_t parent_id, const KeyRange& keys,
                            ScanDirection direction,
                            absl::FunctionRef<bool(const PartitionRange&)> visit_range);
// The first partition that overlaps `keys`.
[[nodiscard]] std::optional<PartitionRange> find_partition_range(TreeStore& store, uint64_t parent_id,
                                                                 const KeyRange& keys);
// The partition whose bounds include `key`.
[[nodiscard]] std::optional<PartitionRange> find_partition_range(TreeStore& store, uint64_t parent_id,
                                                                 ByteSpan key);
[[nodiscard]] std::optional<std::string> find_default_partition_name(TreeStore& store, uint64_t parent_id);
// In the order of their bounds, with the default partition last. Empty unless `table` is partitioned.
[[nodiscard]] std::vector<std::string> list_partition_names(TreeStore& store, const TableDefinition& table);
// Follows a change of one table. Either definition is nullptr if the table is created or dropped.
void update_partition_rows(TreeStore& store, const TableDefinition* old_table,
                           const TableDefinition* new_table);

// Whether the bounds of `partition` include `row`. Only a default partition uses `store`, and then
// invalidates its pointers.
[[nodiscard]] bool is_row_in_partition(TreeStore& store, const Table& partition, const Value* row);

}  // namespace redoguard::sql
