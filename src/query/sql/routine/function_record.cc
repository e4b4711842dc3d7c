#include "query/sql/routine/function_record.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <set>

#include "query/sql/catalog/system_functions.h"
#include "query/sql/functions/aggregates.h"
#include "query/sql/functions/function_registry.h"
#include "query/sql/parser/scanner.h"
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

std::optional<size_t> FunctionRecord::find_renumbered_parameter() const {
  const auto output = std::ranges::find(parameters, false, &FunctionParameter::is_input);
  if (language == "sql" || output == parameters.end()) return std::nullopt;
  size_t max_number = 0;
  for (const Token& token : scan_tokens(body)) {
    size_t number = 0;
    if (token.kind == TokenKind::kParameter && absl::SimpleAtoi(std::string(token.text.substr(1)), &number))
      max_number = std::max(max_number, number);
  }
  return std::cmp_greater(max_number, output - parameters.begin()) ? std::optional(max_number) : std::nullopt;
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
  // Releases before and after the renumbering have stored such a function alike.
  const std::optional<size_t> number =
      function.record.numbers_outputs.value ? std::nullopt : function.record.find_renumbered_parameter();
  if (number && *number <= function.record.list_inputs().size()) {
    function.routine.body = {
        .kind = StepKind::kRaise,
        .text =
            fmt::format("${} of function {} is another parameter than in release 0.7.0, which did not "
                        "number OUT parameters; replace the function, and use the names of its parameters",
                        *number, absl::StrReplaceAll(function.name, {{"%", "%%"}})),
        .error_code = std::string(sqlstate::kFeatureNotSupported)};
  }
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
