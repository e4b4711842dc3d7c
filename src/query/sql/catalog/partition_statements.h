#pragma once

// The statements and checks that involve both a partitioned table and its partitions. Functions throw
// SqlError.

#include "query/sql/catalog/schema_statement.h"

namespace redoguard::sql {

// ATTACH PARTITION or DETACH PARTITION, of a table or an index.
[[nodiscard]] bool is_partition_command(const PgQuery__AlterTableStmt& node);
// The result is that of execute_schema_statement.
uint64_t run_partition_command(SchemaStatement& statement, const PgQuery__AlterTableStmt& node);

// Throws 42P17 if the bounds of `partition` overlap others, or 23514 if the default partition has a row in
// them.
void check_new_partition_bounds(SchemaStatement& statement, const TableDefinition& partition);
// Throws if `change` alters what the partition `current` has from its parent.
void check_inherited_parts(TreeStore& store, const TableDefinition& current, const TableChange& change);

// Completes `change` if `current` is partitioned, and then returns the copy that change_partitions needs.
[[nodiscard]] std::optional<TableChange> prepare_parent_change(TreeStore& store,
                                                               const TableDefinition& current,
                                                               TableChange& change);
// Repeats the stored `change` of `old_parent` for each partition.
void change_partitions(SchemaStatement& statement, const TableDefinition& old_parent,
                       const TableChange& change);

// Those whose foreign keys can refer to the rows of `table`, also through its parent.
[[nodiscard]] std::vector<std::string> list_referencing_tables(TreeStore& store,
                                                               const TableDefinition& table);

}  // namespace redoguard::sql
