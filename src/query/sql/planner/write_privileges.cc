#include <algorithm>

#include "query/sql/planner/planner.h"

namespace redoguard::sql {
namespace {

void describe_update_privileges(AccessCollector& access, const Table& table, const RowUpdate& update) {
  access.add_table_use(table, privilege::kUpdate, ColumnScope::kAnyColumn);
  for (const auto& [index, value] : update.assignments) {
    const Column& column = table.columns[index];
    if (!column.generation)
      access.add_table_use(table, privilege::kUpdate, ColumnScope::kOneColumn, {&index, 1});
    if (column.identity == Identity::kNone && !column.default_text.empty() &&
        have_same_value(value, column.default_value))
      access.add_table_use(table, privilege::kUsage | privilege::kUpdate, ColumnScope::kColumnDefault,
                           {&index, 1});
  }
}

bool uses_column_default(const InsertPlan& insert, size_t index) {
  const auto position =
      static_cast<size_t>(std::ranges::find(insert.target_columns, index) - insert.target_columns.begin());
  return position == insert.target_columns.size() ||
         std::ranges::any_of(insert.rows, [position](const auto& row) { return !row[position]; });
}

}  // namespace

void describe_write_privileges(AccessCollector& access, const InsertPlan& insert) {
  const Table& table = *insert.target.table;
  access.describe_write_target(table);
  access.add_table_use(table, privilege::kInsert, ColumnScope::kAnyColumn);
  access.add_table_use(table, privilege::kInsert, ColumnScope::kOneColumn, insert.target_columns);
  for (size_t index = 0; index < table.columns.size(); ++index) {
    const Column& column = table.columns[index];
    if (column.identity == Identity::kNone && !column.default_text.empty() &&
        uses_column_default(insert, index))
      access.add_table_use(table, privilege::kUsage | privilege::kUpdate, ColumnScope::kColumnDefault,
                           {&index, 1});
  }
  if (insert.conflict_action == ConflictAction::kUpdate)
    describe_update_privileges(access, table, insert.conflict_update);
  if (!insert.names_arbiter) return;
  if (insert.is_primary_key_arbiter)
    access.add_table_use(table, privilege::kSelect, ColumnScope::kOneColumn, table.key_columns);
  for (const Index* index : insert.arbiter_indexes)
    access.add_table_use(table, privilege::kSelect, ColumnScope::kOneColumn, index->used_columns);
}

void describe_write_privileges(AccessCollector& access, const ModifyPlan& modify) {
  const Table& table = *modify.target.table;
  access.describe_write_target(table);
  if (modify.update) return describe_update_privileges(access, table, *modify.update);
  access.add_table_use(table, privilege::kDelete, ColumnScope::kWholeObject);
}

}  // namespace redoguard::sql
