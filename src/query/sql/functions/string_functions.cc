// The functions on text, with the C collation.

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "query/sql/functions/function_registry.h"
#include "query/sql/parser/parse_tree.h"
#include "query/sql/types/array.h"
#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

Value make_count(size_t count) { return Value::make_integer(static_cast<int64_t>(count)); }

std::string_view take_character(std::string_view& text) {
  add_current_cost(WorkMeter::kOperandCost);
  return take_bytes(text, get_character_prefix(text, 1).size());
}

std::string format_argument(const Call& call, size_t index) {
  return format_value(call.get_type(index), call.arguments[index], call.context.time_zone);
}

Value call_character_length(const Call& call) { return make_count(count_characters(call.get_bytes(0))); }
Value call_octet_length(const Call& call) { return make_count(call.arguments[0].get_size()); }
Value call_bit_length(const Call& call) { return make_count(8 * call.arguments[0].get_size()); }
Value call_lower(const Call& call) {
  return call.arena.copy_bytes(absl::AsciiStrToLower(std::string(call.get_bytes(0))));
}
Value call_upper(const Call& call) {
  return call.arena.copy_bytes(absl::AsciiStrToUpper(std::string(call.get_bytes(0))));
}

Value call_initcap(const Call& call) {
  std::string text(call.get_bytes(0));
  bool is_in_word = false;
  for (char& character : text) {
    character = is_in_word ? absl::ascii_tolower(character) : absl::ascii_toupper(character);
    is_in_word = absl::ascii_isalnum(character);
  }
  return call.arena.copy_bytes(text);
}

Value call_repeat(const Call& call) {
  const ByteSpan text = call.get_bytes(0);
  const size_t size = text.size() * std::max<int64_t>(call.get_integer(1), 0);
  char* data = call.arena.allocate_bytes(size);
  for (size_t filled_size = text.copy(data, size); filled_size < size; filled_size *= 2)
    std::memcpy(data + filled_size, data, std::min(filled_size, size - filled_size));
  return Value::make_bytes({data, size});
}

// The first `count` characters, or bytes of a bytea.
ByteSpan get_unit_prefix(const Call& call, ByteSpan text, int64_t count) {
  count = std::max<int64_t>(count, 0);
  return call.expression.operand_type == TypeId::kBytea ? text.substr(0, count)
                                                        : get_character_prefix(text, count);
}

Value call_substring(const Call& call) {
  std::string_view text = call.get_bytes(0);
  const int64_t start = call.get_integer(1) - 1;
  if (call.arguments.size() == 3) {
    if (call.get_integer(2) < 0)
      throw_error(sqlstate::kSubstringError, "negative substring length not allowed");
    text = get_unit_prefix(call, text, start + call.get_integer(2));
  }
  return Value::make_bytes(text.substr(get_unit_prefix(call, text, start).size()));
}

template <bool kIsLeft>
Value call_text_end(const Call& call) {
  const std::string_view text = call.get_bytes(0);
  const int64_t count = call.get_integer(1);
  const auto length = static_cast<int64_t>(count_characters(text));
  const ByteSpan prefix = get_unit_prefix(
      call, text, kIsLeft ? (count < 0 ? length + count : count) : (count < 0 ? -count : length - count));
  return Value::make_bytes(kIsLeft ? prefix : text.substr(prefix.size()));
}

Value call_overlay(const Call& call) {
  const std::string_view text = call.get_bytes(0);
  const int64_t start = call.get_integer(2) - 1;
  if (start < 0) throw_error(sqlstate::kSubstringError, "negative substring length not allowed");
  const int64_t count = call.arguments.size() == 4
                            ? call.get_integer(3)
                            : static_cast<int64_t>(count_characters(call.get_bytes(1)));
  return call.arena.copy_bytes(Bytes(get_unit_prefix(call, text, start)).append(call.get_bytes(1)),
                               text.substr(get_unit_prefix(call, text, start + count).size()));
}

// Unlike std::string_view::find, it takes linear time.
size_t find_text(std::string_view text, std::string_view pattern) {
  if (pattern.empty() || pattern.size() > text.size()) return pattern.empty() ? 0 : std::string_view::npos;
  const auto* found =
      static_cast<const char*>(memmem(text.data(), text.size(), pattern.data(), pattern.size()));
  return found == nullptr ? std::string_view::npos : found - text.data();
}

Value call_position(const Call& call) {
  const size_t offset = find_text(call.get_bytes(0), call.get_bytes(1));
  if (offset == std::string_view::npos) return make_count(0);
  return make_count(1 + (call.expression.operand_type == TypeId::kBytea
                             ? offset
                             : count_characters(call.get_bytes(0).substr(0, offset))));
}

Value call_starts_with(const Call& call) {
  return Value::make_boolean(call.get_bytes(0).starts_with(call.get_bytes(1)));
}

// An empty `separator` occurs nowhere.
void visit_parts(std::string_view text, std::string_view separator,
                 absl::FunctionRef<void(std::string_view)> visit_part) {
  for (size_t offset = 0;
       !separator.empty() && (offset = find_text(text, separator)) != std::string_view::npos;) {
    add_current_cost(WorkMeter::kRowCost);
    visit_part(text.substr(0, offset));
    text.remove_prefix(offset + separator.size());
  }
  visit_part(text);
}

Value call_replace(const Call& call) {
  Bytes result;
  ByteSpan replacement;
  visit_parts(call.get_bytes(0), call.get_bytes(1), [&](std::string_view part) {
    check_value_size(result.append(std::exchange(replacement, call.get_bytes(2))).append(part).size());
  });
  return call.arena.copy_bytes(result);
}

Value call_split_part(const Call& call) {
  int64_t number = call.get_integer(2);
  if (number == 0) throw_error(sqlstate::kInvalidParameterValue, "field position must not be zero");
  if (number < 0)
    visit_parts(call.get_bytes(0), call.get_bytes(1), [&number](std::string_view /*part*/) { ++number; });
  if (call.get_integer(2) < 0) ++number;
  ByteSpan result = "";
  visit_parts(call.get_bytes(0), call.get_bytes(1), [&](std::string_view part) {
    if (--number == 0) result = part;
  });
  return Value::make_bytes(result);
}

Value call_string_to_array(const Call& call) {
  if (call.arguments[0].is_null()) return {};
  Bytes array;
  const auto append_part = [&](std::string_view part) {
    const bool is_null =
        call.arguments.size() == 3 && !call.arguments[2].is_null() && part == call.get_bytes(2);
    append_encoded_value(TypeId::kText, is_null ? Value() : Value::make_bytes(part), array);
  };
  std::string_view text = call.get_bytes(0);
  if (call.arguments[1].is_null()) {
    while (!text.empty()) append_part(take_character(text));
  } else if (!text.empty()) {
    visit_parts(text, call.get_bytes(1), append_part);
  }
  return make_array(TypeId::kText, list_elements(TypeId::kText, Value::make_bytes(array)), call.arena);
}

template <bool kTrimsStart, bool kTrimsEnd>
Value call_trim(const Call& call) {
  std::string_view text = call.get_bytes(0);
  const std::string_view characters = call.arguments.size() > 1 ? call.get_bytes(1) : " ";
  const auto is_trimmed = [&](std::string_view character) {
    call.context.add_cost(WorkMeter::kOperandCost + characters.size());
    return characters.find(character) != std::string_view::npos;
  };
  while (kTrimsStart && !text.empty() && is_trimmed(get_character_prefix(text, 1))) take_character(text);
  while (kTrimsEnd && !text.empty()) {
    size_t offset = text.size() - 1;
    while (offset > 0 && is_continuation_byte(text[offset])) --offset;
    if (!is_trimmed(text.substr(offset))) break;
    text = text.substr(0, offset);
  }
  return Value::make_bytes(text);
}

template <bool kPadsStart>
Value call_pad(const Call& call) {
  const std::string_view text = get_unit_prefix(call, call.get_bytes(0), call.get_integer(1));
  const std::string_view fill = call.arguments.size() > 2 ? call.get_bytes(2) : " ";
  Bytes padding;
  std::string_view rest;
  for (auto count = static_cast<int64_t>(count_characters(text));
       count < call.get_integer(1) && !fill.empty(); ++count) {
    if (rest.empty()) rest = fill;
    check_value_size(padding.append(take_character(rest)).size());
  }
  return kPadsStart ? call.arena.copy_bytes(padding, text) : call.arena.copy_bytes(text, padding);
}

Value call_reverse(const Call& call) {
  std::string_view text = call.get_bytes(0);
  Bytes result(text.size(), '\0');
  while (!text.empty()) {
    const std::string_view character = take_character(text);
    character.copy(result.data() + text.size(), character.size());
  }
  return call.arena.copy_bytes(result);
}

Value call_translate(const Call& call) {
  std::map<std::string_view, std::string_view> replacements;
  for (std::string_view from = call.get_bytes(1), to = call.get_bytes(2); !from.empty();) {
    const std::string_view character = take_character(from);
    replacements.emplace(character, take_character(to));
  }
  Bytes result;
  for (std::string_view text = call.get_bytes(0); !text.empty();) {
    const std::string_view character = take_character(text);
    const auto found = replacements.find(character);
    result.append(found == replacements.end() ? character : found->second);
  }
  return call.arena.copy_bytes(result);
}

Value call_ascii(const Call& call) {
  return make_count(call.get_bytes(0).empty() ? 0 : get_code_point(call.get_bytes(0)));
}

Value call_chr(const Call& call) {
  const int64_t code_point = call.get_integer(0);
  if (code_point <= 0 || code_point > 0x10FFFF || (code_point >= 0xD800 && code_point <= 0xDFFF)) {
    throw_error(code_point < 0 ? sqlstate::kInvalidParameterValue : sqlstate::kProgramLimitExceeded,
                "requested character {} is not valid", code_point);
  }
  std::string text;
  append_code_point(code_point, text);
  return call.arena.copy_bytes(text);
}

Value call_to_hex(const Call& call) {
  const uint64_t mask = call.expression.operand_type == TypeId::kInteger ? UINT32_MAX : UINT64_MAX;
  return call.arena.copy_bytes(fmt::format("{:x}", static_cast<uint64_t>(call.get_integer(0)) & mask));
}

template <bool kHasSeparator>
Value call_concat(const Call& call) {
  if (kHasSeparator && call.arguments[0].is_null()) return {};
  Bytes result;
  ByteSpan separator;
  for (size_t index = kHasSeparator ? 1 : 0; index < call.arguments.size(); ++index) {
    if (call.arguments[index].is_null()) continue;
    check_value_size(result.append(separator).append(format_argument(call, index)).size());
    if (kHasSeparator) separator = call.get_bytes(0);
  }
  return call.arena.copy_bytes(result);
}

std::string quote_string(const std::string& text) {
  return fmt::format("{}'{}'", text.find('\\') != std::string::npos ? "E" : "",
                     absl::StrReplaceAll(text, {{"'", "''"}, {"\\", "\\\\"}}));
}

Value call_quote_ident(const Call& call) {
  return call.arena.copy_bytes(format_identifier(call.get_bytes(0)));
}

Value call_quote_literal(const Call& call) {
  if (call.arguments[0].is_null()) return Value::make_bytes("NULL");
  if (call.get_type(0) == TypeId::kBoolean)
    return Value::make_bytes(call.arguments[0].is_true() ? "'true'" : "'false'");
  const std::string text = format_argument(call, 0);
  return call.arena.copy_bytes(
      quote_string(call.get_type(0) == TypeId::kChar ? std::string(trim_trailing_spaces(text)) : text));
}

[[noreturn]] void throw_invalid_format(std::string_view reason) {
  throw_error(sqlstate::kInvalidParameterValue, "format(): {}", reason);
}

size_t take_format_number(std::string_view& specifier) {
  size_t number = 0;
  for (const char digit : take_characters(specifier, kDigits))
    check_value_size(number = number * 10 + (digit - '0'));
  return number;
}

// `rest` follows a percent sign. `argument_index` is that of the previous specifier.
void append_formatted_argument(const Call& call, std::string_view& rest, size_t& argument_index,
                               Bytes& result) {
  ++argument_index;
  if (const size_t end = rest.find_first_not_of(kDigits);
      end > 0 && end != std::string_view::npos && rest[end] == '$') {
    argument_index = take_format_number(rest);
    rest.remove_prefix(1);
  }
  const bool is_left_aligned = !take_characters(rest, "-").empty();
  if (rest.starts_with('*')) throw_unsupported("a width of * in format()");
  const size_t width = take_format_number(rest);
  if (rest.empty() || (rest[0] != 's' && rest[0] != 'I' && rest[0] != 'L'))
    throw_invalid_format("unrecognized type specifier");
  if (argument_index == 0 || argument_index >= call.arguments.size())
    throw_invalid_format("too few arguments");
  const char type = take_bytes(rest, 1)[0];
  const bool is_null = call.arguments[argument_index].is_null();
  if (is_null && type == 'I')
    throw_error(sqlstate::kNullValueNotAllowed, "null values cannot be formatted as an SQL identifier");
  std::string text = is_null ? "" : format_argument(call, argument_index);
  if (type != 's') text = type == 'I' ? format_identifier(text) : is_null ? "NULL" : quote_string(text);
  const size_t padding_size = width == 0 ? 0 : width - std::min(width, count_characters(text));
  result.append(is_left_aligned ? 0 : padding_size, ' ')
      .append(text)
      .append(is_left_aligned ? padding_size : 0, ' ');
}

Value call_format(const Call& call) {
  if (call.arguments[0].is_null()) return {};
  Bytes result;
  size_t argument_index = 0;
  for (std::string_view rest = call.get_bytes(0); !rest.empty(); check_value_size(result.size())) {
    call.context.add_cost(WorkMeter::kRowCost);
    result.append(take_bytes(rest, std::min(rest.find('%'), rest.size())));
    if (rest.empty()) break;
    rest.remove_prefix(1);
    if (rest.starts_with('%')) {
      result.append(take_bytes(rest, 1));
    } else {
      append_formatted_argument(call, rest, argument_index, result);
    }
  }
  return call.arena.copy_bytes(result);
}

template <bool kCountsNulls>
Value call_count_nulls(const Call& call) {
  return make_count(std::ranges::count(call.arguments, kCountsNulls, &Value::is_null));
}

constexpr auto kStringFunctions = std::to_array<FunctionDefinition>({
    {"length char_length character_length(text) int4", call_character_length},
    {"length octet_length(bytea) int4", call_octet_length},
    {"octet_length(text) int4", call_octet_length},
    {"octet_length(bpchar) int4", call_octet_length},
    {"bit_length(text) int4", call_bit_length},
    {"bit_length(bytea) int4", call_bit_length},
    {"lower(text) text", call_lower},
    {"upper(text) text", call_upper},
    {"initcap(text) text", call_initcap},
    {"repeat(text, int4) text", call_repeat},
    {"substr substring(text, int4, int4?) text", call_substring},
    {"substr substring(bytea, int4, int4?) bytea", call_substring},
    {"left(text, int4) text", call_text_end<true>},
    {"right(text, int4) text", call_text_end<false>},
    {"overlay(text, text, int4, int4?) text", call_overlay},
    {"position strpos(text, text) int4", call_position},
    {"position(bytea, bytea) int4", call_position},
    {"starts_with ^@(text, text) bool", call_starts_with},
    {"replace(text, text, text) text", call_replace},
    {"split_part(text, text, int4) text", call_split_part},
    {"string_to_array(text, text, text?) text[]", call_string_to_array, kCalledOnNull},
    {"btrim(text, text?) text", call_trim<true, true>},
    {"ltrim(text, text?) text", call_trim<true, false>},
    {"rtrim(text, text?) text", call_trim<false, true>},
    {"lpad(text, int4, text?) text", call_pad<true>},
    {"rpad(text, int4, text?) text", call_pad<false>},
    {"reverse(text) text", call_reverse},
    {"translate(text, text, text) text", call_translate},
    {"ascii(text) int4", call_ascii},
    {"chr(int4) text", call_chr},
    {"to_hex(int4) text", call_to_hex},
    {"to_hex(int8) text", call_to_hex},
    {"concat(any, any...) text", call_concat<false>, kCalledOnNull | kStable},
    {"concat_ws(text, any, any...) text", call_concat<true>, kCalledOnNull | kStable},
    {"format(text, any...) text", call_format, kCalledOnNull | kStable},
    {"quote_ident(text) text", call_quote_ident},
    {"quote_literal(any) text", call_quote_literal, kStable},
    {"quote_nullable(any) text", call_quote_literal, kCalledOnNull | kStable},
    {"num_nulls(any, any...) int4", call_count_nulls<true>, kCalledOnNull},
    {"num_nonnulls(any, any...) int4", call_count_nulls<false>, kCalledOnNull},
});

}  // namespace

std::span<const FunctionDefinition> get_string_functions() { return kStringFunctions; }

}  // namespace redoguard::sql
