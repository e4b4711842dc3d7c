#pragma once

// Compares a statement's expressions with those of an index. Both answers are false if they are unknown.

#include "query/sql/functions/expression.h"

namespace redoguard::sql {

// Like are_equivalent, but also if only one side has converted a literal.
[[nodiscard]] bool have_same_value(const Expression& left, const Expression& right);
// Whether `conclusion` is true for every row for which `premise` is true.
[[nodiscard]] bool implies_condition(const Expression& premise, const Expression& conclusion);
// Conditions on the parameters in `premise` under which it implies `conclusion`. Empty if it always does, and
// nullopt if none are known.
[[nodiscard]] std::optional<std::vector<Expression>> find_implication_guards(const Expression& premise,
                                                                             const Expression& conclusion);

}  // namespace redoguard::sql
