#include "query/sql/planner/plan.h"

#include <algorithm>

#include "common/base/checksum.h"
#include "query/sql/catalog/catalog.h"
#include "query/sql/catalog/object_store.h"
#include "query/sql/parser/schema_statement_kind.h"
#include "query/sql/planner/planner.h"
#include "query/sql/types/computation.h"

namespace redoguard::sql {
namespace {

void plan_schema_change(Planner& planner, const Node& node, std::string_view text) {
  planner.plan.kind = classify_schema_statement(node).kind;
  planner.plan.reads_table = true;
  planner.plan.random_call_count = 1;  // A new column can have a random default.
  planner.fires_triggers = planner.plan.kind == StatementKind::kTruncate;
  planner.body.operation = SchemaPlan{std::string(text)};
  planner.finish_binding();
}

void plan_anonymous_block(Planner& planner, const PgQuery__DoStmt& node) {
  FunctionRecord record{.language = "plpgsql"};
  for (const Node* option : NodeList(node.args, node.n_args))
    (std::string_view(option->def_elem->defname) == "as" ? record.body : record.language) =
        get_string(*option->def_elem->arg);
  if (record.language != "plpgsql") throw_unsupported(fmt::format("DO in the language {}", record.language));
  record.uses_current_rules.value = true;
  planner.plan.kind = StatementKind::kChangeObject;
  planner.body.is_anonymous_block = true;
  planner.binder.add_function("inline_code_block", std::move(record));
  planner.finish_binding();
}

// A session applies the effect to a SELECT after its first plan, and plans it again.
void apply_call_effect(Planner& planner, std::string_view text) {
  const CallEffect effect = planner.binder.call_effect;
  if (planner.body.explain_mode == ExplainMode::kPlan) return;
  planner.plan.call_effect = effect;
  if (planner.plan.kind != StatementKind::kSelect || planner.binder.is_in_routine()) {
    if (planner.plan.kind == StatementKind::kSelect && effect >= CallEffect::kWrites)
      planner.plan.kind = StatementKind::kUpdate;
    return;
  }
  // The session may know of a former effect, and then still treats the statement as a write.
  if (text.ends_with(get_call_effect_suffix(CallEffect::kChangesSchema))) {
    planner.plan.kind = StatementKind::kChangeObject;
  } else if (text.ends_with(get_call_effect_suffix(CallEffect::kWrites))) {
    planner.plan.kind = StatementKind::kUpdate;
  } else {
    planner.body.has_unexpected_effect =
        effect > (text.ends_with(get_call_effect_suffix(CallEffect::kLocksRows)) ? CallEffect::kLocksRows
                                                                                 : CallEffect::kNone);
  }
}

void plan_command(Planner& planner, const Node& node, std::string_view text) {
  StatementKind& kind = planner.plan.kind;
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_SELECT_STMT:
      if (node.select_stmt->into_clause != nullptr) return plan_table_creation(planner, node);
      kind = StatementKind::kSelect;
      plan_select(planner, *node.select_stmt);
      break;
    case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT:
      plan_table_creation(planner, node);
      break;
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      kind = StatementKind::kInsert;
      plan_write_statement(planner, node);
      break;
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
    case PG_QUERY__NODE__NODE_MERGE_STMT:
      kind = StatementKind::kUpdate;
      plan_write_statement(planner, node);
      break;
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      kind = StatementKind::kDelete;
      plan_write_statement(planner, node);
      break;
    case PG_QUERY__NODE__NODE_COPY_STMT:
      kind = node.copy_stmt->is_from != 0 ? StatementKind::kCopyFrom : StatementKind::kCopyTo;
      plan_copy(planner, *node.copy_stmt);
      break;
    case PG_QUERY__NODE__NODE_DO_STMT:
      plan_anonymous_block(planner, *node.do_stmt);
      break;
    default:
      plan_schema_change(planner, node, text);
  }
}

Plan plan_node(Planner& planner, const Node& node, std::string_view text) {
  planner.statement_hash = std::hash<std::string_view>()(text);
  if (node.node_case == PG_QUERY__NODE__NODE_EXPLAIN_STMT) {
    const bool analyzes = has_analyze_option(*node.explain_stmt);
    planner.body.explain_mode = analyzes ? ExplainMode::kAnalyze : ExplainMode::kPlan;
    plan_command(planner, *node.explain_stmt->query, text);
    if (!analyzes) planner.plan.kind = StatementKind::kSelect;
    planner.plan.returns_rows = true;
    planner.plan.columns = {{"QUERY PLAN", {TypeId::kText}}};
    planner.body.result_domains = {std::nullopt};
  } else {
    plan_command(planner, node, text);
  }
  // The statements of a DO block or a function have their own plans.
  const bool is_schema_statement =
      planner.plan.kind >= StatementKind::kCreateTable && !planner.body.is_anonymous_block;
  planner.plan.access = planner.binder.access.build_access(planner.binder.get_references(),
                                                           std::string(is_schema_statement ? text : ""));
  planner.plan.memory_size += std::span(planner.plan.access->requirements).size_bytes() +
                              planner.plan.access->schema_statement.size();
  if (!planner.binder.functions.empty()) apply_call_effect(planner, text);
  planner.finish_planning();
  if (can_precompute(planner.plan)) plan_transferred_slots(planner);
  if (planner.plan.calls_stored_function) plan_call_arguments(planner);
  planner.plan.memory_size += sizeof(PlanBody) + text.size();
  planner.plan.body = share_computed_value(std::move(planner.body), planner.plan.memory_size);
  return std::move(planner.plan);
}

using TablePointer = std::shared_ptr<const Table>;

// Binds the types and sequences that a statement names, and records in the plan that it depends on them.
Plan plan_with_objects(Planner& planner, const Node& node, std::string_view text,
                       const CatalogRowReader& read_row) {
  std::optional<uint64_t> objects_stamp;
  CatalogResolver objects(get_search_path(text), [&](ByteSpan key) {
    std::optional<Bytes> row = read_row(key);
    objects_stamp = std::rotl(objects_stamp.value_or(0), 29) + (row ? compute_crc32c(*row) : 0);
    return row;
  });
  planner.binder.set_object_resolver(&objects);
  planner.binder.search_path_prefix = get_search_path_prefix(text);
  Plan plan = plan_node(planner, node, text);
  plan.reads_table |= objects_stamp.has_value();
  plan.definition_stamp += objects_stamp.value_or(0);
  plan.assigns_sequences = planner.binder.assigns_sequences();
  if (plan.assigns_sequences && plan.kind != StatementKind::kSelect)
    throw_unsupported("setval outside a SELECT");
  return plan;
}

// Plans a statement of RoutineBindings::unmarked_function.
[[gnu::noinline]] Plan plan_stored_meaning(std::string_view text, std::span<const TypeId> parameter_types,
                                           const TableMap& tables, const CatalogRowReader& read_row,
                                           const RoutineBindings& bindings) {
  std::vector<size_t> references;
  const auto plan_text = [&](const std::string& statement) {
    const ParseTree tree(statement);
    Planner planner(parameter_types, tree.get_root(), tables);
    planner.binder.set_routine_bindings(bindings);
    Plan plan = plan_with_objects(planner, tree.get_root(), statement, read_row);
    references.assign(planner.binder.get_references().begin(), planner.binder.get_references().end());
    return plan;
  };
  const StoredMeaning meaning = find_stored_meaning(text, !bindings.unmarked_function->has_value_field,
                                                    [&](const std::string& statement) {
                                                      std::ignore = plan_text(statement);
                                                      return references;
                                                    });
  if (meaning.is_ambiguous) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   describe_ambiguous_meaning("function", bindings.unmarked_function->name));
  }
  return plan_text(meaning.statement);
}

// `find_table` gets a catalog key, and returns nullptr if no table has it. The result is nullptr for a view
// or a sequence.
TablePointer resolve_table(const QualifiedName& name, const SearchPath& path,
                           const CatalogRowReader& read_row,
                           absl::FunctionRef<TablePointer(const std::string& key)> find_table) {
  if (name.get_key() == kReplicationViewName) return std::make_shared<const Table>(make_replication_view());
  for (const QualifiedName& candidate : path.list_candidates(name)) {
    TablePointer table = find_table(candidate.get_key());
    if (table != nullptr && table->schema == candidate.schema) return table;
    if (const std::optional<ObjectName> relation = CatalogResolver(path, read_row).find_relation(candidate)) {
      if (relation->kind == ObjectKind::kView || relation->kind == ObjectKind::kSequence) return nullptr;
      throw_missing_table(name, relation);
    }
  }
  throw_missing_table(name);
}

// The result has no catalog version ID.
Plan make_plan(std::string_view text, std::span<const TypeId> parameter_types,
               const CatalogRowReader& read_row,
               absl::FunctionRef<TablePointer(const std::string& key)> find_table,
               const std::shared_ptr<const RoutineBindings>& bindings = nullptr) {
  const auto compute_plan = [](const std::shared_ptr<const ParseTree>& tree, std::string_view statement,
                               const std::vector<TypeId>& types, const TableMap& tables,
                               const CatalogRowReader& reader,
                               const std::shared_ptr<const RoutineBindings>& routine_bindings) {
    add_current_cost(statement.size() + tree->token_cost / 4);
    if (routine_bindings != nullptr && routine_bindings->unmarked_function)
      return plan_stored_meaning(statement, types, tables, reader, *routine_bindings);
    Planner planner(types, tree->get_root(), tables);
    if (routine_bindings != nullptr) planner.binder.set_routine_bindings(*routine_bindings);
    return plan_with_objects(planner, tree->get_root(), statement, reader);
  };
  const std::shared_ptr<const ParseTree> tree = get_parse_tree(text);
  const std::vector types(parameter_types.begin(), parameter_types.end());
  for (TableMap tables;;) {
    QualifiedName table_name;
    try {
      return run_computation(compute_plan, tree, text, types, tables, read_row, bindings);
    } catch (TableRequired& required) {
      table_name = std::move(required.name);
    }
    TablePointer table = resolve_table(table_name, get_search_path(text), read_row, find_table);
    // Two names of one table must give the same object.
    for (const auto& [name, known] : tables)
      table = known && table && known->name == table->name ? known : table;
    tables[table_name] = std::move(table);
  }
}

TablePointer share_table(Table table) {
  const size_t memory_size = table.memory_size;
  return share_computed_value(std::move(table), memory_size);
}

}  // namespace

bool is_plan_valid(const Plan& plan, const RunContext& run) {
  return !plan.reads_table || read_catalog_version_id(run) == plan.catalog_version_id;
}

bool writes_other_keys(const Plan& plan) {
  if (!plan.is_simple) return true;
  if (const auto* insert = std::get_if<InsertPlan>(&plan.body->operation))
    return insert->conflict_update.assigns_key || get_index_count(plan) > 0 ||
           !insert->target.table->foreign_keys.empty() || insert->conflict_update.affects_references;
  const auto* modify = std::get_if<ModifyPlan>(&plan.body->operation);
  if (modify == nullptr) return false;
  return modify->update ? modify->update->assigns_key || !modify->update->indexes.empty() ||
                              modify->update->affects_references
                        : get_index_count(plan) > 0 || !modify->target.table->referencing_tables.empty();
}

size_t get_index_count(const Plan& plan) {
  return plan.body->tables.empty() ? 0 : plan.body->tables[0].table->indexes.size();
}

size_t get_own_memory_size(const Plan& plan) {
  size_t size = plan.memory_size;
  // A large table does not stay in the cache, so each plan may have its own copy.
  for (const PlanTable& used : plan.body->tables)
    size -= used.table->memory_size <= kMebibyte ? used.table->memory_size : 0;
  return size;
}

bool has_own_write(const Plan& plan) {
  return !std::holds_alternative<QueryPlan>(plan.body->operation) || !plan.body->writes.empty() ||
         plan.body->created_table;
}

bool is_key_lookup(const Plan& plan) {
  return plan.kind == StatementKind::kSelect && can_precompute(plan) &&
         find_only_source(*plan.body)->is_single_key;
}

bool is_range_scan(const Plan& plan) { return plan.body->has_range_scan; }

PlanPointer PlanCache::get_plan(std::string_view text, std::span<const TypeId> parameter_types,
                                const RunContext& run,
                                const std::shared_ptr<const RoutineBindings>& bindings) {
  PlanPointer plan = plans_.find_entry(text, parameter_types);
  if (plan != nullptr && is_plan_valid(*plan, run)) return plan;
  // Each lookup has its own store, because find_table uses one too.
  const CatalogRowReader read_row = [&run](ByteSpan key) {
    std::optional<Bytes> row;
    run_on_caller([&] { row = TreeStore(run).find_value(kCatalogTree, key); });
    return row;
  };
  Plan new_plan = make_plan(
      text, parameter_types, read_row, [&](const std::string& name) { return find_table(name, run); },
      bindings);
  if (new_plan.reads_table) new_plan.catalog_version_id = read_catalog_version_id(run).value_or(0);
  plan = std::make_shared<const Plan>(std::move(new_plan));
  // After a missing page, the stamp may not describe the catalog: a schema change may have been partly
  // applied.
  if (!run.control.is_incomplete()) plans_.store_entry(text, parameter_types, plan);
  return plan;
}

TablePointer PlanCache::find_table(const std::string& name, const RunContext& run) {
  TreeStore store(run);
  const uint64_t catalog_version_id = store.get_catalog_version_id().value_or(0);
  const std::shared_ptr<const CachedTable> cached = tables_.find_entry(name, {});
  if (cached != nullptr && cached->catalog_version_id == catalog_version_id) return cached->table;
  const std::optional<ByteSpan> row = store.find_value(kCatalogTree, name);
  if (!row) return nullptr;
  CachedTable entry{.catalog_row = Bytes(*row)};
  entry.table = cached != nullptr && cached->catalog_row == entry.catalog_row
                    ? cached->table
                    : share_table(build_table(decode_table_record(entry.catalog_row)));
  if (!run.control.is_incomplete()) entry.catalog_version_id = catalog_version_id;
  entry.memory_size = entry.catalog_row.size() + entry.table->memory_size;
  const auto shared_entry = std::make_shared<const CachedTable>(std::move(entry));
  tables_.store_entry(name, {}, shared_entry);
  add_current_cost(shared_entry->catalog_row.size() / WorkMeter::kOperandCost);
  return shared_entry->table;
}

bool PlanCache::may_fire_trigger_by_action(const Plan& plan, const RunContext& run) {
  if (!plan.may_cascade) return false;
  std::set<std::string> visited_names;
  std::vector<TablePointer> parents;
  for (const PlanTable& used : plan.body->tables) parents.push_back(used.table);
  while (!parents.empty()) {
    TablePointer parent = std::move(parents.back());
    parents.pop_back();
    // Foreign keys reference the parent of a partition.
    if (parent->partition) parent = find_table(parent->partition->parent_table, run);
    if (parent == nullptr || !visited_names.insert(parent->name).second) continue;
    const auto has_action = [&parent](const ForeignKey& key) {
      return key.parent_table == parent->name &&
             std::max(key.update_action, key.delete_action) >= ReferentialAction::kCascade;
    };
    for (const std::string& name : parent->referencing_tables) {
      TablePointer child = find_table(name, run);
      if (child == nullptr || std::ranges::none_of(child->foreign_keys, has_action)) continue;
      if (std::ranges::any_of(child->triggers, &Trigger::is_enabled)) return true;
      parents.push_back(std::move(child));
    }
  }
  return false;
}

DetachedPlanner::Outcome DetachedPlanner::plan_statement(std::string_view text,
                                                         std::span<const TypeId> parameter_types) {
  Outcome outcome;
  const CatalogRowReader read_row = [](ByteSpan /*key*/) { return std::optional<Bytes>(); };
  bool has_all_tables = true;
  try {
    outcome.plan =
        std::make_shared<const Plan>(make_plan(text, parameter_types, read_row, [&](const std::string& name) {
          outcome.table_names.push_back(name);
          TablePointer table = tables_.find_entry(name, {});
          has_all_tables = table != nullptr;
          return table;
        }));
  } catch (const SqlError& error) {
    if (error.code == sqlstate::kQueryCanceled) throw;
    // No row of a table provides a type or a sequence that the statement names.
    if (has_all_tables &&
        (error.code == sqlstate::kUndefinedObject || error.code == sqlstate::kUndefinedTable))
      outcome.table_names.clear();
  }
  return outcome;
}

void DetachedPlanner::add_table(const Plan& plan) {
  for (const PlanTable& used : plan.body->tables) tables_.store_entry(used.table->name, {}, used.table);
}

void DetachedPlanner::add_catalog_row(ByteSpan value) try {
  const TablePointer table = share_table(build_table(decode_table_record(value)));
  tables_.store_entry(table->name, {}, table);
} catch (const SqlError& error) {
  // The statements on that table report any other error.
  if (error.code == sqlstate::kQueryCanceled) throw;
}

}  // namespace redoguard::sql
