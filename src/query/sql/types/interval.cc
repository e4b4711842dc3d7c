#include "query/sql/types/interval.h"

#include <algorithm>
#include <cmath>

#include "query/sql/types/byte_order.h"
#include "query/sql/types/datetime.h"

namespace redoguard::sql {
namespace {

constexpr double kSecondsPerDay = 86'400;

struct UnitDescription {
  int64_t size;
  std::string_view names;  // Each is between spaces. PostgreSQL compares only 10 characters.
  int32_t field_mask = 0;
};

// Indexed by TimeUnit.
constexpr auto kUnits = std::to_array<UnitDescription>({
    {1, " microsecon us usec usecs usecond useconds "},
    {1000, " millisecon ms msec msecs msecond mseconds "},
    {kMicrosecondsPerSecond, " second seconds s sec secs ", 1 << 12},
    {60 * kMicrosecondsPerSecond, " minute minutes m min mins ", 1 << 11},
    {3600 * kMicrosecondsPerSecond, " hour hours h hr hrs ", 1 << 10},
    {1, " day days d ", 1 << 3},
    {7, " week weeks w "},
    {1, " month months mon mons ", 1 << 1},
    {3, " quarter qtr "},
    {12, " year years y yr yrs ", 1 << 2},
    {120, " decade decades dec decs "},
    {1200, " century centuries c cent "},
    {12'000, " millennium millennia mil mils "},
});

const UnitDescription& get_description(TimeUnit unit) { return kUnits.at(static_cast<size_t>(unit)); }

Interval make_checked_interval(__int128_t microseconds, int64_t days, int64_t months) {
  const Interval interval{static_cast<int64_t>(microseconds), static_cast<int32_t>(days),
                          static_cast<int32_t>(months)};
  if (interval.microseconds != microseconds || interval.days != days || interval.months != months)
    throw_interval_out_of_range();
  return interval;
}

int64_t truncate_to_integer(double number) {
  if (!(number >= -0x1p63 && number < 0x1p63))
    throw_interval_out_of_range();  // NOLINT(readability-simplify-boolean-expr): NaN.
  return static_cast<int64_t>(number);
}

double round_to_six_digits(double number) { return std::rint(number * 1e6) / 1e6; }

// Fractions of months become days, and fractions of days become time.
Interval distribute_fractions(double microseconds, double days, double months) {
  const Interval whole = make_checked_interval(0, truncate_to_integer(days), truncate_to_integer(months));
  const double month_days = round_to_six_digits((months - whole.months) * kDaysPerMonth);
  double seconds =
      round_to_six_digits((days - whole.days + month_days - std::trunc(month_days)) * kSecondsPerDay);
  const double carried_days = std::trunc(seconds / kSecondsPerDay);
  seconds -= carried_days * kSecondsPerDay;
  return make_checked_interval(
      truncate_to_integer(std::rint(microseconds + seconds * kMicrosecondsPerSecond)),
      whole.days + truncate_to_integer(carried_days) + truncate_to_integer(month_days), whole.months);
}

}  // namespace

std::optional<TimeUnit> find_time_unit(std::string_view name) {
  name = name.substr(0, 10);
  if (name.find(' ') != std::string_view::npos) return std::nullopt;
  const std::string word = fmt::format(" {} ", name);
  for (size_t index = 0; index < kUnits.size(); ++index) {
    if (kUnits[index].names.find(word) != std::string_view::npos) return static_cast<TimeUnit>(index);
  }
  return std::nullopt;
}

int64_t get_unit_size(TimeUnit unit) { return get_description(unit).size; }

TimeUnit get_smallest_field(int32_t modifier) {
  for (size_t index = 0; index < kUnits.size(); ++index) {
    if ((modifier >> 16 & kUnits[index].field_mask) != 0) return static_cast<TimeUnit>(index);
  }
  return TimeUnit::kSecond;
}

bool is_minute_to_second(int32_t modifier) {
  return modifier >> 16 ==
         (get_description(TimeUnit::kMinute).field_mask | get_description(TimeUnit::kSecond).field_mask);
}

Interval apply_interval_modifier(Interval interval, int32_t modifier) {
  if (const TimeUnit unit = get_smallest_field(modifier); unit != TimeUnit::kSecond)
    return truncate_interval(interval, unit);
  __int128_t step = 1;
  for (int32_t digit = modifier & kFullIntervalPrecision; digit < 6; ++digit) step *= 10;
  return make_checked_interval(
      (interval.microseconds + (interval.microseconds < 0 ? -step : step) / 2) / step * step, interval.days,
      interval.months);
}

std::string format_interval_modifier(int32_t modifier) {
  std::vector<std::string_view> fields;
  for (const UnitDescription& unit : kUnits) {
    if (modifier >> 16 != kAllIntervalFields && (modifier >> 16 & unit.field_mask) != 0)
      fields.push_back(unit.names.substr(0, unit.names.find(' ', 1)));
  }
  std::string text(fields.empty() ? "" : fields.back());
  if (fields.size() > 1) text.append(" to").append(fields.front());
  const int32_t precision = modifier & kFullIntervalPrecision;
  return precision == kFullIntervalPrecision ? text : fmt::format("{}({})", text, precision);
}

Interval decode_interval(ByteSpan bytes) {
  if (bytes.size() != sizeof(Interval))
    throw_error(sqlstate::kDataCorrupted, "malformed interval: size={}", bytes.size());
  return {load_big_endian<int64_t>(bytes.data()), load_big_endian<int32_t>(bytes.data() + 8),
          load_big_endian<int32_t>(bytes.data() + 12)};
}

Bytes encode_interval(Interval interval) {
  Bytes bytes;
  append_big_endian(interval.microseconds, bytes);
  append_big_endian(interval.days, bytes);
  append_big_endian(interval.months, bytes);
  return bytes;
}

void append_interval_text(Interval interval, Bytes& output) {
  std::string_view separator;
  bool follows_negative_field = false;
  const auto append_sign = [&](int64_t number) {
    output.append(std::exchange(separator, " "));
    if (number < 0 || follows_negative_field) output.push_back(number < 0 ? '-' : '+');
    follows_negative_field = number < 0;
  };
  const auto append_field = [&](int64_t number, std::string_view unit) {
    if (number == 0) return;
    append_sign(number);
    fmt::format_to(std::back_inserter(output), "{} {}{}", std::abs(number), unit, number == 1 ? "" : "s");
  };
  append_field(interval.months / 12, "year");
  append_field(interval.months % 12, "mon");
  append_field(interval.days, "day");
  if (interval.microseconds == 0 && !separator.empty()) return;
  append_sign(interval.microseconds);
  const auto microseconds = static_cast<uint64_t>(interval.microseconds);
  append_time_text(interval.microseconds < 0 ? -microseconds : microseconds, output);
}

__int128_t get_interval_length(Interval interval) {
  return (__int128_t{interval.months} * kDaysPerMonth + interval.days) * kMicrosecondsPerDay +
         interval.microseconds;
}

Interval make_interval_of_length(__int128_t length) {
  const auto take_field = [&length](int64_t size) {
    const __int128_t number = std::clamp<__int128_t>(length / size, INT32_MIN, INT32_MAX);
    length -= number * size;
    return static_cast<int32_t>(number);
  };
  const int32_t days = take_field(kMicrosecondsPerDay);
  const int32_t months = take_field(kDaysPerMonth * kMicrosecondsPerDay);
  return {static_cast<int64_t>(length), days, months};
}

Interval add_intervals(Interval left, Interval right) {
  return make_checked_interval(__int128_t{left.microseconds} + right.microseconds,
                               int64_t{left.days} + right.days, int64_t{left.months} + right.months);
}

Interval subtract_intervals(Interval left, Interval right) {
  return make_checked_interval(__int128_t{left.microseconds} - right.microseconds,
                               int64_t{left.days} - right.days, int64_t{left.months} - right.months);
}

Interval multiply_interval(Interval interval, double factor) {
  return distribute_fractions(static_cast<double>(interval.microseconds) * factor, interval.days * factor,
                              interval.months * factor);
}

Interval divide_interval(Interval interval, double divisor) {
  if (divisor == 0) throw_error(sqlstate::kDivisionByZero, "division by zero");
  return distribute_fractions(static_cast<double>(interval.microseconds) / divisor, interval.days / divisor,
                              interval.months / divisor);
}

Interval truncate_interval(Interval interval, TimeUnit unit) {
  if (unit == TimeUnit::kWeek) throw_unsupported("the unit \"week\" for type interval");
  const int64_t size = get_unit_size(unit);
  if (unit >= TimeUnit::kMonth) return {.months = static_cast<int32_t>(interval.months / size * size)};
  interval.microseconds = unit == TimeUnit::kDay ? 0 : interval.microseconds / size * size;
  return interval;
}

void throw_interval_out_of_range() { throw_error(sqlstate::kDatetimeFieldOverflow, "interval out of range"); }

}  // namespace redoguard::sql
