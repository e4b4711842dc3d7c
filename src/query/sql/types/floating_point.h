#pragma once

// real and double precision. A Value holds the binary wire format, so its size tells them apart. Functions
// throw SqlError.

#include "query/sql/types/arena.h"

namespace redoguard::sql {

[[nodiscard]] double get_float(Value value);
// Rounds for real. Throws 22003 if that overflows or underflows.
[[nodiscard]] Value make_float(TypeId type, double number, Arena& arena);
// Throws 22003 for an infinite or zero `result` that the operands do not explain.
double check_float_result(double result, bool may_be_infinite, bool may_be_zero);

[[nodiscard]] Value parse_float(TypeId type, std::string_view text, Arena& arena);
// The shortest text that gives the same value.
void append_float_text(Value value, Bytes& output);

// NaN equals itself and exceeds every number, and -0 equals 0.
[[nodiscard]] uint64_t encode_float_key(double number);
[[nodiscard]] double decode_float_key(uint64_t key);

// Keeps 6 or 15 digits.
[[nodiscard]] Bytes convert_float_to_numeric(Value value);
[[nodiscard]] Value convert_numeric_to_float(TypeId type, ByteSpan numeric, Arena& arena);
[[nodiscard]] int64_t convert_float_to_integer(TypeId type, double number);

}  // namespace redoguard::sql
