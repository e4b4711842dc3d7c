#include "query/session/transaction_coordinator.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/reused_buffer.h"
#include "query/program/backend_messages.h"
#include "query/program/program_runner.h"
#include "query/program/result_digest.h"
#include "query/session/errors.h"
#include "query/session/online_schema_change.h"
#include "query/session/session_log.h"

namespace redoguard {
namespace {

// A round that cannot be deferred is retried on a new snapshot this often before the client gets 40001.
constexpr uint32_t kMaxRetryCount = 1000;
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

sql::SqlError read_failure(Decoder& decoder) {
  StatementFailure failure;
  decoder.read_value(failure);
  sql::SqlError error(failure.code, failure.message, std::move(failure.detail), std::move(failure.source));
  error.context = std::move(failure.context);
  return error;
}

sql::SqlError make_serialization_failure() {
  return {sqlstate::kSerializationFailure, "could not serialize access due to a concurrent transaction",
          "A result that this transaction has read has changed. It was not committed and can be retried."};
}

}  // namespace

void TransactionCoordinator::begin_step(uint64_t position) {
  // The rewind would repeat the step.
  if (is_rewind_pending_)
    terminate_session(sqlstate::kInternalError, "a step began during a rewind: position={}", position);
  context_.completed_output_size = context_.output.size();
  if (mode_ != Mode::kBetweenRounds) return;
  const TransactionState& state = transaction.state;
  if (state.block == TransactionBlock::kFailed || transaction.snapshot.is_scn_revealed() ||
      (state.has_statement && !transaction.may_commit_writes())) {
    mode_ = Mode::kOnSnapshot;
    return;
  }
  mode_ = Mode::kDeferring;
  ++deferral_id_;
  rewind_point_ = RewindPoint{position,
                              context_.output.size(),
                              context_.flush_count,
                              state,
                              transaction.program.get_position(),
                              context_.variables};
}

void TransactionCoordinator::end_step() {
  if (is_deferring() && context_.output.size() > kMaxProgramOutputSize && !stop_deferring()) return;
  context_.completed_output_size = context_.output.size();
  if (!is_deferring() && !is_rewind_pending_ && context_.output.size() >= SessionContext::kFlushThreshold) {
    context_.flush_output();
  }
  if (mode_ == Mode::kOnSnapshot && !can_rewind()) {
    prepared_statements.forget_changes();
    portals.forget_changes();
  }
}

void TransactionCoordinator::defer_statement(LoggedStatement statement) {
  ProgramBuilder& program = transaction.program;
  const bool has_result = statement.action == StatementAction::kReport;
  statement.reserves_rows = has_result && submitter_.should_reserve_rows(*statement.statement);
  statement.time_offset = transaction.state.start_time - group_.get_start_time(transaction.state.start_time);
  has_deferred_schema_change_ |= statement.statement->kind >= sql::StatementKind::kCreateTable;
  // A rewind could not restore a replaced statement of an earlier round.
  if (has_deferred_statement_) program.remove_last_description(statement);
  const size_t index = program.add_statement(std::move(statement));
  has_deferred_statement_ = true;
  if (has_result) {
    gaps_.push_back({index, context_.output.size(), prepared_statements.get_change_count(),
                     portals.get_change_count(), transaction.state.block,
                     transaction.state.savepoint != nullptr});
  }
}

bool TransactionCoordinator::stop_deferring() {
  if (!is_deferring()) return true;
  if (has_postponed_commits()) {
    group_.exclude_current_transaction();
    rewind_round(Mode::kDeferring);
    return false;
  }
  mode_ = Mode::kOnSnapshot;
  if (!has_deferred_statement_) return true;
  rewind_round(Mode::kOnSnapshot);
  return false;
}

bool TransactionCoordinator::release_input() {
  if (!stop_deferring()) return false;
  end_round();
  return true;
}

void TransactionCoordinator::rewind_round(Mode next_mode) {
  REDOGUARD_CHECK(can_rewind() && !has_postponed_commits());
  prepared_statements.undo_changes(0);
  portals.undo_changes(0);
  if (rewind_point_->state.block == TransactionBlock::kIdle) {
    transaction.reset_transaction(TransactionBlock::kIdle);
  } else {
    transaction.state = rewind_point_->state;
    transaction.program.truncate_to(rewind_point_->program_position);
    transaction.snapshot.release_unpinned_snapshot();
  }
  context_.variables = rewind_point_->variables;
  context_.output.resize(rewind_point_->output_size);
  context_.completed_output_size = context_.output.size();
  gaps_.clear();
  has_deferred_statement_ = has_deferred_schema_change_ = false;
  ++deferral_id_;
  mode_ = next_mode;
  is_rewind_pending_ = true;
}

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

bool TransactionCoordinator::preview_round() {
  if (!can_preview()) return stop_deferring();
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
  if (error) fail_round(std::move(*error), TransactionBlock::kFailed);
  // On the snapshot, an error or a conflict is reported at the statement that causes it.
  std::optional<Decoder> results = open_results(output, gaps_.size());
  if (!results) return stop_deferring();
  fill_gaps(*results, gaps_.size(), true);
  results->read_value(previewed_rows_);
  portals.visit_entries([this](Portal& portal) { portal.is_finished |= portal.deferral_id == deferral_id_; });
  transaction.state.is_previewed = true;
  transaction.snapshot.release_snapshot();
  end_round();
  return true;
}

void TransactionCoordinator::prepare_snapshot() {
  if (!transaction.state.is_previewed) return;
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
  ProgramRunner::Outcome outcome = ProgramRunner(registry).run_statements(*program, run, recorder);
  transaction.state.row_sequence = outcome.row_sequence;
  if (outcome.status == ProgramStatus::kCompleted) {
    transaction.state.is_previewed = false;
    transaction.replayed_statement_count = program->header.statement_count;
    return;
  }
  if (outcome.error && outcome.status == ProgramStatus::kAborted) throw std::move(*outcome.error);
  record_conflict({outcome.statement_index, recorder.get_read_leaves()});
  ++context_.environment.counters.serialization_failure_count;
  throw make_serialization_failure();
}

void TransactionCoordinator::record_conflict(const StatementConflict& conflict) {
  const std::span<const LoggedStatement> statements = transaction.program.get_statements();
  submitter_.record_conflict(
      transaction.state.start_time,
      conflict.statement_index < statements.size() ? statements[conflict.statement_index].statement : nullptr,
      conflict.leaves);
}

bool TransactionCoordinator::choose_short_read(const sql::Statement& statement, const sql::Plan& plan) {
  if (!is_deferring() || has_postponed_commits() || context_.is_on_standby ||
      transaction.state.block != TransactionBlock::kImplicit || transaction.state.has_statement ||
      statement.locks_rows || plan.uses_session_functions || !sql::is_key_lookup(plan) ||
      !context_.environment.engine.is_commit_point_behind()) {
    return false;
  }
  short_read_deferral_id_ = deferral_id_;
  return true;
}

bool TransactionCoordinator::run_short_read() {
  std::optional<Bytes> output;
  std::optional<sql::SqlError> error = capture_statement_error(
      [&] { output = submitter_.submit_short_read(transaction.program, transaction.state.start_time); });
  if (error) fail_round(std::move(*error), TransactionBlock::kIdle);
  // A snapshot serves the read also while commits are refused.
  std::optional<Decoder> results = open_results(output, gaps_.size());
  if (!results) return stop_deferring();
  fill_gaps(*results, gaps_.size());
  return true;
}

void TransactionCoordinator::reserve_conflicting_leaves() {
  const TransactionState& state = transaction.state;
  if (state.block != TransactionBlock::kExplicit || state.is_read_only || state.has_statement ||
      has_postponed_commits()) {
    return;
  }
  std::optional<sql::SqlError> error = capture_statement_error([&] {
    if (submitter_.reserve_leaves(state.start_time)) transaction.snapshot.release_unpinned_snapshot();
  });
  if (error) fail_round(std::move(*error), TransactionBlock::kFailed);
}

bool TransactionCoordinator::should_postpone_commit() {
  // The next transaction is planned without the changes of the group.
  return is_deferring() && rewind_point_->state.block == TransactionBlock::kIdle &&
         !has_deferred_schema_change_ && group_.can_grow() &&
         transaction.program.get_size() < TransactionGroup::kMaxProgramSize &&
         context_.client.has_pipelined_request(group_.expects_request());
}

void TransactionCoordinator::postpone_commit() {
  group_.postpone_commit(transaction.state.start_time, gaps_.size());
  context_.variables.commit_changes();
  portals.clear_entries();
  transaction.state = {};
  transaction.snapshot.release_snapshot();
}

CommitResult TransactionCoordinator::submit_commit() {
  const WallTime start_time = group_.get_start_time(transaction.state.start_time);
  // The statements that run again have each had their own timeout.
  const bool repeats_statements = transaction.program.get_statement_count() > gaps_.size();
  context_.start_statement_timer(
      repeats_statements ? std::max<Duration>(get_wall_time() - start_time, 0s) : 0s,
      has_postponed_commits() ? TimePoint::clock::now() + TransactionGroup::kMaxExecutionDelay : kNoDeadline);
  if (has_deferred_schema_change_ && transaction.state.block == TransactionBlock::kImplicit &&
      can_change_online(transaction.program))
    return run_online_schema_change(context_, submitter_, transaction.program, start_time);
  return submitter_.submit_commit(transaction.program, start_time);
}

bool TransactionCoordinator::split_group(const CommitResult& result) {
  if (!has_postponed_commits() || has_status(result, ProgramStatus::kCompleted) ||
      result.outcome == CommitOutcome::kUnknown || result.outcome == CommitOutcome::kUnavailable ||
      result.outcome == CommitOutcome::kNotPrimary) {
    return false;
  }
  REDOGUARD_CHECK(result.outcome != CommitOutcome::kCommitted);
  if (has_status(result, ProgramStatus::kStatementFailed)) {
    OutputHeader header;
    Decoder(result.output).read_value(header);
    group_.isolate_failure(header.result_count);
  } else {
    group_.separate_transactions();
  }
  rewind_round(Mode::kDeferring);
  return true;
}

bool TransactionCoordinator::commit_without_write() {
  const bool is_short_read = is_deferring() && short_read_deferral_id_ == deferral_id_;
  if (!(is_short_read ? run_short_read() : stop_deferring())) return false;
  const TransactionState& state = transaction.state;
  if (state.block == TransactionBlock::kExplicit && !state.is_on_standby &&
      (state.is_previewed || transaction.snapshot.is_pinned())) {
    std::optional<sql::SqlError> error =
        capture_statement_error([&] { transaction.snapshot.confirm_lease(); });
    if (error) fail_round(std::move(*error), TransactionBlock::kIdle);
  }
  context_.variables.commit_changes();
  end_transaction(TransactionBlock::kIdle);
  return true;
}

bool TransactionCoordinator::commit_transaction() {
  if (!transaction.state.has_write) return commit_without_write();
  // A DROP TABLE is admitted on a full disk only in a program of its own.
  if (has_postponed_commits() && has_deferred_schema_change_) return stop_deferring();
  if (should_postpone_commit()) {
    postpone_commit();
    return true;
  }
  CommitCounters& counters = context_.environment.counters;
  context_.activity.begin_commit();
  const CommitResult result = submit_commit();
  context_.activity.end_commit(result, group_.get_postponed_count() + 1, counters.latencies);
  if (transaction.state.has_schema_change) log_schema_changes(context_, transaction.program, result);
  if (split_group(result)) return false;
  switch (result.outcome) {
    case CommitOutcome::kCommitted:
      if (result.scn != Scn{}) context_.last_commit_scn = result.scn;
      [[fallthrough]];
    case CommitOutcome::kRolledBack:
      return handle_program_output(result.output);
    case CommitOutcome::kCancelled:
      fail_round({sqlstate::kQueryCanceled, result.output}, TransactionBlock::kIdle);
    case CommitOutcome::kUnavailable:
    case CommitOutcome::kValuesExpired:
      fail_commit(counters.refused_commit_count,
                  {sqlstate::kCannotConnectNow, "the transaction was not committed: " + result.output});
    case CommitOutcome::kNotPrimary:
      fail_commit(counters.refused_commit_count,
                  {sqlstate::kReadOnlyTransaction,
                   "the transaction was not committed because this site is not the primary", result.output});
    case CommitOutcome::kTooLarge:
      fail_commit(counters.refused_commit_count,
                  {sqlstate::kProgramLimitExceeded, "the transaction is too large: " + result.output});
    case CommitOutcome::kDamaged:
      fail_commit(counters.refused_commit_count,
                  {sqlstate::kDataCorrupted, "the transaction was not committed: " + result.output});
    case CommitOutcome::kUnknown:
      break;
  }
  fail_commit(
      counters.unknown_commit_count,
      {sqlstate::kTransactionResolutionUnknown, "the outcome of the transaction is unknown: " + result.output,
       "It is either committed or absent as a whole. Send it again under the same primary key."});
}

bool TransactionCoordinator::handle_program_output(ByteSpan program_output) {
  CommitCounters& counters = context_.environment.counters;
  Decoder decoder(program_output);
  OutputHeader header;
  decoder.read_value(header);
  if (header.status == ProgramStatus::kAborted)
    fail_commit(counters.refused_commit_count, read_failure(decoder));
  const bool is_completed = header.status == ProgramStatus::kCompleted && header.result_count == gaps_.size();
  const bool has_failed =
      header.status == ProgramStatus::kStatementFailed && header.result_count < gaps_.size();
  if (decoder.is_truncated() || !(is_completed || has_failed || header.status == ProgramStatus::kConflict ||
                                  header.status == ProgramStatus::kNeedsSession)) {
    terminate_session(sqlstate::kInternalError, "malformed program output: status={} result_count={}",
                      static_cast<int>(header.status), header.result_count);
  }
  if (is_completed) {
    fill_gaps(decoder, header.result_count);
    counters.commit_count += group_.get_postponed_count() + 1;
    group_.finish_group(true);
    context_.variables.commit_changes();
    end_transaction(TransactionBlock::kIdle);
    return true;
  }
  // The client may continue with ROLLBACK TO, which needs the earlier statements on the snapshot.
  if (has_failed && gaps_[header.result_count].has_savepoint) {
    header.status = ProgramStatus::kNeedsSession;
  } else if (has_failed) {
    group_.finish_group(false);
    // As if the steps after the failed statement had been skipped.
    const OutputGap gap = gaps_[header.result_count];
    context_.output.resize(gap.output_offset);
    fill_gaps(decoder, header.result_count);
    prepared_statements.undo_changes(gap.prepared_change_count);
    portals.undo_changes(gap.portal_change_count);
    roll_back_transaction(gap.block == TransactionBlock::kExplicit ? TransactionBlock::kFailed
                                                                   : TransactionBlock::kIdle);
    throw read_failure(decoder);
  }
  if (header.status == ProgramStatus::kNeedsSession && is_deferring()) {
    transaction.program.restore_parameters();
    rewind_round(Mode::kOnSnapshot);
    return false;
  }
  if (header.status == ProgramStatus::kNeedsSession && !gaps_.empty()) return commit_copy_from_snapshot();
  StatementConflict conflict;
  decoder.read_value(conflict);
  record_conflict(conflict);
  if (can_rewind() && rewind_point_->state.block == TransactionBlock::kIdle &&
      ++retry_count_ <= kMaxRetryCount) {
    // The client has seen nothing of this transaction.
    rewind_round(Mode::kDeferring);
    return false;
  }
  fail_commit(counters.serialization_failure_count, make_serialization_failure());
}

// A COPY is the only statement that is deferred on a snapshot. It cannot be rewound, because the client sends
// its data once.
bool TransactionCoordinator::commit_copy_from_snapshot() {
  const size_t index = gaps_.back().statement_index;
  gaps_.clear();
  transaction.program.restore_parameters();
  SnapshotExecution(context_, transaction, transaction.program.get_statement(index))
      .execute_received_copy(index);
  return commit_transaction();
}

void TransactionCoordinator::fill_gaps(Decoder& results, uint32_t result_count, bool is_preview) {
  if (result_count == 0) return;
  Bytes& output = context_.output;
  Bytes& responses = context_.environment.scratch;
  const size_t base_offset = gaps_.front().output_offset;
  responses.assign(output, base_offset);
  output.resize(base_offset);
  size_t copied_size = 0;
  for (const OutputGap& gap : std::span(gaps_).first(result_count)) {
    output.append(responses, copied_size, gap.output_offset - base_offset - copied_size);
    copied_size = gap.output_offset - base_offset;
    const StatementResult result = read_statement_result(results);
    LoggedStatement& logged = transaction.program.get_statement(gap.statement_index);
    if (is_preview) {
      ResultDigest digest;
      digest.add_row(result.messages);
      logged.action = StatementAction::kVerify;
      logged.digest = digest.compute_digest(result.row_count);
    }
    // The messages of a schema change are notices.
    if (logged.statement->kind < sql::StatementKind::kCreateTable || context_.are_notices_enabled())
      output.append(result.messages);
    if (logged.row_limit != 0 && result.row_count == logged.row_limit) {
      append_message(BackendMessage::kPortalSuspended, {}, output);
    } else {
      append_command_complete(*logged.statement, result.row_count, output);
    }
  }
  output.append(responses, copied_size);
  clear_buffer(responses, SessionContext::kFlushThreshold);
}

void TransactionCoordinator::fail_commit(std::atomic<uint64_t>& counter, sql::SqlError error) {
  counter += group_.get_postponed_count() + 1;
  fail_round(std::move(error), TransactionBlock::kIdle);
}

void TransactionCoordinator::fail_round(sql::SqlError error, TransactionBlock next_block) {
  if (has_deferred_statement_ && is_deferring()) {
    // The deferred statements have no results, so the error answers the first step of the round.
    const bool has_prepared = prepared_statements.get_change_count() > 0;
    prepared_statements.undo_changes(0);
    if (has_prepared) prepared_statements.remove_unnamed_entry();
    context_.completed_output_size = rewind_point_->output_size;
    if (next_block == TransactionBlock::kFailed) {
      transaction.state.savepoint = rewind_point_->state.savepoint;
      transaction.program.truncate_to(rewind_point_->program_position);
      if (transaction.state.savepoint) portals.undo_changes(0);
    }
  }
  context_.output.resize(context_.completed_output_size);
  if (has_postponed_commits()) context_.variables = rewind_point_->variables;
  for (size_t count = group_.get_postponed_count(); count > 0; --count) {
    append_report(Severity::kError, error, context_.output);
    append_message(BackendMessage::kReadyForQuery, "I", context_.output);
  }
  group_.finish_group(false);
  roll_back_transaction(next_block);
  throw std::move(error);
}

void TransactionCoordinator::roll_back_transaction(TransactionBlock next_block) {
  if (next_block == TransactionBlock::kFailed && transaction.state.savepoint) {
    transaction.state.block = next_block;
    context_.variables.roll_back_to(transaction.state.savepoint->variables);
    ++deferral_id_;  // Portals that this round has deferred have not run.
    end_round();
    return;
  }
  context_.variables.roll_back_changes();
  end_transaction(next_block);
}

void TransactionCoordinator::roll_back_to_savepoint(std::string_view name) {
  REDOGUARD_CHECK(!is_deferring());
  const SavepointPointer savepoint = transaction.get_savepoint(name);
  portals.remove_entries_if(
      [&](const Portal& portal) { return portal.last_savepoint_number >= savepoint->number; });
  transaction.roll_back_to_savepoint(savepoint);
  previewed_rows_.clear();
}

void TransactionCoordinator::end_transaction(TransactionBlock next_block) {
  record_transaction_end(context_, transaction);
  submitter_.end_transaction(transaction.state.block == TransactionBlock::kExplicit);
  if (next_block == TransactionBlock::kFailed) {
    // As in PostgreSQL, the portals of a failed block exist until it ends, but cannot run.
    portals.forget_changes();
    portals.visit_entries([](Portal& portal) { portal.suspended_execution.reset(); });
  } else {
    portals.clear_entries();
  }
  transaction.reset_transaction(next_block);
  previewed_rows_.clear();
  end_round();
}

void TransactionCoordinator::end_round() {
  REDOGUARD_CHECK(!has_postponed_commits());
  mode_ = Mode::kBetweenRounds;
  rewind_point_.reset();
  clear_buffer(gaps_, SessionContext::kMaxRetainedBufferSize);
  has_deferred_statement_ = has_deferred_schema_change_ = false;
  retry_count_ = 0;
  prepared_statements.forget_changes();
  portals.forget_changes();
  transaction.snapshot.release_unpinned_snapshot();
  context_.completed_output_size = context_.output.size();
}

void TransactionCoordinator::discard_unconfirmed_output() {
  context_.output.resize(is_deferring() ? rewind_point_->output_size : context_.completed_output_size);
}

}  // namespace redoguard
