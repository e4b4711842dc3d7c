// to_char, to_date and to_timestamp.

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "query/sql/functions/function_registry.h"
#include "query/sql/types/datetime.h"
#include "query/sql/types/datetime_format.h"
#include "query/sql/types/floating_point.h"
#include "query/sql/types/numeric.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

struct NumberTemplate {
  std::string integer_part;  // Of "9", "0" and ",".
  std::string fraction_part;
  bool has_point = false;
  bool has_fill_mode = false;
  std::string sign;  // "S", "MI", "PR" or empty.
  bool is_sign_last = false;
};

// Accepts [FM][S] digits [. digits] [S|MI|PR].
NumberTemplate parse_number_template(std::string_view format) {
  const std::string text =
      absl::StrReplaceAll(absl::AsciiStrToUpper(std::string(format)), {{"G", ","}, {"D", "."}});
  std::string_view rest = text;
  NumberTemplate result{.has_fill_mode = rest.starts_with("FM")};
  rest.remove_prefix(result.has_fill_mode ? 2 : 0);
  if (rest.starts_with('S')) result.sign = take_bytes(rest, 1);
  result.integer_part = take_characters(rest, "90,");
  result.has_point = rest.starts_with('.');
  rest.remove_prefix(result.has_point ? 1 : 0);
  result.fraction_part = take_characters(rest, "90");
  result.is_sign_last = result.sign.empty() && (rest == "S" || rest == "MI" || rest == "PR");
  if (result.is_sign_last) result.sign = take_bytes(rest, rest.size());
  if (!rest.empty() || text.size() > kMaxNumericDigitCount ||
      result.integer_part.size() + result.fraction_part.size() == 0)
    throw_unsupported(fmt::format("the number format \"{}\"", abbreviate_text(format)));
  return result;
}

// The result has no leading spaces. `digits` has no leading zero.
std::string fill_integer_part(const NumberTemplate& pattern, std::string_view digits, bool overflows) {
  const std::string& positions = pattern.integer_part;
  const size_t first_zero_index = positions.find('0');
  std::string text;
  for (size_t index = positions.size(); index-- > 0;) {
    if (!overflows && digits.empty() && index < first_zero_index) break;
    if (positions[index] == ',' || overflows || digits.empty()) {
      text += positions[index] == ',' ? ',' : overflows ? '#' : '0';
    } else {
      text += digits.back();
      digits.remove_suffix(1);
    }
  }
  return {text.rbegin(), text.rend()};
}

std::string format_number(ByteSpan numeric, const NumberTemplate& pattern) {
  const Bytes rounded =
      round_numeric(numeric, std::ssize(pattern.fraction_part), Rounding::kHalfAwayFromZero);
  const bool is_negative = is_negative_numeric(rounded);
  const std::string number = format_value(TypeId::kNumeric, Value::make_bytes(rounded), {});
  std::string_view rest = std::string_view(number).substr(is_negative ? 1 : 0);
  std::string_view digits = take_characters(rest, kDigits);
  std::string fraction(rest.substr(rest.empty() ? 0 : 1));
  const size_t fixed_size = pattern.fraction_part.rfind('0') + 1;
  while (pattern.has_fill_mode && fraction.size() > fixed_size && fraction.back() == '0') fraction.pop_back();
  if (digits == "0" && !fraction.empty()) digits = "";
  const bool overflows =
      std::ssize(digits) > std::ssize(pattern.integer_part) - std::ranges::count(pattern.integer_part, ',');
  std::string text = fill_integer_part(pattern, digits, overflows);
  const size_t padding_size = pattern.has_fill_mode ? 0 : pattern.integer_part.size() - text.size();
  if (pattern.has_point)
    text += '.' + (overflows ? std::string(pattern.fraction_part.size(), '#') : fraction);
  const char* blank = pattern.has_fill_mode ? "" : " ";
  const char* sign = is_negative ? "-" : pattern.sign == "S" ? "+" : blank;
  if (pattern.sign == "PR")
    return std::string(padding_size, ' ') + (is_negative ? "<" : blank) + text + (is_negative ? ">" : blank);
  return std::string(padding_size, ' ') + (pattern.is_sign_last ? text + sign : sign + text);
}

Value call_format_number(const Call& call) {
  const TypeId type = call.expression.operand_type;
  const Bytes numeric = type == TypeId::kNumeric ? Bytes(call.get_bytes(0))
                        : is_float_type(type)    ? convert_float_to_numeric(call.arguments[0])
                                                 : make_numeric(call.get_integer(0));
  return call.arena.copy_bytes(format_number(numeric, parse_number_template(call.get_bytes(1))));
}

Value call_format_timestamp(const Call& call) {
  const TypeId type = call.expression.operand_type;
  if (call.get_bytes(1).empty() || !is_finite_datetime(type, call.get_integer(0))) return {};
  return call.arena.copy_bytes(
      format_timestamp(type, call.get_integer(0), call.get_bytes(1), call.context.time_zone));
}

Value call_format_interval(const Call& /*call*/) { throw_unsupported("to_char of an interval or a time"); }

Value call_to_date(const Call& call) {
  const absl::CivilDay day = parse_formatted_timestamp(call.get_bytes(0), call.get_bytes(1)).time.day;
  return Value::make_integer(check_datetime_range(TypeId::kDate, day - kEpochDay));
}

Value call_to_timestamp(const Call& call) {
  auto [time, utc_offset] = parse_formatted_timestamp(call.get_bytes(0), call.get_bytes(1));
  time.microseconds -= utc_offset.value_or(0) * kMicrosecondsPerSecond;
  return Value::make_integer(
      join_timestamp(TypeId::kTimestampTz, time, utc_offset ? TimeZone() : call.context.time_zone));
}

constexpr auto kFormatFunctions = std::to_array<FunctionDefinition>({
    {"to_char(int4, text) text", call_format_number, kStable},
    {"to_char(int8, text) text", call_format_number, kStable},
    {"to_char(numeric, text) text", call_format_number, kStable},
    {"to_char(float8, text) text", call_format_number, kStable},
    {"to_char(timestamp, text) text", call_format_timestamp, kStable},
    {"to_char(timestamptz, text) text", call_format_timestamp, kStable},
    {"to_char(interval, text) text", call_format_interval, kStable},
    {"to_date(text, text) date", call_to_date, kStable},
    {"to_timestamp(text, text) timestamptz", call_to_timestamp, kStable},
});

}  // namespace

std::span<const FunctionDefinition> get_format_functions() { return kFormatFunctions; }

}  // namespace redoguard::sql
