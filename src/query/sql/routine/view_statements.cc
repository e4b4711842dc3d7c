#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "query/sql/access/plan_access.h"
#include "query/sql/binder/catalog_binder.h"
#include "query/sql/catalog/name_qualifier.h"
#include "query/sql/catalog/previous_meaning.h"
#include "query/sql/catalog/previous_syntax.h"
#include "query/sql/planner/plan.h"
#include "query/sql/routine/function_record.h"
#include "query/sql/routine/function_statements.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

constexpr uint32_t kSequenceColumnCount = 3;

std::string get_view_query(std::string_view statement_text) {
  const std::vector<Token> tokens = scan_tokens(statement_text);
  const auto keyword = std::ranges::find_if(tokens, [](const Token& token) { return token.is_word("as"); });
  return std::string(get_source_text({keyword + 1, tokens.end()}));
}

uint32_t count_relation_columns(SchemaStatement& statement, const CatalogObject& object) {
  if (object.name.kind == ObjectKind::kTable)
    return statement.catalog.get_table(object.name).definition.columns.size();
  if (object.name.kind == ObjectKind::kView)
    return decode_record<ViewRecord>(object.definition).column_names.size();
  return object.name.kind == ObjectKind::kSequence ? kSequenceColumnCount : 0;
}

// The objects that `query` names.
std::vector<ViewReference> list_view_references(SchemaStatement& statement, const Node& query) {
  std::vector<ViewReference> references;
  const auto add_object = [&](ObjectKind kind, const QualifiedName& name, int32_t /*location*/) {
    if (const std::optional<CatalogObject> object = statement.catalog.find_object(kind, name))
      references.push_back({name, object->name, count_relation_columns(statement, *object)});
  };
  const std::set<const Node*> with_references = list_with_references(query);
  visit_nodes(query.base, [&](const Node& node) {
    visit_object_names(node, add_object);
    if (node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR && !with_references.contains(&node))
      add_object(ObjectKind::kView, get_relation_name(*node.range_var), node.range_var->location);
  });
  return references;
}

PlanPointer plan_query_text(TreeStore& store, const std::string& query) {
  const RunContext& run = store.get_run();
  // Planning uses other stores.
  const absl::Cleanup attach_run = [&] { store.attach_run(run); };
  return PlanCache().get_plan(query, {}, run);
}

PlanPointer plan_view(TreeStore& store, const QualifiedName& view) {
  return plan_query_text(store, fmt::format("SELECT * FROM {}.{}", format_identifier(view.schema),
                                            format_identifier(view.name)));
}

PlanPointer plan_view_query(SchemaStatement& statement, const std::string& query) {
  return plan_query_text(statement.store, std::string(get_search_path_prefix(statement.text)) + query);
}

void check_replacement(SchemaStatement& statement, const QualifiedName& name,
                       const std::vector<ResultColumn>& columns) {
  const std::vector<ResultColumn> old_columns = plan_view(statement.store, name)->columns;
  if (columns.size() < old_columns.size() ||
      !std::equal(old_columns.begin(), old_columns.end(), columns.begin()))
    throw_error(sqlstate::kInvalidTableDefinition,
                "cannot drop, rename or change the type of a column of view \"{}\"", name.name);
}

// Such a view could not be planned, and so would have no columns.
void check_no_recursion(SchemaStatement& statement, const ObjectName& view,
                        std::span<const ViewReference> references) {
  std::vector<ObjectName> names(references.size());
  std::ranges::transform(references, names.begin(), &ViewReference::object);
  for (std::set<QualifiedName> visited_names; !names.empty();) {
    const ObjectName name = std::move(names.back());
    names.pop_back();
    if (name == view) throw_unsupported("a view that refers to itself");
    if (name.kind != ObjectKind::kView || !visited_names.insert(name.name).second) continue;
    if (const std::optional<CatalogObject> object = statement.catalog.find_object(name.kind, name.name))
      names.insert(names.end(), object->dependencies.begin(), object->dependencies.end());
  }
}

std::vector<ViewReference> list_unrecorded_sequences(const CatalogObject& view, const ViewRecord& record,
                                                     const std::set<QualifiedName>& existing_sequences) {
  std::vector<ViewReference> sequences;
  const auto add_sequence = [&](ObjectKind kind, const QualifiedName& name, int32_t /*location*/) {
    if (kind != ObjectKind::kSequence ||
        std::ranges::count(record.references, name, &ViewReference::written_name) > 0)
      return;
    // The search path of the reader resolves the name. It is assumed to start with the schema of the view.
    for (const std::string& schema : {view.name.name.schema, std::string(kPublicSchema)}) {
      const QualifiedName sequence{name.schema.empty() ? schema : name.schema, name.name};
      if (existing_sequences.contains(sequence))
        return sequences.push_back({name, {kind, sequence}, kSequenceColumnCount});
    }
  };
  const ParseTree tree(record.query);
  const std::set<const Node*> with_references = list_with_references(tree.get_root());
  visit_nodes(tree.get_root().base, [&](const Node& node) {
    visit_object_names(node, add_sequence);
    if (node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR && !with_references.contains(&node))
      add_sequence(ObjectKind::kSequence, get_relation_name(*node.range_var), node.range_var->location);
  });
  return sequences;
}

}  // namespace

void create_view(SchemaStatement& statement, const PgQuery__ViewStmt& node) {
  require_only_fields(node.base, {"view", "aliases", "query", "replace"});
  if (uses_system_catalog(*node.query)) throw_unsupported("a view on the system catalog");
  if (has_locking_clause(*node.query)) throw_unsupported("a locking clause in a view");
  require_previous_syntax(*node.query);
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
  view.uses_current_rules.value = needs_current_rules_mark(view.query);
  view.references = list_view_references(statement, *node.query);
  CatalogObject object{{ObjectKind::kView, name}, encode_record(view)};
  for (const ViewReference& reference : view.references) {
    if (std::ranges::count(object.dependencies, reference.object) == 0)
      object.dependencies.push_back(reference.object);
  }
  if (const auto replaced = statement.catalog.find_object(ObjectKind::kView, name)) {
    check_no_recursion(statement, object.name, view.references);
    object.comment = replaced->comment;
  }
  store_object(statement.store, object);
}

void add_unrecorded_sequences(std::span<CatalogObject> objects) {
  std::set<QualifiedName> sequences;
  for (const CatalogObject& object : objects) {
    if (object.name.kind == ObjectKind::kSequence) sequences.insert(object.name.name);
  }
  if (sequences.empty()) return;
  for (CatalogObject& view : objects) {
    if (view.name.kind != ObjectKind::kView) continue;
    auto record = decode_record<ViewRecord>(view.definition);
    const std::vector<ViewReference> references = list_unrecorded_sequences(view, record, sequences);
    if (references.empty()) continue;
    for (const ViewReference& reference : references) {
      record.references.push_back(reference);
      if (std::ranges::count(view.dependencies, reference.object) == 0)
        view.dependencies.push_back(reference.object);
    }
    view.definition = encode_record(record);
  }
}

std::vector<QualifiedName> list_grouped_tables(TreeStore& store, const CatalogObject& view) try {
  std::vector<QualifiedName> tables;
  const auto is_grouping = [](const Token& token) { return token.is_word("group"); };
  const auto record = decode_record<ViewRecord>(view.definition);
  if (std::ranges::none_of(scan_tokens(record.query), is_grouping)) return tables;
  const PlanPointer plan = plan_view(store, view.name.name);
  for (const GroupingDependency& dependency : plan->access->grouping_dependencies) {
    if (dependency.view == view.name.name) tables.push_back(dependency.table);
  }
  return tables;
} catch (const SqlError& error) {
  // Release 0.7.0 could drop what a view needs, and such a view must not block other statements.
  if (!error.is_data_dependent()) throw;
  return {};
}

void drop_grouped_views(SchemaStatement& statement, const ObjectName& table, bool cascades) {
  std::vector<ObjectName> views;
  for (const CatalogObject& object : list_objects(statement.store)) {
    if (object.name.kind != ObjectKind::kView || std::ranges::count(object.dependencies, table) == 0 ||
        std::ranges::count(list_grouped_tables(statement.store, object), table.name) == 0)
      continue;
    if (!cascades) {
      throw SqlError(sqlstate::kDependentObjectsStillExist,
                     fmt::format("cannot drop the primary key of table {} because other objects depend on it",
                                 table.name.name),
                     fmt::format("view {} depends on it", object.name.name.name));
    }
    views.push_back(object.name);
  }
  drop_objects(statement, std::move(views), true);
}

}  // namespace redoguard::sql
