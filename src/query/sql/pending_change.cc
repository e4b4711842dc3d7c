#include "query/sql/pending_change.h"

#include "query/sql/index_entry.h"
#include "query/sql/large_value_store.h"
#include "query/sql/row_codec.h"
#include "query/sql/value_codec.h"
#include "query/tree/leaf_request.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {
namespace {

// A batch ends at any of these limits, which keeps it at about half a millisecond and without slices.
constexpr size_t kMaxBatchRowCount = 1024;
constexpr size_t kMaxBatchEntryCount = 384;
constexpr size_t kMaxBatchWorkCount = 2048;

SqlError make_violation_error(const Table& table, const CheckConstraint& check) {
  if (!check.not_null_column.empty()) return make_null_rows_error(table.name, check.not_null_column);
  return {sqlstate::kCheckViolation,
          fmt::format(R"(check constraint "{}" of relation "{}" is violated by some row)", check.name,
                      table.name),
          {},
          {.table = table.name, .constraint = check.name}};
}

class RowBatch final : WorkMeter {
 public:
  RowBatch(TreeStore& store, const Table& table, const ExecutionContext& context)
      : store_(store), table_(table), context_(context), row_(table.columns.size()) {
    context_.work_meter = this;
    large_values_.attach_run(&store.get_run(), table.tree, this);
  }

  // Returns whether no row remains.
  bool read_rows(ChangeProgress& progress) {
    TreeCursor cursor(store_, table_.tree, {progress.next_key, progress.last_key + '\0'});
    for (size_t row_count = 0; cursor.advance_row(); ++row_count) {
      if (row_count == kMaxBatchRowCount || entry_indexes_.size() >= kMaxBatchEntryCount ||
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

 private:
  void load_row(ByteSpan key, ByteSpan value) {
    arena_.release_memory();
    add_cost(kRowCost + value.size() / 2);
    decode_row_key(table_, key, arena_, row_.data());
    decode_row_value(table_, value, arena_, large_values_, row_.data());
  }

  void verify_row(ByteSpan key, ByteSpan value) {
    load_row(key, value);
    for (const CheckConstraint& check : table_.checks) {
      // An incomplete run continues, so that it finds all missing values of the batch.
      if (check.is_pending &&
          Evaluator{context_, arena_, {}, row_}.evaluate_expression(check.condition).is_false() &&
          !store_.get_run().control.is_incomplete()) {
        throw make_violation_error(table_, check);
      }
    }
    for (const Index& index : table_.indexes) {
      if (!index.is_pending) continue;
      append_index_entry(table_, index, row_.data(), key, entries_);
      append_byte_string(key, row_keys_);
      entry_indexes_.push_back(&index);
    }
  }

  [[noreturn]] void throw_duplicate(const Index& index, ByteSpan row_key) {
    load_row(row_key, store_.find_value(table_.tree, row_key).value_or(""));
    throw SqlError(sqlstate::kUniqueViolation,
                   fmt::format("could not create unique index \"{}\"", index.name),
                   describe_key(table_, index.columns, row_.data(), context_.time_zone) + " is duplicated.",
                   {.table = table_.name, .constraint = index.name});
  }

  void report_work(size_t unit_count) override {
    work_count_ += unit_count;
    store_.get_run().control.count_work(unit_count);
    if (context_.session != nullptr) context_.session->check_for_interrupt();
  }

  TreeStore& store_;
  const Table& table_;
  ExecutionContext context_;
  LargeValueStore large_values_;
  Arena arena_;
  std::vector<Value> row_;
  size_t work_count_ = 0;
  // These have one element per entry.
  Bytes entries_;
  Bytes row_keys_;
  std::vector<const Index*> entry_indexes_;
};

}  // namespace

bool verify_next_rows(TreeStore& store, const Table& table, const ExecutionContext& context,
                      ChangeProgress& progress) {
  RowBatch batch(store, table, context);
  const bool is_finished = batch.read_rows(progress);
  batch.insert_entries();
  return is_finished;
}

SqlError make_null_rows_error(const std::string& table_name, const std::string& column_name) {
  return {sqlstate::kNotNullViolation,
          fmt::format(R"(column "{}" of relation "{}" contains null values)", column_name, table_name),
          {},
          {.table = table_name, .column = column_name}};
}

ChangeStatus run_change_step(const RunContext& run, uint64_t change_id, ChangeAction action,
                             const ExecutionContext& context) {
  TreeStore store(run);
  std::optional<ChangeProgress> progress = find_change_progress(store, change_id);
  if (!progress) return {ChangeState::kAbsent};
  const std::optional<TableRecord> record = find_table_record(store, progress->table_name);
  if (!record || !record->pending_change || record->pending_change->id != change_id) {
    throw_error(sqlstate::kDataCorrupted, "table \"{}\" lacks its pending change: change_id={}",
                progress->table_name, change_id);
  }
  if (action == ChangeAction::kAbort || (action == ChangeAction::kAbortIfMarked && progress->is_marked)) {
    replace_table_record(store, &*record,
                         TableRecord{.tree = record->tree, .definition = record->definition});
    return {ChangeState::kAbsent};
  }
  const TableDefinition& target = record->pending_change->definition;
  if (action == ChangeAction::kAdvance &&
      verify_next_rows(store, build_table(target, record->tree), context, *progress)) {
    // A scan also ends at missing pages. Asking for the guard pages then would delay all writers.
    if (run.control.is_incomplete()) return {};
    TableRecord completed{.tree = record->tree, .definition = target};
    completed.definition.complete_pending_parts();
    replace_table_record(store, &*record, std::move(completed));
    return {ChangeState::kCompleted};
  }
  progress->is_marked = action == ChangeAction::kMark;
  store_change_progress(store, change_id, *progress);
  return {ChangeState::kPending, record->tree.stamp, std::move(progress->next_key)};
}

}  // namespace redoguard::sql
