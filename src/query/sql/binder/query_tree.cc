#include "query/sql/binder/query_tree.h"

#include <algorithm>
#include <functional>

#include "query/sql/functions/functions.h"

namespace redoguard::sql {

bool has_volatile_rows(const Source& source) {
  return source.is_volatile || std::ranges::any_of(source.joined_sources, has_volatile_rows) ||
         (source.with_item != nullptr && source.with_item->query && source.with_item->query->is_volatile);
}

bool has_subquery(const Expression& expression) {
  return is_subquery(expression) || std::ranges::any_of(expression.arguments, has_subquery);
}

void add_registers(const Expression& expression, RegisterSet& registers) {
  add_current_cost(1);
  if (expression.kind == ExpressionKind::kColumn) registers.insert(expression.integer);
  for (const Expression& argument : expression.arguments) add_registers(argument, registers);
}

RegisterSet list_registers(const Expression& expression) {
  RegisterSet registers;
  add_registers(expression, registers);
  return registers;
}

void substitute_registers(Expression& expression,
                          absl::FunctionRef<const Expression*(size_t index)> find_replacement) {
  for (Expression& argument : expression.arguments) substitute_registers(argument, find_replacement);
  if (expression.kind != ExpressionKind::kColumn) return;
  if (const Expression* replacement = find_replacement(expression.integer)) {
    const Type type = expression.type;
    expression = *replacement;
    expression.type = type;
  }
}

void inherit_variance(Expression& expression) {
  expression.is_invariant &= std::ranges::all_of(expression.arguments, &Expression::is_invariant);
  expression.is_immutable &= std::ranges::all_of(expression.arguments, &Expression::is_immutable);
}

void append_conjuncts(Expression condition, std::vector<Expression>& conjuncts) {
  if (condition.kind != ExpressionKind::kAnd) return conjuncts.push_back(std::move(condition));
  for (Expression& argument : condition.arguments) append_conjuncts(std::move(argument), conjuncts);
}

std::optional<Expression> join_conjuncts(std::vector<Expression> conjuncts) {
  if (conjuncts.empty()) return std::nullopt;
  if (conjuncts.size() == 1) return std::move(conjuncts[0]);
  std::stable_partition(conjuncts.begin(), conjuncts.end(), std::not_fn(has_random_call));
  return make_operation(ExpressionKind::kAnd, {TypeId::kBoolean}, std::move(conjuncts));
}

void add_conjunct(Expression conjunct, std::optional<Expression>& condition) {
  std::vector<Expression> conjuncts;
  if (condition) append_conjuncts(std::move(*condition), conjuncts);
  conjuncts.push_back(std::move(conjunct));
  condition = join_conjuncts(std::move(conjuncts));
}

void visit_expressions(Aggregate& aggregate, ExpressionVisitor visit_expression) {
  std::ranges::for_each(aggregate.call.arguments, visit_expression);
  if (aggregate.filter) visit_expression(*aggregate.filter);
  std::ranges::for_each(aggregate.sort_keys, visit_expression, &SortKey::value);
}

void visit_expressions(Window& window, ExpressionVisitor visit_expression) {
  std::ranges::for_each(window.partition_keys, visit_expression, &SortKey::value);
  std::ranges::for_each(window.sort_keys, visit_expression, &SortKey::value);
  for (WindowFunction& function : window.functions) {
    visit_expressions(function.aggregate, visit_expression);
    for (FrameBound* bound : {&function.frame.start, &function.frame.end}) {
      for (Expression* expression : {&bound->offset, &bound->is_negative, &bound->key, &bound->limit})
        visit_expression(*expression);
    }
  }
}

void visit_expressions(SetFunction& function, ExpressionVisitor visit_expression) {
  std::ranges::for_each(function.arguments, visit_expression);
  if (function.next_value) visit_expression(*function.next_value);
}

void visit_group_expressions(Query& query, ExpressionVisitor visit_expression) {
  std::ranges::for_each(query.targets, visit_expression);
  if (query.group_filter) visit_expression(*query.group_filter);
  for (Window& window : query.windows) visit_expressions(window, visit_expression);
  for (SetFunction& function : query.set_functions) visit_expressions(function, visit_expression);
}

}  // namespace redoguard::sql
