#pragma once

// The operators and functions that take or return an interval, and date_trunc. Throws SqlError.

#include "query/sql/functions/coercion.h"

namespace redoguard::sql {

// `symbol` is one of + - * / %. Returns nullopt, and leaves the operands alone, if no such operator matches.
[[nodiscard]] std::optional<Expression> make_interval_operator(TypeCoercer& coercer, char symbol,
                                                               Expression& left, Expression& right);
[[nodiscard]] Value call_interval_negation(const Call& call);
// For a zone that a function gets as text.
[[nodiscard]] TimeZone resolve_zone_argument(const Call& call, std::string_view text);
template <TypeId kType>
[[nodiscard]] Value call_date_trunc(const Call& call);

}  // namespace redoguard::sql
