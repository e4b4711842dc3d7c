#pragma once

// The built-in functions. Throws SqlError.

#include "query/sql/functions/coercion.h"

namespace redoguard::sql {

// Whether the function calls SessionFunctions.
[[nodiscard]] bool is_session_function(std::string_view name);
[[nodiscard]] Expression make_function_call(TypeCoercer& coercer, std::string_view name,
                                            std::vector<Expression> arguments);
// Gives each call of a random function in `expression` the next sequence of the statement's RandomSource.
void number_random_calls(Expression& expression, uint32_t& call_count);
// Whether evaluating `expression` can call a volatile function, also in a subquery or a view. No rewrite may
// drop such an expression, or move it to other rows.
[[nodiscard]] bool has_side_effects(const Expression& expression);
// Whether each evaluation can do so, so that no rewrite may repeat it or reuse its value. That excludes only
// the subqueries that run once per statement.
[[nodiscard]] bool has_random_call(const Expression& expression);

}  // namespace redoguard::sql
