#include "query/sql/functions/constant_folding.h"

#include <algorithm>
#include <functional>

namespace redoguard::sql {
namespace {

using enum ExpressionKind;

bool is_junction(ExpressionKind kind) { return kind == kAnd || kind == kOr; }
bool is_strict(ExpressionKind kind) { return kind == kCall || kind == kComparison; }

std::optional<Value> fold_case(const Evaluator& evaluator, const std::vector<Expression>& arguments) {
  bool is_constant = true;
  size_t index = 0;
  for (; index + 1 < arguments.size(); index += 2) {
    const std::optional<Value> condition = fold_constants(evaluator, arguments[index]);
    if (condition && condition->is_true()) break;
    if (condition) continue;
    is_constant = false;
    fold_constants(evaluator, arguments[index + 1]);
  }
  const std::optional<Value> result =
      fold_constants(evaluator, arguments[std::min(index + 1, arguments.size() - 1)]);
  return is_constant ? result : std::nullopt;
}

std::optional<Value> fold_short_circuit(const Evaluator& evaluator, const Expression& expression) {
  bool is_constant = true;
  Value result = expression.kind == kCoalesce ? Value() : Value::make_boolean(expression.kind == kAnd);
  for (const Expression& argument : expression.arguments) {
    const std::optional<Value> value = fold_constants(evaluator, argument);
    if (!value) {
      is_constant = false;
    } else if (value->is_null()) {
      result = {};
    } else if (expression.kind == kCoalesce) {
      result = *value;
      break;
    } else if (value->is_true() == (expression.kind == kOr)) {
      return value;
    }
  }
  return is_constant ? std::optional(result) : std::nullopt;
}

std::optional<Value> fold_let(Evaluator evaluator, const std::vector<Expression>& arguments) {
  const std::optional<Value> operand = fold_constants(evaluator, arguments[0]);
  evaluator.let_operand = operand ? &*operand : nullptr;
  return fold_constants(evaluator, arguments[1]);
}

std::optional<Value> fold_operation(const Evaluator& evaluator, const Expression& expression) {
  std::vector<Value> values;
  for (const Expression& argument : expression.arguments) {
    if (const std::optional<Value> value = fold_constants(evaluator, argument)) values.push_back(*value);
  }
  if (is_strict(expression.kind) && std::ranges::any_of(values, &Value::is_null)) return Value();
  if (expression.is_stable || expression.kind == kColumn || expression.kind == kAggregate ||
      values.size() < expression.arguments.size()) {
    return std::nullopt;
  }
  Expression operation =
      make_operation(expression.kind, expression.type, {}, expression.operand_type, expression.integer);
  operation.function = expression.function;
  operation.bytes = expression.bytes;
  for (size_t index = 0; index < values.size(); ++index)
    operation.arguments.push_back(make_reference(kSlot, {}, index));
  return Evaluator{evaluator.context, evaluator.arena, values}.evaluate_expression(operation);
}

}  // namespace

bool has_immutable_condition(const Expression& expression) {
  if (expression.is_immutable) return false;
  const std::vector<Expression>& arguments = expression.arguments;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const bool is_last = index + 1 == arguments.size();
    const bool is_condition = is_junction(expression.kind) ||
                              (!is_last && (expression.kind == kCoalesce || expression.kind == kLet ||
                                            (expression.kind == kCase && index % 2 == 0)));
    if ((is_condition && arguments[index].is_immutable) || has_immutable_condition(arguments[index]))
      return true;
  }
  return false;
}

std::optional<Value> fold_constants(const Evaluator& evaluator, const Expression& expression) {
  if (expression.is_immutable) return evaluator.evaluate_expression(expression);
  if (expression.kind == kLet) return fold_let(evaluator, expression.arguments);
  if (expression.kind == kLetOperand)
    return evaluator.let_operand != nullptr ? std::optional(*evaluator.let_operand) : std::nullopt;
  if (expression.kind == kCase) return fold_case(evaluator, expression.arguments);
  if (expression.kind == kCoalesce || is_junction(expression.kind))
    return fold_short_circuit(evaluator, expression);
  return fold_operation(evaluator, expression);
}

void simplify_expression(Expression& expression) {
  if (expression.is_immutable) return;
  std::vector<Expression>& arguments = expression.arguments;
  std::ranges::for_each(arguments, simplify_expression);
  if (is_junction(expression.kind)) {
    std::stable_partition(arguments.begin(), arguments.end(), std::mem_fn(&Expression::is_immutable));
  } else if (is_strict(expression.kind) && std::ranges::count(arguments, kNull, &Expression::kind) > 0) {
    expression = make_constant(expression.type, {});
  }
}

}  // namespace redoguard::sql
