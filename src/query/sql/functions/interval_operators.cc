#include "query/sql/functions/interval_operators.h"

#include <absl/strings/ascii.h>

#include "query/sql/types/datetime.h"
#include "query/sql/types/datetime_arithmetic.h"
#include "query/sql/types/floating_point.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

using enum TypeId;

Interval get_interval(const Call& call, size_t index) { return decode_interval(call.get_bytes(index)); }
Value make_result(const Call& call, Interval interval) {
  return call.arena.copy_bytes(encode_interval(interval));
}

// In the operator calls, `integer` is the operator's character.
Value call_interval_sum(const Call& call) {
  const auto operation = call.expression.integer == '+' ? add_intervals : subtract_intervals;
  return make_result(call, operation(get_interval(call, 0), get_interval(call, 1)));
}

Value call_interval_scaling(const Call& call) {
  const double number = get_float(call.arguments[1]);
  const auto operation = call.expression.integer == '*' ? multiply_interval : divide_interval;
  return make_result(call, operation(get_interval(call, 0), number));
}

Value call_timestamp_offset(const Call& call) {
  const Interval interval = get_interval(call, 1);
  return Value::make_integer(add_interval_to_timestamp(
      call.expression.operand_type, call.get_integer(0),
      call.expression.integer == '+' ? interval : subtract_intervals({}, interval), call.context.time_zone));
}

Value call_timestamp_difference(const Call& call) {
  return make_result(call, subtract_timestamps(call.get_integer(0), call.get_integer(1)));
}

struct IntervalOperator {
  ScalarFunction function;
  TypeId left;
  TypeId right;
  TypeId result;
};

std::optional<IntervalOperator> find_operator(char symbol, TypeId left, TypeId right) {
  if (symbol != '+' && symbol != '-') {
    if (symbol == '%' || left != kInterval || !(is_number_type(right) || is_untyped(right)))
      return std::nullopt;
    return IntervalOperator{call_interval_scaling, kInterval, kDouble, kInterval};
  }
  if (is_untyped(right)) right = symbol == '+' ? kInterval : left;
  if (is_untyped(left) && symbol == '-') left = right;
  if (left == kInterval && right == kInterval)
    return IntervalOperator{call_interval_sum, left, right, kInterval};
  if (!is_datetime_type(left)) return std::nullopt;
  left = std::max(left, kTimestamp);
  if (right == kInterval) return IntervalOperator{call_timestamp_offset, left, right, left};
  if (symbol == '+' || !is_datetime_type(right)) return std::nullopt;
  return IntervalOperator{call_timestamp_difference, std::max(left, right), std::max(left, right), kInterval};
}

}  // namespace

TimeZone resolve_zone_argument(const Call& call, std::string_view text) {
  const std::string name = absl::AsciiStrToLower(abbreviate_text(text));
  if (name == "utc" || name == "gmt") return {};
  // Abbreviations such as CET mean a fixed offset in PostgreSQL, not the zone of that name.
  if (name.find('/') == std::string::npos)
    throw_unsupported(fmt::format("the time zone \"{}\", which is not a name such as Asia/Shanghai,", name));
  const std::optional<TimeZone> zone = resolve_zone_name(name, call.context.get_zone_resolver());
  if (!zone) throw_error(sqlstate::kInvalidParameterValue, "time zone \"{}\" not recognized", name);
  return *zone;
}

std::optional<Expression> make_interval_operator(TypeCoercer& coercer, char symbol, Expression& left,
                                                 Expression& right) {
  std::optional<IntervalOperator> found = find_operator(symbol, left.type.id, right.type.id);
  if (!found && (symbol == '+' || symbol == '*')) {
    found = find_operator(symbol, right.type.id, left.type.id);
    if (found) std::swap(left, right);
  }
  if (!found) return std::nullopt;
  left = coercer.coerce_expression(std::move(left), {found->left});
  right = coercer.coerce_expression(std::move(right), {found->right});
  return mark_stable_if(found->result == kTimestampTz,
                        make_call(found->function, {found->result},
                                  make_list(std::move(left), std::move(right)), found->left, symbol));
}

Value call_interval_negation(const Call& call) {
  return make_result(call, subtract_intervals({}, get_interval(call, 0)));
}

template <TypeId kType>
Value call_date_trunc(const Call& call) {
  const std::string name = absl::AsciiStrToLower(abbreviate_text(call.get_bytes(0)));
  const std::optional<TimeUnit> unit = find_time_unit(name);
  if (!unit)
    throw_error(sqlstate::kInvalidParameterValue, "unit \"{}\" not recognized for type {}", name,
                get_type_name(kType));
  if (kType == kInterval) return make_result(call, truncate_interval(get_interval(call, 1), *unit));
  const TimeZone time_zone = call.expression.arguments.size() == 3
                                 ? resolve_zone_argument(call, call.get_bytes(2))
                                 : call.context.time_zone;
  return Value::make_integer(truncate_timestamp(kType, call.get_integer(1), *unit, time_zone));
}

template Value call_date_trunc<kTimestamp>(const Call& call);
template Value call_date_trunc<kTimestampTz>(const Call& call);
template Value call_date_trunc<kInterval>(const Call& call);

}  // namespace redoguard::sql
