#pragma once

// The built-in functions, and the operators beyond arithmetic and comparison. To add one, write its body and
// add a line to the table of its file.

#include <span>

#include "query/sql/functions/coercion.h"

namespace redoguard::sql {

enum FunctionFlag : uint8_t {
  kStable = 1,        // It depends on the time, the time zone or a setting.
  kVolatile = 2,      // Each call may have another result. Call::expression.integer numbers its RandomSource.
  kCalledOnNull = 4,  // Otherwise a NULL argument gives NULL.
  kNeedsSession = 8,  // It calls SessionFunctions.
  kReturnsSet = 16,   // The body returns the rows as an array.
};

struct FunctionDefinition {
  // Such as "lpad(text, int4, text?) text", with the names of pg_type. "?" marks a parameter that can be
  // omitted, and "..." one that can be repeated or omitted. "any" takes each type; see Call::get_type. All
  // arguments for "anyelement" and the elements of "anyarray" get a common type, which is
  // Expression::operand_type. Otherwise that is the type of the first argument. Several names are separated
  // by spaces.
  std::string_view signature;
  ScalarFunction body = nullptr;
  int flags = 0;
};

// One table for each file of this directory.
[[nodiscard]] std::span<const FunctionDefinition> get_session_functions();
[[nodiscard]] std::span<const FunctionDefinition> get_string_functions();
[[nodiscard]] std::span<const FunctionDefinition> get_binary_functions();
[[nodiscard]] std::span<const FunctionDefinition> get_pattern_functions();
[[nodiscard]] std::span<const FunctionDefinition> get_math_functions();
[[nodiscard]] std::span<const FunctionDefinition> get_datetime_functions();
[[nodiscard]] std::span<const FunctionDefinition> get_format_functions();
[[nodiscard]] std::span<const FunctionDefinition> get_array_functions();
[[nodiscard]] std::span<const FunctionDefinition> get_json_functions();

// Whether it calls statement_timestamp() or clock_timestamp().
[[nodiscard]] bool reads_statement_time(const Expression& expression);
[[nodiscard]] bool has_registered_function(std::string_view name, size_t argument_count);
[[nodiscard]] bool has_function_flag(std::string_view name, FunctionFlag flag);
// Chooses an overload by PostgreSQL's rules. Returns nullopt, and leaves `arguments` alone, if none matches.
// Throws SqlError, also 42725.
[[nodiscard]] std::optional<Expression> make_registered_call(TypeCoercer& coercer, std::string_view name,
                                                             std::vector<Expression>& arguments);
// Such as "lower(integer)".
[[nodiscard]] std::string describe_call(std::string_view name, std::span<const Expression> arguments);

}  // namespace redoguard::sql
