#pragma once

// The operators and functions that take or return an interval, and date_trunc. Throws SqlError.

#include "query/sql/coercion.h"

namespace redoguard::sql {

// `symbol` is one of + - * / %. Returns nullopt, and leaves the operands alone, if no such operator matches.
[[nodiscard]] std::optional<Expression> make_interval_operator(TypeCoercer& coercer, char symbol,
                                                               Expression& left, Expression& right);
[[nodiscard]] Value call_interval_negation(const Call& call);
template <TypeId kType>
[[nodiscard]] Value call_date_trunc(const Call& call);

}  // namespace redoguard::sql
