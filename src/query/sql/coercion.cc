#include "query/sql/coercion.h"

#include <utility>

#include "query/sql/array.h"
#include "query/sql/column_codec.h"
#include "query/sql/datetime.h"
#include "query/sql/interval.h"
#include "query/sql/numeric.h"
#include "query/sql/text.h"
#include "query/sql/value_codec.h"

namespace redoguard::sql {
namespace {

constexpr int32_t kMaxParameterCount = 65535;

bool are_in_same_category(TypeId left, TypeId right) {
  if (is_array_type(left) && is_array_type(right))
    return are_in_same_category(get_element_type(left), get_element_type(right));
  return left == right || (is_number_type(left) && is_number_type(right)) ||
         (is_string_type(left) && is_string_type(right)) ||
         (is_datetime_type(left) && is_datetime_type(right));
}

Value convert_to_string(TypeId source, Value value, const Call& call) {
  if (source == TypeId::kChar) return Value::make_bytes(trim_trailing_spaces(value.get_bytes()));
  if (source == TypeId::kBoolean) return Value::make_bytes(value.is_true() ? "true" : "false");
  return call.arena.copy_bytes(format_value(source, value, call.context.time_zone));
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
         (higher == TypeId::kTimestampTz || (is_datetime_type(higher) && is_string_type(lower)));
}

bool keeps_representation(TypeId source, TypeId target) {
  if (is_array_type(source) && is_array_type(target))
    return keeps_representation(get_element_type(source), get_element_type(target));
  if (is_string_type(source)) return is_string_type(target) && source != TypeId::kChar;
  return is_integer_type(target) && source >= TypeId::kBoolean && source < target;
}

}  // namespace

bool is_castable(TypeId source, TypeId target, CastContext context) {
  if (is_untyped(source)) return true;
  if (is_array_type(source) && is_array_type(target))
    return is_castable(get_element_type(source), get_element_type(target), context);
  if (are_in_same_category(source, target)) {
    return source <= target || is_string_type(source) || context >= CastContext::kAssignment;
  }
  if (is_string_type(target)) return context >= CastContext::kAssignment;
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
  if (type.modifier < 0) return value;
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
  if (is_datetime_type(type.id))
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
         (expression.function == call_cast && expression.operand_type == TypeId::kUnknown);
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
