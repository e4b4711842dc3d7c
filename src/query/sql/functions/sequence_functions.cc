#include "query/sql/functions/sequence_functions.h"

#include <algorithm>

#include "query/sql/functions/function_registry.h"
#include "query/sql/parser/parse_tree.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

SequenceSource& get_sequences(const Call& call) {
  if (call.context.sequences == nullptr) throw_unsupported("a sequence function in this statement");
  return *call.context.sequences;
}

// In these calls, `bytes` is the identifier of the sequence, and then its NamedSequence or its name.
uint64_t get_sequence_id(const Call& call) { return load_unaligned<uint64_t>(call.expression.bytes.data()); }
ByteSpan get_sequence_record(const Call& call) {
  return ByteSpan(call.expression.bytes).substr(sizeof(uint64_t));
}

Value call_nextval(const Call& call) {
  call.context.add_cost(WorkMeter::kRowCost);
  return Value::make_integer(
      get_sequences(call).take_next_value(get_sequence_id(call), get_sequence_record(call)));
}

Value call_currval(const Call& call) {
  std::optional<int64_t> value = get_sequences(call).find_current_value(get_sequence_id(call));
  if (!value && get_sequence_id(call) != 0) {
    // A restart does not change the current value of a session.
    if (const uint64_t id = decode_record<NamedSequence>(get_sequence_record(call)).definition.previous_id)
      value = get_sequences(call).find_current_value(id);
  }
  if (!value) {
    throw_error(sqlstate::kObjectNotInPrerequisiteState, "{} is not yet defined in this session",
                get_sequence_id(call) == 0 ? "lastval" : "currval of the sequence");
  }
  // The plan does not know the sequence of lastval, so it has no requirement for it.
  if (get_sequence_id(call) == 0) {
    if (call.context.external_evaluator == nullptr) throw_unsupported("lastval in this statement");
    call.context.external_evaluator->authorize_last_value();
  }
  return Value::make_integer(*value);
}

Value call_setval(const Call& call) {
  if (call.context.sequence_assignments == nullptr) throw_unsupported("setval outside a SELECT");
  std::vector<SequenceAssignment>& assignments = *call.context.sequence_assignments;
  const auto name = decode_record<QualifiedName>(get_sequence_record(call));
  std::erase_if(assignments, [&name](const SequenceAssignment& earlier) { return earlier.name == name; });
  assignments.push_back(
      {name, call.get_integer(0), call.arguments.size() == 1 || call.arguments[1].is_true()});
  return call.arguments[0];
}

ObjectResolver& get_objects(const TypeCoercer& coercer, std::string_view name) {
  if (coercer.objects == nullptr) throw_unsupported(fmt::format("{} in this statement", name));
  return *coercer.objects;
}

// nullopt for NULL.
std::optional<std::string> get_constant_text(std::string_view name, const Expression& argument) {
  const Expression& operand = is_literal_conversion(argument) ? argument.arguments[0] : argument;
  if (operand.kind == ExpressionKind::kNull) return std::nullopt;
  if (operand.kind != ExpressionKind::kBytesConstant ||
      !is_castable(argument.type.id, TypeId::kText, CastContext::kImplicit))
    throw_unsupported(fmt::format("{} with a name that is not a constant", name));
  return operand.bytes;
}

Expression make_text_constant(const std::optional<std::string>& text) {
  return make_constant({TypeId::kText}, text ? Value::make_bytes(*text) : Value());
}

Expression make_sequence_call(ScalarFunction function, uint64_t id, ByteSpan record,
                              std::vector<Expression> arguments = {}) {
  Expression call = mark_volatile(make_call(function, {TypeId::kBigint}, std::move(arguments)));
  call.bytes = Bytes(get_object_bytes(id)).append(record);
  return call;
}

Expression bind_sequence_function(TypeCoercer& coercer, std::string_view name,
                                  std::vector<Expression>& arguments) {
  const std::array kSetvalTypes{TypeId::kBigint, TypeId::kBoolean};
  bool is_match = name == "setval" ? arguments.size() == 2 || arguments.size() == 3 : arguments.size() == 1;
  for (size_t index = 1; is_match && index < arguments.size(); ++index)
    is_match = is_castable(arguments[index].type.id, kSetvalTypes.at(index - 1), CastContext::kImplicit);
  if (!is_match)
    throw_error(sqlstate::kUndefinedFunction, "function {} does not exist", describe_call(name, arguments));
  const std::optional<std::string> text = get_constant_text(name, arguments[0]);
  if (!text) return make_constant({TypeId::kBigint}, {});
  const std::optional<CatalogObject> object =
      get_objects(coercer, name).find_object(ObjectKind::kSequence, parse_qualified_name(*text));
  if (!object) throw_error(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", *text);
  if (object->name.kind != ObjectKind::kSequence)
    throw_error(sqlstate::kWrongObjectType, "\"{}\" is not a sequence", *text);
  if (coercer.report_object_use) {
    coercer.report_object_use({SecurableKind::kSequence, object->name.name},
                              name == "setval"    ? privilege::kUpdate
                              : name == "nextval" ? privilege::kUsage | privilege::kUpdate
                                                  : privilege::kUsage | privilege::kSelect);
  }
  const NamedSequence sequence{decode_record<SequenceDefinition>(object->definition), object->name.name};
  const uint64_t id = sequence.definition.id;
  (name == "setval" ? coercer.assigns_sequences : coercer.reads_sequences) = true;
  if (coercer.assigns_sequences && coercer.reads_sequences)
    throw_unsupported("setval together with nextval or currval");
  if (name != "setval")
    return make_sequence_call(name == "nextval" ? call_nextval : call_currval, id, encode_record(sequence));
  arguments.erase(arguments.begin());
  for (size_t index = 0; index < arguments.size(); ++index)
    arguments[index] = coercer.coerce_expression(std::move(arguments[index]), {kSetvalTypes.at(index)});
  return make_sequence_call(call_setval, id, encode_record(object->name.name), std::move(arguments));
}

}  // namespace

std::optional<Expression> make_object_function_call(TypeCoercer& coercer, std::string_view name,
                                                    std::vector<Expression>& arguments) {
  if (takes_sequence_name(name)) return bind_sequence_function(coercer, name, arguments);
  if (name == "lastval" && arguments.empty()) return make_sequence_call(call_currval, 0, {});
  if (name == "current_schema" && arguments.empty()) {
    const std::vector<std::string> schemas = get_objects(coercer, name).list_current_schemas();
    return make_text_constant(schemas.empty() ? std::nullopt : std::optional(schemas[0]));
  }
  if (name != "pg_get_serial_sequence" || arguments.size() != 2) return std::nullopt;
  const std::optional<std::string> table = get_constant_text(name, arguments[0]);
  const std::optional<std::string> column = get_constant_text(name, arguments[1]);
  const std::optional<QualifiedName> sequence =
      table && column ? get_objects(coercer, name).find_owned_sequence(parse_qualified_name(*table), *column)
                      : std::nullopt;
  return make_text_constant(sequence ? std::optional(format_qualified_name(*sequence)) : std::nullopt);
}

void SequenceUses::add_expression(const Expression& expression) {
  if (expression.function == call_nextval || expression.function == call_currval)
    (expression.function == call_nextval ? taken_ids : read_ids)
        .insert(load_unaligned<uint64_t>(expression.bytes.data()));
  for (const Expression& argument : expression.arguments) add_expression(argument);
}

bool SequenceUses::reads_values_of(const SequenceUses& other) const {
  return std::ranges::any_of(other.taken_ids,
                             [this](uint64_t id) { return read_ids.contains(id) || read_ids.contains(0); });
}

bool is_sequence_call(const Expression& expression) {
  return expression.function == call_nextval || expression.function == call_currval ||
         expression.function == call_setval;
}

}  // namespace redoguard::sql
