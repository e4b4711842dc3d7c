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

// The time zone of a literal is like a parameter.
bool depends_only_on_parameters(const Expression& expression) {
  if (is_literal_conversion(expression) && get_element_type(expression.type.id) == TypeId::kTimestampTz)
    return true;
  return expression.is_invariant && contains_kind(expression, ExpressionKind::kSlot) &&
         !contains_kind(expression, ExpressionKind::kExternal);
}

// For two comparisons or lists that differ only where `premise` has parameters and `conclusion` constants.
std::optional<std::vector<Expression>> match_parameters(const Expression& premise,
                                                        const Expression& conclusion) {
  const bool is_equality = premise.kind == ExpressionKind::kComparison && premise.integer == kEqual;
  if (premise.operand_type != conclusion.operand_type) return std::nullopt;
  if (is_equality && conclusion.kind == ExpressionKind::kIn &&
      depends_only_on_parameters(premise.arguments[1]) &&
      have_same_value(premise.arguments[0], conclusion.arguments[0]) &&
      std::ranges::all_of(std::span(conclusion.arguments).subspan(1), &Expression::is_invariant)) {
    std::vector<Expression> operands = conclusion.arguments;
    operands[0] = premise.arguments[1];
    return make_list(
        make_operation(ExpressionKind::kIn, kBooleanType, std::move(operands), premise.operand_type));
  }
  if ((premise.kind != ExpressionKind::kComparison && premise.kind != ExpressionKind::kIn) ||
      premise.kind != conclusion.kind || premise.integer != conclusion.integer ||
      premise.arguments.size() != conclusion.arguments.size())
    return std::nullopt;
  std::vector<Expression> guards;
  for (size_t index = 0; index < premise.arguments.size(); ++index) {
    const Expression& operand = premise.arguments[index];
    const Expression& expected = conclusion.arguments[index];
    if (have_same_value(operand, expected)) continue;
    if (!depends_only_on_parameters(operand) || !expected.is_invariant) return std::nullopt;
    guards.push_back(make_operation(ExpressionKind::kComparison, kBooleanType, {operand, expected},
                                    premise.operand_type, kEqual));
  }
  return guards;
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

std::optional<std::vector<Expression>> find_implication_guards(const Expression& premise,
                                                               const Expression& conclusion) {
  std::vector<Expression> guards;
  if (implies_condition(premise, conclusion)) return guards;
  if (conclusion.kind == ExpressionKind::kAnd) {
    for (const Expression& part : conclusion.arguments) {
      std::optional<std::vector<Expression>> part_guards = find_implication_guards(premise, part);
      if (!part_guards) return std::nullopt;
      std::ranges::move(*part_guards, std::back_inserter(guards));
    }
    return guards;
  }
  if (premise.kind != ExpressionKind::kAnd) return match_parameters(premise, conclusion);
  for (const Expression& part : premise.arguments) {
    if (std::optional<std::vector<Expression>> part_guards = find_implication_guards(part, conclusion))
      return part_guards;
  }
  return std::nullopt;
}

}  // namespace redoguard::sql
