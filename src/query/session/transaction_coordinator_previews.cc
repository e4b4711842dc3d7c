// The methods of TransactionCoordinator that run statements on the current pages without a commit, and that
// return from there to a snapshot.

#include <algorithm>

#include "common/base/check.h"
#include "query/program/program_runner.h"
#include "query/session/transaction_coordinator.h"

namespace redoguard {
namespace {

// Each preview repeats the earlier statements on the writer's thread, and must be small enough to be
// forwarded.
constexpr size_t kMaxPreviewStatementCount = 64;
constexpr size_t kMaxPreviewSize = 128 * kKibibyte;

bool is_previewable(const LoggedStatement& logged) {
  // A suspended portal and the answers of session functions belong to a snapshot. Planning must not need the
  // transaction's own changes.
  return logged.statement->kind < sql::StatementKind::kCopyFrom && logged.session_answers.empty() &&
         (logged.action != StatementAction::kReport || logged.row_limit == 0);
}

// A decoder at the first result of `output`; nullopt unless it has exactly `expected_count` results.
std::optional<Decoder> open_results(const std::optional<Bytes>& output, size_t expected_count) {
  if (!output) return std::nullopt;
  Decoder decoder(*output);
  OutputHeader header;
  decoder.read_value(header);
  return header.result_count == expected_count ? std::optional(decoder) : std::nullopt;
}

}  // namespace

bool TransactionCoordinator::needs_preview(const sql::Statement& statement) const {
  const TransactionState& state = transaction.state;
  if (state.block != TransactionBlock::kExplicit || state.is_read_only) return false;
  const std::span<const LoggedStatement> statements = transaction.program.get_statements();
  return state.is_previewed || submitter_.should_reserve_rows(statement) ||
         std::ranges::any_of(
             gaps_, [&](const OutputGap& gap) { return statements[gap.statement_index].reserves_rows; });
}

bool TransactionCoordinator::can_preview() {
  const std::span<const LoggedStatement> statements = transaction.program.get_statements();
  if (!is_deferring() || gaps_.empty() || has_postponed_commits() ||
      !needs_preview(*statements[gaps_.back().statement_index].statement) ||
      statements.size() > kMaxPreviewStatementCount || transaction.program.get_size() > kMaxPreviewSize) {
    return false;
  }
  bool has_suspended_portal = false;
  portals.visit_entries([&](Portal& portal) { has_suspended_portal |= portal.needs_snapshot(); });
  return !has_suspended_portal && std::ranges::all_of(statements, is_previewable);
}

bool TransactionCoordinator::has_only_plain_reads() const {
  return !transaction.state.has_write && !transaction.state.is_previewed &&
         std::ranges::none_of(transaction.program.get_statements(),
                              [](const LoggedStatement& logged) { return logged.statement->locks_rows; });
}

bool TransactionCoordinator::preview_round() {
  if (!can_preview()) return stop_deferring();
  // The work of a preview is bounded, so its time is that of the statement that waits for rows.
  const auto waiting_gap = std::find_if(gaps_.begin(), gaps_.end() - 1, [this](const OutputGap& gap) {
    return transaction.program.get_statement(gap.statement_index).reserves_rows;
  });
  context_.start_timer(waiting_gap->statement_timeout);
  if (!has_mixed_timeouts_) context_.set_retry_deadline();
  std::optional<Bytes> output;
  if (transaction.state.is_previewed) {
    output = preview_on_rows(std::move(previewed_rows_), transaction.program,
                             rewind_point_->program_position.statement_count, transaction.state.start_time,
                             context_.environment.statement_cache);
  }
  std::optional<sql::SqlError> error = capture_statement_error([&] {
    if (output) return transaction.snapshot.confirm_lease();
    output = submitter_.submit_preview(transaction.program, transaction.state.start_time);
  });
  // A later statement with another timeout may have used the time. On the snapshot each has its own timer.
  if (error && waiting_gap->statement_timeout != gaps_.back().statement_timeout) return stop_deferring();
  if (error && waiting_gap->has_savepoint) {
    postpone_failure(waiting_gap->step_position, std::move(*error));
    return stop_deferring();
  }
  if (error) fail_round(std::move(*error), TransactionBlock::kFailed);
  // On the snapshot, an error or a conflict is reported at the statement that causes it.
  std::optional<Decoder> results = open_results(output, gaps_.size());
  if (!results) return stop_deferring();
  if (has_only_plain_reads()) {
    // The rows are reserved for a retry, but only a snapshot is sure to outlast the reservations.
    should_advance_snapshot_ = transaction.snapshot.is_pinned();
    return stop_deferring();
  }
  fill_gaps(gaps_, *results, true, transaction.program, context_);
  results->read_value(previewed_rows_);
  portals.visit_entries([this](Portal& portal) { portal.is_finished |= portal.deferral_id == deferral_id_; });
  transaction.state.is_previewed = true;
  transaction.snapshot.release_snapshot();
  end_round();
  return true;
}

std::optional<StatementConflict> TransactionCoordinator::replay_statements(ResultStream* stream) {
  transaction.snapshot.discard_changes();
  const SharedBytes encoded_program = transaction.program.build_program(
      transaction.state.start_time, context_.environment.settings.origin, {});
  transaction.program.restore_parameters();
  const std::optional<DecodedProgram> program = decode_program(encoded_program.get_span());
  REDOGUARD_CHECK(program.has_value());
  transaction.snapshot.pin_snapshot();
  const RunContext& run = transaction.snapshot.get_run();
  const ReservationTable no_reservations;
  RecordingPageAccess recorder(run, no_reservations, program->header.reservation);
  StatementRegistry registry(context_.environment.plans);
  ProgramRunner::Outcome outcome =
      ProgramRunner(registry).run_statements(*program, run, recorder, {.stream = stream});
  transaction.state.row_sequence = outcome.row_sequence;
  if (outcome.status == ProgramStatus::kCompleted) return std::nullopt;
  if (outcome.error && outcome.status == ProgramStatus::kAborted) throw std::move(*outcome.error);
  return StatementConflict{outcome.statement_index, recorder.get_read_leaves()};
}

void TransactionCoordinator::advance_snapshot() {
  TransactionSnapshot::SavedSnapshot saved_snapshot = transaction.snapshot.take_snapshot();
  bool has_same_results = false;
  // A cancellation recurs in the statement, and other errors need not affect the saved snapshot.
  std::ignore = capture_statement_error([&] { has_same_results = !replay_statements(); });
  if (!has_same_results) transaction.snapshot.restore_snapshot(std::move(saved_snapshot));
}

void TransactionCoordinator::prepare_snapshot() {
  if (std::exchange(should_advance_snapshot_, false)) advance_snapshot();
  if (!transaction.state.is_previewed) return;
  const std::optional<StatementConflict> conflict = replay_statements();
  if (!conflict) {
    transaction.state.is_previewed = false;
    transaction.replayed_statement_count = transaction.program.get_statement_count();
    return;
  }
  record_conflict(*conflict);
  ++context_.environment.counters.serialization_failure_count;
  throw make_serialization_failure();
}

std::shared_ptr<const sql::Statement> TransactionCoordinator::find_conflicting_statement(
    const StatementConflict& conflict) const {
  const std::span<const LoggedStatement> statements = transaction.program.get_statements();
  return conflict.statement_index < statements.size() ? statements[conflict.statement_index].statement
                                                      : nullptr;
}

void TransactionCoordinator::record_conflict(const StatementConflict& conflict) {
  submitter_.record_conflict(transaction.state.start_time, find_conflicting_statement(conflict),
                             conflict.leaves);
}

bool TransactionCoordinator::choose_short_read(const sql::Statement& statement, const sql::Plan& plan) {
  // The writer would refuse a read whose planning exceeds the work of a short run.
  constexpr size_t kMaxPlanSize = 64 * kKibibyte;
  if (!is_deferring() || has_postponed_commits() || context_.is_on_standby ||
      transaction.state.block != TransactionBlock::kImplicit || transaction.state.has_statement ||
      statement.locks_rows || plan.uses_session_functions || !sql::is_key_lookup(plan) ||
      plan.memory_size > kMaxPlanSize || !context_.environment.engine.is_commit_point_behind()) {
    return false;
  }
  short_read_deferral_id_ = deferral_id_;
  return true;
}

bool TransactionCoordinator::run_short_read() {
  context_.set_retry_deadline();
  std::optional<Bytes> output;
  std::optional<sql::SqlError> error = capture_statement_error(
      [&] { output = submitter_.submit_short_read(transaction.program, transaction.state.start_time); });
  if (error) fail_round(std::move(*error), TransactionBlock::kIdle);
  // A snapshot serves the read also while commits are refused.
  std::optional<Decoder> results = open_results(output, gaps_.size());
  if (!results) return stop_deferring();
  fill_gaps(gaps_, *results, false, transaction.program, context_);
  return true;
}

// The client may continue with ROLLBACK TO, so the steps before the failed statement must take effect.
void TransactionCoordinator::postpone_failure(uint64_t step_position, sql::SqlError error) {
  pending_failure_ = PendingFailure{step_position, std::move(error)};
  context_.client.clear_cancel_request();
  context_.reset_retry_deadline();
}

void TransactionCoordinator::begin_statement() {
  if (pending_failure_ && pending_failure_->step_position == step_position_)
    throw sql::SqlError(pending_failure_->error);
  const TransactionState& state = transaction.state;
  const bool is_explicit = state.block == TransactionBlock::kExplicit;
  check_shared_timeout();
  if (!(is_explicit || retry_count_ > 0) || state.is_read_only || state.has_statement ||
      has_postponed_commits()) {
    return;
  }
  std::optional<sql::SqlError> error = capture_statement_error([&] {
    if (submitter_.reserve_leaves(state.start_time)) transaction.snapshot.release_unpinned_snapshot();
  });
  if (error && state.savepoint) {
    postpone_failure(step_position_, *error);
    throw std::move(*error);
  }
  if (error) fail_round(std::move(*error), is_explicit ? TransactionBlock::kFailed : TransactionBlock::kIdle);
}

}  // namespace redoguard
