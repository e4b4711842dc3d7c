#pragma once

// PostgreSQL evaluates constants while it plans. So `CASE WHEN a < 0 THEN 1 / 0 END` fails even on an empty
// table, but `CASE WHEN false THEN 1 / 0 END` does not. A plan here serves all parameter values, so the same
// evaluation happens when a statement starts.

#include "query/sql/functions/expression.h"

namespace redoguard::sql {

// Whether an immutable condition decides which other constants of the non-immutable `expression` are
// evaluated.
[[nodiscard]] bool has_immutable_condition(const Expression& expression);

// Evaluates exactly the subexpressions that PostgreSQL folds, and returns the value if that is all of
// `expression`. Reads no column. Throws SqlError.
std::optional<Value> fold_constants(const Evaluator& evaluator, const Expression& expression);

// Keeps operands from being evaluated, and failing, where a constant operand decides the result.
void simplify_expression(Expression& expression);

}  // namespace redoguard::sql
