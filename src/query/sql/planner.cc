#include "query/sql/planner.h"

#include <algorithm>

#include "query/sql/constant_folding.h"
#include "query/sql/functions.h"

namespace redoguard::sql {
namespace {

using enum ExpressionKind;

// Moves the largest subexpressions that satisfy `predicate` into slots.
void hoist_subexpressions(Planner& planner, Expression& expression, bool (*predicate)(const Expression&)) {
  if (predicate(expression)) {
    const size_t index = planner.plan.parameter_types.size() + planner.body.invariants.size();
    planner.body.invariants.push_back(
        std::exchange(expression, make_reference(kSlot, expression.type, index)));
  }
  for (Expression& argument : expression.arguments) hoist_subexpressions(planner, argument, predicate);
}

bool is_immutable_operation(const Expression& expression) {
  return expression.is_immutable && expression.kind >= kCall;
}

}  // namespace

const Table& Planner::open_table(const PgQuery__RangeVar& relation) {
  if (body.table == nullptr) throw TableRequired{get_table_name(relation)};
  // Planning visits the table's checks and copies its defaults.
  add_current_cost(body.table->memory_size / WorkMeter::kOperandCost);
  (body.table->is_replication_view ? plan.uses_session_functions : plan.reads_table) = true;
  plan.memory_size += body.table->memory_size;
  return *body.table;
}

const Table& Planner::open_table_for_write(const PgQuery__RangeVar& relation) {
  const Table& table = open_table(relation);
  if (table.is_replication_view) throw_unsupported(fmt::format("a change of the view {}", table.name));
  return table;
}

std::vector<Expression> Planner::set_result_columns(std::vector<NamedExpression> targets) {
  plan.returns_rows = true;
  std::vector<Expression> expressions;
  for (NamedExpression& target : targets) {
    binder.resolve_untyped(target.expression);
    plan.columns.push_back({std::move(target.name), target.expression.type});
    expressions.push_back(std::move(target.expression));
  }
  return expressions;
}

void Planner::finish_binding() {
  plan.parameter_types = binder.get_parameter_types();
  plan.uses_session_functions |= binder.uses_session_functions();
  if (plan.uses_session_functions && plan.kind != StatementKind::kSelect &&
      plan.kind != StatementKind::kCopyTo) {
    throw_unsupported("a session function in a statement that writes");
  }
}

void Planner::hoist_invariants(Expression& expression) {
  // Hoisting and key conditions add up to one node per node.
  const size_t size = measure_expression(expression);
  add_current_cost(size / WorkMeter::kOperandCost);
  plan.memory_size += 2 * size;
  number_random_calls(expression, plan.random_call_count);
  hoist_subexpressions(*this, expression, is_literal_conversion);
  if (has_immutable_condition(expression)) {
    body.invariants.push_back(expression);
  } else {
    hoist_subexpressions(*this, expression, is_immutable_operation);
  }
  simplify_expression(expression);
}

bool Planner::plan_row_source(RowSource& source, const RequestedOrder& order) {
  if (source.filter) hoist_invariants(*source.filter);
  const bool is_ordered = body.table && choose_access_path(*body.table, order, source);
  if (source.index != nullptr) plan.key_tree_stamp = source.index->tree.stamp;
  return is_ordered;
}

}  // namespace redoguard::sql
