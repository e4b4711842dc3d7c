#include "query/sql/plan.h"

#include <algorithm>

#include "query/sql/catalog.h"
#include "query/sql/computation.h"
#include "query/sql/planner.h"

namespace redoguard::sql {
namespace {

void require_table_object(PgQuery__ObjectType type, std::string_view command) {
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE) return;
  throw_unsupported(
      fmt::format("{} {}", command, describe_enum_value(pg_query__object_type__descriptor, type, "OBJECT_")));
}

void read_rename(const PgQuery__RenameStmt& node, SchemaPlan& change) {
  if (node.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN) {
    require_table_object(node.relation_type, "ALTER");
  } else if (node.rename_type != PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT) {
    if (node.rename_type != PG_QUERY__OBJECT_TYPE__OBJECT_INDEX)
      require_table_object(node.rename_type, "ALTER");
    change.renames_relation = true;
  }
  change.relation_names = {get_table_name(*node.relation)};
  change.is_conditional = node.missing_ok != 0;
}

// CASCADE and RESTART IDENTITY have no effect, since only its own indexes depend on a table.
StatementKind read_schema_change(const Node& node, SchemaPlan& change) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      change.relation_names = {get_table_name(*node.create_stmt->relation)};
      change.is_conditional = node.create_stmt->if_not_exists != 0;
      return StatementKind::kCreateTable;
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
      require_table_object(node.alter_table_stmt->objtype, "ALTER");
      change.relation_names = {get_table_name(*node.alter_table_stmt->relation)};
      change.is_conditional = node.alter_table_stmt->missing_ok != 0;
      return StatementKind::kAlterTable;
    case PG_QUERY__NODE__NODE_RENAME_STMT:
      read_rename(*node.rename_stmt, change);
      return StatementKind::kAlterTable;
    case PG_QUERY__NODE__NODE_INDEX_STMT:
      change.relation_names = {get_table_name(*node.index_stmt->relation)};
      return StatementKind::kCreateIndex;
    case PG_QUERY__NODE__NODE_DROP_STMT: {
      const bool drops_index = node.drop_stmt->remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX;
      if (!drops_index) require_table_object(node.drop_stmt->remove_type, "DROP");
      for (const Node* object : NodeList(node.drop_stmt->objects, node.drop_stmt->n_objects)) {
        const std::vector<std::string> names = get_strings({object->list->items, object->list->n_items});
        if (names.size() > 2) throw_unsupported("a table name qualified with a database");
        change.relation_names.push_back(get_table_name(names.size() == 2 ? names[0] : "", names.back()));
      }
      change.is_conditional = node.drop_stmt->missing_ok != 0;
      return drops_index ? StatementKind::kDropIndex : StatementKind::kDropTable;
    }
    case PG_QUERY__NODE__NODE_TRUNCATE_STMT:
      for (const Node* table : NodeList(node.truncate_stmt->relations, node.truncate_stmt->n_relations)) {
        change.relation_names.push_back(get_table_name(*table->range_var));
      }
      return StatementKind::kTruncate;
    default:
      throw_unsupported(describe_node(node));
  }
}

void plan_schema_change(Planner& planner, const Node& node, std::string_view text) {
  SchemaPlan change{.text = std::string(text)};
  planner.plan.kind = read_schema_change(node, change);
  if (std::ranges::count(change.relation_names, kReplicationViewName) > 0) {
    throw_unsupported(fmt::format("a change of the view {}", kReplicationViewName));
  }
  planner.plan.reads_table = true;
  planner.body.operation = std::move(change);
  planner.finish_binding();
}

Plan plan_node(Planner& planner, const Node& node, std::string_view text) {
  StatementKind& kind = planner.plan.kind;
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_SELECT_STMT:
      kind = StatementKind::kSelect;
      plan_select(planner, *node.select_stmt);
      break;
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      kind = StatementKind::kInsert;
      plan_insert(planner, *node.insert_stmt);
      break;
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      kind = StatementKind::kUpdate;
      plan_update(planner, *node.update_stmt);
      break;
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      kind = StatementKind::kDelete;
      plan_delete(planner, *node.delete_stmt);
      break;
    case PG_QUERY__NODE__NODE_COPY_STMT:
      kind = node.copy_stmt->is_from != 0 ? StatementKind::kCopyFrom : StatementKind::kCopyTo;
      plan_copy(planner, *node.copy_stmt);
      break;
    default:
      plan_schema_change(planner, node, text);
  }
  if (const Table* table = planner.body.table.get()) {
    planner.plan.tree = table->tree;
    planner.plan.definition_stamp = table->definition_stamp;
    if (planner.plan.key_tree_stamp == 0) planner.plan.key_tree_stamp = table->tree.stamp;
  }
  if (can_precompute(planner.plan)) plan_transferred_slots(planner);
  planner.plan.memory_size += sizeof(PlanBody) + text.size();
  planner.plan.body = share_computed_value(std::move(planner.body), planner.plan.memory_size);
  return std::move(planner.plan);
}

using TablePointer = std::shared_ptr<const Table>;

// The result has no catalog stamp.
Plan make_plan(std::string_view text, std::span<const TypeId> parameter_types,
               absl::FunctionRef<TablePointer(const std::string& name)> get_table) {
  const auto compute_plan = [](const std::shared_ptr<const ParseTree>& tree, std::string_view statement,
                               const std::vector<TypeId>& types, const TablePointer& table) {
    add_current_cost(statement.size() + tree->token_cost / 4);
    Planner planner(types, table);
    return plan_node(planner, tree->get_root(), statement);
  };
  const std::shared_ptr<const ParseTree> tree = get_parse_tree(text);
  const std::vector types(parameter_types.begin(), parameter_types.end());
  std::string table_name;
  try {
    return run_computation(compute_plan, tree, text, types, TablePointer());
  } catch (TableRequired& required) {
    table_name = std::move(required.name);
  }
  return run_computation(compute_plan, tree, text, types, get_table(table_name));
}

TablePointer share_table(Table table) {
  const size_t memory_size = table.memory_size;
  return share_computed_value(std::move(table), memory_size);
}

}  // namespace

bool is_plan_valid(const Plan& plan, const RunContext& run) {
  return !plan.reads_table || read_catalog_stamp(run) == plan.catalog_stamp;
}

bool writes_other_keys(const Plan& plan) {
  if (const auto* insert = std::get_if<InsertPlan>(&plan.body->operation))
    return insert->conflict_update.assigns_key || !plan.body->table->indexes.empty();
  const auto* modify = std::get_if<ModifyPlan>(&plan.body->operation);
  if (modify == nullptr) return false;
  return modify->update ? modify->update->assigns_key || !modify->update->indexes.empty()
                        : !plan.body->table->indexes.empty();
}

size_t get_index_count(const Plan& plan) { return plan.body->table ? plan.body->table->indexes.size() : 0; }

size_t get_own_memory_size(const Plan& plan) {
  const size_t table_size = plan.body->table ? plan.body->table->memory_size : 0;
  // A large table does not stay in the cache, so each plan may have its own copy.
  return plan.memory_size - (table_size <= kMebibyte ? table_size : 0);
}

bool is_key_lookup(const Plan& plan) {
  const auto* select = std::get_if<SelectPlan>(&plan.body->operation);
  return plan.kind == StatementKind::kSelect && select->source.is_single_key;
}

bool is_range_scan(const Plan& plan) {
  if (const auto* select = std::get_if<SelectPlan>(&plan.body->operation))
    return !select->source.has_unique_keys;
  const auto* modify = std::get_if<ModifyPlan>(&plan.body->operation);
  return modify != nullptr && !modify->source.has_unique_keys;
}

PlanPointer PlanCache::get_plan(std::string_view text, std::span<const TypeId> parameter_types,
                                const RunContext& run) {
  PlanPointer plan = plans_.find_entry(text, parameter_types);
  if (plan != nullptr && is_plan_valid(*plan, run)) return plan;
  Plan new_plan =
      make_plan(text, parameter_types, [&](const std::string& name) { return get_table(name, run); });
  if (new_plan.reads_table) new_plan.catalog_stamp = read_catalog_stamp(run).value_or(0);
  plan = std::make_shared<const Plan>(std::move(new_plan));
  // After a missing page, the stamp may not describe the catalog: a schema change may have been partly
  // applied.
  if (!run.control.is_incomplete()) plans_.store_entry(text, parameter_types, plan);
  return plan;
}

TablePointer PlanCache::get_table(const std::string& name, const RunContext& run) {
  TreeStore store(run);
  if (name == kReplicationViewName) return share_table(load_table(store, name));
  const uint64_t catalog_stamp = store.get_catalog_stamp().value_or(0);
  const std::shared_ptr<const CachedTable> cached = tables_.find_entry(name, {});
  if (cached != nullptr && cached->catalog_stamp == catalog_stamp) return cached->table;
  const std::optional<ByteSpan> row = store.find_value(kCatalogTree, name);
  if (!row) {
    check_not_index(store, name);
    throw_undefined_table(name);
  }
  CachedTable entry{.catalog_row = Bytes(*row)};
  entry.table = cached != nullptr && cached->catalog_row == entry.catalog_row
                    ? cached->table
                    : share_table(build_table(decode_table_record(entry.catalog_row)));
  if (!run.control.is_incomplete()) entry.catalog_stamp = catalog_stamp;
  entry.memory_size = entry.catalog_row.size() + entry.table->memory_size;
  const auto shared_entry = std::make_shared<const CachedTable>(std::move(entry));
  tables_.store_entry(name, {}, shared_entry);
  add_current_cost(shared_entry->catalog_row.size() / WorkMeter::kOperandCost);
  return shared_entry->table;
}

DetachedPlanner::Outcome DetachedPlanner::plan_statement(std::string_view text,
                                                         std::span<const TypeId> parameter_types) {
  Outcome outcome;
  try {
    outcome.plan =
        std::make_shared<const Plan>(make_plan(text, parameter_types, [&](const std::string& name) {
          outcome.table_name = name;
          TablePointer table = tables_.find_entry(name, {});
          if (table == nullptr) throw_undefined_table(name);
          return table;
        }));
  } catch (const SqlError& error) {
    if (error.code == sqlstate::kQueryCanceled) throw;
  }
  return outcome;
}

void DetachedPlanner::add_table(const Plan& plan) {
  tables_.store_entry(plan.body->table->name, {}, plan.body->table);
}

void DetachedPlanner::add_catalog_row(ByteSpan value) try {
  const TablePointer table = share_table(build_table(decode_table_record(value)));
  tables_.store_entry(table->name, {}, table);
} catch (const SqlError& error) {
  // The statements on that table report any other error.
  if (error.code == sqlstate::kQueryCanceled) throw;
}

}  // namespace redoguard::sql
