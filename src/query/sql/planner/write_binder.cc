#include <algorithm>
#include <numeric>
#include <set>

#include "query/sql/functions/functions.h"
#include "query/sql/functions/implication.h"
#include "query/sql/functions/pattern_comparison.h"
#include "query/sql/planner/planner.h"
#include "query/sql/planner/row_update.h"

namespace redoguard::sql {
namespace {

std::optional<Expression> bind_value(QueryBinder& binder, const Node& node, std::string_view clause) {
  if (node.node_case == PG_QUERY__NODE__NODE_MULTI_ASSIGN_REF)
    return binder.bind_row_element(*node.multi_assign_ref);
  if (node.node_case == PG_QUERY__NODE__NODE_SET_TO_DEFAULT) return std::nullopt;
  return binder.bind_expression(node, clause);
}

// `value` is empty for DEFAULT.
void check_assignable(const Column& column, const std::optional<Expression>& value, bool overrides_identity) {
  if (!value || (!column.generation && (column.identity != Identity::kAlways || overrides_identity))) return;
  throw_error(sqlstate::kGeneratedAlways, "column \"{}\" is GENERATED ALWAYS and can only get DEFAULT",
              column.name);
}

// Applies OVERRIDING to the values of one row.
void check_inserted_row(PgQuery__OverridingKind overriding, InsertPlan& insert) {
  for (size_t position = 0; position < insert.target_columns.size(); ++position) {
    const Column& column = insert.target.table->columns[insert.target_columns[position]];
    std::optional<Expression>& value = insert.rows.back()[position];
    if (column.identity != Identity::kNone && overriding == PG_QUERY__OVERRIDING_KIND__OVERRIDING_USER_VALUE)
      value.reset();
    check_assignable(column, value, overriding == PG_QUERY__OVERRIDING_KIND__OVERRIDING_SYSTEM_VALUE);
  }
}

// The writer computes the values. The assignments only make the update maintain what depends on them.
void assign_generated_columns(const Table& table, std::set<size_t>& assigned_columns, RowUpdate& update) {
  for (const size_t index : table.generated_columns) {
    if (!assigned_columns.insert(index).second) continue;
    update.assignments.emplace_back(index, Expression{});
  }
}

RowUpdate bind_assignments(QueryBinder& binder, const Table& table, NodeList targets) {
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
    check_assignable(column, values[position], false);
    update.assignments.emplace_back(
        index, values[position] ? binder.coerce_for_assignment(std::move(*values[position]), column)
                                : column.default_value);
  }
  assign_generated_columns(table, assigned_columns, update);
  // PostgreSQL evaluates in column order, which decides between two errors.
  std::ranges::sort(update.assignments, {}, &std::pair<size_t, Expression>::first);
  return plan_row_update(table, std::move(update.assignments));
}

void check_value_count(const Table& table, bool has_column_list, size_t count, InsertPlan& insert) {
  if (!has_column_list && insert.rows.size() == 1) {
    insert.target_columns.resize(std::min(table.columns.size(), count));
    std::iota(insert.target_columns.begin(), insert.target_columns.end(), 0);
  }
  if (count != insert.target_columns.size()) {
    throw_error(sqlstate::kSyntaxError, "INSERT has {} expressions for {} target columns", count,
                insert.target_columns.size());
  }
}

Query bind_inserted_query(QueryBinder& binder, const PgQuery__InsertStmt& node, InsertPlan& insert) {
  const Table& table = *insert.target.table;
  Query query = binder.bind_query(*node.select_stmt->select_stmt);
  std::vector<std::optional<Expression>>& row = insert.rows.emplace_back();
  check_value_count(table, node.n_cols > 0, query.names.size(), insert);
  for (const size_t index : insert.target_columns) {
    row.emplace_back(binder.convert_output(query, row.size(), [&](Expression output) {
      return binder.coerce_for_assignment(binder.lower_expression(std::move(output)), table.columns[index]);
    }));
  }
  check_inserted_row(node.override, insert);
  return query;
}

void bind_target_columns(NodeList columns, InsertPlan& insert) {
  std::vector<std::string> names;
  for (const Node* column : columns) {
    require_only_fields(column->res_target->base, {"name"});
    names.emplace_back(column->res_target->name);
  }
  insert.target_columns = insert.target.table->get_column_indexes(names);
}

void bind_inserted_row(QueryBinder& binder, NodeList values, bool has_column_list,
                       PgQuery__OverridingKind overriding, InsertPlan& insert) {
  const Table& table = *insert.target.table;
  std::vector<std::optional<Expression>>& row = insert.rows.emplace_back();
  for (const Node* item : values) row.push_back(bind_value(binder, *item, "VALUES"));
  check_value_count(table, has_column_list, row.size(), insert);
  for (size_t position = 0; position < row.size(); ++position) {
    if (row[position])
      row[position] = binder.coerce_for_assignment(std::move(*row[position]),
                                                   table.columns[insert.target_columns[position]]);
  }
  check_inserted_row(overriding, insert);
}

// Returns the query of INSERT ... SELECT.
std::optional<Query> bind_inserted_rows(QueryBinder& binder, const PgQuery__InsertStmt& node,
                                        InsertPlan& insert) {
  bind_target_columns({node.cols, node.n_cols}, insert);
  if (node.select_stmt == nullptr) {
    insert.rows.emplace_back();  // DEFAULT VALUES.
    return std::nullopt;
  }
  const PgQuery__SelectStmt& source = *node.select_stmt->select_stmt;
  if (source.n_values_lists == 0 || source.with_clause != nullptr || source.n_sort_clause > 0 ||
      source.limit_count != nullptr || source.limit_offset != nullptr)
    return bind_inserted_query(binder, node, insert);
  require_only_fields(source.base, {"values_lists"});
  for (const Node* list : NodeList(source.values_lists, source.n_values_lists))
    bind_inserted_row(binder, {list->list->items, list->list->n_items}, node.n_cols > 0, node.override,
                      insert);
  return std::nullopt;
}

[[noreturn]] void throw_missing_arbiter() {
  throw_error(sqlstate::kInvalidColumnReference,
              "there is no unique or exclusion constraint matching the ON CONFLICT specification");
}

Value call_require_arbiter(const Call& call) {
  if (!call.arguments[0].is_true()) throw_missing_arbiter();
  return call.arguments[0];
}

// For a `condition` that implies the predicate of one of `indexes` only in some time zones. Returns the
// expression that throws in the others.
Expression select_guarded_arbiter(const Expression& condition, std::span<const Index* const> indexes,
                                  InsertPlan& insert) {
  std::vector<Expression> guards;
  for (const Index* index : indexes) {
    std::optional<std::vector<Expression>> index_guards =
        find_implication_guards(condition, *index->condition);
    if (!index_guards) continue;
    if (!guards.empty())
      throw_unsupported("ON CONFLICT with a timestamptz literal that can match several partial indexes");
    guards = std::move(*index_guards);
    insert.arbiter_indexes.push_back(index);
  }
  if (guards.empty()) throw_missing_arbiter();
  return make_call(call_require_arbiter, kBooleanType, make_list(*join_conjuncts(std::move(guards))));
}

// `target` is nullptr for all keys. A pending index is no arbiter, or a row could be skipped because of a
// constraint whose build then fails. Returns BoundWrite::arbiter_guard.
std::optional<Expression> select_arbiters(const Table& table, const PgQuery__InferClause* target,
                                          bool has_query_subscripts, InsertPlan& insert) {
  std::string_view name;
  std::set<size_t> columns;
  std::vector<Expression> expressions;
  std::optional<Expression> condition;
  insert.has_conflict_target = target != nullptr;
  if (target != nullptr) {
    require_only_fields(target->base, {"index_elems", "conname", "where_clause"});
    name = target->conname;
    // Its columns have the indexes that the expressions of an index use.
    Binder binder({});
    binder.add_table(table, std::string(table.get_local_name()));
    binder.add_enum_types(table);
    binder.has_query_subscripts = has_query_subscripts;
    for (const Node* node : NodeList(target->index_elems, target->n_index_elems)) {
      const PgQuery__IndexElem& element = *node->index_elem;
      require_only_fields(element.base, {"name", "expr"});
      columns.insert(element.expr != nullptr ? IndexColumn::kExpression
                                             : table.get_column_index(element.name));
      if (element.expr != nullptr)
        expressions.push_back(binder.bind_expression(*element.expr, "ON CONFLICT"));
    }
    if (target->where_clause != nullptr)
      condition = binder.bind_condition(*target->where_clause, "ON CONFLICT");
  }
  const auto is_target = [&](std::string_view constraint_name, const std::set<size_t>& key_columns) {
    return target == nullptr || (name.empty() ? columns == key_columns : name == constraint_name);
  };
  insert.is_primary_key_arbiter =
      is_target(table.key_name, {table.key_columns.begin(), table.key_columns.end()});
  std::vector<const Index*> unimplied_indexes;
  for (const Index& index : table.indexes) {
    std::set<size_t> key_columns;
    for (const IndexColumn& column : index.columns) key_columns.insert(column.column_index);
    if (!index.is_unique || index.is_pending ||
        !is_target(index.is_constraint ? index.name : "", key_columns) ||
        (target != nullptr &&
         !std::ranges::is_permutation(index.expressions, expressions, have_same_value,
                                      remove_pattern_comparisons, remove_pattern_comparisons)))
      continue;
    const bool is_implied =
        target == nullptr || !index.condition ||
        (condition && implies_condition(*condition, remove_pattern_comparisons(*index.condition)));
    (is_implied ? insert.arbiter_indexes : unimplied_indexes).push_back(&index);
  }
  if (insert.is_primary_key_arbiter || !insert.arbiter_indexes.empty()) return std::nullopt;
  if (condition && !contains_kind(*condition, ExpressionKind::kSlot))
    return select_guarded_arbiter(*condition, unimplied_indexes, insert);
  if (name.empty()) throw_missing_arbiter();
  if (std::ranges::count(table.checks, name, &CheckConstraint::name) > 0)
    throw_error(sqlstate::kWrongObjectType, "constraint in ON CONFLICT clause has no associated index");
  throw_error(sqlstate::kUndefinedObject, R"(constraint "{}" for table "{}" does not exist)", name,
              table.name);
}

// Returns BoundWrite::arbiter_guard.
std::optional<Expression> bind_conflict_clause(QueryBinder& binder, QueryBinder::Scope& scope,
                                               const Table& table, const PgQuery__OnConflictClause& clause,
                                               InsertPlan& insert) {
  insert.conflict_action = ConflictAction::kSkip;
  if (clause.action == PG_QUERY__ON_CONFLICT_ACTION__ONCONFLICT_UPDATE) {
    if (clause.infer == nullptr)
      throw_error(sqlstate::kSyntaxError,
                  "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    insert.conflict_action = ConflictAction::kUpdate;
    Source excluded{.table = &table};
    binder.add_table_source(excluded, "excluded");
    insert.excluded_register = excluded.columns.begin;
    insert.conflict_update = bind_assignments(binder, table, {clause.target_list, clause.n_target_list});
    if (clause.where_clause != nullptr)
      insert.conflict_filter = binder.bind_condition(*clause.where_clause, "WHERE");
    scope.remove_last_relation();
  }
  insert.names_arbiter = clause.infer != nullptr;
  try {
    return select_arbiters(table, clause.infer, true, insert);
  } catch (const SqlError& error) {
    if (error.code != sqlstate::kInvalidColumnReference) throw;
  }
  // An index of an earlier release can have the other meaning of a subscript.
  return select_arbiters(table, clause.infer, false, insert);
}

std::string get_target_name(const PgQuery__RangeVar& relation) {
  return relation.alias != nullptr ? relation.alias->aliasname : relation.relname;
}

BoundWrite bind_insert(Planner& planner, const PgQuery__InsertStmt& node) {
  require_only_fields(node.base, {"with_clause", "relation", "cols", "select_stmt", "on_conflict_clause",
                                  "returning_list", "override"});
  QueryBinder& binder = planner.binder;
  Query scope_query;
  QueryBinder::Scope scope(binder, scope_query);
  binder.bind_with_clause(node.with_clause);
  Source source;
  planner.open_write_target(*node.relation, source);
  InsertPlan insert{{source.table, source.table_index}};
  std::optional<Query> query = bind_inserted_rows(binder, node, insert);
  binder.add_table_source(source, get_target_name(*node.relation));
  insert.target.first_register = source.columns.begin;
  insert.target.returns_rows = node.n_returning_list > 0;
  std::optional<Expression> arbiter_guard;
  if (node.on_conflict_clause != nullptr)
    arbiter_guard = bind_conflict_clause(binder, scope, *source.table, *node.on_conflict_clause, insert);
  describe_write_privileges(binder.access, insert);
  plan_triggers(planner, insert);
  return {std::move(insert), std::move(query),
          binder.bind_targets({node.returning_list, node.n_returning_list}, "RETURNING"),
          std::move(arbiter_guard)};
}

// `assignments` is empty for a DELETE.
template <typename Statement>
BoundWrite bind_modification(Planner& planner, const Statement& node, NodeList from_clause,
                             NodeList assignments) {
  QueryBinder& binder = planner.binder;
  Query query;
  const QueryBinder::Scope scope(binder, query);
  binder.bind_with_clause(node.with_clause);
  Source& source = query.sources.emplace_back();
  planner.open_write_target(*node.relation, source);
  binder.add_table_source(source, get_target_name(*node.relation));
  ModifyPlan modify{{source.table, source.table_index, source.columns.begin, node.n_returning_list > 0}};
  binder.bind_from_clause(from_clause);
  if (node.where_clause != nullptr) query.filter = binder.bind_condition(*node.where_clause, "WHERE");
  std::vector<NamedExpression> returning =
      binder.bind_targets({node.returning_list, node.n_returning_list}, "RETURNING");
  if (!assignments.empty()) modify.update = bind_assignments(binder, *modify.target.table, assignments);
  binder.finish_query();
  describe_write_privileges(binder.access, modify);
  plan_triggers(planner, modify);
  return {std::move(modify), std::move(query), std::move(returning)};
}

MergeAction bind_merge_action(QueryBinder& binder, const PgQuery__MergeWhenClause& node,
                              const WriteTarget& target) {
  MergeAction action{.is_matched = node.matched != 0,
                     .does_nothing = node.command_type == PG_QUERY__CMD_TYPE__CMD_NOTHING};
  if (node.condition != nullptr) action.condition = binder.bind_condition(*node.condition, "WHEN");
  const NodeList columns(node.target_list, node.n_target_list);
  if (action.does_nothing) {
    binder.access.describe_write_target(*target.table);
    binder.access.add_table_read(*target.table);
  } else if (action.is_matched) {
    ModifyPlan modify{target};
    if (!columns.empty()) modify.update = bind_assignments(binder, *target.table, columns);
    describe_write_privileges(binder.access, modify);
    action.update = std::move(modify.update);
  } else {
    InsertPlan& insert = action.insert.emplace(InsertPlan{target});
    bind_target_columns(columns, insert);
    bind_inserted_row(binder, {node.values, node.n_values}, !columns.empty(), node.override, insert);
    describe_write_privileges(binder.access, insert);
  }
  return action;
}

// The clauses of one kind, in their order.
std::vector<const PgQuery__MergeWhenClause*> list_merge_clauses(const PgQuery__MergeStmt& node,
                                                                bool is_matched) {
  std::vector<const PgQuery__MergeWhenClause*> clauses;
  for (const Node* item : NodeList(node.merge_when_clauses, node.n_merge_when_clauses)) {
    if ((item->merge_when_clause->matched != 0) != is_matched) continue;
    if (!clauses.empty() && clauses.back()->condition == nullptr)
      throw_error(sqlstate::kSyntaxError,
                  "unreachable WHEN clause specified after unconditional WHEN clause");
    clauses.push_back(item->merge_when_clause);
  }
  return clauses;
}

BoundWrite bind_merge(Planner& planner, const PgQuery__MergeStmt& node) {
  if (node.with_clause != nullptr && node.with_clause->recursive != 0)
    throw_error(sqlstate::kSyntaxError, "WITH RECURSIVE is not supported for MERGE statement");
  QueryBinder& binder = planner.binder;
  Query query;
  QueryBinder::Scope scope(binder, query);
  binder.bind_with_clause(node.with_clause);
  const auto matched_clauses = list_merge_clauses(node, true);
  const auto unmatched_clauses = list_merge_clauses(node, false);
  Source opened_target;
  planner.open_write_target(*node.relation, opened_target);
  binder.bind_merge_join(node, std::move(opened_target), get_target_name(*node.relation),
                         unmatched_clauses.empty() ? JoinKind::kInner : JoinKind::kLeft);
  const Source& target = query.sources[0].joined_sources[1];
  ModifyPlan merge{.target = {target.table, target.table_index, target.columns.begin},
                   .row_key_register = *target.row_key_register};
  for (const auto* clause : matched_clauses)
    merge.merge_actions.push_back(bind_merge_action(binder, *clause, merge.target));
  scope.remove_last_relation();
  for (const auto* clause : unmatched_clauses)
    merge.merge_actions.push_back(bind_merge_action(binder, *clause, merge.target));
  binder.finish_query();
  plan_triggers(planner, merge);
  return {std::move(merge), std::move(query)};
}

}  // namespace

BoundWrite bind_write(Planner& planner, const Node& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_MERGE_STMT) return bind_merge(planner, *node.merge_stmt);
  if (node.node_case == PG_QUERY__NODE__NODE_INSERT_STMT) return bind_insert(planner, *node.insert_stmt);
  if (node.node_case == PG_QUERY__NODE__NODE_UPDATE_STMT) {
    const PgQuery__UpdateStmt& update = *node.update_stmt;
    require_only_fields(update.base, {"with_clause", "relation", "target_list", "from_clause", "where_clause",
                                      "returning_list"});
    return bind_modification(planner, update, {update.from_clause, update.n_from_clause},
                             {update.target_list, update.n_target_list});
  }
  if (node.node_case != PG_QUERY__NODE__NODE_DELETE_STMT) throw_unsupported(describe_node(node));
  const PgQuery__DeleteStmt& deletion = *node.delete_stmt;
  require_only_fields(deletion.base,
                      {"with_clause", "relation", "using_clause", "where_clause", "returning_list"});
  return bind_modification(planner, deletion, {deletion.using_clause, deletion.n_using_clause}, {});
}

}  // namespace redoguard::sql
