#include "query/sql/functions/operators.h"

#include <absl/strings/ascii.h>

#include <cmath>

#include "query/sql/functions/function_registry.h"
#include "query/sql/functions/interval_operators.h"
#include "query/sql/types/array.h"
#include "query/sql/types/datetime.h"
#include "query/sql/types/floating_point.h"
#include "query/sql/types/numeric.h"
#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

std::string describe_operator(std::string_view name, TypeId left, TypeId right) {
  return fmt::format("{} {} {}", get_type_name(left), name, get_type_name(right));
}

std::optional<int64_t> find_comparison(std::string_view name) {
  if (name == "=") return kEqual;
  if (name == "<>") return kLess | kGreater;
  if (name == "<") return kLess;
  if (name == "<=") return kLess | kEqual;
  if (name == ">") return kGreater;
  if (name == ">=") return kGreater | kEqual;
  return std::nullopt;
}

// In the arithmetic calls, `integer` is the operator's character.
Value call_integer_arithmetic(const Call& call) {
  const int64_t left = call.get_integer(0);
  const int64_t right = call.get_integer(1);
  const int64_t symbol = call.expression.integer;
  int64_t result = 0;
  bool has_overflow = false;
  if (symbol == '+') {
    has_overflow = __builtin_add_overflow(left, right, &result);
  } else if (symbol == '-') {
    has_overflow = __builtin_sub_overflow(left, right, &result);
  } else if (symbol == '*') {
    has_overflow = __builtin_mul_overflow(left, right, &result);
  } else if (right == 0) {
    throw_error(sqlstate::kDivisionByZero, "division by zero");
  } else if (right == -1) {
    // The division instruction traps on INT64_MIN / -1.
    has_overflow = symbol == '/' && __builtin_sub_overflow(0, left, &result);
  } else {
    result = symbol == '/' ? left / right : left % right;
  }
  if (has_overflow || !is_in_range(call.expression.operand_type, result))
    throw_out_of_range(call.expression.operand_type);
  return Value::make_integer(result);
}

Value call_numeric_arithmetic(const Call& call) {
  const int64_t symbol = call.expression.integer;
  const auto operation = symbol == '+'   ? add_numerics
                         : symbol == '-' ? subtract_numerics
                         : symbol == '*' ? multiply_numerics
                         : symbol == '/' ? divide_numerics
                                         : compute_numeric_remainder;
  // Multiplication and division take quadratic time.
  call.context.add_cost(call.arguments[0].get_size() * call.arguments[1].get_size() / 32);
  return call.arena.copy_bytes(operation(call.get_bytes(0), call.get_bytes(1)));
}

Value call_float_arithmetic(const Call& call) {
  const double left = get_float(call.arguments[0]);
  const double right = get_float(call.arguments[1]);
  const int64_t symbol = call.expression.integer;
  if (symbol == '/' && right == 0 && !std::isnan(left))
    throw_error(sqlstate::kDivisionByZero, "division by zero");
  const double result = symbol == '+'   ? left + right
                        : symbol == '-' ? left - right
                        : symbol == '*' ? left * right
                                        : left / right;
  const bool may_be_zero = symbol == '+' || symbol == '-' || left == 0 || right == 0 || std::isinf(right);
  return make_float(call.expression.operand_type,
                    check_float_result(result, std::isinf(left) || std::isinf(right), may_be_zero),
                    call.arena);
}

Value call_date_offset(const Call& call) {
  if (!is_finite_datetime(TypeId::kDate, call.get_integer(0))) return call.arguments[0];
  const int64_t day_count = call.expression.integer == '+' ? call.get_integer(1) : -call.get_integer(1);
  return Value::make_integer(check_datetime_range(TypeId::kDate, call.get_integer(0) + day_count));
}

Value call_date_difference(const Call& call) {
  if (!is_finite_datetime(TypeId::kDate, call.get_integer(0)) ||
      !is_finite_datetime(TypeId::kDate, call.get_integer(1))) {
    throw_error(sqlstate::kDatetimeFieldOverflow, "cannot subtract infinite dates");
  }
  return Value::make_integer(call.get_integer(0) - call.get_integer(1));
}

// The `integer` of the call is the target type.
Value call_datetime_widening(const Call& call) {
  const TypeId source = get_element_type(call.expression.operand_type);
  const TypeId target = get_element_type(static_cast<TypeId>(call.expression.integer));
  const auto widen_value = [&](Value value) {
    return Value::make_integer(widen_datetime(source, target, value.get_integer(), call.context.time_zone));
  };
  if (!is_array_type(call.expression.operand_type)) return widen_value(call.arguments[0]);
  return convert_elements(source, target, call.arguments[0], call.arena, widen_value);
}

Value call_concatenation(const Call& call) {
  return call.arena.copy_bytes(call.get_bytes(0), call.get_bytes(1));
}

Value call_like(const Call& call) {
  return Value::make_boolean(match_pattern(call.get_bytes(0), call.get_bytes(1), call.context.work_meter));
}

Value call_case_insensitive_like(const Call& call) {
  return Value::make_boolean(match_pattern(absl::AsciiStrToLower(std::string(call.get_bytes(0))),
                                           absl::AsciiStrToLower(std::string(call.get_bytes(1))),
                                           call.context.work_meter));
}

std::vector<Expression> coerce_operands(TypeCoercer& coercer, Expression left, Expression right, TypeId type,
                                        CastContext context = CastContext::kImplicit) {
  left = coercer.coerce_expression(std::move(left), {type}, context);
  return make_list(std::move(left), coercer.coerce_expression(std::move(right), {type}, context));
}

Expression make_registered_operator(TypeCoercer& coercer, std::string_view name, Expression left,
                                    Expression right) {
  std::vector<Expression> operands = make_list(std::move(left), std::move(right));
  if (std::optional<Expression> call = make_registered_call(coercer, name, operands)) return std::move(*call);
  if (!has_registered_function(name, 2)) throw_unsupported(fmt::format("the operator {}", name));
  throw_undefined_operator(name, operands[0].type.id, operands[1].type.id);
}

Expression make_arithmetic(TypeCoercer& coercer, std::string_view name, Expression left, Expression right) {
  const TypeId left_type = left.type.id;
  const TypeId right_type = right.type.id;
  // An untyped operand takes the type of the other one.
  const TypeId higher = std::max(left_type, right_type);
  const TypeId lower = is_untyped(std::min(left_type, right_type)) ? higher : std::min(left_type, right_type);
  const bool has_untyped_operand = is_untyped(left_type) || is_untyped(right_type);
  if (is_untyped(higher) || (has_untyped_operand && higher == TypeId::kDate && name == "+")) {
    throw_error(sqlstate::kAmbiguousFunction, "operator is not unique: {}",
                describe_operator(name, left_type, right_type));
  }
  if (is_number_type(lower) && is_float_type(higher) && name != "%") {
    const TypeId type = lower == TypeId::kReal ? higher : TypeId::kDouble;
    return make_call(call_float_arithmetic, {type},
                     coerce_operands(coercer, std::move(left), std::move(right), type), type, name[0]);
  }
  if (is_number_type(lower) && higher <= TypeId::kNumeric) {
    return make_call(higher == TypeId::kNumeric ? call_numeric_arithmetic : call_integer_arithmetic, {higher},
                     coerce_operands(coercer, std::move(left), std::move(right), higher), higher, name[0]);
  }
  if (higher == TypeId::kDate && lower == TypeId::kDate && name == "-") {
    return make_call(call_date_difference, {TypeId::kInteger},
                     coerce_operands(coercer, std::move(left), std::move(right), higher));
  }
  if (higher == TypeId::kDate && (lower == TypeId::kSmallint || lower == TypeId::kInteger) &&
      (name == "+" || (name == "-" && left_type == higher))) {
    if (left_type != higher) std::swap(left, right);
    return make_call(call_date_offset, {higher}, make_list(std::move(left), std::move(right)), higher,
                     name[0]);
  }
  if (left_type == TypeId::kTime || right_type == TypeId::kTime || left_type == TypeId::kJsonb)
    return make_registered_operator(coercer, name, std::move(left), std::move(right));
  if (std::optional<Expression> call = make_interval_operator(coercer, name[0], left, right))
    return std::move(*call);
  // PostgreSQL has such operators for other types, such as jsonb.
  if (has_untyped_operand) {
    throw_unsupported("the operator " + describe_operator(name, left_type, right_type));
  }
  throw_undefined_operator(name, left_type, right_type);
}

Expression make_concatenation(TypeCoercer& coercer, Expression left, Expression right) {
  if (is_array_type(left.type.id) || is_array_type(right.type.id) ||
      select_common_type(std::array{left.type.id, right.type.id}) == TypeId::kJsonb) {
    return make_registered_operator(coercer, "||", std::move(left), std::move(right));
  }
  const auto is_textual = [](TypeId type) { return is_untyped(type) || is_string_type(type); };
  const std::array types{left.type.id, right.type.id};
  const TypeId type = select_common_type(types) == TypeId::kBytea ? TypeId::kBytea : TypeId::kText;
  if (type == TypeId::kText && !is_textual(types[0]) && !is_textual(types[1]))
    throw_undefined_operator("||", types[0], types[1]);
  return make_call(
      call_concatenation, {type},
      coerce_operands(coercer, std::move(left), std::move(right), type, CastContext::kAssignment));
}

// `name` is ~~ for LIKE or ~~* for ILIKE.
Expression make_like(TypeCoercer& coercer, std::string_view name, Expression left, Expression right) {
  const std::optional<TypeId> type = select_common_type(std::array{left.type.id, right.type.id});
  if (type == TypeId::kBytea) throw_unsupported("LIKE on bytea");
  if (!type || !is_string_type(*type)) throw_undefined_operator(name, left.type.id, right.type.id);
  // The padding of a char value takes part in the match.
  if (left.type.id == TypeId::kChar) left.type = {TypeId::kText};
  return make_call(name == "~~" ? call_like : call_case_insensitive_like, kBooleanType,
                   coerce_operands(coercer, std::move(left), std::move(right), TypeId::kText));
}

}  // namespace

void throw_undefined_operator(std::string_view name, TypeId left, TypeId right) {
  throw_error(sqlstate::kUndefinedFunction, "operator does not exist: {}",
              describe_operator(name, left, right));
}

TypeId resolve_comparison_type(std::string_view name, TypeId left, TypeId right) {
  const std::optional<TypeId> type = select_common_type(std::array{left, right});
  if (!type || get_element_type(*type) == TypeId::kJson ||
      (is_array_type(std::min(left, right)) && left != right))
    throw_undefined_operator(name, left, right);
  if (*type == TypeId::kReal && is_number_type(std::min(left, right)) && left != right)
    return TypeId::kDouble;
  if (!is_string_type(*type)) return *type;
  // varchar has no operators of its own.
  const bool has_text = left == TypeId::kText || right == TypeId::kText;
  return std::max(left, right) == TypeId::kChar && !has_text ? TypeId::kChar : TypeId::kText;
}

Expression coerce_for_comparison(TypeCoercer& coercer, Expression operand, TypeId comparison_type) {
  const TypeId source = operand.type.id;
  if (!is_datetime_type(get_element_type(source)) || source == comparison_type) {
    return coercer.coerce_expression(std::move(operand), {comparison_type});
  }
  return mark_stable_if(get_element_type(comparison_type) == TypeId::kTimestampTz,
                        make_call(call_datetime_widening, {comparison_type}, make_list(std::move(operand)),
                                  source, static_cast<int64_t>(comparison_type)));
}

Expression make_negation(Expression operand) {
  return make_operation(ExpressionKind::kNot, kBooleanType, make_list(std::move(operand)));
}

Expression make_null_test(Expression operand) {
  return make_operation(ExpressionKind::kIsNull, kBooleanType, make_list(std::move(operand)));
}

Expression make_binary_operator(TypeCoercer& coercer, std::string_view name, Expression left,
                                Expression right) {
  if (const std::optional<int64_t> comparison = find_comparison(name)) {
    const TypeId type = resolve_comparison_type(name, left.type.id, right.type.id);
    if (!coercer.adopt_enum_type(left, right.type, is_array_type(type)) ||
        !coercer.adopt_enum_type(right, left.type, is_array_type(type)))
      throw_undefined_operator(name, left.type.id, right.type.id);
    left = coerce_for_comparison(coercer, std::move(left), type);
    right = coerce_for_comparison(coercer, std::move(right), type);
    return make_operation(ExpressionKind::kComparison, kBooleanType,
                          make_list(std::move(left), std::move(right)), type, *comparison);
  }
  if (name == "+" || name == "-" || name == "*" || name == "/" || name == "%") {
    return make_arithmetic(coercer, name, std::move(left), std::move(right));
  }
  if (name == "||") return make_concatenation(coercer, std::move(left), std::move(right));
  if (name == "~~" || name == "~~*") return make_like(coercer, name, std::move(left), std::move(right));
  if (name == "!~~" || name == "!~~*")
    return make_negation(make_like(coercer, name.substr(1), std::move(left), std::move(right)));
  if (name == "!~" || name == "!~*")
    return make_negation(
        make_registered_operator(coercer, name.substr(1), std::move(left), std::move(right)));
  return make_registered_operator(coercer, name, std::move(left), std::move(right));
}

Expression make_array_comparison(TypeCoercer& coercer, std::string_view name, bool is_all, Expression left,
                                 Expression array) {
  if (!is_array_type(array.type.id) && !is_untyped(array.type.id))
    throw_error(sqlstate::kWrongObjectType, "op ANY/ALL (array) requires array on right side");
  const std::optional<int64_t> comparison = find_comparison(name);
  if (!comparison) throw_unsupported(fmt::format("ANY or ALL with the operator {}", name));
  const TypeId type = resolve_comparison_type(name, left.type.id, get_element_type(array.type.id));
  if (is_array_type(type)) throw_multidimensional_array();
  if (!coercer.adopt_enum_type(left, array.type, false) || !coercer.adopt_enum_type(array, left.type, true))
    throw_undefined_operator(name, left.type.id, array.type.id);
  left = coerce_for_comparison(coercer, std::move(left), type);
  array = coerce_for_comparison(coercer, std::move(array), get_array_type(type));
  // ALL holds unless the opposite comparison holds for an element.
  Expression any =
      make_operation(ExpressionKind::kAny, kBooleanType, make_list(std::move(left), std::move(array)), type,
                     is_all ? *comparison ^ (kLess | kEqual | kGreater) : *comparison);
  return is_all ? make_negation(std::move(any)) : std::move(any);
}

Value call_negation(const Call& call) {
  const TypeId type = call.expression.operand_type;
  if (type == TypeId::kNumeric) return call.arena.copy_bytes(negate_numeric(call.get_bytes(0)));
  if (is_float_type(type)) return make_float(type, -get_float(call.arguments[0]), call.arena);
  if (call.get_integer(0) == INT64_MIN || !is_in_range(type, -call.get_integer(0))) throw_out_of_range(type);
  return Value::make_integer(-call.get_integer(0));
}

Expression make_prefix_operator(TypeCoercer& coercer, std::string_view name, Expression operand) {
  const TypeId type = operand.type.id;
  if (name != "-" && name != "+" && has_registered_function(name, 1)) {
    std::vector<Expression> operands = make_list(std::move(operand));
    if (std::optional<Expression> call = make_registered_call(coercer, name, operands))
      return std::move(*call);
    throw_error(sqlstate::kUndefinedFunction, "operator does not exist: {} {}", name, get_type_name(type));
  }
  if (is_untyped(type) && name == "-")
    throw_error(sqlstate::kAmbiguousFunction, "operator is not unique: - unknown");
  if (is_untyped(type) || (name != "-" && name != "+"))
    throw_unsupported(fmt::format("the operator {} {}", name, get_type_name(type)));
  if (type == TypeId::kInterval && name == "-")
    return make_call(call_interval_negation, {type}, make_list(std::move(operand)));
  if (!is_number_type(type))
    throw_error(sqlstate::kUndefinedFunction, "operator does not exist: {} {}", name, get_type_name(type));
  const ScalarFunction call_identity = [](const Call& call) { return call.arguments[0]; };
  return make_call(name == "-" ? call_negation : call_identity, {type}, make_list(std::move(operand)), type);
}

}  // namespace redoguard::sql
