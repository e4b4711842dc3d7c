#include "query/sql/catalog/pg_objects.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include "query/sql/access/access_catalog.h"
#include "query/sql/catalog/name_qualifier.h"
#include "query/sql/catalog/pg_routines.h"
#include "query/sql/catalog/pg_triggers.h"
#include "query/sql/catalog/previous_meaning.h"
#include "query/sql/catalog/sequence_state.h"
#include "query/sql/parser/name_replacer.h"
#include "query/sql/planner/plan.h"
#include "query/sql/types/record_codec.h"
#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

// A row of a relation of pg_catalog.
struct ObjectAddress {
  std::string_view relation;
  int64_t oid = 0;
  size_t column_number = 0;
};

int64_t get_address_class(const ObjectAddress& address) {
  return get_catalog_relation_oid(*find_system_relation("", address.relation));
}

// A function has one for each overload.
std::vector<ObjectAddress> list_addresses(SystemSchema& schema, const ObjectName& name) {
  if (name.kind == ObjectKind::kTable) {
    const SystemTable* table = schema.find_table(name.name.get_key());
    return table == nullptr ? std::vector<ObjectAddress>()
                            : std::vector{ObjectAddress{"pg_class", table->oid}};
  }
  const NamedObject* object = schema.find_named_object(name);
  std::vector<ObjectAddress> addresses;
  if (object == nullptr) return addresses;
  if (name.kind == ObjectKind::kFunction) {
    for (const FunctionRecord& record : decode_overloads(*object))
      addresses.push_back({"pg_proc", schema.get_function_oid(name.name, record)});
  }
  if (name.kind == ObjectKind::kSchema) addresses.push_back({"pg_namespace", object->oid});
  if (name.kind == ObjectKind::kExtension) addresses.push_back({"pg_extension", object->oid});
  if (name.kind == ObjectKind::kSequence || name.kind == ObjectKind::kView)
    addresses.push_back({"pg_class", object->oid});
  if (name.kind == ObjectKind::kEnum || name.kind == ObjectKind::kDomain)
    addresses.push_back({"pg_type", object->oid});
  return addresses;
}

void add_dependency(SystemRowWriter& writer, const ObjectAddress& object, const ObjectAddress& referenced,
                    std::string_view type) {
  writer.add_row({{"classid", get_address_class(object)},
                  {"objid", object.oid},
                  {"objsubid", object.column_number},
                  {"refclassid", get_address_class(referenced)},
                  {"refobjid", referenced.oid},
                  {"refobjsubid", referenced.column_number},
                  {"deptype", type}});
}

void add_column_dependencies(SystemRowWriter& writer, const SystemTable& table, size_t index) {
  const ColumnDescription& description = table.column_descriptions[index];
  const ObjectAddress column{"pg_class", table.oid, index + 1};
  const bool is_identity = table.columns[index].identity != Identity::kNone;
  for (const std::string& name : description.owned_sequences)
    add_dependency(
        writer,
        {"pg_class", writer.execution.schema.get_object_oid({ObjectKind::kSequence, {table.schema, name}})},
        column, is_identity ? "i" : "a");
  if (description.type_oid >= kFirstUserOid)
    add_dependency(writer, column, {"pg_type", description.type_oid}, "n");
  if (is_identity) return;
  for (const ObjectName& used : description.default_objects) {
    for (const ObjectAddress& address : list_addresses(writer.execution.schema, used))
      add_dependency(writer, {"pg_attrdef", description.default_oid}, address, "n");
  }
}

// Without the one on its table, a parallel pg_restore can create the trigger before it has loaded the rows.
void add_trigger_dependencies(SystemRowWriter& writer, const SystemTable& table, const Trigger& trigger) {
  const ObjectAddress address{"pg_trigger", table.get_trigger_oid(trigger)};
  add_dependency(writer, address, {"pg_class", table.oid}, "a");
  add_dependency(writer, address, {"pg_proc", writer.execution.schema.get_function_oid(trigger.function, {})},
                 "n");
  for (const UsedObject& used : trigger.condition.used_objects) {
    for (const ObjectAddress& referenced : list_addresses(writer.execution.schema, used.object.name))
      add_dependency(writer, address, referenced, "n");
  }
}

void add_table_dependencies(SystemRowWriter& writer, const SystemTable& table) {
  const ObjectAddress address{"pg_class", table.oid};
  for (size_t index = 0; index < table.columns.size(); ++index) add_column_dependencies(writer, table, index);
  for (const Trigger& trigger : table.triggers) add_trigger_dependencies(writer, table, trigger);
  for (const SystemIndex& index : table.all_indexes) {
    if (!index.is_constraint) add_dependency(writer, {"pg_class", index.oid}, address, "a");
  }
  for (const SystemConstraint& constraint : table.constraints) {
    const ObjectAddress own_address{"pg_constraint", constraint.oid};
    add_dependency(writer, own_address, address, "a");
    if (constraint.index != nullptr)
      add_dependency(writer, {"pg_class", constraint.index->oid}, own_address, "i");
    const ForeignKey* key = constraint.foreign_key;
    const SystemTable* parent =
        key != nullptr ? writer.execution.schema.find_table(key->parent_table) : nullptr;
    if (parent == nullptr) continue;
    add_dependency(writer, own_address, {"pg_class", parent->oid}, "n");
    if (const SystemIndex* index = find_referenced_index(*parent, *key))
      add_dependency(writer, own_address, {"pg_class", index->oid}, "n");
  }
}

// With this one, pg_dump first creates a placeholder, and replaces it by the view after the primary key.
void add_rule_dependencies(SystemRowWriter& writer, const NamedObject& view) {
  SystemSchema& schema = writer.execution.schema;
  const ObjectAddress rule{"pg_rewrite", view.oid};
  add_dependency(writer, rule, {"pg_class", view.oid}, "i");
  for (const QualifiedName& name : list_grouped_tables(schema.get_store(), view)) {
    const SystemTable* table = schema.find_table(name.get_key());
    if (table == nullptr) continue;  // A page is missing.
    for (const SystemConstraint& constraint : table->constraints) {
      if (constraint.index != nullptr && constraint.index->is_primary)
        add_dependency(writer, rule, {"pg_constraint", constraint.oid}, "n");
    }
  }
}

void add_view_rules(SystemRowWriter& writer) {
  for (const NamedObject& object : writer.execution.schema.get_named_objects()) {
    if (object.name.kind == ObjectKind::kView)
      writer.add_row({{"oid", object.oid}, {"ev_class", object.oid}});
  }
}

// A view itself has those that PostgreSQL gives to its rule, apart from the above.
void add_dependencies(SystemRowWriter& writer) {
  SystemSchema& schema = writer.execution.schema;
  for (const SystemTable& table : schema.get_tables()) add_table_dependencies(writer, table);
  for (const NamedObject& object : schema.get_named_objects()) {
    if (object.name.kind != ObjectKind::kView && object.name.kind != ObjectKind::kFunction) continue;
    if (object.name.kind == ObjectKind::kView) add_rule_dependencies(writer, object);
    for (const ObjectAddress& address : list_addresses(schema, object.name)) {
      for (const ObjectName& dependency : object.dependencies) {
        for (const ObjectAddress& referenced : list_addresses(schema, dependency))
          add_dependency(writer, address, referenced, "n");
      }
    }
  }
}

void add_comments(SystemRowWriter& writer) {
  SystemSchema& schema = writer.execution.schema;
  const auto add_comment = [&](const ObjectAddress& address, const std::optional<std::string>& comment) {
    if (!comment) return;
    writer.add_row({{"objoid", address.oid},
                    {"classoid", get_address_class(address)},
                    {"objsubid", address.column_number},
                    {"description", comment}});
  };
  for (const SystemTable& table : schema.get_tables()) {
    add_comment({"pg_class", table.oid}, table.comment);
    for (size_t number = 1; const ColumnDescription& column : table.column_descriptions)
      add_comment({"pg_class", table.oid, number++}, column.comment);
    for (const SystemIndex& index : table.all_indexes) add_comment({"pg_class", index.oid}, index.comment);
  }
  for (const NamedObject& object : schema.get_named_objects()) {
    if (!object.comment) continue;
    for (const ObjectAddress& address : list_addresses(schema, object.name))
      add_comment(address, object.comment);
  }
  if (const NamedObject* public_schema = schema.find_named_object(kPublicNamespace.oid);
      public_schema == nullptr || !public_schema->comment)
    add_comment({"pg_namespace", kPublicNamespace.oid}, "standard public schema");
}

// nullopt if `query` cannot be planned. Earlier releases could drop what a view needs, or make views
// recursive, and one such view must not make the catalog unreadable.
std::optional<std::vector<Column>> list_query_columns(SystemSchema& schema, const std::string& query) try {
  const RunContext& run = schema.get_store().get_run();
  // Planning uses other stores.
  const absl::Cleanup attach_run = [&] { schema.get_store().attach_run(run); };
  const PlanPointer plan = PlanCache().get_plan(query, {}, run);
  std::vector<Column> columns;
  columns.reserve(plan->columns.size());
  for (const ResultColumn& column : plan->columns) columns.push_back({column.name, column.type});
  return columns;
} catch (const SqlError& error) {
  if (!error.is_data_dependent() && error.code != sqlstate::kStatementTooComplex) throw;
  return std::nullopt;
}

std::vector<std::string> list_column_names(const std::vector<Column>& columns) {
  std::vector<std::string> names(columns.size());
  std::ranges::transform(columns, names.begin(), &Column::name);
  return names;
}

void add_view_summaries(SystemRowWriter& writer) {
  for (const NamedObject& object : writer.execution.schema.get_named_objects()) {
    if (object.name.kind != ObjectKind::kView) continue;
    writer.add_row(
        {{"schemaname", object.name.name.schema},
         {"viewname", object.name.name.name},
         {"viewowner",
          describe_access(writer.execution, {SecurableKind::kView, object.name.name}).owner_name}});
    if (writer.is_column_used("definition"))
      writer.set_cells({{"definition", format_view_query(writer.execution, object)}});
  }
}

SequenceState read_shown_state(SystemExecution& execution, const SequenceDefinition& sequence) {
  return read_sequence_state(execution.schema.get_store(), sequence, execution.context.branch);
}

void add_sequence_states(SystemRowWriter& writer) {
  for (const NamedObject& object : writer.execution.schema.get_named_objects()) {
    if (object.name.kind != ObjectKind::kSequence ||
        !has_privilege(writer.execution, {SecurableKind::kSequence, object.name.name}, privilege::kSelect))
      continue;
    const SequenceState state =
        read_shown_state(writer.execution, decode_record<SequenceDefinition>(object.definition));
    writer.add_row({{"sequence_key", object.name.name.get_key()},
                    {"last_value", state.value},
                    {"is_called", state.is_used}});
  }
}

void add_sequence_summaries(SystemRowWriter& writer) {
  for (const NamedObject& object : writer.execution.schema.get_named_objects()) {
    if (object.name.kind != ObjectKind::kSequence) continue;
    const auto sequence = decode_record<SequenceDefinition>(object.definition);
    writer.add_row(
        {{"schemaname", object.name.name.schema},
         {"sequencename", object.name.name.name},
         {"sequenceowner",
          describe_access(writer.execution, {SecurableKind::kSequence, object.name.name}).owner_name},
         {"data_type", sequence.type_oid},
         {"start_value", sequence.start},
         {"min_value", sequence.minimum},
         {"max_value", sequence.maximum},
         {"increment_by", sequence.increment},
         {"cycle", sequence.is_cyclic},
         {"cache_size", sequence.cache_size}});
    // A transaction that reads the state conflicts with every reservation.
    if (!writer.is_column_used("last_value") ||
        !has_privilege(writer.execution, {SecurableKind::kSequence, object.name.name},
                       privilege::kSelect | privilege::kUsage))
      continue;
    if (const SequenceState state = read_shown_state(writer.execution, sequence); state.is_used)
      writer.set_cells({{"last_value", state.value}});
  }
}

void add_initial_privileges(SystemRowWriter& writer) {
  for (const SystemNamespace& schema : {kCatalogNamespace, kInformationNamespace}) {
    writer.add_row({{"objoid", schema.oid},
                    {"classoid", get_address_class({"pg_namespace"})},
                    {"initprivs", describe_system_schema_access(writer.execution).privileges}});
  }
}

void visit_domain_checks(SystemSchema& schema,
                         absl::FunctionRef<void(const NamedObject&, const CheckDefinition&, int64_t)> visit) {
  for (const NamedObject& object : schema.get_named_objects()) {
    if (object.name.kind != ObjectKind::kDomain) continue;
    const auto domain = decode_record<DomainDefinition>(object.definition);
    for (const CheckDefinition& check : domain.checks)
      visit(object, check, schema.get_domain_check_oid(object.oid, check.name));
  }
}

Value get_view_definition(SystemExecution& execution, std::span<const Value> arguments) {
  const NamedObject* object = execution.schema.find_named_object(arguments[0].get_integer());
  if (object == nullptr || object->name.kind != ObjectKind::kView) return {};
  return execution.arena.copy_bytes(format_view_query(execution, *object));
}

// The privileges of an object whose list is NULL.
Value get_default_privileges(SystemExecution& execution, std::span<const Value> arguments) {
  struct Privileges {
    std::string_view kind;
    std::string_view of_owner;
    std::string_view of_public;
  };
  constexpr auto kPrivileges = std::to_array<Privileges>({{"r", "arwdDxt"},
                                                          {"s", "rwU"},
                                                          {"n", "UC"},
                                                          {"f", "X", "X"},
                                                          {"d", "CTc", "Tc"},
                                                          {"l", "U", "U"},
                                                          {"T", "U", "U"},
                                                          {"t", "C"},
                                                          {"L", "rw"},
                                                          {"F", "U"},
                                                          {"S", "U"}});
  const auto* privileges = std::ranges::find(kPrivileges, arguments[0].get_bytes(), &Privileges::kind);
  if (privileges == kPrivileges.end())
    throw_error(sqlstate::kInvalidParameterValue, "unrecognized object type \"{}\"",
                arguments[0].get_bytes());
  std::string owner(get_role_name(execution, arguments.last(1)).get_bytes());
  if (!std::ranges::all_of(owner, [](char byte) { return absl::ascii_isalnum(byte) || byte == '_'; }))
    owner = quote_identifier(owner, true);
  std::vector<std::string> items;
  if (!privileges->of_public.empty()) items.push_back(fmt::format("={}/{}", privileges->of_public, owner));
  items.push_back(fmt::format("{0}={1}/{0}", owner, privileges->of_owner));
  return parse_text_value(get_array_type(TypeId::kText),
                          execution.arena.copy_bytes(format_text_array(items)).get_bytes(), {},
                          execution.arena);
}

// These take an element of the form name=value.
Value get_option_name(SystemExecution& /*execution*/, std::span<const Value> arguments) {
  return Value::make_bytes(arguments[0].get_bytes().substr(0, arguments[0].get_bytes().find('=')));
}

Value get_option_value(SystemExecution& /*execution*/, std::span<const Value> arguments) {
  const size_t offset = arguments[0].get_bytes().find('=');
  return offset == ByteSpan::npos ? Value() : Value::make_bytes(arguments[0].get_bytes().substr(offset + 1));
}

constexpr auto kObjectRelations = std::to_array<SystemRelation>({
    {"pg_depend",
     "classid:oid objid:oid objsubid:int4 refclassid:oid refobjid:oid refobjsubid:int4 deptype:char",
     add_dependencies, true},
    {"pg_description", "*objoid:oid *classoid:oid *objsubid:int4 description:text", add_comments, true},
    {"pg_init_privs", "*objoid:oid *classoid:oid *objsubid:int4=0 privtype:char=i initprivs:_text",
     add_initial_privileges, true},
    {"pg_rewrite",
     "oid:oid rulename:name=_RETURN ev_class:oid ev_type:char=1 ev_enabled:char=O is_instead:bool=t "
     "ev_qual:text "
     "ev_action:text",
     add_view_rules, true},
    {"pg_sequence_state", "sequence_key:text last_value:int8 is_called:bool", add_sequence_states, true},
    {"pg_sequences",
     "schemaname:name sequencename:name sequenceowner:name data_type:regtype start_value:int8 min_value:int8 "
     "max_value:int8 increment_by:int8 cycle:bool cache_size:int8 last_value:int8",
     add_sequence_summaries, true},
    {"pg_views", "schemaname:name viewname:name viewowner:name definition:text", add_view_summaries, true},
});

constexpr auto kObjectFunctions = std::to_array<SystemFunction>({
    {"_pg_option_name", get_option_name, TypeId::kText, {TypeId::kText}},
    {"_pg_option_value", get_option_value, TypeId::kText, {TypeId::kText}},
    {"acldefault",
     get_default_privileges,
     get_array_type(TypeId::kText),
     {TypeId::kInternalChar, TypeId::kOid},
     0,
     true},
    {"pg_get_viewdef", get_view_definition, TypeId::kText, {TypeId::kRegclass, TypeId::kBoolean}, 1, true},
});

}  // namespace

std::vector<Column> list_view_columns(SystemSchema& schema, const QualifiedName& name) {
  return list_query_columns(schema, fmt::format("SELECT * FROM {}.{}", format_identifier(name.schema),
                                                format_identifier(name.name)))
      .value_or(std::vector<Column>());
}

std::string format_view_query(SystemExecution& execution, const NamedObject& view) {
  const auto record = decode_record<ViewRecord>(view.definition);
  const SearchPath path = execution.get_search_path();
  std::string query = qualify_view_query(record, path, [&execution](const ObjectName& relation) {
    return list_column_names(list_view_columns(execution.schema, relation.name));
  });
  if (!record.uses_current_rules.value) {
    query = restore_integer_positions(query);
    // A restored dump gets the mark, so the text must spell out the meaning of release 0.7.0 if it has one.
    if (std::string previous_query = add_previous_column_names(query);
        previous_query != query &&
        list_query_columns(execution.schema, make_search_path_prefix(path) + previous_query))
      query = std::move(previous_query);
  }
  const std::optional<std::vector<Column>> columns =
      list_query_columns(execution.schema, make_search_path_prefix(path) + query);
  if (columns && list_column_names(*columns) == record.column_names) return fmt::format(" {};", query);
  std::vector<std::string> names(record.column_names.size());
  std::ranges::transform(record.column_names, names.begin(), format_identifier);
  return fmt::format(" SELECT {0} FROM ({1}) {2}({0});", fmt::to_string(fmt::join(names, ", ")), query,
                     format_identifier(view.name.name.name));
}

std::string make_sequence_query(const QualifiedName& sequence) {
  return fmt::format(
      "SELECT last_value, 0::bigint, is_called FROM pg_catalog.pg_sequence_state WHERE sequence_key = {}",
      quote_string_constant(sequence.get_key()));
}

void add_domain_constraints(SystemRowWriter& writer) {
  visit_domain_checks(writer.execution.schema, [&writer](const NamedObject& domain,
                                                         const CheckDefinition& check, int64_t oid) {
    writer.add_row({{"oid", oid},
                    {"conname", check.name},
                    {"connamespace", writer.execution.schema.get_namespace_oid(domain.name.name.schema)},
                    {"contype", "c"},
                    {"contypid", domain.oid},
                    {"confupdtype", " "},
                    {"confdeltype", " "},
                    {"confmatchtype", " "},
                    {"conbin", "(" + check.condition.text + ")"}});
  });
}

std::optional<std::string> format_domain_constraint(SystemSchema& schema, int64_t oid) {
  std::optional<std::string> text;
  visit_domain_checks(schema,
                      [&](const NamedObject& /*domain*/, const CheckDefinition& check, int64_t own_oid) {
                        if (own_oid == oid) text = fmt::format("CHECK (({}))", check.condition.text);
                      });
  return text;
}

std::span<const SystemRelation> get_object_relations() { return kObjectRelations; }
std::span<const SystemFunction> get_object_functions() { return kObjectFunctions; }

}  // namespace redoguard::sql
