#include "query/sql/functions/repeated_operand.h"

#include "query/sql/functions/functions.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMaxDuplicatedSize = 4 * kKibibyte;

// Keeps the planner from moving a use out of its kLet. Returns whether `expression` contains one.
bool mark_uses_as_variable(Expression& expression) {
  // A nested kLet belongs to another operand of the construct.
  if (expression.kind == ExpressionKind::kLet) return false;
  bool has_use = expression.kind == ExpressionKind::kLetOperand;
  for (Expression& argument : expression.arguments) has_use |= mark_uses_as_variable(argument);
  if (has_use) expression.is_invariant = expression.is_immutable = false;
  return has_use;
}

}  // namespace

void RepeatedOperand::set_use_count(size_t use_count, VolatileEvaluation evaluation) {
  if (use_count <= 1) return;
  // A subquery or a stored call is also too expensive to repeat.
  if (has_random_call(operand_) || contains_kind(operand_, ExpressionKind::kExternal)) {
    is_shared_ = evaluation == VolatileEvaluation::kOnce;
  } else {
    is_shared_ =
        !operand_.arguments.empty() && measure_expression(operand_) * (use_count - 1) > kMaxDuplicatedSize;
  }
}

Expression RepeatedOperand::make_use() {
  if (is_shared_) {
    return {.kind = ExpressionKind::kLetOperand,
            .type = operand_.type,
            .is_invariant = operand_.is_invariant,
            .is_immutable = operand_.is_immutable};
  }
  return std::exchange(is_used_, true) ? bind_operand_() : std::move(operand_);
}

Expression RepeatedOperand::finish_construct(Expression construct) {
  if (!is_shared_) return construct;
  const Type type = construct.type;
  Expression let =
      make_operation(ExpressionKind::kLet, type, make_list(std::move(operand_), std::move(construct)));
  mark_uses_as_variable(let.arguments[1]);
  return let;
}

}  // namespace redoguard::sql
