#pragma once

// The type interval, with the input, output and rounding rules of PostgreSQL 15. Functions throw SqlError.

#include "query/sql/types/arena.h"

namespace redoguard::sql {

enum class TimeUnit : uint8_t {
  kMicrosecond,
  kMillisecond,
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kQuarter,
  kYear,
  kDecade,
  kCentury,
  kMillennium,
};

inline constexpr int32_t kDaysPerMonth = 30;

// `name` is in lower case, such as "hours" or "mon".
[[nodiscard]] std::optional<TimeUnit> find_time_unit(std::string_view name);
// In microseconds below kDay, in days below kMonth, and otherwise in months.
[[nodiscard]] int64_t get_unit_size(TimeUnit unit);

// A Value holds it in the binary wire format.
struct Interval {
  int64_t microseconds = 0;
  int32_t days = 0;
  int32_t months = 0;
};

// The modifier is a mask of fields, as in DAY TO SECOND, shifted by 16 bits, and the precision of the
// seconds.
inline constexpr int32_t kAllIntervalFields = 0x7FFF;
inline constexpr int32_t kFullIntervalPrecision = 0xFFFF;
// kSecond without a modifier.
[[nodiscard]] TimeUnit get_smallest_field(int32_t modifier);
[[nodiscard]] bool is_minute_to_second(int32_t modifier);
[[nodiscard]] Interval apply_interval_modifier(Interval interval, int32_t modifier);
// What follows the type name, such as " day to second(3)".
[[nodiscard]] std::string format_interval_modifier(int32_t modifier);

[[nodiscard]] Interval decode_interval(ByteSpan bytes);
[[nodiscard]] Bytes encode_interval(Interval interval);
// `modifier` gives the unit of a number without one.
[[nodiscard]] Interval parse_interval(std::string_view text, int32_t modifier = -1);
// In the IntervalStyle "postgres".
void append_interval_text(Interval interval, Bytes& output);

// Intervals compare by their length in microseconds, with 24 hours per day and 30 days per month.
[[nodiscard]] __int128_t get_interval_length(Interval interval);
// `length` is from get_interval_length.
[[nodiscard]] Interval make_interval_of_length(__int128_t length);

[[nodiscard]] Interval add_intervals(Interval left, Interval right);
[[nodiscard]] Interval subtract_intervals(Interval left, Interval right);
[[nodiscard]] Interval multiply_interval(Interval interval, double factor);
[[nodiscard]] Interval divide_interval(Interval interval, double divisor);
[[nodiscard]] Interval truncate_interval(Interval interval, TimeUnit unit);

[[noreturn]] void throw_interval_out_of_range();

}  // namespace redoguard::sql
