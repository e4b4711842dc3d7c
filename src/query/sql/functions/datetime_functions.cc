// The functions on dates, times and intervals, and the operators on time.

#include <absl/strings/ascii.h>

#include <cmath>

#include "query/sql/functions/function_registry.h"
#include "query/sql/functions/interval_operators.h"
#include "query/sql/types/datetime.h"
#include "query/sql/types/datetime_arithmetic.h"
#include "query/sql/types/floating_point.h"
#include "query/sql/types/numeric.h"
#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

constexpr int64_t kMicrosecondsPerMinute = 60 * kMicrosecondsPerSecond;
constexpr int64_t kMicrosecondsPerHour = 60 * kMicrosecondsPerMinute;
constexpr int64_t kUnixEpochDay = absl::CivilDay(1970, 1, 1) - kEpochDay;

Value make_interval_value(const Call& call, Interval interval) {
  return call.arena.copy_bytes(encode_interval(interval));
}

Value call_now(const Call& call) {
  return Value::make_integer(convert_wall_time(call.context.transaction_time));
}

Value call_statement_timestamp(const Call& call) {
  return Value::make_integer(
      convert_wall_time(call.context.transaction_time + call.context.statement_offset));
}

Value call_clock_timestamp(const Call& call) {
  return Value::make_integer(convert_wall_time(call.context.transaction_time + call.context.clock_offset));
}

Value call_is_finite(const Call& call) {
  const TypeId type = call.expression.operand_type;
  return Value::make_boolean(type == TypeId::kInterval || is_finite_datetime(type, call.get_integer(0)));
}

Value call_at_time_zone(const Call& call) {
  const TypeId source = call.get_type(1);
  const TypeId target = source == TypeId::kTimestamp ? TypeId::kTimestampTz : TypeId::kTimestamp;
  if (call.get_type(0) == TypeId::kText)
    return Value::make_integer(convert_datetime(source, target, call.get_integer(1),
                                                resolve_zone_argument(call, call.get_bytes(0))));
  const Interval offset = decode_interval(call.get_bytes(0));
  if (offset.months != 0 || offset.days != 0)
    throw_error(sqlstate::kInvalidParameterValue, "interval time zone must not include months or days");
  return Value::make_integer(
      add_interval_to_timestamp(TypeId::kTimestamp, call.get_integer(1),
                                source == TypeId::kTimestamp ? subtract_intervals({}, offset) : offset, {}));
}

// nullopt if `unit` is not a part of the time of day.
std::optional<Bytes> extract_time_field(std::optional<TimeUnit> unit, int64_t microseconds) {
  if (!unit || *unit > TimeUnit::kHour) return std::nullopt;
  if (unit == TimeUnit::kHour) return make_numeric(microseconds / kMicrosecondsPerHour);
  if (unit == TimeUnit::kMinute)
    return make_numeric(microseconds % kMicrosecondsPerHour / kMicrosecondsPerMinute);
  return make_numeric(microseconds % kMicrosecondsPerMinute, 3 * static_cast<int>(*unit));
}

std::optional<Bytes> extract_interval_field(std::string_view name, Interval interval) {
  if (name == "epoch") {
    constexpr __int128_t kMicrosecondsPerYear = kMicrosecondsPerDay * 1461 / 4;
    const __int128_t day_count = int64_t{interval.months % 12} * kDaysPerMonth + interval.days;
    return make_numeric(
        interval.months / 12 * kMicrosecondsPerYear + day_count * kMicrosecondsPerDay + interval.microseconds,
        6);
  }
  const std::optional<TimeUnit> unit = find_time_unit(name);
  if (!unit || unit == TimeUnit::kWeek) return std::nullopt;
  if (unit < TimeUnit::kDay) return extract_time_field(unit, interval.microseconds);
  if (unit == TimeUnit::kDay) return make_numeric(interval.days);
  if (unit == TimeUnit::kMonth) return make_numeric(interval.months % 12);
  return make_numeric(unit == TimeUnit::kQuarter ? interval.months % 12 / 3 + 1
                                                 : interval.months / get_unit_size(*unit));
}

std::optional<int64_t> extract_date_field(std::string_view name, absl::CivilDay day) {
  // There is no year 0.
  const auto skip_zero = [](int64_t number) { return number > 0 ? number : number - 1; };
  if (name == "dow") return get_iso_weekday(day) % 7;
  if (name == "isodow") return get_iso_weekday(day);
  if (name == "doy") return absl::GetYearDay(day);
  if (name == "isoyear") return skip_zero(get_iso_week(day).year);
  const std::optional<TimeUnit> unit = find_time_unit(name);
  if (!unit || unit < TimeUnit::kDay) return std::nullopt;
  if (unit == TimeUnit::kDay) return day.day();
  if (unit == TimeUnit::kWeek) return get_iso_week(day).week;
  if (unit < TimeUnit::kYear) return (day.month() - 1) / get_unit_size(*unit) + 1;
  if (unit == TimeUnit::kDecade) return divide_floor(day.year(), 10);
  return skip_zero(divide_floor(day.year() - 1, get_unit_size(*unit) / 12) + 1);
}

std::optional<Bytes> extract_field(const Call& call, std::string_view name) {
  const TypeId type = call.get_type(1);
  if (type == TypeId::kInterval) return extract_interval_field(name, decode_interval(call.get_bytes(1)));
  const int64_t value = call.get_integer(1);
  if (type == TypeId::kTime)
    return name == "epoch" ? make_numeric(value, 6) : extract_time_field(find_time_unit(name), value);
  if (!is_finite_datetime(type, value)) throw_unsupported("a field of an infinite date or timestamp");
  if (name == "epoch") {
    return type == TypeId::kDate ? make_numeric(__int128_t{value - kUnixEpochDay} * 86'400)
                                 : make_numeric(__int128_t{value} - kUnixEpochDay * kMicrosecondsPerDay, 6);
  }
  if (type == TypeId::kTimestampTz && name.starts_with("timezone")) {
    const int offset = get_utc_offset(value, call.context.time_zone);
    if (name == "timezone") return make_numeric(offset);
    if (name == "timezone_hour") return make_numeric(offset / 3600);
    if (name == "timezone_minute") return make_numeric(offset / 60 % 60);
  }
  const LocalTime time = type == TypeId::kDate ? LocalTime{kEpochDay + value, 0}
                                               : split_timestamp(type, value, call.context.time_zone);
  if (const std::optional<int64_t> field = extract_date_field(name, time.day)) return make_numeric(*field);
  return type == TypeId::kDate ? std::nullopt : extract_time_field(find_time_unit(name), time.microseconds);
}

Value call_extract(const Call& call) {
  const std::string name = absl::AsciiStrToLower(abbreviate_text(call.get_bytes(0)));
  if (const std::optional<Bytes> field = extract_field(call, name)) return call.arena.copy_bytes(*field);
  const bool is_known = find_time_unit(name) || extract_date_field(name, {}) ||
                        name.starts_with("timezone") || name == "julian";
  throw_error(is_known ? sqlstate::kFeatureNotSupported : sqlstate::kInvalidParameterValue,
              "unit \"{}\" not {} for type {}", name, is_known ? "supported" : "recognized",
              get_type_name(call.get_type(1)));
}

Value call_date_part(const Call& call) {
  return convert_numeric_to_float(TypeId::kDouble, call_extract(call).get_bytes(), call.arena);
}

void require_field_in_range(bool is_valid) {
  if (!is_valid) throw_error(sqlstate::kDatetimeFieldOverflow, "date/time field value out of range");
}

// The arguments start with the year, the month and the day.
absl::CivilDay read_day_arguments(const Call& call) {
  const int64_t year = call.get_integer(0);
  const absl::CivilDay day(year < 0 ? year + 1 : year, call.get_integer(1), call.get_integer(2));
  require_field_in_range(year != 0 && day.month() == call.get_integer(1) && day.day() == call.get_integer(2));
  return day;
}

int64_t read_time_arguments(const Call& call, size_t hour_index) {
  const int64_t hour = call.get_integer(hour_index);
  const int64_t minute = call.get_integer(hour_index + 1);
  const double seconds = get_float(call.arguments[hour_index + 2]);
  require_field_in_range(hour >= 0 && hour <= 24 && minute >= 0 && minute < 60 && seconds >= 0 &&
                         seconds <= 60);
  const int64_t time = hour * kMicrosecondsPerHour + minute * kMicrosecondsPerMinute +
                       std::llrint(seconds * kMicrosecondsPerSecond);
  require_field_in_range(time <= kMicrosecondsPerDay);
  return time;
}

Value call_make_date(const Call& call) {
  return Value::make_integer(check_datetime_range(TypeId::kDate, read_day_arguments(call) - kEpochDay));
}

Value call_make_time(const Call& call) { return Value::make_integer(read_time_arguments(call, 0)); }

template <TypeId kType>
Value call_make_timestamp(const Call& call) {
  const TimeZone zone =
      call.arguments.size() == 7 ? resolve_zone_argument(call, call.get_bytes(6)) : call.context.time_zone;
  return Value::make_integer(
      join_timestamp(kType, {read_day_arguments(call), read_time_arguments(call, 3)}, zone));
}

Value call_make_interval(const Call& call) {
  constexpr std::array<Interval, 7> kUnits{{{0, 0, 12},
                                            {0, 0, 1},
                                            {0, 7},
                                            {0, 1},
                                            {kMicrosecondsPerHour},
                                            {kMicrosecondsPerMinute},
                                            {kMicrosecondsPerSecond}}};
  Interval sum;
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    const double count =
        index == 6 ? get_float(call.arguments[index]) : static_cast<double>(call.get_integer(index));
    sum = add_intervals(sum, multiply_interval(kUnits.at(index), count));
  }
  return make_interval_value(call, sum);
}

Value call_unix_timestamp(const Call& call) {
  const double seconds = get_float(call.arguments[0]);
  if (std::isinf(seconds)) return Value::make_integer(seconds < 0 ? INT64_MIN : INT64_MAX);
  const double microseconds = std::nearbyint((seconds + kUnixEpochDay * 86'400.0) * kMicrosecondsPerSecond);
  require_field_in_range(std::abs(microseconds) < 0x1p63);
  return Value::make_integer(check_datetime_range(TypeId::kTimestampTz, static_cast<int64_t>(microseconds)));
}

// With one argument, the later time is the start of today.
Value call_age(const Call& call) {
  const TypeId type = call.expression.operand_type;
  const TimeZone zone = call.context.time_zone;
  const auto split_argument = [&](size_t index) {
    return split_timestamp(type, check_datetime_range(type, call.get_integer(index)), zone);
  };
  LocalTime later =
      call.arguments.size() == 2
          ? split_argument(0)
          : LocalTime{split_timestamp(TypeId::kTimestampTz, call_now(call).get_integer(), zone).day, 0};
  LocalTime earlier = split_argument(call.arguments.size() - 1);
  const bool is_negative =
      std::pair(later.day, later.microseconds) < std::pair(earlier.day, earlier.microseconds);
  if (is_negative) std::swap(later, earlier);
  const absl::CivilMonth month(earlier.day);
  Interval age{later.microseconds - earlier.microseconds, later.day.day() - earlier.day.day(),
               static_cast<int32_t>(absl::CivilMonth(later.day) - month)};
  if (age.microseconds < 0) {
    age.microseconds += kMicrosecondsPerDay;
    --age.days;
  }
  if (age.days < 0) {
    age.days += static_cast<int32_t>(absl::CivilDay(month + 1) - absl::CivilDay(month));
    --age.months;
  }
  return make_interval_value(call, is_negative ? subtract_intervals({}, age) : age);
}

// Moves whole multiples of `unit_size` from `small_count` to `large_count`, and gives both one sign.
template <typename Integer>
void carry_units(Integer& small_count, int32_t& large_count, Integer unit_size) {
  const __int128_t total = __int128_t{large_count} * unit_size + small_count;
  if (total / unit_size != static_cast<int32_t>(total / unit_size)) throw_interval_out_of_range();
  large_count = static_cast<int32_t>(total / unit_size);
  small_count = static_cast<Integer>(total % unit_size);
}

template <bool kCarriesHours, bool kCarriesDays>
Value call_justify(const Call& call) {
  Interval interval = decode_interval(call.get_bytes(0));
  if (kCarriesHours && kCarriesDays) {
    const __int128_t length = get_interval_length(interval);
    const __int128_t months = length / (kDaysPerMonth * kMicrosecondsPerDay);
    if (months != static_cast<int32_t>(months)) throw_interval_out_of_range();
    interval = {static_cast<int64_t>(length % (kDaysPerMonth * kMicrosecondsPerDay)), 0,
                static_cast<int32_t>(months)};
  }
  if (kCarriesHours) carry_units(interval.microseconds, interval.days, kMicrosecondsPerDay);
  if (kCarriesDays) carry_units(interval.days, interval.months, kDaysPerMonth);
  return make_interval_value(call, interval);
}

Value call_date_bin(const Call& call) {
  const TypeId type = call.get_type(1);
  if (!is_finite_datetime(type, call.get_integer(1))) return call.arguments[1];
  const Interval stride = decode_interval(call.get_bytes(0));
  if (stride.months != 0) throw_unsupported("a stride of months or years in date_bin");
  const __int128_t size = get_interval_length(stride);
  if (size <= 0) throw_error(sqlstate::kDatetimeFieldOverflow, "stride must be greater than zero");
  const __int128_t distance =
      __int128_t{call.get_integer(1)} - check_datetime_range(type, call.get_integer(2));
  const __int128_t start = call.get_integer(1) - (distance % size + size) % size;
  return Value::make_integer(
      check_datetime_range(type, static_cast<int64_t>(std::max<__int128_t>(start, INT64_MIN + 1))));
}

template <int kSign>
Value call_time_offset(const Call& call) {
  const size_t time_index = call.get_type(0) == TypeId::kTime ? 0 : 1;
  const int64_t offset = decode_interval(call.get_bytes(1 - time_index)).microseconds % kMicrosecondsPerDay;
  return Value::make_integer((call.get_integer(time_index) + kSign * offset + kMicrosecondsPerDay) %
                             kMicrosecondsPerDay);
}

Value call_time_difference(const Call& call) {
  return make_interval_value(call, {call.get_integer(0) - call.get_integer(1)});
}

template <int kSign>
Value call_add_time(const Call& call) {
  const size_t time_index = call.get_type(0) == TypeId::kTime ? 0 : 1;
  const TypeId source = call.get_type(1 - time_index);
  const int64_t value = call.get_integer(1 - time_index);
  const int64_t timestamp =
      source == TypeId::kDate ? convert_datetime(source, TypeId::kTimestamp, value, {}) : value;
  return Value::make_integer(
      add_interval_to_timestamp(TypeId::kTimestamp, timestamp, {kSign * call.get_integer(time_index)}, {}));
}

constexpr auto kDatetimeFunctions = std::to_array<FunctionDefinition>({
    {"now transaction_timestamp() timestamptz", call_now, kStable},
    {"statement_timestamp() timestamptz", call_statement_timestamp, kStable},
    // A statement runs again at COMMIT and must then give the same result, so its session reads the clock
    // once.
    {"clock_timestamp() timestamptz", call_clock_timestamp, kStable},
    {"date_trunc(text, timestamp) timestamp", call_date_trunc<TypeId::kTimestamp>},
    {"date_trunc(text, timestamptz, text?) timestamptz", call_date_trunc<TypeId::kTimestampTz>, kStable},
    {"date_trunc(text, interval) interval", call_date_trunc<TypeId::kInterval>},
    {"date_bin(interval, timestamp, timestamp) timestamp", call_date_bin},
    {"date_bin(interval, timestamptz, timestamptz) timestamptz", call_date_bin},
    {"isfinite(date) bool", call_is_finite},
    {"isfinite(timestamp) bool", call_is_finite},
    {"isfinite(timestamptz) bool", call_is_finite},
    {"isfinite(interval) bool", call_is_finite},
    // The rules of a zone can change, so no index may depend on them.
    {"timezone(text, timestamp) timestamptz", call_at_time_zone, kStable},
    {"timezone(text, timestamptz) timestamp", call_at_time_zone, kStable},
    {"timezone(interval, timestamp) timestamptz", call_at_time_zone},
    {"timezone(interval, timestamptz) timestamp", call_at_time_zone},
    {"extract(text, date) numeric", call_extract},
    {"extract(text, time) numeric", call_extract},
    {"extract(text, timestamp) numeric", call_extract},
    {"extract(text, timestamptz) numeric", call_extract, kStable},
    {"extract(text, interval) numeric", call_extract},
    {"date_part(text, date) float8", call_date_part},
    {"date_part(text, time) float8", call_date_part},
    {"date_part(text, timestamp) float8", call_date_part},
    {"date_part(text, timestamptz) float8", call_date_part, kStable},
    {"date_part(text, interval) float8", call_date_part},
    {"make_date(int4, int4, int4) date", call_make_date},
    {"make_time(int4, int4, float8) time", call_make_time},
    {"make_timestamp(int4, int4, int4, int4, int4, float8) timestamp",
     call_make_timestamp<TypeId::kTimestamp>},
    {"make_timestamptz(int4, int4, int4, int4, int4, float8, text?) timestamptz",
     call_make_timestamp<TypeId::kTimestampTz>, kStable},
    {"make_interval(int4?, int4?, int4?, int4?, int4?, int4?, float8?) interval", call_make_interval},
    {"to_timestamp(float8) timestamptz", call_unix_timestamp},
    {"age(timestamp, timestamp) interval", call_age},
    {"age(timestamp) interval", call_age, kStable},
    {"age(timestamptz, timestamptz?) interval", call_age, kStable},
    {"justify_hours(interval) interval", call_justify<true, false>},
    {"justify_days(interval) interval", call_justify<false, true>},
    {"justify_interval(interval) interval", call_justify<true, true>},
    {"+(time, interval) time", call_time_offset<1>},
    {"+(interval, time) time", call_time_offset<1>},
    {"-(time, interval) time", call_time_offset<-1>},
    {"-(time, time) interval", call_time_difference},
    {"+(date, time) timestamp", call_add_time<1>},
    {"+(time, date) timestamp", call_add_time<1>},
    {"+(timestamp, time) timestamp", call_add_time<1>},
    {"-(timestamp, time) timestamp", call_add_time<-1>},
});

}  // namespace

bool reads_statement_time(const Expression& expression) {
  return expression.function == call_statement_timestamp || expression.function == call_clock_timestamp ||
         std::ranges::any_of(expression.arguments, reads_statement_time);
}

std::span<const FunctionDefinition> get_datetime_functions() { return kDatetimeFunctions; }

}  // namespace redoguard::sql
