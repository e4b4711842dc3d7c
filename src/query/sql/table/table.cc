#include "query/sql/table/table.h"

#include <algorithm>

#include "query/sql/types/value_codec.h"

namespace redoguard::sql {

Value Column::get_initial_value() const {
  ByteSpan encoding = initial_value;
  return take_encoded_value(type.id, encoding);
}

std::vector<IndexColumn> make_index_columns(std::span<const size_t> column_indexes) {
  std::vector<IndexColumn> columns;
  for (const size_t column_index : column_indexes) columns.push_back({column_index});
  return columns;
}

std::optional<size_t> Table::find_column(std::string_view column_name) const {
  add_current_cost(columns.size());
  const auto column = std::ranges::find(columns, column_name, &Column::name);
  if (column == columns.end()) return std::nullopt;
  return column - columns.begin();
}

size_t Table::get_column_index(std::string_view column_name) const {
  if (const std::optional<size_t> index = find_column(column_name)) return *index;
  throw_error(sqlstate::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)", column_name,
              get_local_name());
}

std::vector<size_t> Table::get_column_indexes(std::span<const std::string> names) const {
  std::vector<size_t> indexes;
  for (const std::string& column_name : names) {
    const size_t index = get_column_index(column_name);
    if (std::ranges::count(indexes, index) > 0) {
      throw_error(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", column_name);
    }
    indexes.push_back(index);
  }
  return indexes;
}

bool is_system_column(std::string_view name) {
  return std::ranges::count(std::array{"ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"}, name) > 0;
}

}  // namespace redoguard::sql
