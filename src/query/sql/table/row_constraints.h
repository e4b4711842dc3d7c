#pragma once

// What a row must satisfy by itself, and the errors of constraints. `row` has one value per column.

#include "query/sql/table/table.h"

namespace redoguard::sql {

// The results borrow from `row` and `arena`. Throws SqlError.
void compute_generated_columns(const Table& table, Value* row, const ExecutionContext& context, Arena& arena);

[[nodiscard]] SqlError make_null_violation(const Table& table, const std::string& column_name);
[[nodiscard]] SqlError make_check_violation(const Table& table, const CheckConstraint& check);
// Sets SqlError::shown_columns. IndexColumn::kExpression in `column_indexes` stands for the whole table.
[[nodiscard]] SqlError mark_shown_columns(SqlError error, const Table& table,
                                          std::span<const size_t> column_indexes,
                                          std::string restricted_detail = {});
[[nodiscard]] SqlError make_unique_violation(const Table& table, const Index& index, const Value* row,
                                             TimeZone time_zone);
[[nodiscard]] SqlError make_duplicate_key_error(const Table& table, ByteSpan key, TimeZone time_zone);

}  // namespace redoguard::sql
