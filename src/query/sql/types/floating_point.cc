#include "query/sql/types/floating_point.h"

#include <bit>
#include <charconv>
#include <cmath>

#include "query/sql/types/byte_order.h"
#include "query/sql/types/numeric.h"
#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

constexpr uint64_t kFloatSignBit = uint64_t{1} << 63;

template <typename Float>
double parse_float_text(TypeId type, std::string_view text) {
  std::string_view digits = strip_whitespace(text);
  if (digits.starts_with('+') && !digits.starts_with("+-")) digits.remove_prefix(1);
  Float number = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), number);
  if (error == std::errc::result_out_of_range) {
    throw_error(sqlstate::kNumericValueOutOfRange, "\"{}\" is out of range for type {}",
                abbreviate_text(text), get_type_name(type));
  }
  if (error != std::errc() || end != digits.data() + digits.size()) throw_invalid_input(type, text);
  return number;
}

template <typename Float>
void append_shortest_digits(Float number, Bytes& output) {
  std::array<char, 32> buffer{};
  char* end = std::to_chars(buffer.begin(), buffer.end(), number, std::chars_format::scientific).ptr;
  const int exponent = std::atoi(std::find(buffer.data(), end, 'e') + 1);
  if (exponent >= -4 && exponent < std::numeric_limits<Float>::digits10)
    end = std::to_chars(buffer.begin(), buffer.end(), number, std::chars_format::fixed).ptr;
  output.append(buffer.data(), end);
}

}  // namespace

double get_float(Value value) {
  const ByteSpan bytes = value.get_bytes();
  if (bytes.size() == sizeof(float)) return std::bit_cast<float>(load_big_endian<uint32_t>(bytes.data()));
  if (bytes.size() != sizeof(double))
    throw_error(sqlstate::kDataCorrupted, "malformed float: size={}", bytes.size());
  return std::bit_cast<double>(load_big_endian<uint64_t>(bytes.data()));
}

Value make_float(TypeId type, double number, Arena& arena) {
  // The bits of a computed NaN depend on the processor.
  if (std::isnan(number)) number = std::numeric_limits<double>::quiet_NaN();
  if (type == TypeId::kDouble)
    return arena.copy_bytes(get_object_bytes(boost::endian::native_to_big(std::bit_cast<uint64_t>(number))));
  const auto rounded = static_cast<float>(number);
  check_float_result(rounded, std::isinf(number), number == 0);
  return arena.copy_bytes(get_object_bytes(boost::endian::native_to_big(std::bit_cast<uint32_t>(rounded))));
}

double check_float_result(double result, bool may_be_infinite, bool may_be_zero) {
  if ((std::isinf(result) && !may_be_infinite) || (result == 0 && !may_be_zero))
    throw_error(sqlstate::kNumericValueOutOfRange, "value out of range: {}",
                result == 0 ? "underflow" : "overflow");
  return result;
}

Value parse_float(TypeId type, std::string_view text, Arena& arena) {
  return make_float(
      type,
      type == TypeId::kReal ? parse_float_text<float>(type, text) : parse_float_text<double>(type, text),
      arena);
}

void append_float_text(Value value, Bytes& output) {
  const double number = get_float(value);
  if (!std::isfinite(number)) {
    output.append(std::isnan(number) ? "NaN" : number < 0 ? "-Infinity" : "Infinity");
  } else if (value.get_size() == sizeof(float)) {
    append_shortest_digits(static_cast<float>(number), output);
  } else {
    append_shortest_digits(number, output);
  }
}

uint64_t encode_float_key(double number) {
  if (std::isnan(number)) return UINT64_MAX;
  const auto bits = std::bit_cast<uint64_t>(number == 0 ? 0 : number);
  return number < 0 ? ~bits : bits | kFloatSignBit;
}

double decode_float_key(uint64_t key) {
  return std::bit_cast<double>((key & kFloatSignBit) != 0 ? key ^ kFloatSignBit : ~key);
}

Bytes convert_float_to_numeric(Value value) {
  return parse_numeric(fmt::format("{:.{}g}", get_float(value), value.get_size() == sizeof(float) ? 6 : 15));
}

Value convert_numeric_to_float(TypeId type, ByteSpan numeric, Arena& arena) {
  Bytes text;
  append_numeric_text(numeric, text);
  return parse_float(type, text, arena);
}

int64_t convert_float_to_integer(TypeId type, double number) {
  number = std::nearbyint(number);
  const bool fits_bigint = number >= -0x1p63 && number < 0x1p63;
  if (!fits_bigint || !is_in_range(type, static_cast<int64_t>(number))) throw_out_of_range(type);
  return static_cast<int64_t>(number);
}

}  // namespace redoguard::sql
