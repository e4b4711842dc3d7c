#pragma once

// The built-in functions. Throws SqlError.

#include "query/sql/coercion.h"

namespace redoguard::sql {

// Whether the function calls SessionFunctions.
[[nodiscard]] bool is_session_function(std::string_view name);
[[nodiscard]] Expression make_function_call(TypeCoercer& coercer, std::string_view name,
                                            std::vector<Expression> arguments);
// Gives each gen_random_uuid() in `expression` the next sequence of the statement's RandomSource.
void number_random_calls(Expression& expression, uint32_t& call_count);
[[nodiscard]] bool has_random_call(const Expression& expression);

[[nodiscard]] std::optional<AggregateFunction> find_aggregate_function(std::string_view name);
[[nodiscard]] Expression make_aggregate_call(TypeCoercer& coercer, std::string_view name,
                                             Expression argument);

}  // namespace redoguard::sql
