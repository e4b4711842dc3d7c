// The views of information_schema, with the columns of PostgreSQL 15.

#include <absl/strings/ascii.h>

#include "query/sql/catalog/pg_objects.h"
#include "query/sql/catalog/system_relation.h"
#include "query/sql/types/interval.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

constexpr int32_t kMaxCharacterSize = 4;
constexpr int32_t kUnlimitedOctetLength = 1 << 30;

std::string get_database_name(const SystemRowWriter& writer) {
  return writer.execution.get_session().get_database_name();
}

void add_table_row(SystemRowWriter& writer, const Table& table) {
  writer.add_row({{"table_catalog", get_database_name(writer)},
                  {"table_schema", table.schema},
                  {"table_name", table.get_local_name()}});
}

void add_constraint_row(SystemRowWriter& writer, const Table& table, std::string_view name) {
  add_table_row(writer, table);
  writer.set_cells({{"constraint_catalog", get_database_name(writer)},
                    {"constraint_schema", table.schema},
                    {"constraint_name", name}});
}

void add_schemata(SystemRowWriter& writer) {
  for (const SystemNamespace& schema : writer.execution.schema.list_namespaces()) {
    writer.add_row({{"catalog_name", get_database_name(writer)},
                    {"schema_name", schema.name},
                    {"schema_owner", writer.execution.get_session().get_user_name()}});
  }
}

void visit_views(SystemRowWriter& writer, absl::FunctionRef<void(const NamedObject&, Table)> visit_view) {
  for (const NamedObject& object : writer.execution.schema.get_named_objects()) {
    if (object.name.kind == ObjectKind::kView)
      visit_view(object, {.name = object.name.name.get_key(), .schema = object.name.name.schema});
  }
}

void add_views(SystemRowWriter& writer) {
  visit_views(writer, [&writer](const NamedObject& object, const Table& view) {
    add_table_row(writer, view);
    if (writer.is_column_used("view_definition"))
      writer.set_cells({{"view_definition", format_view_query(writer.execution, object)}});
  });
}

void add_tables(SystemRowWriter& writer) {
  visit_views(writer, [&writer](const NamedObject& /*object*/, const Table& view) {
    add_table_row(writer, view);
    writer.set_cells({{"table_type", "VIEW"}, {"is_insertable_into", "NO"}});
  });
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    add_table_row(writer, table);
    writer.set_cells({{"table_type", "BASE TABLE"}});
  }
}

void describe_type_limits(SystemRowWriter& writer, Type type) {
  const int32_t size = type.modifier - kModifierOffset;
  if (is_string_type(type.id)) {
    writer.set_cells(
        {{"character_octet_length", size < 0 ? kUnlimitedOctetLength : size * kMaxCharacterSize}});
    if (size >= 0) writer.set_cells({{"character_maximum_length", size}});
  } else if (is_integer_type(type.id)) {
    writer.set_cells({{"numeric_precision", get_type_length(type.id) * 8},
                      {"numeric_precision_radix", 2},
                      {"numeric_scale", 0}});
  } else if (type.id == TypeId::kNumeric) {
    writer.set_cells({{"numeric_precision_radix", 10}});
    if (size >= 0) writer.set_cells({{"numeric_precision", size >> 16}, {"numeric_scale", size & 0xFFFF}});
  } else if (is_float_type(type.id)) {
    writer.set_cells(
        {{"numeric_precision", type.id == TypeId::kReal ? 24 : 53}, {"numeric_precision_radix", 2}});
  } else if (is_datetime_type(type.id) || type.id == TypeId::kTime || type.id == TypeId::kInterval) {
    writer.set_cells(
        {{"datetime_precision", type.id == TypeId::kDate ? 0 : std::min(type.modifier & 0xFFFF, 6)}});
  }
  if (type.id == TypeId::kInterval && type.modifier >= 0 && type.modifier >> 16 != kAllIntervalFields)
    writer.set_cells(
        {{"interval_type", absl::AsciiStrToUpper(format_interval_modifier(type.modifier).substr(1))}});
}

void describe_user_type(SystemRowWriter& writer, int64_t oid) {
  const NamedObject* type =
      oid < kFirstUserOid ? nullptr : writer.execution.schema.find_named_object(oid & ~1);
  if (type == nullptr) return;
  const auto& [schema, name] = type->name.name;
  if (type->name.kind == ObjectKind::kDomain)
    return writer.set_cells(
        {{"domain_catalog", get_database_name(writer)}, {"domain_schema", schema}, {"domain_name", name}});
  writer.set_cells({{"udt_schema", schema}, {"udt_name", oid == type->oid ? name : '_' + name}});
  if (oid == type->oid) writer.set_cells({{"data_type", "USER-DEFINED"}});
}

void describe_identity(SystemRowWriter& writer, const SystemTable& table, size_t index) {
  const Identity identity = table.columns[index].identity;
  const std::vector<std::string>& names = table.column_descriptions[index].owned_sequences;
  if (identity == Identity::kNone || names.empty()) return;
  const NamedObject* object =
      writer.execution.schema.find_named_object({ObjectKind::kSequence, {table.schema, names[0]}});
  if (object == nullptr) return;
  const auto sequence = decode_record<SequenceDefinition>(object->definition);
  writer.set_cells({{"is_identity", "YES"},
                    {"identity_generation", identity == Identity::kAlways ? "ALWAYS" : "BY DEFAULT"},
                    {"identity_start", std::to_string(sequence.start)},
                    {"identity_increment", std::to_string(sequence.increment)},
                    {"identity_maximum", std::to_string(sequence.maximum)},
                    {"identity_minimum", std::to_string(sequence.minimum)},
                    {"identity_cycle", sequence.is_cyclic ? "YES" : "NO"}});
}

void add_column_row(SystemRowWriter& writer, const Table& table, size_t index) {
  const Column& column = table.columns[index];
  add_table_row(writer, table);
  writer.set_cells({{"column_name", column.name},
                    {"ordinal_position", index + 1},
                    {"is_nullable", column.is_not_null ? "NO" : "YES"},
                    {"data_type", is_array_type(column.type.id) ? "ARRAY" : get_type_name(column.type.id)},
                    {"udt_catalog", get_database_name(writer)},
                    {"udt_name", get_internal_type_name(column.type.id)},
                    {"dtd_identifier", std::to_string(index + 1)}});
  describe_type_limits(writer, column.type);
}

void add_columns(SystemRowWriter& writer) {
  visit_views(writer, [&writer](const NamedObject& object, Table view) {
    view.columns = list_view_columns(writer.execution.schema, object.name.name);
    for (size_t index = 0; index < view.columns.size(); ++index) {
      add_column_row(writer, view, index);
      describe_user_type(writer, get_described_type_oid(view.columns[index].type));
      writer.set_cells({{"is_updatable", "NO"}});
    }
  });
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    for (size_t index = 0; index < table.columns.size(); ++index) {
      const Column& column = table.columns[index];
      add_column_row(writer, table, index);
      const ColumnDescription& description = table.column_descriptions[index];
      describe_user_type(writer, description.type_oid);
      describe_identity(writer, table, index);
      writer.set_cells(
          {{"column_default", format_default(table, index, writer.execution.context.time_zone)}});
      if (column.generation)
        writer.set_cells(
            {{"is_generated", "ALWAYS"}, {"generation_expression", "(" + description.generation_text + ")"}});
    }
  }
}

void add_table_constraints(SystemRowWriter& writer) {
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    for (const SystemConstraint& constraint : table.constraints) {
      add_constraint_row(writer, table, constraint.name);
      if (const ForeignKey* key = constraint.foreign_key) {
        writer.set_cells({{"constraint_type", "FOREIGN KEY"},
                          {"is_deferrable", key->is_deferrable ? "YES" : "NO"},
                          {"initially_deferred", key->is_initially_deferred ? "YES" : "NO"}});
      } else if (constraint.index == nullptr) {
        writer.set_cells({{"constraint_type", "CHECK"}});
      } else if (constraint.index->is_primary) {
        writer.set_cells({{"constraint_type", "PRIMARY KEY"}});
      } else {
        writer.set_cells({{"constraint_type", "UNIQUE"}, {"nulls_distinct", "YES"}});
      }
    }
  }
}

void add_key_columns(SystemRowWriter& writer) {
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    for (const SystemConstraint& constraint : table.constraints) {
      if (constraint.check != nullptr) continue;
      for (size_t position = 1; const size_t index : constraint.column_indexes) {
        add_constraint_row(writer, table, constraint.name);
        if (constraint.foreign_key != nullptr)
          writer.set_cells({{"position_in_unique_constraint", position}});
        writer.set_cells({{"column_name", table.columns[index].name}, {"ordinal_position", position++}});
      }
    }
  }
}

constexpr auto kInformationSchemaRelations = std::to_array<SystemRelation>({
    {"columns",
     "table_catalog:name table_schema:name table_name:name column_name:name ordinal_position:int4 "
     "column_default:varchar is_nullable:yes_or_no data_type:varchar character_maximum_length:int4 "
     "character_octet_length:int4 numeric_precision:int4 numeric_precision_radix:int4 numeric_scale:int4 "
     "datetime_precision:int4 interval_type:varchar interval_precision:int4 character_set_catalog:name "
     "character_set_schema:name character_set_name:name collation_catalog:name collation_schema:name "
     "collation_name:name domain_catalog:name domain_schema:name domain_name:name udt_catalog:name "
     "udt_schema:name=pg_catalog udt_name:name scope_catalog:name scope_schema:name scope_name:name "
     "maximum_cardinality:int4 dtd_identifier:name is_self_referencing:yes_or_no=NO is_identity:yes_or_no=NO "
     "identity_generation:varchar identity_start:varchar identity_increment:varchar identity_maximum:varchar "
     "identity_minimum:varchar identity_cycle:yes_or_no=NO is_generated:varchar=NEVER "
     "generation_expression:varchar is_updatable:yes_or_no=YES",
     add_columns, true},
    {"key_column_usage",
     "constraint_catalog:name constraint_schema:name constraint_name:name table_catalog:name "
     "table_schema:name table_name:name column_name:name ordinal_position:int4 "
     "position_in_unique_constraint:int4",
     add_key_columns, true},
    {"schemata",
     "catalog_name:name schema_name:name schema_owner:name default_character_set_catalog:name "
     "default_character_set_schema:name default_character_set_name:name sql_path:varchar",
     add_schemata, true},
    {"table_constraints",
     "constraint_catalog:name constraint_schema:name constraint_name:name table_catalog:name "
     "table_schema:name table_name:name constraint_type:varchar is_deferrable:yes_or_no=NO "
     "initially_deferred:yes_or_no=NO enforced:yes_or_no=YES nulls_distinct:yes_or_no",
     add_table_constraints, true},
    {"tables",
     "table_catalog:name table_schema:name table_name:name table_type:varchar "
     "self_referencing_column_name:name reference_generation:varchar user_defined_type_catalog:name "
     "user_defined_type_schema:name user_defined_type_name:name is_insertable_into:yes_or_no=YES "
     "is_typed:yes_or_no=NO commit_action:varchar",
     add_tables, true},
    {"views",
     "table_catalog:name table_schema:name table_name:name view_definition:varchar check_option:varchar=NONE "
     "is_updatable:yes_or_no=NO is_insertable_into:yes_or_no=NO is_trigger_updatable:yes_or_no=NO "
     "is_trigger_deletable:yes_or_no=NO is_trigger_insertable_into:yes_or_no=NO",
     add_views, true},
});

}  // namespace

std::span<const SystemRelation> get_information_schema_relations() { return kInformationSchemaRelations; }

}  // namespace redoguard::sql
