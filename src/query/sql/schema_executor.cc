#include <algorithm>
#include <set>

#include "query/sql/catalog.h"
#include "query/sql/execution.h"
#include "query/sql/row_codec.h"
#include "query/sql/value_codec.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {
namespace {

void report_skipped_table(const Execution& execution, std::string_view code, std::string_view name,
                          std::string_view reason) {
  if (execution.context.session == nullptr) return;
  execution.context.session->report_notice(code, fmt::format("relation \"{}\" {}, skipping", name, reason));
}

void create_table(Execution& execution, const SchemaPlan& change) {
  TreeStore& store = execution.buffers.store;
  const std::string& name = change.table_names[0];
  if (find_table_record(store, name)) {
    if (!change.is_conditional)
      throw_error(sqlstate::kDuplicateTable, "relation \"{}\" already exists", name);
    return report_skipped_table(execution, sqlstate::kDuplicateTable, name, "already exists");
  }
  TableRecord record = make_table_record(change.text, execution.context);
  record.tree = store.create_tree();
  store_table_record(store, name, record);
  store.bump_catalog_stamp();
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
  if (null_column != nullptr) {
    throw SqlError(
        sqlstate::kNotNullViolation,
        fmt::format(R"(column "{}" of relation "{}" contains null values)", null_column->name, target.name),
        {}, {.table = target.name, .column = null_column->name});
  }
}

// Every change replaces the table's tree, so a tree has one row format for its whole life.
void replace_table(Execution& execution, const SchemaPlan& change, const std::string& name,
                   const TableRecord& old_record) {
  TreeStore& store = execution.buffers.store;
  if (execution.plan.kind == StatementKind::kDropTable) {
    store.erase_row(kCatalogTree, name);
  } else {
    const bool adds_key = execution.plan.kind == StatementKind::kAlterTable;
    TableRecord record = old_record;
    if (adds_key) record.statements.push_back(change.text);
    record.tree = store.create_tree();
    store_table_record(store, name, record);
    if (adds_key && has_all_pages(execution, old_record.tree))
      copy_rows_under_key(execution, build_table(old_record), build_table(record));
  }
  store.drop_tree(old_record.tree);
  store.bump_catalog_stamp();
}

}  // namespace

void execute_schema_change(Execution& execution, const SchemaPlan& change) {
  if (execution.plan.kind == StatementKind::kCreateTable) return create_table(execution, change);
  std::set<std::string_view> changed_names;
  for (const std::string& name : change.table_names) {
    if (!changed_names.insert(name).second) continue;
    if (const std::optional<TableRecord> record = find_table_record(execution.buffers.store, name)) {
      replace_table(execution, change, name, *record);
    } else if (change.is_conditional) {
      report_skipped_table(execution, "00000", name, "does not exist");
    } else {
      throw_undefined_table(name);
    }
  }
}

}  // namespace redoguard::sql
