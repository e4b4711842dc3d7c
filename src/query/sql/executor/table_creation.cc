// Creates the table of CREATE TABLE AS or SELECT INTO.

#include "query/sql/catalog/schema_statement.h"
#include "query/sql/catalog/system_schema.h"
#include "query/sql/executor/execution.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

std::string format_column_type(TreeStore& store, Type type) {
  if (get_element_type(type.id) != TypeId::kEnum) return format_type(type);
  for (const CatalogObject& object : list_objects(store)) {
    add_current_cost(object.definition.size());
    if (object.name.kind == ObjectKind::kEnum &&
        decode_record<EnumType>(object.definition).get_type().modifier == type.modifier)
      return format_qualified_name(object.name.name) + (is_array_type(type.id) ? "[]" : "");
  }
  throw_error(sqlstate::kUndefinedObject, "the enum type with OID {} does not exist", type.modifier);
}

}  // namespace

const Table* create_result_table(Execution& execution) {
  const CreatedTable& created = *execution.body.created_table;
  TreeStore& store = execution.buffers.store;
  SchemaStatement statement(store, execution.body.search_path_prefix, execution.context);
  const QualifiedName name = statement.catalog.qualify_new_name(created.name);
  const bool exists = statement.catalog.is_relation_name_used(name);
  std::vector<std::string> columns;
  columns.reserve(created.columns.size());
  for (const ResultColumn& column : created.columns) {
    const DomainName& domain = execution.body.result_domains[columns.size()];
    columns.push_back(format_identifier(column.name) + ' ' +
                      (domain && !domain->name.empty()
                           ? format_identifier(domain->schema) + '.' + format_identifier(domain->name)
                           : format_column_type(store, column.type)));
  }
  execute_schema_statement(
      store,
      fmt::format("CREATE TABLE {} {} ({})", created.is_conditional ? "IF NOT EXISTS" : "",
                  format_qualified_name(name), fmt::join(columns, ", ")),
      execution.context);
  if (exists || created.skips_rows) return nullptr;
  const std::optional<TableRecord> record = find_table_record(store, name.get_key());
  if (!record) return nullptr;  // A page is missing.
  Table table = build_table(*record);
  // As in PostgreSQL, the NULL of an outer join or of a missing row has a domain without passing its NOT
  // NULL.
  std::erase_if(table.checks, [](const auto& check) { return !check.not_null_column.empty(); });
  return execution.buffers.used_partitions.insert(std::make_shared<const Table>(std::move(table)))
      .first->get();
}

}  // namespace redoguard::sql
