// parse_interval of interval.h.

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <bitset>
#include <cmath>
#include <vector>

#include "query/sql/types/datetime.h"
#include "query/sql/types/interval.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

using enum TimeUnit;

constexpr size_t kMaxInputSize = 256;

bool skip_character(std::string_view& text, char character) {
  const bool is_present = text.starts_with(character);
  if (is_present) text.remove_prefix(1);
  return is_present;
}

// Returns 1 or -1.
int take_sign(std::string_view& text) {
  return skip_character(text, '+') || !skip_character(text, '-') ? 1 : -1;
}

class IntervalParser {
 public:
  IntervalParser(std::string_view text, int32_t modifier) : text_(text), modifier_(modifier) {}

  Interval parse_value() {
    require_syntax(text_.size() <= kMaxInputSize);
    if (text_.starts_with('P')) {
      parse_iso_format(text_.substr(1));
    } else {
      parse_fields(split_fields(absl::AsciiStrToLower(std::string(text_))));
    }
    const __int128_t months = years_ * 12 + months_;
    if (months != static_cast<int32_t>(months)) throw_interval_out_of_range();
    return {static_cast<int64_t>(microseconds_), static_cast<int32_t>(days_), static_cast<int32_t>(months)};
  }

 private:
  // Both parts have the sign of the number.
  struct Number {
    int64_t whole = 0;
    double fraction = 0;
  };

  void require_syntax(bool is_valid) const {
    if (is_valid) return;
    throw_error(sqlstate::kInvalidDatetimeFormat, "invalid input syntax for type interval: \"{}\"",
                abbreviate_text(text_));
  }

  void require_in_range(bool is_valid) const {
    if (!is_valid)
      throw_error(sqlstate::kIntervalFieldOverflow, "interval field value out of range: \"{}\"", text_);
  }

  void check_totals() const {
    require_in_range(microseconds_ == static_cast<int64_t>(microseconds_) &&
                     days_ == static_cast<int32_t>(days_) && months_ == static_cast<int32_t>(months_) &&
                     years_ == static_cast<int32_t>(years_));
  }

  // No digits read as 0.
  int64_t take_integer(std::string_view& text, int sign = 1) const {
    int64_t integer = 0;
    require_in_range(absl::SimpleAtoi(
        fmt::format("{}0{}", sign < 0 ? "-" : "", take_characters(text, kDigits)), &integer));
    return integer;
  }

  double take_fraction(std::string_view& text) const {
    double fraction = 0;
    if (skip_character(text, '.'))
      require_syntax(absl::SimpleAtod(fmt::format("0.{}", take_characters(text, kDigits)), &fraction));
    return fraction;
  }

  Number take_number(std::string_view& text) const {
    const int sign = take_sign(text);
    require_syntax(!text.empty() && (absl::ascii_isdigit(text[0]) || text[0] == '.'));
    const int64_t whole = take_integer(text, sign);
    return {whole, sign * take_fraction(text)};
  }

  // In this format PostgreSQL reads the whole number in double precision.
  Number take_iso_number(std::string_view& text) const {
    constexpr double kMaxExactMagnitude = 1e15;
    const char* start = text.data();
    const Number number = take_number(text);
    double value = 0;
    if (!absl::SimpleAtod(std::string(start, text.data()), &value) || std::abs(value) > kMaxExactMagnitude)
      return number;
    return {static_cast<int64_t>(value), value - std::trunc(value)};
  }

  // Rounds half toward zero.
  void add_microseconds(double microseconds) {
    const double whole = std::trunc(microseconds);
    microseconds_ +=
        static_cast<int64_t>(std::abs(microseconds - whole) > 0.5 ? std::round(microseconds) : whole);
  }

  void add_days(double days) {
    days_ += static_cast<int64_t>(days);
    add_microseconds((days - std::trunc(days)) * kMicrosecondsPerDay);
  }

  void add_number(Number number, TimeUnit unit) {
    const int64_t size = get_unit_size(unit) / (unit >= kYear ? 12 : 1);
    const __int128_t whole = __int128_t{number.whole} * size;
    const double fraction = number.fraction * static_cast<double>(size);
    if (unit < kDay) {
      microseconds_ += whole;
      add_microseconds(fraction);
    } else if (unit < kMonth) {
      days_ += whole;
      add_days(fraction);
    } else if (unit == kMonth) {
      months_ += whole;
      add_days(fraction * kDaysPerMonth);
    } else {
      require_syntax(unit != kQuarter);
      years_ += whole;
      months_ += std::llrint(fraction * 12);
    }
    check_totals();
  }

  // Such as "1Y2M3DT4H5M6.5S".
  void parse_iso_format(std::string_view rest) {
    require_syntax(!rest.empty());
    for (bool is_time = false; !rest.empty();) {
      if (skip_character(rest, 'T')) {
        is_time = true;
        continue;
      }
      const Number number = take_iso_number(rest);
      if (rest.empty() || rest.find_first_of("-:TeE") == 0)
        throw_unsupported("an ISO 8601 interval with an exponent or without unit letters");
      const size_t index = std::string_view(is_time ? "HMS" : "YMWD").find(take_bytes(rest, 1));
      require_syntax(index != std::string_view::npos);
      constexpr std::array kUnits{kYear, kMonth, kWeek, kDay, kHour, kMinute, kSecond};
      add_number(number, kUnits.at(index + (is_time ? 4 : 0)));
    }
  }

  // A field is a word, a number, a time such as "-1:30", or years and months such as "1-6".
  [[nodiscard]] std::vector<std::string> split_fields(std::string_view rest) const {
    std::vector<std::string> fields;
    while (!rest.empty()) {
      if (absl::ascii_isalpha(rest[0])) {
        fields.emplace_back(take_characters(rest, "abcdefghijklmnopqrstuvwxyz"));
        require_syntax(rest.find_first_of("-/.") != 0);
      } else if (rest.find_first_of("+-.0123456789") == 0) {
        std::string& field = fields.emplace_back(take_characters(rest, "+-"));
        take_characters(rest, " \t\n\r");
        require_syntax(field.empty() || rest.find_first_of(kDigits) == 0);
        field.append(take_characters(rest, "0123456789:.-/"));
      } else {
        require_syntax(absl::ascii_isspace(rest[0]) || absl::ascii_ispunct(rest[0]));
        rest.remove_prefix(1);
      }
    }
    return fields;
  }

  void mark_units(TimeUnit first, TimeUnit last) {
    for (auto index = static_cast<size_t>(first); index <= static_cast<size_t>(last); ++index) {
      require_syntax(!used_units_[index]);
      used_units_[index] = true;
    }
  }

  void parse_time(std::string_view field) {
    const int sign = take_sign(field);
    std::vector<__int128_t> parts{take_integer(field)};
    while (parts.size() < 3 && skip_character(field, ':')) parts.push_back(take_integer(field));
    if (parts.size() == 2)
      parts.insert(field.starts_with('.') || is_minute_to_second(modifier_) ? parts.begin() : parts.end(), 0);
    const double fraction = take_fraction(field);
    require_syntax(field.empty() && parts.size() == 3);
    require_in_range(parts[1] < 60 && parts[2] <= 60);
    // As in PostgreSQL, this replaces the time that the fraction of a later field has contributed.
    microseconds_ = sign * (((parts[0] * 60 + parts[1]) * 60 + parts[2]) * kMicrosecondsPerSecond +
                            std::llrint(fraction * kMicrosecondsPerSecond));
    check_totals();
    mark_units(kMicrosecond, kHour);
  }

  // Returns the unit of a preceding number without one.
  TimeUnit parse_number(std::string_view field, std::optional<TimeUnit> unit) {
    const int sign = field.starts_with('-') ? -1 : 1;
    const bool has_fraction = field.find('.') != std::string_view::npos;
    Number number = take_number(field);
    if (!has_fraction && skip_character(field, '-')) {
      const int64_t months = take_integer(field);
      require_in_range(months < 12 && number.whole == static_cast<int32_t>(number.whole));
      number.whole = number.whole * 12 + sign * months;
      unit = kMonth;
    }
    require_syntax(field.empty() && unit.has_value());
    add_number(number, *unit);
    mark_units(unit == kSecond && number.fraction != 0 ? kMicrosecond : *unit, *unit);
    return unit == kHour ? kDay : *unit;
  }

  // From right to left, because a unit follows its number.
  void parse_fields(std::vector<std::string> fields) {
    std::optional<TimeUnit> unit = get_smallest_field(modifier_);
    bool is_negated = false;
    for (; !fields.empty(); fields.pop_back()) {
      const std::string& field = fields.back();
      if (absl::ascii_isalpha(field[0])) {
        unit = find_time_unit(field);
        require_syntax(unit || field == "ago");
        is_negated |= !unit;
      } else if (field.find(':') != std::string::npos) {
        parse_time(field);
        unit = kDay;
      } else {
        unit = parse_number(field, unit);
      }
    }
    require_syntax(used_units_.any());
    if (!is_negated) return;
    for (__int128_t* total : {&microseconds_, &days_, &months_, &years_}) *total = -*total;
    check_totals();
  }

  __int128_t microseconds_ = 0;
  __int128_t days_ = 0;
  __int128_t months_ = 0;
  __int128_t years_ = 0;
  std::string_view text_;
  std::bitset<16> used_units_;
  int32_t modifier_;
};

}  // namespace

Interval parse_interval(std::string_view text, int32_t modifier) {
  return IntervalParser(text, modifier).parse_value();
}

}  // namespace redoguard::sql
