#include "query/sql/types/datetime_arithmetic.h"

#include <algorithm>

#include "query/sql/types/datetime.h"

namespace redoguard::sql {
namespace {

// A clamped value is outside the range of timestamps, and a UTC offset cannot make it overflow.
int64_t clamp_timestamp(__int128_t timestamp) {
  constexpr int64_t kLimit = INT64_MAX - 2 * kMicrosecondsPerDay;
  return static_cast<int64_t>(std::clamp<__int128_t>(timestamp, -kLimit, kLimit));
}

absl::CivilDay truncate_day(absl::CivilDay day, TimeUnit unit) {
  if (unit == TimeUnit::kDay) return day;
  if (unit == TimeUnit::kWeek) return absl::PrevWeekday(day + 1, absl::Weekday::monday);
  // The first century and the first millennium start with the year 1.
  const absl::CivilMonth origin(unit >= TimeUnit::kCentury ? 1 : 0, 1);
  const int64_t month_count = get_unit_size(unit);
  return origin + divide_floor(absl::CivilMonth(day) - origin, month_count) * month_count;
}

}  // namespace

LocalTime split_timestamp(TypeId type, int64_t timestamp, TimeZone time_zone) {
  if (type == TypeId::kTimestampTz)
    timestamp += get_utc_offset(timestamp, time_zone) * kMicrosecondsPerSecond;
  const int64_t day = divide_floor(timestamp, kMicrosecondsPerDay);
  return {kEpochDay + day, timestamp - day * kMicrosecondsPerDay};
}

int64_t join_timestamp(TypeId type, LocalTime time, TimeZone time_zone) {
  const int64_t local =
      clamp_timestamp(__int128_t{time.day - kEpochDay} * kMicrosecondsPerDay + time.microseconds);
  return check_datetime_range(type, widen_datetime(TypeId::kTimestamp, type, local, time_zone));
}

int get_iso_weekday(absl::CivilDay day) { return static_cast<int>(absl::GetWeekday(day)) + 1; }

IsoWeek get_iso_week(absl::CivilDay day) {
  const absl::CivilDay thursday = day + (4 - get_iso_weekday(day));
  return {thursday.year(), (absl::GetYearDay(thursday) + 6) / 7};
}

int64_t add_interval_to_timestamp(TypeId type, int64_t timestamp, Interval interval, TimeZone time_zone) {
  if (!is_finite_datetime(type, timestamp)) return timestamp;
  if (interval.months != 0) {
    LocalTime time = split_timestamp(type, timestamp, time_zone);
    const absl::CivilMonth month = absl::CivilMonth(time.day) + interval.months;
    time.day = std::min(absl::CivilDay(month) + (time.day.day() - 1), absl::CivilDay(month + 1) - 1);
    timestamp = join_timestamp(type, time, time_zone);
  }
  if (interval.days != 0) {
    LocalTime time = split_timestamp(type, timestamp, time_zone);
    time.day += interval.days;
    timestamp = join_timestamp(type, time, time_zone);
  }
  return check_datetime_range(type, clamp_timestamp(__int128_t{timestamp} + interval.microseconds));
}

Interval subtract_timestamps(int64_t left, int64_t right) {
  if (!is_finite_datetime(TypeId::kTimestamp, left) || !is_finite_datetime(TypeId::kTimestamp, right))
    throw_error(sqlstate::kDatetimeFieldOverflow, "cannot subtract infinite timestamps");
  int64_t difference = 0;
  if (__builtin_sub_overflow(left, right, &difference)) throw_interval_out_of_range();
  return make_interval_of_length(difference);
}

int64_t truncate_timestamp(TypeId type, int64_t timestamp, TimeUnit unit, TimeZone time_zone) {
  if (!is_finite_datetime(type, timestamp)) return timestamp;
  const LocalTime time = split_timestamp(type, timestamp, time_zone);
  // Below a day the UTC offset stays, so a repeated hour is not confused with its other occurrence.
  if (unit < TimeUnit::kDay)
    return check_datetime_range(type, timestamp - time.microseconds % get_unit_size(unit));
  return join_timestamp(type, {truncate_day(time.day, unit), 0}, time_zone);
}

}  // namespace redoguard::sql
