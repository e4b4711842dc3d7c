#pragma once

// The SystemFunctions for sizes in bytes. They count the pages that a tree has taken, free ones included, and
// the large values that its rows reference. A partitioned table has the size 0, as in PostgreSQL.

#include "query/sql/catalog/system_execution.h"

namespace redoguard::sql {

// The pages of a table or an index. A primary key has none, because it is the tree of its table.
Value get_relation_size(SystemExecution& execution, std::span<const Value> arguments);
Value get_table_size(SystemExecution& execution, std::span<const Value> arguments);
Value get_indexes_size(SystemExecution& execution, std::span<const Value> arguments);
Value get_total_relation_size(SystemExecution& execution, std::span<const Value> arguments);
Value get_database_size(SystemExecution& execution, std::span<const Value> arguments);

}  // namespace redoguard::sql
