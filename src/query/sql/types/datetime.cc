#include "query/sql/types/datetime.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <cmath>

#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

constexpr int64_t kEpochUnixSeconds = 946'684'800;
constexpr int64_t kMinimumDay = absl::CivilDay(-4713, 11, 24) - kEpochDay;
constexpr int64_t kDateEndDay = absl::CivilDay(5'874'898, 1, 1) - kEpochDay;
constexpr int64_t kTimestampEndDay = absl::CivilDay(294'277, 1, 1) - kEpochDay;

int64_t get_infinity(TypeId type, bool is_negative) {
  if (type == TypeId::kDate) return is_negative ? INT32_MIN : INT32_MAX;
  return is_negative ? INT64_MIN : INT64_MAX;
}

// Like PostgreSQL, reads a skipped time with the offset before the transition and a repeated time with the
// offset after it.
int64_t convert_local_to_instant(int64_t local, TimeZone time_zone) {
  const int64_t seconds = divide_floor(local, kMicrosecondsPerSecond);
  const absl::TimeZone::TimeInfo info = time_zone.get_rules().At(absl::CivilSecond(kEpochDay) + seconds);
  const absl::Time time = info.kind == absl::TimeZone::TimeInfo::REPEATED ? info.post : info.pre;
  return local + (absl::ToUnixSeconds(time) - kEpochUnixSeconds - seconds) * kMicrosecondsPerSecond;
}

class DatetimeParser {
 public:
  DatetimeParser(TypeId type, std::string_view text, TimeZone time_zone, TimeZoneResolver* resolver)
      : type_(type),
        text_(text),
        lower_text_(absl::AsciiStrToLower(absl::StripAsciiWhitespace({text.data(), text.size()}))),
        rest_(lower_text_),
        time_zone_(time_zone),
        resolver_(resolver) {}

  int64_t parse_value() {
    if (type_ == TypeId::kTime) return parse_time_of_day();
    if (rest_ == "infinity" || rest_ == "-infinity") return get_infinity(type_, rest_[0] == '-');
    if (rest_ == "epoch") {
      return -kEpochUnixSeconds * kMicrosecondsPerSecond / (type_ == TypeId::kDate ? kMicrosecondsPerDay : 1);
    }
    if (rest_.find_first_of(kDigits) == std::string_view::npos) {
      for (const char* word : {"now", "today", "tomorrow", "yesterday", "epoch", "infinity"}) {
        require_supported(rest_.find(word) == std::string_view::npos);
      }
      throw_invalid_input(type_, text_);
    }
    require_supported(rest_.size() <= 100);
    parse_date();
    const bool has_time = skip_text("t") || (skip_spaces() && is_at_digit());
    if (has_time) parse_time();
    is_before_christ_ = skip_era();
    // Directly after the date, PostgreSQL reads a hyphen or a letter as part of the date.
    require_supported(has_time || rest_.empty() || rest_.data()[-1] == ' ');
    parse_zone();
    if (!is_before_christ_) is_before_christ_ = skip_era();
    require_supported(rest_.empty());
    return compute_value();
  }

 private:
  void require_supported(bool is_supported) const {
    if (is_supported) return;
    throw_error(sqlstate::kFeatureNotSupported,
                "the {} format of \"{}\" is not supported; use ISO 8601, such as 2024-12-31 23:59:59+08",
                get_type_name(type_), abbreviate_text(text_));
  }

  void require_in_range(bool is_valid) const {
    if (is_valid) return;
    throw_error(sqlstate::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"",
                abbreviate_text(text_));
  }

  [[nodiscard]] bool is_at_digit() const { return !rest_.empty() && absl::ascii_isdigit(rest_[0]); }
  [[nodiscard]] size_t count_digits() const {
    return std::min(rest_.find_first_not_of(kDigits), rest_.size());
  }

  bool skip_text(std::string_view text) {
    const bool is_present = rest_.starts_with(text);
    if (is_present) rest_.remove_prefix(text.size());
    return is_present;
  }

  bool skip_spaces() {
    const bool has_space = rest_.starts_with(' ');
    while (rest_.starts_with(' ')) rest_.remove_prefix(1);
    return has_space;
  }

  bool skip_era() {
    skip_spaces();
    if (rest_ != "bc" && !rest_.starts_with("bc ")) return false;
    rest_.remove_prefix(2);
    skip_spaces();
    return true;
  }

  int64_t take_number(size_t minimum_digit_count, size_t maximum_digit_count) {
    const size_t digit_count = std::min(count_digits(), maximum_digit_count);
    int64_t number = 0;
    require_supported(digit_count >= minimum_digit_count &&
                      absl::SimpleAtoi({rest_.data(), digit_count}, &number));
    rest_.remove_prefix(digit_count);
    return number;
  }

  // A date before the time and a zone after it have no effect.
  int64_t parse_time_of_day() {
    if (rest_.find(':') == std::string_view::npos && rest_.find_first_of(kDigits) == std::string_view::npos &&
        rest_ != "now" && rest_ != "allballs") {
      throw_error(sqlstate::kInvalidDatetimeFormat, "invalid input syntax for type time: \"{}\"",
                  abbreviate_text(text_));
    }
    if (count_digits() >= 4) {
      parse_date();
      require_supported(skip_spaces());
    }
    parse_time();
    skip_spaces();
    if (rest_ == "am" || rest_ == "pm") {
      constexpr int64_t kHalfDay = kMicrosecondsPerDay / 2;
      require_in_range(time_of_day_ < kHalfDay + kHalfDay / 12);
      return time_of_day_ % kHalfDay + (rest_ == "pm" ? kHalfDay : 0);
    }
    parse_zone();
    require_supported(rest_.empty());
    return time_of_day_;
  }

  void parse_date() {
    const bool is_compact = count_digits() == 8;
    year_ = take_number(4, is_compact ? 4 : 7);
    const std::string_view separator = is_compact ? "" : rest_.starts_with('/') ? "/" : "-";
    require_supported(skip_text(separator));
    month_ = take_number(1, 2);
    require_supported(skip_text(separator));
    day_ = take_number(1, 2);
    require_supported(!is_at_digit());
  }

  void parse_time() {
    const int64_t hour = take_number(1, 2);
    require_supported(skip_text(":"));
    const int64_t minute = take_number(1, 2);
    int64_t second = 0;
    double fraction = 0;
    if (skip_text(":")) {
      second = take_number(1, 2);
      if (skip_text(".")) {
        const size_t digit_count = count_digits();
        require_supported(absl::SimpleAtod({rest_.data() - 1, digit_count + 1}, &fraction));
        rest_.remove_prefix(digit_count);
      }
    }
    require_supported(!is_at_digit() && !rest_.starts_with('.'));
    // PostgreSQL also rounds the fraction in double precision.
    fraction_microseconds_ = std::llrint(fraction * kMicrosecondsPerSecond);
    time_of_day_ = ((hour * 60 + minute) * 60 + second) * kMicrosecondsPerSecond + fraction_microseconds_;
    require_in_range(minute < 60 && second <= 60 && time_of_day_ <= kMicrosecondsPerDay);
  }

  void parse_zone() {
    const bool is_west = skip_text("-");
    if (is_west || skip_text("+")) {
      const bool is_compact = count_digits() == 4;
      const int64_t hour = take_number(1, 2);
      const int64_t minute = is_compact || skip_text(":") ? take_number(2, 2) : 0;
      const int64_t second = !is_compact && skip_text(":") ? take_number(2, 2) : 0;
      require_supported(!is_at_digit());
      if (hour > 15 || minute > 59 || second > 59) {
        throw_error(sqlstate::kInvalidTimeZoneDisplacement, "time zone displacement out of range: \"{}\"",
                    text_);
      }
      utc_offset_ = ((hour * 60 + minute) * 60 + second) * (is_west ? -1 : 1);
      return;
    }
    const std::string_view name = rest_.substr(0, rest_.find(' '));
    rest_.remove_prefix(name.size());
    if (name == "z" || name == "utc" || name == "gmt") {
      utc_offset_ = 0;
    } else if (!name.empty()) {
      // Abbreviations such as CET mean a fixed offset in PostgreSQL, not the zone of that name.
      require_supported(name.find('/') != std::string_view::npos);
      const std::optional<TimeZone> zone = resolve_zone_name(name, resolver_);
      require_supported(zone.has_value());
      time_zone_ = *zone;
    }
  }

  [[nodiscard]] int64_t compute_value() const {
    const absl::CivilDay civil_day(is_before_christ_ ? 1 - year_ : year_, month_, day_);
    require_in_range(year_ > 0 && civil_day.month() == month_ && civil_day.day() == day_);
    const int64_t day = civil_day - kEpochDay;
    if (type_ == TypeId::kDate) return check_datetime_range(type_, day);
    require_in_range(day >= kMinimumDay - 1 && day <= kTimestampEndDay);
    const int64_t local = day * kMicrosecondsPerDay + time_of_day_;
    if (type_ == TypeId::kTimestamp) return check_datetime_range(type_, local);
    if (utc_offset_) return check_datetime_range(type_, local - *utc_offset_ * kMicrosecondsPerSecond);
    // As in PostgreSQL, a fraction that rounds up to a second does not select another offset.
    return check_datetime_range(
        type_, convert_local_to_instant(local - fraction_microseconds_, time_zone_) + fraction_microseconds_);
  }

  TypeId type_;
  std::string_view text_;
  std::string lower_text_;
  std::string_view rest_;
  TimeZone time_zone_;
  TimeZoneResolver* resolver_;
  int64_t year_ = 0;
  int64_t month_ = 0;
  int64_t day_ = 0;
  int64_t time_of_day_ = 0;
  int64_t fraction_microseconds_ = 0;  // Included in `time_of_day_`.
  std::optional<int64_t> utc_offset_;
  bool is_before_christ_ = false;
};

absl::TimeZone::CivilInfo get_civil_info(int64_t instant, TimeZone time_zone) {
  return time_zone.get_rules().At(
      absl::FromUnixSeconds(divide_floor(instant, kMicrosecondsPerSecond) + kEpochUnixSeconds));
}

void append_utc_offset(int offset, Bytes& output) {
  const int seconds = std::abs(offset);
  fmt::format_to(std::back_inserter(output), "{}{:02}", offset < 0 ? '-' : '+', seconds / 3600);
  if (seconds % 3600 != 0) fmt::format_to(std::back_inserter(output), ":{:02}", seconds / 60 % 60);
  if (seconds % 60 != 0) fmt::format_to(std::back_inserter(output), ":{:02}", seconds % 60);
}

}  // namespace

std::optional<TimeZone> resolve_zone_name(std::string_view name, TimeZoneResolver* resolver) {
  return resolver != nullptr ? resolver->resolve_time_zone(name) : TimeZoneResolver().resolve_time_zone(name);
}

int get_utc_offset(int64_t instant, TimeZone time_zone) { return get_civil_info(instant, time_zone).offset; }

std::string_view get_zone_abbreviation(int64_t instant, TimeZone time_zone) {
  return get_civil_info(instant, time_zone).zone_abbr;
}

void append_time_text(uint64_t microseconds, Bytes& output) {
  const uint64_t seconds = microseconds / kMicrosecondsPerSecond;
  fmt::format_to(std::back_inserter(output), "{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60,
                 seconds % 60);
  if (microseconds % kMicrosecondsPerSecond == 0) return;
  fmt::format_to(std::back_inserter(output), ".{:06}", microseconds % kMicrosecondsPerSecond);
  while (output.back() == '0') output.pop_back();
}

bool is_finite_datetime(TypeId type, int64_t value) { return value != get_infinity(type, value < 0); }

int64_t check_datetime_range(TypeId type, int64_t value) {
  const bool is_date = type == TypeId::kDate;
  const int64_t day = is_date ? value : divide_floor(value, kMicrosecondsPerDay);
  if (day < kMinimumDay || day >= (is_date ? kDateEndDay : kTimestampEndDay)) {
    throw_error(sqlstate::kDatetimeFieldOverflow, "{} out of range", is_date ? "date" : "timestamp");
  }
  return value;
}

int64_t parse_datetime(TypeId type, std::string_view text, TimeZone time_zone, TimeZoneResolver* resolver) {
  return DatetimeParser(type, text, time_zone, resolver).parse_value();
}

void append_datetime_text(TypeId type, int64_t value, TimeZone time_zone, Bytes& output) {
  if (!is_finite_datetime(type, value)) {
    output.append(value < 0 ? "-infinity" : "infinity");
    return;
  }
  const int offset = type == TypeId::kTimestampTz ? get_utc_offset(value, time_zone) : 0;
  const int64_t local = value + offset * kMicrosecondsPerSecond;
  const int64_t day = type == TypeId::kDate ? value : divide_floor(local, kMicrosecondsPerDay);
  const absl::CivilDay civil_day = kEpochDay + day;
  const int64_t year = civil_day.year();
  fmt::format_to(std::back_inserter(output), "{:04}-{:02}-{:02}", year > 0 ? year : 1 - year,
                 civil_day.month(), civil_day.day());
  if (type != TypeId::kDate) append_time_text(local - day * kMicrosecondsPerDay, output.append(" "));
  if (type == TypeId::kTimestampTz) append_utc_offset(offset, output);
  if (year <= 0) output.append(" BC");
}

int64_t convert_wall_time(WallTime time) {
  return time.time_since_epoch().count() - kEpochUnixSeconds * kMicrosecondsPerSecond;
}

int64_t widen_datetime(TypeId source, TypeId target, int64_t value, TimeZone time_zone) {
  if (!is_finite_datetime(source, value)) return get_infinity(target, value < 0);
  if (source == TypeId::kDate) {
    if (value >= kTimestampEndDay) return INT64_MAX - 1;
    value *= kMicrosecondsPerDay;
  }
  return target == TypeId::kTimestampTz ? convert_local_to_instant(value, time_zone) : value;
}

int64_t convert_datetime(TypeId source, TypeId target, int64_t value, TimeZone time_zone) {
  if (!is_finite_datetime(source, value)) return get_infinity(target, value < 0);
  if (source < target) return check_datetime_range(target, widen_datetime(source, target, value, time_zone));
  if (source == TypeId::kTimestampTz) value += get_utc_offset(value, time_zone) * kMicrosecondsPerSecond;
  return check_datetime_range(target,
                              target == TypeId::kDate ? divide_floor(value, kMicrosecondsPerDay) : value);
}

int64_t round_timestamp(int64_t timestamp, int32_t precision) {
  if (!is_finite_datetime(TypeId::kTimestamp, timestamp)) return timestamp;
  int64_t unit = kMicrosecondsPerSecond;
  for (int32_t digit = 0; digit < precision; ++digit) unit /= 10;
  return (timestamp + (timestamp < 0 ? -unit : unit) / 2) / unit * unit;
}

}  // namespace redoguard::sql
