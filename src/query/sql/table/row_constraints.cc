#include "query/sql/table/row_constraints.h"

#include "query/sql/table/index_entry.h"
#include "query/sql/table/row_codec.h"

namespace redoguard::sql {

void compute_generated_columns(const Table& table, Value* row, const ExecutionContext& context,
                               Arena& arena) {
  const Evaluator evaluator{context, arena, {}, {row, table.columns.size()}};
  for (const size_t index : table.generated_columns)
    row[index] = evaluator.evaluate_expression(*table.columns[index].generation);
}

SqlError make_null_violation(const Table& table, const std::string& column_name) {
  return {sqlstate::kNotNullViolation,
          fmt::format(R"(null value in column "{}" of relation "{}" violates not-null constraint)",
                      column_name, table.get_local_name()),
          {},
          {.schema = table.schema, .table = table.get_local_name(), .column = column_name}};
}

SqlError make_check_violation(const Table& table, const CheckConstraint& check) {
  if (!check.domain.empty()) {
    if (check.name.empty())
      return {sqlstate::kNotNullViolation, fmt::format("domain {} does not allow null values", check.domain)};
    return {sqlstate::kCheckViolation,
            fmt::format("value for domain {} violates check constraint \"{}\"", check.domain, check.name),
            {},
            {.constraint = check.name}};
  }
  if (!check.not_null_column.empty()) return make_null_violation(table, check.not_null_column);
  return {sqlstate::kCheckViolation,
          fmt::format(R"(new row for relation "{}" violates check constraint "{}")", table.get_local_name(),
                      check.name),
          {},
          {.schema = table.schema, .table = table.get_local_name(), .constraint = check.name}};
}

SqlError mark_shown_columns(SqlError error, const Table& table, std::span<const size_t> column_indexes,
                            std::string restricted_detail) {
  ShownColumns shown{table.schema, table.get_local_name(), {}, std::move(restricted_detail)};
  for (const size_t index : column_indexes)
    shown.columns.push_back(index == IndexColumn::kExpression ? "" : table.get_column(index).name);
  error.shown_columns = std::make_shared<const ShownColumns>(std::move(shown));
  return error;
}

SqlError make_unique_violation(const Table& table, const Index& index, const Value* row, TimeZone time_zone) {
  std::vector<size_t> column_indexes(index.columns.size());
  std::ranges::transform(index.columns, column_indexes.begin(), &IndexColumn::column_index);
  return mark_shown_columns(
      {sqlstate::kUniqueViolation,
       fmt::format("duplicate key value violates unique constraint \"{}\"", index.name),
       describe_key(table, index, row, time_zone) + " already exists.",
       {.schema = table.schema, .table = table.get_local_name(), .constraint = index.name}},
      table, column_indexes);
}

SqlError make_duplicate_key_error(const Table& table, ByteSpan key, TimeZone time_zone) {
  Arena arena;
  std::vector<Value> row(table.columns.size());
  decode_row_key(table, key, arena, row.data());
  return make_unique_violation(table,
                               {.name = table.key_name, .columns = make_index_columns(table.key_columns)},
                               row.data(), time_zone);
}

}  // namespace redoguard::sql
