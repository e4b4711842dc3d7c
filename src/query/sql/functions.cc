#include "query/sql/functions.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "query/sql/datetime.h"
#include "query/sql/interval_operators.h"
#include "query/sql/numeric.h"
#include "query/sql/operators.h"
#include "query/sql/text.h"

namespace redoguard::sql {
namespace {

using enum TypeId;

Value make_size(size_t size) { return Value::make_integer(static_cast<int64_t>(size)); }

Value call_now(const Call& call) {
  return Value::make_integer(convert_wall_time(call.context.transaction_time));
}

// The `integer` of the call is from number_random_calls.
Value call_random_uuid(const Call& call) {
  if (call.context.random == nullptr) throw_unsupported("gen_random_uuid() in this statement");
  Bytes uuid(get_object_bytes(call.context.random->generate_block(call.expression.integer)));
  uuid[6] = static_cast<char>((uuid[6] & 0x0F) | 0x40);  // Version 4.
  uuid[8] = static_cast<char>((uuid[8] & 0x3F) | 0x80);  // The variant of RFC 4122.
  call.context.add_cost(8 * WorkMeter::kRowCost);
  return call.arena.copy_bytes(uuid);
}

Value call_version(const Call& /*call*/) {
  return Value::make_bytes("PostgreSQL 15.0 (RedoGuard " REDOGUARD_VERSION ")");
}
Value call_current_schema(const Call& /*call*/) { return Value::make_bytes("public"); }
// Connection pools call it. No session has an advisory lock.
Value call_advisory_unlock_all(const Call& /*call*/) { return Value::make_bytes(""); }
Value call_character_length(const Call& call) { return make_size(count_characters(call.get_bytes(0))); }
Value call_octet_length(const Call& call) { return make_size(call.arguments[0].get_size()); }
Value call_lower(const Call& call) {
  return call.arena.copy_bytes(absl::AsciiStrToLower(std::string(call.get_bytes(0))));
}
Value call_upper(const Call& call) {
  return call.arena.copy_bytes(absl::AsciiStrToUpper(std::string(call.get_bytes(0))));
}

Value call_repeat(const Call& call) {
  const ByteSpan text = call.get_bytes(0);
  const size_t size = text.size() * std::max<int64_t>(call.get_integer(1), 0);
  char* data = call.arena.allocate_bytes(size);
  for (size_t offset = 0; offset < size; offset += text.size()) text.copy(data + offset, text.size());
  return Value::make_bytes({data, size});
}

Value call_substring(const Call& call) {
  std::string_view text = call.get_bytes(0);
  const int64_t start = call.get_integer(1) - 1;
  if (call.expression.arguments.size() == 3) {
    if (call.get_integer(2) < 0)
      throw_error(sqlstate::kSubstringError, "negative substring length not allowed");
    text = get_character_prefix(text, std::max<int64_t>(start + call.get_integer(2), 0));
  }
  return Value::make_bytes(text.substr(get_character_prefix(text, std::max<int64_t>(start, 0)).size()));
}

Value call_absolute_value(const Call& call) {
  const bool is_negative = call.expression.operand_type == kNumeric ? is_negative_numeric(call.get_bytes(0))
                                                                    : call.get_integer(0) < 0;
  return is_negative ? call_negation(call) : call.arguments[0];
}

template <Rounding kRounding>
Value call_round(const Call& call) {
  const int64_t scale = call.expression.arguments.size() == 2 ? call.get_integer(1) : 0;
  return call.arena.copy_bytes(round_numeric(call.get_bytes(0), scale, kRounding));
}

SessionFunctions& get_session(const Call& call) {
  if (call.context.session == nullptr) throw_unsupported("a session function in a transaction that writes");
  return *call.context.session;
}

Value call_is_in_recovery(const Call& call) {
  return Value::make_boolean(get_session(call).is_in_recovery());
}
Value call_current_scn(const Call& call) { return make_size(get_session(call).get_current_scn().value); }
Value call_backend_pid(const Call& call) { return make_size(get_session(call).get_process_id()); }
Value call_current_user(const Call& call) { return call.arena.copy_bytes(get_session(call).get_user_name()); }
Value call_current_database(const Call& call) {
  return call.arena.copy_bytes(get_session(call).get_database_name());
}
Value call_current_setting(const Call& call) {
  return call.arena.copy_bytes(
      get_session(call).get_setting(absl::AsciiStrToLower(std::string(call.get_bytes(0)))));
}
// Replaces a NULL argument of set_config. No text contains a zero byte.
constexpr ByteSpan kResetMarker("\0", 1);

Value call_set_config(const Call& call) {
  const auto value = call.get_bytes(1) == kResetMarker ? std::nullopt : std::optional(call.get_bytes(1));
  get_session(call).change_setting(absl::AsciiStrToLower(std::string(call.get_bytes(0))), value,
                                   call.arguments[2].is_true());
  return call_current_setting(call);
}

Value call_last_commit_scn(const Call& call) {
  const std::optional<Scn> scn = get_session(call).get_last_commit_scn();
  return scn ? make_size(scn->value) : Value();
}

Value call_wait_for_scn(const Call& call) {
  if (call.get_integer(0) < 0) {
    throw_error(sqlstate::kInvalidParameterValue, "wait_for_scn: scn={} must not be negative",
                call.get_integer(0));
  }
  return make_size(get_session(call).wait_for_scn(Scn{static_cast<uint64_t>(call.get_integer(0))}).value);
}

enum class Rule : uint8_t {
  kNone,
  // The first argument must have exactly this type: PostgreSQL would otherwise choose another overload, such
  // as one for double precision.
  kExactFirstArgument,
  kExactSecondArgument,
  kTypedSecondArgument,
  kNeedsSession,
};

struct Signature {
  std::string_view name;
  ScalarFunction function;
  TypeId result;
  std::array<TypeId, Call::kMaxArgumentCount> parameters{};  // Unused entries are kUnspecified.
  Rule rule = Rule::kNone;
};

// The first matching overload is used.
constexpr auto kSignatures = std::to_array<Signature>({
    {"now", call_now, kTimestampTz},
    {"transaction_timestamp", call_now, kTimestampTz},
    {"date_trunc", call_date_trunc<kTimestamp>, kTimestamp, {kText, kTimestamp}, Rule::kExactSecondArgument},
    {"date_trunc", call_date_trunc<kTimestampTz>, kTimestampTz, {kText, kTimestampTz}},
    {"date_trunc", call_date_trunc<kTimestampTz>, kTimestampTz, {kText, kTimestampTz, kText}},
    {"date_trunc", call_date_trunc<kInterval>, kInterval, {kText, kInterval}},
    {"gen_random_uuid", call_random_uuid, kUuid},
    {"version", call_version, kText},
    {"current_schema", call_current_schema, kText},
    {"pg_advisory_unlock_all", call_advisory_unlock_all, kText},
    {"length", call_character_length, kInteger, {kText}},
    {"length", call_octet_length, kInteger, {kBytea}},
    {"char_length", call_character_length, kInteger, {kText}},
    {"character_length", call_character_length, kInteger, {kText}},
    {"octet_length", call_octet_length, kInteger, {kChar}, Rule::kExactFirstArgument},
    {"octet_length", call_octet_length, kInteger, {kText}},
    {"octet_length", call_octet_length, kInteger, {kBytea}},
    {"lower", call_lower, kText, {kText}},
    {"upper", call_upper, kText, {kText}},
    {"repeat", call_repeat, kText, {kText, kInteger}},
    {"substr", call_substring, kText, {kText, kInteger}},
    {"substr", call_substring, kText, {kText, kInteger, kInteger}},
    {"substring", call_substring, kText, {kText, kInteger}, Rule::kTypedSecondArgument},
    {"substring", call_substring, kText, {kText, kInteger, kInteger}, Rule::kTypedSecondArgument},
    {"abs", call_absolute_value, kSmallint, {kSmallint}, Rule::kExactFirstArgument},
    {"abs", call_absolute_value, kInteger, {kInteger}, Rule::kExactFirstArgument},
    {"abs", call_absolute_value, kBigint, {kBigint}, Rule::kExactFirstArgument},
    {"abs", call_absolute_value, kNumeric, {kNumeric}, Rule::kExactFirstArgument},
    {"round", call_round<Rounding::kHalfAwayFromZero>, kNumeric, {kNumeric}, Rule::kExactFirstArgument},
    {"round", call_round<Rounding::kHalfAwayFromZero>, kNumeric, {kNumeric, kInteger}},
    {"trunc", call_round<Rounding::kTowardZero>, kNumeric, {kNumeric}, Rule::kExactFirstArgument},
    {"trunc", call_round<Rounding::kTowardZero>, kNumeric, {kNumeric, kInteger}},
    {"floor", call_round<Rounding::kFloor>, kNumeric, {kNumeric}, Rule::kExactFirstArgument},
    {"ceil", call_round<Rounding::kCeiling>, kNumeric, {kNumeric}, Rule::kExactFirstArgument},
    {"ceiling", call_round<Rounding::kCeiling>, kNumeric, {kNumeric}, Rule::kExactFirstArgument},
    {"pg_is_in_recovery", call_is_in_recovery, kBoolean, {}, Rule::kNeedsSession},
    {"pg_backend_pid", call_backend_pid, kInteger, {}, Rule::kNeedsSession},
    {"current_scn", call_current_scn, kBigint, {}, Rule::kNeedsSession},
    {"last_commit_scn", call_last_commit_scn, kBigint, {}, Rule::kNeedsSession},
    {"wait_for_scn", call_wait_for_scn, kBigint, {kBigint}, Rule::kNeedsSession},
    {"current_user", call_current_user, kText, {}, Rule::kNeedsSession},
    {"current_database", call_current_database, kText, {}, Rule::kNeedsSession},
    {"current_setting", call_current_setting, kText, {kText}, Rule::kNeedsSession},
    {"set_config", call_set_config, kText, {kText, kText, kBoolean}, Rule::kNeedsSession},
});

void replace_null(Expression& argument, Value replacement) {
  const Type type = argument.type;
  argument = make_operation(ExpressionKind::kCoalesce, type,
                            make_list(std::move(argument), make_constant(type, replacement)));
}

bool matches_signature(const Signature& signature, const std::vector<Expression>& arguments) {
  if (std::ssize(arguments) !=
      std::ranges::find(signature.parameters, kUnspecified) - signature.parameters.begin())
    return false;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const TypeId type = arguments[index].type.id;
    const bool must_be_exact =
        (index == 0 && signature.rule == Rule::kExactFirstArgument) ||
        (index == 1 && signature.rule == Rule::kExactSecondArgument) ||
        (index == 1 && signature.rule == Rule::kTypedSecondArgument && is_untyped(type));
    if (must_be_exact ? type != signature.parameters[index]
                      : !is_castable(type, signature.parameters[index], CastContext::kImplicit)) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool is_session_function(std::string_view name) {
  const auto* signature = std::ranges::find(kSignatures, name, &Signature::name);
  return signature != kSignatures.end() && signature->rule == Rule::kNeedsSession;
}

Expression make_function_call(TypeCoercer& coercer, std::string_view name,
                              std::vector<Expression> arguments) {
  if (name == "date_trunc" && arguments.size() == 2 && is_untyped(arguments[1].type.id))
    throw_error(sqlstate::kAmbiguousFunction, "function date_trunc({}, unknown) is not unique",
                get_type_name(arguments[0].type.id));
  for (const Signature& signature : kSignatures) {
    if (signature.name != name || !matches_signature(signature, arguments)) continue;
    for (size_t index = 0; index < arguments.size(); ++index) {
      arguments[index] =
          coercer.coerce_expression(std::move(arguments[index]), {signature.parameters[index]});
    }
    if (signature.function == call_set_config) {
      replace_null(arguments[1], Value::make_bytes(kResetMarker));
      replace_null(arguments[2], Value::make_boolean(false));
    }
    const bool is_volatile = signature.function == call_random_uuid;
    Expression call =
        make_call(signature.function, {signature.result}, std::move(arguments), signature.parameters[0]);
    call.is_invariant &= !is_volatile;
    const bool is_stable = is_volatile || signature.function == call_now ||
                           signature.function == call_current_setting ||
                           signature.function == call_set_config;
    return mark_stable_if(is_stable, std::move(call));
  }
  std::vector<std::string_view> type_names;
  type_names.reserve(arguments.size());
  for (const Expression& argument : arguments) type_names.push_back(get_type_name(argument.type.id));
  throw_unsupported(fmt::format("the function {}({})", name, fmt::join(type_names, ", ")));
}

bool has_random_call(const Expression& expression) {
  return expression.function == call_random_uuid ||
         std::ranges::any_of(expression.arguments, has_random_call);
}

void number_random_calls(Expression& expression, uint32_t& call_count) {
  if (expression.function == call_random_uuid) expression.integer = call_count++;
  for (Expression& argument : expression.arguments) number_random_calls(argument, call_count);
}

std::optional<AggregateFunction> find_aggregate_function(std::string_view name) {
  if (name == "count") return AggregateFunction::kCount;
  if (name == "sum") return AggregateFunction::kSum;
  if (name == "avg") return AggregateFunction::kAverage;
  if (name == "min") return AggregateFunction::kMinimum;
  if (name == "max") return AggregateFunction::kMaximum;
  return std::nullopt;
}

Expression make_aggregate_call(TypeCoercer& coercer, std::string_view name, Expression argument) {
  const AggregateFunction function = *find_aggregate_function(name);
  TypeId operand_type = argument.type.id;
  TypeId result_type = kBigint;
  bool is_defined = true;
  if (function == AggregateFunction::kSum || function == AggregateFunction::kAverage) {
    if (is_untyped(operand_type))
      throw_error(sqlstate::kAmbiguousFunction, "function {}(unknown) is not unique", name);
    is_defined = is_number_type(operand_type) || operand_type == kInterval;
    if (function == AggregateFunction::kAverage || operand_type >= kBigint) result_type = kNumeric;
    if (operand_type == kInterval) result_type = kInterval;
  } else if (function != AggregateFunction::kCount) {
    is_defined = operand_type != kBoolean && operand_type != kBytea && operand_type != kUuid;
    result_type = operand_type = resolve_comparison_type("<", operand_type, operand_type);
    argument = coercer.coerce_expression(std::move(argument), {operand_type});
  }
  if (!is_defined)
    throw_error(sqlstate::kUndefinedFunction, "function {}({}) does not exist", name,
                get_type_name(operand_type));
  return make_operation(ExpressionKind::kAggregate, {result_type}, make_list(std::move(argument)),
                        operand_type, static_cast<int64_t>(function));
}

}  // namespace redoguard::sql
