#pragma once

// Resolves operators by their operand types, as PostgreSQL does. Throws SqlError.

#include "query/sql/functions/coercion.h"

namespace redoguard::sql {

[[nodiscard]] Expression make_binary_operator(TypeCoercer& coercer, std::string_view name, Expression left,
                                              Expression right);
// `left name ANY (array)`, or ALL.
[[nodiscard]] Expression make_array_comparison(TypeCoercer& coercer, std::string_view name, bool is_all,
                                               Expression left, Expression array);
[[nodiscard]] Expression make_prefix_operator(TypeCoercer& coercer, std::string_view name,
                                              Expression operand);
[[noreturn]] void throw_undefined_operator(std::string_view name, TypeId left, TypeId right);

// The type in which values of the two types are compared.
[[nodiscard]] TypeId resolve_comparison_type(std::string_view name, TypeId left, TypeId right);
[[nodiscard]] Expression coerce_for_comparison(TypeCoercer& coercer, Expression operand,
                                               TypeId comparison_type);
[[nodiscard]] Expression make_negation(Expression operand);
[[nodiscard]] Expression make_null_test(Expression operand);
// Unary minus on a number.
[[nodiscard]] Value call_negation(const Call& call);

}  // namespace redoguard::sql
