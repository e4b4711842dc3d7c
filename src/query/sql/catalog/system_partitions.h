#pragma once

// Partitions in the system catalog.

#include "query/sql/catalog/system_relation.h"

namespace redoguard::sql {

void add_inheritance_rows(SystemRowWriter& writer);
void add_partitioned_tables(SystemRowWriter& writer);
// These complete the last row of pg_class and of pg_constraint. `index` is nullptr for the table's own row.
void set_class_partition_cells(SystemRowWriter& writer, const SystemTable& table, const SystemIndex* index);
void set_constraint_partition_cells(SystemRowWriter& writer, const SystemTable& table,
                                    const SystemConstraint& constraint);

// Each is a SystemFunction of an OID.
Value get_partition_key_definition(SystemExecution& execution, std::span<const Value> arguments);
Value get_partition_constraint_definition(SystemExecution& execution, std::span<const Value> arguments);
Value get_partition_root(SystemExecution& execution, std::span<const Value> arguments);
Value list_partition_ancestors(SystemExecution& execution, std::span<const Value> arguments);

}  // namespace redoguard::sql
