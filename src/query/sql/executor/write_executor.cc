#include <absl/cleanup/cleanup.h>

#include "query/sql/catalog/partition_store.h"
#include "query/sql/executor/hidden_changes.h"
#include "query/sql/executor/operators.h"
#include "query/sql/executor/partition_scan.h"
#include "query/sql/executor/prepared_delete.h"
#include "query/sql/executor/row_write_observer.h"
#include "query/sql/executor/trigger_executor.h"
#include "query/sql/planner/row_update.h"
#include "query/sql/table/index_entry.h"
#include "query/sql/table/partition_bounds.h"
#include "query/sql/table/row_codec.h"
#include "query/sql/table/row_constraints.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"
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

void check_not_null(const Table& table, const Value* row, size_t index) {
  if (row[index].is_null() && table.columns[index].is_not_null)
    throw make_null_violation(table, table.columns[index].name);
}

void check_constraint(const Execution& execution, const Table& table, const Value* row,
                      const CheckConstraint& check) {
  const Evaluator evaluator{execution.context, execution.buffers.row_arena, {}, {row, table.columns.size()}};
  execution.context.add_cost(WorkMeter::kOperandCost);
  if (evaluator.evaluate_expression(check.condition).is_false()) throw make_check_violation(table, check);
}

// The result borrows from the buffers of `execution`.
ProposedRow check_and_encode_row(const Execution& execution, const Table& table, const Value* row,
                                 Bytes* request_values = nullptr) {
  ExecutionBuffers& buffers = execution.buffers;
  for (size_t index = 0; index < table.columns.size(); ++index) check_not_null(table, row, index);
  for (const CheckConstraint& check : table.checks) check_constraint(execution, table, row, check);
  encode_row_value(table, row, buffers.proposed_value, request_values);
  encode_row_key(table, row, buffers.key);
  buffers.proposed_entries.clear();
  for (const Index& index : table.indexes)
    append_index_entry(table, index, row, buffers.key, buffers.proposed_entries);
  return {buffers.key, buffers.proposed_value, buffers.proposed_entries};
}

ProposedRow take_proposed_row(const Table& table, ByteSpan& rows) {
  return {take_byte_string(rows), take_byte_string(rows),
          table.indexes.empty() ? ByteSpan() : take_byte_string(rows)};
}

bool is_bulk_insert(const InsertPlan& insert, const Table& table, ByteSpan encoded_rows) {
  return (encoded_rows.size() >= kMinBulkInsertSize || insert.rows.size() >= kMinBulkInsertRowCount) &&
         !table.key_columns.empty();
}

// Stores the rows of one statement, and emits RETURNING.
class RowWriter final : DeletedRowRecorder {
 public:
  // Gets a row whose new values, in ExecutionBuffers::new_row, are outside the bounds of its partition.
  using RowMover = std::function<void(RowWriter& writer, ByteSpan key)>;

  RowWriter(Execution& execution, const WriteTarget& target, RowSink& sink)
      : RowWriter(execution, target, sink, *target.table, target.table_index, nullptr) {
    execution.record_table_use(table_);
  }
  // `table` is that of `target`, or one of its partitions.
  RowWriter(Execution& execution, const WriteTarget& target, RowSink& sink, const Table& table,
            size_t table_index, const RowMover* move_row)
      : execution_(execution),
        buffers_(execution.buffers),
        target_(target),
        table_(table),
        table_index_(table_index),
        move_row_(move_row),
        sink_(sink),
        row_(buffers_.row.data() + target.first_register),
        changes_(execution.query != nullptr ? execution.query->find_changed_rows(table_index) : nullptr),
        hidden_changes_(open_hidden_changes(execution, table)) {}

  // Loads the row with `key` into the registers of the target. Returns false if there is none.
  bool find_row(ByteSpan key) {
    const std::optional<ByteSpan> value = buffers_.store.find_value(table_.tree, key);
    // A subquery would invalidate the bytes of the page.
    if (value)
      load_row(key, execution_.query != nullptr ? ByteSpan(buffers_.old_value.assign(*value)) : *value);
    return value.has_value();
  }

  // Returns false if the statement has already changed the row with `key`.
  bool claim_row(ByteSpan key) {
    if (changes_ != nullptr) return !changes_->get_rows().contains(key);
    return get_affected_keys().add_key(key).second;
  }

  void insert_row(const InsertPlan& insert, const ProposedRow& row) {
    if (!insert.arbiter_indexes.empty()) {
      if (const std::optional<Bytes> existing_key = find_conflicting_row(insert, row))
        return resolve_conflict(insert, *existing_key, row);
    }
    ByteSpan key = row.key;
    ByteSpan stored_value = row.value;
    const auto make_value = [&] { return stored_value = replace_values({}, row.value); };
    if (table_.key_columns.empty()) {
      // Another transaction may have the same origin and time.
      do {
        encode_hidden_key(execution_.context, buffers_.new_key);
        ++execution_.context.row_sequence;
        key = buffers_.new_key;
      } while (!buffers_.store.insert_row(table_.tree, key, make_value) &&
               !buffers_.store.get_run().control.is_incomplete());
    } else if (!buffers_.store.insert_row(table_.tree, key, make_value)) {
      execution_.record_unique_key(table_, table_.tree, key, UniqueKeyAccess::kDuplicate);
      if (!insert.is_primary_key_arbiter)
        throw make_duplicate_key_error(table_, key, execution_.context.time_zone);
      return resolve_conflict(insert, key, row);
    }
    execution_.record_row_lock(table_, key, LockStrength::kUpdate);
    record_previous_row(key, nullptr, RowMovement::kNone);
    record_affected_key(insert, key);
    if (!row.index_entries.empty()) insert_entries(row.index_entries, key, stored_value);
    const uint64_t event_count = buffers_.references.get_added_count();
    if (!table_.foreign_keys.empty()) {
      load_row(key, stored_value);
      buffers_.references.record_change(table_, nullptr, row_);
    }
    if (!target_.triggers.empty()) {
      load_row(key, stored_value);
      queue_after_row_triggers(execution_, target_, nullptr, row_, event_count);
    }
    finish_row(key, stored_value);
  }

  // Inserts those first `rows` that continue the last inserted one in key order, and returns their number.
  size_t append_rows(const InsertPlan& insert, std::span<const Entry> rows) {
    if (rows.empty() || table_.key_columns.empty() || !table_.indexes.empty() || target_.returns_rows ||
        !hidden_changes_.empty() || !table_.foreign_keys.empty() ||
        insert.conflict_action == ConflictAction::kUpdate) {
      return 0;
    }
    const size_t count = buffers_.store.append_rows(table_.tree, rows, [this](ByteSpan value) {
      return !buffers_.large_values.has_large_values(table_, value);
    });
    for (const Entry& row : rows.first(count))
      execution_.record_row_lock(table_, row.key, LockStrength::kUpdate);
    row_count_ += count;
    return count;
  }

  // Changes the loaded row, which has the key `key`. Returns its new key, or none if the row was moved or
  // skipped.
  ByteSpan update_row(const RowUpdate& update, ByteSpan key) {
    Value* new_row = buffers_.new_row.data();
    std::copy_n(row_, table_.columns.size(), new_row);
    for (const auto& [index, value] : update.assignments)
      new_row[index] = execution_.evaluate_expression(value);
    const bool has_triggers = !target_.triggers.empty();
    if (has_triggers && !fire_before_triggers(key, new_row)) {
      lock_skipped_row(update, key);
      return {};
    }
    if (!table_.generated_columns.empty())
      compute_generated_columns(table_, new_row, execution_.context, buffers_.row_arena);
    if (update.assigns_partition_key && !is_row_in_partition(buffers_.store, table_, new_row)) {
      if (move_row_ == nullptr) throw make_partition_violation(table_);
      (*move_row_)(*this, key);
      return {};
    }
    for (const auto& [index, value] : update.assignments) check_not_null(table_, new_row, index);
    for (size_t index = 0; has_triggers && index < table_.columns.size(); ++index)
      check_not_null(table_, new_row, index);
    for (const size_t index : update.check_indexes)
      check_constraint(execution_, table_, new_row, table_.checks[index]);
    const uint64_t event_count = buffers_.references.get_added_count();
    if (update.affects_references) buffers_.references.record_change(table_, row_, new_row);
    if (has_triggers) queue_after_row_triggers(execution_, target_, row_, new_row, event_count);
    if (update.assigns_key) encode_row_key(table_, new_row, buffers_.new_key);
    const ByteSpan old_key = key;
    if (!update.indexes.empty()) encode_changed_entries(update, old_key);
    const bool keeps_key = !update.assigns_key || buffers_.new_key == key;
    if (changes_ != nullptr || !hidden_changes_.empty()) {
      record_previous_row(key, row_, keeps_key ? RowMovement::kNone : RowMovement::kInTable);
      if (keeps_key) record_index_movements(update, key);
      if (!keeps_key) record_previous_row(buffers_.new_key, nullptr, RowMovement::kNone);
    }
    annotate_old_row(!keeps_key);
    const ByteSpan value = encode_updated_value(update, new_row, keeps_key);
    if (keeps_key) {
      buffers_.store.put_row(table_.tree, key, value);
    } else {
      buffers_.store.erase_row(table_.tree, key);
      execution_.record_unique_key(table_, table_.tree, key, UniqueKeyAccess::kErase);
      key = buffers_.new_key;
      if (!buffers_.store.insert_row(table_.tree, key, value)) {
        execution_.record_unique_key(table_, table_.tree, key, UniqueKeyAccess::kDuplicate);
        throw make_duplicate_key_error(table_, key, execution_.context.time_zone);
      }
    }
    execution_.record_row_lock(table_, old_key,
                               keeps_key ? LockStrength::kNoKeyUpdate : LockStrength::kUpdate);
    if (!keeps_key) execution_.record_row_lock(table_, key, LockStrength::kUpdate);
    if (!update.indexes.empty()) replace_entries(update, old_key, key, value);
    finish_row(key, value);
    return key;
  }

  void delete_row(ByteSpan key) {
    const bool has_triggers = !target_.triggers.empty();
    if (has_triggers && !fire_before_triggers(key, nullptr))
      return lock_unchanged_row(key, LockStrength::kUpdate);
    const uint64_t event_count = buffers_.references.get_added_count();
    if (!table_.referenced_columns.empty()) buffers_.references.record_change(table_, row_, nullptr);
    if (has_triggers) queue_after_row_triggers(execution_, target_, row_, nullptr, event_count);
    if (target_.returns_rows) emit_loaded_row();
    erase_row(key);
    ++row_count_;
  }

  // Returns false if the caller must scan the rows and delete each.
  bool delete_prepared_rows(const ModifyPlan& modify) {
    return changes_ == nullptr && hidden_changes_.empty() &&
           find_hidden_changes(execution_, table_) == nullptr &&
           try_prepared_delete(execution_, modify, *this);
  }

  // Erases the loaded row, which another partition gets with the values `new_row`.
  void erase_moved_row(ByteSpan key, const Value* new_row) {
    if (!table_.referenced_columns.empty()) buffers_.references.record_parent_change(table_, row_, new_row);
    erase_row(key);
  }

  [[nodiscard]] const Table& get_table() const { return table_; }
  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }

 private:
  // For the loaded row. Returns false if a trigger skips it.
  bool fire_before_triggers(ByteSpan key, Value* new_row) {
    if (!fire_before_row_triggers(execution_, target_, row_, new_row)) return false;
    if (buffers_.store.find_value(table_.tree, key) == buffers_.row_value) return true;
    throw_error(
        sqlstate::kTriggeredDataChangeViolation,
        "the row to be changed was already modified by an operation triggered by the current command");
  }

  // For the statements that must not see this write. `row` is nullptr if `key` was absent.
  void record_previous_row(ByteSpan key, const Value* row, RowMovement movement) {
    const std::span values(row, row != nullptr ? table_.columns.size() : 0);
    if (changes_ != nullptr) changes_->record_row(execution_, key, values);
    for (HiddenChanges* changes : hidden_changes_) changes->record_row(execution_, key, values, movement);
  }

  // Follows encode_changed_entries and record_previous_row.
  void record_index_movements(const RowUpdate& update, ByteSpan key) {
    ByteSpan old_entries = buffers_.old_entries;
    ByteSpan new_entries = buffers_.new_entries;
    for (const Index* index : update.indexes) {
      const IndexEntry old_entry = take_index_entry(old_entries);
      if (old_entry.key == take_index_entry(new_entries).key) continue;
      for (HiddenChanges* changes : hidden_changes_) changes->record_index_movement(execution_, key, *index);
    }
  }

  // PostgreSQL locks the row before it decides, in the mode that the assigned columns could need.
  void lock_skipped_row(const RowUpdate& update, ByteSpan key) const {
    const auto is_assigned = [&](size_t column) {
      return std::ranges::count(update.assignments, column, &std::pair<size_t, Expression>::first) > 0;
    };
    const bool may_change_key =
        std::ranges::any_of(table_.key_columns, is_assigned) ||
        std::ranges::any_of(table_.indexes, [&](const Index& index) {
          return index.is_unique && index.is_plain() &&
                 std::ranges::any_of(index.columns, is_assigned, &IndexColumn::column_index);
        });
    lock_unchanged_row(key, may_change_key ? LockStrength::kUpdate : LockStrength::kNoKeyUpdate);
  }

  void lock_unchanged_row(ByteSpan key, LockStrength strength) const {
    if (dynamic_cast<const RowWriteObserver*>(execution_.context.lock_observer) == nullptr)
      execution_.record_row_lock(table_, key, strength);
  }

  void erase_row(ByteSpan key) {
    record_previous_row(key, row_, RowMovement::kInTable);
    buffers_.old_entries.clear();
    for (const Index& index : table_.indexes)
      append_index_entry(table_, index, row_, key, buffers_.old_entries);
    release_row(key);
    buffers_.store.erase_row(table_.tree, key);
    ByteSpan entries = buffers_.old_entries;
    for (const Index& index : table_.indexes) erase_entry(index, take_index_entry(entries), key);
  }

  // Precedes the erasure of the row with `key` and ExecutionBuffers::row_value.
  void release_row(ByteSpan key) {
    annotate_old_row(true);
    replace_values(buffers_.row_value, {});
    execution_.record_row_lock(table_, key, LockStrength::kUpdate);
    if (!table_.key_columns.empty())
      execution_.record_unique_key(table_, table_.tree, key, UniqueKeyAccess::kErase);
  }

  void record_referenced_row(ByteSpan key, ByteSpan value) override {
    load_row(key, value);
    buffers_.references.record_change(table_, row_, nullptr);
  }

  void record_erased_row(ByteSpan key, ByteSpan value, ByteSpan index_entries) override {
    buffers_.row_value = value;
    release_row(key);
    while (!index_entries.empty()) {
      if (const IndexEntry entry = take_index_entry(index_entries); entry.is_unique_key())
        execution_.record_unique_key(table_, entry.tree, entry.key, UniqueKeyAccess::kErase);
    }
    ++row_count_;
  }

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
      if (const std::optional<ByteSpan> key = find_indexed_row_key(buffers_.store, index.tree, entry.key)) {
        execution_.record_unique_key(table_, index.tree, entry.key, UniqueKeyAccess::kDuplicate);
        return Bytes(*key);
      }
    }
    return std::nullopt;
  }

  void set_index_hint(size_t position) {
    if (position < execution_.index_addresses.size())
      buffers_.store.set_leaf_hint(execution_.index_addresses[position].leaf);
  }

  // `key` and `value` are those of the stored row.
  void insert_entry(const Index& index, const IndexEntry& entry, ByteSpan key, ByteSpan value) {
    const bool is_inserted = insert_index_entry(buffers_.store, index, entry, key, buffers_.entry_value);
    if (entry.is_unique_key()) {
      execution_.record_unique_key(table_, index.tree, entry.key,
                                   is_inserted ? UniqueKeyAccess::kInsert : UniqueKeyAccess::kDuplicate);
    }
    if (is_inserted) return;
    load_row(key, value);
    throw make_unique_violation(table_, index, row_, execution_.context.time_zone);
  }

  void erase_entry(const Index& index, const IndexEntry& entry, ByteSpan key) {
    erase_index_entry(buffers_.store, index, entry, key);
    if (entry.is_unique_key())
      execution_.record_unique_key(table_, index.tree, entry.key, UniqueKeyAccess::kErase);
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
      append_index_entry(table_, *index, row_, old_key, buffers_.old_entries);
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
      if (index->is_unique) execution_.record_row_lock(table_, old_key, LockStrength::kUpdate);
      erase_entry(*index, old_entry, old_key);
      insert_entry(*index, new_entry, new_key, new_value);
    }
  }

  ByteSpan encode_updated_value(const RowUpdate& update, const Value* new_row, bool keeps_key) {
    buffers_.new_value.clear();
    // A longer row may have format 1, and its large values should move out of it.
    if (!update.in_place_columns.empty() && buffers_.row_value.size() <= kMaxInlineValueSize &&
        overwrite_integer_columns(table_, update.in_place_columns, new_row,
                                  buffers_.new_value.append(buffers_.row_value))) {
      return buffers_.new_value;
    }
    encode_row_value(table_, new_row, buffers_.new_value);
    return replace_values(buffers_.row_value, buffers_.new_value, keeps_key);
  }

  void load_row(ByteSpan key, ByteSpan value) {
    buffers_.row_value = value;
    decode_row(key, value, row_);
  }

  void decode_row(ByteSpan key, ByteSpan value, Value* row) {
    decode_row_key(table_, key, buffers_.row_arena, row);
    decode_row_value(table_, value, buffers_.row_arena, execution_.get_loader(table_index_), row);
  }

  ByteSpan replace_values(ByteSpan old_value, ByteSpan new_value, bool keeps_key = true) {
    if (execution_.query != nullptr) buffers_.large_values.set_tree(table_.tree);
    return buffers_.large_values.replace_values(table_, old_value, new_value, keeps_key);
  }

  KeyTable& get_affected_keys() {
    if (affected_keys_ == nullptr)
      affected_keys_ = std::make_unique<KeyTable>("the keys that a statement changes");
    return *affected_keys_;
  }

  void record_affected_key(const InsertPlan& insert, ByteSpan key) {
    if (insert.conflict_action == ConflictAction::kUpdate && (insert.rows.size() > 1 || insert.input))
      get_affected_keys().add_key(key);
  }

  // `key` is that of the existing row.
  void resolve_conflict(const InsertPlan& insert, ByteSpan key, const ProposedRow& proposed) {
    if (insert.conflict_action == ConflictAction::kSkip) return;
    const HiddenChanges* trigger_changes = find_hidden_changes(execution_, table_);
    if ((affected_keys_ != nullptr && affected_keys_->find_key(key)) ||
        (trigger_changes != nullptr && trigger_changes->contains_key(key)) ||
        (changes_ != nullptr && changes_->get_rows().contains(key))) {
      throw_error(sqlstate::kCardinalityViolation,
                  "ON CONFLICT DO UPDATE command cannot affect row a second time");
    }
    if (!find_row(key)) return;  // An overflow page is missing.
    decode_row(proposed.key, proposed.value, buffers_.row.data() + insert.excluded_register);
    if (!execution_.satisfies_condition(insert.conflict_filter))
      return lock_skipped_row(insert.conflict_update, key);
    record_affected_key(insert, update_row(insert.conflict_update, key));
  }

  // The write has invalidated values that borrow from a page, so RETURNING decodes the row again.
  void finish_row(ByteSpan key, ByteSpan value) {
    ++row_count_;
    if (!target_.returns_rows) return;
    load_row(key, value);
    emit_loaded_row();
  }

  void emit_loaded_row() { sink_.write_row(execution_.evaluate_targets(target_.returning)); }

  Execution& execution_;
  ExecutionBuffers& buffers_;
  const WriteTarget& target_;
  const Table& table_;
  size_t table_index_;
  const RowMover* move_row_;
  RowSink& sink_;
  Value* row_;
  ChangedRows* changes_;
  std::vector<HiddenChanges*> hidden_changes_;
  std::unique_ptr<KeyTable> affected_keys_;
  uint64_t row_count_ = 0;
};

// Calls `write_row` for each row of `input`. It runs in the frame of the statement, which RowWriter uses.
void write_input_rows(Execution& execution, const PlanNode& input, absl::FunctionRef<void()> write_row) {
  const NestedFrame frame(execution);
  run_operator(execution, input, [&] {
    const absl::Cleanup restore_arena = [&execution, arena = execution.row_arena] {
      execution.row_arena = arena;
    };
    execution.row_arena = &execution.buffers.row_arena;
    write_row();
    return true;
  });
}

void read_copied_columns(Execution& execution, const InsertPlan& insert, ByteSpan& batch, Value* row) {
  const Table& table = *insert.target.table;
  ExecutionBuffers& buffers = execution.buffers;
  if (execution.reads_csv()) execution.csv_line_number = take_byte_string(batch);
  for (const size_t index : insert.target_columns) {
    const Type type = table.columns[index].type;
    row[index] = take_stored_value(type.id, batch, buffers.row_arena, &buffers.large_values);
    // The batch is from the snapshot, and the enum may have other positions now.
    if (get_element_type(type.id) == TypeId::kEnum && !row[index].is_null()) {
      row[index] = std::ranges::find(table.enum_types, static_cast<uint32_t>(type.modifier), &EnumType::oid)
                       ->convert_value(type.id, row[index], buffers.row_arena);
    }
    // A batch omits the padding of char(n), which only an expression can observe. A partition has its own.
    if (type.id == TypeId::kChar && (table.has_row_expressions || table.partition_key) &&
        !row[index].is_null())
      row[index] = pad_characters(row[index].get_bytes(), type.modifier, buffers.row_arena);
  }
}

// Empty unless `batch` has all key columns of a second row.
Bytes find_second_copied_key(Execution& execution, const InsertPlan& insert, ByteSpan batch) try {
  const Table& table = *insert.target.table;
  const absl::Cleanup reset_line_number = [&execution] { execution.csv_line_number = {}; };
  std::vector<Value> row(table.columns.size());
  for (int count = 0; count < 2; ++count) {
    if (batch.empty()) return {};
    read_copied_columns(execution, insert, batch, row.data());
  }
  Bytes key;
  if (std::ranges::none_of(table.key_columns, [&row](size_t index) { return row[index].is_null(); }))
    encode_row_key(table, row.data(), key);
  return key;
} catch (const SqlError& error) {
  if (error.code == sqlstate::kQueryCanceled) throw;
  return {};  // The insert of that row reports it.
}

void evaluate_columns(Execution& execution, const InsertPlan& insert, size_t row_index, Value* row) {
  const std::vector<std::optional<Expression>>& values = insert.rows[row_index];
  for (size_t position = 0; position < values.size(); ++position) {
    if (!values[position]) continue;
    Value& value = row[insert.target_columns[position]];
    value = execution.evaluate_expression(*values[position]);
    if (insert.input) value = detach_value(value, execution.buffers.row_arena);
  }
}

void evaluate_omitted_columns(Execution& execution, const InsertPlan& insert, size_t row_index, Value* row) {
  std::vector<bool> is_given(insert.defaults.size());
  for (size_t position = 0; position < insert.target_columns.size(); ++position)
    is_given[insert.target_columns[position]] = insert.rows[row_index][position].has_value();
  for (size_t index = 0; index < is_given.size(); ++index) {
    if (!is_given[index]) row[index] = execution.evaluate_expression(insert.defaults[index]);
  }
}

// Calls `consume_row` with the values of each row of an INSERT or of `copy_batch`.
void evaluate_proposed_rows(Execution& execution, const InsertPlan& insert, ByteSpan copy_batch,
                            absl::FunctionRef<void(const Value* row)> consume_row) {
  const Table& table = *insert.target.table;
  ExecutionBuffers& buffers = execution.buffers;
  const bool is_copy = execution.plan.kind == StatementKind::kCopyFrom;
  const size_t column_count = table.columns.size();
  const auto propose_row = [&](size_t row_index) {
    execution.start_row();
    execution.add_cost(column_count * WorkMeter::kOperandCost);
    Value* row = buffers.new_row.data();
    // A volatile default, such as nextval, is evaluated only for the rows that need it.
    if (insert.has_partial_defaults) {
      evaluate_omitted_columns(execution, insert, row_index, row);
    } else {
      for (size_t index = 0; index < column_count; ++index)
        row[index] = execution.evaluate_expression(insert.defaults[index]);
    }
    if (is_copy) {
      read_copied_columns(execution, insert, copy_batch, row);
    } else {
      evaluate_columns(execution, insert, row_index, row);
    }
    if (!insert.target.triggers.empty() && !fire_before_row_triggers(execution, insert.target, nullptr, row))
      return;
    if (!table.generated_columns.empty())
      compute_generated_columns(table, row, execution.context, buffers.row_arena);
    consume_row(row);
  };
  if (insert.input) return write_input_rows(execution, *insert.input, [&] { propose_row(0); });
  for (size_t row_index = 0; is_copy ? !copy_batch.empty() : row_index < insert.rows.size(); ++row_index)
    propose_row(row_index);
}

// Returns the row count after `write_rows`. An error of COPY FROM gets the line of the first unwritten row.
uint64_t insert_with_error_context(const Execution& execution, const InsertPlan& insert, const auto& writer,
                                   absl::FunctionRef<void()> write_rows) try {
  write_rows();
  return writer.get_row_count();
} catch (SqlError& error) {
  if (execution.plan.kind == StatementKind::kCopyFrom) {
    const uint64_t first_line_number = execution.body.copy.header == CopyHeader::kNone ? 1 : 2;
    const uint64_t row_number =
        first_line_number + execution.context.copied_row_count + writer.get_row_count();
    error.context = fmt::format("COPY {}, line {}", insert.target.table->get_local_name(),
                                execution.csv_line_number.empty() ? std::to_string(row_number)
                                                                  : std::string(execution.csv_line_number));
  }
  throw;
}

void insert_precomputed_rows(Execution& execution, const InsertPlan& insert, ByteSpan rows,
                             RowWriter& writer) {
  const Table& table = writer.get_table();
  TreeStore& store = execution.buffers.store;
  std::vector<RowAddress>& group = execution.buffers.row_addresses;
  std::vector<Entry>& entries = execution.buffers.row_entries;
  std::vector<ByteSpan>& index_entries = execution.buffers.row_index_entries;
  std::vector<ByteSpan> line_numbers;
  if (ByteSpan input = rows; is_bulk_insert(insert, table, rows)) {
    const ByteSpan first_key = take_proposed_row(table, input).key;
    if (execution.reads_csv()) std::ignore = take_byte_string(input);
    store.prepare_bulk_insert(table.tree, first_key,
                              input.empty() ? ByteSpan() : take_proposed_row(table, input).key);
  }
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
  Bytes keys;
  scan_rows(execution, modify.source, [&keys](ByteSpan key) {
    append_byte_string(key, keys);
    check_work_memory(keys.size(), "an UPDATE of the key that it scans");
    return true;
  });
  for (ByteSpan remaining_keys = keys; !remaining_keys.empty();) {
    execution.start_row();
    const ByteSpan key = take_byte_string(remaining_keys);
    if (writer.find_row(key)) writer.update_row(*modify.update, key);
  }
}

// A join may find a row several times, and then only the first counts.
void modify_input_rows(Execution& execution, const ModifyPlan& modify, RowWriter& writer) {
  write_input_rows(execution, *modify.input, [&] {
    execution.start_row();
    const ByteSpan key = execution.buffers.row[modify.row_key_register].get_bytes();
    if (!writer.claim_row(key) || !writer.find_row(key)) return;
    if (modify.update) {
      writer.update_row(*modify.update, key);
    } else {
      writer.delete_row(key);
    }
  });
}

// Writes the rows of a partitioned table, with one RowWriter for each partition that the statement changes.
class PartitionWriter {
 public:
  // One of `insert` and `update` is set, except for a DELETE.
  PartitionWriter(Execution& execution, const WriteTarget& target, RowSink& sink, const InsertPlan* insert,
                  const RowUpdate* update)
      : execution_(execution),
        buffers_(execution.buffers),
        target_(target),
        parent_(*target.table),
        sink_(sink),
        insert_(insert),
        update_(update),
        move_row_([this](RowWriter& writer, ByteSpan key) { move_row(writer, key); }) {}
  PartitionWriter(const PartitionWriter&) = delete;
  PartitionWriter& operator=(const PartitionWriter&) = delete;

  void insert_row(const Value* row) {
    Destination& destination = open_destination(route_row(row));
    destination.writer.insert_row(destination.get_insert(),
                                  check_and_encode_row(execution_, destination.table, row));
  }

  // `rows` were checked and encoded for the parent. Consecutive rows of one partition are inserted together.
  void insert_encoded_rows(ByteSpan rows) {
    Value* row = buffers_.new_row.data();
    PartitionPointer partition;
    for (ByteSpan group = rows;;) {
      const ByteSpan previous_rows = group.substr(0, group.size() - rows.size());
      if (rows.empty()) return insert_group(partition, previous_rows);
      group = rows;
      execution_.start_row();
      const ProposedRow proposed = take_proposed_row(parent_, rows);
      const ByteSpan line_number = execution_.reads_csv() ? take_byte_string(rows) : ByteSpan();
      decode_proposed_row(proposed, get_routed_value_count(), row);
      PartitionPointer next = find_partition(partition, row);
      if (next != nullptr && next == partition && next->has_parent_layout) {
        group = {previous_rows.data(), previous_rows.size() + group.size()};
        continue;
      }
      insert_group(std::exchange(partition, next), previous_rows);
      if (next != nullptr && next->has_parent_layout) continue;
      execution_.csv_line_number = line_number;
      decode_proposed_row(proposed, SIZE_MAX, row);
      insert_row(row);
      group = rows;
    }
  }

  // `row_key` is from a scan of the parent.
  void modify_row(ByteSpan row_key) {
    const auto [table, table_index, key] = split_partition_row_key(execution_, row_key);
    Destination& destination = open_destination(table, table_index);
    RowWriter& writer = destination.writer;
    if (!writer.claim_row(key) || !writer.find_row(key)) return;
    if (update_ == nullptr) return writer.delete_row(key);
    if (!destination.update) destination.update = plan_row_update(table, update_->assignments);
    writer.update_row(*destination.update, key);
  }

  [[nodiscard]] uint64_t get_row_count() const {
    uint64_t row_count = 0;
    for (const auto& [stamp, destination] : destinations_) row_count += destination.writer.get_row_count();
    return row_count;
  }

 private:
  struct Destination {
    Destination(PartitionWriter& owner, const Table& partition, size_t table_index)
        : table(partition),
          writer(owner.execution_, owner.target_, owner.sink_, partition, table_index, &owner.move_row_),
          parent_insert(owner.insert_) {
      if (parent_insert == nullptr) {
        insert.emplace();
      } else if (parent_insert->conflict_action != ConflictAction::kFail) {
        insert = plan_partition_conflicts(*parent_insert, partition);
      }
    }
    [[nodiscard]] const InsertPlan& get_insert() const { return insert ? *insert : *parent_insert; }

    const Table& table;
    RowWriter writer;
    const InsertPlan* parent_insert;
    std::optional<InsertPlan> insert;
    std::optional<RowUpdate> update;
  };

  // How many of the first columns must be decoded from a row's value to route it.
  [[nodiscard]] size_t get_routed_value_count() const {
    size_t count = 0;
    for (const size_t index : parent_.partition_key->columns)
      count = parent_.columns[index].is_in_value ? std::max(count, index + 1) : count;
    return count;
  }

  void decode_proposed_row(const ProposedRow& proposed, size_t value_column_count, Value* row) {
    decode_row_key(parent_, proposed.key, buffers_.row_arena, row);
    if (value_column_count > 0)
      decode_row_value(parent_, proposed.value, buffers_.row_arena, buffers_.large_values, row,
                       value_column_count);
  }

  // Tries the partition of the previous row first.
  PartitionPointer find_partition(const PartitionPointer& previous, const Value* row) {
    PartitionCache& cache = *parent_.partition_cache;
    if (!encode_partition_key(parent_, parent_.partition_key->columns, row, partition_key_))
      return cache.find_default_partition(buffers_.store, parent_);
    if (previous != nullptr && previous->partition->contains_key(partition_key_)) return previous;
    return cache.route_key(buffers_.store, parent_, partition_key_);
  }

  const PartitionPointer& route_row(const Value* row) {
    last_partition_ = find_partition(last_partition_, row);
    if (last_partition_ == nullptr)
      throw make_missing_partition_error(parent_, row, execution_.context.time_zone);
    return last_partition_;
  }

  Destination& open_destination(const PartitionPointer& partition) {
    const auto found = destinations_.find(partition->tree.stamp);
    buffers_.large_values.set_tree(partition->tree);
    return found != destinations_.end()
               ? found->second
               : open_destination(*partition, open_partition(execution_, target_.table_index, partition));
  }

  Destination& open_destination(const Table& partition, size_t table_index) {
    return destinations_.try_emplace(partition.tree.stamp, *this, partition, table_index).first->second;
  }

  void insert_group(const PartitionPointer& partition, ByteSpan rows) {
    if (rows.empty()) return;
    Destination& destination = open_destination(partition);
    insert_precomputed_rows(execution_, destination.get_insert(), rows, destination.writer);
  }

  void move_row(RowWriter& writer, ByteSpan key) {
    if (insert_ != nullptr) {
      throw SqlError(sqlstate::kFeatureNotSupported, "invalid ON UPDATE specification",
                     "The result tuple would appear in a different partition than the original tuple.");
    }
    Value* row = buffers_.new_row.data();
    // Erasing the row frees its overflow pages. A reference into a stream can move with it.
    for (Value& value : std::span(row, parent_.columns.size())) {
      const LazyBytes* lazy = value.find_lazy_bytes();
      if (lazy != nullptr && lazy->value.location == ValueLocation::kOverflow)
        value = detach_value(value, buffers_.row_arena);
    }
    writer.erase_moved_row(key, row);
    insert_row(row);
  }

  Execution& execution_;
  ExecutionBuffers& buffers_;
  const WriteTarget& target_;
  const Table& parent_;
  RowSink& sink_;
  const InsertPlan* insert_;
  const RowUpdate* update_;
  const RowWriter::RowMover move_row_;
  std::map<uint64_t, Destination> destinations_;  // By the stamp of the tree.
  PartitionPointer last_partition_;
  Bytes partition_key_;
};

// Inserts each row of a query into a table without defaults, keys and triggers.
class InsertingSink final : public RowSink {
 public:
  InsertingSink(Execution& execution, const InsertPlan& insert)
      : execution_(execution), insert_(insert), writer_(execution, insert.target, *this) {}

  void write_row(std::span<const Value> values) override {
    ExecutionBuffers& buffers = execution_.buffers;
    buffers.row_arena.release_memory();
    execution_.add_cost(WorkMeter::kRowCost + values.size() * WorkMeter::kOperandCost);
    std::ranges::transform(values, buffers.new_row.begin(),
                           [&buffers](Value value) { return detach_value(value, buffers.row_arena); });
    writer_.insert_row(insert_,
                       check_and_encode_row(execution_, writer_.get_table(), buffers.new_row.data()));
  }

  [[nodiscard]] uint64_t get_row_count() const { return writer_.get_row_count(); }

 private:
  Execution& execution_;
  const InsertPlan& insert_;
  RowWriter writer_;
};

// Calls `run_action` with the action of each row of a MERGE, and with the key of the matched row.
void visit_merge_actions(Execution& execution, const ModifyPlan& merge,
                         absl::FunctionRef<void(size_t action_index, ByteSpan row_key)> run_action) {
  KeyTable changed_keys("the keys that a statement changes");
  write_input_rows(execution, *merge.input, [&] {
    execution.start_row();
    const Value action_index = execution.buffers.row[merge.action_register];
    const Value row_key = execution.buffers.row[merge.row_key_register];
    if (action_index.is_null()) return;
    if (!row_key.is_null() && !changed_keys.add_key(row_key.get_bytes()).second)
      throw_error(sqlstate::kCardinalityViolation, "MERGE command cannot affect row a second time");
    run_action(action_index.get_integer(), row_key.is_null() ? ByteSpan() : row_key.get_bytes());
  });
}

uint64_t merge_into_partitions(Execution& execution, const ModifyPlan& merge, RowSink& sink) {
  std::deque<PartitionWriter> writers;  // One for each action.
  for (const MergeAction& action : merge.merge_actions)
    writers.emplace_back(execution, merge.target, sink, action.insert ? &*action.insert : nullptr,
                         action.update ? &*action.update : nullptr);
  visit_merge_actions(execution, merge, [&](size_t action_index, ByteSpan row_key) {
    PartitionWriter& writer = writers[action_index];
    const std::optional<InsertPlan>& insert = merge.merge_actions[action_index].insert;
    if (!insert) return writer.modify_row(row_key);
    evaluate_proposed_rows(execution, *insert, {}, [&writer](const Value* row) { writer.insert_row(row); });
  });
  uint64_t row_count = 0;
  for (const PartitionWriter& writer : writers) row_count += writer.get_row_count();
  return row_count;
}

uint64_t execute_merge(Execution& execution, const ModifyPlan& merge, RowSink& sink) {
  if (merge.target.table->partition_key) return merge_into_partitions(execution, merge, sink);
  RowWriter writer(execution, merge.target, sink);
  visit_merge_actions(execution, merge, [&](size_t action_index, ByteSpan row_key) {
    const MergeAction& action = merge.merge_actions[action_index];
    if (action.insert) {
      return encode_proposed_rows(execution, *action.insert, {}, nullptr,
                                  [&](const ProposedRow& row) { writer.insert_row(*action.insert, row); });
    }
    if (!writer.find_row(row_key)) return;  // A page is missing.
    if (!action.update) return writer.delete_row(row_key);
    writer.update_row(*action.update, row_key);
  });
  return writer.get_row_count();
}

uint64_t insert_all_rows(Execution& execution, const InsertPlan& insert, ByteSpan copy_batch, RowSink& sink) {
  if (insert.target.table->partition_key) {
    PartitionWriter writer(execution, insert.target, sink, &insert, nullptr);
    return insert_with_error_context(execution, insert, writer, [&] {
      evaluate_proposed_rows(execution, insert, copy_batch,
                             [&writer](const Value* row) { writer.insert_row(row); });
    });
  }
  RowWriter writer(execution, insert.target, sink);
  bool starts_bulk_insert = is_bulk_insert(insert, *insert.target.table, copy_batch);
  const Bytes second_key =
      starts_bulk_insert ? find_second_copied_key(execution, insert, copy_batch) : Bytes();
  return insert_with_error_context(execution, insert, writer, [&] {
    encode_proposed_rows(execution, insert, copy_batch, nullptr, [&](const ProposedRow& row) {
      if (std::exchange(starts_bulk_insert, false))
        execution.buffers.store.prepare_bulk_insert(insert.target.table->tree, row.key, second_key);
      writer.insert_row(insert, row);
    });
  });
}

uint64_t modify_all_rows(Execution& execution, const ModifyPlan& modify, RowSink& sink) {
  if (!modify.merge_actions.empty()) return execute_merge(execution, modify, sink);
  if (modify.target.table->partition_key) {
    PartitionWriter writer(execution, modify.target, sink, nullptr,
                           modify.update ? &*modify.update : nullptr);
    write_input_rows(execution, *modify.input, [&] {
      execution.start_row();
      writer.modify_row(execution.buffers.row[modify.row_key_register].get_bytes());
    });
    return writer.get_row_count();
  }
  RowWriter writer(execution, modify.target, sink);
  if (modify.input) {
    modify_input_rows(execution, modify, writer);
  } else if (modify.update && (modify.update->assigns_key ||
                               std::ranges::count(modify.update->indexes, modify.source.index) > 0)) {
    update_keys(execution, modify, writer);
  } else if (modify.update || !writer.delete_prepared_rows(modify)) {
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

}  // namespace

void encode_proposed_rows(Execution& execution, const InsertPlan& insert, ByteSpan copy_batch,
                          Bytes* request_values, absl::FunctionRef<void(const ProposedRow&)> consume_row) {
  const Table& table = *insert.target.table;
  evaluate_proposed_rows(execution, insert, copy_batch, [&](const Value* row) {
    const ProposedRow proposed = check_and_encode_row(execution, table, row, request_values);
    if (table.partition && !is_row_in_partition(execution.buffers.store, table, row))
      throw make_partition_violation(table);
    consume_row(proposed);
  });
}

uint64_t execute_insert(Execution& execution, const InsertPlan& insert, ByteSpan copy_batch, RowSink& sink) {
  const auto write_rows = [&] { return insert_all_rows(execution, insert, copy_batch, sink); };
  return insert.target.triggers.empty() ? write_rows()
                                        : write_with_statement_triggers(execution, insert.target, write_rows);
}

uint64_t insert_result_rows(Execution& execution, const Table& table,
                            absl::FunctionRef<void(RowSink&)> run_query) {
  InsertPlan insert;
  insert.target.table = &table;
  insert.target.table_index = execution.query->add_partition(table, SIZE_MAX);
  InsertingSink sink(execution, insert);
  run_query(sink);
  return sink.get_row_count();
}

uint64_t execute_precomputed_insert(Execution& execution, const InsertPlan& insert, ByteSpan rows,
                                    RowSink& sink) {
  if (insert.target.table->partition_key) {
    PartitionWriter writer(execution, insert.target, sink, &insert, nullptr);
    return insert_with_error_context(execution, insert, writer, [&] { writer.insert_encoded_rows(rows); });
  }
  RowWriter writer(execution, insert.target, sink);
  return insert_with_error_context(execution, insert, writer,
                                   [&] { insert_precomputed_rows(execution, insert, rows, writer); });
}

uint64_t execute_modification(Execution& execution, const ModifyPlan& modify, RowSink& sink) {
  const auto write_rows = [&] { return modify_all_rows(execution, modify, sink); };
  return modify.target.triggers.empty() ? write_rows()
                                        : write_with_statement_triggers(execution, modify.target, write_rows);
}

}  // namespace redoguard::sql
