#include <algorithm>
#include <set>

#include "common/base/serialization.h"
#include "query/sql/definition_change.h"
#include "query/sql/execution.h"
#include "query/sql/pending_change.h"
#include "query/sql/row_codec.h"
#include "query/sql/value_codec.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {
namespace {

void report_skipped_relation(const Execution& execution, std::string_view code, std::string_view name,
                             std::string_view reason) {
  execution.context.report_notice(code, fmt::format("relation \"{}\" {}, skipping", name, reason));
}

// Whether a table has `name`, or an index of another table than `table_name`.
bool is_other_relation(TreeStore& store, std::string_view name, std::string_view table_name) {
  return name == kReplicationViewName || store.find_value(kCatalogTree, name) ||
         find_indexed_table(store, name).value_or(std::string(table_name)) != table_name;
}

TableDefinition apply_statement(Execution& execution, const SchemaPlan& change,
                                const TableDefinition& current) {
  return change_definition(current, change.text, execution.context, [&](std::string_view name) {
    return is_other_relation(execution.buffers.store, name, current.name);
  });
}

void create_index_trees(TreeStore& store, TableDefinition& definition) {
  for (Index& index : definition.indexes) {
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

void create_table(Execution& execution, const SchemaPlan& change) {
  TreeStore& store = execution.buffers.store;
  const std::string& name = change.relation_names[0];
  if (!is_other_relation(store, name, {}))
    return store_empty_table(store, nullptr, apply_statement(execution, change, {}));
  if (!change.is_conditional) throw_error(sqlstate::kDuplicateTable, "relation \"{}\" already exists", name);
  report_skipped_relation(execution, sqlstate::kDuplicateTable, name, "already exists");
}

// A writer repeats the statement until no page is missing. A scan finds those pages much faster than a copy.
bool has_all_pages(Execution& execution, const TreeId& tree) {
  TreeCursor cursor(execution.buffers.store, tree);
  while (cursor.advance_row()) {
    execution.start_row();
    std::ignore = cursor.read_value();
  }
  return !execution.buffers.store.get_run().control.is_incomplete();
}

// `batch` holds pairs of an encoded key and value.
void insert_batch(Execution& execution, const Table& table, ByteSpan batch) {
  while (!batch.empty()) {
    const ByteSpan key = take_byte_string(batch);
    if (!execution.buffers.store.insert_row(table.tree, key, take_byte_string(batch))) {
      throw make_duplicate_key_error(table, key, execution.context.time_zone);
    }
  }
}

// As in PostgreSQL, a duplicate key is reported in preference to a NULL.
void copy_rows_under_key(Execution& execution, const Table& source, const Table& target) {
  ExecutionBuffers& buffers = execution.buffers;
  buffers.row.resize(std::max(buffers.row.size(), source.columns.size()));
  const Column* null_column = nullptr;
  // Alternating between the two trees for each row would cost a descent of each.
  constexpr size_t kBatchSize = 64 * kKibibyte;
  Bytes batch;
  buffers.large_values.attach_run(&buffers.store.get_run(), source.tree, &execution);
  TreeCursor cursor(buffers.store, source.tree);
  while (cursor.advance_row()) {
    execution.start_row();
    const std::optional<ByteSpan> value = cursor.read_value();
    if (!value) continue;
    execution.load_row(source, cursor.get_key(), *value);
    const auto null_index =
        std::ranges::find_if(target.key_columns, [&](size_t index) { return buffers.row[index].is_null(); });
    if (null_index != target.key_columns.end()) {
      null_column = &target.columns[*null_index];
      continue;
    }
    encode_row_key(target, buffers.row.data(), buffers.new_key);
    encode_row_value(target, buffers.row.data(), buffers.new_value);
    append_byte_string(buffers.new_key, batch);
    append_byte_string(buffers.large_values.replace_values(target, {}, buffers.new_value), batch);
    if (batch.size() >= kBatchSize) insert_batch(execution, target, std::exchange(batch, {}));
  }
  insert_batch(execution, target, batch);
  if (null_column != nullptr) throw make_null_rows_error(target.name, null_column->name);
}

// `definition` has a primary key, and the rows in `old_tree` have none.
TableRecord rewrite_table(Execution& execution, const TreeId& old_tree, TableDefinition definition) {
  TableRecord record = create_trees(execution.buffers.store, definition);
  definition.key_columns.clear();
  if (has_all_pages(execution, old_tree))
    copy_rows_under_key(execution, build_table(definition, old_tree),
                        build_table(record.definition, record.tree));
  return record;
}

// For each column, whether a pending check or unique index reads it.
std::vector<bool> find_constrained_columns(const Table& table) {
  std::vector<bool> is_used(table.columns.size());
  for (const CheckConstraint& check : table.checks) {
    if (check.is_pending) mark_used_columns(check.condition, is_used);
  }
  for (const Index& index : table.indexes) {
    if (!index.is_pending || !index.is_unique) continue;
    for (const IndexColumn& column : index.columns) is_used[column.column_index] = true;
  }
  return is_used;
}

// A pending change would apply the new constraint to the old default, and fail writes that both definitions
// accept.
bool changes_constrained_default(const Table& table, const TableDefinition& current,
                                 const TableDefinition& target) {
  const std::vector<bool> is_constrained = find_constrained_columns(table);
  for (size_t index = 0; index < current.columns.size(); ++index) {
    if (is_constrained[index] && encode_value(current.columns[index].default_value) !=
                                     encode_value(target.columns[index].default_value))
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

// Returns the rows that remain for a pending change, which there are only with `is_online`.
std::optional<ChangeProgress> verify_rows(Execution& execution, const Table& table, size_t old_column_count,
                                          bool is_online) {
  TreeStore& store = execution.buffers.store;
  const bool needs_one_row = is_one_row_sufficient(table, old_column_count);
  TreeCursor cursor(store, table.tree, {}, needs_one_row ? ScanDirection::kForward : ScanDirection::kReverse);
  if (!cursor.advance_row()) return std::nullopt;
  ChangeProgress progress{.table_name = table.name, .last_key = Bytes(cursor.get_key())};
  if (!is_online && !needs_one_row && !has_all_pages(execution, table.tree)) return std::nullopt;
  while (!verify_next_rows(store, table, execution.context, progress)) {
    if (is_online) return progress;
  }
  return std::nullopt;
}

void check_no_pending_change(const TableRecord& record) {
  if (!record.pending_change) return;
  throw_error(sqlstate::kLockNotAvailable,
              "another statement is building an index or validating a constraint of relation \"{}\"",
              record.definition.name);
}

// Returns the identifier of the pending change that it leaves, or 0.
uint64_t alter_table(Execution& execution, const SchemaPlan& change, const TableRecord& old_record) {
  TreeStore& store = execution.buffers.store;
  const TableDefinition& current = old_record.definition;
  check_no_pending_change(old_record);
  TableRecord record{.tree = old_record.tree, .definition = apply_statement(execution, change, current)};
  if (encode_value(record.definition) == encode_value(current)) return 0;
  const bool adds_key = record.definition.key_columns != current.key_columns;
  if (adds_key) {
    record = rewrite_table(execution, old_record.tree, std::move(record.definition));
  } else {
    create_index_trees(store, record.definition);
  }
  // This also proves that the stored expressions are valid after a change of a name or a type.
  const Table table = build_table(record.definition, record.tree);
  const std::optional<ChangeProgress> progress =
      record.definition.has_pending_parts()
          ? verify_rows(execution, table, current.columns.size(),
                        execution.context.allows_pending_change && !adds_key &&
                            !changes_constrained_default(table, current, record.definition))
          : std::nullopt;
  uint64_t change_id = 0;
  if (progress) {
    change_id = store.get_run().control.generate_random() | 1;
    record.pending_change = PendingChange{change_id, std::exchange(record.definition, current)};
    store_change_progress(store, change_id, *progress);
  } else {
    record.definition.complete_pending_parts();
  }
  replace_table_record(store, &old_record, std::move(record));
  return change_id;
}

// nullopt if the statement skips a missing table.
std::optional<TableRecord> find_changed_table(Execution& execution, const SchemaPlan& change,
                                              const std::string& name) {
  TreeStore& store = execution.buffers.store;
  if (std::optional<TableRecord> record = find_table_record(store, name)) return record;
  if (change.renames_relation) {
    if (const std::optional<std::string> table_name = find_indexed_table(store, name))
      return find_table_record(store, *table_name);
  }
  check_not_index(store, name);
  if (!change.is_conditional) throw_undefined_table(name);
  report_skipped_relation(execution, sqlstate::kSuccessfulCompletion, name, "does not exist");
  return std::nullopt;
}

void drop_index(Execution& execution, const SchemaPlan& change, const std::string& name) {
  TreeStore& store = execution.buffers.store;
  const std::optional<std::string> table_name = find_indexed_table(store, name);
  const std::optional<TableRecord> old_record =
      table_name ? find_table_record(store, *table_name) : std::nullopt;
  if (!old_record) {
    if (store.find_value(kCatalogTree, name))
      throw_error(sqlstate::kWrongObjectType, "\"{}\" is not an index", name);
    if (!change.is_conditional) throw_error(sqlstate::kUndefinedObject, "index \"{}\" does not exist", name);
    return report_skipped_relation(execution, sqlstate::kSuccessfulCompletion, name, "does not exist");
  }
  check_no_pending_change(*old_record);
  TableRecord record = *old_record;
  if (std::erase_if(record.definition.indexes,
                    [&](const Index& index) { return index.name == name && !index.is_constraint; }) == 0) {
    throw_error(sqlstate::kDependentObjectsStillExist,
                "cannot drop index {0} because constraint {0} on table {1} requires it", name,
                record.definition.name);
  }
  replace_table_record(store, &*old_record, std::move(record));
}

}  // namespace

uint64_t execute_schema_change(Execution& execution, const SchemaPlan& change) {
  TreeStore& store = execution.buffers.store;
  const StatementKind kind = execution.plan.kind;
  std::set<std::string_view> changed_names;
  for (const std::string& name : change.relation_names) {
    execution.add_cost(WorkMeter::kUnitCost);
    if (!changed_names.insert(name).second) continue;
    if (kind == StatementKind::kCreateTable) {
      create_table(execution, change);
    } else if (kind == StatementKind::kDropIndex) {
      drop_index(execution, change, name);
    } else if (const std::optional<TableRecord> record = find_changed_table(execution, change, name)) {
      // DROP TABLE and TRUNCATE abort a pending change.
      if (kind == StatementKind::kDropTable) {
        replace_table_record(store, &*record, std::nullopt);
      } else if (kind == StatementKind::kTruncate) {
        store_empty_table(store, &*record, record->definition);
      } else {
        return alter_table(execution, change, *record);
      }
    }
  }
  return 0;
}

}  // namespace redoguard::sql
