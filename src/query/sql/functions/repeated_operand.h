#pragma once

#include <functional>

#include "query/sql/functions/expression.h"

namespace redoguard::sql {

// The operand that NULLIF, BETWEEN, IN or CASE uses several times. A small one is bound once per use, so that
// each use can infer a parameter's type or become a key condition. A large one is bound once and shared
// through a kLet. Otherwise nested constructs would grow exponentially.
// A volatile one is evaluated as often as in PostgreSQL, whatever its size.
class RepeatedOperand {
 public:
  enum class VolatileEvaluation : uint8_t { kOnce, kPerUse };

  // The first call of `bind_operand` is immediate.
  explicit RepeatedOperand(std::function<Expression()> bind_operand)
      : bind_operand_(std::move(bind_operand)), operand_(bind_operand_()) {}

  [[nodiscard]] Type get_type() const { return operand_.type; }
  // Precedes the first make_use.
  void set_use_count(size_t use_count, VolatileEvaluation evaluation);
  [[nodiscard]] Expression make_use();
  // Called last. `construct` contains all uses.
  [[nodiscard]] Expression finish_construct(Expression construct);

 private:
  std::function<Expression()> bind_operand_;
  Expression operand_;
  bool is_shared_ = false;
  bool is_used_ = false;
};

}  // namespace redoguard::sql
