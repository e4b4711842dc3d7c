#include <absl/container/flat_hash_set.h>

#include "query/sql/execution.h"
#include "query/sql/index_entry.h"
#include "query/sql/row_codec.h"
#include "query/sql/text.h"
#include "query/sql/value_codec.h"
#include "query/tree/annotation.h"
#include "query/tree/node.h"
#include "query/tree/stored_value.h"

namespace redoguard::sql {
namespace {

// After a group of rows that share their leaves, this many groups are inserted without a leaf request.
constexpr size_t kUnrequestedGroupCount = 8;
// From either of these, an insert fills so many leaves that it can afford two partly empty ones.
constexpr size_t kMinBulkInsertSize = 256 * kKibibyte;
constexpr size_t kMinBulkInsertRowCount = 2000;

[[noreturn]] void throw_null_value(const Table& table, const std::string& column_name) {
  throw SqlError(sqlstate::kNotNullViolation,
                 fmt::format(R"(null value in column "{}" of relation "{}" violates not-null constraint)",
                             column_name, table.name),
                 {}, {.table = table.name, .column = column_name});
}

void check_not_null(const Table& table, const Value* row, size_t index) {
  if (row[index].is_null() && table.columns[index].is_not_null)
    throw_null_value(table, table.columns[index].name);
}

void check_constraint(const Execution& execution, const Value* row, const CheckConstraint& check) {
  const Table& table = *execution.body.table;
  const Evaluator evaluator{execution.context, execution.buffers.row_arena, {}, {row, table.columns.size()}};
  if (!evaluator.evaluate_expression(check.condition).is_false()) return;
  if (!check.not_null_column.empty()) throw_null_value(table, check.not_null_column);
  throw SqlError(
      sqlstate::kCheckViolation,
      fmt::format(R"(new row for relation "{}" violates check constraint "{}")", table.name, check.name), {},
      {.table = table.name, .constraint = check.name});
}

SqlError make_unique_violation(const Table& table, const Index& index, const Value* row, TimeZone time_zone) {
  return {sqlstate::kUniqueViolation,
          fmt::format("duplicate key value violates unique constraint \"{}\"", index.name),
          describe_key(table, index.columns, row, time_zone) + " already exists.",
          {.table = table.name, .constraint = index.name}};
}

ProposedRow take_proposed_row(const Table& table, ByteSpan& rows) {
  return {take_byte_string(rows), take_byte_string(rows),
          table.indexes.empty() ? ByteSpan() : take_byte_string(rows)};
}

bool is_bulk_insert(const Execution& execution, const InsertPlan& insert, ByteSpan encoded_rows) {
  return (encoded_rows.size() >= kMinBulkInsertSize || insert.rows.size() >= kMinBulkInsertRowCount) &&
         !execution.body.table->key_columns.empty();
}

// Stores the rows of one statement, and emits RETURNING.
class RowWriter {
 public:
  explicit RowWriter(Execution& execution)
      : execution_(execution), buffers_(execution.buffers), table_(*execution.body.table) {}

  void insert_row(const InsertPlan& insert, const ProposedRow& row) {
    if (!insert.arbiter_indexes.empty()) {
      if (const std::optional<Bytes> existing_key = find_conflicting_row(insert, row))
        return resolve_conflict(insert, *existing_key, row);
    }
    ByteSpan key = row.key;
    ByteSpan stored_value = row.value;
    const auto make_value = [&] {
      return stored_value = buffers_.large_values.replace_values(table_, {}, row.value);
    };
    if (table_.key_columns.empty()) {
      // Another transaction may have the same origin and time.
      do {
        encode_hidden_key(execution_.context, buffers_.new_key);
        ++execution_.context.row_sequence;
        key = buffers_.new_key;
      } while (!buffers_.store.insert_row(table_.tree, key, make_value) &&
               !buffers_.store.get_run().control.is_incomplete());
    } else if (!buffers_.store.insert_row(table_.tree, key, make_value)) {
      if (!insert.is_primary_key_arbiter)
        throw make_duplicate_key_error(table_, key, execution_.context.time_zone);
      return resolve_conflict(insert, key, row);
    }
    record_affected_key(insert, key);
    if (!row.index_entries.empty()) insert_entries(row.index_entries, key, stored_value);
    finish_row(key, stored_value);
  }

  // Inserts those first `rows` that continue the last inserted one in key order, and returns their number.
  size_t append_rows(const InsertPlan& insert, std::span<const Entry> rows) {
    if (rows.empty() || table_.key_columns.empty() || !table_.indexes.empty() ||
        execution_.plan.returns_rows || insert.conflict_action == ConflictAction::kUpdate) {
      return 0;
    }
    const size_t count = buffers_.store.append_rows(table_.tree, rows, [this](ByteSpan value) {
      return !buffers_.large_values.has_large_values(table_, value);
    });
    row_count_ += count;
    return count;
  }

  // Changes the loaded row, which has the key `key`. Returns its new key.
  ByteSpan update_row(const RowUpdate& update, ByteSpan key) {
    Value* new_row = buffers_.new_row.data();
    std::copy_n(buffers_.row.data(), table_.columns.size(), new_row);
    for (const auto& [index, value] : update.assignments)
      new_row[index] = execution_.evaluate_expression(value);
    for (const auto& [index, value] : update.assignments) check_not_null(table_, new_row, index);
    for (const size_t index : update.check_indexes)
      check_constraint(execution_, new_row, table_.checks[index]);
    if (update.assigns_key) encode_row_key(table_, new_row, buffers_.new_key);
    const ByteSpan old_key = key;
    if (!update.indexes.empty()) encode_changed_entries(update, old_key);
    const bool keeps_key = !update.assigns_key || buffers_.new_key == key;
    annotate_old_row(!keeps_key);
    const ByteSpan value = encode_updated_value(update, new_row);
    if (keeps_key) {
      buffers_.store.put_row(table_.tree, key, value);
    } else {
      buffers_.store.erase_row(table_.tree, key);
      key = buffers_.new_key;
      if (!buffers_.store.insert_row(table_.tree, key, value))
        throw make_duplicate_key_error(table_, key, execution_.context.time_zone);
    }
    if (!update.indexes.empty()) replace_entries(update, old_key, key, value);
    finish_row(key, value);
    return key;
  }

  void delete_row(ByteSpan key) {
    if (execution_.plan.returns_rows) emit_loaded_row();
    buffers_.old_entries.clear();
    for (const Index& index : table_.indexes)
      append_index_entry(table_, index, buffers_.row.data(), key, buffers_.old_entries);
    annotate_old_row(true);
    buffers_.large_values.replace_values(table_, buffers_.row_value, {});
    buffers_.store.erase_row(table_.tree, key);
    ByteSpan entries = buffers_.old_entries;
    for (const Index& index : table_.indexes)
      erase_index_entry(buffers_.store, index, take_index_entry(entries), key);
    ++row_count_;
  }

  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }

 private:
  // Logs the loaded row if an export could not name it otherwise: SQL cannot select by a hidden key, and only
  // the value has the exact form of some key columns.
  void annotate_old_row(bool is_erased) {
    const auto is_in_value = [this](size_t index) { return table_.columns[index].is_in_value; };
    if (table_.key_columns.empty() || (is_erased && std::ranges::any_of(table_.key_columns, is_in_value)))
      annotate_old_value(buffers_.store.get_run(), table_.tree, buffers_.row_value);
  }

  // The key of the first row that has the values of `row` in an arbiter index.
  std::optional<Bytes> find_conflicting_row(const InsertPlan& insert, const ProposedRow& row) {
    ByteSpan entries = row.index_entries;
    for (size_t position = 0; position < table_.indexes.size(); ++position) {
      const Index& index = table_.indexes[position];
      const IndexEntry entry = take_index_entry(entries);
      if (entry.ends_with_row_key || std::ranges::count(insert.arbiter_indexes, &index) == 0) continue;
      set_index_hint(position);
      if (const std::optional<ByteSpan> key = find_indexed_row_key(buffers_.store, index.tree, entry.key))
        return Bytes(*key);
    }
    return std::nullopt;
  }

  void set_index_hint(size_t position) {
    if (position < execution_.index_addresses.size())
      buffers_.store.set_leaf_hint(execution_.index_addresses[position].leaf);
  }

  // `key` and `value` are those of the stored row.
  void insert_entry(const Index& index, const IndexEntry& entry, ByteSpan key, ByteSpan value) {
    if (insert_index_entry(buffers_.store, index, entry, key, buffers_.entry_value)) return;
    execution_.load_row(table_, key, value);
    throw make_unique_violation(table_, index, buffers_.row.data(), execution_.context.time_zone);
  }

  void insert_entries(ByteSpan entries, ByteSpan key, ByteSpan value) {
    for (size_t position = 0; position < table_.indexes.size(); ++position) {
      IndexEntry entry = take_index_entry(entries);
      // A hidden key was unknown when the entry was encoded.
      if (table_.key_columns.empty() && entry.ends_with_row_key)
        entry.key = buffers_.entry_key.assign(entry.key).append(key);
      set_index_hint(position);
      insert_entry(table_.indexes[position], entry, key, value);
    }
  }

  // Called before the first write, which invalidates the loaded values.
  void encode_changed_entries(const RowUpdate& update, ByteSpan old_key) {
    const ByteSpan new_key = update.assigns_key ? ByteSpan(buffers_.new_key) : old_key;
    buffers_.old_entries.clear();
    buffers_.new_entries.clear();
    for (const Index* index : update.indexes) {
      append_index_entry(table_, *index, buffers_.row.data(), old_key, buffers_.old_entries);
      append_index_entry(table_, *index, buffers_.new_row.data(), new_key, buffers_.new_entries);
    }
  }

  void replace_entries(const RowUpdate& update, ByteSpan old_key, ByteSpan new_key, ByteSpan new_value) {
    ByteSpan old_entries = buffers_.old_entries;
    ByteSpan new_entries = buffers_.new_entries;
    for (const Index* index : update.indexes) {
      const IndexEntry old_entry = take_index_entry(old_entries);
      const IndexEntry new_entry = take_index_entry(new_entries);
      if (old_entry.key == new_entry.key && old_key == new_key) continue;
      erase_index_entry(buffers_.store, *index, old_entry, old_key);
      insert_entry(*index, new_entry, new_key, new_value);
    }
  }

  ByteSpan encode_updated_value(const RowUpdate& update, const Value* new_row) {
    buffers_.new_value.clear();
    // A longer row may have format 1, and its large values should move out of it.
    if (!update.in_place_columns.empty() && buffers_.row_value.size() <= kMaxInlineValueSize &&
        overwrite_integer_columns(table_, update.in_place_columns, new_row,
                                  buffers_.new_value.append(buffers_.row_value))) {
      return buffers_.new_value;
    }
    encode_row_value(table_, new_row, buffers_.new_value);
    return buffers_.large_values.replace_values(table_, buffers_.row_value, buffers_.new_value);
  }

  void record_affected_key(const InsertPlan& insert, ByteSpan key) {
    if (insert.conflict_action == ConflictAction::kUpdate && insert.rows.size() > 1)
      affected_keys_.emplace(key);
  }

  // `key` is that of the existing row.
  void resolve_conflict(const InsertPlan& insert, ByteSpan key, const ProposedRow& proposed) {
    if (insert.conflict_action == ConflictAction::kSkip) return;
    if (!affected_keys_.empty() && affected_keys_.contains(Bytes(key))) {
      throw_error(sqlstate::kCardinalityViolation,
                  "ON CONFLICT DO UPDATE command cannot affect row a second time");
    }
    const std::optional<ByteSpan> value = buffers_.store.find_value(table_.tree, key);
    if (!value) return;  // An overflow page is missing.
    execution_.load_row(table_, key, *value);
    Value* proposed_row = buffers_.row.data() + table_.columns.size();
    decode_row_key(table_, proposed.key, buffers_.row_arena, proposed_row);
    decode_row_value(table_, proposed.value, buffers_.row_arena, buffers_.large_values, proposed_row);
    if (execution_.satisfies_condition(insert.conflict_filter))
      record_affected_key(insert, update_row(insert.conflict_update, key));
  }

  // The write has invalidated values that borrow from a page, so RETURNING decodes the row again.
  void finish_row(ByteSpan key, ByteSpan value) {
    ++row_count_;
    if (!execution_.plan.returns_rows) return;
    execution_.load_row(table_, key, value);
    emit_loaded_row();
  }

  void emit_loaded_row() {
    execution_.sink->write_row(execution_.evaluate_targets(execution_.body.returning));
  }

  Execution& execution_;
  ExecutionBuffers& buffers_;
  const Table& table_;
  absl::flat_hash_set<Bytes> affected_keys_;
  uint64_t row_count_ = 0;
};

void read_copied_columns(Execution& execution, const InsertPlan& insert, ByteSpan& batch, Value* row) {
  const Table& table = *execution.body.table;
  ExecutionBuffers& buffers = execution.buffers;
  if (execution.reads_csv()) execution.csv_line_number = take_byte_string(batch);
  for (const size_t index : insert.target_columns) {
    const Type type = table.columns[index].type;
    row[index] = take_stored_value(type.id, batch, buffers.row_arena, &buffers.large_values);
    // A batch omits the padding of char(n), which only a CHECK can observe.
    if (type.id == TypeId::kChar && !table.checks.empty() && !row[index].is_null())
      row[index] = pad_characters(row[index].get_bytes(), type.modifier, buffers.row_arena);
  }
}

void evaluate_columns(Execution& execution, const InsertPlan& insert, size_t row_index, Value* row) {
  const std::vector<std::optional<Expression>>& values = insert.rows[row_index];
  for (size_t position = 0; position < values.size(); ++position) {
    if (values[position])
      row[insert.target_columns[position]] = execution.evaluate_expression(*values[position]);
  }
}

// Returns the row count after `write_rows`. An error of COPY FROM gets the line of the first unwritten row.
uint64_t insert_with_error_context(const Execution& execution, const RowWriter& writer,
                                   absl::FunctionRef<void()> write_rows) try {
  write_rows();
  return writer.get_row_count();
} catch (SqlError& error) {
  if (execution.plan.kind == StatementKind::kCopyFrom) {
    const uint64_t first_line_number = execution.body.copy.header == CopyHeader::kNone ? 1 : 2;
    const uint64_t row_number =
        first_line_number + execution.context.copied_row_count + writer.get_row_count();
    error.context = fmt::format("COPY {}, line {}", execution.body.table->name,
                                execution.csv_line_number.empty() ? std::to_string(row_number)
                                                                  : std::string(execution.csv_line_number));
  }
  throw;
}

void insert_precomputed_rows(Execution& execution, const InsertPlan& insert, ByteSpan rows,
                             RowWriter& writer) {
  const Table& table = *execution.body.table;
  TreeStore& store = execution.buffers.store;
  std::vector<RowAddress>& group = execution.buffers.row_addresses;
  std::vector<Entry>& entries = execution.buffers.row_entries;
  std::vector<ByteSpan>& index_entries = execution.buffers.row_index_entries;
  std::vector<ByteSpan> line_numbers;
  if (ByteSpan input = rows; is_bulk_insert(execution, insert, rows))
    store.prepare_bulk_insert(table.tree, take_proposed_row(table, input).key);
  for (size_t group_index = 0, next_request_index = 0; !rows.empty(); ++group_index) {
    group.clear();
    entries.clear();
    index_entries.clear();
    line_numbers.clear();
    while (!rows.empty() && group.size() < kLeafRequestGroupSize) {
      const ProposedRow row = take_proposed_row(table, rows);
      group.push_back({table.tree, row.key, true});
      entries.push_back({row.key, row.value});
      index_entries.push_back(row.index_entries);
      if (execution.reads_csv()) line_numbers.push_back(take_byte_string(rows));
    }
    const bool requests_leaves =
        group.size() > 1 && !table.key_columns.empty() && group_index >= next_request_index;
    if (requests_leaves) {
      request_leaves(store.get_run().pages, group);
      if (group.front().leaf.page_id == group.back().leaf.page_id && group.front().leaf.page_id != PageId{})
        next_request_index = group_index + 1 + kUnrequestedGroupCount;
    }
    PageId previous_leaf;
    for (size_t index = 0; index < group.size(); ++index) {
      const RowAddress& row = group[index];
      // Once that leaf has split, the leaf of the previous row is the better hint.
      if (std::exchange(previous_leaf, row.leaf.page_id) != row.leaf.page_id) store.set_leaf_hint(row.leaf);
      execution.start_row();
      if (!line_numbers.empty()) execution.csv_line_number = line_numbers[index];
      writer.insert_row(insert, {entries[index].key, entries[index].value, index_entries[index]});
      index += writer.append_rows(insert, std::span(entries).subspan(index + 1));
    }
  }
}

// A row that moves in the scanned tree could be met again by the scan, so the keys are collected first.
void update_keys(Execution& execution, const ModifyPlan& modify, RowWriter& writer) {
  const Table& table = *execution.body.table;
  Bytes keys;
  scan_rows(execution, modify.source, [&keys](ByteSpan key) {
    append_byte_string(key, keys);
    check_work_memory(keys.size(), "an UPDATE of the key that it scans");
    return true;
  });
  for (ByteSpan remaining_keys = keys; !remaining_keys.empty();) {
    execution.start_row();
    const ByteSpan key = take_byte_string(remaining_keys);
    if (const std::optional<ByteSpan> value = execution.buffers.store.find_value(table.tree, key)) {
      execution.load_row(table, key, *value);
      writer.update_row(*modify.update, key);
    }
  }
}

}  // namespace

SqlError make_duplicate_key_error(const Table& table, ByteSpan key, TimeZone time_zone) {
  Arena arena;
  std::vector<Value> row(table.columns.size());
  decode_row_key(table, key, arena, row.data());
  Index primary_key{.name = table.key_name};
  for (const size_t column_index : table.key_columns) primary_key.columns.push_back({column_index});
  return make_unique_violation(table, primary_key, row.data(), time_zone);
}

void encode_proposed_rows(Execution& execution, const InsertPlan& insert, ByteSpan copy_batch,
                          Bytes* request_values, absl::FunctionRef<void(const ProposedRow&)> consume_row) {
  const Table& table = *execution.body.table;
  ExecutionBuffers& buffers = execution.buffers;
  const bool is_copy = execution.plan.kind == StatementKind::kCopyFrom;
  const size_t column_count = table.columns.size();
  for (size_t row_index = 0; is_copy ? !copy_batch.empty() : row_index < insert.rows.size(); ++row_index) {
    execution.start_row();
    execution.add_cost(column_count * WorkMeter::kOperandCost);
    Value* row = buffers.new_row.data();
    for (size_t index = 0; index < column_count; ++index)
      row[index] = execution.evaluate_expression(insert.defaults[index]);
    if (is_copy) {
      read_copied_columns(execution, insert, copy_batch, row);
    } else {
      evaluate_columns(execution, insert, row_index, row);
    }
    for (size_t index = 0; index < column_count; ++index) check_not_null(table, row, index);
    for (const CheckConstraint& check : table.checks) check_constraint(execution, row, check);
    encode_row_value(table, row, buffers.proposed_value, request_values);
    encode_row_key(table, row, buffers.key);
    buffers.proposed_entries.clear();
    for (const Index& index : table.indexes)
      append_index_entry(table, index, row, buffers.key, buffers.proposed_entries);
    consume_row({buffers.key, buffers.proposed_value, buffers.proposed_entries});
  }
}

uint64_t execute_insert(Execution& execution, const InsertPlan& insert, ByteSpan copy_batch) {
  RowWriter writer(execution);
  bool starts_bulk_insert = is_bulk_insert(execution, insert, copy_batch);
  return insert_with_error_context(execution, writer, [&] {
    encode_proposed_rows(execution, insert, copy_batch, nullptr, [&](const ProposedRow& row) {
      if (std::exchange(starts_bulk_insert, false))
        execution.buffers.store.prepare_bulk_insert(execution.body.table->tree, row.key);
      writer.insert_row(insert, row);
    });
  });
}

uint64_t execute_precomputed_insert(Execution& execution, const InsertPlan& insert, ByteSpan rows) {
  RowWriter writer(execution);
  return insert_with_error_context(execution, writer,
                                   [&] { insert_precomputed_rows(execution, insert, rows, writer); });
}

uint64_t execute_modification(Execution& execution, const ModifyPlan& modify) {
  RowWriter writer(execution);
  if (modify.update &&
      (modify.update->assigns_key || std::ranges::count(modify.update->indexes, modify.source.index) > 0)) {
    update_keys(execution, modify, writer);
  } else {
    scan_rows(execution, modify.source, [&](ByteSpan key) {
      if (modify.update) {
        writer.update_row(*modify.update, key);
      } else {
        writer.delete_row(key);
      }
      return true;
    });
  }
  return writer.get_row_count();
}

}  // namespace redoguard::sql
