#include "query/sql/functions/implication.h"

#include <algorithm>

#include "query/sql/functions/coercion.h"

namespace redoguard::sql {
namespace {

Expression convert_constant_literal(const Expression& conversion) {
  Arena arena;
  const ExecutionContext context;
  return make_constant(conversion.type, Evaluator{context, arena}.evaluate_expression(conversion));
}

// The value of a timestamptz literal depends on the session.
bool is_constant_literal(const Expression& expression) {
  return is_literal_conversion(expression) &&
         expression.arguments[0].kind == ExpressionKind::kBytesConstant &&
         get_element_type(expression.type.id) != TypeId::kTimestampTz;
}

bool rejects_null(const Expression& condition, const Expression& operand) {
  const auto is_operand = [&](const Expression& argument) { return have_same_value(argument, operand); };
  return (condition.kind == ExpressionKind::kComparison &&
          std::ranges::any_of(condition.arguments, is_operand)) ||
         ((condition.kind == ExpressionKind::kIn || condition.kind == ExpressionKind::kAny) &&
          is_operand(condition.arguments[0]));
}

}  // namespace

bool have_same_value(const Expression& left, const Expression& right) {
  add_current_cost(1);
  if (is_constant_literal(left)) return have_same_value(convert_constant_literal(left), right);
  if (is_constant_literal(right)) return have_same_value(left, convert_constant_literal(right));
  return left.kind == right.kind && left.operand_type == right.operand_type &&
         left.integer == right.integer && left.function == right.function && left.bytes == right.bytes &&
         std::ranges::equal(left.arguments, right.arguments, have_same_value);
}

bool implies_condition(const Expression& premise, const Expression& conclusion) {
  const auto is_implied = [&](const Expression& part) { return implies_condition(premise, part); };
  const auto is_sufficient = [&](const Expression& part) { return implies_condition(part, conclusion); };
  if (have_same_value(premise, conclusion)) return true;
  if (conclusion.kind == ExpressionKind::kAnd) return std::ranges::all_of(conclusion.arguments, is_implied);
  if (premise.kind == ExpressionKind::kOr) return std::ranges::all_of(premise.arguments, is_sufficient);
  if (premise.kind == ExpressionKind::kAnd) return std::ranges::any_of(premise.arguments, is_sufficient);
  if (conclusion.kind == ExpressionKind::kOr) return std::ranges::any_of(conclusion.arguments, is_implied);
  if (conclusion.kind == ExpressionKind::kIn && premise.kind == ExpressionKind::kComparison) {
    return premise.integer == kEqual && premise.operand_type == conclusion.operand_type &&
           have_same_value(premise.arguments[0], conclusion.arguments[0]) &&
           std::any_of(
               conclusion.arguments.begin() + 1, conclusion.arguments.end(),
               [&](const Expression& element) { return have_same_value(premise.arguments[1], element); });
  }
  return conclusion.kind == ExpressionKind::kNot && conclusion.arguments[0].kind == ExpressionKind::kIsNull &&
         rejects_null(premise, conclusion.arguments[0].arguments[0]);
}

}  // namespace redoguard::sql
