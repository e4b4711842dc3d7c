#include "query/sql/catalog/pending_change.h"

#include <map>

#include "query/sql/catalog/index_build.h"
#include "query/sql/table/foreign_key.h"
#include "query/sql/table/index_entry.h"
#include "query/sql/table/large_value_store.h"
#include "query/sql/table/row_codec.h"
#include "query/sql/types/value_codec.h"
#include "query/tree/leaf_request.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {
namespace {

// A batch ends at any of these limits, which keeps it at about half a millisecond and without slices.
constexpr size_t kMaxBatchRowCount = 1024;
constexpr size_t kMaxBatchEntryCount = 384;
constexpr size_t kMaxBatchWorkCount = 2048;

SqlError make_violation_error(const Table& table, const CheckConstraint& check) {
  if (!check.not_null_column.empty()) return make_null_rows_error(table, check.not_null_column);
  return {sqlstate::kCheckViolation,
          fmt::format(R"(check constraint "{}" of relation "{}" is violated by some row)", check.name,
                      table.get_local_name()),
          {},
          {.schema = table.schema, .table = table.get_local_name(), .constraint = check.name}};
}

class RowBatch final : WorkMeter {
 public:
  RowBatch(TreeStore& store, const Table& table, const ExecutionContext& context,
           std::optional<WallTime> step_time)
      : store_(store), table_(table), context_(context), step_time_(step_time), row_(table.columns.size()) {
    context_.work_meter = this;
    large_values_.attach_run(&store.get_run(), table.tree, this);
  }

  // Returns whether no row remains.
  bool read_rows(ChangeProgress& progress) {
    TreeCursor cursor(store_, table_.tree, {progress.next_key, progress.last_key + '\0'});
    for (size_t row_count = 0; cursor.advance_row(); ++row_count) {
      if (row_count == kMaxBatchRowCount ||
          entry_indexes_.size() + references_.size() >= kMaxBatchEntryCount ||
          work_count_ >= kMaxBatchWorkCount) {
        progress.next_key = cursor.get_key();
        return false;
      }
      if (const std::optional<ByteSpan> value = cursor.read_value()) verify_row(cursor.get_key(), *value);
    }
    return true;
  }

  void insert_entries() {
    ByteSpan entries = entries_;
    ByteSpan row_keys = row_keys_;
    std::vector<RowAddress> addresses;
    append_entry_addresses(entries, addresses);
    request_leaves(store_.get_run().pages, addresses);
    Bytes buffer;
    for (size_t position = 0; position < addresses.size(); ++position) {
      const Index& index = *entry_indexes_[position];
      const ByteSpan row_key = take_byte_string(row_keys);
      store_.set_leaf_hint(addresses[position].leaf);
      if (!insert_index_entry(store_, index, take_index_entry(entries), row_key, buffer))
        throw_duplicate(index, row_key);
    }
  }

  void verify_references() {
    std::map<std::string, Table> parents;
    for (const auto& [key, bytes] : references_) {
      const bool is_self_reference = key->parent_table == table_.name;
      if (!is_self_reference && !parents.contains(key->parent_table)) {
        const std::optional<TableRecord> record = find_table_record(store_, key->parent_table);
        if (!record) return;  // A page is missing.
        parents.emplace(key->parent_table, build_table(*record));
      }
      const Table& parent = is_self_reference ? table_ : parents.at(key->parent_table);
      const std::vector<Value> values = decode_columns(table_, key->columns, bytes);
      if (!has_parent_row(store_, parent, *key, values) && !store_.get_run().control.is_incomplete())
        throw make_missing_parent_error({table_, *key, parent}, values, context_.time_zone);
    }
  }

 private:
  void load_row(ByteSpan key, ByteSpan value) {
    arena_.release_memory();
    add_cost(kRowCost + value.size() / 2);
    decode_row_key(table_, key, arena_, row_.data());
    decode_row_value(table_, value, arena_, large_values_, row_.data());
  }

  bool violates_check(const CheckConstraint& check) {
    const auto is_false = [&](const ExecutionContext& context) {
      return Evaluator{context, arena_, {}, row_}.evaluate_expression(check.condition).is_false();
    };
    if (!is_false(context_)) return false;
    if (!step_time_) return true;
    ExecutionContext step_context = context_;
    step_context.transaction_time = *step_time_;
    return is_false(step_context);
  }

  void verify_row(ByteSpan key, ByteSpan value) {
    load_row(key, value);
    add_cost(table_.checks.size() * kOperandCost);
    for (const CheckConstraint& check : table_.checks) {
      // An incomplete run continues, so that it finds all missing values of the batch.
      if (check.is_pending && violates_check(check) && !store_.get_run().control.is_incomplete()) {
        throw make_violation_error(table_, check);
      }
    }
    for (const Index& index : table_.indexes) {
      if (!index.is_pending) continue;
      append_index_entry(table_, index, row_.data(), key, entries_);
      append_byte_string(key, row_keys_);
      entry_indexes_.push_back(&index);
    }
    for (const ForeignKey& foreign_key : table_.foreign_keys) {
      if (foreign_key.is_pending && needs_parent_row(table_, foreign_key, row_.data()))
        references_.emplace_back(&foreign_key, encode_columns(table_, foreign_key.columns, row_.data()));
    }
  }

  [[noreturn]] void throw_duplicate(const Index& index, ByteSpan row_key) {
    load_row(row_key, store_.find_value(table_.tree, row_key).value_or(""));
    throw make_index_build_error(table_, index, row_.data(), context_.time_zone);
  }

  void report_work(size_t unit_count) override {
    work_count_ += unit_count;
    store_.get_run().control.count_work(unit_count);
    if (context_.session != nullptr) context_.session->check_for_interrupt();
  }

  TreeStore& store_;
  const Table& table_;
  ExecutionContext context_;
  std::optional<WallTime> step_time_;
  LargeValueStore large_values_;
  Arena arena_;
  std::vector<Value> row_;
  size_t work_count_ = 0;
  // These have one element per entry.
  Bytes entries_;
  Bytes row_keys_;
  std::vector<const Index*> entry_indexes_;
  std::vector<std::pair<const ForeignKey*, Bytes>> references_;
};

TableRecord get_changed_record(TreeStore& store, uint64_t change_id, const ChangeProgress& progress) {
  std::optional<TableRecord> record = find_table_record(store, progress.table_name);
  if (record && record->pending_change && record->pending_change->id == change_id) return std::move(*record);
  throw_error(sqlstate::kDataCorrupted, "table \"{}\" lacks its pending change: change_id={}",
              progress.table_name, change_id);
}

void run_load_step(TreeStore& store, const Table& table, const ScannedEntries& scanned, TimeZone time_zone) {
  if (scanned.index_position >= table.indexes.size() || !table.indexes[scanned.index_position].is_pending)
    throw_error(sqlstate::kDataCorrupted, "no pending index has index_position={}", scanned.index_position);
  load_scanned_entries(store, table, table.indexes[scanned.index_position], scanned.entries, time_zone);
}

}  // namespace

bool verify_next_rows(TreeStore& store, const Table& table, const ExecutionContext& context,
                      ChangeProgress& progress, std::optional<WallTime> step_time) {
  RowBatch batch(store, table, context, step_time);
  const bool is_finished = batch.read_rows(progress);
  batch.insert_entries();
  batch.verify_references();
  return is_finished;
}

SqlError make_index_build_error(const Table& table, const Index& index, const Value* row,
                                TimeZone time_zone) {
  return {sqlstate::kUniqueViolation,
          fmt::format("could not create unique index \"{}\"", index.name),
          describe_key(table, index, row, time_zone) + " is duplicated.",
          {.schema = table.schema, .table = table.get_local_name(), .constraint = index.name}};
}

SqlError make_null_rows_error(const Table& table, const std::string& column_name) {
  return {sqlstate::kNotNullViolation,
          fmt::format(R"(column "{}" of relation "{}" contains null values)", column_name,
                      table.get_local_name()),
          {},
          {.schema = table.schema, .table = table.get_local_name(), .column = column_name}};
}

Table build_pending_table(TreeStore& store, uint64_t change_id, const ChangeProgress& progress) {
  const TableRecord record = get_changed_record(store, change_id, progress);
  return build_table(record.pending_change->definition, record.tree);
}

void abort_pending_change(TreeStore& store, const TableRecord& record) {
  replace_table_record(store, &record, TableRecord{.tree = record.tree, .definition = record.definition});
}

ChangeStatus run_change_step(const RunContext& run, uint64_t change_id, ChangeAction action,
                             const ExecutionContext& context, WallTime step_time,
                             const ScannedEntries& scanned) {
  TreeStore store(run);
  std::optional<ChangeProgress> progress = find_change_progress(store, change_id);
  if (!progress) return {ChangeState::kAbsent};
  const TableRecord record = get_changed_record(store, change_id, *progress);
  if (action == ChangeAction::kAbort || (action == ChangeAction::kAbortIfMarked && progress->is_marked)) {
    abort_pending_change(store, record);
    return {ChangeState::kAbsent};
  }
  const TableDefinition& target = record.pending_change->definition;
  // Once no row remains, the markers that a late kLoad needs may be gone.
  if (action == ChangeAction::kLoad && has_remaining_rows(*progress)) {
    run_load_step(store, build_table(target, record.tree), scanned, context.time_zone);
    // The step must change the row, so that later steps depend on it and no cut keeps them without it.
    progress->is_marked = !progress->is_marked;
    store_change_progress(store, change_id, *progress);
  }
  if (action == ChangeAction::kAdvance || action == ChangeAction::kComplete) {
    const Table table = build_table(target, record.tree);
    if (action == ChangeAction::kComplete || !has_remaining_rows(*progress) ||
        verify_next_rows(store, table, context, *progress, step_time))
      progress->next_key = progress->last_key + '\0';
    if (!has_remaining_rows(*progress) && erase_next_markers(store, table)) {
      // A scan also ends at missing pages. Asking for the guard pages then would delay all writers.
      if (run.control.is_incomplete()) return {};
      TableRecord completed{.tree = record.tree, .definition = target};
      completed.definition.complete_pending_parts();
      replace_table_record(store, &record, std::move(completed));
      return {ChangeState::kCompleted};
    }
  }
  progress->is_marked = action == ChangeAction::kMark;
  store_change_progress(store, change_id, *progress);
  return {ChangeState::kPending, record.tree.stamp, std::move(progress->next_key)};
}

}  // namespace redoguard::sql
