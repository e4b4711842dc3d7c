#include "query/sql/planner/row_update.h"

#include <algorithm>

#include "query/sql/functions/functions.h"
#include "query/sql/types/column_codec.h"

namespace redoguard::sql {

RowUpdate plan_row_update(const Table& table, std::vector<std::pair<size_t, Expression>> assignments,
                          bool may_change_any_column) {
  RowUpdate update{.assignments = std::move(assignments)};
  std::vector<bool> is_column_assigned(table.columns.size() + table.pending_columns.size(),
                                       may_change_any_column);
  for (const auto& [index, value] : update.assignments) is_column_assigned[index] = true;
  const auto is_assigned = [&](size_t index) -> bool { return is_column_assigned[index]; };
  update.assigns_key = std::ranges::any_of(table.key_columns, is_assigned);
  update.assigns_partition_key =
      (table.partition && std::ranges::any_of(table.partition->columns, is_assigned)) ||
      (table.partition_key && std::ranges::any_of(table.partition_key->columns, is_assigned));
  if (!update.assigns_key && !may_change_any_column &&
      std::ranges::all_of(update.assignments, [&](const auto& assignment) {
        return is_stored_as_integer(table.columns[assignment.first].type.id);
      })) {
    for (const auto& [index, value] : update.assignments) update.in_place_columns.push_back(index);
  }
  // The stored row has passed the other constraints, which might load large values.
  for (size_t index = 0; index < table.checks.size(); ++index) {
    std::vector<bool> is_used(table.columns.size());
    mark_used_columns(table.checks[index].condition, is_used);
    if (may_change_any_column || !table.checks[index].is_valid ||
        has_stable_node(table.checks[index].condition) ||
        std::ranges::any_of(update.assignments,
                            [&](const auto& assignment) -> bool { return is_used[assignment.first]; })) {
      update.check_indexes.push_back(index);
    }
  }
  update.affects_references = std::ranges::any_of(table.referenced_columns, is_assigned);
  for (const ForeignKey& key : table.foreign_keys)
    update.affects_references |= key.is_pending || std::ranges::any_of(key.columns, is_assigned);
  for (const Index& index : table.indexes) {
    if (update.assigns_key || std::ranges::any_of(index.used_columns, is_assigned))
      update.indexes.push_back(&index);
  }
  return update;
}

InsertPlan plan_partition_conflicts(const InsertPlan& insert, const Table& partition) {
  InsertPlan result{.conflict_action = insert.conflict_action,
                    .has_conflict_target = insert.has_conflict_target,
                    .is_primary_key_arbiter = insert.is_primary_key_arbiter,
                    .excluded_register = insert.excluded_register,
                    .conflict_filter = insert.conflict_filter};
  // Only whether it has several rows matters.
  result.rows.resize(insert.rows.size() > 1 || insert.input ? 2 : 1);
  if (insert.conflict_action == ConflictAction::kUpdate)
    result.conflict_update = plan_row_update(partition, insert.conflict_update.assignments);
  for (const Index& index : partition.indexes) {
    if (insert.has_conflict_target
            ? std::ranges::count(insert.arbiter_indexes, index.parent_index, &Index::name) > 0
            : index.is_unique && !index.is_pending)
      result.arbiter_indexes.push_back(&index);
  }
  return result;
}

}  // namespace redoguard::sql
