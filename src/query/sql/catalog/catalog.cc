#include "query/sql/catalog/catalog.h"

#include <algorithm>
#include <set>

#include "common/base/serialization.h"
#include "query/sql/access/access_list.h"
#include "query/sql/catalog/legacy_table_record.h"
#include "query/sql/catalog/partition_store.h"
#include "query/sql/routine/function_statements.h"
#include "query/sql/types/record_codec.h"
#include "query/tree/annotation.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {
namespace {

// No table name contains a zero byte.
constexpr ByteSpan kIndexNamePrefix("\0i", 2);
constexpr ByteSpan kProgressPrefix("\0p", 2);
constexpr ByteSpan kFirstTableKey = "\1";

Bytes make_progress_key(uint64_t change_id) {
  return Bytes(kProgressPrefix).append(get_object_bytes(change_id));
}

template <typename T>
T decode_catalog_value(ByteSpan value) {
  Result<T> decoded = decode_value<T>(value);
  if (!decoded) throw_error(sqlstate::kDataCorrupted, "malformed catalog row: {}", decoded.error().message);
  return std::move(*decoded);
}

std::vector<TreeId> list_trees(const TableRecord& record) {
  std::vector<TreeId> trees{record.tree};
  for (const TableDefinition* definition : list_definitions(record)) {
    for (const IndexDefinition& index : definition->indexes) {
      if (std::ranges::count(trees, index.tree) == 0) trees.push_back(index.tree);
    }
  }
  return trees;
}

// Format versions 1 and 2 stored no index names, and let the primary keys of several tables share one.
void erase_index_names(TreeStore& store, const TableRecord& record) {
  for (const TableDefinition* definition : list_definitions(record)) {
    for (const std::string& name : definition->list_index_names()) {
      if (store.find_value(kCatalogTree, make_index_name_key(name)) == definition->name)
        store.erase_derived_row(kCatalogTree, make_index_name_key(name));
    }
  }
}

void insert_index_names(TreeStore& store, const TableRecord& record) {
  for (const TableDefinition* definition : list_definitions(record)) {
    for (const std::string& name : definition->list_index_names())
      std::ignore = store.insert_derived_row(kCatalogTree, make_index_name_key(name), definition->name);
  }
}

// Every row has the initial value in a column that does not exist yet.
void replace_pending_columns(const Table& table, Expression& expression) {
  for (Expression& argument : expression.arguments) replace_pending_columns(table, argument);
  if (expression.kind == ExpressionKind::kColumn &&
      std::cmp_greater_equal(expression.integer, table.columns.size())) {
    expression = make_constant(expression.type, table.get_column(expression.integer).get_initial_value());
  }
}

void add_pending_key(Table& table, ForeignKey key) {
  for (ForeignKey& current : table.foreign_keys) {
    ForeignKey validated = current;
    validated.is_pending = true;
    if (encode_record(validated) != encode_record(key)) continue;
    current.is_pending = true;
    return;
  }
  // The change may still fail, so it must not delete or update rows. See ReferenceEnforcer::apply_action.
  key.update_action = std::min(key.update_action, ReferentialAction::kRestrict);
  key.delete_action = std::min(key.delete_action, ReferentialAction::kRestrict);
  table.foreign_keys.push_back(std::move(key));
}

std::set<std::string> list_parent_tables(const TableRecord* record) {
  std::set<std::string> names;
  if (record == nullptr) return names;
  for (const TableDefinition* definition : list_definitions(*record)) {
    for (const ForeignKey& key : definition->foreign_keys) {
      if (key.parent_constraint.empty()) names.insert(key.parent_table);
    }
  }
  return names;
}

void edit_definitions(TableRecord& record, absl::FunctionRef<void(TableDefinition&)> edit_definition) {
  edit_definition(record.definition);
  if (record.pending_change) edit_definition(record.pending_change->definition);
}

void put_table_row(TreeStore& store, const TableRecord* old_record, TableRecord& record) {
  const bool keeps_tree = old_record != nullptr && old_record->tree == record.tree;
  record.definition_stamp = keeps_tree ? store.get_run().control.generate_random() | 1 : 0;
  // An export needs the old definition for the earlier rows in the redo.
  if (old_record != nullptr && old_record->definition.name == record.definition.name)
    annotate_old_value(store.get_run(), kCatalogTree, encode_table_record(*old_record));
  store.put_row(kCatalogTree, record.definition.name, encode_table_record(record));
}

// Stores the table `name`, if it exists and `edit_definition` changes it.
void edit_table_row(TreeStore& store, const std::string& name,
                    absl::FunctionRef<void(TableDefinition&)> edit_definition);

// Keeps the copies that partitions have of the links between their parent and other tables.
void update_partition_links(TreeStore& store, const TableDefinition& old_parent,
                            const TableDefinition& parent) {
  const std::vector<size_t> referenced_columns = parent.list_referenced_columns();
  if (parent.name == old_parent.name && referenced_columns == old_parent.list_referenced_columns() &&
      encode_record(parent.foreign_keys) == encode_record(old_parent.foreign_keys))
    return;
  for (const std::string& name : list_partition_names(store, parent)) {
    edit_table_row(store, name, [&](TableDefinition& definition) {
      if (!definition.partition) return;  // A page is missing.
      definition.partition->parent_table = parent.name;
      definition.partition->referenced_columns = referenced_columns;
      std::vector<ForeignKey> keys;
      for (ForeignKey& key : definition.foreign_keys) {
        const auto original =
            std::ranges::find(parent.foreign_keys, key.parent_constraint, &ForeignKey::name);
        if (original != parent.foreign_keys.end()) {
          key.parent_table = original->parent_table;
          key.parent_columns = original->parent_columns;
        } else if (!key.parent_constraint.empty()) {
          continue;
        }
        keys.push_back(std::move(key));
      }
      definition.foreign_keys = std::move(keys);
    });
  }
}

void store_table_row(TreeStore& store, const TableRecord* old_record, TableRecord& record) {
  put_table_row(store, old_record, record);
  if (old_record != nullptr && record.definition.partition_key)
    update_partition_links(store, old_record->definition, record.definition);
}

void edit_table_row(TreeStore& store, const std::string& name,
                    absl::FunctionRef<void(TableDefinition&)> edit_definition) {
  const std::optional<TableRecord> record = find_table_record(store, name);
  if (!record) return;
  add_current_cost(WorkMeter::kUnitCost);
  TableRecord changed = *record;
  edit_definitions(changed, edit_definition);
  if (encode_record(changed) != encode_record(*record)) store_table_row(store, &*record, changed);
}

// Keeps what a partitioned table knows of its partitions consistent with a change of one table.
void update_partitioned_table(TreeStore& store, const TableDefinition* old_table,
                              const TableDefinition* new_table) {
  update_partition_rows(store, old_table, new_table);
  const auto is_default = [](const TableDefinition* table) {
    return table != nullptr && table->partition && table->partition->is_default;
  };
  if (is_default(old_table) == is_default(new_table)) return;
  const bool is_added = is_default(new_table);
  edit_table_row(store, (is_added ? new_table : old_table)->partition->parent_table,
                 [is_added](TableDefinition& parent) {
                   if (parent.partition_key) parent.partition_key->has_default_partition = is_added;
                 });
}

// The change of `partition` can be the one that makes its parent referenced.
void copy_referenced_columns(TreeStore& store, TableRecord& partition) {
  const std::optional<TableRecord> parent =
      find_table_record(store, partition.definition.partition->parent_table);
  if (!parent) return;  // A page is missing.
  edit_definitions(partition, [&parent](TableDefinition& definition) {
    if (definition.partition)
      definition.partition->referenced_columns = parent->definition.list_referenced_columns();
  });
}

// Release 0.7.0 could store no referenced columns for a partition with a foreign key to its own parent.
void restore_referenced_columns(TableDefinition& table) {
  if (!table.partition || !table.partition->referenced_columns.empty() ||
      std::ranges::count(table.foreign_keys, table.partition->parent_table, &ForeignKey::parent_table) == 0)
    return;
  TableDefinition parent{.referencing_tables = {table.name}};
  if (table.partition->has_inherited_primary_key) parent.key_columns = table.key_columns;
  std::ranges::copy_if(table.indexes, std::back_inserter(parent.indexes),
                       [](const IndexDefinition& index) { return !index.parent_index.empty(); });
  table.partition->referenced_columns = parent.list_referenced_columns();
}

// Keeps ForeignKey::parent_table and Table::referencing_tables consistent with a change of one table.
void update_related_tables(TreeStore& store, const TableRecord* old_record, TableRecord* new_record) {
  const std::string old_name = old_record != nullptr ? old_record->definition.name : "";
  const std::string new_name = new_record != nullptr ? new_record->definition.name : "";
  const auto rename_parent = [&](TableDefinition& definition) {
    for (ForeignKey& key : definition.foreign_keys) {
      if (key.parent_table == old_name && !new_name.empty()) key.parent_table = new_name;
    }
  };
  if (new_record != nullptr) edit_definitions(*new_record, rename_parent);
  const std::set<std::string> parents = list_parent_tables(new_record);
  const auto update_definition = [&](TableDefinition& definition) {
    rename_parent(definition);
    std::vector<std::string>& children = definition.referencing_tables;
    std::erase(children, old_name);
    if (parents.contains(definition.name))
      children.insert(std::ranges::lower_bound(children, new_name), new_name);
  };
  std::set<std::string> names = list_parent_tables(old_record);
  names.insert(parents.begin(), parents.end());
  if (new_record != nullptr) {
    edit_definitions(*new_record, update_definition);
    names.insert(new_record->definition.referencing_tables.begin(),
                 new_record->definition.referencing_tables.end());
  }
  for (const std::string& name : names) {
    if (name != old_name && name != new_name) edit_table_row(store, name, update_definition);
  }
}

}  // namespace

std::vector<const TableDefinition*> list_definitions(const TableRecord& record) {
  if (!record.pending_change) return {&record.definition};
  return {&record.definition, &record.pending_change->definition};
}

void throw_pending_change(std::string_view table_name) {
  throw SqlError(
      sqlstate::kLockNotAvailable,
      fmt::format("another statement is building an index or validating a constraint of relation \"{}\"",
                  table_name),
      {}, {.routine = std::string(kPendingChangeRoutine)});
}

void check_no_pending_change(const TableRecord& record) {
  if (record.pending_change) throw_pending_change(record.definition.name);
}

Table make_replication_view() {
  Table view{.name = std::string(kReplicationViewName), .is_replication_view = true};
  view.columns = {{"site", {TypeId::kText}},
                  {"role", {TypeId::kText}},
                  {"thread", {TypeId::kInteger}},
                  {"shipper", {TypeId::kInteger}},
                  {"durable_scn", {TypeId::kBigint}},
                  {"published_scn", {TypeId::kBigint}},
                  {"transport_lag_ms", {TypeId::kNumeric}},
                  {"apply_lag_ms", {TypeId::kNumeric}}};
  return view;
}

Bytes encode_table_record(const TableRecord& record) {
  return static_cast<char>(TableRecord::kFormatVersion) + encode_record(record);
}

TableRecord decode_table_record(ByteSpan value) {
  const auto format_version = static_cast<uint8_t>(value.empty() ? 0 : value.front());
  if (format_version == TableRecord::kFormatVersion) {
    auto record = decode_record<TableRecord>(value.substr(1));
    edit_definitions(record, restore_referenced_columns);
    return record;
  }
  if (format_version > 0 && format_version < TableRecord::kFormatVersion)
    return convert_legacy_table_record(value);
  throw_error(sqlstate::kDataCorrupted, "unknown catalog format: format_version={} expected={}",
              format_version, TableRecord::kFormatVersion);
}

std::optional<TableRecord> find_table_record(TreeStore& store, std::string_view name) {
  const std::optional<ByteSpan> value = store.find_value(kCatalogTree, name);
  if (!value) return std::nullopt;
  return decode_table_record(*value);
}

void visit_table_records(TreeStore& store, absl::FunctionRef<void(ByteSpan value)> visit_record) {
  for (TreeCursor cursor(store, kCatalogTree, {Bytes(kFirstTableKey)}); cursor.advance_row();) {
    if (const std::optional<ByteSpan> value = cursor.read_value()) visit_record(*value);
  }
}

std::vector<TableRecord> list_tables(TreeStore& store) {
  std::vector<TableRecord> records;
  visit_table_records(store, [&records](ByteSpan value) {
    add_current_cost(value.size());
    records.push_back(decode_table_record(value));
  });
  return records;
}

Bytes make_index_name_key(std::string_view index_key) { return Bytes(kIndexNamePrefix).append(index_key); }

void put_derived_row(TreeStore& store, ByteSpan key, ByteSpan value) {
  if (!store.insert_derived_row(kCatalogTree, key, value)) store.reencode_row(kCatalogTree, key, value);
}

void replace_table_record(TreeStore& store, const TableRecord* old_record,
                          std::optional<TableRecord> new_record) {
  const bool keeps_name =
      old_record != nullptr && new_record && new_record->definition.name == old_record->definition.name;
  update_related_tables(store, old_record, new_record ? &*new_record : nullptr);
  if (new_record && new_record->definition.partition) copy_referenced_columns(store, *new_record);
  update_partitioned_table(store, old_record != nullptr ? &old_record->definition : nullptr,
                           new_record ? &new_record->definition : nullptr);
  update_table_access(store, old_record, new_record ? &*new_record : nullptr);
  if (old_record != nullptr) {
    erase_index_names(store, *old_record);
    if (old_record->pending_change && !(new_record && new_record->pending_change))
      store.erase_derived_row(kCatalogTree, make_progress_key(old_record->pending_change->id));
    if (!keeps_name) {
      annotate_old_value(store.get_run(), kCatalogTree, encode_table_record(*old_record));
      store.erase_row(kCatalogTree, old_record->definition.name);
    }
    const std::vector<TreeId> kept_trees = new_record ? list_trees(*new_record) : std::vector<TreeId>();
    for (const TreeId& tree : list_trees(*old_record)) {
      if (std::ranges::count(kept_trees, tree) == 0) store.drop_tree(tree);
    }
  }
  if (new_record) {
    insert_index_names(store, *new_record);
    store_table_row(store, old_record, *new_record);
    if (old_record != nullptr &&
        new_record->definition.columns.size() > old_record->definition.columns.size())
      extend_row_functions(store, new_record->definition);
  }
  store.bump_catalog_version_id();
}

std::optional<ChangeProgress> find_change_progress(TreeStore& store, uint64_t change_id) {
  const std::optional<ByteSpan> value = store.find_value(kCatalogTree, make_progress_key(change_id));
  if (!value) return std::nullopt;
  return decode_catalog_value<ChangeProgress>(*value);
}

void store_change_progress(TreeStore& store, uint64_t change_id, const ChangeProgress& progress) {
  put_derived_row(store, make_progress_key(change_id), encode_value(progress));
}

std::vector<uint64_t> list_pending_change_ids(TreeStore& store) {
  std::vector<uint64_t> change_ids;
  const Bytes prefix(kProgressPrefix);
  for (TreeCursor cursor(store, kCatalogTree, {prefix, get_prefix_end(prefix)}); cursor.advance_row();)
    change_ids.push_back(decode_catalog_value<uint64_t>(cursor.get_key().substr(prefix.size())));
  return change_ids;
}

Table build_table(const TableRecord& record) {
  Table table = build_table(record.definition, record.tree);
  table.definition_stamp = record.definition_stamp;
  if (!record.pending_change) return table;
  Table target = build_table(record.pending_change->definition, record.tree);
  table.memory_size += target.memory_size;
  table.pending_columns.assign(target.columns.begin() + std::ssize(table.columns), target.columns.end());
  std::ranges::copy_if(target.indexes, std::back_inserter(table.indexes), &Index::is_pending);
  for (ForeignKey& key : target.foreign_keys) {
    if (key.is_pending) add_pending_key(table, std::move(key));
  }
  for (CheckConstraint& check : target.checks) {
    if (check.is_pending)
      replace_pending_columns(table, table.checks.emplace_back(std::move(check)).condition);
  }
  return table;
}

void visit_tables(TreeStore& store, absl::FunctionRef<void(const TableRecord&)> visit_table) {
  visit_table_records(store, [&](ByteSpan value) { visit_table(decode_table_record(value)); });
}

void throw_missing_table(const QualifiedName& name, const std::optional<ObjectName>& relation) {
  if (relation) {
    throw_error(sqlstate::kWrongObjectType, "\"{}\" is {} {}, not a table", name.name,
                relation->kind == ObjectKind::kIndex ? "an" : "a", get_kind_name(relation->kind));
  }
  throw_error(sqlstate::kUndefinedTable, "relation \"{}{}{}\" does not exist", name.schema,
              name.schema.empty() ? "" : ".", name.name);
}

}  // namespace redoguard::sql
