// The relations of pg_catalog, with the columns of PostgreSQL 15.

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include "query/sql/access/access_catalog.h"
#include "query/sql/access/plan_access.h"
#include "query/sql/catalog/pg_objects.h"
#include "query/sql/catalog/system_partitions.h"
#include "query/sql/catalog/system_relation.h"
#include "query/sql/catalog/system_types.h"
#include "query/sql/functions/session_description.h"
#include "query/sql/routine/function_statements.h"
#include "query/sql/types/array.h"
#include "query/sql/types/datetime.h"
#include "query/sql/types/record_codec.h"
#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

constexpr int64_t kDefaultTablespaceOid = 1663;

std::string format_texts(std::initializer_list<std::string> texts) { return format_text_array(texts); }

template <typename Element, typename Function>
std::string format_numbers(const std::vector<Element>& elements, Function get_number) {
  const auto append_number = [&](std::string* text, const Element& element) {
    *text += std::to_string(get_number(element));
  };
  return "{" + absl::StrJoin(elements, ",", append_number) + "}";
}

void add_namespaces(SystemRowWriter& writer) {
  for (const auto& [oid, name] : writer.execution.schema.list_namespaces()) {
    const bool is_system = oid < kFirstUserOid && name != kPublicSchema;
    const AccessCells access =
        is_system ? describe_system_schema_access(writer.execution)
                  : describe_access(writer.execution, make_schema_securable(std::string(name)));
    writer.add_row(
        {{"oid", oid}, {"nspname", name}, {"nspowner", access.owner_oid}, {"nspacl", access.privileges}});
  }
}

void add_access_methods(SystemRowWriter& writer) {
  writer.add_row(
      {{"oid", kHeapMethodOid}, {"amname", "heap"}, {"amhandler", "heap_tableam_handler"}, {"amtype", "t"}});
  writer.add_row(
      {{"oid", kBtreeMethodOid}, {"amname", "btree"}, {"amhandler", "bthandler"}, {"amtype", "i"}});
}

void add_operator_classes(SystemRowWriter& writer) {
  for (const auto& [type, oid, family_oid] : get_operator_classes()) {
    writer.add_row({{"oid", oid},
                    {"opcmethod", kBtreeMethodOid},
                    {"opcname", get_internal_type_name(type) + "_ops"},
                    {"opcnamespace", kCatalogNamespace.oid},
                    {"opcowner", kOwnerOid},
                    {"opcfamily", family_oid},
                    {"opcintype", get_type_oid(type)}});
  }
}

void add_collations(SystemRowWriter& writer) {
  const auto add_collation = [&writer](int64_t oid, std::string_view name) {
    writer.add_row({{"oid", oid},
                    {"collname", name},
                    {"collnamespace", kCatalogNamespace.oid},
                    {"collowner", kOwnerOid}});
    if (oid != kDefaultCollationOid)
      writer.set_cells({{"collprovider", "c"}, {"collcollate", name}, {"collctype", name}});
  };
  add_collation(kDefaultCollationOid, "default");
  add_collation(kCCollationOid, "C");
  add_collation(kCCollationOid + 1, "POSIX");
}

void add_tablespaces(SystemRowWriter& writer) {
  writer.add_row({{"oid", kDefaultTablespaceOid}, {"spcname", "pg_default"}, {"spcowner", kOwnerOid}});
  writer.add_row({{"oid", kDefaultTablespaceOid + 1}, {"spcname", "pg_global"}, {"spcowner", kOwnerOid}});
}

void add_databases(SystemRowWriter& writer) {
  writer.add_row({{"datname", writer.execution.get_session().get_database_name()},
                  {"datdba", kOwnerOid},
                  {"dattablespace", kDefaultTablespaceOid}});
}

// Only the settings that cannot change.
void add_settings(SystemRowWriter& writer) {
  const auto add_setting = [&writer](std::string_view name, std::string_view type,
                                     std::string_view description) {
    const std::string value = writer.execution.get_session().get_setting(name);
    writer.add_row({{"name", name},
                    {"setting", value},
                    {"category", "Preset Options"},
                    {"short_desc", description},
                    {"vartype", type},
                    {"boot_val", name == "server_encoding" ? "SQL_ASCII" : value},
                    {"reset_val", value}});
    if (type == "integer") writer.set_cells({{"min_val", value}, {"max_val", value}});
  };
  add_setting("integer_datetimes", "bool", "Shows whether datetimes are integer based.");
  add_setting("max_identifier_length", "integer", "Shows the maximum identifier length.");
  add_setting("max_index_keys", "integer", "Shows the maximum number of index keys.");
  add_setting("server_encoding", "string", "Shows the server (database) character set encoding.");
  add_setting("server_version", "string", "Shows the server version.");
  add_setting("server_version_num", "integer", "Shows the server version as an integer.");
}

void add_type(SystemRowWriter& writer, TypeId type) {
  const SystemTypeProperties properties = get_type_properties(type);
  writer.add_row({{"oid", get_type_oid(type)},
                  {"typname", get_internal_type_name(type)},
                  {"typnamespace", kCatalogNamespace.oid},
                  {"typowner", kOwnerOid},
                  {"typlen", get_type_length(type)},
                  {"typbyval", properties.is_passed_by_value},
                  {"typcategory", properties.category},
                  {"typispreferred", properties.is_preferred},
                  {"typsubscript", properties.subscript_function},
                  {"typelem", properties.element_oid},
                  {"typarray", is_array_type(type) ? 0 : get_type_oid(get_array_type(type))},
                  {"typinput", properties.function_prefix + "in"},
                  {"typoutput", properties.function_prefix + "out"},
                  {"typreceive", properties.function_prefix + "recv"},
                  {"typsend", properties.function_prefix + "send"},
                  {"typmodin", properties.modifier_input_function},
                  {"typmodout", properties.modifier_output_function},
                  {"typanalyze", is_array_type(type) ? "array_typanalyze" : "-"},
                  {"typalign", properties.alignment},
                  {"typstorage", properties.storage},
                  {"typcollation", properties.collation_oid}});
}

// Adds a row like that of `type`, and one for its array type.
void add_user_type(SystemRowWriter& writer, const NamedObject& object, TypeId type) {
  const int64_t namespace_oid = writer.execution.schema.get_namespace_oid(object.name.name.schema);
  const int64_t owner_oid =
      writer.is_column_used("typowner")
          ? describe_access(writer.execution, {SecurableKind::kType, object.name.name}).owner_oid
          : kOwnerOid;
  add_type(writer, get_array_type(get_element_type(type)));
  writer.set_cells({{"typowner", owner_oid},
                    {"oid", object.oid + 1},
                    {"typname", '_' + object.name.name.name},
                    {"typnamespace", namespace_oid},
                    {"typelem", object.oid}});
  add_type(writer, type);
  writer.set_cells({{"oid", object.oid},
                    {"typname", object.name.name.name},
                    {"typnamespace", namespace_oid},
                    {"typowner", owner_oid},
                    {"typarray", object.oid + 1},
                    {"typispreferred", false}});
}

void add_types(SystemRowWriter& writer) {
  for (const TypeId type : list_system_types()) add_type(writer, type);
  for (const NamedObject& object : writer.execution.schema.get_named_objects()) {
    if (object.name.kind == ObjectKind::kEnum) {
      add_user_type(writer, object, TypeId::kEnum);
      writer.set_cells({{"typtype", "e"},
                        {"typinput", "enum_in"},
                        {"typoutput", "enum_out"},
                        {"typreceive", "enum_recv"},
                        {"typsend", "enum_send"}});
    } else if (object.name.kind == ObjectKind::kDomain) {
      const auto domain = decode_record<DomainDefinition>(object.definition);
      add_user_type(writer, object, get_column_type_by_oid(domain.base_type_oid));
      writer.set_cells({{"typtype", "d"},
                        {"typinput", "domain_in"},
                        {"typreceive", "domain_recv"},
                        {"typnotnull", domain.is_not_null},
                        {"typbasetype", domain.base_type_oid},
                        {"typtypmod", domain.base_type_modifier}});
      if (!domain.default_value.text.empty())
        writer.set_cells(
            {{"typdefault", domain.default_value.text}, {"typdefaultbin", domain.default_value.text}});
    }
  }
}

void add_enum_labels(SystemRowWriter& writer) {
  for (const NamedObject& object : writer.execution.schema.get_named_objects()) {
    if (object.name.kind != ObjectKind::kEnum) continue;
    const auto type = decode_record<EnumType>(object.definition);
    for (size_t number = 1; const EnumType::Label& label : type.labels) {
      writer.add_row({{"oid", derive_oid(fmt::format("{} {}", type.oid, label.text))},
                      {"enumtypid", type.oid},
                      {"enumsortorder", std::to_string(number++)},
                      {"enumlabel", label.text}});
    }
  }
}

void add_sequences(SystemRowWriter& writer) {
  for (const NamedObject& object : writer.execution.schema.get_named_objects()) {
    if (object.name.kind != ObjectKind::kSequence) continue;
    const auto sequence = decode_record<SequenceDefinition>(object.definition);
    writer.add_row({{"seqrelid", object.oid},
                    {"seqtypid", sequence.type_oid},
                    {"seqstart", sequence.start},
                    {"seqincrement", sequence.increment},
                    {"seqmax", sequence.maximum},
                    {"seqmin", sequence.minimum},
                    {"seqcache", sequence.cache_size},
                    {"seqcycle", sequence.is_cyclic}});
  }
}

void add_extensions(SystemRowWriter& writer) {
  for (const NamedObject& object : writer.execution.schema.get_named_objects()) {
    if (object.name.kind != ObjectKind::kExtension) continue;
    writer.add_row({{"oid", object.oid},
                    {"extname", object.name.name.name},
                    {"extowner", kOwnerOid},
                    {"extnamespace", kPublicNamespace.oid},
                    {"extversion", "1.0"}});
  }
}

void add_classes(SystemRowWriter& writer) {
  const auto add_class = [&writer](int64_t oid, const QualifiedName& name, std::string_view kind,
                                   int64_t method_oid, size_t column_count) {
    writer.add_row({{"oid", oid},
                    {"relname", name.name},
                    {"relnamespace", writer.execution.schema.get_namespace_oid(name.schema)},
                    {"relowner", kOwnerOid},
                    {"relam", method_oid},
                    {"relfilenode", oid},
                    {"relkind", kind},
                    {"relnatts", column_count}});
    if (!writer.is_column_used("relowner") && !writer.is_column_used("relacl")) return;
    const SecurableKind securable_kind = kind == "S"   ? SecurableKind::kSequence
                                         : kind == "v" ? SecurableKind::kView
                                                       : SecurableKind::kTable;
    const AccessCells access = describe_access(writer.execution, {securable_kind, name});
    writer.set_cells({{"relowner", access.owner_oid}, {"relacl", access.privileges}});
  };
  for (const NamedObject& object : writer.execution.schema.get_named_objects()) {
    if (object.name.kind == ObjectKind::kSequence) add_class(object.oid, object.name.name, "S", 0, 3);
    if (object.name.kind == ObjectKind::kView)
      add_class(object.oid, object.name.name, "v", 0,
                decode_record<ViewRecord>(object.definition).column_names.size());
  }
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    add_class(table.oid, {table.schema, table.get_local_name()}, "r", kHeapMethodOid, table.columns.size());
    writer.set_cells({{"relhasindex", !table.all_indexes.empty()},
                      {"relchecks", table.checks.size()},
                      {"relhastriggers", table.has_references() || !table.triggers.empty()},
                      {"relreplident", "d"}});
    set_class_partition_cells(writer, table, nullptr);
    for (const SystemIndex& index : table.all_indexes) {
      add_class(index.oid, {table.schema, index.name}, "i", kBtreeMethodOid,
                index.columns.size() + index.included_columns.size());
      if (writer.is_column_used("relowner"))
        writer.set_cells({{"relowner", describe_access(writer.execution, make_securable(table)).owner_oid}});
      set_class_partition_cells(writer, table, &index);
    }
  }
}

void add_attributes(SystemRowWriter& writer) {
  const auto add_attribute = [&writer](int64_t relation_oid, size_t number, const Column& column) {
    const TypeId type = column.type.id;
    const SystemTypeProperties properties = get_type_properties(type);
    writer.add_row({{"attrelid", relation_oid},
                    {"attname", column.name},
                    {"atttypid", get_described_type_oid(column.type)},
                    {"attlen", get_type_length(type)},
                    {"attnum", number},
                    {"atttypmod", get_element_type(type) == TypeId::kEnum ? -1 : column.type.modifier},
                    {"attbyval", properties.is_passed_by_value},
                    {"attalign", properties.alignment},
                    {"attstorage", properties.storage},
                    {"attcollation", properties.collation_oid}});
  };
  const auto set_column_privileges = [&writer](const Securable& relation, const Column& column) {
    if (writer.is_column_used("attacl"))
      writer.set_cells({{"attacl", describe_access(writer.execution, relation, column.name).privileges}});
  };
  for (const NamedObject& object : writer.execution.schema.get_named_objects()) {
    if (object.name.kind != ObjectKind::kView) continue;
    for (size_t number = 1;
         const Column& column : list_view_columns(writer.execution.schema, object.name.name)) {
      add_attribute(object.oid, number++, column);
      set_column_privileges({SecurableKind::kView, object.name.name}, column);
    }
  }
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    for (size_t index = 0; index < table.columns.size(); ++index) {
      const Column& column = table.columns[index];
      const int64_t type_oid = table.column_descriptions[index].type_oid;
      add_attribute(table.oid, index + 1, column);
      if (type_oid >= kFirstUserOid) writer.set_cells({{"atttypid", type_oid}, {"atttypmod", -1}});
      if (table.partition) writer.set_cells({{"attislocal", false}, {"attinhcount", 1}});
      set_column_privileges(make_securable(table), column);
      if (column.identity != Identity::kNone)
        writer.set_cells({{"attidentity", column.identity == Identity::kAlways ? "a" : "d"}});
      writer.set_cells({{"attnotnull", column.is_not_null},
                        {"atthasdef", column.generation || format_default(table, index, {})},
                        {"attgenerated", column.generation ? "s" : ""},
                        {"attndims", is_array_type(column.type.id) ? 1 : 0}});
      if (column.initial_value.empty() || column.get_initial_value().is_null()) continue;
      writer.set_cells({{"atthasmissing", true}});
      if (!writer.is_column_used("attmissingval")) continue;
      const std::string text =
          format_value(column.type.id, column.get_initial_value(), writer.execution.context.time_zone);
      writer.execution.context.add_cost(text.size());
      writer.set_cells({{"attmissingval", format_texts({text})}});
    }
    for (const SystemIndex& index : table.all_indexes) {
      size_t number = 1;
      for (const Column& column : list_index_columns(table, index))
        add_attribute(index.oid, number++, column);
      for (const size_t column_index : index.included_columns)
        add_attribute(index.oid, number++, table.columns[column_index]);
    }
  }
}

void add_defaults(SystemRowWriter& writer) {
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    for (size_t index = 0; index < table.columns.size(); ++index) {
      const std::optional<std::string> text =
          table.columns[index].generation ? "(" + table.column_descriptions[index].generation_text + ")"
                                          : format_default(table, index, writer.execution.context.time_zone);
      if (!text) continue;
      const int64_t oid = table.column_descriptions[index].default_oid;
      writer.add_row({{"oid", oid}, {"adrelid", table.oid}, {"adnum", index + 1}, {"adbin", text}});
    }
  }
}

void add_indexes(SystemRowWriter& writer) {
  // It is 0 for an expression.
  const auto get_number = [](const IndexColumn& column) { return column.column_index + 1; };
  const auto get_options = [](const IndexColumn& column) {
    return (column.order.is_descending ? 1 : 0) | (column.order.has_nulls_first ? 2 : 0);
  };
  const auto get_collation = [](const Column& column) {
    return get_type_properties(column.type.id).collation_oid;
  };
  const auto get_class = [](const Column& column) { return get_operator_class_oid(column.type.id); };
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    for (const SystemIndex& index : table.all_indexes) {
      const std::vector<Column> key_columns = list_index_columns(table, index);
      std::vector<IndexColumn> all_columns = index.columns;
      for (const size_t column_index : index.included_columns) all_columns.push_back({column_index});
      writer.add_row({{"indexrelid", index.oid},
                      {"indrelid", table.oid},
                      {"indnatts", all_columns.size()},
                      {"indnkeyatts", index.columns.size()},
                      {"indisunique", index.is_unique},
                      {"indisprimary", index.is_primary},
                      {"indisvalid", !index.is_pending},
                      {"indkey", format_numbers(all_columns, get_number)},
                      {"indcollation", format_numbers(key_columns, get_collation)},
                      {"indclass", format_numbers(key_columns, get_class)},
                      {"indoption", format_numbers(index.columns, get_options)}});
      if (!index.expressions.empty())
        writer.set_cells({{"indexprs", absl::StrJoin(index.expression_texts, ", ")}});
      if (index.condition) writer.set_cells({{"indpred", "(" + index.condition_text + ")"}});
    }
  }
}

std::string format_column_numbers(const std::vector<size_t>& column_indexes) {
  return format_numbers(column_indexes, [](size_t index) { return index + 1; });
}

void describe_foreign_key(SystemRowWriter& writer, const ForeignKey& key) {
  constexpr std::array kActionCodes{"a", "r", "c", "n", "d"};
  const SystemTable* parent = writer.execution.schema.find_table(key.parent_table);
  if (parent == nullptr) return;  // A page is missing.
  writer.set_cells({{"contype", "f"},
                    {"condeferrable", key.is_deferrable},
                    {"condeferred", key.is_initially_deferred},
                    {"convalidated", key.is_valid},
                    {"confrelid", parent->oid},
                    {"connoinherit", true},
                    {"confupdtype", kActionCodes.at(static_cast<size_t>(key.update_action))},
                    {"confdeltype", kActionCodes.at(static_cast<size_t>(key.delete_action))},
                    {"confmatchtype", key.is_match_full ? "f" : "s"},
                    {"confkey", format_column_numbers(key.parent_columns)}});
  if (const SystemIndex* index = find_referenced_index(*parent, key))
    writer.set_cells({{"conindid", index->oid}});
}

void add_constraints(SystemRowWriter& writer) {
  add_domain_constraints(writer);
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    for (const SystemConstraint& constraint : table.constraints) {
      writer.add_row({{"oid", constraint.oid},
                      {"conname", constraint.name},
                      {"connamespace", writer.execution.schema.get_namespace_oid(table.schema)},
                      {"conrelid", table.oid},
                      {"confupdtype", " "},
                      {"confdeltype", " "},
                      {"confmatchtype", " "}});
      if (!constraint.column_indexes.empty())
        writer.set_cells({{"conkey", format_column_numbers(constraint.column_indexes)}});
      if (const SystemIndex* index = constraint.index) {
        writer.set_cells(
            {{"contype", index->is_primary ? "p" : "u"}, {"conindid", index->oid}, {"connoinherit", true}});
      } else if (constraint.foreign_key != nullptr) {
        describe_foreign_key(writer, *constraint.foreign_key);
      } else {
        writer.set_cells({{"contype", "c"},
                          {"convalidated", constraint.check->is_valid},
                          {"conbin", "(" + constraint.check->text + ")"}});
      }
      set_constraint_partition_cells(writer, table, constraint);
    }
  }
}

void add_table_summaries(SystemRowWriter& writer) {
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    writer.add_row({{"schemaname", table.schema},
                    {"tablename", table.get_local_name()},
                    {"tableowner", describe_access(writer.execution, make_securable(table)).owner_name},
                    {"hasindexes", !table.all_indexes.empty()},
                    {"hastriggers", table.has_references() || !table.triggers.empty()}});
  }
}

void add_index_summaries(SystemRowWriter& writer) {
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    for (const SystemIndex& index : table.all_indexes) {
      writer.add_row({{"schemaname", table.schema},
                      {"tablename", table.get_local_name()},
                      {"indexname", index.name},
                      {"indexdef", format_index(table, index, false)}});
    }
  }
}

std::optional<int64_t> convert_time(std::optional<WallTime> time) {
  return time ? std::optional(convert_wall_time(*time)) : std::nullopt;
}

void add_sessions(SystemRowWriter& writer) {
  const std::string database_name = writer.execution.get_session().get_database_name();
  // A user of the users file is kOwnerOid in its own session; see get_shown_role_name.
  const std::string own_user_name = writer.execution.get_session().get_setting("session_authorization");
  for (const InstanceSessions& instance :
       writer.execution.get_session().fetch_site_sessions(make_acting_role(writer.execution))) {
    if (instance.failure)
      writer.add_row({{"instance", instance.instance}, {"backend_type", "unreachable instance"}});
    for (const auto& [process_id, user_name, application_name, details, role_id] : instance.sessions) {
      writer.add_row({{"instance", instance.instance},
                      {"backend_type", "client backend"},
                      {"datname", database_name},
                      {"pid", process_id},
                      {"usesysid", role_id == kAdministratorRoleId && user_name == own_user_name
                                       ? kOwnerOid
                                       : derive_oid(user_name)},
                      {"usename", user_name},
                      {"application_name", application_name},
                      {"query", details ? details->query : "<insufficient privilege>"}});
      if (!details) continue;
      writer.set_cells({{"client_addr", details->client_host},
                        {"client_port", details->client_port},
                        {"backend_start", convert_time(details->login_time)},
                        {"xact_start", convert_time(details->transaction_start_time)},
                        {"query_start", convert_time(details->query_start_time)},
                        {"state_change", convert_time(details->state_change_time)},
                        {"wait_event_type", details->wait_event_type},
                        {"wait_event", details->wait_event},
                        {"state", details->state}});
    }
  }
}

constexpr auto kRelations = std::to_array<SystemRelation>({
    {"pg_am", "oid:oid amname:name amhandler:regproc amtype:char", add_access_methods},
    {"pg_attrdef", "oid:oid adrelid:oid adnum:int2 adbin:text", add_defaults, true},
    {"pg_attribute",
     "*attrelid:oid attname:name atttypid:oid attstattarget:int4=-1 attlen:int2 *attnum:int2 attndims:int4=0 "
     "attcacheoff:int4=-1 atttypmod:int4 attbyval:bool attalign:char attstorage:char attcompression:char= "
     "attnotnull:bool atthasdef:bool atthasmissing:bool attidentity:char= attgenerated:char= "
     "attisdropped:bool attislocal:bool=t attinhcount:int4=0 attcollation:oid attacl:_text attoptions:_text "
     "attfdwoptions:_text attmissingval:_text",
     add_attributes, true},
    {"pg_class",
     "oid:oid relname:name relnamespace:oid reltype:oid reloftype:oid relowner:oid relam:oid "
     "relfilenode:oid "
     "reltablespace:oid relpages:int4=0 reltuples:int8=-1 relallvisible:int4=0 reltoastrelid:oid "
     "relhasindex:bool relisshared:bool relpersistence:char=p relkind:char relnatts:int2 relchecks:int2=0 "
     "relhasrules:bool relhastriggers:bool relhassubclass:bool relrowsecurity:bool relforcerowsecurity:bool "
     "relispopulated:bool=t relreplident:char=n relispartition:bool relrewrite:oid relfrozenxid:oid "
     "relminmxid:oid relacl:_text reloptions:_text relpartbound:text",
     add_classes, true},
    {"pg_collation",
     "oid:oid collname:name collnamespace:oid collowner:oid collprovider:char=d "
     "collisdeterministic:bool=t collencoding:int4=-1 collcollate:text collctype:text colliculocale:text "
     "collversion:text",
     add_collations},
    {"pg_constraint",
     "oid:oid conname:name connamespace:oid contype:char condeferrable:bool condeferred:bool "
     "convalidated:bool=t conrelid:oid contypid:oid conindid:oid conparentid:oid confrelid:oid "
     "confupdtype:char confdeltype:char confmatchtype:char conislocal:bool=t coninhcount:int4=0 "
     "connoinherit:bool conkey:_int2 confkey:_int2 conpfeqop:_oid conppeqop:_oid conffeqop:_oid "
     "confdelsetcols:_int2 conexclop:_oid conbin:text",
     add_constraints, true},
    {"pg_database",
     "oid:oid=5 datname:name datdba:oid encoding:int4=6 datlocprovider:char=c datistemplate:bool "
     "datallowconn:bool=t datconnlimit:int4=-1 datfrozenxid:oid datminmxid:oid dattablespace:oid "
     "datcollate:text=C datctype:text=C daticulocale:text datcollversion:text datacl:_text",
     add_databases},
    {"pg_index",
     "*indexrelid:oid indrelid:oid indnatts:int2 indnkeyatts:int2 indisunique:bool indnullsnotdistinct:bool "
     "indisprimary:bool indisexclusion:bool indimmediate:bool=t indisclustered:bool indisvalid:bool=t "
     "indcheckxmin:bool indisready:bool=t indislive:bool=t indisreplident:bool indkey:int2vector "
     "indcollation:oidvector indclass:oidvector indoption:int2vector indexprs:text indpred:text",
     add_indexes, true},
    {"pg_indexes", "schemaname:name tablename:name indexname:name tablespace:name indexdef:text",
     add_index_summaries, true},
    {"pg_namespace", "oid:oid nspname:name nspowner:oid nspacl:_text", add_namespaces, true},
    {"pg_opclass",
     "oid:oid opcmethod:oid opcname:name opcnamespace:oid opcowner:oid opcfamily:oid opcintype:oid "
     "opcdefault:bool=t opckeytype:oid",
     add_operator_classes},
    {"pg_roles",
     "rolname:name rolsuper:bool rolinherit:bool=t rolcreaterole:bool rolcreatedb:bool rolcanlogin:bool=t "
     "rolreplication:bool rolconnlimit:int4=-1 rolpassword:text=******** rolvaliduntil:timestamptz "
     "rolbypassrls:bool "
     "rolconfig:_text oid:oid",
     add_role_rows, true},
    {"pg_settings",
     "name:text setting:text unit:text category:text short_desc:text extra_desc:text context:text=internal "
     "vartype:text source:text=default min_val:text max_val:text enumvals:_text boot_val:text "
     "reset_val:text sourcefile:text sourceline:int4 pending_restart:bool",
     add_settings},
    {"pg_stat_activity",
     "datid:oid=5 datname:name pid:int4 leader_pid:int4 usesysid:oid usename:name application_name:text "
     "client_addr:text client_hostname:text client_port:int4 backend_start:timestamptz "
     "xact_start:timestamptz query_start:timestamptz state_change:timestamptz wait_event_type:text "
     "wait_event:text state:text backend_xid:int8 backend_xmin:int8 query_id:int8 query:text "
     "backend_type:text instance:text",
     add_sessions},
    {"pg_tables",
     "schemaname:name tablename:name tableowner:name tablespace:name hasindexes:bool hasrules:bool "
     "hastriggers:bool rowsecurity:bool",
     add_table_summaries, true},
    {"pg_tablespace", "oid:oid spcname:name spcowner:oid spcacl:_text spcoptions:_text", add_tablespaces},
    {"pg_type",
     "oid:oid typname:name typnamespace:oid typowner:oid typlen:int2 typbyval:bool typtype:char=b "
     "typcategory:char typispreferred:bool typisdefined:bool=t typdelim:char=, typrelid:oid "
     "typsubscript:regproc typelem:oid typarray:oid typinput:regproc typoutput:regproc typreceive:regproc "
     "typsend:regproc typmodin:regproc typmodout:regproc typanalyze:regproc typalign:char typstorage:char "
     "typnotnull:bool typbasetype:oid typtypmod:int4=-1 typndims:int4=0 typcollation:oid typdefaultbin:text "
     "typdefault:text typacl:_text",
     add_types, true},
    {"pg_enum", "oid:oid enumtypid:oid enumsortorder:float4 enumlabel:name", add_enum_labels, true},
    {"pg_extension",
     "oid:oid extname:name extowner:oid extnamespace:oid extrelocatable:bool extversion:text extconfig:_oid "
     "extcondition:_text",
     add_extensions, true},
    {"pg_sequence",
     "*seqrelid:oid seqtypid:oid seqstart:int8 seqincrement:int8 seqmax:int8 seqmin:int8 seqcache:int8 "
     "seqcycle:bool",
     add_sequences, true},
    {"pg_inherits", "*inhrelid:oid inhparent:oid *inhseqno:int4 inhdetachpending:bool", add_inheritance_rows,
     true},
    {"pg_partitioned_table",
     "*partrelid:oid partstrat:char=r partnatts:int2 partdefid:oid partattrs:int2vector partclass:oidvector "
     "partcollation:oidvector partexprs:text",
     add_partitioned_tables, true},
    // Clients join these, which describe objects that the SQL subset lacks.
    {"pg_auth_members", "*roleid:oid *member:oid grantor:oid admin_option:bool", add_membership_rows, true},
    {"pg_default_acl", "oid:oid defaclrole:oid defaclnamespace:oid defaclobjtype:char defaclacl:_text",
     add_default_privilege_rows, true},
    {"pg_user",
     "usename:name usesysid:oid usecreatedb:bool usesuper:bool userepl:bool usebypassrls:bool "
     "passwd:text=******** valuntil:timestamptz useconfig:_text",
     add_user_rows, true},
    {"pg_policy",
     "oid:oid polname:name polrelid:oid polcmd:char polpermissive:bool polroles:_oid polqual:text "
     "polwithcheck:text"},
    {"pg_publication",
     "oid:oid pubname:name pubowner:oid puballtables:bool pubinsert:bool pubupdate:bool pubdelete:bool "
     "pubtruncate:bool pubviaroot:bool"},
    {"pg_publication_namespace", "oid:oid pnpubid:oid pnnspid:oid"},
    {"pg_publication_rel", "oid:oid prpubid:oid prrelid:oid prqual:text prattrs:int2vector"},
    {"pg_range",
     "*rngtypid:oid rngsubtype:oid rngmultitypid:oid rngcollation:oid rngsubopc:oid rngcanonical:regproc "
     "rngsubdiff:regproc"},
    {"pg_statistic_ext",
     "oid:oid stxrelid:oid stxname:name stxnamespace:oid stxowner:oid stxstattarget:int4 stxkeys:int2vector "
     "stxkind:_char stxexprs:text"},
});

}  // namespace

std::span<const SystemRelation> get_table_relations() { return kRelations; }

}  // namespace redoguard::sql
