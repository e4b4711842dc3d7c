#pragma once

// Exact decimal arithmetic with PostgreSQL's result scales. A numeric is encoded as its scale (2 bytes), a
// sign byte and the little-endian magnitude of value * 10^scale. Functions throw SqlError.

#include <optional>

#include "common/base/bytes.h"

namespace redoguard::sql {

inline constexpr int kMaxNumericPrecision = 38;  // Of numeric(p,s).
// The digits on each side of the decimal point of any value, including intermediate results.
inline constexpr int kMaxNumericDigitCount = 1000;

enum class Rounding : uint8_t { kHalfAwayFromZero, kTowardZero, kFloor, kCeiling };

[[nodiscard]] Bytes make_numeric(__int128_t unscaled, int scale = 0);
[[nodiscard]] Bytes parse_numeric(std::string_view text);
void append_numeric_text(ByteSpan numeric, Bytes& output);
[[nodiscard]] Bytes parse_binary_numeric(ByteSpan input);
void append_binary_numeric(ByteSpan numeric, Bytes& output);
// A self-delimiting encoding that compares like the values; it drops trailing zeros.
void append_numeric_key(ByteSpan numeric, Bytes& output);
[[nodiscard]] Bytes take_numeric_key(ByteSpan& input);

[[nodiscard]] int compare_numerics(ByteSpan left, ByteSpan right);
[[nodiscard]] Bytes add_numerics(ByteSpan left, ByteSpan right);
[[nodiscard]] Bytes subtract_numerics(ByteSpan left, ByteSpan right);
[[nodiscard]] Bytes multiply_numerics(ByteSpan left, ByteSpan right);
[[nodiscard]] Bytes divide_numerics(ByteSpan left, ByteSpan right);
[[nodiscard]] Bytes compute_numeric_remainder(ByteSpan left, ByteSpan right);
// Rounds the exact power to `scale`. `base` is not zero if `exponent` is negative.
[[nodiscard]] Bytes raise_numeric(ByteSpan base, int64_t exponent, int scale);
// `numeric` is not negative. Without `scale`, the result has at least 16 significant digits.
[[nodiscard]] Bytes compute_numeric_root(ByteSpan numeric, std::optional<int> scale = {});
[[nodiscard]] int get_numeric_scale(ByteSpan numeric);
[[nodiscard]] Bytes negate_numeric(ByteSpan numeric);
[[nodiscard]] bool is_negative_numeric(ByteSpan numeric);
// A negative `scale` rounds to the left of the decimal point.
[[nodiscard]] Bytes round_numeric(ByteSpan numeric, int64_t scale, Rounding rounding);
// Rounds to the scale of numeric(p,s); throws 22003 if the result needs more than p digits.
[[nodiscard]] Bytes apply_numeric_modifier(ByteSpan numeric, int32_t modifier);
// Rounds; throws 22003 outside the range of bigint.
[[nodiscard]] int64_t convert_numeric_to_integer(ByteSpan numeric);

}  // namespace redoguard::sql
