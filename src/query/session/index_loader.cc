#include "query/session/index_loader.h"

#include <deque>
#include <mutex>

#include "query/program/statement_error.h"
#include "query/session/errors.h"
#include "query/session/transaction_snapshot.h"
#include "query/sql/catalog/index_build.h"
#include "query/sql/executor/row_sorter.h"
#include "query/sql/types/value_codec.h"

namespace redoguard {
namespace {

// A snapshot then lasts about 100 ms, and retains few versions.
constexpr size_t kScannedRowsPerSnapshot = 256 * 1024;
// A batch ends at either limit, which keeps it below a millisecond and without slices.
constexpr size_t kMaxLoadedEntryCount = 4096;
constexpr size_t kMaxLoadedEntriesSize = 192 * kKibibyte;
constexpr size_t kMaxUnansweredLoadCount = 4;

// A step whose result may arrive, on any thread, before or after its session begins to wait.
class SubmittedLoadStep {
 public:
  void set_result(CommitResult result) {
    const std::lock_guard lock(mutex_);
    if (callback_) return callback_(std::move(result));
    result_ = std::move(result);
  }

  CommitResult wait_for_result(absl::FunctionRef<TimePoint()> check_interrupt) {
    const auto register_callback = [this](auto callback) {
      const std::lock_guard lock(mutex_);
      if (result_) return callback(std::move(*result_));
      callback_ = std::move(callback);
    };
    return await_callback<CommitResult>(register_callback, check_interrupt);
  }

 private:
  std::mutex mutex_;
  std::optional<CommitResult> result_;
  std::function<void(CommitResult)> callback_;
};

class IndexLoader final : sql::WorkMeter {
 public:
  IndexLoader(SessionContext& context, const ChangeStepArguments& step,
              absl::FunctionRef<TimePoint()> send_keepalive)
      : context_(context), step_(step), send_keepalive_(send_keepalive) {
    step_.action = sql::ChangeAction::kLoad;
  }

  IndexLoadResult load_indexes() {
    if (!read_change([](TreeStore& /*store*/) {}) || !sql::has_only_pending_indexes(*table_)) return {};
    Bytes sort_key;
    const auto add_entry = [&](uint8_t index_position, ByteSpan key, ByteSpan value) {
      sorter_.add_row(sort_key.assign(1, static_cast<char>(index_position)).append(key), value);
    };
    // A repeated scan adds some entries twice, which a step ignores.
    const auto scan_rows = [&](TreeStore& store) {
      sql::scan_pending_entries(store, *table_, progress_, kScannedRowsPerSnapshot, add_entry);
    };
    while (sql::has_remaining_rows(progress_)) {
      if (!read_change(scan_rows)) return {};
    }
    sorter_.sort_rows();
    if (!submit_sorted_entries()) return {false, std::move(failure_)};
    // Another history may lack the acknowledged steps.
    if (!context_.refresh_access()) return {false, CommitResult{CommitOutcome::kNotPrimary}};
    return {true};
  }

 private:
  struct Batch {
    CommitRequest request;
    std::shared_ptr<SubmittedLoadStep> submission;
  };

  // Calls `read_pages` on a new snapshot, and again after an outage. Returns false if the change has ended.
  bool read_change(absl::FunctionRef<void(TreeStore&)> read_pages) {
    for (const TimePoint start_time = TimePoint::clock::now();;) {
      bool is_pending = false;
      std::optional<sql::SqlError> error =
          capture_statement_error([&] { is_pending = read_snapshot(read_pages); });
      if (!error) return is_pending;
      const bool is_transient =
          error->code == sqlstate::kCannotConnectNow || error->code == sqlstate::kSnapshotTooOld;
      if (!is_transient || !wait_before_retry(start_time)) throw std::move(*error);
    }
  }

  bool read_snapshot(absl::FunctionRef<void(TreeStore&)> read_pages) {
    TransactionSnapshot snapshot(context_);
    snapshot.pin_snapshot();
    TreeStore store(snapshot.get_run());
    // This also proves that the snapshot follows the start of the change.
    std::optional<sql::ChangeProgress> progress = sql::find_change_progress(store, step_.change_id);
    if (!progress) return false;
    if (!table_) {
      table_ = sql::build_pending_table(store, step_.change_id, *progress);
      progress_ = std::move(*progress);
    }
    read_pages(store);
    snapshot.confirm_reads();
    return true;
  }

  // These return false if the change has ended or a step has failed.
  bool submit_sorted_entries() {
    std::optional<sql::KeyedRow> next = sorter_.read_next_row();
    std::vector<bool> may_be_loaded(table_->indexes.size(), true);
    for (Bytes entries; next; entries.clear()) {
      const auto position = static_cast<uint8_t>(next->key[0]);
      for (size_t count = 0; next && static_cast<uint8_t>(next->key[0]) == position &&
                             count < kMaxLoadedEntryCount && entries.size() < kMaxLoadedEntriesSize;
           ++count, next = sorter_.read_next_row()) {
        sql::append_byte_string(next->key.substr(1), entries);
        sql::append_byte_string(next->row, entries);
      }
      if (may_be_loaded[position]) {
        const TreeId& tree = table_->indexes[position].tree;
        if (!read_change(
                [&](TreeStore& store) { may_be_loaded[position] = has_entries(store, tree, entries); }))
          return false;
        if (may_be_loaded[position]) continue;
      }
      if (batches_.size() == kMaxUnansweredLoadCount && !finish_first_batch()) return false;
      step_.index_position = position;
      step_.entries = entries;
      batches_.push_back({build_change_step_request(step_, {.tree_stamp = table_->tree.stamp})});
      submit_batch(batches_.back());
    }
    while (!batches_.empty()) {
      if (!finish_first_batch()) return false;
    }
    return true;
  }

  // A resumed build skips the batches that its predecessor has loaded. Writers maintain an entry that exists.
  bool has_entries(TreeStore& store, const TreeId& tree, ByteSpan entries) {
    while (!entries.empty()) {
      add_cost(kUnitCost);
      const ByteSpan key = sql::take_byte_string(entries);
      if (store.find_value(tree, key) != sql::take_byte_string(entries)) return false;
    }
    return true;
  }

  void submit_batch(Batch& batch) {
    batch.submission = std::make_shared<SubmittedLoadStep>();
    context_.environment.engine.submit_commit(
        batch.request,
        [submission = batch.submission](CommitResult result) { submission->set_result(std::move(result)); });
  }

  bool finish_first_batch() {
    Batch batch = std::move(batches_.front());
    batches_.pop_front();
    for (const TimePoint start_time = TimePoint::clock::now();; submit_batch(batch)) {
      CommitResult result = batch.submission->wait_for_result(
          [this] { return std::min(context_.check_for_cancellation(), send_keepalive_()); });
      if (has_status(result, ProgramStatus::kCompleted))
        return decode_service_output<sql::ChangeStatus>(result.output).state == sql::ChangeState::kPending;
      if (is_retryable_change_step(result) && wait_before_retry(start_time)) continue;
      failure_ = std::move(result);
      return false;
    }
  }

  bool wait_before_retry(TimePoint start_time) {
    const TimePoint now = TimePoint::clock::now();
    if (!context_.refresh_access() || now - start_time > kMaxChangeStepRefusalDuration) return false;
    send_keepalive_();
    Fiber::get_current().wait_for_wake(
        std::min(now + kChangeStepRetryInterval, context_.check_for_cancellation()));
    return true;
  }

  void report_work(size_t /*unit_count*/) override {
    context_.yield_to_other_sessions();
    send_keepalive_();
  }

  SessionContext& context_;
  ChangeStepArguments step_;
  absl::FunctionRef<TimePoint()> send_keepalive_;
  std::optional<sql::Table> table_;
  sql::ChangeProgress progress_;                    // Of the scan.
  sql::RowSorter sorter_{*this, "an index build"};  // Each key starts with the position of its index.
  std::deque<Batch> batches_;
  std::optional<CommitResult> failure_;
};

}  // namespace

bool is_retryable_change_step(const CommitResult& result) {
  return (result.outcome == CommitOutcome::kUnknown || result.outcome == CommitOutcome::kUnavailable) &&
         !result.output.starts_with(kExecutorFailureReason);
}

IndexLoadResult load_pending_indexes(SessionContext& context, const ChangeStepArguments& step,
                                     absl::FunctionRef<TimePoint()> send_keepalive) {
  IndexLoadResult result;
  const std::optional<sql::SqlError> error =
      capture_statement_error([&] { result = IndexLoader(context, step, send_keepalive).load_indexes(); });
  if (!error) return result;
  if (error->code == sqlstate::kQueryCanceled)
    return {false, CommitResult{CommitOutcome::kCancelled, {}, error->what()}};
  return {false, CommitResult{CommitOutcome::kRolledBack,
                              {},
                              encode_value(OutputHeader{ProgramStatus::kAborted}) +
                                  encode_value(make_statement_failure(*error))}};
}

}  // namespace redoguard
