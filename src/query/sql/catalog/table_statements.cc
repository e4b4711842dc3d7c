// The statements that create and change tables.

#include <algorithm>
#include <set>

#include "query/sql/access/access_statements.h"
#include "query/sql/catalog/definition_change.h"
#include "query/sql/catalog/index_build.h"
#include "query/sql/catalog/partition_statements.h"
#include "query/sql/catalog/partition_store.h"
#include "query/sql/catalog/pending_change.h"
#include "query/sql/catalog/table_rewrite.h"
#include "query/sql/routine/function_statements.h"
#include "query/sql/types/record_codec.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {
namespace {

void create_index_trees(TreeStore& store, TableDefinition& definition) {
  for (IndexDefinition& index : definition.indexes) {
    if (index.tree == TreeId{}) index.tree = store.create_tree();
  }
}

// Its indexes are pending.
TableRecord create_trees(TreeStore& store, TableDefinition definition) {
  TableRecord record{.tree = store.create_tree(), .definition = std::move(definition)};
  record.definition.reset_row_format();
  create_index_trees(store, record.definition);
  return record;
}

void store_empty_table(TreeStore& store, const TableRecord* old_record, TableDefinition definition) {
  TableRecord record = create_trees(store, std::move(definition));
  record.definition.complete_pending_parts();
  replace_table_record(store, old_record, std::move(record));
}

// For each column, whether a pending constraint or unique index reads it.
std::vector<bool> find_constrained_columns(const Table& table) {
  std::vector<bool> is_used(table.columns.size());
  for (const CheckConstraint& check : table.checks) {
    if (check.is_pending) mark_used_columns(check.condition, is_used);
  }
  for (const Index& index : table.indexes) {
    if (!index.is_pending || !index.is_unique) continue;
    for (const size_t column_index : index.used_columns) is_used[column_index] = true;
  }
  for (const ForeignKey& key : table.foreign_keys) {
    if (!key.is_pending) continue;
    for (const size_t column_index : key.columns) is_used[column_index] = true;
  }
  return is_used;
}

// A pending change would apply the new constraint to the old default, and fail writes that both definitions
// accept.
bool changes_constrained_default(const Table& table, const TableDefinition& current,
                                 const TableDefinition& target) {
  const std::vector<bool> is_constrained = find_constrained_columns(table);
  for (size_t index = 0; index < current.columns.size(); ++index) {
    if (is_constrained[index] && encode_record(current.columns[index].default_value) !=
                                     encode_record(target.columns[index].default_value))
      return true;
  }
  return false;
}

// Whether the pending parts of `table` read only new columns, in which all rows have the same values.
bool is_one_row_sufficient(const Table& table, size_t old_column_count) {
  std::vector<bool> is_used = find_constrained_columns(table);
  is_used.resize(old_column_count);
  return std::ranges::none_of(table.indexes, &Index::is_pending) &&
         std::count(is_used.begin(), is_used.end(), true) == 0;
}

// Whether a foreign key uses a column or an index that writes would lack during a pending change.
bool has_foreign_key_on_new_part(const Table& table, size_t old_column_count) {
  return std::ranges::any_of(table.foreign_keys, [&](const ForeignKey& key) {
    return std::ranges::max(key.columns) >= old_column_count ||
           (key.is_pending && key.parent_table == table.name &&
            std::ranges::any_of(table.indexes, &Index::is_pending));
  });
}

// Returns the rows that remain for a pending change, which there are only with `is_online`.
std::optional<ChangeProgress> verify_rows(SchemaStatement& statement, const Table& table,
                                          size_t old_column_count, bool is_online) {
  TreeStore& store = statement.store;
  const bool needs_one_row = is_one_row_sufficient(table, old_column_count);
  TreeCursor cursor(store, table.tree, {}, needs_one_row ? ScanDirection::kForward : ScanDirection::kReverse);
  if (!cursor.advance_row()) return std::nullopt;
  ChangeProgress progress{.table_name = table.name, .last_key = Bytes(cursor.get_key())};
  if (!is_online && !needs_one_row && !has_all_pages(store, table.tree)) return std::nullopt;
  while (!verify_next_rows(store, table, statement.context, progress, statement.context.first_step_time)) {
    if (is_online) return progress;
  }
  return std::nullopt;
}

// Whether `change` of `parent` drops the foreign key `key` of `child`, which has the old column indexes.
// Throws 2BP01 if that needs a CASCADE.
bool drops_foreign_key(const TableDefinition& child, const ForeignKey& key, const TableDefinition& parent,
                       const TableChange& change) {
  std::vector<std::string> dropped_names = list_referenced_keys(parent, key.parent_columns);
  const bool has_remaining_key = std::erase_if(dropped_names, [&](const std::string& name) {
                                   return change.keeps_key(parent, name);
                                 }) > 0;
  const bool cascades = change.cascades && std::ranges::all_of(dropped_names, [&](const std::string& name) {
                          return change.cascades_from(name);
                        });
  if (has_remaining_key && cascades && !dropped_names.empty()) {
    throw_unsupported(fmt::format(
        "CASCADE for only one of a primary key and an equal unique key, to which the foreign key {} refers",
        key.name));
  }
  if (has_remaining_key || cascades) return !has_remaining_key;
  throw SqlError(sqlstate::kDependentObjectsStillExist,
                 fmt::format("cannot drop a key of table {} because other objects depend on it", parent.name),
                 fmt::format("constraint {} on table {} depends on it", key.name, child.name));
}

// `key` has the new column indexes.
void check_referenced_columns(const TableDefinition& child, const ForeignKey& key,
                              const TableChange& parent) {
  check_foreign_key_types(child, key, parent.definition);
  for (const size_t index : key.parent_columns) {
    const TableChange::ColumnSource& source = parent.sources[index];
    if (source.old_index && source.value.kind != ExpressionKind::kColumn &&
        (source.has_conversion || !is_integer_type(source.value.type.id))) {
      throw_unsupported("a conversion of the values that a foreign key refers to");
    }
  }
}

// Throws 55P03 if `change` of `parent` affects a foreign key in either definition of `child`.
void check_pending_child(const TableRecord& child, const TableDefinition& parent, const TableChange& change) {
  const auto is_kept = [&](const std::string& name) { return change.keeps_key(parent, name); };
  for (const TableDefinition* definition : list_definitions(child)) {
    for (const ForeignKey& key : definition->foreign_keys) {
      if (key.parent_table == parent.name &&
          (change.needs_rewrite ||
           !std::ranges::all_of(list_referenced_keys(parent, key.parent_columns), is_kept)))
        throw_pending_change(child.definition.name);
    }
  }
}

// Adapts the foreign keys from and to the changed table. Returns whether it has changed another table.
bool update_foreign_keys(TreeStore& store, const TableDefinition& current, TableChange& change) {
  TableDefinition& definition = change.definition;
  std::erase_if(definition.foreign_keys, [&](const ForeignKey& key) {
    if (std::ranges::count(change.added_foreign_keys, key.name) > 0) return false;
    if (key.parent_table == current.name) {
      // A renamed one is not found, and its statement drops nothing.
      const auto old_key = std::ranges::find(current.foreign_keys, key.name, &ForeignKey::name);
      if (old_key != current.foreign_keys.end() && drops_foreign_key(current, *old_key, current, change))
        return true;
      check_referenced_columns(definition, key, change);
      return false;
    }
    if (const auto parent = change.needs_rewrite ? find_table_record(store, key.parent_table) : std::nullopt)
      check_foreign_key_types(definition, key, parent->definition);
    return false;
  });
  bool has_changed_table = false;
  for (const std::string& name : current.referencing_tables) {
    const std::optional<TableRecord> child =
        name == current.name ? std::nullopt : find_table_record(store, name);
    if (!child) continue;
    if (child->pending_change) {
      check_pending_child(*child, current, change);
      continue;
    }
    std::vector<ForeignKey> keys;
    for (ForeignKey key : child->definition.foreign_keys) {
      if (key.parent_table == current.name && key.parent_constraint.empty()) {
        if (drops_foreign_key(child->definition, key, current, change)) continue;
        for (size_t& index : key.parent_columns) index = change.find_new_index(index).value();
        check_referenced_columns(child->definition, key, change);
      }
      keys.push_back(std::move(key));
    }
    if (encode_record(keys) == encode_record(child->definition.foreign_keys)) continue;
    edit_table(store, *child, [&keys](TableDefinition& edited) { edited.foreign_keys = std::move(keys); });
    has_changed_table = true;
  }
  return has_changed_table;
}

// Views and functions name the columns of a table, and a view can rely on its primary key.
void check_dependent_objects(SchemaStatement& statement, const TableDefinition& current,
                             const TableChange& change) {
  const ObjectName table = current.get_object_name();
  if (!change.keeps_columns(current))
    check_no_dependent_objects(statement.store, table, "dropping, renaming or changing the type of a column");
  if (change.drops_primary_key) drop_grouped_views(statement, table, change.cascades_from(current.key_name));
}

void update_column_grants(TreeStore& store, const TableDefinition& current, const TableChange& change) {
  std::map<std::string, std::string> new_names;
  for (size_t index = 0; index < change.sources.size(); ++index) {
    if (const std::optional<size_t> old_index = change.sources[index].old_index)
      new_names[current.columns[*old_index].name] = change.definition.columns[index].name;
  }
  rename_granted_columns(store, {SecurableKind::kTable, current.get_object_name().name}, new_names);
}

std::vector<ObjectName> list_released_sequences(const TableDefinition& current,
                                                const TableDefinition& target) {
  const std::vector<std::string> kept_names = target.list_owned_sequences();
  std::vector<ObjectName> names;
  for (const std::string& name : current.list_owned_sequences()) {
    if (std::ranges::count(kept_names, name) == 0)
      names.push_back({ObjectKind::kSequence, {current.schema, name}});
  }
  return names;
}

bool references_table(const TableDefinition& child, const TableDefinition& table) {
  return std::ranges::any_of(child.foreign_keys, [&table](const ForeignKey& key) {
    return key.parent_table == table.name ||
           (table.partition && key.parent_table == table.partition->parent_table);
  });
}

// The rows that a pending foreign key has verified lose their parents when `table` is truncated.
void abort_referencing_changes(TreeStore& store, const TableDefinition& table) {
  for (const std::string& name : list_referencing_tables(store, table)) {
    const std::optional<TableRecord> child = find_table_record(store, name);
    if (child && child->pending_change) abort_pending_change(store, *child);
  }
}

// Lets a statement continue the index build of an equal one whose session may have ended. Returns the
// identifier of that change, or 0, after which the caller must fail.
uint64_t resume_index_build(SchemaStatement& statement, const TableRecord& record) {
  if (!record.pending_change || statement.context.pending_change_id == 0) return 0;
  TreeStore& store = statement.store;
  const auto& [change_id, target] = *record.pending_change;
  std::optional<ChangeProgress> progress = find_change_progress(store, change_id);
  if (!progress || !progress->is_marked) return 0;
  const Table table = build_table(target, record.tree);
  if (!has_only_pending_indexes(table) || target.columns.size() != record.definition.columns.size()) return 0;
  // The statement must find the names of those indexes unused.
  std::vector<std::pair<Bytes, Bytes>> name_rows;
  for (const Index& index : table.indexes) {
    if (!index.is_pending) continue;
    const Bytes key = make_index_name_key(QualifiedName{target.schema, index.name}.get_key());
    name_rows.emplace_back(key, store.find_value(kCatalogTree, key).value_or(""));
    store.erase_derived_row(kCatalogTree, key);
  }
  TableChange change = change_definition(record.definition, statement);
  std::vector<IndexDefinition>& indexes = change.definition.indexes;
  if (change.needs_rewrite || indexes.size() != target.indexes.size()) return 0;
  for (size_t position = 0; position < indexes.size(); ++position) {
    if (indexes[position].tree == TreeId{}) indexes[position].tree = target.indexes[position].tree;
  }
  if (encode_record(change.definition) != encode_record(target)) return 0;
  for (const auto& [key, value] : name_rows) put_derived_row(store, key, value);
  progress->is_marked = false;
  store_change_progress(store, change_id, *progress);
  return change_id;
}

}  // namespace

void create_table(SchemaStatement& statement, const PgQuery__CreateStmt& node) {
  const QualifiedName name = statement.catalog.qualify_new_name(get_relation_name(*node.relation));
  if (name.get_key() == kReplicationViewName)
    throw_unsupported(fmt::format("a change of the view {}", name.name));
  if (statement.catalog.is_relation_name_used(name)) {
    return statement.fail_or_skip(node.if_not_exists != 0, sqlstate::kDuplicateTable,
                                  fmt::format("relation \"{}\" already exists", name.name));
  }
  if (statement.catalog.is_object_name_used(ObjectKind::kEnum, name))
    throw_error(sqlstate::kDuplicateObject, "type \"{}\" already exists", name.name);
  TableChange change = change_definition({.schema = name.schema}, statement);
  if (change.definition.partition) check_new_partition_bounds(statement, change.definition);
  if (change.definition.partition_key)
    change.definition.partition_key->id = statement.store.get_run().control.generate_random();
  for (const CatalogObject& sequence : change.sequences) store_object(statement.store, sequence);
  store_empty_table(statement.store, nullptr, std::move(change.definition));
}

uint64_t alter_table(SchemaStatement& statement, const ObjectName& relation) {
  TreeStore& store = statement.store;
  TableRecord record = statement.catalog.get_table(relation);
  // Release 0.7.0 could erase the progress of a change, which then nothing completes or aborts.
  if (record.pending_change && !find_change_progress(store, record.pending_change->id)) {
    abort_pending_change(store, record);
    record = statement.catalog.get_table(relation);
  }
  if (const uint64_t change_id = resume_index_build(statement, record)) return change_id;
  check_no_pending_change(record);
  TableChange change = change_definition(record.definition, statement);
  if (change.adds_relation) {
    require_privilege(store, RoleRights(store, read_creator_id(store)),
                      make_schema_securable(record.definition.schema), privilege::kCreate);
  }
  return apply_table_change(statement, record, std::move(change));
}

uint64_t apply_table_change(SchemaStatement& statement, const TableRecord& old_record, TableChange change) {
  TreeStore& store = statement.store;
  const TableDefinition& current = old_record.definition;
  check_no_pending_change(old_record);
  if (!change.needs_rewrite && !change.drops_primary_key &&
      encode_record(change.definition) == encode_record(current))
    return 0;
  if (current.partition && !change.follows_parent) check_inherited_parts(store, current, change);
  check_dependent_objects(statement, current, change);
  update_column_grants(store, current, change);
  const bool has_changed_other_table = update_foreign_keys(store, current, change);
  // Those changes may have shortened its list of referencing tables.
  const TableRecord stored_record =
      has_changed_other_table ? find_table_record(store, current.name).value_or(old_record) : old_record;
  change.definition.referencing_tables = stored_record.definition.referencing_tables;
  const std::vector<ObjectName> released_sequences = list_released_sequences(current, change.definition);
  const std::optional<TableChange> parent_change = prepare_parent_change(store, current, change);
  TableRecord record{.tree = old_record.tree, .definition = std::move(change.definition)};
  if (change.needs_rewrite) {
    record = create_trees(store, std::move(record.definition));
  } else {
    create_index_trees(store, record.definition);
  }
  // This also proves that the stored expressions are valid after a change of a name or a type.
  const Table table = build_table(record.definition, record.tree);
  if (change.needs_rewrite && has_all_pages(store, old_record.tree))
    copy_table_rows(store, build_table(current, old_record.tree), table, change.sources, statement.context);
  // An abort restores only the definition of this table.
  const bool is_online = statement.context.pending_change_id != 0 && !change.needs_rewrite &&
                         !change.follows_parent && !change.changes_owner && !has_changed_other_table &&
                         change.sequences.empty() && released_sequences.empty() &&
                         !changes_constrained_default(table, current, record.definition) &&
                         !has_foreign_key_on_new_part(table, current.columns.size());
  const std::optional<ChangeProgress> progress =
      record.definition.has_pending_parts()
          ? verify_rows(statement, table,
                        change.needs_rewrite ? table.columns.size() : current.columns.size(), is_online)
          : std::nullopt;
  uint64_t change_id = 0;
  if (progress) {
    change_id = statement.context.pending_change_id;
    record.pending_change = PendingChange{change_id, std::exchange(record.definition, current)};
    store_change_progress(store, change_id, *progress);
  } else {
    record.definition.complete_pending_parts();
  }
  replace_table_record(store, &stored_record, std::move(record));
  for (const CatalogObject& sequence : change.sequences) store_object(store, sequence);
  if (parent_change) change_partitions(statement, current, *parent_change);
  for (const ObjectName& name : released_sequences)
    drop_objects(statement, {name}, change.cascades_from(name.name.name));
  return change_id;
}

void edit_table(TreeStore& store, const TableRecord& old_record,
                absl::FunctionRef<void(TableDefinition&)> edit_definition) {
  check_no_pending_change(old_record);
  TableRecord record = old_record;
  edit_definition(record.definition);
  replace_table_record(store, &old_record, std::move(record));
}

std::vector<std::string> list_truncated_tables(SchemaStatement& statement,
                                               const PgQuery__TruncateStmt& node) {
  TreeStore& store = statement.store;
  std::vector<std::string> names;
  std::set<std::string> listed_names;
  const auto add_name = [&](const std::string& name) {
    const bool is_new = listed_names.insert(name).second;
    if (is_new) names.push_back(name);
    return is_new;
  };
  for (const Node* item : NodeList(node.relations, node.n_relations)) {
    add_current_cost(WorkMeter::kUnitCost);
    const std::optional<ObjectName> relation = statement.find_relation(*item->range_var, false);
    if (relation->kind != ObjectKind::kTable) throw_missing_table(relation->name, relation);
    const TableDefinition definition = statement.catalog.get_table(*relation).definition;
    if (item->range_var->inh == 0 && definition.partition_key)
      throw_error(sqlstate::kWrongObjectType, "cannot truncate only a partitioned table");
    add_name(relation->name.get_key());
    std::ranges::for_each(list_partition_names(store, definition), add_name);
  }
  for (size_t index = 0; index < names.size();) {
    const std::optional<TableRecord> record = find_table_record(store, names[index++]);
    if (!record) continue;
    std::ranges::for_each(list_partition_names(store, record->definition), add_name);
    for (const std::string& child : list_referencing_tables(store, record->definition)) {
      // A pending foreign key may never become valid; see abort_referencing_changes.
      const std::optional<TableRecord> child_record = find_table_record(store, child);
      if (!child_record || !references_table(child_record->definition, record->definition)) continue;
      if (!add_name(child) || node.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE) continue;
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "cannot truncate a table referenced in a foreign key constraint",
                     fmt::format(R"(Table "{}" references "{}".)", child, record->definition.name));
    }
  }
  return names;
}

void truncate_tables(SchemaStatement& statement, std::span<const std::string> names,
                     bool restarts_sequences) {
  TreeStore& store = statement.store;
  for (const std::string& table_name : names) {
    if (const std::optional<TableRecord> record = find_table_record(store, table_name))
      abort_referencing_changes(store, record->definition);
    const std::optional<TableRecord> record = find_table_record(store, table_name);
    if (!record) continue;
    // This aborts a pending change.
    store_empty_table(store, &*record, record->definition);
    if (!restarts_sequences) continue;
    for (const std::string& name : record->definition.list_owned_sequences()) {
      CatalogObject sequence =
          *statement.find_object(ObjectKind::kSequence, {record->definition.schema, name});
      restart_sequence(sequence, std::nullopt, false, statement.seed);
      store_object(store, sequence);
    }
  }
}

}  // namespace redoguard::sql
