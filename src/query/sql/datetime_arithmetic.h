#pragma once

// Calendar arithmetic on a timestamp or, in the local time of `time_zone`, a timestamptz. Throws SqlError.

#include "query/sql/interval.h"
#include "query/sql/time_zone.h"

namespace redoguard::sql {

// Months and days keep the local time of day across a change of the UTC offset; hours do not.
[[nodiscard]] int64_t add_interval_to_timestamp(TypeId type, int64_t timestamp, Interval interval,
                                                TimeZone time_zone);
// The result has days of 24 hours and no months.
[[nodiscard]] Interval subtract_timestamps(int64_t left, int64_t right);
[[nodiscard]] int64_t truncate_timestamp(TypeId type, int64_t timestamp, TimeUnit unit, TimeZone time_zone);

}  // namespace redoguard::sql
