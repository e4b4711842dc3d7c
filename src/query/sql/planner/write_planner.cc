#include <algorithm>

#include "query/sql/functions/functions.h"
#include "query/sql/planner/query_planner.h"
#include "query/sql/table/partition_bounds.h"

namespace redoguard::sql {
namespace {

const WriteTarget& get_target(const BoundWrite& write) {
  return std::visit([](const auto& operation) -> const WriteTarget& { return operation.target; },
                    write.operation);
}

// Whether a subquery of `write` can run after the first row has changed.
bool has_late_subquery(const BoundWrite& write) {
  bool has_any = std::ranges::any_of(get_target(write).returning, has_subquery);
  const auto* insert = std::get_if<InsertPlan>(&write.operation);
  if (insert == nullptr) return has_any;
  for (size_t index = 1; index < insert->rows.size(); ++index) {
    for (const std::optional<Expression>& value : insert->rows[index])
      has_any |= value && has_subquery(*value);
  }
  for (const auto& [index, value] : insert->conflict_update.assignments) has_any |= has_subquery(value);
  return has_any || (insert->conflict_filter && has_subquery(*insert->conflict_filter));
}

// For an expression whose slots slot_planner.cc handles.
void prepare_value(Planner& planner, Expression& expression) {
  planner.hoist_invariants(expression);
  planner.plan_subqueries(expression);
}

// A default that no row needs is not evaluated, since it might fail.
void plan_defaults(Planner& planner, InsertPlan& insert) {
  const Table& table = *insert.target.table;
  std::vector<bool> is_needed(table.columns.size(), true);
  for (size_t position = 0; position < insert.target_columns.size(); ++position) {
    is_needed[insert.target_columns[position]] =
        std::ranges::any_of(insert.rows, [position](const auto& row) { return !row[position]; });
    insert.has_partial_defaults |=
        is_needed[insert.target_columns[position]] &&
        std::ranges::any_of(insert.rows, [position](const auto& row) { return row[position].has_value(); });
  }
  for (size_t index = 0; index < table.columns.size(); ++index) {
    planner.hoist_invariants(
        insert.defaults.emplace_back(is_needed[index] ? table.columns[index].default_value : Expression{}));
  }
}

bool has_volatile_value(const std::vector<std::optional<Expression>>& row) {
  return std::ranges::any_of(row, [](const auto& value) { return value && has_side_effects(*value); });
}

// Adds the volatile defaults to the rows of `insert`, whose values are evaluated from left to right.
void inline_volatile_defaults(InsertPlan& insert) {
  const std::vector<Column>& columns = insert.target.table->columns;
  std::vector<bool> is_listed(columns.size());
  for (const size_t index : insert.target_columns) is_listed[index] = true;
  for (size_t index = 0; index < columns.size(); ++index) {
    if (!is_listed[index] && has_side_effects(columns[index].default_value))
      insert.target_columns.push_back(index);
  }
  for (std::vector<std::optional<Expression>>& row : insert.rows) {
    row.resize(insert.target_columns.size());
    for (size_t position = 0; position < row.size(); ++position) {
      if (row[position]) continue;
      row[position] = columns[insert.target_columns[position]].default_value;
      add_current_cost(measure_expression(*row[position]));
    }
  }
}

// PostgreSQL evaluates the values and defaults of a single row in the order of the table's columns. Several
// rows have the order of the text, and then the omitted columns.
void order_volatile_values(InsertPlan& insert) {
  if (std::ranges::none_of(insert.rows, has_volatile_value)) return;
  inline_volatile_defaults(insert);
  if (insert.rows.size() > 1) return;
  std::map<size_t, std::optional<Expression>> values;
  for (size_t position = 0; position < insert.target_columns.size(); ++position)
    values[insert.target_columns[position]] = std::move(insert.rows[0][position]);
  for (size_t position = 0; auto& [index, value] : values) {
    insert.target_columns[position] = index;
    insert.rows[0][position++] = std::move(value);
  }
}

std::vector<Expression*> list_row_values(InsertPlan& insert) {
  std::vector<Expression*> values;
  for (std::optional<Expression>& value : insert.rows[0]) {
    if (value) values.push_back(&*value);
  }
  return values;
}

// Computes `values`, which are prepared, for each row of `plan_rows` before the first row changes, and
// replaces each by a reference to its register in `results`. `saved` has the other registers that the write
// reads.
PlanNode plan_write_input(Planner& planner, std::span<Expression* const> values, RegisterRange results,
                          RegisterSet saved,
                          absl::FunctionRef<PlanNode(const RegisterSet& required)> plan_rows) {
  ProjectNode projection{.first_register = results.begin};
  RegisterSet required = saved;
  for (Expression* value : values) {
    const size_t index = results.begin + projection.values.size();
    add_registers(*value, required);
    saved.insert(index);
    projection.values.push_back(
        std::exchange(*value, make_reference(ExpressionKind::kColumn, value->type, index)));
  }
  std::erase_if(required, [results](size_t index) { return results.contains(index); });
  PlanNode node = planner.make_node(std::move(projection), plan_rows(required));
  return planner.make_node(MaterializeNode{{saved.begin(), saved.end()}}, std::move(node));
}

void plan_insert(Planner& planner, InsertPlan& insert, std::optional<Query>& query) {
  // The query must not see the inserted rows.
  const bool is_materialized = query && planner.table_use_counts[insert.target.table_index] > 1;
  // A default such as currval must follow the calls of its own row.
  const bool materializes_values = is_materialized && query->is_volatile;
  if (materializes_values) inline_volatile_defaults(insert);
  if (!query) order_volatile_values(insert);
  for (auto& [index, value] : insert.conflict_update.assignments) prepare_value(planner, value);
  for (Expression& expression : insert.target.returning) prepare_value(planner, expression);
  for (auto& row : insert.rows) {
    for (std::optional<Expression>& value : row) {
      if (value) prepare_value(planner, *value);
    }
  }
  plan_defaults(planner, insert);
  if (insert.conflict_filter) prepare_value(planner, *insert.conflict_filter);
  // Testing the bounds of a default partition invalidates the values of a row in a simple plan.
  if (insert.conflict_update.assigns_partition_key) planner.plan.is_simple = false;
  if (!query) return;
  planner.plan.is_simple = false;
  if (materializes_values) {
    const std::vector<Expression*> values = list_row_values(insert);
    insert.input =
        plan_write_input(planner, values, planner.binder.allocate_registers(values.size()), {},
                         [&](const RegisterSet& required) { return plan_query(planner, *query, required); });
    return;
  }
  RegisterSet outputs;
  for (const std::optional<Expression>& value : insert.rows[0]) add_registers(*value, outputs);
  insert.input = plan_query(planner, *query, outputs);
  if (is_materialized)
    insert.input =
        planner.make_node(MaterializeNode{{outputs.begin(), outputs.end()}}, std::move(*insert.input));
}

// Appends the calls of currval and lastval in `expression` that can return a value of `assigned`.
void list_current_values(Expression& expression, const SequenceUses& assigned,
                         std::vector<Expression*>& calls) {
  if (is_sequence_call(expression)) {
    SequenceUses uses;
    uses.add_expression(expression);
    if (uses.reads_values_of(assigned)) calls.push_back(&expression);
  }
  for (Expression& argument : expression.arguments) list_current_values(argument, assigned, calls);
}

void plan_modified_rows(Planner& planner, ModifyPlan& modify, Query& query) {
  const RegisterRange target_columns = query.sources[0].columns;
  modify.row_key_register = *query.sources[0].row_key_register;
  RegisterSet saved{modify.row_key_register};
  for (const Expression& expression : modify.target.returning) add_registers(expression, saved);
  std::erase_if(saved, [&](size_t index) { return target_columns.contains(index); });
  std::vector<Expression*> values;
  for (size_t position = 0; modify.update && position < modify.update->assignments.size(); ++position)
    values.push_back(&modify.update->assignments[position].second);
  // RETURNING runs after the assignments of all rows, but must see the sequence values of its own.
  SequenceUses assigned;
  for (const Expression* value : values) assigned.add_expression(*value);
  for (Expression& expression : modify.target.returning) list_current_values(expression, assigned, values);
  modify.input = plan_write_input(
      planner, values, planner.binder.allocate_registers(values.size()), std::move(saved),
      [&](const RegisterSet& required) { return plan_from_clause(planner, query, required).root; });
}

std::vector<Expression*> list_action_values(MergeAction& action) {
  if (action.insert) return list_row_values(*action.insert);
  std::vector<Expression*> values;
  if (action.update) {
    for (auto& [column_index, value] : action.update->assignments) values.push_back(&value);
  }
  return values;
}

// The index of the first action whose condition holds. It is NULL if there is none, or if that does nothing.
Expression plan_action_choice(Planner& planner, ModifyPlan& merge) {
  const Type boolean{TypeId::kBoolean};
  const Expression is_unmatched = make_operation(
      ExpressionKind::kIsNull, boolean,
      make_list(make_reference(ExpressionKind::kColumn, {TypeId::kBytea}, merge.row_key_register)));
  std::vector<Expression> arguments;
  for (int64_t index = 0; MergeAction & action : merge.merge_actions) {
    std::vector<Expression> conjuncts{
        action.is_matched ? make_operation(ExpressionKind::kNot, boolean, {is_unmatched}) : is_unmatched};
    if (action.condition) {
      prepare_value(planner, *action.condition);
      conjuncts.push_back(std::exchange(*action.condition, {}));
    }
    arguments.push_back(*join_conjuncts(std::move(conjuncts)));
    arguments.push_back(
        make_constant({TypeId::kBigint}, action.does_nothing ? Value() : Value::make_integer(index)));
    ++index;
  }
  arguments.emplace_back();
  return make_operation(ExpressionKind::kCase, {TypeId::kBigint}, std::move(arguments));
}

// Chooses the action of each joined row, and computes the values of that action, before the first row
// changes.
void plan_merge(Planner& planner, ModifyPlan& merge, Query& query) {
  if (planner.body.tables[merge.target.table_index].retains_changed_rows)
    throw_unsupported("MERGE with a WITH query that writes, and another use of its target table");
  size_t value_count = 1;
  for (MergeAction& action : merge.merge_actions) {
    if (action.insert) order_volatile_values(*action.insert);
    value_count += list_action_values(action).size();
  }
  const RegisterRange results = planner.binder.allocate_registers(value_count);
  merge.action_register = results.begin;
  Expression action_choice = plan_action_choice(planner, merge);
  std::vector<Expression*> values{&action_choice};
  for (int64_t index = 0; MergeAction & action : merge.merge_actions) {
    const Expression is_chosen =
        make_operation(ExpressionKind::kComparison, {TypeId::kBoolean},
                       {make_reference(ExpressionKind::kColumn, {TypeId::kBigint}, merge.action_register),
                        make_constant({TypeId::kBigint}, Value::make_integer(index++))},
                       TypeId::kBigint, kEqual);
    for (Expression* value : list_action_values(action)) {
      prepare_value(planner, *value);
      const Type type = value->type;
      *value =
          make_operation(ExpressionKind::kCase, type, make_list(is_chosen, std::move(*value), Expression{}));
      values.push_back(value);
    }
    if (action.insert) plan_defaults(planner, *action.insert);
  }
  merge.input = plan_write_input(
      planner, values, results, {merge.row_key_register},
      [&](const RegisterSet& required) { return plan_from_clause(planner, query, required).root; });
}

void plan_modification(Planner& planner, ModifyPlan& modify, Query& query) {
  if (!modify.merge_actions.empty()) return plan_merge(planner, modify, query);
  const Table& table = *modify.target.table;
  const bool uses_partition_list = table.partition_key || (table.partition && table.partition->is_default);
  const bool is_simple = !uses_partition_list && query.sources.size() == 1 &&
                         planner.binder.subqueries.empty() && planner.binder.with_items.empty() &&
                         planner.binder.functions.empty() && !planner.fires_triggers &&
                         !planner.binder.takes_advisory_locks;
  for (size_t position = 0; modify.update && position < modify.update->assignments.size(); ++position)
    prepare_value(planner, modify.update->assignments[position].second);
  for (Expression& expression : modify.target.returning) prepare_value(planner, expression);
  if (!is_simple) return plan_modified_rows(planner, modify, query);
  std::vector<Expression> conjuncts;
  if (query.filter) {
    planner.hoist_invariants(*query.filter);
    append_conjuncts(std::move(*query.filter), conjuncts);
  }
  if (find_partial_index(planner, query.sources[0], conjuncts)) {
    query.filter = join_conjuncts(std::move(conjuncts));
    return plan_modified_rows(planner, modify, query);
  }
  modify.source = choose_table_path(query.sources[0], std::move(conjuncts)).source;
  planner.record_scan(modify.source);
}

}  // namespace

void mark_changed_table(Planner& planner, const BoundWrite& write) {
  const size_t table_index = get_target(write).table_index;
  if (planner.table_use_counts[table_index] < 2 || (planner.with_writes.empty() && !has_late_subquery(write)))
    return;
  planner.body.tables[table_index].retains_changed_rows = true;
  for (PlanTable& used : planner.body.tables)
    used.retains_changed_rows |= are_parent_and_partition(*used.table, *get_target(write).table);
}

std::variant<InsertPlan, ModifyPlan> plan_write(Planner& planner, BoundWrite write) {
  // These evaluate expressions between reading a row and changing it.
  const auto* upsert = std::get_if<InsertPlan>(&write.operation);
  const bool holds_loaded_row =
      upsert != nullptr ? upsert->conflict_action == ConflictAction::kUpdate
                        : !std::get<ModifyPlan>(write.operation).update && get_target(write).returns_rows;
  // For a trigger, RowWriter checks that the row has not changed.
  if (holds_loaded_row && !planner.binder.functions.empty() &&
      planner.binder.call_effect >= CallEffect::kWrites)
    throw_unsupported("a function that writes with ON CONFLICT DO UPDATE or DELETE ... RETURNING");
  if (write.arbiter_guard) {
    planner.hoist_invariants(*write.arbiter_guard);
    planner.body.invariants.push_back(std::move(*write.arbiter_guard));
  }
  if (auto* insert = std::get_if<InsertPlan>(&write.operation)) {
    // It looks up each conflicting row, which a trigger must not have changed.
    if (holds_loaded_row) planner.body.tables[insert->target.table_index].scan_count = SIZE_MAX;
    plan_insert(planner, *insert, write.query);
  } else {
    plan_modification(planner, std::get<ModifyPlan>(write.operation), *write.query);
  }
  return std::move(write.operation);
}

void plan_write_statement(Planner& planner, const Node& node) {
  BoundWrite write = bind_write(planner, node);
  WriteTarget& target =
      std::visit([](auto& operation) -> WriteTarget& { return operation.target; }, write.operation);
  if (target.returns_rows) target.returning = planner.set_result_columns(std::move(write.returning));
  planner.finish_binding();
  mark_changed_table(planner, write);
  std::visit([&planner](auto operation) { planner.body.operation = std::move(operation); },
             plan_write(planner, std::move(write)));
}

void plan_row_load(Planner& planner, const Source& source, std::vector<size_t> columns) {
  for (const size_t index : columns) {
    const Column& column = source.table->columns[index];
    planner.plan.columns.push_back({column.name, column.type});
  }
  InsertPlan insert{.target = {source.table, source.table_index,
                               planner.binder.allocate_registers(source.table->columns.size()).begin},
                    .target_columns = std::move(columns)};
  describe_write_privileges(planner.binder.access, insert);
  plan_triggers(planner, insert);
  planner.finish_binding();
  plan_defaults(planner, insert);
  planner.body.operation = std::move(insert);
}

}  // namespace redoguard::sql
