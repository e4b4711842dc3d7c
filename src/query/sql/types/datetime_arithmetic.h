#pragma once

// Calendar arithmetic on a timestamp or, in the local time of `time_zone`, a timestamptz. Throws SqlError.

#include "query/sql/types/interval.h"
#include "query/sql/types/time_zone.h"

namespace redoguard::sql {

struct LocalTime {
  absl::CivilDay day;
  int64_t microseconds = 0;  // Since midnight.
};
// `timestamp` is finite.
[[nodiscard]] LocalTime split_timestamp(TypeId type, int64_t timestamp, TimeZone time_zone);
[[nodiscard]] int64_t join_timestamp(TypeId type, LocalTime time, TimeZone time_zone);

struct IsoWeek {
  int64_t year = 0;
  int week = 0;
};
[[nodiscard]] IsoWeek get_iso_week(absl::CivilDay day);
// Monday is 1.
[[nodiscard]] int get_iso_weekday(absl::CivilDay day);

// Months and days keep the local time of day across a change of the UTC offset; hours do not.
[[nodiscard]] int64_t add_interval_to_timestamp(TypeId type, int64_t timestamp, Interval interval,
                                                TimeZone time_zone);
// The result has days of 24 hours and no months.
[[nodiscard]] Interval subtract_timestamps(int64_t left, int64_t right);
[[nodiscard]] int64_t truncate_timestamp(TypeId type, int64_t timestamp, TimeUnit unit, TimeZone time_zone);

}  // namespace redoguard::sql
