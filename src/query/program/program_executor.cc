#include "query/program/program_executor.h"

#include "common/base/prefetch.h"
#include "query/program/accessed_rows.h"
#include "query/program/lock_execution.h"
#include "query/program/program_runner.h"
#include "query/program/read_scn_tracker.h"
#include "query/program/service_program.h"
#include "query/tree/annotation.h"
#include "query/tree/node.h"
#include "query/tree/savepoint_pages.h"
#include "query/tree/value_usage.h"

namespace redoguard {
namespace {

// The values of a kLookup. Fetching, decompressing and copying one would take the writer's thread several
// times as long as a payment, so they read as missing if the session can get the row instead.
class LookupValues final : public ValueAccess {
 public:
  LookupValues(const DecodedProgram& program, const RunContext& run) : program_(program), run_(run) {}

  std::optional<ByteSpan> read_value(const ValueReference& reference) override {
    return defer_value(reference) ? std::nullopt : run_.values.read_value(reference);
  }
  void prefetch_values(std::span<const ValueReference> references) override {
    for (const ValueReference& reference : references) {
      if (!defer_value(reference)) return run_.values.prefetch_values(references);
    }
  }

  // nullptr if the run has had all values that it needs.
  [[nodiscard]] const LookupRow* find_row() const { return row_ && !row_->rows.empty() ? &*row_ : nullptr; }

 private:
  bool defer_value(const ValueReference& reference) {
    if (!row_) row_ = {read_accessed_rows(program_, run_)};
    if (std::ranges::count(row_->references, reference) == 0) row_->references.push_back(reference);
    return !row_->rows.empty();
  }

  const DecodedProgram& program_;
  const RunContext& run_;
  std::optional<LookupRow> row_;
};

// For the work of a run outside the execution of a statement.
class RunMeter final : public sql::WorkMeter {
 public:
  explicit RunMeter(RunControl& control) : control_(control) {}

 private:
  void report_work(size_t unit_count) override { control_.count_work(unit_count); }

  RunControl& control_;
};

class SqlProgramExecutor final : public ProgramExecutor {
 public:
  ProgramOutcome execute_program(ByteSpan encoded_program, std::optional<size_t> batch_index,
                                 const RunContext& run, Bytes& output) override {
    std::optional<DecodedProgram> unprepared_program;
    if (!batch_index) unprepared_program = decode_program(encoded_program);
    const std::optional<DecodedProgram>& program =
        batch_index ? batch_programs_[*batch_index] : unprepared_program;
    if (!program) {
      Encoder(output).write_value(OutputHeader{ProgramStatus::kMalformed});
      return {};
    }
    if (run.control.is_sliced()) pending_commit_.reset();
    RunMeter meter(run.control);
    const ProgramKind kind = program->header.lock_request.kind;
    if (kind > ProgramKind::kListLockWaits) return {execute_service_program(*program, run, output)};
    if (program->header.lock_request.needs_coordinator)
      lock_table_.renew_locks(program->header.lock_request.owner_id);
    if (kind == ProgramKind::kLockRows) return execute_lock_rows(lock_table_, *program, run, output);
    if (kind > ProgramKind::kLockRows) return maintain_locks(lock_table_, *program, output);
    if (program->header.lock_request.result_mode != ResultMode::kMessages) {
      ReadScnTracker tracker(run);
      return execute_statements(*program, batch_index, tracker.get_context(), output, &tracker);
    }
    if (kind != ProgramKind::kLookup) return execute_statements(*program, batch_index, run, output);
    LookupValues values(*program, run);
    execute_statements(*program, batch_index,
                       {run.pages, values, run.changes, run.control, run.stream, run.stream_count}, output);
    if (const LookupRow* row = values.find_row()) {
      output.clear();
      Encoder(output).write_value(OutputHeader{ProgramStatus::kNeedsValues});
      Encoder(output).write_value(*row);
    }
    return {};
  }

  // run_statements first reads the guard page.
  void prepare_plans(ByteSpan encoded_program, const RunContext& run) override {
    const std::optional<DecodedProgram> program = decode_program(encoded_program);
    if (!program || program->header.lock_request.kind >= ProgramKind::kLockRows) return;
    RunMeter meter(run.control);
    RecordingPageAccess recorder(run, lock_table_, program->header.lock_request);
    std::ignore = std::make_unique<ProgramRunner>(registry_)->run_statements(*program, run, recorder);
  }

  void confirm_sliced_commit(ProgramOutcome& outcome, Bytes& output) override {
    if (const auto commit = std::move(pending_commit_)) commit->confirm_locks(lock_table_, outcome, output);
  }

  void prepare_batch(std::span<const ByteSpan> encoded_programs, const RunContext& run) override {
    // Another thread has written the programs.
    for (const ByteSpan program : encoded_programs)
      prefetch_bytes(program.substr(program.size() - std::min(program.size(), kPrefetchedProgramSize)));
    batch_rows_.clear();
    for (size_t index = 0; index < encoded_programs.size(); ++index) {
      const std::optional<DecodedProgram>& program = batch_programs_[index] =
          decode_program(encoded_programs[index]);
      if (program && program->header.statement_count <= kLeafRequestGroupSize)
        append_row_addresses(*program, program->statements, program->header.statement_count, batch_rows_);
      batch_row_offsets_[index + 1] = batch_rows_.size();
    }
    request_leaves(run.pages, batch_rows_);
  }

  [[nodiscard]] std::optional<KeyPosition> locate_leaf(const Page& page) const override {
    const auto header = load_field<NodeHeader>(page, 0);
    if (header.type != PageType::kNode || header.level != 0 || header.tree_stamp == kCatalogTree.stamp)
      return {};
    return KeyPosition::from_key(registry_.placement_stamps.get_stamp(header.tree_stamp),
                                 Node(page).get_lower_fence());
  }

  [[nodiscard]] std::optional<uint64_t> find_private_tree(PageId page_id, const Page& page) const override {
    return find_counter_tree_stamp(page_id, page);
  }

  void cancel_wait(uint64_t wait_id) override { lock_table_.withdraw_request(wait_id); }

  [[nodiscard]] std::vector<uint64_t> take_resumed_wait_ids(TimePoint now) override {
    lock_table_.advance_time(now);
    return lock_table_.take_resumed_owners();
  }

  [[nodiscard]] std::vector<uint64_t> list_lock_keys() const override { return lock_table_.list_keys(); }
  void set_remote_lock_keys(std::span<const uint64_t> keys) override { lock_table_.set_remote_keys(keys); }
  void release_locks(uint64_t owner_id) override { lock_table_.release_locks(owner_id); }
  void release_all_locks() override { lock_table_.release_all_locks(); }

 private:
  static constexpr size_t kPrefetchedProgramSize = 512;

  // `tracker` wraps the run, unless the program has ResultMode::kMessages.
  ProgramOutcome execute_statements(const DecodedProgram& program, std::optional<size_t> batch_index,
                                    const RunContext& run, Bytes& output,
                                    const ReadScnTracker* tracker = nullptr) {
    const LockRequest& request = program.header.lock_request;
    RecordingPageAccess recorder(run, lock_table_, request);
    for (const PageId page_id : request.leaves) {
      // The answer must wait for the leaf's last change, so that the session's next snapshot includes it.
      run.pages.read_page(page_id);
      if (!request.ignores_reservations)
        recorder.get_lock_recorder().add_lock(Lock::make_reservation(get_leaf_key(page_id)));
    }
    for (const LockKey key : request.row_keys) {
      if (!request.ignores_reservations) recorder.get_lock_recorder().add_lock(Lock::make_reservation(key));
    }
    // Other programs run while a sliced one is suspended.
    const auto sliced_runner = run.control.is_sliced() ? std::make_unique<ProgramRunner>(registry_) : nullptr;
    ProgramRunner& runner = sliced_runner ? *sliced_runner : runner_;
    RunOptions options;
    // A locking read reserves the leaves that it reads, and the read SCN must not depend on earlier programs.
    if (!sliced_runner && request.kind == ProgramKind::kCommit && tracker == nullptr)
      options.leaf_cache = &leaf_cache_;
    if (batch_index && !sliced_runner) options.located_rows = get_located_rows(*batch_index);
    ProgramRunner::Outcome outcome =
        tracker != nullptr && request.result_mode == ResultMode::kMessagesAtReadScn
            ? run_at_read_scn(program, runner, *tracker, recorder)
            : runner.run_statements(program, run, recorder, options);
    const bool is_locking_read = request.kind == ProgramKind::kLockingRead;
    std::vector<AccessedRow> rows;
    if (is_locking_read && outcome.status == ProgramStatus::kCompleted)
      rows = read_accessed_rows(program, run);
    if (run.control.is_incomplete()) return {};
    if (tracker != nullptr && request.result_mode == ResultMode::kDigests && tracker->has_many_changes())
      outcome.status = ProgramStatus::kOutputTooLarge;
    ProgramOutcome result;
    if (request.needs_coordinator || !lock_table_.is_empty())
      outcome.status =
          apply_locks(lock_table_, request, outcome.status, recorder.get_lock_recorder(), result);
    const ReadScnTracker* reported_tracker = request.result_mode == ResultMode::kDigests ? tracker : nullptr;
    append_output(outcome, runner, recorder, reported_tracker, output);
    if (is_locking_read && outcome.status == ProgramStatus::kCompleted) {
      for (AccessedRow& row : rows) {
        row.is_locked = lock_table_.is_claimed_by(
            {.key = get_row_key(row.tree.stamp, row.key), .savepoint_number = UINT64_MAX}, request.owner_id);
      }
      Encoder(output).write_value(rows);
      Encoder(output).write_value(SavepointRange::from_locks(recorder.get_lock_recorder().get_locks()));
    }
    result.should_commit =
        request.kind == ProgramKind::kCommit && outcome.status == ProgramStatus::kCompleted;
    if (!result.should_commit) return result;
    annotate_user_name(run, program.header.user.name);
    if (sliced_runner) {
      Bytes rejection_output;
      append_output({ProgramStatus::kQueued}, runner, recorder, reported_tracker, rejection_output);
      pending_commit_ =
          std::make_unique<PendingCommit>(request, recorder.get_lock_recorder(), std::move(rejection_output));
    }
    return result;
  }

  // A trial on an overlay finds the read SCN. No page that a run has read changes before it ends.
  ProgramRunner::Outcome run_at_read_scn(const DecodedProgram& program, ProgramRunner& runner,
                                         const ReadScnTracker& tracker, RecordingPageAccess& recorder) const {
    const RunContext& run = tracker.get_context();
    {
      SavepointPages overlay(run);
      const RunContext& trial_run = overlay.wrap_run(run);
      RecordingPageAccess trial_recorder(trial_run, lock_table_, program.header.lock_request);
      std::ignore = runner.run_statements(program, trial_run, trial_recorder);
    }
    if (run.control.is_incomplete()) return {};
    const Scn read_scn = tracker.get_read_scn();
    ProgramRunner::Outcome outcome =
        runner.run_statements(program, run, recorder, {.min_current_scn = read_scn});
    // With that SCN as their input, the statements may read other pages than in the trial.
    if (tracker.get_read_scn() > read_scn) outcome.status = ProgramStatus::kConflict;
    return outcome;
  }

  // Empty unless prepare_batch has found a leaf for each statement.
  [[nodiscard]] std::span<const RowAddress> get_located_rows(size_t batch_index) const {
    const std::span rows(batch_rows_.data() + batch_row_offsets_[batch_index],
                         batch_rows_.data() + batch_row_offsets_[batch_index + 1]);
    const auto has_leaf = [](const RowAddress& row) { return row.leaf.page_id != PageId{}; };
    return rows.first(std::ranges::all_of(rows, has_leaf) ? rows.size() : 0);
  }

  static void append_output(const ProgramRunner::Outcome& outcome, const ProgramRunner& runner,
                            const RecordingPageAccess& recorder, const ReadScnTracker* tracker,
                            Bytes& output) {
    const bool has_failed = outcome.status == ProgramStatus::kStatementFailed;
    const bool has_results = outcome.status == ProgramStatus::kCompleted || has_failed;
    const ByteSpan results = has_results ? runner.get_results() : ByteSpan();
    Encoder encoder(output);
    encoder.write_value(OutputHeader{outcome.status, has_results ? outcome.result_count : 0});
    if (tracker != nullptr) encoder.write_value(tracker->get_read_scn());
    output.append(results);
    if (const std::optional<sql::SqlError>& error = outcome.error;
        error && (has_failed || outcome.status == ProgramStatus::kAborted)) {
      encoder.write_value(make_statement_failure(*error));
    } else if (outcome.status == ProgramStatus::kConflict || outcome.status == ProgramStatus::kNeedsSession) {
      encoder.write_value(StatementConflict{outcome.statement_index, recorder.get_read_leaves(),
                                            runner.get_missing_time_zone(),
                                            runner.get_call_server().get_missing_sequence()});
    }
    runner.get_call_server().append_report(output);
  }

  sql::PlanCache plans_;
  StatementRegistry registry_{plans_};
  ProgramRunner runner_{registry_};
  LeafCache leaf_cache_;
  // Each borrows from its program, which execute_program gets again with that index.
  std::array<std::optional<DecodedProgram>, kMaxBatchProgramCount> batch_programs_;
  std::vector<RowAddress> batch_rows_;  // Only their leaves stay valid after prepare_batch.
  std::array<size_t, kMaxBatchProgramCount + 1> batch_row_offsets_{};
  RowLockTable lock_table_;
  std::unique_ptr<PendingCommit> pending_commit_;  // Of the last sliced run.
};

}  // namespace

std::unique_ptr<ProgramExecutor> make_sql_program_executor() {
  return std::make_unique<SqlProgramExecutor>();
}

}  // namespace redoguard
