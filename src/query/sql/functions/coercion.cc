#include "query/sql/functions/coercion.h"

#include <algorithm>
#include <utility>

#include "query/sql/types/array.h"
#include "query/sql/types/column_codec.h"
#include "query/sql/types/datetime.h"
#include "query/sql/types/floating_point.h"
#include "query/sql/types/interval.h"
#include "query/sql/types/json.h"
#include "query/sql/types/numeric.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

constexpr int32_t kMaxParameterCount = 65535;

Value convert_to_string(TypeId source, Value value, const Call& call) {
  if (source == TypeId::kChar) return Value::make_bytes(trim_trailing_spaces(value.get_bytes()));
  if (source == TypeId::kBoolean) return Value::make_bytes(value.is_true() ? "true" : "false");
  return call.arena.copy_bytes(format_value(source, value, call.context.time_zone));
}

Value convert_number(TypeId source, TypeId target, Value value, Arena& arena) {
  if (is_float_type(source)) {
    if (is_float_type(target)) return make_float(target, get_float(value), arena);
    if (target == TypeId::kNumeric) return arena.copy_bytes(convert_float_to_numeric(value));
    return Value::make_integer(convert_float_to_integer(target, get_float(value)));
  }
  if (source == TypeId::kNumeric) return convert_numeric_to_float(target, value.get_bytes(), arena);
  const int64_t integer = value.get_integer();
  return make_float(
      target, target == TypeId::kReal ? static_cast<float>(integer) : static_cast<double>(integer), arena);
}

Value convert_time(TypeId source, TypeId target, Value value, const Call& call) {
  if (target == TypeId::kInterval) return call.arena.copy_bytes(encode_interval({value.get_integer()}));
  if (source != TypeId::kInterval && !is_finite_datetime(source, value.get_integer())) return {};
  int64_t time =
      source == TypeId::kInterval ? decode_interval(value.get_bytes()).microseconds : value.get_integer();
  if (source == TypeId::kTimestampTz)
    time = convert_datetime(source, TypeId::kTimestamp, time, call.context.time_zone);
  return Value::make_integer((time % kMicrosecondsPerDay + kMicrosecondsPerDay) % kMicrosecondsPerDay);
}

Value convert_value(TypeId source, TypeId target, Value value, const Call& call);

Value convert_json(TypeId source, TypeId target, Value value, const Call& call) {
  const ByteSpan json = value.get_bytes();
  if (is_json_type(target))
    return source == TypeId::kJsonb ? value : call.arena.copy_bytes(parse_jsonb(json));
  if (get_json_kind(json) != (target == TypeId::kBoolean ? JsonKind::kBoolean : JsonKind::kNumber))
    throw_error(sqlstate::kInvalidParameterValue, "cannot cast jsonb value {} to type {}",
                abbreviate_text(json), get_type_name(target));
  if (target == TypeId::kBoolean) return Value::make_boolean(json == "true");
  const Value number = call.arena.copy_bytes(parse_numeric(json));
  return target == TypeId::kNumeric ? number : convert_value(TypeId::kNumeric, target, number, call);
}

Value convert_value(TypeId source, TypeId target, Value value, const Call& call) {
  if (source == TypeId::kUnknown && is_string_type(target)) {
    check_value_size(value.get_size());
    return value;  // It is not loaded.
  }
  if (source == TypeId::kUnknown || (is_string_type(source) && !is_string_type(target))) {
    return parse_text_value(target, value.get_bytes(), call.context.time_zone, call.arena,
                            call.context.get_zone_resolver());
  }
  if (is_string_type(target)) return convert_to_string(source, value, call);
  if (is_array_type(target)) {
    return convert_elements(
        get_element_type(source), get_element_type(target), value, call.arena, [&](Value element) {
          return convert_value(get_element_type(source), get_element_type(target), element, call);
        });
  }
  if (is_json_type(source)) return convert_json(source, target, value, call);
  if (source == TypeId::kTime || target == TypeId::kTime) return convert_time(source, target, value, call);
  if (is_float_type(source) || is_float_type(target))
    return convert_number(source, target, value, call.arena);
  if (is_datetime_type(target)) {
    return Value::make_integer(convert_datetime(source, target, value.get_integer(), call.context.time_zone));
  }
  if (target == TypeId::kBoolean) return Value::make_boolean(value.get_integer() != 0);
  if (target == TypeId::kNumeric) return call.arena.copy_bytes(make_numeric(value.get_integer()));
  const int64_t integer =
      source == TypeId::kNumeric ? convert_numeric_to_integer(value.get_bytes()) : value.get_integer();
  if (!is_in_range(target, integer)) throw_out_of_range(target);
  return Value::make_integer(integer);
}

// The `integer` of the call is the target type.
Value call_cast(const Call& call) {
  if (call.context.literal_time_zone && call.expression.operand_type == TypeId::kUnknown) {
    ExecutionContext context = call.context;
    context.time_zone = *std::exchange(context.literal_time_zone, std::nullopt);
    return call_cast({call.expression, context, call.arena, call.arguments});
  }
  return convert_value(call.expression.operand_type, static_cast<TypeId>(call.expression.integer),
                       call.arguments[0], call);
}

// The `integer` of the call is the target type, and `bytes` is from EnumType::encode_values.
Value call_enum_input(const Call& call) {
  const auto target = static_cast<TypeId>(call.expression.integer);
  const auto parse_label = [&](TypeId type, Value text) {
    return parse_enum_value(type, call.expression.bytes, text.get_bytes(), call.arena);
  };
  if (!is_array_type(call.expression.operand_type)) return parse_label(target, call.arguments[0]);
  return convert_elements(TypeId::kText, TypeId::kEnum, call.arguments[0], call.arena,
                          [&](Value text) { return parse_label(TypeId::kEnum, text); });
}

// The `integer` of the call is the modifier, which gives the unit in INTERVAL '1' DAY.
Value call_interval_input(const Call& call) {
  return call.arena.copy_bytes(
      encode_interval(parse_interval(call.get_bytes(0), static_cast<int32_t>(call.expression.integer))));
}

// The `integer` of the call is the modifier.
template <CastContext kContext>
Value call_modifier(const Call& call) {
  const Type type{call.expression.operand_type, static_cast<int32_t>(call.expression.integer)};
  return apply_modifier(type, call.arguments[0], kContext, call.arena);
}

// As PostgreSQL classifies them: the text form of every datetime type depends on settings.
bool is_stable_cast(TypeId source, TypeId target) {
  const auto [lower, higher] = std::minmax({get_element_type(source), get_element_type(target)});
  return source != TypeId::kUnknown &&
         (higher == TypeId::kTimestampTz || lower == TypeId::kTimestampTz ||
          ((is_datetime_type(higher) || higher == TypeId::kEnum) && is_string_type(lower)));
}

bool keeps_representation(TypeId source, TypeId target) {
  if (is_array_type(source) && is_array_type(target))
    return keeps_representation(get_element_type(source), get_element_type(target));
  if (is_string_type(source)) return is_string_type(target) && source != TypeId::kChar;
  return is_integer_type(target) && source >= TypeId::kBoolean && source < target;
}

}  // namespace

bool are_in_same_category(TypeId left, TypeId right) {
  if (is_array_type(left) && is_array_type(right))
    return are_in_same_category(get_element_type(left), get_element_type(right));
  return left == right || (is_number_type(left) && is_number_type(right)) ||
         (is_string_type(left) && is_string_type(right)) ||
         (is_datetime_type(left) && is_datetime_type(right));
}

bool is_castable(TypeId source, TypeId target, CastContext context) {
  if (is_untyped(source)) return true;
  if (is_array_type(source) && is_array_type(target))
    return is_castable(get_element_type(source), get_element_type(target), context);
  if (are_in_same_category(source, target)) {
    return source <= target || is_string_type(source) || context >= CastContext::kAssignment;
  }
  if (is_string_type(target)) return context >= CastContext::kAssignment;
  if (source == TypeId::kTime && target == TypeId::kInterval) return true;
  if ((is_json_type(source) && is_json_type(target)) ||
      (target == TypeId::kTime && source >= TypeId::kTimestamp && source <= TypeId::kInterval)) {
    return context >= CastContext::kAssignment;
  }
  if (source == TypeId::kJsonb && (is_number_type(target) || target == TypeId::kBoolean))
    return context == CastContext::kExplicit;
  const bool is_boolean_cast =
      std::min(source, target) == TypeId::kBoolean && std::max(source, target) == TypeId::kInteger;
  return context == CastContext::kExplicit && (is_string_type(source) || is_boolean_cast);
}

std::optional<TypeId> select_common_type(std::span<const TypeId> types) {
  std::optional<TypeId> common;
  for (const TypeId type : types) {
    if (is_untyped(type)) continue;
    if (common && !are_in_same_category(*common, type)) return std::nullopt;
    // The string types convert implicitly in both directions, so the first one stays.
    if (!common || (type > *common && !is_string_type(get_element_type(type)))) common = type;
  }
  return common.value_or(TypeId::kText);
}

Value apply_modifier(Type type, Value value, CastContext context, Arena& arena) {
  if (type.modifier < 0 || get_element_type(type.id) == TypeId::kEnum) return value;
  if (is_array_type(type.id)) {
    type.id = get_element_type(type.id);
    return convert_elements(type.id, type.id, value, arena,
                            [&](Value element) { return apply_modifier(type, element, context, arena); });
  }
  if (type.id == TypeId::kInterval)
    return arena.copy_bytes(
        encode_interval(apply_interval_modifier(decode_interval(value.get_bytes()), type.modifier)));
  if (type.id == TypeId::kNumeric)
    return arena.copy_bytes(apply_numeric_modifier(value.get_bytes(), type.modifier));
  if (is_datetime_type(type.id) || type.id == TypeId::kTime)
    return Value::make_integer(round_timestamp(value.get_integer(), type.modifier));
  const int32_t length = type.modifier - kModifierOffset;
  // A varchar that fits is not loaded.
  const LazyBytes* lazy = value.find_lazy_bytes();
  const size_t max_character_count = lazy != nullptr ? lazy->value.character_count : value.get_size();
  if (type.id == TypeId::kVarchar && std::cmp_less_equal(max_character_count, length)) return value;
  const std::string_view prefix = get_character_prefix(value.get_bytes(), length);
  if (type.id == TypeId::kVarchar && prefix.size() == value.get_size()) return value;
  if (context != CastContext::kExplicit &&
      !trim_trailing_spaces(value.get_bytes().substr(prefix.size())).empty()) {
    throw_error(sqlstate::kStringDataRightTruncation, "value too long for type {}({})",
                get_type_name(type.id), length);
  }
  return type.id == TypeId::kChar ? pad_characters(prefix, type.modifier, arena) : Value::make_bytes(prefix);
}

bool is_literal_conversion(const Expression& expression) {
  return expression.function == call_interval_input ||
         ((expression.function == call_cast || expression.function == call_enum_input) &&
          expression.operand_type == TypeId::kUnknown);
}

Expression TypeCoercer::make_parameter(int32_t number) {
  if (number < 1 || number > kMaxParameterCount)
    throw_error(sqlstate::kUndefinedParameter, "there is no parameter ${}", number);
  if (number > std::ssize(parameter_types_)) parameter_types_.resize(number, TypeId::kUnspecified);
  const TypeId type = parameter_types_[number - 1];
  if (type == TypeId::kUnspecified) ++untyped_reference_count_;
  return make_reference(ExpressionKind::kSlot, {type}, number - 1);
}

Expression TypeCoercer::coerce_expression(Expression expression, Type target, CastContext context) {
  const TypeId source = expression.type.id;
  if (!is_castable(source, target.id, context)) {
    throw_error(sqlstate::kCannotCoerce, "cannot cast type {} to {}", get_type_name(source),
                get_type_name(target.id));
  }
  if (get_element_type(target.id) == TypeId::kEnum) return convert_to_enum(std::move(expression), target);
  if (source == TypeId::kUnknown && target.id == TypeId::kInterval && target.modifier >= 0) {
    expression = make_call(call_interval_input, {target.id}, make_list(std::move(expression)), source,
                           target.modifier);
  } else if (source != target.id) {
    expression = convert_type(std::move(expression), target.id);
  }
  if (target.modifier < 0 || target.modifier == expression.type.modifier) {
    if (context == CastContext::kExplicit) expression.type = target;
    return expression;
  }
  return make_call(context == CastContext::kExplicit ? call_modifier<CastContext::kExplicit>
                                                     : call_modifier<CastContext::kAssignment>,
                   target, make_list(std::move(expression)), target.id, target.modifier);
}

void TypeCoercer::add_enum_types(std::span<const EnumType> types) {
  for (const EnumType& type : types) {
    if (std::ranges::count(enum_types_, type.oid, &EnumType::oid) == 0) enum_types_.push_back(type);
  }
}

bool TypeCoercer::adopt_enum_type(Expression& operand, Type other_type, bool is_array) {
  if (get_element_type(other_type.id) != TypeId::kEnum) return true;
  if (is_untyped(operand.type.id))
    operand = convert_to_enum(
        std::move(operand), {is_array ? get_array_type(TypeId::kEnum) : TypeId::kEnum, other_type.modifier});
  return get_element_type(operand.type.id) != TypeId::kEnum || operand.type.modifier == other_type.modifier;
}

Expression TypeCoercer::convert_to_enum(Expression expression, Type target) {
  if (expression.type.id == target.id) {
    if (target.modifier < 0 || target == expression.type) return expression;
    throw_error(sqlstate::kCannotCoerce, "cannot cast between different enum types");
  }
  if (expression.kind == ExpressionKind::kNull) return make_constant(target, {});
  const auto type = std::ranges::find(enum_types_, static_cast<uint32_t>(target.modifier), &EnumType::oid);
  if (type == enum_types_.end()) throw_unsupported("a value of an enum type in this context");
  // A parameter is converted without the catalog, so it travels as its label.
  if (expression.type.id == TypeId::kUnspecified)
    expression = convert_type(std::move(expression), TypeId::kUnknown);
  if (expression.type.id == TypeId::kChar) expression = convert_type(std::move(expression), TypeId::kText);
  const TypeId source = expression.type.id;
  Expression call = make_call(call_enum_input, target, make_list(std::move(expression)), source,
                              static_cast<int64_t>(target.id));
  call.bytes = type->encode_values();
  return call;
}

Expression TypeCoercer::convert_type(Expression expression, TypeId target) {
  const TypeId source = expression.type.id;
  if (source == TypeId::kUnspecified) {
    TypeId& parameter_type = parameter_types_[expression.integer];
    if (parameter_type != TypeId::kUnspecified && parameter_type != target) {
      throw SqlError(sqlstate::kAmbiguousParameter,
                     fmt::format("inconsistent types deduced for parameter ${}", expression.integer + 1),
                     fmt::format("{} versus {}", get_type_name(parameter_type), get_type_name(target)));
    }
    parameter_type = target;
    --untyped_reference_count_;
  } else if (expression.kind != ExpressionKind::kNull && !keeps_representation(source, target)) {
    return mark_stable_if(is_stable_cast(source, target),
                          make_call(call_cast, {target}, make_list(std::move(expression)), source,
                                    static_cast<int64_t>(target)));
  }
  expression.type = {target};
  return expression;
}

std::vector<TypeId> TypeCoercer::get_parameter_types() const {
  for (size_t index = 0; index < parameter_types_.size(); ++index) {
    if (parameter_types_[index] != TypeId::kUnspecified) continue;
    throw_error(sqlstate::kIndeterminateDatatype, "could not determine data type of parameter ${}",
                index + 1);
  }
  if (untyped_reference_count_ > 0) {
    throw_error(sqlstate::kAmbiguousParameter,
                "could not determine data type of a parameter at its first use");
  }
  return parameter_types_;
}

}  // namespace redoguard::sql
