#include "query/sql/types/datetime_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>

#include "query/sql/types/datetime.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

constexpr std::array<std::string_view, 12> kMonthNames{"January",   "February", "March",    "April",
                                                       "May",       "June",     "July",     "August",
                                                       "September", "October",  "November", "December"};
constexpr std::array<std::string_view, 7> kDayNames{"Monday", "Tuesday",  "Wednesday", "Thursday",
                                                    "Friday", "Saturday", "Sunday"};

struct TemplateField {
  std::string_view name;
  size_t digit_count = 0;  // 0 for a field of letters.
};

// A field precedes those that are its prefixes.
constexpr auto kTemplateFields = std::to_array<TemplateField>(
    {{"A.D."},     {"A.M."},    {"AD"},      {"AM"},      {"B.C."},    {"BC"},     {"CC", 2},   {"DAY"},
     {"DDD", 3},   {"DD", 2},   {"DY"},      {"D", 1},    {"FF1", 1},  {"FF2", 2}, {"FF3", 3},  {"FF4", 4},
     {"FF5", 5},   {"FF6", 6},  {"FX"},      {"HH24", 2}, {"HH12", 2}, {"HH", 2},  {"IDDD", 3}, {"ID", 1},
     {"IW", 2},    {"IYYY", 4}, {"IYY", 3},  {"IY", 2},   {"I", 1},    {"J", 1},   {"MI", 2},   {"MM", 2},
     {"MONTH"},    {"MON"},     {"MS", 3},   {"OF"},      {"P.M."},    {"PM"},     {"Q", 1},    {"RM"},
     {"SSSSS", 1}, {"SSSS", 1}, {"SS", 2},   {"TZH"},     {"TZM", 2},  {"TZ"},     {"US", 6},   {"WW", 2},
     {"W", 1},     {"Y,YYY"},   {"YYYY", 4}, {"YYY", 3},  {"YY", 2},   {"Y", 1}});

struct TemplateItem {
  const TemplateField* field = nullptr;  // nullptr for one literal character.
  std::string_view text;                 // As written.
  bool has_fill_mode = false;
  std::string_view ordinal_suffix;  // "TH" or "th".
};

bool is_field_spelling(std::string_view text, const TemplateField& field) {
  if (!absl::EqualsIgnoreCase({text.data(), text.size()}, {field.name.data(), field.name.size()}))
    return false;
  if (text == field.name || std::ranges::none_of(text, absl::ascii_isupper)) return true;
  return text == "Day" || text == "Dy" || text == "Month" || text == "Mon";
}

bool skip_modifier(std::string_view& format, std::string_view upper, std::string_view lower) {
  if (!format.starts_with(upper) && !format.starts_with(lower)) return false;
  format.remove_prefix(2);
  return true;
}

std::vector<TemplateItem> split_template(std::string_view format) {
  constexpr size_t kMaxTemplateSize = 64 * kKibibyte;
  if (format.size() > kMaxTemplateSize)
    throw_error(sqlstate::kProgramLimitExceeded, "a format can have at most {} bytes", kMaxTemplateSize);
  std::vector<TemplateItem> items;
  for (bool is_quoted = false; !format.empty();) {
    add_current_cost(WorkMeter::kUnitCost);
    TemplateItem item{.has_fill_mode = !is_quoted && (skip_modifier(format, "FM", "fm") ||
                                                      skip_modifier(format, "TM", "tm"))};
    const auto* field = std::ranges::find_if(kTemplateFields, [&](const TemplateField& candidate) {
      return is_field_spelling(format.substr(0, candidate.name.size()), candidate);
    });
    if (!is_quoted && field != kTemplateFields.end()) {
      item.field = field;
      item.text = take_bytes(format, field->name.size());
      if (const std::string_view suffix = format.substr(0, 2); skip_modifier(format, "TH", "th"))
        item.ordinal_suffix = suffix;
    } else if (format.starts_with('"')) {
      is_quoted = !is_quoted;
      format.remove_prefix(1);
      continue;
    } else {
      if (format.starts_with("\\\"") || (is_quoted && format.size() > 1 && format[0] == '\\'))
        format.remove_prefix(1);
      item.text = take_bytes(format, get_character_prefix(format, 1).size());
    }
    items.push_back(item);
  }
  return items;
}

[[noreturn]] void throw_unsupported_field(const TemplateItem& item) {
  throw_unsupported(fmt::format("the format field {}", item.field->name));
}

int64_t compute_decimal_unit(size_t digit_count) {
  return digit_count == 0 ? 1 : 10 * compute_decimal_unit(digit_count - 1);
}
int64_t get_displayed_year(int64_t year) { return year > 0 ? year : 1 - year; }
bool is_fraction_field(std::string_view name) {
  return name == "MS" || name == "US" || name.starts_with("FF");
}

int64_t compute_numeric_field(const TemplateItem& item, LocalTime time, int utc_offset) {
  const auto [name, digit_count] = *item.field;
  const int64_t seconds = time.microseconds / kMicrosecondsPerSecond;
  const absl::CivilDay day = time.day;
  if (name[0] == 'Y' || name == "I" || name.starts_with("IY")) {
    const int64_t year = get_displayed_year(name[0] == 'Y' ? day.year() : get_iso_week(day).year);
    return digit_count == 4 ? year : year % compute_decimal_unit(digit_count);
  }
  if (is_fraction_field(name))
    return time.microseconds % kMicrosecondsPerSecond / compute_decimal_unit(6 - digit_count);
  if (name.starts_with("HH")) return name == "HH24" ? seconds / 3600 : (seconds / 3600 + 11) % 12 + 1;
  if (name.starts_with("SS")) return name == "SS" ? seconds % 60 : seconds;
  if (name == "MI") return seconds / 60 % 60;
  if (name == "MM") return day.month();
  if (name == "DD") return day.day();
  if (name == "DDD") return absl::GetYearDay(day);
  if (name == "D") return get_iso_weekday(day) % 7 + 1;
  if (name == "ID") return get_iso_weekday(day);
  if (name == "IW") return get_iso_week(day).week;
  if (name == "IDDD") return (get_iso_week(day).week - 1) * 7 + get_iso_weekday(day);
  if (name == "Q") return (day.month() + 2) / 3;
  if (name[0] == 'W') return ((name == "WW" ? absl::GetYearDay(day) : day.day()) + 6) / 7;
  if (name == "J") return day - absl::CivilDay(-4713, 11, 24);
  if (name == "TZM") return std::abs(utc_offset) / 60 % 60;
  if (day.year() <= 0) throw_unsupported_field(item);
  return (day.year() + 99) / 100;
}

std::string compute_text_field(const TemplateItem& item, LocalTime time, int utc_offset,
                               std::string_view zone_name) {
  const std::string_view name = item.field->name;
  const bool has_periods = name.size() == 4 && name[1] == '.';
  if (name == "FX") return "";
  if (name == "TZ") return std::string(zone_name);
  if (name == "OF" || name == "TZH") {
    const int minutes = std::abs(utc_offset) / 60;
    const std::string hours = fmt::format("{}{:0{}}", utc_offset < 0 ? '-' : '+', minutes / 60,
                                          item.has_fill_mode && name == "OF" ? 1 : 2);
    return name == "OF" && minutes % 60 != 0 ? fmt::format("{}:{:02}", hours, minutes % 60) : hours;
  }
  if (name == "MONTH" || name == "MON" || name == "DAY" || name == "DY") {
    const std::string_view word =
        name[0] == 'M' ? kMonthNames.at(time.day.month() - 1) : kDayNames.at(get_iso_weekday(time.day) - 1);
    if (name == "MON" || name == "DY") return std::string(word.substr(0, 3));
    return fmt::format("{:{}}", word, item.has_fill_mode ? 1 : 9);
  }
  if (name == "RM" || name == "Y,YYY") throw_unsupported_field(item);
  const bool is_meridiem = name.find('M') != std::string_view::npos;
  const std::string_view word = is_meridiem ? (time.microseconds < kMicrosecondsPerDay / 2 ? "AM" : "PM")
                                : time.day.year() > 0 ? "AD"
                                                      : "BC";
  return has_periods ? fmt::format("{}.{}.", word[0], word[1]) : std::string(word);
}

std::string apply_letter_case(std::string text, std::string_view model) {
  if (std::ranges::none_of(model, absl::ascii_islower)) return absl::AsciiStrToUpper(text);
  return absl::ascii_islower(model[0]) ? absl::AsciiStrToLower(text) : text;
}

std::string get_ordinal_suffix(int64_t number) {
  constexpr std::array kSuffixes{"th", "st", "nd", "rd"};
  return kSuffixes.at(number % 10 > 3 || number / 10 % 10 == 1 ? 0 : number % 10);
}

class TemplateReader {
 public:
  explicit TemplateReader(std::string_view text) : rest_(text) {}

  void read_item(const TemplateItem& item, const TemplateItem* next_item) {
    if (rest_.empty()) return;
    if (item.field == nullptr) {
      // A separator matches any one separator, or nothing.
      const bool is_separator =
          !item.text.empty() && absl::ascii_isascii(item.text[0]) && !absl::ascii_isalnum(item.text[0]);
      const bool precedes_sign =
          next_item != nullptr && next_item->field != nullptr && next_item->field->name == "TZH";
      if (!is_separator ||
          !(absl::ascii_isalnum(rest_[0]) || (precedes_sign && (rest_[0] == '-' || rest_[0] == '+'))))
        rest_.remove_prefix(get_character_prefix(rest_, 1).size());
      return;
    }
    take_characters(rest_, " ");
    const std::string_view name = item.field->name;
    if (name == "MONTH" || name == "MON") {
      fields_["MM"] = take_word(item, kMonthNames, name == "MON" ? 3 : SIZE_MAX) + 1;
    } else if (name == "DAY" || name == "DY") {
      take_word(item, kDayNames, name == "DY" ? 3 : SIZE_MAX);
    } else if (name == "AM" || name == "PM") {
      fields_["PM"] = take_word(item, std::array<std::string_view, 2>{"AM", "PM"}, 2);
    } else if (name == "TZH") {
      is_west_ = take_characters(rest_, "+-").ends_with('-');
      read_number(item, 2);
    } else {
      constexpr auto kReadableFields = std::to_array<std::string_view>(
          {"YYYY", "YY", "MM", "DD", "DDD", "HH24", "HH12", "HH", "MI", "SS", "TZM"});
      if (std::ranges::count(kReadableFields, name) == 0 && !is_fraction_field(name))
        throw_unsupported_field(item);
      const bool precedes_digits =
          next_item != nullptr && next_item->field != nullptr && next_item->field->digit_count > 0;
      const bool has_fixed_width = precedes_digits && !item.has_fill_mode;
      if (has_fixed_width &&
          std::min(rest_.find_first_not_of(kDigits), rest_.size()) < item.field->digit_count)
        throw_invalid_field(item);
      read_number(item, has_fixed_width ? item.field->digit_count : 9);
    }
  }

  [[nodiscard]] ParsedTimestamp compute_result() {
    const auto get_field = [this](std::string_view name, int64_t default_value) {
      return fields_.emplace(name, default_value).first->second;
    };
    int64_t year = get_field("YYYY", 0);
    if (fields_.contains("YY"))
      year = fields_["YY"] + (fields_["YY"] < 70 ? 2000 : fields_["YY"] < 100 ? 1900 : 0);
    const int64_t month = std::max<int64_t>(get_field("MM", 1), 1);
    const int64_t day_number = std::max<int64_t>(get_field("DD", 1), 1);
    const absl::CivilDay day(year, month, day_number);
    int64_t hour = get_field("HH24", 0);
    if (fields_.contains("HH") || fields_.contains("PM")) {
      hour = get_field("HH", hour);
      if (hour < 1 || hour > 12)
        throw_error(sqlstate::kInvalidDatetimeFormat, "hour \"{}\" is invalid for the 12-hour clock", hour);
      hour = hour % 12 + 12 * get_field("PM", 0);
    }
    ParsedTimestamp result{
        {day + (get_field("DDD", 1) - 1),
         ((hour * 60 + get_field("MI", 0)) * 60 + get_field("SS", 0)) * kMicrosecondsPerSecond +
             get_field("US", 0)}};
    if (day.month() != month || day.day() != day_number || result.time.day.year() != year || hour > 23 ||
        fields_["MI"] > 59 || fields_["SS"] > 59)
      throw_error(sqlstate::kDatetimeFieldOverflow, "date/time field value out of range");
    if (fields_.contains("TZH"))
      result.utc_offset = (fields_["TZH"] * 60 + get_field("TZM", 0)) * (is_west_ ? -60 : 60);
    return result;
  }

 private:
  [[noreturn]] void throw_invalid_field(const TemplateItem& item) const {
    throw_error(sqlstate::kInvalidDatetimeFormat, R"(invalid value "{}" for "{}")", abbreviate_text(rest_),
                item.text);
  }

  int64_t take_word(const TemplateItem& item, std::span<const std::string_view> words, size_t max_size) {
    for (int64_t index = 0; index < std::ssize(words); ++index) {
      const std::string_view word = words[index].substr(0, max_size);
      if (!absl::StartsWithIgnoreCase({rest_.data(), rest_.size()}, {word.data(), word.size()})) continue;
      rest_.remove_prefix(word.size());
      return index;
    }
    throw_invalid_field(item);
  }

  void read_number(const TemplateItem& item, size_t max_digit_count) {
    const std::string_view name = item.field->name;
    std::string digits(rest_.substr(0, std::min(rest_.find_first_not_of(kDigits), max_digit_count)));
    if (digits.empty()) throw_invalid_field(item);
    rest_.remove_prefix(digits.size());
    if (is_fraction_field(name)) {
      if (digits.size() > item.field->digit_count)
        throw_unsupported("a fraction with more digits than its format field");
      digits.resize(6, '0');
    }
    const int64_t number = std::stoll(digits);
    if (number > 9'999'999)
      throw_error(sqlstate::kDatetimeFieldOverflow, "value for \"{}\" is out of range", name);
    fields_[is_fraction_field(name) ? "US" : name == "HH12" ? "HH" : name] = number;
    if (!item.ordinal_suffix.empty()) rest_.remove_prefix(get_character_prefix(rest_, 2).size());
  }

  std::string_view rest_;
  std::map<std::string_view, int64_t> fields_;
  bool is_west_ = false;
};

}  // namespace

std::string format_timestamp(TypeId type, int64_t timestamp, std::string_view format, TimeZone time_zone) {
  const LocalTime time = split_timestamp(type, timestamp, time_zone);
  const int utc_offset = type == TypeId::kTimestampTz ? get_utc_offset(timestamp, time_zone) : 0;
  const std::string_view zone_name =
      type == TypeId::kTimestampTz ? get_zone_abbreviation(timestamp, time_zone) : "";
  std::string text;
  for (const TemplateItem& item : split_template(format)) {
    if (item.field == nullptr) {
      text += item.text;
    } else if (item.field->digit_count == 0) {
      text += apply_letter_case(compute_text_field(item, time, utc_offset, zone_name), item.text);
    } else {
      const int64_t number = compute_numeric_field(item, time, utc_offset);
      const bool omits_zeros = item.has_fill_mode && !is_fraction_field(item.field->name);
      text += fmt::format("{:0{}}", number, omits_zeros ? 1 : item.field->digit_count);
      if (!item.ordinal_suffix.empty())
        text += apply_letter_case(get_ordinal_suffix(number), item.ordinal_suffix);
    }
  }
  return text;
}

ParsedTimestamp parse_formatted_timestamp(std::string_view text, std::string_view format) {
  const std::vector<TemplateItem> items = split_template(format);
  TemplateReader reader(text);
  for (size_t index = 0; index < items.size(); ++index)
    reader.read_item(items[index], index + 1 < items.size() ? &items[index + 1] : nullptr);
  return reader.compute_result();
}

}  // namespace redoguard::sql
