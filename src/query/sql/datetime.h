#pragma once

// date, timestamp and timestamptz in the proleptic Gregorian calendar. Functions throw SqlError.

#include "common/base/time.h"
#include "query/sql/time_zone.h"
#include "query/sql/types.h"

namespace redoguard::sql {

// Infinities are the extreme values of the type's width.
[[nodiscard]] bool is_finite_datetime(TypeId type, int64_t value);
// Returns `value`, or throws 22008 if it is not a finite value of `type`.
int64_t check_datetime_range(TypeId type, int64_t value);

// Accepts ISO 8601 forms; throws 0A000 for input that PostgreSQL might read in another way.
[[nodiscard]] int64_t parse_datetime(TypeId type, std::string_view text, TimeZone time_zone,
                                     TimeZoneResolver* resolver);
void append_datetime_text(TypeId type, int64_t value, TimeZone time_zone, Bytes& output);

[[nodiscard]] int64_t convert_wall_time(WallTime time);
[[nodiscard]] int64_t convert_datetime(TypeId source, TypeId target, int64_t value, TimeZone time_zone);
// Converts to a more precise type for a comparison, which never overflows: a result outside the range lies
// between the finite values and the infinity.
[[nodiscard]] int64_t widen_datetime(TypeId source, TypeId target, int64_t value, TimeZone time_zone);
// Rounds to `precision` fractional digits.
[[nodiscard]] int64_t round_timestamp(int64_t timestamp, int32_t precision);

}  // namespace redoguard::sql
