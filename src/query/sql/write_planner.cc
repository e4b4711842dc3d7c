#include <algorithm>
#include <numeric>
#include <set>

#include "query/sql/planner.h"

namespace redoguard::sql {
namespace {

std::optional<Expression> bind_value(Binder& binder, const Node& node, std::string_view clause) {
  if (node.node_case == PG_QUERY__NODE__NODE_SET_TO_DEFAULT) return std::nullopt;
  return binder.bind_expression(node, clause);
}

void bind_returning(Planner& planner, NodeList targets) {
  if (!targets.empty())
    planner.body.returning = planner.set_result_columns(planner.binder.bind_targets(targets, "RETURNING"));
}

void finish_write(Planner& planner, RowUpdate* update) {
  planner.finish_binding();
  if (update != nullptr) {
    for (auto& [index, value] : update->assignments) planner.hoist_invariants(value);
  }
  for (Expression& expression : planner.body.returning) planner.hoist_invariants(expression);
}

bool has_stable_node(const Expression& expression) {
  return expression.is_stable || std::ranges::any_of(expression.arguments, has_stable_node);
}

// The stored row has passed the other constraints, which might load large values.
void select_checks(const Table& table, RowUpdate& update) {
  for (size_t index = 0; index < table.checks.size(); ++index) {
    std::vector<bool> is_used(table.columns.size());
    mark_used_columns(table.checks[index].condition, is_used);
    if (!table.checks[index].is_valid || has_stable_node(table.checks[index].condition) ||
        std::ranges::any_of(update.assignments,
                            [&](const auto& assignment) -> bool { return is_used[assignment.first]; })) {
      update.check_indexes.push_back(index);
    }
  }
}

RowUpdate bind_assignments(Binder& binder, const Table& table, NodeList targets) {
  std::vector<std::optional<Expression>> values;
  for (const Node* target : targets) {
    require_only_fields(target->res_target->base, {"name", "val"});
    values.push_back(bind_value(binder, *target->res_target->val, "UPDATE"));
  }
  RowUpdate update;
  std::set<size_t> assigned_columns;
  for (size_t position = 0; position < targets.size(); ++position) {
    const size_t index = table.get_column_index(targets[position]->res_target->name);
    const Column& column = table.columns[index];
    if (!assigned_columns.insert(index).second)
      throw_error(sqlstate::kSyntaxError, "multiple assignments to same column \"{}\"", column.name);
    update.assignments.emplace_back(
        index, values[position] ? binder.coerce_for_assignment(std::move(*values[position]), column)
                                : column.default_value);
    update.assigns_key |= std::ranges::count(table.key_columns, index) > 0;
  }
  // PostgreSQL evaluates in column order, which decides between two errors.
  std::ranges::sort(update.assignments, {}, &std::pair<size_t, Expression>::first);
  if (!update.assigns_key && std::ranges::all_of(assigned_columns, [&](size_t index) {
        return is_stored_as_integer(table.columns[index].type.id);
      })) {
    update.in_place_columns.assign(assigned_columns.begin(), assigned_columns.end());
  }
  select_checks(table, update);
  for (const Index& index : table.indexes) {
    const auto is_assigned = [&](const IndexColumn& column) {
      return assigned_columns.contains(column.column_index);
    };
    if (update.assigns_key || std::ranges::any_of(index.columns, is_assigned))
      update.indexes.push_back(&index);
  }
  return update;
}

void bind_values(Planner& planner, const Table& table, const PgQuery__InsertStmt& node, InsertPlan& insert) {
  Binder& binder = planner.binder;
  std::vector<std::string> names;
  for (const Node* column : NodeList(node.cols, node.n_cols)) {
    require_only_fields(column->res_target->base, {"name"});
    names.emplace_back(column->res_target->name);
  }
  insert.target_columns = table.get_column_indexes(names);
  if (node.select_stmt == nullptr) {
    insert.rows.emplace_back();  // DEFAULT VALUES.
    return;
  }
  const PgQuery__SelectStmt& source = *node.select_stmt->select_stmt;
  if (source.n_values_lists == 0) throw_unsupported("INSERT ... SELECT");
  require_only_fields(source.base, {"values_lists"});
  if (names.empty()) {
    insert.target_columns.resize(std::min(table.columns.size(), source.values_lists[0]->list->n_items));
    std::iota(insert.target_columns.begin(), insert.target_columns.end(), 0);
  }
  for (const Node* list : NodeList(source.values_lists, source.n_values_lists)) {
    std::vector<std::optional<Expression>>& row = insert.rows.emplace_back();
    for (const Node* item : NodeList(list->list->items, list->list->n_items))
      row.push_back(bind_value(binder, *item, "VALUES"));
    if (row.size() != insert.target_columns.size()) {
      throw_error(sqlstate::kSyntaxError, "INSERT has {} expressions for {} target columns", row.size(),
                  insert.target_columns.size());
    }
    for (size_t position = 0; position < row.size(); ++position) {
      if (row[position])
        row[position] = binder.coerce_for_assignment(std::move(*row[position]),
                                                     table.columns[insert.target_columns[position]]);
    }
  }
}

// `target` is nullptr for all keys. A pending index is no arbiter, or a row could be skipped because of a
// constraint whose build then fails.
void select_arbiters(const Table& table, const PgQuery__InferClause* target, InsertPlan& insert) {
  std::string_view name;
  std::set<size_t> columns;
  if (target != nullptr) {
    require_only_fields(target->base, {"index_elems", "conname"});
    name = target->conname;
    for (const Node* element : NodeList(target->index_elems, target->n_index_elems)) {
      require_only_fields(element->index_elem->base, {"name"});
      columns.insert(table.get_column_index(element->index_elem->name));
    }
  }
  const auto is_target = [&](std::string_view constraint_name, const std::set<size_t>& key_columns) {
    return target == nullptr || (name.empty() ? columns == key_columns : name == constraint_name);
  };
  insert.is_primary_key_arbiter =
      is_target(table.key_name, {table.key_columns.begin(), table.key_columns.end()});
  for (const Index& index : table.indexes) {
    std::set<size_t> key_columns;
    for (const IndexColumn& column : index.columns) key_columns.insert(column.column_index);
    if (index.is_unique && !index.is_pending && is_target(index.is_constraint ? index.name : "", key_columns))
      insert.arbiter_indexes.push_back(&index);
  }
  if (insert.is_primary_key_arbiter || !insert.arbiter_indexes.empty()) return;
  if (name.empty()) {
    throw_error(sqlstate::kInvalidColumnReference,
                "there is no unique or exclusion constraint matching the ON CONFLICT specification");
  }
  if (std::ranges::count(table.checks, name, &CheckConstraint::name) > 0)
    throw_error(sqlstate::kWrongObjectType, "constraint in ON CONFLICT clause has no associated index");
  throw_error(sqlstate::kUndefinedObject, R"(constraint "{}" for table "{}" does not exist)", name,
              table.name);
}

void bind_conflict_clause(Binder& binder, const Table& table, const PgQuery__OnConflictClause& clause,
                          InsertPlan& insert) {
  insert.conflict_action = ConflictAction::kSkip;
  if (clause.action == PG_QUERY__ON_CONFLICT_ACTION__ONCONFLICT_UPDATE) {
    if (clause.infer == nullptr)
      throw_error(sqlstate::kSyntaxError,
                  "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    insert.conflict_action = ConflictAction::kUpdate;
    binder.add_table(table, "excluded");
    insert.conflict_update = bind_assignments(binder, table, {clause.target_list, clause.n_target_list});
    if (clause.where_clause != nullptr)
      insert.conflict_filter = binder.bind_condition(*clause.where_clause, "WHERE");
    binder.remove_last_table();
  }
  select_arbiters(table, clause.infer, insert);
}

// A default that no row needs is not evaluated, since it might fail.
void plan_defaults(Planner& planner, InsertPlan& insert) {
  const Table& table = *planner.body.table;
  std::vector<bool> is_needed(table.columns.size(), true);
  for (size_t position = 0; position < insert.target_columns.size(); ++position) {
    is_needed[insert.target_columns[position]] =
        std::ranges::any_of(insert.rows, [position](const auto& row) { return !row[position]; });
  }
  for (size_t index = 0; index < table.columns.size(); ++index) {
    planner.hoist_invariants(
        insert.defaults.emplace_back(is_needed[index] ? table.columns[index].default_value : Expression{}));
  }
}

template <typename Statement>
ModifyPlan bind_modification(Planner& planner, const Statement& node) {
  planner.binder.add_table(planner.open_table_for_write(*node.relation), node.relation->alias);
  ModifyPlan modify;
  if (node.where_clause != nullptr)
    modify.source.filter = planner.binder.bind_condition(*node.where_clause, "WHERE");
  bind_returning(planner, {node.returning_list, node.n_returning_list});
  return modify;
}

void finish_modification(Planner& planner, ModifyPlan modify) {
  finish_write(planner, modify.update ? &*modify.update : nullptr);
  planner.plan_row_source(modify.source);
  planner.body.operation = std::move(modify);
}

}  // namespace

void plan_insert(Planner& planner, const PgQuery__InsertStmt& node) {
  require_only_fields(node.base, {"relation", "cols", "select_stmt", "on_conflict_clause", "returning_list"});
  const Table& table = planner.open_table_for_write(*node.relation);
  InsertPlan insert;
  bind_values(planner, table, node, insert);
  planner.binder.add_table(table, node.relation->alias);
  if (node.on_conflict_clause != nullptr)
    bind_conflict_clause(planner.binder, table, *node.on_conflict_clause, insert);
  bind_returning(planner, {node.returning_list, node.n_returning_list});
  finish_write(planner, &insert.conflict_update);
  for (auto& row : insert.rows) {
    for (std::optional<Expression>& value : row) {
      if (value) planner.hoist_invariants(*value);
    }
  }
  plan_defaults(planner, insert);
  if (insert.conflict_filter) planner.hoist_invariants(*insert.conflict_filter);
  planner.body.operation = std::move(insert);
}

void plan_row_load(Planner& planner, std::vector<size_t> columns) {
  for (const size_t index : columns) {
    const Column& column = planner.body.table->columns[index];
    planner.plan.columns.push_back({column.name, column.type});
  }
  InsertPlan insert{.target_columns = std::move(columns)};
  planner.finish_binding();
  plan_defaults(planner, insert);
  planner.body.operation = std::move(insert);
}

void plan_update(Planner& planner, const PgQuery__UpdateStmt& node) {
  require_only_fields(node.base, {"relation", "target_list", "where_clause", "returning_list"});
  ModifyPlan modify = bind_modification(planner, node);
  modify.update =
      bind_assignments(planner.binder, *planner.body.table, {node.target_list, node.n_target_list});
  finish_modification(planner, std::move(modify));
}

void plan_delete(Planner& planner, const PgQuery__DeleteStmt& node) {
  require_only_fields(node.base, {"relation", "where_clause", "returning_list"});
  finish_modification(planner, bind_modification(planner, node));
}

}  // namespace redoguard::sql
