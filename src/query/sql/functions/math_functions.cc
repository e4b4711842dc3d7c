// The functions on numbers, and the bitwise operators.

#include <cmath>
#include <numbers>
#include <numeric>

#include "query/sql/functions/function_registry.h"
#include "query/sql/functions/operators.h"
#include "query/sql/types/floating_point.h"
#include "query/sql/types/numeric.h"

namespace redoguard::sql {
namespace {

double get_number(const Call& call, size_t index) { return get_float(call.arguments[index]); }
Value make_double(const Call& call, double number) { return make_float(TypeId::kDouble, number, call.arena); }

Value call_absolute_value(const Call& call) {
  const TypeId type = call.expression.operand_type;
  const bool is_negative = type == TypeId::kNumeric ? is_negative_numeric(call.get_bytes(0))
                           : is_float_type(type)    ? std::signbit(get_number(call, 0))
                                                    : call.get_integer(0) < 0;
  return is_negative ? call_negation(call) : call.arguments[0];
}

template <Rounding kRounding>
Value call_round(const Call& call) {
  if (call.expression.operand_type == TypeId::kNumeric)
    return call.arena.copy_bytes(
        round_numeric(call.get_bytes(0), call.arguments.size() == 2 ? call.get_integer(1) : 0, kRounding));
  const double number = get_number(call, 0);
  // A double is rounded to the even neighbour.
  return make_double(call, kRounding == Rounding::kFloor        ? std::floor(number)
                           : kRounding == Rounding::kCeiling    ? std::ceil(number)
                           : kRounding == Rounding::kTowardZero ? std::trunc(number)
                                                                : std::nearbyint(number));
}

Value call_sign(const Call& call) {
  if (call.expression.operand_type == TypeId::kDouble)
    return make_double(call, get_number(call, 0) > 0 ? 1 : get_number(call, 0) < 0 ? -1 : 0);
  const int order = compare_numerics(call.get_bytes(0), make_numeric(0));
  return call.arena.copy_bytes(make_numeric(order > 0 ? 1 : order < 0 ? -1 : 0));
}

Value call_modulo(const Call& call) {
  if (call.expression.operand_type == TypeId::kNumeric)
    return call.arena.copy_bytes(compute_numeric_remainder(call.get_bytes(0), call.get_bytes(1)));
  if (call.get_integer(1) == 0) throw_error(sqlstate::kDivisionByZero, "division by zero");
  return Value::make_integer(call.get_integer(1) == -1 ? 0 : call.get_integer(0) % call.get_integer(1));
}

Value call_truncated_quotient(const Call& call) {
  const Bytes multiple =
      subtract_numerics(call.get_bytes(0), compute_numeric_remainder(call.get_bytes(0), call.get_bytes(1)));
  return call.arena.copy_bytes(
      round_numeric(divide_numerics(multiple, call.get_bytes(1)), 0, Rounding::kTowardZero));
}

Value call_scale(const Call& call) { return Value::make_integer(get_numeric_scale(call.get_bytes(0))); }

Value call_trim_scale(const Call& call) {
  Bytes key;
  append_numeric_key(call.get_bytes(0), key);
  ByteSpan input = key;
  return call.arena.copy_bytes(take_numeric_key(input));
}

Value call_gcd(const Call& call) {
  const auto get_magnitude = [&call](size_t index) {
    return call.get_integer(index) < 0 ? -static_cast<uint64_t>(call.get_integer(index))
                                       : call.get_integer(index);
  };
  const auto divisor = static_cast<int64_t>(std::gcd(get_magnitude(0), get_magnitude(1)));
  if (divisor < 0 || !is_in_range(call.expression.operand_type, divisor))
    throw_out_of_range(call.expression.operand_type);
  return Value::make_integer(divisor);
}

[[noreturn]] void throw_invalid_power() {
  throw_error(sqlstate::kInvalidPowerArgument, "the power or root is undefined or complex");
}

Value call_float_power(const Call& call) {
  const double base = get_number(call, 0);
  const double exponent = get_number(call, 1);
  if ((base == 0 && exponent < 0) || (base < 0 && !std::isnan(exponent) && std::floor(exponent) != exponent))
    throw_invalid_power();
  const bool has_infinity = std::isinf(base) || std::isinf(exponent);
  return make_double(call,
                     check_float_result(std::pow(base, exponent), has_infinity, has_infinity || base == 0));
}

Value call_inexact_numeric(const Call& /*call*/) {
  throw_unsupported(
      "an exponential, logarithm or fractional power of a numeric, which can be cast to double precision,");
}

Value call_numeric_power(const Call& call) {
  constexpr int kMinPowerScale = 16;
  const int64_t exponent = convert_numeric_to_integer(call.get_bytes(1));
  if (compare_numerics(make_numeric(exponent), call.get_bytes(1)) != 0) return call_inexact_numeric(call);
  if (exponent < 0 && compare_numerics(call.get_bytes(0), make_numeric(0)) == 0) throw_invalid_power();
  return call.arena.copy_bytes(raise_numeric(call.get_bytes(0), exponent,
                                             std::max(kMinPowerScale, get_numeric_scale(call.get_bytes(0)))));
}

Value call_numeric_root(const Call& call) {
  if (is_negative_numeric(call.get_bytes(0))) throw_invalid_power();
  return call.arena.copy_bytes(compute_numeric_root(call.get_bytes(0)));
}

Value call_square_root(const Call& call) {
  if (get_number(call, 0) < 0) throw_invalid_power();
  return make_double(call, std::sqrt(get_number(call, 0)));
}

Value call_exponential(const Call& call) {
  const double number = get_number(call, 0);
  return make_double(call, check_float_result(std::exp(number), std::isinf(number), std::isinf(number)));
}

template <double (*kFunction)(double)>
Value call_logarithm(const Call& call) {
  if (get_number(call, 0) <= 0)
    throw_error(sqlstate::kInvalidLogarithmArgument, "cannot take logarithm of zero or a negative number");
  return make_double(call, kFunction(get_number(call, 0)));
}

template <double (*kFunction)(double)>
Value call_float_function(const Call& call) {
  const double result = kFunction(get_number(call, 0));
  if (std::isnan(result) && !std::isnan(get_number(call, 0)))
    throw_error(sqlstate::kNumericValueOutOfRange, "input is out of range");
  return make_double(call, result);
}

constexpr double kRadiansPerDegree = std::numbers::pi / 180;
double convert_to_degrees(double radians) { return radians / kRadiansPerDegree; }
double convert_to_radians(double degrees) { return degrees * kRadiansPerDegree; }
Value call_atan2(const Call& call) {
  return make_double(call, std::atan2(get_number(call, 0), get_number(call, 1)));
}
Value call_pi(const Call& call) { return make_double(call, std::numbers::pi); }

template <char kSymbol>
Value call_bitwise_operator(const Call& call) {
  const TypeId type = call.expression.operand_type;
  const int64_t left = call.get_integer(0);
  if (kSymbol == '~') return Value::make_integer(~left);
  const int64_t right = call.get_integer(1);
  // As in PostgreSQL on x86, the count of a shift wraps around.
  const int64_t shift = right & (type == TypeId::kBigint ? 63 : 31);
  const int64_t result = kSymbol == '&'   ? left & right
                         : kSymbol == '|' ? left | right
                         : kSymbol == '#' ? left ^ right
                         : kSymbol == '<' ? left << shift
                                          : left >> shift;
  const int unused_bit_count = 64 - 8 * get_type_length(type);
  return Value::make_integer(result << unused_bit_count >> unused_bit_count);
}

constexpr auto kMathFunctions = std::to_array<FunctionDefinition>({
    {"abs @(int2) int2", call_absolute_value},
    {"abs @(int4) int4", call_absolute_value},
    {"abs @(int8) int8", call_absolute_value},
    {"abs @(numeric) numeric", call_absolute_value},
    {"abs @(float4) float4", call_absolute_value},
    {"abs @(float8) float8", call_absolute_value},
    {"round(numeric, int4?) numeric", call_round<Rounding::kHalfAwayFromZero>},
    {"round(float8) float8", call_round<Rounding::kHalfAwayFromZero>},
    {"trunc(numeric, int4?) numeric", call_round<Rounding::kTowardZero>},
    {"trunc(float8) float8", call_round<Rounding::kTowardZero>},
    {"floor(numeric) numeric", call_round<Rounding::kFloor>},
    {"floor(float8) float8", call_round<Rounding::kFloor>},
    {"ceil ceiling(numeric) numeric", call_round<Rounding::kCeiling>},
    {"ceil ceiling(float8) float8", call_round<Rounding::kCeiling>},
    {"sign(numeric) numeric", call_sign},
    {"sign(float8) float8", call_sign},
    {"mod(int2, int2) int2", call_modulo},
    {"mod(int4, int4) int4", call_modulo},
    {"mod(int8, int8) int8", call_modulo},
    {"mod(numeric, numeric) numeric", call_modulo},
    {"div(numeric, numeric) numeric", call_truncated_quotient},
    {"scale(numeric) int4", call_scale},
    {"trim_scale(numeric) numeric", call_trim_scale},
    {"gcd(int4, int4) int4", call_gcd},
    {"gcd(int8, int8) int8", call_gcd},
    {"power pow ^(float8, float8) float8", call_float_power},
    {"power pow ^(numeric, numeric) numeric", call_numeric_power},
    {"sqrt(numeric) numeric", call_numeric_root},
    {"exp ln log log10(numeric) numeric", call_inexact_numeric},
    {"log(numeric, numeric) numeric", call_inexact_numeric},
    {"sqrt |/(float8) float8", call_square_root},
    {"cbrt ||/(float8) float8", call_float_function<cbrt>},
    {"exp(float8) float8", call_exponential},
    {"ln(float8) float8", call_logarithm<log>},
    {"log log10(float8) float8", call_logarithm<log10>},
    {"sin(float8) float8", call_float_function<sin>},
    {"cos(float8) float8", call_float_function<cos>},
    {"tan(float8) float8", call_float_function<tan>},
    {"asin(float8) float8", call_float_function<asin>},
    {"acos(float8) float8", call_float_function<acos>},
    {"atan(float8) float8", call_float_function<atan>},
    {"atan2(float8, float8) float8", call_atan2},
    {"degrees(float8) float8", call_float_function<convert_to_degrees>},
    {"radians(float8) float8", call_float_function<convert_to_radians>},
    {"pi() float8", call_pi},
    {"&(int2, int2) int2", call_bitwise_operator<'&'>},
    {"&(int4, int4) int4", call_bitwise_operator<'&'>},
    {"&(int8, int8) int8", call_bitwise_operator<'&'>},
    {"|(int2, int2) int2", call_bitwise_operator<'|'>},
    {"|(int4, int4) int4", call_bitwise_operator<'|'>},
    {"|(int8, int8) int8", call_bitwise_operator<'|'>},
    {"#(int2, int2) int2", call_bitwise_operator<'#'>},
    {"#(int4, int4) int4", call_bitwise_operator<'#'>},
    {"#(int8, int8) int8", call_bitwise_operator<'#'>},
    {"<<(int2, int4) int2", call_bitwise_operator<'<'>},
    {"<<(int4, int4) int4", call_bitwise_operator<'<'>},
    {"<<(int8, int4) int8", call_bitwise_operator<'<'>},
    {">>(int2, int4) int2", call_bitwise_operator<'>'>},
    {">>(int4, int4) int4", call_bitwise_operator<'>'>},
    {">>(int8, int4) int8", call_bitwise_operator<'>'>},
    {"~(int2) int2", call_bitwise_operator<'~'>},
    {"~(int4) int4", call_bitwise_operator<'~'>},
    {"~(int8) int8", call_bitwise_operator<'~'>},
});

}  // namespace

std::span<const FunctionDefinition> get_math_functions() { return kMathFunctions; }

}  // namespace redoguard::sql
