#pragma once

// The stored description of a table. The order and the types of all fields are part of the catalog format.

#include <absl/functional/function_ref.h>

#include "query/sql/table.h"

namespace redoguard::sql {

struct TimestampLiteral {
  std::string text;
  int64_t value = 0;
};

// Holds SQL text rather than an Expression, so the stored format does not depend on the planner.
struct StoredExpression {
  std::string text;  // Empty for no expression.
  // The values that its timestamptz literals had at creation, which later zone rules must not change.
  std::vector<TimestampLiteral> timestamp_literals;
};

struct ColumnDefinition {
  [[nodiscard]] Type get_type() const { return {get_type_by_oid(type_oid), type_modifier}; }

  std::string name;
  uint32_t type_oid = 0;
  int32_t type_modifier = -1;
  bool is_not_null = false;
  bool is_not_null_pending = false;  // It becomes NOT NULL once the rows are verified.
  StoredExpression default_value;
  Bytes initial_value;  // See Column.
};

struct CheckDefinition {
  std::string name;
  StoredExpression condition;
  bool is_valid = false;
  bool is_pending = false;  // It becomes valid once the rows are verified.
};

struct TableDefinition {
  // Whether the rows must be verified, and indexed, before this definition can take effect.
  [[nodiscard]] bool has_pending_parts() const;
  void complete_pending_parts();
  // For a new tree, all of whose rows will store every column. The indexes lose their trees.
  void reset_row_format();
  // Including that of the primary key.
  [[nodiscard]] std::vector<std::string> list_index_names() const;

  std::string name;
  std::vector<ColumnDefinition> columns;
  std::vector<size_t> key_columns;
  std::string key_name;
  std::vector<CheckDefinition> checks;
  std::vector<Index> indexes;
};

// A table with only the name and the columns of `definition`, which is enough to bind its expressions.
[[nodiscard]] Table build_columns(const TableDefinition& definition);
// Runs as a computation. Throws SqlError.
[[nodiscard]] Table build_table(const TableDefinition& definition, const TreeId& tree);
// Throws 54000 if the table would exceed the memory limit of planning.
void check_table_memory(const TableDefinition& definition);

// Gives the value of a timestamptz literal.
using TimestampReader = absl::FunctionRef<int64_t(std::string_view text)>;

// Binds the condition of a CHECK, or with `default_column` the DEFAULT of that column. Throws SqlError.
[[nodiscard]] Expression bind_stored_expression(const Table& table, std::string_view text,
                                                const Column* default_column, TimestampReader read_timestamp);

}  // namespace redoguard::sql
