#include "query/sql/routine/function_record.h"

#include <algorithm>
#include <set>

#include "query/sql/catalog/system_functions.h"
#include "query/sql/functions/aggregates.h"
#include "query/sql/functions/function_registry.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

// The built-in functions that the binder handles itself.
constexpr auto kSpecialFunctions = std::to_array<std::string_view>(
    {"nextval", "currval", "lastval", "setval", "current_schema", "current_schemas", "unnest",
     "generate_series", "generate_subscripts", "array_lower", "array_upper", "row_to_json"});

}  // namespace

std::vector<const FunctionParameter*> FunctionRecord::list_inputs() const {
  std::vector<const FunctionParameter*> inputs;
  for (const FunctionParameter& parameter : parameters) {
    if (parameter.is_input) inputs.push_back(&parameter);
  }
  return inputs;
}

RoutineSignature FunctionRecord::make_signature(const std::string& name) const {
  RoutineSignature signature{.name = name,
                             .returns_set = returns_set,
                             .returns_void = results.empty() && !is_trigger,
                             .is_trigger = is_trigger};
  for (const FunctionParameter& parameter : parameters) {
    if (parameter.is_input || language != "sql")
      signature.input_indexes.push_back(signature.parameter_names.size());
    signature.parameter_names.push_back(parameter.is_input || language != "sql" ? parameter.name : "");
    signature.has_output_parameters |= parameter.is_output;
  }
  return signature;
}

std::vector<FunctionRecord> decode_overloads(const CatalogObject& object) {
  add_current_cost(object.definition.size());
  return decode_record<std::vector<FunctionRecord>>(object.definition);
}

FunctionRecord get_trigger_function(ObjectResolver& objects, const QualifiedName& name) {
  const std::optional<CatalogObject> object = objects.find_object(ObjectKind::kFunction, name);
  if (!object) throw_error(sqlstate::kUndefinedObject, "the trigger function {} does not exist", name.name);
  return std::move(decode_overloads(*object).front());
}

bool may_be_stored_function(const PgQuery__FuncCall& call) {
  const std::string_view name = get_string(*call.funcname[call.n_funcname - 1]);
  if (call.over != nullptr || call.n_funcname > 2) return false;
  if (call.n_funcname == 2) {
    const std::string_view schema = get_string(*call.funcname[0]);
    if (schema != kPublicSchema) return schema != "pg_catalog" && schema != "information_schema";
  }
  return !name.starts_with("pg_") && !name.starts_with("_pg_") &&
         std::ranges::count(kSpecialFunctions, name) == 0 && !has_registered_function(name, call.n_args) &&
         !find_aggregate_function(name) && find_system_function(name, call.n_args) == nullptr &&
         !find_type_by_internal_name(name);
}

StoredFunction compile_function(std::string name, FunctionRecord record,
                                std::string_view search_path_prefix) {
  StoredFunction function{std::move(name), std::move(record)};
  function.routine = parse_routine(function.record.body, function.record.language,
                                   function.record.make_signature(function.name));
  function.search_path_prefix = function.record.search_path_prefix.value_or(std::string(search_path_prefix));
  function.id =
      std::hash<Bytes>()(encode_record(function.record) + function.name + function.search_path_prefix);
  return function;
}

CallEffect compute_call_effect(const Routine& routine, ObjectResolver& objects) {
  CallEffect effect = routine.effect;
  std::set<std::string> visited_keys;
  for (std::vector<QualifiedName> names = routine.called_functions; !names.empty();) {
    const QualifiedName name = std::move(names.back());
    names.pop_back();
    if (!visited_keys.insert(name.get_key()).second) continue;
    const std::optional<CatalogObject> object = objects.find_object(ObjectKind::kFunction, name);
    // The search path of the calling function may still find it.
    if (!object) effect = std::max(effect, CallEffect::kWrites);
    for (const FunctionRecord& record : object ? decode_overloads(*object) : std::vector<FunctionRecord>()) {
      const Routine callee = parse_routine(record.body, record.language, record.make_signature(name.name));
      effect = std::max(effect, callee.effect);
      names.insert(names.end(), callee.called_functions.begin(), callee.called_functions.end());
    }
  }
  return effect;
}

}  // namespace redoguard::sql
