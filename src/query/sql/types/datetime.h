#pragma once

// date, timestamp and timestamptz in the proleptic Gregorian calendar. Functions throw SqlError.

#include "common/base/time.h"
#include "query/sql/types/time_zone.h"
#include "query/sql/types/types.h"

namespace redoguard::sql {

inline constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
inline constexpr int64_t kMicrosecondsPerDay = 86'400 * kMicrosecondsPerSecond;
inline constexpr absl::CivilDay kEpochDay(2000, 1, 1);

[[nodiscard]] constexpr int64_t divide_floor(int64_t dividend, int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

// Without `resolver`, the zone has the rules of this machine. Empty for an unknown `name`.
[[nodiscard]] std::optional<TimeZone> resolve_zone_name(std::string_view name, TimeZoneResolver* resolver);
// In seconds east of UTC.
[[nodiscard]] int get_utc_offset(int64_t instant, TimeZone time_zone);
// Such as "CEST".
[[nodiscard]] std::string_view get_zone_abbreviation(int64_t instant, TimeZone time_zone);

// Infinities are the extreme values of the type's width.
[[nodiscard]] bool is_finite_datetime(TypeId type, int64_t value);
// Returns `value`, or throws 22008 if it is not a finite value of `type`.
int64_t check_datetime_range(TypeId type, int64_t value);

// Accepts ISO 8601 forms; throws 0A000 for input that PostgreSQL might read in another way.
[[nodiscard]] int64_t parse_datetime(TypeId type, std::string_view text, TimeZone time_zone,
                                     TimeZoneResolver* resolver);
void append_datetime_text(TypeId type, int64_t value, TimeZone time_zone, Bytes& output);
// Such as "27:00:01.5".
void append_time_text(uint64_t microseconds, Bytes& output);

[[nodiscard]] int64_t convert_wall_time(WallTime time);
[[nodiscard]] int64_t convert_datetime(TypeId source, TypeId target, int64_t value, TimeZone time_zone);
// Converts to a more precise type for a comparison, which never overflows: a result outside the range lies
// between the finite values and the infinity.
[[nodiscard]] int64_t widen_datetime(TypeId source, TypeId target, int64_t value, TimeZone time_zone);
// Rounds to `precision` fractional digits.
[[nodiscard]] int64_t round_timestamp(int64_t timestamp, int32_t precision);

}  // namespace redoguard::sql
