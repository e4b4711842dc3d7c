// The input half of value_codec.h.

#include <absl/strings/ascii.h>

#include <charconv>

#include "query/sql/types/array.h"
#include "query/sql/types/byte_order.h"
#include "query/sql/types/column_codec.h"
#include "query/sql/types/datetime.h"
#include "query/sql/types/floating_point.h"
#include "query/sql/types/interval.h"
#include "query/sql/types/json.h"
#include "query/sql/types/numeric.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

int64_t parse_integer(TypeId type, std::string_view text) {
  std::string_view digits = strip_whitespace(text);
  if (digits.starts_with('+') && !digits.starts_with("+-")) digits.remove_prefix(1);
  int64_t integer = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), integer);
  if (error == std::errc::result_out_of_range || !is_in_range(type, integer)) {
    throw_error(sqlstate::kNumericValueOutOfRange, "value \"{}\" is out of range for type {}",
                abbreviate_text(text), get_type_name(type));
  }
  if (error != std::errc() || end != digits.data() + digits.size()) throw_invalid_input(type, text);
  return integer;
}

bool parse_boolean(std::string_view text) {
  const std::string word = absl::AsciiStrToLower(std::string(strip_whitespace(text)));
  const auto is_abbreviated = [&word](std::string_view spelling) { return spelling.starts_with(word); };
  const bool is_true = std::ranges::any_of(std::array{"true", "yes", "on", "1"}, is_abbreviated);
  const bool is_false = std::ranges::any_of(std::array{"false", "no", "off", "0"}, is_abbreviated);
  if (is_true == is_false) throw_invalid_input(TypeId::kBoolean, text);
  return is_true;
}

// Removes exactly `digit_count` digits of `base` from the front of `text`.
std::optional<char> take_byte(std::string_view& text, size_t digit_count, int base) {
  uint8_t byte = 0;
  if (text.size() < digit_count) return std::nullopt;
  const auto [end, error] = std::from_chars(text.data(), text.data() + digit_count, byte, base);
  if (error != std::errc() || end != text.data() + digit_count) return std::nullopt;
  text.remove_prefix(digit_count);
  return static_cast<char>(byte);
}

Bytes parse_uuid(std::string_view text) {
  std::string_view rest = text;
  if (rest.starts_with('{') && rest.ends_with('}')) rest = rest.substr(1, rest.size() - 2);
  Bytes uuid;
  for (size_t index = 0; index < 16; ++index) {
    if (index > 0 && index % 2 == 0 && rest.starts_with('-')) rest.remove_prefix(1);
    const std::optional<char> byte = take_byte(rest, 2, 16);
    if (!byte) throw_invalid_input(TypeId::kUuid, text);
    uuid.push_back(*byte);
  }
  if (!rest.empty()) throw_invalid_input(TypeId::kUuid, text);
  return uuid;
}

Bytes parse_hexadecimal_bytea(std::string_view text) {
  Bytes bytes;
  while (!text.empty()) {
    if (text[0] == ' ' || text[0] == '\t' || text[0] == '\n' || text[0] == '\r') {
      text.remove_prefix(1);
    } else if (const std::optional<char> byte = take_byte(text, 2, 16)) {
      bytes.push_back(*byte);
    } else {
      throw_error(sqlstate::kInvalidParameterValue, "invalid hexadecimal data: \"{}\"",
                  get_character_prefix(text, 2));
    }
  }
  return bytes;
}

Bytes parse_bytea(std::string_view text) {
  if (text.starts_with("\\x")) return parse_hexadecimal_bytea(text.substr(2));
  Bytes bytes;
  for (std::string_view rest = text; !rest.empty();) {
    std::optional<char> byte = rest[0];
    rest.remove_prefix(1);
    if (byte == '\\' && rest.starts_with('\\')) {
      rest.remove_prefix(1);
    } else if (byte == '\\') {
      byte = take_byte(rest, 3, 8);
    }
    if (!byte) throw_invalid_input(TypeId::kBytea, text);
    bytes.push_back(*byte);
  }
  return bytes;
}

// A short input such as 1e999 can have a long result.
Value store_numeric(ByteSpan numeric, Arena& arena) {
  add_current_cost(WorkMeter::kOperandCost * numeric.size());
  return arena.copy_bytes(numeric);
}

}  // namespace

Value parse_binary_value(TypeId type, ByteSpan input, Arena& arena) {
  add_current_cost(WorkMeter::kOperandCost + input.size());
  if (is_array_type(type)) return parse_binary_array(get_element_type(type), input, arena);
  if (type == TypeId::kJsonb) {
    if (!input.starts_with('\1'))
      throw_error(sqlstate::kInvalidBinaryRepresentation, "unsupported jsonb version number");
    input.remove_prefix(1);
  }
  if (is_string_type(type) || is_json_type(type) || type == TypeId::kUnknown || type == TypeId::kName ||
      type == TypeId::kInternalChar) {
    validate_utf8(input);
    return parse_text_value(type, input, {}, arena);
  }
  if (type == TypeId::kNumeric) return store_numeric(parse_binary_numeric(input), arena);
  const int16_t length = get_type_length(type);
  if (length < 0) check_value_size(input.size());
  if (length >= 0 && std::ssize(input) != length) {
    throw_error(
        std::ssize(input) < length ? sqlstate::kProtocolViolation : sqlstate::kInvalidBinaryRepresentation,
        "incorrect binary data format for type {}: size={} expected_size={}", get_type_name(type),
        input.size(), length);
  }
  // Every NaN is stored with the same bits.
  if (type == TypeId::kReal || type == TypeId::kDouble)
    return make_float(type, get_float(Value::make_bytes(input)), arena);
  if (!is_stored_as_integer(type)) return Value::make_bytes(input);
  if (type == TypeId::kBoolean) return Value::make_boolean(input[0] != 0);
  if (type == TypeId::kOid) return Value::make_integer(load_big_endian<uint32_t>(input.data()));
  const int64_t integer = length == 8   ? load_big_endian<int64_t>(input.data())
                          : length == 4 ? load_big_endian<int32_t>(input.data())
                                        : load_big_endian<int16_t>(input.data());
  if (type == TypeId::kTime && (integer < 0 || integer > kMicrosecondsPerDay))
    throw_error(sqlstate::kDatetimeFieldOverflow, "time out of range");
  if (is_datetime_type(type) && is_finite_datetime(type, integer)) check_datetime_range(type, integer);
  return Value::make_integer(integer);
}

Value parse_text_value(TypeId type, std::string_view text, TimeZone time_zone, Arena& arena,
                       TimeZoneResolver* resolver) {
  add_current_cost(WorkMeter::kRowCost + text.size());
  if (is_integer_type(type) || type == TypeId::kOid) return Value::make_integer(parse_integer(type, text));
  if (is_datetime_type(type) || type == TypeId::kTime)
    return Value::make_integer(parse_datetime(type, text, time_zone, resolver));
  if (is_array_type(type)) return parse_text_array(get_element_type(type), text, time_zone, arena, resolver);
  switch (type) {
    case TypeId::kInterval:
      return arena.copy_bytes(encode_interval(parse_interval(text)));
    case TypeId::kReal:
    case TypeId::kDouble:
      return parse_float(type, text, arena);
    case TypeId::kJson:
      check_value_size(text.size());
      validate_json(text);
      return Value::make_bytes(text);
    case TypeId::kJsonb:
      return arena.copy_bytes(parse_jsonb(text));
    case TypeId::kEnum:
      throw_unsupported("a value of an enum type in this context");
    case TypeId::kBoolean:
      return Value::make_boolean(parse_boolean(text));
    case TypeId::kNumeric:
      return store_numeric(parse_numeric(text), arena);
    case TypeId::kBytea:
      return arena.copy_bytes(parse_bytea(text));
    case TypeId::kUuid:
      return arena.copy_bytes(parse_uuid(text));
    default:
      check_value_size(text.size());
      return Value::make_bytes(text);
  }
}

void append_parameter(TypeId type, WireFormat format, std::optional<ByteSpan> input, TimeZone time_zone,
                      Bytes& parameters, bool compresses) {
  Arena arena;
  Value value;
  std::optional<size_t> character_count;
  if (input && (format == WireFormat::kText || is_string_type(type))) {
    const size_t input_character_count = validate_utf8(*input);
    if (is_string_type(type)) character_count = input_character_count;
    value = parse_text_value(type, *input, time_zone, arena);
  } else if (input) {
    value = parse_binary_value(type, *input, arena);
  }
  if (!compresses) return append_encoded_value(type, value, parameters);
  compress_and_append_value(type, value, parameters, character_count);
}

}  // namespace redoguard::sql
