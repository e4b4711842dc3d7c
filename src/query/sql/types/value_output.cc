// The output half of value_codec.h, and the encoding of parameter blocks.

#include <absl/strings/escaping.h>

#include "query/sql/types/array.h"
#include "query/sql/types/byte_order.h"
#include "query/sql/types/datetime.h"
#include "query/sql/types/enum_type.h"
#include "query/sql/types/floating_point.h"
#include "query/sql/types/interval.h"
#include "query/sql/types/numeric.h"
#include "query/sql/types/value_codec.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

void append_hexadecimal(ByteSpan bytes, Bytes& output) {
  output.append(absl::BytesToHexString({bytes.data(), bytes.size()}));
}

void append_text_value(TypeId type, Value value, TimeZone time_zone, Bytes& output) {
  if (is_integer_type(type) || type == TypeId::kOid) {
    const fmt::format_int digits(value.get_integer());
    output.append(digits.data(), digits.size());
  } else if (is_datetime_type(type)) {
    append_datetime_text(type, value.get_integer(), time_zone, output);
  } else if (type == TypeId::kBoolean) {
    output.push_back(value.is_true() ? 't' : 'f');
  } else if (type == TypeId::kNumeric) {
    append_numeric_text(value.get_bytes(), output);
  } else if (type == TypeId::kBytea) {
    append_hexadecimal(value.get_bytes(), output.append("\\x"));
  } else if (type == TypeId::kUuid) {
    const size_t offset = output.size();
    append_hexadecimal(value.get_bytes(), output);
    for (const size_t position : {8, 13, 18, 23}) output.insert(offset + position, 1, '-');
  } else if (type == TypeId::kInterval) {
    append_interval_text(decode_interval(value.get_bytes()), output);
  } else if (is_float_type(type)) {
    append_float_text(value, output);
  } else if (type == TypeId::kTime) {
    append_time_text(value.get_integer(), output);
  } else if (type == TypeId::kEnum) {
    output.append(get_enum_label(value));
  } else if (is_array_type(type)) {
    append_text_array(get_element_type(type), value, time_zone, output);
  } else {
    output.append(value.get_bytes());
  }
}

}  // namespace

void append_wire_value(TypeId type, WireFormat format, Value value, TimeZone time_zone, Bytes& output) {
  const size_t offset = output.size();
  if (format == WireFormat::kText || type == TypeId::kEnum) {
    append_text_value(type, value, time_zone, output);
  } else if (is_stored_as_integer(type)) {
    const int64_t big_endian = boost::endian::native_to_big(value.get_integer());
    output.append(get_object_bytes(big_endian).substr(sizeof(big_endian) - get_type_length(type)));
  } else if (type == TypeId::kNumeric) {
    append_binary_numeric(value.get_bytes(), output);
  } else if (is_array_type(type)) {
    append_binary_array(get_element_type(type), value, output);
  } else {
    if (type == TypeId::kJsonb) output.push_back('\1');  // The version.
    if (type == TypeId::kInternalChar && value.get_bytes().empty()) output.push_back('\0');
    output.append(value.get_bytes());
  }
  add_current_cost(WorkMeter::kOperandCost + output.size() - offset);
}

std::string format_value(TypeId type, Value value, TimeZone time_zone) {
  std::string text;
  append_wire_value(type, WireFormat::kText, value, time_zone, text);
  return text;
}

// An encoded value is a base-128 varint, 0 for NULL and otherwise the size plus 1, and that many bytes. An
// integer is little-endian without redundant sign bytes.
void append_encoded_value(TypeId type, Value value, Bytes& output) {
  if (value.is_null()) {
    output.push_back('\0');
  } else if (is_stored_as_integer(type)) {
    const int64_t integer = value.get_integer();
    const size_t size = std::bit_width(static_cast<uint64_t>(integer < 0 ? ~integer : integer)) / 8 + 1;
    output.push_back(static_cast<char>(size + 1));
    output.append(get_object_bytes(integer).substr(0, size));
  } else {
    append_byte_string(value.get_bytes(), output);
  }
}

Value take_encoded_value(TypeId type, ByteSpan& input) {
  const uint32_t header = take_varint(input);
  if (header == 0) return {};
  const ByteSpan bytes = take_bytes(input, header - 1);
  if (!is_stored_as_integer(type)) return Value::make_bytes(bytes);
  uint64_t integer = !bytes.empty() && static_cast<int8_t>(bytes.back()) < 0 ? UINT64_MAX : 0;
  for (size_t index = bytes.size(); index > 0; --index)
    integer = integer << 8 | static_cast<uint8_t>(bytes[index - 1]);
  return Value::make_integer(static_cast<int64_t>(integer));
}

void throw_truncated_value(size_t expected_size, size_t remaining_size) {
  throw_error(sqlstate::kDataCorrupted, "truncated value: expected_size={} remaining_size={}", expected_size,
              remaining_size);
}

}  // namespace redoguard::sql
