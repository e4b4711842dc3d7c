#include "query/sql/types/numeric.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

// GCC 12 reports a false positive for the inline storage of cpp_int.
#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wstringop-overread"
#pragma GCC diagnostic ignored "-Wstringop-overflow"
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <boost/multiprecision/cpp_int.hpp>
#pragma GCC diagnostic pop

#include "query/sql/types/byte_order.h"
#include "query/sql/types/text.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

using BigInteger =
    boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>;

constexpr size_t kHeaderSize = 3;
// PostgreSQL stores, and sends, groups of four decimal digits.
constexpr int kGroupDigitCount = 4;
constexpr uint16_t kBinaryNegativeSign = 0x4000;
constexpr int kKeyExponentBias = 0x4000;
enum KeySign : char { kKeyNegative = 1, kKeyZero = 2, kKeyPositive = 3 };

struct Decimal {
  BigInteger unscaled;
  int scale = 0;
};

[[noreturn]] void throw_too_many_digits() {
  throw_unsupported(fmt::format("a numeric value with more than {} digits before or after the decimal point",
                                kMaxNumericDigitCount));
}

[[noreturn]] void throw_not_finite() { throw_unsupported("numeric NaN or Infinity"); }

// Callers charge the sizes of operands and results, but a few bytes can stand for thousands of digits.
void add_digit_cost(size_t cost) {
  if (WorkMeter* meter = WorkMeter::find_current()) meter->add_deferred_cost(cost);
}

BigInteger compute_power_of_ten(int exponent) {
  add_digit_cost(4 * static_cast<size_t>(exponent));
  return pow(BigInteger(10), static_cast<unsigned>(exponent));
}

Decimal decode_decimal(ByteSpan numeric) {
  if (numeric.size() <= kHeaderSize) throw_error(sqlstate::kDataCorrupted, "truncated numeric value");
  add_digit_cost(8 * numeric.size());
  Decimal decimal{0, load_unaligned<uint16_t>(numeric.data())};
  const auto* bytes = reinterpret_cast<const uint8_t*>(numeric.data());
  import_bits(decimal.unscaled, bytes + kHeaderSize, bytes + numeric.size(), 8, false);
  if (is_negative_numeric(numeric)) decimal.unscaled = -decimal.unscaled;
  return decimal;
}

Bytes encode_decimal(const Decimal& decimal) {
  Bytes numeric(get_object_bytes(static_cast<uint16_t>(decimal.scale)));
  numeric.push_back(decimal.unscaled < 0 ? 1 : 0);
  export_bits(decimal.unscaled, std::back_inserter(numeric), 8, false);
  // A byte holds fewer than three digits, so short values skip the exact comparison.
  if (decimal.scale > kMaxNumericDigitCount ||
      (numeric.size() * 3 > kMaxNumericDigitCount &&
       abs(decimal.unscaled) >= compute_power_of_ten(kMaxNumericDigitCount + decimal.scale))) {
    throw_too_many_digits();
  }
  return numeric;
}

// Returns digits * 10^-scale.
Decimal make_decimal(std::string_view digits, int64_t scale, bool is_negative) {
  digits.remove_prefix(std::min(digits.find_first_not_of('0'), digits.size()));
  if (scale > kMaxNumericDigitCount + kGroupDigitCount) throw_too_many_digits();
  Decimal decimal{0, static_cast<int>(std::max<int64_t>(scale, 0))};
  if (digits.empty()) return decimal;
  if (std::ssize(digits) - scale > kMaxNumericDigitCount) throw_too_many_digits();
  add_digit_cost(8 * digits.size());
  decimal.unscaled = BigInteger(std::string(digits));
  if (scale < 0) decimal.unscaled *= compute_power_of_ten(static_cast<int>(-scale));
  if (is_negative) decimal.unscaled = -decimal.unscaled;
  return decimal;
}

std::string get_digits(const Decimal& decimal) {
  std::string digits = abs(decimal.unscaled).str();
  add_digit_cost(digits.size() * (8 + digits.size() / 64));
  return digits;
}

BigInteger divide_integers(const BigInteger& dividend, const BigInteger& divisor, Rounding rounding) {
  BigInteger quotient;
  BigInteger remainder;
  divide_qr(dividend, divisor, quotient, remainder);
  if (remainder == 0) return quotient;
  const int sign = dividend.sign() * divisor.sign();
  const bool rounds_away = rounding == Rounding::kHalfAwayFromZero
                               ? abs(remainder) * 2 >= abs(divisor)
                               : rounding == (sign < 0 ? Rounding::kFloor : Rounding::kCeiling);
  return rounds_away ? quotient + sign : quotient;
}

void rescale_decimal(Decimal& decimal, int scale, Rounding rounding = Rounding::kHalfAwayFromZero) {
  if (scale > decimal.scale) decimal.unscaled *= compute_power_of_ten(scale - decimal.scale);
  if (scale < decimal.scale) {
    decimal.unscaled =
        divide_integers(decimal.unscaled, compute_power_of_ten(decimal.scale - scale), rounding);
  }
  decimal.scale = scale;
}

std::pair<Decimal, Decimal> decode_with_common_scale(ByteSpan left, ByteSpan right) {
  std::pair operands(decode_decimal(left), decode_decimal(right));
  const int scale = std::max(operands.first.scale, operands.second.scale);
  rescale_decimal(operands.first, scale);
  rescale_decimal(operands.second, scale);
  return operands;
}

// The value is the sum of groups[i] * 10000^(weight - i). Zero has no group.
struct DigitGroups {
  int weight = 0;
  std::vector<int16_t> groups;
};

DigitGroups split_into_groups(const Decimal& decimal) {
  if (decimal.unscaled == 0) return {};
  const auto fraction_size = static_cast<int>(round_up(decimal.scale, kGroupDigitCount));
  std::string digits = get_digits(decimal).append(fraction_size - decimal.scale, '0');
  digits.insert(0, round_up(digits.size(), kGroupDigitCount) - digits.size(), '0');
  DigitGroups result{(static_cast<int>(digits.size()) - fraction_size) / kGroupDigitCount - 1, {}};
  for (size_t offset = 0; offset < digits.size(); offset += kGroupDigitCount) {
    result.groups.push_back(static_cast<int16_t>(std::stoi(digits.substr(offset, kGroupDigitCount))));
  }
  while (result.groups.back() == 0) result.groups.pop_back();
  return result;
}

// PostgreSQL gives a quotient at least 16 significant digits, estimated from the leading groups.
int select_quotient_scale(const Decimal& dividend, const Decimal& divisor) {
  const DigitGroups left = split_into_groups(dividend);
  const DigitGroups right = split_into_groups(divisor);
  const bool is_leading_group_smaller = left.groups.empty() || left.groups[0] <= right.groups[0];
  const int weight = left.weight - right.weight - (is_leading_group_smaller ? 1 : 0);
  return std::min(std::max({16 - weight * kGroupDigitCount, dividend.scale, divisor.scale}),
                  kMaxNumericDigitCount);
}

void check_divisor(const Decimal& divisor) {
  if (divisor.unscaled == 0) throw_error(sqlstate::kDivisionByZero, "division by zero");
}

}  // namespace

Bytes make_numeric(__int128_t unscaled, int scale) { return encode_decimal({BigInteger(unscaled), scale}); }

Bytes parse_numeric(std::string_view text) {
  std::string_view rest = strip_whitespace(text);
  if (absl::EqualsIgnoreCase({rest.data(), rest.size()}, "nan")) throw_not_finite();
  const bool is_negative = rest.starts_with('-');
  if (is_negative || rest.starts_with('+')) rest.remove_prefix(1);
  for (const char* name : {"inf", "infinity"}) {
    if (absl::EqualsIgnoreCase({rest.data(), rest.size()}, name)) throw_not_finite();
  }
  std::string digits(take_characters(rest, kDigits));
  int64_t scale = 0;
  if (rest.starts_with('.')) {
    rest.remove_prefix(1);
    const std::string_view fraction = take_characters(rest, kDigits);
    digits.append(fraction);
    scale = std::ssize(fraction);
  }
  if (digits.empty()) throw_invalid_input(TypeId::kNumeric, text);
  if (!rest.empty()) {
    int64_t exponent = 0;
    // On overflow SimpleAtoi stores the nearest limit; on other failures a value without meaning.
    const bool is_valid = absl::SimpleAtoi({rest.data() + 1, rest.size() - 1}, &exponent);
    const bool is_too_large = exponent >= INT32_MAX / 2 || exponent <= -(INT32_MAX / 2);
    if (absl::ascii_tolower(rest[0]) != 'e' || (!is_valid && !is_too_large))
      throw_invalid_input(TypeId::kNumeric, text);
    if (is_too_large) throw_error(sqlstate::kNumericValueOutOfRange, "value overflows numeric format");
    scale -= exponent;
  }
  return encode_decimal(make_decimal(digits, scale, is_negative));
}

void append_numeric_text(ByteSpan numeric, Bytes& output) {
  const Decimal decimal = decode_decimal(numeric);
  const auto scale = static_cast<size_t>(decimal.scale);
  std::string digits = get_digits(decimal);
  if (digits.size() <= scale) digits.insert(0, scale + 1 - digits.size(), '0');
  if (scale > 0) digits.insert(digits.size() - scale, 1, '.');
  if (decimal.unscaled < 0) output.push_back('-');
  output.append(digits);
}

Bytes parse_binary_numeric(ByteSpan input) {
  const auto take_field = [&input] {
    if (input.size() < 2) throw_error(sqlstate::kProtocolViolation, "insufficient data left in message");
    const auto field = load_big_endian<uint16_t>(input.data());
    input.remove_prefix(2);
    return field;
  };
  const auto require_valid = [](bool is_valid, std::string_view field) {
    if (is_valid) return;
    throw_error(sqlstate::kInvalidBinaryRepresentation, "invalid {} in external \"numeric\" value", field);
  };
  const int group_count = take_field();
  const int weight = static_cast<int16_t>(take_field());
  const uint16_t sign = take_field();
  if (sign == 0xC000 || sign == 0xD000 || sign == 0xF000) throw_not_finite();
  require_valid(sign == 0 || sign == kBinaryNegativeSign, "sign");
  const int scale = take_field();
  require_valid(scale <= 0x3FFF, "scale");
  if (scale > kMaxNumericDigitCount) throw_too_many_digits();
  std::string digits;
  for (int index = 0; index < group_count; ++index) {
    const uint16_t group = take_field();
    require_valid(group < 10000, "digit");
    fmt::format_to(std::back_inserter(digits), "{:04}", group);
  }
  require_valid(input.empty(), "length");
  Decimal decimal = make_decimal(digits, (group_count - 1 - weight) * kGroupDigitCount, sign != 0);
  rescale_decimal(decimal, scale, Rounding::kTowardZero);
  return encode_decimal(decimal);
}

void append_binary_numeric(ByteSpan numeric, Bytes& output) {
  const Decimal decimal = decode_decimal(numeric);
  const auto [weight, groups] = split_into_groups(decimal);
  append_big_endian(static_cast<uint16_t>(groups.size()), output);
  append_big_endian(static_cast<int16_t>(weight), output);
  append_big_endian<uint16_t>(decimal.unscaled < 0 ? kBinaryNegativeSign : 0, output);
  append_big_endian(static_cast<uint16_t>(decimal.scale), output);
  for (const int16_t group : groups) append_big_endian(group, output);
}

void append_numeric_key(ByteSpan numeric, Bytes& output) {
  const Decimal decimal = decode_decimal(numeric);
  output.push_back(static_cast<char>(kKeyZero + decimal.unscaled.sign()));
  if (decimal.unscaled == 0) return;
  const size_t offset = output.size();
  const std::string digits = get_digits(decimal);
  append_big_endian(static_cast<uint16_t>(kKeyExponentBias + std::ssize(digits) - decimal.scale), output);
  output.append(digits, 0, digits.find_last_not_of('0') + 1).push_back('\0');
  if (decimal.unscaled < 0) invert_bytes(output, offset);
}

Bytes take_numeric_key(ByteSpan& input) {
  if (input.starts_with(kKeyZero)) {
    input.remove_prefix(1);
    return make_numeric(0);
  }
  const bool is_negative = input.starts_with(kKeyNegative);
  const size_t end = input.find(is_negative ? '\xFF' : '\0', 3);
  if (end == ByteSpan::npos) throw_error(sqlstate::kDataCorrupted, "truncated numeric key");
  Bytes body(input.substr(1, end - 1));
  input.remove_prefix(end + 1);
  if (is_negative) invert_bytes(body, 0);
  std::string_view rest = ByteSpan(body).substr(2);
  const std::string_view digits = take_characters(rest, kDigits);
  const int exponent = load_big_endian<uint16_t>(body.data()) - kKeyExponentBias;
  return encode_decimal(make_decimal(digits, std::ssize(digits) - exponent, is_negative));
}

int compare_numerics(ByteSpan left, ByteSpan right) {
  const auto [first, second] = decode_with_common_scale(left, right);
  return first.unscaled.compare(second.unscaled);
}

Bytes add_numerics(ByteSpan left, ByteSpan right) {
  const auto [first, second] = decode_with_common_scale(left, right);
  return encode_decimal({first.unscaled + second.unscaled, first.scale});
}

Bytes subtract_numerics(ByteSpan left, ByteSpan right) {
  const auto [first, second] = decode_with_common_scale(left, right);
  return encode_decimal({first.unscaled - second.unscaled, first.scale});
}

Bytes multiply_numerics(ByteSpan left, ByteSpan right) {
  const Decimal first = decode_decimal(left);
  const Decimal second = decode_decimal(right);
  return encode_decimal({first.unscaled * second.unscaled, first.scale + second.scale});
}

Bytes divide_numerics(ByteSpan left, ByteSpan right) {
  Decimal dividend = decode_decimal(left);
  const Decimal divisor = decode_decimal(right);
  check_divisor(divisor);
  const int scale = select_quotient_scale(dividend, divisor);
  rescale_decimal(dividend, scale + divisor.scale);
  return encode_decimal(
      {divide_integers(dividend.unscaled, divisor.unscaled, Rounding::kHalfAwayFromZero), scale});
}

Bytes compute_numeric_root(ByteSpan numeric, std::optional<int> scale) {
  Decimal square = decode_decimal(numeric);
  const int root_weight = (split_into_groups(square).weight + 1) * kGroupDigitCount / 2 - 1;
  const int root_scale =
      scale.value_or(std::min(std::max(16 - root_weight, square.scale), kMaxNumericDigitCount));
  // One more digit decides the rounding.
  square.unscaled *= compute_power_of_ten(2 * (root_scale + 1) - square.scale);
  add_digit_cost(64 * static_cast<size_t>(root_scale + std::abs(root_weight)));
  return encode_decimal({(sqrt(square.unscaled) + 5) / 10, root_scale});
}

Bytes compute_numeric_remainder(ByteSpan left, ByteSpan right) {
  const auto [dividend, divisor] = decode_with_common_scale(left, right);
  check_divisor(divisor);
  return encode_decimal({dividend.unscaled % divisor.unscaled, dividend.scale});
}

Bytes negate_numeric(ByteSpan numeric) {
  const Decimal decimal = decode_decimal(numeric);
  return encode_decimal({-decimal.unscaled, decimal.scale});
}

bool is_negative_numeric(ByteSpan numeric) { return numeric.size() > kHeaderSize && numeric[2] != 0; }

Bytes round_numeric(ByteSpan numeric, int64_t scale, Rounding rounding) {
  if (scale > kMaxNumericDigitCount) throw_too_many_digits();
  Decimal decimal = decode_decimal(numeric);
  rescale_decimal(decimal, static_cast<int>(std::max<int64_t>(scale, -kMaxNumericDigitCount - 1)), rounding);
  if (scale < 0) rescale_decimal(decimal, 0);
  return encode_decimal(decimal);
}

Bytes apply_numeric_modifier(ByteSpan numeric, int32_t modifier) {
  const int precision = (modifier - kModifierOffset) >> 16;
  const int scale = (modifier - kModifierOffset) & 0xFFFF;
  Decimal decimal = decode_decimal(numeric);
  rescale_decimal(decimal, scale);
  if (abs(decimal.unscaled) >= compute_power_of_ten(precision)) {
    throw SqlError(
        sqlstate::kNumericValueOutOfRange, "numeric field overflow",
        fmt::format("A field with precision {}, scale {} must round to an absolute value less than 10^{}.",
                    precision, scale, precision - scale));
  }
  return encode_decimal(decimal);
}

int64_t convert_numeric_to_integer(ByteSpan numeric) {
  Decimal decimal = decode_decimal(numeric);
  rescale_decimal(decimal, 0);
  if (decimal.unscaled > INT64_MAX || decimal.unscaled < INT64_MIN) throw_out_of_range(TypeId::kBigint);
  return decimal.unscaled.convert_to<int64_t>();
}

Bytes raise_numeric(ByteSpan base, int64_t exponent, int scale) {
  constexpr int64_t kMaxExactDigitCount = 20'000;
  const Decimal decimal = decode_decimal(base);
  if (exponent < -kMaxExactDigitCount || exponent > kMaxExactDigitCount) throw_too_many_digits();
  const int64_t digit_count =
      std::abs(exponent) * std::max<int64_t>(std::ssize(get_digits(decimal)), decimal.scale);
  if (digit_count > kMaxExactDigitCount) throw_too_many_digits();
  add_digit_cost(digit_count * digit_count / 256);
  BigInteger numerator = pow(decimal.unscaled, static_cast<unsigned>(std::abs(exponent)));
  BigInteger denominator = compute_power_of_ten(decimal.scale * static_cast<int>(std::abs(exponent)));
  if (exponent < 0) numerator.swap(denominator);
  return encode_decimal(
      {divide_integers(numerator * compute_power_of_ten(scale), denominator, Rounding::kHalfAwayFromZero),
       scale});
}

int get_numeric_scale(ByteSpan numeric) { return decode_decimal(numeric).scale; }

}  // namespace redoguard::sql
