#include "query/sql/catalog/pg_routines.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include "query/sql/access/access_catalog.h"
#include "query/sql/access/access_list.h"
#include "query/sql/routine/function_statements.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

constexpr int64_t kSqlLanguageOid = 14;
constexpr int64_t kPlpgsqlLanguageOid = 13'577;
constexpr int64_t kRecordTypeOid = 2249;
constexpr int64_t kVoidTypeOid = 2278;
constexpr int64_t kTriggerTypeOid = 2279;

struct Overload {
  const NamedObject* object = nullptr;
  FunctionRecord record;
};

std::optional<Overload> find_overload_by_oid(SystemSchema& schema, int64_t oid) {
  for (const NamedObject& object : schema.get_named_objects()) {
    if (object.name.kind != ObjectKind::kFunction) continue;
    add_current_cost(object.definition.size());
    for (FunctionRecord& record : decode_overloads(object)) {
      if (schema.get_function_oid(object.name.name, record) == oid)
        return Overload{&object, std::move(record)};
    }
  }
  return std::nullopt;
}

int64_t get_parameter_type_oid(SystemSchema& schema, const FunctionParameter& parameter) {
  const NamedObject* type =
      parameter.user_type ? schema.find_named_object({ObjectKind::kDomain, *parameter.user_type}) : nullptr;
  return type != nullptr && type->name.kind == ObjectKind::kDomain
             ? type->oid
             : get_described_type_oid(parameter.get_type());
}

std::string format_parameter_type(SystemExecution& execution, const FunctionParameter& parameter) {
  const Value oid = Value::make_integer(get_parameter_type_oid(execution.schema, parameter));
  return std::string(find_system_function("regtypeout", 1)->function(execution, {&oid, 1}).get_bytes());
}

bool has_output_parameter(const FunctionRecord& record) {
  return std::ranges::any_of(record.parameters, &FunctionParameter::is_output);
}

// RETURNS TABLE is stored like a set with OUT parameters after all others.
bool returns_table(const FunctionRecord& record) {
  return record.returns_set && has_output_parameter(record) &&
         std::ranges::is_partitioned(record.parameters, &FunctionParameter::is_input) &&
         std::ranges::all_of(record.results, [](const FunctionParameter& result) {
           return !result.is_input && !result.name.empty();
         });
}

std::string format_function_arguments(SystemExecution& execution, const FunctionRecord& record,
                                      bool includes_defaults) {
  std::vector<std::string> texts;
  const bool omits_outputs = returns_table(record);
  for (const FunctionParameter& parameter : record.parameters) {
    if (omits_outputs && parameter.is_output) continue;
    std::string& text = texts.emplace_back(!parameter.is_output ? ""
                                           : parameter.is_input ? "INOUT "
                                                                : "OUT ");
    if (!parameter.name.empty()) text += format_identifier(parameter.name) + ' ';
    text += format_parameter_type(execution, parameter);
    if (includes_defaults && !parameter.default_text.empty())
      text += " DEFAULT " + spell_out_positions(record, parameter.default_text);
  }
  return absl::StrJoin(texts, ", ");
}

// The table whose row type the function returns, or nullptr.
const SystemTable* find_result_table(SystemSchema& schema, const Overload& overload) {
  for (const ObjectName& dependency : overload.record.dependencies) {
    if (dependency.kind == ObjectKind::kTable && returns_row_of(overload.record, dependency))
      return schema.find_table(dependency.name.get_key());
  }
  return nullptr;
}

std::string format_function_result(SystemExecution& execution, const Overload& overload) {
  const FunctionRecord& record = overload.record;
  if (record.is_trigger) return "trigger";
  if (returns_table(record)) {
    std::vector<std::string> columns;
    columns.reserve(record.results.size());
    for (const FunctionParameter& result : record.results)
      columns.push_back(format_identifier(result.name) + ' ' + format_parameter_type(execution, result));
    return fmt::format("TABLE({})", fmt::join(columns, ", "));
  }
  const std::string prefix = record.returns_set ? "SETOF " : "";
  if (const SystemTable* table = find_result_table(execution.schema, overload))
    return prefix +
           format_visible_name({table->schema, table->get_local_name()}, execution.get_search_path());
  if (record.results.size() == 1) return prefix + format_parameter_type(execution, record.results[0]);
  return prefix + (record.results.empty() ? "void" : "record");
}

std::vector<std::string> list_function_schemas(const FunctionRecord& record) {
  std::vector<std::string> schemas = get_search_path(record.search_path_prefix.value_or("")).schemas;
  if (schemas.empty()) schemas.emplace_back(kCatalogNamespace.name);
  std::ranges::transform(schemas, schemas.begin(), format_identifier);
  return schemas;
}

std::string format_function_definition(SystemExecution& execution, const Overload& overload) {
  const FunctionRecord& record = overload.record;
  const QualifiedName& name = overload.object->name.name;
  std::string text = fmt::format("CREATE OR REPLACE FUNCTION {}.{}({})\n RETURNS {}\n LANGUAGE {}\n",
                                 format_identifier(name.schema), format_identifier(name.name),
                                 format_function_arguments(execution, record, true),
                                 format_function_result(execution, overload), record.language);
  const std::string options =
      fmt::format("{}{}{}",
                  record.is_volatile          ? ""
                  : record.is_immutable.value ? " IMMUTABLE"
                                              : " STABLE",
                  record.is_strict ? " STRICT" : "", record.definer_id ? " SECURITY DEFINER" : "");
  if (!options.empty()) text += options + '\n';
  if (record.search_path_prefix)
    text += fmt::format(" SET search_path TO {}\n", fmt::join(list_function_schemas(record), ", "));
  std::string delimiter = "$function";
  while (record.body.find(delimiter) != std::string::npos) delimiter += 'x';
  return fmt::format("{0}AS {1}${2}{1}$\n", text, delimiter, spell_out_positions(record, record.body));
}

void describe_function_parameters(SystemRowWriter& writer, const FunctionRecord& record) {
  std::vector<int64_t> input_oids;
  std::vector<int64_t> all_oids;
  std::vector<std::string> modes;
  std::vector<std::string> names;
  size_t default_count = 0;
  const char* output_mode = returns_table(record) ? "t" : "o";
  for (const FunctionParameter& parameter : record.parameters) {
    all_oids.push_back(get_parameter_type_oid(writer.execution.schema, parameter));
    if (parameter.is_input) input_oids.push_back(all_oids.back());
    modes.emplace_back(!parameter.is_output ? "i" : parameter.is_input ? "b" : output_mode);
    names.push_back(parameter.name);
    default_count += parameter.default_text.empty() ? 0 : 1;
  }
  writer.set_cells({{"pronargs", input_oids.size()},
                    {"pronargdefaults", default_count},
                    {"proargtypes", fmt::format("{{{}}}", fmt::join(input_oids, ","))}});
  if (has_output_parameter(record)) {
    writer.set_cells({{"proallargtypes", fmt::format("{{{}}}", fmt::join(all_oids, ","))},
                      {"proargmodes", format_text_array(modes)}});
  }
  if (std::ranges::count(names, "") < std::ssize(names))
    writer.set_cells({{"proargnames", format_text_array(names)}});
}

void add_stored_functions(SystemRowWriter& writer) {
  SystemSchema& schema = writer.execution.schema;
  for (const NamedObject& object : schema.get_named_objects()) {
    if (object.name.kind != ObjectKind::kFunction) continue;
    for (const FunctionRecord& record : decode_overloads(object)) {
      const int64_t result_oid = record.is_trigger        ? kTriggerTypeOid
                                 : record.results.empty() ? kVoidTypeOid
                                 : record.results.size() > 1
                                     ? kRecordTypeOid
                                     : get_parameter_type_oid(schema, record.results[0]);
      const AccessCells access =
          describe_access(writer.execution, make_function_securable(object.name.name, record));
      writer.add_row({{"oid", schema.get_function_oid(object.name.name, record)},
                      {"proname", object.name.name.name},
                      {"pronamespace", writer.execution.schema.get_namespace_oid(object.name.name.schema)},
                      {"proowner", access.owner_oid},
                      {"proacl", access.privileges},
                      {"prosecdef", record.definer_id.has_value()},
                      {"prolang", record.language == "sql" ? kSqlLanguageOid : kPlpgsqlLanguageOid},
                      {"prorows", record.returns_set ? "1000" : "0"},
                      {"proisstrict", record.is_strict},
                      {"proretset", record.returns_set},
                      {"provolatile", record.is_volatile          ? "v"
                                      : record.is_immutable.value ? "i"
                                                                  : "s"},
                      {"prorettype", result_oid},
                      {"prosrc", spell_out_positions(record, record.body)}});
      describe_function_parameters(writer, record);
      if (!record.search_path_prefix) continue;
      const std::array settings{"search_path=" + absl::StrJoin(list_function_schemas(record), ", ")};
      writer.set_cells({{"proconfig", format_text_array(settings)}});
    }
  }
}

void add_languages(SystemRowWriter& writer) {
  writer.add_row({{"oid", kSqlLanguageOid}, {"lanname", "sql"}, {"lanowner", kOwnerOid}});
  writer.add_row(
      {{"oid", kPlpgsqlLanguageOid}, {"lanname", "plpgsql"}, {"lanowner", kOwnerOid}, {"lanispl", true}});
}

template <std::string (*kFormatOverload)(SystemExecution&, const Overload&)>
Value describe_overload(SystemExecution& execution, std::span<const Value> arguments) {
  const std::optional<Overload> overload = find_overload_by_oid(execution.schema, arguments[0].get_integer());
  return overload ? execution.arena.copy_bytes(kFormatOverload(execution, *overload)) : Value();
}

template <bool kIncludesDefaults>
std::string format_overload_arguments(SystemExecution& execution, const Overload& overload) {
  return format_function_arguments(execution, overload.record, kIncludesDefaults);
}

Value format_function_oid(SystemExecution& execution, std::span<const Value> arguments) {
  const int64_t oid = arguments[0].get_integer();
  if (const NamedObject* object = find_function_object(execution.schema, oid))
    return execution.arena.copy_bytes(format_visible_name(object->name.name, execution.get_search_path()));
  return execution.arena.copy_bytes(oid == 0 ? "-" : std::to_string(oid));
}

constexpr auto kRoutineRelations = std::to_array<SystemRelation>({
    {"pg_language",
     "oid:oid lanname:name lanowner:oid lanispl:bool lanpltrusted:bool=t lanplcallfoid:oid laninline:oid "
     "lanvalidator:oid lanacl:_text",
     add_languages},
    {"pg_proc",
     "oid:oid proname:name pronamespace:oid proowner:oid prolang:oid procost:float4=100 prorows:float4 "
     "provariadic:oid prosupport:regproc=- prokind:char=f prosecdef:bool proleakproof:bool proisstrict:bool "
     "proretset:bool provolatile:char proparallel:char=u pronargs:int2 pronargdefaults:int2 prorettype:oid "
     "proargtypes:oidvector proallargtypes:_oid proargmodes:_char proargnames:_text proargdefaults:text "
     "protrftypes:_oid prosrc:text probin:text prosqlbody:text proconfig:_text proacl:_text",
     add_stored_functions, true},
});

constexpr SystemFunction make_overload_function(std::string_view name,
                                                decltype(SystemFunction::function) function) {
  return {name, function, TypeId::kText, {TypeId::kOid}, 0, true};
}

constexpr auto kRoutineFunctions = std::to_array<SystemFunction>({
    make_overload_function("pg_get_function_arguments", describe_overload<format_overload_arguments<true>>),
    make_overload_function("pg_get_function_identity_arguments",
                           describe_overload<format_overload_arguments<false>>),
    make_overload_function("pg_get_function_result", describe_overload<format_function_result>),
    make_overload_function("pg_get_functiondef", describe_overload<format_function_definition>),
    {"_pg_regproc", format_function_oid, TypeId::kRegproc, {TypeId::kOid}, 0, true},
});

}  // namespace

const NamedObject* find_function_object(SystemSchema& schema, int64_t oid) {
  const std::optional<Overload> overload = find_overload_by_oid(schema, oid);
  return overload ? overload->object : nullptr;
}

std::span<const SystemRelation> get_routine_relations() { return kRoutineRelations; }
std::span<const SystemFunction> get_routine_functions() { return kRoutineFunctions; }

}  // namespace redoguard::sql
