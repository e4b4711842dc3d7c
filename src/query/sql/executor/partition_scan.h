#pragma once

// Reads a partitioned table. One plan serves all partitions, and is pruned when it runs.

#include "query/sql/catalog/partition_cache.h"
#include "query/sql/executor/operators.h"

namespace redoguard::sql {

// Keeps `partition` alive until the end of the statement, and returns its index among the statement's tables.
// `parent_index` is that of its parent.
size_t open_partition(Execution& execution, size_t parent_index, const PartitionPointer& partition);

// Calls `visit_partition` for each partition that can have rows of `source`, until that returns false.
// Returns false then.
bool visit_scanned_partitions(Execution& execution, const RowSource& source,
                              absl::FunctionRef<bool(const PartitionPointer&)> visit_partition);
bool produce_partition_rows(const OperatorRun& run, const TableScanNode& scan);
// For EXPLAIN: the partitions that `node` reads, as far as they are known. Empty for another table.
[[nodiscard]] std::string describe_scanned_partitions(Execution& execution, const PlanNode& node);

struct StoredRowKey {
  const Table& table;
  size_t table_index;
  ByteSpan key;
};
// Splits the value that a scan of a partitioned table has written to its row_key_register.
[[nodiscard]] StoredRowKey split_partition_row_key(const Execution& execution, ByteSpan register_value);

}  // namespace redoguard::sql
