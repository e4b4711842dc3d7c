#include "query/sql/catalog/trigger_statements.h"

#include <algorithm>

namespace redoguard::sql {

void create_trigger(SchemaStatement& statement, const PgQuery__CreateTrigStmt& node) {
  if (node.isconstraint != 0) throw_unsupported("CREATE CONSTRAINT TRIGGER");
  if (node.n_transition_rels > 0) throw_unsupported("CREATE TRIGGER ... REFERENCING");
  const ObjectName relation = *statement.find_relation(*node.relation, false);
  if (relation.kind == ObjectKind::kView) throw_unsupported("a trigger on a view");
  if (relation.kind != ObjectKind::kTable) throw_missing_table(relation.name, relation);
  alter_table(statement, relation);
}

void drop_trigger(SchemaStatement& statement, const PgQuery__DropStmt& node) {
  const NodeList names(node.objects[0]->list->items, node.objects[0]->list->n_items);
  const bool is_conditional = node.missing_ok != 0;
  const std::optional<CatalogObject> table = statement.find_object(
      ObjectKind::kTable, get_qualified_name(names.first(names.size() - 1)), is_conditional);
  if (!table) return;
  const std::string_view name = get_string(*names.back());
  const TableRecord record = statement.catalog.get_table(table->name);
  if (std::ranges::count(record.definition.triggers, name, &TriggerDefinition::name) == 0) {
    return statement.fail_or_skip(
        is_conditional, sqlstate::kUndefinedObject,
        fmt::format(R"(trigger "{}" for table "{}" does not exist)", name, table->name.name.name));
  }
  edit_table(statement.store, record, [name](TableDefinition& definition) {
    std::erase_if(definition.triggers, [name](const TriggerDefinition& other) { return other.name == name; });
  });
}

}  // namespace redoguard::sql
