#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "query/sql/binder/catalog_binder.h"
#include "query/sql/catalog/name_qualifier.h"
#include "query/sql/planner/plan.h"
#include "query/sql/routine/function_record.h"
#include "query/sql/routine/function_statements.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

std::string get_view_query(std::string_view statement_text) {
  const std::vector<Token> tokens = scan_tokens(statement_text);
  const auto keyword = std::ranges::find_if(tokens, [](const Token& token) { return token.is_word("as"); });
  return std::string(get_source_text({keyword + 1, tokens.end()}));
}

// Finds the objects that `query` names. It may also list a relation that an item of WITH hides.
std::vector<ViewReference> list_view_references(SchemaStatement& statement, const Node& query) {
  std::vector<ViewReference> references;
  const auto add_object = [&](ObjectKind kind, NodeList names) {
    if (names.size() > 2 || (names.size() == 2 && get_string(*names[0]) == "pg_catalog")) return;
    const QualifiedName name = get_qualified_name(names);
    if (const std::optional<CatalogObject> object = statement.catalog.find_object(kind, name))
      references.push_back({name, object->name});
  };
  visit_nodes(query.base, [&](const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && may_be_stored_function(*node.func_call))
      add_object(ObjectKind::kFunction, {node.func_call->funcname, node.func_call->n_funcname});
    if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST)
      add_object(ObjectKind::kEnum, {node.type_cast->type_name->names, node.type_cast->type_name->n_names});
    if (node.node_case != PG_QUERY__NODE__NODE_RANGE_VAR) return;
    const QualifiedName name = get_relation_name(*node.range_var);
    const std::optional<ObjectName> relation = statement.catalog.find_relation(name);
    if (!relation || (relation->kind != ObjectKind::kTable && relation->kind != ObjectKind::kView)) return;
    const size_t column_count =
        relation->kind == ObjectKind::kTable
            ? statement.catalog.get_table(*relation).definition.columns.size()
            : decode_record<ViewRecord>(
                  statement.catalog.find_object(ObjectKind::kView, relation->name)->definition)
                  .column_names.size();
    references.push_back({name, *relation, static_cast<uint32_t>(column_count)});
  });
  return references;
}

PlanPointer plan_view_query(SchemaStatement& statement, const std::string& query) {
  const RunContext& run = statement.store.get_run();
  // Planning uses other stores.
  const absl::Cleanup attach_run = [&] { statement.store.attach_run(run); };
  return PlanCache().get_plan(std::string(get_search_path_prefix(statement.text)) + query, {}, run);
}

void check_replacement(SchemaStatement& statement, const QualifiedName& name,
                       const std::vector<ResultColumn>& columns) {
  const std::vector<ResultColumn> old_columns =
      plan_view_query(statement, fmt::format("SELECT * FROM {}.{}", format_identifier(name.schema),
                                             format_identifier(name.name)))
          ->columns;
  if (columns.size() < old_columns.size() ||
      !std::equal(old_columns.begin(), old_columns.end(), columns.begin()))
    throw_error(sqlstate::kInvalidTableDefinition,
                "cannot drop, rename or change the type of a column of view \"{}\"", name.name);
}

}  // namespace

void create_view(SchemaStatement& statement, const PgQuery__ViewStmt& node) {
  require_only_fields(node.base, {"view", "aliases", "query", "replace"});
  if (uses_system_catalog(*node.query)) throw_unsupported("a view on the system catalog");
  if (has_locking_clause(*node.query)) throw_unsupported("a locking clause in a view");
  const QualifiedName name = statement.catalog.qualify_new_name(get_relation_name(*node.view));
  ViewRecord view{get_view_query(statement.text)};
  const PlanPointer plan = plan_view_query(statement, view.query);
  if (plan->kind != StatementKind::kSelect || plan->call_effect != CallEffect::kNone)
    throw_unsupported("a view that writes or locks rows");
  if (!plan->parameter_types.empty()) throw_error(sqlstate::kUndefinedParameter, "a view has no parameters");
  std::vector<ResultColumn> columns = plan->columns;
  if (node.n_aliases > columns.size())
    throw_error(sqlstate::kSyntaxError, "CREATE VIEW specifies more column names than columns");
  for (size_t index = 0; index < columns.size(); ++index) {
    if (index < node.n_aliases) columns[index].name = get_string(*node.aliases[index]);
    if (std::ranges::count(view.column_names, columns[index].name) > 0)
      throw_error(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", columns[index].name);
    view.column_names.push_back(columns[index].name);
  }
  if (statement.catalog.is_relation_name_used(name)) {
    const std::optional<ObjectName> existing = statement.catalog.find_relation(name);
    if (node.replace == 0 || !existing)
      throw_error(sqlstate::kDuplicateTable, "relation \"{}\" already exists", name.name);
    if (existing->kind != ObjectKind::kView)
      throw_error(sqlstate::kWrongObjectType, "\"{}\" is not a view", name.name);
    check_replacement(statement, name, columns);
  } else if (statement.catalog.is_object_name_used(ObjectKind::kEnum, name)) {
    throw_error(sqlstate::kDuplicateObject, "type \"{}\" already exists", name.name);
  }
  view.query = add_query_literal_offsets(
      view.query, statement.context,
      [&statement](const std::string& query) { return plan_view_query(statement, query)->parameter_types; });
  view.references = list_view_references(statement, *node.query);
  CatalogObject object{{ObjectKind::kView, name}, encode_record(view)};
  for (const ViewReference& reference : view.references) {
    if (reference.object != object.name && std::ranges::count(object.dependencies, reference.object) == 0)
      object.dependencies.push_back(reference.object);
  }
  store_object(statement.store, object);
}

}  // namespace redoguard::sql
