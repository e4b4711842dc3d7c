#include "query/program/program_executor.h"

#include "common/base/prefetch.h"
#include "query/program/previewed_rows.h"
#include "query/program/program_runner.h"
#include "query/program/read_scn_tracker.h"
#include "query/program/savepoint_pages.h"
#include "query/program/service_program.h"
#include "query/tree/node.h"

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
    if (!row_) row_ = {read_previewed_rows(program_, run_)};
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
    const std::optional<DecodedProgram> program = decode_program(encoded_program);
    if (!program) {
      Encoder(output).write_value(OutputHeader{ProgramStatus::kMalformed});
      return {};
    }
    RunMeter meter(run.control);
    const ProgramKind kind = program->header.reservation.kind;
    if (kind > ProgramKind::kPreview) return {execute_service_program(*program, run, output)};
    if (program->header.reservation.result_mode != ResultMode::kMessages) {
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

  void prepare_batch(std::span<const ByteSpan> encoded_programs, const RunContext& run) override {
    // Another thread has written the programs.
    for (const ByteSpan program : encoded_programs)
      prefetch_bytes(program.substr(program.size() - std::min(program.size(), kPrefetchedProgramSize)));
    batch_rows_.clear();
    for (size_t index = 0; index < encoded_programs.size(); ++index) {
      const std::optional<DecodedProgram> program = decode_program(encoded_programs[index]);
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
    return KeyPosition::from_key(header.tree_stamp, Node(page).get_lower_fence());
  }

  void cancel_wait(uint64_t wait_id) override { reservations_.withdraw_request(wait_id); }

  [[nodiscard]] std::vector<uint64_t> take_resumed_wait_ids(TimePoint now) override {
    reservations_.advance_time(now);
    return reservations_.take_granted_owners();
  }

 private:
  static constexpr size_t kPrefetchedProgramSize = 512;

  // `tracker` wraps the run, unless the program has ResultMode::kMessages.
  ProgramOutcome execute_statements(const DecodedProgram& program, std::optional<size_t> batch_index,
                                    const RunContext& run, Bytes& output,
                                    const ReadScnTracker* tracker = nullptr) {
    const ReservationRequest& request = program.header.reservation;
    RecordingPageAccess recorder(run, reservations_, request);
    for (const PageId page_id : request.leaves) {
      // The answer must wait for the leaf's last change, so that the session's next snapshot includes it.
      run.pages.read_page(page_id);
      recorder.get_needed_keys().push_back(get_leaf_key(page_id));
    }
    // Other programs run while a sliced one is suspended.
    const auto sliced_runner = run.control.is_sliced() ? std::make_unique<ProgramRunner>(registry_) : nullptr;
    ProgramRunner& runner = sliced_runner ? *sliced_runner : runner_;
    RunOptions options;
    if (batch_index && !sliced_runner) options.located_rows = get_located_rows(*batch_index);
    ProgramRunner::Outcome outcome =
        tracker != nullptr && request.result_mode == ResultMode::kMessagesAtReadScn
            ? run_at_read_scn(program, runner, *tracker, recorder)
            : runner.run_statements(program, run, recorder, options);
    const bool is_preview = request.kind == ProgramKind::kPreview;
    std::vector<PreviewedRow> rows;
    if (is_preview && outcome.status == ProgramStatus::kCompleted) rows = read_previewed_rows(program, run);
    if (run.control.is_incomplete()) return {};
    if (tracker != nullptr && request.result_mode == ResultMode::kDigests && tracker->has_many_changes())
      outcome.status = ProgramStatus::kOutputTooLarge;
    if (outcome.status == ProgramStatus::kCompleted) {
      outcome.status = acquire_keys(request, recorder.get_needed_keys());
    }
    const uint64_t wait_id = outcome.status == ProgramStatus::kQueued ? request.owner_id : 0;
    const bool is_final = wait_id == 0 && outcome.status != ProgramStatus::kUnknownStatement &&
                          outcome.status != ProgramStatus::kOutdatedPlan;
    if (request.kind == ProgramKind::kCommit && is_final) reservations_.release_keys(request.owner_id);
    append_output(outcome, runner, recorder, request.result_mode == ResultMode::kDigests ? tracker : nullptr,
                  output);
    if (is_preview && outcome.status == ProgramStatus::kCompleted) Encoder(output).write_value(rows);
    return {request.kind == ProgramKind::kCommit && outcome.status == ProgramStatus::kCompleted, wait_id};
  }

  // A trial on an overlay finds the read SCN. No page that a run has read changes before it ends.
  ProgramRunner::Outcome run_at_read_scn(const DecodedProgram& program, ProgramRunner& runner,
                                         const ReadScnTracker& tracker, RecordingPageAccess& recorder) const {
    const RunContext& run = tracker.get_context();
    {
      SavepointPages overlay(run);
      const RunContext& trial_run = overlay.wrap_run(run);
      RecordingPageAccess trial_recorder(trial_run, reservations_, program.header.reservation);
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

  ProgramStatus acquire_keys(const ReservationRequest& request, std::span<const ReservationKey> keys) {
    const bool is_commit = request.kind == ProgramKind::kCommit;
    if (!is_commit && keys.size() > RecordingPageAccess::kMaxKeyCount) return ProgramStatus::kNeedsSession;
    if (keys.empty() ||
        reservations_.acquire_keys({request.owner_id, request.priority, request.duration, is_commit}, keys)) {
      return ProgramStatus::kCompleted;
    }
    return ProgramStatus::kQueued;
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
                                            runner.get_missing_time_zone()});
    }
  }

  sql::PlanCache plans_;
  StatementRegistry registry_{plans_};
  ProgramRunner runner_{registry_};
  std::vector<RowAddress> batch_rows_;  // Only their leaves stay valid after prepare_batch.
  std::array<size_t, kMaxBatchProgramCount + 1> batch_row_offsets_{};
  ReservationTable reservations_;
};

}  // namespace

std::unique_ptr<ProgramExecutor> make_sql_program_executor() {
  return std::make_unique<SqlProgramExecutor>();
}

}  // namespace redoguard
