#include "query/sql/catalog/system_functions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "query/sql/access/access_catalog.h"
#include "query/sql/catalog/pg_objects.h"
#include "query/sql/catalog/pg_routines.h"
#include "query/sql/catalog/pg_triggers.h"
#include "query/sql/catalog/system_partitions.h"
#include "query/sql/catalog/system_relation.h"
#include "query/sql/catalog/system_sizes.h"
#include "query/sql/functions/session_description.h"
#include "query/sql/parser/parse_tree.h"
#include "query/sql/parser/scanner.h"
#include "query/sql/types/array.h"
#include "query/sql/types/name.h"
#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

using enum TypeId;
using Arguments = std::span<const Value>;

constexpr int64_t kUtf8Encoding = 6;
constexpr size_t kMaxTypeNameSize = 512;

// For objects that cannot exist.
Value return_null(SystemExecution& /*execution*/, Arguments /*arguments*/) { return {}; }
Value return_first_argument(SystemExecution& /*execution*/, Arguments arguments) { return arguments[0]; }
Value return_true(SystemExecution& /*execution*/, Arguments /*arguments*/) {
  return Value::make_boolean(true);
}

ByteSpan truncate_identifier(ByteSpan text) { return truncate_name(text, kMaxNameSize); }

// PostgreSQL writes the other bytes as a backslash and three octal digits.
ByteSpan truncate_internal_char(ByteSpan text) {
  if ((!text.empty() && !absl::ascii_isascii(text[0])) || (text.size() == 4 && text[0] == '\\'))
    throw_unsupported("a non-ASCII or octal \"char\" in a system catalog query");
  return text.substr(0, 1);
}

template <ByteSpan (*kConvertText)(ByteSpan)>
Value convert_string(SystemExecution& /*execution*/, Arguments arguments) {
  return Value::make_bytes(kConvertText(arguments[0].get_bytes()));
}

template <ByteSpan (*kConvertText)(ByteSpan)>
Value convert_string_array(SystemExecution& execution, Arguments arguments) {
  return convert_elements(kText, kText, arguments[0], execution.arena,
                          [](Value element) { return Value::make_bytes(kConvertText(element.get_bytes())); });
}

// nullptr if there is no object of one of `kinds`.
const NamedObject* find_object_by_name(SystemExecution& execution, const QualifiedName& name,
                                       std::initializer_list<ObjectKind> kinds) {
  for (const NamedObject& object : execution.schema.get_named_objects()) {
    if (object.name.name == name && std::ranges::count(kinds, object.name.kind) > 0) return &object;
  }
  return nullptr;
}

Value find_class(SystemExecution& execution, Arguments arguments) {
  const QualifiedName written_name = parse_qualified_name(arguments[0].get_bytes());
  const SystemRelation* relation = find_system_relation(written_name.schema, written_name.name);
  if (relation != nullptr && written_name.schema != kInformationNamespace.name)
    return Value::make_integer(get_catalog_relation_oid(*relation));
  for (const QualifiedName& name : execution.get_search_path().list_candidates(written_name)) {
    for (const SystemTable& table : execution.schema.get_tables()) {
      execution.context.add_cost(WorkMeter::kRowCost);
      if (table.schema != name.schema) continue;
      if (table.name == name.get_key()) return Value::make_integer(table.oid);
      const auto index = std::ranges::find(table.all_indexes, name.name, &Index::name);
      if (index != table.all_indexes.end()) return Value::make_integer(index->oid);
    }
    if (const NamedObject* object =
            find_object_by_name(execution, name, {ObjectKind::kSequence, ObjectKind::kView}))
      return Value::make_integer(object->oid);
  }
  return {};
}

// Empty for a built-in or unknown object.
std::optional<QualifiedName> find_object_name(SystemExecution& execution, int64_t oid) {
  if (oid < kFirstUserOid) return std::nullopt;
  if (const NamedObject* object = execution.schema.find_named_object(oid)) return object->name.name;
  const auto [table, index, constraint] = execution.schema.find_object(oid);
  if (table == nullptr || constraint != nullptr) return std::nullopt;
  return QualifiedName{table->schema, index != nullptr ? index->name : table->get_local_name()};
}

Value is_object_visible(SystemExecution& execution, Arguments arguments) {
  const std::optional<QualifiedName> name = find_object_name(execution, arguments[0].get_integer());
  return Value::make_boolean(!name ||
                             std::ranges::count(execution.get_search_path().schemas, name->schema) > 0);
}

Value is_function_visible(SystemExecution& execution, Arguments arguments) {
  const NamedObject* object = find_function_object(execution.schema, arguments[0].get_integer());
  if (object == nullptr) return {};
  return Value::make_boolean(
      std::ranges::count(execution.get_search_path().schemas, object->name.name.schema) > 0);
}

Value make_optional_text(SystemExecution& execution, const std::optional<std::string>& text) {
  return text ? execution.arena.copy_bytes(*text) : Value();
}

Value get_object_comment(SystemExecution& execution, Arguments arguments) {
  if (const NamedObject* object = execution.schema.find_named_object(arguments[0].get_integer()))
    return make_optional_text(execution, object->comment);
  const auto [table, index, constraint] = execution.schema.find_object(arguments[0].get_integer());
  if (table == nullptr) {
    const NamedObject* function = find_function_object(execution.schema, arguments[0].get_integer());
    return function == nullptr ? Value() : make_optional_text(execution, function->comment);
  }
  if (constraint != nullptr) return {};
  return make_optional_text(execution, index != nullptr ? index->comment : table->comment);
}

Value get_column_comment(SystemExecution& execution, Arguments arguments) {
  const auto [table, index, constraint] = execution.schema.find_object(arguments[0].get_integer());
  const int64_t number = arguments[1].get_integer();
  if (table == nullptr || index != nullptr || number < 1 || number > std::ssize(table->columns)) return {};
  return make_optional_text(execution, table->column_descriptions[number - 1].comment);
}

Value get_serial_sequence(SystemExecution& execution, Arguments arguments) {
  const SystemTable* table =
      execution.schema.find_object(find_class(execution, arguments).get_integer()).table;
  if (table == nullptr) throw_missing_table(parse_qualified_name(arguments[0].get_bytes()));
  const std::vector<std::string>& names =
      table->column_descriptions[table->get_column_index(arguments[1].get_bytes())].owned_sequences;
  if (names.empty()) return {};
  return execution.arena.copy_bytes(format_identifier(table->schema) + '.' + format_identifier(names[0]));
}

Value find_type(SystemExecution& execution, Arguments arguments) try {
  constexpr size_t kParseCost = 30'000;
  execution.context.add_cost(kParseCost);
  if (arguments[0].get_bytes().size() > kMaxTypeNameSize)
    throw_error(sqlstate::kProgramLimitExceeded, "a type name can have at most {} bytes", kMaxTypeNameSize);
  const auto tree = get_parse_tree(fmt::format("SELECT NULL::{}", arguments[0].get_bytes()));
  const PgQuery__SelectStmt& select = *tree->get_root().select_stmt;
  require_only_fields(select.base, {"target_list"});
  const Node& cast = *select.target_list[0]->res_target->val;
  if (cast.node_case != PG_QUERY__NODE__NODE_TYPE_CAST) return {};
  const PgQuery__TypeName& type_name = *cast.type_cast->type_name;
  const QualifiedName written_name{type_name.n_names > 1 ? std::string(get_string(*type_name.names[0])) : "",
                                   std::string(get_string(*type_name.names[type_name.n_names - 1]))};
  for (const QualifiedName& name : execution.get_search_path().list_candidates(written_name)) {
    if (const NamedObject* type =
            find_object_by_name(execution, name, {ObjectKind::kEnum, ObjectKind::kDomain}))
      return Value::make_integer(type->oid + (type_name.n_array_bounds > 0 ? 1 : 0));
  }
  return Value::make_integer(get_type_oid(resolve_any_type_name(*cast.type_cast->type_name).id));
} catch (const UnsupportedError&) {
  return {};
} catch (const SqlError& error) {
  if (error.code != sqlstate::kUndefinedObject) throw;
  return {};
}

Value find_namespace(SystemExecution& execution, Arguments arguments) {
  const std::vector<SystemNamespace> namespaces = execution.schema.list_namespaces();
  const auto found = std::ranges::find(namespaces, parse_qualified_name(arguments[0].get_bytes()).name,
                                       &SystemNamespace::name);
  return found == namespaces.end() ? Value() : Value::make_integer(found->oid);
}

// The input of regclass and the like is a number or a name.
template <auto kFindOid, const std::string_view& kErrorCode>
Value parse_object_name(SystemExecution& execution, Arguments arguments) {
  const std::string text = abbreviate_text(arguments[0].get_bytes());
  if (uint32_t oid = 0; absl::SimpleAtoi(text, &oid)) return Value::make_integer(oid);
  const Value oid = kFindOid(execution, arguments);
  if (oid.is_null()) throw_error(kErrorCode, "\"{}\" does not exist in the system catalog", text);
  return oid;
}

Value parse_function_name(SystemExecution& execution, Arguments arguments) {
  return execution.arena.copy_bytes(parse_qualified_name(arguments[0].get_bytes()).name);
}

Value format_unknown_oid(SystemExecution& execution, int64_t oid) {
  return execution.arena.copy_bytes(oid == 0 ? "-" : std::to_string(oid));
}

Value format_class(SystemExecution& execution, Arguments arguments) {
  const int64_t oid = arguments[0].get_integer();
  for (const SystemRelation& relation : get_pg_catalog_relations()) {
    if (get_catalog_relation_oid(relation) == oid) return Value::make_bytes(relation.name);
  }
  const std::optional<QualifiedName> name = find_object_name(execution, oid);
  return name ? execution.arena.copy_bytes(format_visible_name(*name, execution.get_search_path()))
              : format_unknown_oid(execution, oid);
}

std::optional<TypeId> find_type_by_oid(int64_t oid) {
  static const std::vector<TypeId> types = list_system_types();
  const auto found = std::ranges::find(types, oid, get_type_oid);
  return found == types.end() ? std::nullopt : std::optional(*found);
}

Value format_type_oid(SystemExecution& execution, Arguments arguments) {
  const int64_t oid = arguments[0].get_integer();
  // The OID of a user's type is even, and the next one belongs to its array type.
  if (const NamedObject* object =
          oid < kFirstUserOid ? nullptr : execution.schema.find_named_object(oid & ~1))
    return execution.arena.copy_bytes(format_visible_name(object->name.name, execution.get_search_path()) +
                                      (oid % 2 == 0 ? "" : "[]"));
  const std::optional<TypeId> type = find_type_by_oid(oid);
  if (!type) return format_unknown_oid(execution, oid);
  if (arguments.size() == 1) return Value::make_bytes(get_type_name(*type));
  return execution.arena.copy_bytes(format_type({*type, static_cast<int32_t>(arguments[1].get_integer())}));
}

Value format_namespace(SystemExecution& execution, Arguments arguments) {
  const std::vector<SystemNamespace> namespaces = execution.schema.list_namespaces();
  const auto found = std::ranges::find(namespaces, arguments[0].get_integer(), &SystemNamespace::oid);
  return found == namespaces.end() ? format_unknown_oid(execution, arguments[0].get_integer())
                                   : Value::make_bytes(found->name);
}

Value get_index_definition(SystemExecution& execution, Arguments arguments) {
  const auto [table, index, constraint] = execution.schema.find_object(arguments[0].get_integer());
  if (index == nullptr) return {};
  const int64_t position = arguments.size() > 1 ? arguments[1].get_integer() : 0;
  if (position == 0)
    return execution.arena.copy_bytes(
        format_index(*table, *index, arguments.size() > 2 && arguments[2].is_true()));
  if (position < 0 || position > std::ssize(index->columns)) return Value::make_bytes("");
  return execution.arena.copy_bytes(format_index_columns(*table, *index)[position - 1]);
}

Value get_constraint_definition(SystemExecution& execution, Arguments arguments) {
  const auto [table, index, constraint] = execution.schema.find_object(arguments[0].get_integer());
  if (constraint == nullptr)
    return make_optional_text(execution,
                              format_domain_constraint(execution.schema, arguments[0].get_integer()));
  const ForeignKey* key = constraint->foreign_key;
  return execution.arena.copy_bytes(
      format_constraint(*table, *constraint, arguments.size() > 1 && arguments[1].is_true(),
                        key != nullptr ? execution.schema.find_table(key->parent_table) : nullptr,
                        execution.get_search_path()));
}

Value list_blocking_processes(SystemExecution& execution, Arguments arguments) {
  auto& blockers = execution.schema.blocking_process_ids;
  if (!blockers) {
    std::vector<InstanceSessions> instances =
        execution.get_session().fetch_site_sessions(make_acting_role(execution));
    blockers.emplace();
    for (InstanceSessions& instance : instances) {
      for (SessionDescription& session : instance.sessions) {
        if (session.details)
          (*blockers)[session.process_id] = std::move(session.details->blocking_process_ids);
      }
    }
  }
  std::vector<Value> elements;
  if (const auto found = blockers->find(arguments[0].get_integer()); found != blockers->end()) {
    for (const uint32_t process_id : found->second) elements.push_back(Value::make_integer(process_id));
  }
  return make_array(kInteger, elements, execution.arena);
}

template <SessionSignal kSignal>
Value signal_session(SystemExecution& execution, Arguments arguments) {
  return Value::make_boolean(execution.get_session().signal_session(
      make_acting_role(execution), static_cast<int32_t>(arguments[0].get_integer()), kSignal));
}

Value get_encoding_name(SystemExecution& /*execution*/, Arguments arguments) {
  return Value::make_bytes(arguments[0].get_integer() == kUtf8Encoding ? "UTF8" : "");
}

Value list_current_schemas(SystemExecution& execution, Arguments arguments) {
  const std::vector<SystemNamespace> namespaces = execution.schema.list_namespaces();
  std::vector<Value> names;
  if (arguments[0].is_true()) names.push_back(Value::make_bytes(kCatalogNamespace.name));
  for (const std::string& name : execution.get_search_path().schemas) {
    const auto found = std::ranges::find(namespaces, name, &SystemNamespace::name);
    if (found != namespaces.end()) names.push_back(Value::make_bytes(found->name));
  }
  return make_array(kText, names, execution.arena);
}

Value format_size(SystemExecution& execution, Arguments arguments) {
  constexpr int64_t kLimit = 10 * kKibibyte;
  constexpr std::array kUnits{"bytes", "kB", "MB", "GB", "TB", "PB"};
  const __int128_t size = arguments[0].get_integer();
  for (size_t index = 0;; ++index) {
    const int64_t unit_size = int64_t{1} << (10 * index);
    const auto count = static_cast<int64_t>((size + (size < 0 ? -unit_size : unit_size) / 2) / unit_size);
    if ((count > -kLimit && count < kLimit) || index + 1 == kUnits.size())
      return execution.arena.copy_bytes(fmt::format("{} {}", count, kUnits.at(index)));
  }
}

Value compute_bitwise_and(SystemExecution& /*execution*/, Arguments arguments) {
  return Value::make_integer(arguments[0].get_integer() & arguments[1].get_integer());
}

Value join_elements(SystemExecution& execution, Arguments arguments) {
  Bytes text;
  ByteSpan separator;
  for (const Value element : list_elements(kText, arguments[0])) {
    if (element.is_null()) continue;
    check_value_size(
        text.append(std::exchange(separator, arguments[1].get_bytes())).append(element.get_bytes()).size());
  }
  return execution.arena.copy_bytes(text);
}

// The subscript of a name, which is an array of bytes from index 0 on, padded with zeros.
Value select_name_byte(SystemExecution& execution, Arguments arguments) {
  const ByteSpan name = arguments[0].get_bytes();
  const auto index = static_cast<size_t>(arguments[1].get_integer());
  if (index > kMaxNameSize) return {};
  if (index >= name.size()) return Value::make_bytes("");
  return absl::ascii_isascii(name[index])
             ? Value::make_bytes(name.substr(index, 1))
             : execution.arena.copy_bytes(fmt::format("\\{:o}", static_cast<uint8_t>(name[index])));
}

// An empty array has no dimension.
Value count_elements(SystemExecution& /*execution*/, Arguments arguments) {
  const int64_t count = std::ssize(list_elements(kText, arguments[0]));
  return arguments.size() > 1 && (count == 0 || arguments[1].get_integer() != 1) ? Value()
                                                                                 : Value::make_integer(count);
}

Value number_elements(SystemExecution& execution, Arguments arguments) {
  int64_t number = 0;
  return convert_elements(kInteger, kBigint, arguments[0], execution.arena, [&number](Value element) {
    return Value::make_integer(element.get_integer() << 32 | ++number);
  });
}

constexpr TypeId kTextArray = get_array_type(kText);

// A set-returning function is listed with the array of its results.
constexpr auto kFunctions = std::to_array<SystemFunction>({
    {"&", compute_bitwise_and, kInteger, {kInteger, kInteger}},
    {"_charin", convert_string_array<truncate_internal_char>, get_array_type(kInternalChar), {kTextArray}},
    {"_namein", convert_string_array<truncate_identifier>, get_array_type(kName), {kTextArray}},
    {"_pg_expandarray", number_elements, get_array_type(kIndexedElement), {get_array_type(kInteger)}},
    {"_pg_name_byte", select_name_byte, kInternalChar, {kText, kInteger}},
    {"array_length", count_elements, kInteger, {kTextArray, kInteger}},
    {"array_to_string", join_elements, kText, {kTextArray, kText}},
    {"cardinality", count_elements, kInteger, {kTextArray}},
    {"charin", convert_string<truncate_internal_char>, kInternalChar, {kText}},
    {"col_description", get_column_comment, kText, {kOid, kInteger}, 0, true},
    {"current_schemas", list_current_schemas, get_array_type(kName), {kBoolean}, 0, true},
    {"format_type", format_type_oid, kText, {kOid, kInteger}, 0, true},
    {"has_column_privilege", has_column_privilege, kBoolean, {kText, kText, kText, kText}, 1, true},
    {"has_database_privilege", has_database_privilege, kBoolean, {kText, kText, kText}, 1, true},
    {"has_schema_privilege", has_schema_privilege, kBoolean, {kText, kText, kText}, 1, true},
    {"has_sequence_privilege", has_relation_privilege, kBoolean, {kText, kText, kText}, 1, true},
    {"has_table_privilege", has_relation_privilege, kBoolean, {kText, kText, kText}, 1, true},
    {"namein", convert_string<truncate_identifier>, kName, {kText}},
    {"obj_description", get_object_comment, kText, {kOid, kText}, 1, true},
    {"pg_blocking_pids", list_blocking_processes, get_array_type(kInteger), {kInteger}},
    {"pg_cancel_backend", signal_session<SessionSignal::kCancel>, kBoolean, {kInteger}},
    {"pg_collation_is_visible", return_true, kBoolean, {kOid}},
    {"pg_database_size", get_database_size, kBigint, {kText}, 0, true},
    {"pg_encoding_to_char", get_encoding_name, kName, {kInteger}},
    {"pg_function_is_visible", is_function_visible, kBoolean, {kOid}, 0, true},
    {"pg_get_constraintdef", get_constraint_definition, kText, {kOid, kBoolean}, 1, true},
    {"pg_get_expr", return_first_argument, kText, {kText, kOid, kBoolean}, 1},
    {"pg_get_function_sqlbody", return_null, kText, {kOid}},
    {"pg_get_indexdef", get_index_definition, kText, {kOid, kInteger, kBoolean}, 2, true},
    {"pg_get_partition_constraintdef", get_partition_constraint_definition, kText, {kOid}, 0, true},
    {"pg_get_partkeydef", get_partition_key_definition, kText, {kOid}, 0, true},
    {"pg_get_serial_sequence", get_serial_sequence, kText, {kText, kText}, 0, true},
    {"pg_get_statisticsobjdef_columns", return_null, kText, {kOid}},
    {"pg_options_to_table", return_first_argument, kTextArray, {kTextArray}},
    {"pg_get_userbyid", get_role_name, kName, {kOid}, 0, true},
    {"pg_has_role", has_role_membership, kBoolean, {kText, kText, kText}, 1, true},
    {"pg_indexes_size", get_indexes_size, kBigint, {kRegclass}, 0, true},
    {"pg_partition_ancestors", list_partition_ancestors, get_array_type(kRegclass), {kRegclass}, 0, true},
    {"pg_partition_root", get_partition_root, kRegclass, {kRegclass}, 0, true},
    {"pg_relation_is_publishable", return_true, kBoolean, {kRegclass}},
    {"pg_relation_size", get_relation_size, kBigint, {kRegclass, kText}, 1, true},
    {"pg_size_pretty", format_size, kText, {kBigint}},
    {"pg_table_is_visible", is_object_visible, kBoolean, {kOid}, 0, true},
    {"pg_table_size", get_table_size, kBigint, {kRegclass}, 0, true},
    {"pg_terminate_backend", signal_session<SessionSignal::kTerminate>, kBoolean, {kInteger}},
    {"pg_total_relation_size", get_total_relation_size, kBigint, {kRegclass}, 0, true},
    {"pg_type_is_visible", is_object_visible, kBoolean, {kOid}, 0, true},
    {"regclassin", parse_object_name<find_class, sqlstate::kUndefinedTable>, kRegclass, {kText}, 0, true},
    {"regclassout", format_class, kText, {kOid}, 0, true},
    {"regnamespacein",
     parse_object_name<find_namespace, sqlstate::kInvalidSchemaName>,
     kRegnamespace,
     {kText},
     0,
     true},
    {"regnamespaceout", format_namespace, kText, {kOid}, 0, true},
    {"regprocin", parse_function_name, kRegproc, {kText}},
    {"regtypein", parse_object_name<find_type, sqlstate::kUndefinedObject>, kRegtype, {kText}, 0, true},
    {"regtypeout", format_type_oid, kText, {kOid}, 0, true},
    {"shobj_description", return_null, kText, {kOid, kText}},
    {"to_regclass", find_class, kRegclass, {kText}, 0, true},
    {"to_regnamespace", find_namespace, kRegnamespace, {kText}, 0, true},
    {"to_regtype", find_type, kRegtype, {kText}, 0, true},
});

}  // namespace

const SystemFunction* find_system_function(std::string_view name, size_t argument_count) {
  const SystemFunction* function = nullptr;
  for (const std::span<const SystemFunction> functions :
       {std::span<const SystemFunction>(kFunctions), get_object_functions(), get_routine_functions(),
        get_trigger_functions()}) {
    if (const auto found = std::ranges::find(functions, name, &SystemFunction::name);
        found != functions.end())
      function = &*found;
  }
  if (function == nullptr) return nullptr;
  const size_t parameter_count =
      std::ranges::find(function->parameters, kUnspecified) - function->parameters.begin();
  const bool is_match = argument_count <= parameter_count &&
                        argument_count + function->optional_parameter_count >= parameter_count;
  return is_match ? function : nullptr;
}

}  // namespace redoguard::sql
