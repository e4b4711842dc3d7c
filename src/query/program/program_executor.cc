#include "query/program/program_executor.h"

#include "common/base/serialization.h"
#include "query/program/program_runner.h"
#include "query/tree/node.h"

namespace redoguard {
namespace {

class SqlProgramExecutor final : public ProgramExecutor {
 public:
  ProgramOutcome execute_program(ByteSpan encoded_program, std::optional<size_t> batch_index,
                                 const RunContext& run, Bytes& output) override {
    const std::optional<DecodedProgram> program = decode_program(encoded_program);
    if (!program) {
      Encoder(output).write_value(OutputHeader{ProgramStatus::kMalformed});
      return {};
    }
    const ReservationRequest& request = program->header.reservation;
    RecordingPageAccess recorder(run, reservations_, request);
    for (const PageId page_id : request.leaves) {
      // The answer must wait for the leaf's last change, so that the session's next snapshot includes it.
      run.pages.read_page(page_id);
      recorder.get_needed_keys().push_back(get_leaf_key(page_id));
    }
    ProgramRunner& runner = run.control.is_sliced() ? sliced_runner_ : runner_;
    const bool is_prefetched = batch_index && prefetched_programs_[*batch_index];
    if (!run.control.is_sliced() && !is_prefetched && runner.add_rows(*program, run) &&
        runner.request_row_leaves(run.pages) && run.control.is_incomplete()) {
      return {};
    }
    ProgramRunner::Outcome outcome = runner.run_statements(*program, run, recorder);
    if (run.control.is_incomplete()) return {};
    if (outcome.status == ProgramStatus::kCompleted) {
      outcome.status = acquire_keys(request, recorder.get_needed_keys());
    }
    const uint64_t wait_id = outcome.status == ProgramStatus::kQueued ? request.owner_id : 0;
    if (request.kind == ProgramKind::kCommit && wait_id == 0) reservations_.release_keys(request.owner_id);
    append_output(outcome, runner, recorder, output);
    return {request.kind == ProgramKind::kCommit && outcome.status == ProgramStatus::kCompleted, wait_id};
  }

  void prepare_batch(std::span<const ByteSpan> encoded_programs, const RunContext& run) override {
    for (size_t index = 0; index < encoded_programs.size(); ++index) {
      const std::optional<DecodedProgram> program = decode_program(encoded_programs[index]);
      prefetched_programs_[index] = program && runner_.add_rows(*program, run);
    }
    runner_.request_row_leaves(run.pages);
    if (run.control.is_incomplete()) prefetched_programs_ = {};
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
                            const RecordingPageAccess& recorder, Bytes& output) {
    const bool has_failed = outcome.status == ProgramStatus::kStatementFailed;
    const bool has_results = outcome.status == ProgramStatus::kCompleted || has_failed;
    const ByteSpan results = has_results ? runner.get_results() : ByteSpan();
    output.reserve(output.size() + sizeof(OutputHeader) + results.size());
    Encoder encoder(output);
    encoder.write_value(OutputHeader{outcome.status, has_results ? outcome.result_count : 0});
    output.append(results);
    if (const std::optional<sql::SqlError>& error = outcome.error;
        error && (has_failed || outcome.status == ProgramStatus::kAborted)) {
      encoder.write_value(
          StatementFailure{error->code, error->what(), error->detail, error->context, error->source});
    } else if (outcome.status == ProgramStatus::kConflict) {
      encoder.write_value(StatementConflict{outcome.statement_index, recorder.get_read_leaves()});
    }
  }

  sql::PlanCache plans_;
  ProgramRunner runner_{plans_};
  ProgramRunner sliced_runner_{plans_};
  std::array<bool, kMaxBatchProgramCount> prefetched_programs_{};  // Those for which no page was missing.
  ReservationTable reservations_;
};

}  // namespace

std::unique_ptr<ProgramExecutor> make_sql_program_executor() {
  return std::make_unique<SqlProgramExecutor>();
}

}  // namespace redoguard
