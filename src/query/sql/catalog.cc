#include "query/sql/catalog.h"

#include <algorithm>

#include "common/base/serialization.h"
#include "query/sql/legacy_table_record.h"
#include "query/tree/annotation.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {
namespace {

// No table name contains a zero byte.
constexpr ByteSpan kIndexNamePrefix("\0i", 2);
constexpr ByteSpan kProgressPrefix("\0p", 2);
constexpr ByteSpan kFirstTableKey = "\1";

Bytes make_index_name_key(std::string_view name) { return Bytes(kIndexNamePrefix).append(name); }

Bytes make_progress_key(uint64_t change_id) {
  return Bytes(kProgressPrefix).append(get_object_bytes(change_id));
}

template <typename T>
T decode_catalog_value(ByteSpan value) {
  Result<T> decoded = decode_value<T>(value);
  if (!decoded) throw_error(sqlstate::kDataCorrupted, "malformed catalog row: {}", decoded.error().message);
  return std::move(*decoded);
}

std::vector<const TableDefinition*> list_definitions(const TableRecord& record) {
  if (!record.pending_change) return {&record.definition};
  return {&record.definition, &record.pending_change->definition};
}

std::vector<TreeId> list_trees(const TableRecord& record) {
  std::vector<TreeId> trees{record.tree};
  for (const TableDefinition* definition : list_definitions(record)) {
    for (const Index& index : definition->indexes) {
      if (std::ranges::count(trees, index.tree) == 0) trees.push_back(index.tree);
    }
  }
  return trees;
}

// Format versions 1 and 2 stored no index names, and let the primary keys of several tables share one.
void erase_index_names(TreeStore& store, const TableRecord& record) {
  for (const TableDefinition* definition : list_definitions(record)) {
    for (const std::string& name : definition->list_index_names()) {
      if (find_indexed_table(store, name) == definition->name)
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

}  // namespace

TableRecord decode_table_record(ByteSpan value) {
  if (value.starts_with(char{1}) || value.starts_with(char{2})) return convert_legacy_table_record(value);
  if (!value.empty() && value.front() != TableRecord::kFormatVersion) {
    throw_error(sqlstate::kDataCorrupted, "unknown catalog format: format_version={} expected={}",
                static_cast<uint8_t>(value.front()), TableRecord::kFormatVersion);
  }
  return decode_catalog_value<TableRecord>(value);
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

std::optional<std::string> find_indexed_table(TreeStore& store, std::string_view index_name) {
  return std::optional<std::string>(store.find_value(kCatalogTree, make_index_name_key(index_name)));
}

void replace_table_record(TreeStore& store, const TableRecord* old_record,
                          std::optional<TableRecord> new_record) {
  const bool keeps_name =
      old_record != nullptr && new_record && new_record->definition.name == old_record->definition.name;
  // An export needs the old definition for the earlier rows in the redo.
  const auto annotate_old_record = [&] {
    annotate_old_value(store.get_run(), kCatalogTree, encode_value(*old_record));
  };
  if (old_record != nullptr) {
    erase_index_names(store, *old_record);
    if (old_record->pending_change)
      store.erase_derived_row(kCatalogTree, make_progress_key(old_record->pending_change->id));
    if (!keeps_name) {
      annotate_old_record();
      store.erase_row(kCatalogTree, old_record->definition.name);
    }
    const std::vector<TreeId> kept_trees = new_record ? list_trees(*new_record) : std::vector<TreeId>();
    for (const TreeId& tree : list_trees(*old_record)) {
      if (std::ranges::count(kept_trees, tree) == 0) store.drop_tree(tree);
    }
  }
  if (new_record) {
    const bool keeps_tree = old_record != nullptr && old_record->tree == new_record->tree;
    new_record->definition_stamp = keeps_tree ? store.get_run().control.generate_random() | 1 : 0;
    insert_index_names(store, *new_record);
    if (keeps_name) annotate_old_record();
    store.put_row(kCatalogTree, new_record->definition.name, encode_value(*new_record));
  }
  store.bump_catalog_stamp();
}

std::optional<ChangeProgress> find_change_progress(TreeStore& store, uint64_t change_id) {
  const std::optional<ByteSpan> value = store.find_value(kCatalogTree, make_progress_key(change_id));
  if (!value) return std::nullopt;
  return decode_catalog_value<ChangeProgress>(*value);
}

void store_change_progress(TreeStore& store, uint64_t change_id, const ChangeProgress& progress) {
  const Bytes key = make_progress_key(change_id);
  const Bytes value = encode_value(progress);
  if (!store.insert_derived_row(kCatalogTree, key, value)) store.reencode_row(kCatalogTree, key, value);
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
  for (CheckConstraint& check : target.checks) {
    if (check.is_pending)
      replace_pending_columns(table, table.checks.emplace_back(std::move(check)).condition);
  }
  return table;
}

Table load_table(TreeStore& store, std::string_view name) {
  if (name == kReplicationViewName) return make_replication_view();
  if (const std::optional<TableRecord> record = find_table_record(store, name)) return build_table(*record);
  check_not_index(store, name);
  throw_undefined_table(name);
}

void visit_tables(TreeStore& store, absl::FunctionRef<void(Table)> visit_table) {
  visit_table_records(store, [&](ByteSpan value) {
    const TableRecord record = decode_table_record(value);
    visit_table(build_table(record.definition, record.tree));
  });
}

void throw_undefined_table(std::string_view name) {
  throw_error(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", name);
}

void check_not_index(TreeStore& store, std::string_view name) {
  if (find_indexed_table(store, name))
    throw_error(sqlstate::kWrongObjectType, "\"{}\" is an index, not a table", name);
}

}  // namespace redoguard::sql
