#pragma once

// The built-in functions. Throws SqlError.

#include "query/sql/coercion.h"

namespace redoguard::sql {

// Whether the function calls SessionFunctions.
[[nodiscard]] bool is_session_function(std::string_view name);
[[nodiscard]] Expression make_function_call(TypeCoercer& coercer, std::string_view name,
                                            std::vector<Expression> arguments);

[[nodiscard]] std::optional<AggregateFunction> find_aggregate_function(std::string_view name);
[[nodiscard]] Expression make_aggregate_call(TypeCoercer& coercer, std::string_view name,
                                             Expression argument);

}  // namespace redoguard::sql
