#include "query/session/transaction_coordinator.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/reused_buffer.h"
#include "query/program/backend_messages.h"
#include "query/session/errors.h"
#include "query/session/online_schema_change.h"
#include "query/session/session_log.h"

namespace redoguard {
namespace {

// A round that cannot be deferred is retried on a new snapshot this often before the client gets 40001.
constexpr uint32_t kMaxRetryCount = 1000;
// Each one repeats the commit, in a nested call.
constexpr uint32_t kMaxAddedTimeZoneCount = 16;

sql::SqlError read_failure(Decoder& decoder) {
  StatementFailure failure;
  decoder.read_value(failure);
  sql::SqlError error(failure.code, failure.message, std::move(failure.detail), std::move(failure.source));
  error.context = std::move(failure.context);
  return error;
}

// Whether the statement of `gap` lacks a privilege, and the session has taken sequence values for it.
// `decoder` is at the first of `result_count` results, which the failure follows.
bool is_refused_after_nextval(const ProgramBuilder& program, const ResponseSlot& gap, uint32_t result_count,
                              Decoder decoder) {
  if (program.get_statements()[gap.statement_index].sequence_values.empty()) return false;
  for (uint32_t index = 0; index < result_count; ++index) std::ignore = read_statement_result(decoder);
  return read_failure(decoder).code == sqlstate::kInsufficientPrivilege;
}

}  // namespace

void TransactionCoordinator::begin_step(uint64_t position) {
  // The rewind would repeat the step.
  if (is_rewind_pending_)
    terminate_session(sqlstate::kInternalError, "a step began during a rewind: position={}", position);
  context_.completed_output_size = context_.output.size();
  step_portal_change_count_ = portals.get_change_count();
  step_position_ = position;
  if (context_.renew_locks) context_.renew_locks();
  if (mode_ == Mode::kBetweenRounds) begin_round(position);
  step_start_time_.reset();
  if (context_.variables.get_values().statement_timeout != 0s && is_deferring() && !has_postponed_commits() &&
      !has_mixed_timeouts_ && is_whole_transaction())
    step_start_time_ = TimePoint::clock::now();
}

void TransactionCoordinator::begin_round(uint64_t position) {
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
  if (step_start_time_) deferral_duration_ += TimePoint::clock::now() - *step_start_time_;
  portals.visit_transient_entries(
      step_portal_change_count_, [](const Portal& portal) { return portal.suspended_execution != nullptr; },
      [](Portal& portal) {
        portal.suspended_execution.reset();
        portal.has_failed = true;
      });
  is_output_over_budget_ =
      context_.output.size() > MemoryBudget::kMaxUnchargedSize && !context_.try_charge_output();
  if (is_deferring() && !is_rewind_pending_ &&
      (context_.output.size() > kMaxProgramOutputSize || is_output_over_budget_) && !stop_deferring())
    return;
  context_.completed_output_size = context_.output.size();
  // Beside the rows that it keeps, held output has room for the other responses.
  const size_t max_output_size = context_.flush_threshold * (context_.may_discard_rows ? 2 : 1);
  if (!is_deferring() && !is_rewind_pending_ && context_.output.size() >= max_output_size) {
    if (!stop_deferring()) return;
    context_.flush_output();
  }
  if (mode_ == Mode::kOnSnapshot && !can_rewind() && !has_unsent_results()) {
    prepared_statements.forget_changes();
    portals.forget_changes();
  }
}

size_t TransactionCoordinator::get_retained_state_size() const {
  return prepared_statements.get_undo_log_size() + portals.get_undo_log_size() +
         gaps_.size() * sizeof(ResponseSlot) + unsent_results_.size() * sizeof(ReplaceableResult) +
         (is_output_over_budget_ ? context_.output.capacity() : 0);
}

void TransactionCoordinator::check_shared_timeout() {
  if (!step_start_time_ || !transaction.state.has_write || has_separate_timeouts_) return;
  const Duration timeout = context_.variables.get_values().statement_timeout;
  if (!is_deferring() || gaps_.empty() || timeout != gaps_.front().statement_timeout ||
      deferral_duration_ + (TimePoint::clock::now() - *step_start_time_) < timeout)
    return;
  const bool is_explicit = transaction.state.block == TransactionBlock::kExplicit;
  has_separate_timeouts_ = is_explicit && !context_.client.has_pipelined_commit();
  if (has_separate_timeouts_) return;
  fail_round({sqlstate::kQueryCanceled, SessionContext::kTimeoutReason},
             is_explicit ? TransactionBlock::kFailed : TransactionBlock::kIdle);
}

void TransactionCoordinator::defer_statement(LoggedStatement statement) {
  ProgramBuilder& program = transaction.program;
  const bool has_result = statement.action == StatementAction::kReport;
  statement.reserves_rows = has_result && lock_owner_.should_reserve_rows(*statement.statement);
  statement.time_offset = transaction.state.start_time - group_.get_start_time(transaction.state.start_time);
  statement.transaction_index = group_.get_postponed_count();
  has_deferred_schema_change_ |= statement.statement->kind >= sql::StatementKind::kCreateTable;
  // A rewind could not restore a replaced statement of an earlier round.
  if (has_deferred_statement_) program.remove_last_description(statement);
  const size_t index = program.add_statement(std::move(statement));
  has_deferred_statement_ = true;
  if (!has_result) return;
  gaps_.push_back(make_gap(index, context_.output.size(), program.get_statement(index).row_limit));
  has_mixed_timeouts_ |= gaps_.back().statement_timeout != gaps_.front().statement_timeout;
}

ResponseSlot TransactionCoordinator::make_gap(size_t statement_index, size_t output_offset,
                                              uint64_t row_limit) const {
  return {step_position_,
          statement_index,
          output_offset,
          prepared_statements.get_change_count(),
          portals.get_change_count(),
          context_.variables.get_values().statement_timeout,
          context_.variables.get_values().lock_timeout,
          transaction.state.block,
          transaction.state.savepoint != nullptr,
          !context_.are_notices_enabled(),
          row_limit};
}

bool TransactionCoordinator::stop_deferring() {
  if (context_.has_discarded_rows) {
    restart_command_batch(Mode::kOnSnapshot);
    context_.stop_holding_output();
    return false;
  }
  if (!is_deferring()) return true;
  if (has_postponed_commits()) {
    group_.exclude_current_transaction();
    restart_command_batch(Mode::kDeferring);
    return false;
  }
  if (has_deferred_statement_) {
    restart_command_batch(Mode::kOnSnapshot);
    return false;
  }
  mode_ = Mode::kOnSnapshot;
  return true;
}

bool TransactionCoordinator::stop_deferring_and_hold_output() {
  if (!is_deferring()) return true;
  if (is_whole_transaction() && !has_postponed_commits() && transaction.may_commit_writes())
    context_.hold_output(true);
  return stop_deferring();
}

void TransactionCoordinator::repeat_failed_round(const sql::SqlError& error) {
  TransactionSnapshot::SavedSnapshot snapshot = transaction.snapshot.save_snapshot();
  if (!stop_deferring() && is_data_dependent(error))
    transaction.snapshot.restore_snapshot(std::move(snapshot));
}

bool TransactionCoordinator::release_input() {
  if (!stop_deferring()) return false;
  end_round();
  return true;
}

void TransactionCoordinator::reset_deferral() {
  has_deferred_statement_ = has_deferred_schema_change_ = has_mixed_timeouts_ = has_separate_timeouts_ =
      false;
  result_mode_ = ResultMode::kMessages;
  has_divided_results_ = false;
  step_start_time_.reset();
  deferral_duration_ = {};
}

void TransactionCoordinator::restart_command_batch(Mode next_mode) {
  REDOGUARD_CHECK(can_rewind() && !has_postponed_commits());
  // A step on the snapshot changes the pages, log entries and portals of earlier rounds, which nothing
  // restores.
  if (is_committed_ || (!is_deferring() && !is_whole_transaction()))
    terminate_session(sqlstate::kInternalError, "a rewind would repeat statements that have run");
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
  context_.delivered_signals.restart_command_batch();
  context_.sequences.return_values(0);
  context_.output.resize(rewind_point_->output_size);
  context_.has_discarded_rows = false;
  context_.completed_output_size = context_.output.size();
  gaps_.clear();
  forget_unsent_results();
  reset_deferral();
  ++deferral_id_;
  mode_ = next_mode;
  is_rewind_pending_ = true;
}

void TransactionCoordinator::repeat_on_snapshot() {
  restart_command_batch(Mode::kOnSnapshot);
  context_.hold_output(is_whole_transaction());
}

bool TransactionCoordinator::should_postpone_commit() {
  // The next transaction is planned without the changes of the group.
  return is_deferring() && rewind_point_->state.block == TransactionBlock::kIdle &&
         !has_deferred_schema_change_ && retry_count_ == 0 && result_mode_ == ResultMode::kMessages &&
         group_.can_grow() && transaction.program.get_size() < TransactionGroup::kMaxProgramSize &&
         context_.client.has_pipelined_request(group_.expects_request());
}

void TransactionCoordinator::commit_variables() {
  for (const auto& entry : held_cursors) {
    HeldRows& held = *entry.second->held_rows;
    if (held.transaction_start_time == transaction.state.monotonic_start_time)
      held.commit_time_zone_name = context_.variables.get_values().time_zone.name;
  }
  context_.variables.commit_changes();
}

void TransactionCoordinator::postpone_commit() {
  group_.postpone_commit(transaction.state.start_time, transaction.state.monotonic_start_time, gaps_.size());
  commit_variables();
  portals.clear_entries();
  transaction.state = {};
  transaction.snapshot.release_snapshot();
}

CommitResult TransactionCoordinator::submit_commit() {
  const WallTime start_time = group_.get_start_time(transaction.state.start_time);
  // The statements that run again have each had their own timeout.
  const bool repeats_statements = transaction.program.get_statement_count() > gaps_.size();
  const Duration timeout = !gaps_.empty()         ? gaps_.back().statement_timeout
                           : has_unsent_results() ? unsent_results_.back().gap.statement_timeout
                                                  : context_.variables.get_values().statement_timeout;
  context_.start_timer(
      timeout,
      repeats_statements
          ? TimePoint::clock::now() - group_.get_start_time(transaction.state.monotonic_start_time)
          : -deferral_duration_,
      has_postponed_commits() ? TimePoint::clock::now() + TransactionGroup::kMaxExecutionDelay : kNoDeadline);
  if (has_deferred_schema_change_ && transaction.state.block == TransactionBlock::kImplicit &&
      can_change_online(transaction.program))
    return run_online_schema_change(context_, submitter_, transaction.program, start_time);
  Duration lock_timeout = get_shorter_timeout(transaction.state.commit_lock_timeout,
                                              context_.variables.get_values().lock_timeout);
  if (transaction.state.has_locking_statement)
    lock_timeout = get_shorter_timeout(lock_timeout, get_deferred_lock_timeout());
  const bool enables_calls =
      is_deferring() && result_mode_ == ResultMode::kMessages && !transaction.state.is_read_only;
  const auto submit_program = [&] {
    return submitter_.submit_commit(transaction.program, start_time, lock_timeout, result_mode_,
                                    enables_calls);
  };
  // A failed commit ends the row locks that earlier round trips have taken.
  if (!is_deferring() || transaction.state.block != TransactionBlock::kImplicit) return submit_program();
  return submit_after_pending_changes(context_, lock_timeout, submit_program);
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
  restart_command_batch(Mode::kDeferring);
  return true;
}

bool TransactionCoordinator::commit_without_write() {
  const bool is_point_lookup = is_deferring() && point_lookup_deferral_id_ == deferral_id_;
  if (!(is_point_lookup ? run_point_lookup() : stop_deferring())) return false;
  const TransactionState& state = transaction.state;
  if (state.block == TransactionBlock::kExplicit && !state.is_on_standby &&
      (state.needs_replay || transaction.snapshot.is_pinned())) {
    std::optional<sql::SqlError> error =
        capture_statement_error([&] { transaction.snapshot.confirm_lease(); });
    if (error) fail_round(std::move(*error), TransactionBlock::kIdle);
  }
  if (lock_owner_.has_locks()) {
    bool had_locks = false;
    std::optional<sql::SqlError> error =
        capture_statement_error([&] { had_locks = submitter_.confirm_locks(ProgramKind::kCommit); });
    if (error) fail_round(std::move(*error), TransactionBlock::kIdle);
    if (!had_locks) return handle_lock_loss();
  }
  commit_variables();
  end_transaction(TransactionBlock::kIdle);
  return true;
}

bool TransactionCoordinator::commit_transaction() {
  if (!transaction.state.has_write && !has_deferred_locking_statement()) return commit_without_write();
  if (context_.has_discarded_rows) return commit_with_discarded_rows();
  // A DROP TABLE is admitted on a full disk only in a program of its own.
  if (has_postponed_commits() && (has_deferred_schema_change_ || has_mixed_timeouts_))
    return stop_deferring();
  // A program has one timeout.
  if (has_mixed_timeouts_) {
    repeat_on_snapshot();
    return false;
  }
  if (should_postpone_commit()) {
    postpone_commit();
    return true;
  }
  CommitCounters& counters = context_.environment.counters;
  context_.activity.begin_commit();
  const CommitResult result = submit_commit();
  is_committed_ = has_status(result, ProgramStatus::kCompleted);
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
      fail_round(make_cancellation_error(result.output), TransactionBlock::kIdle);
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
  if (header.status == ProgramStatus::kLockLost) return handle_lock_loss();
  if (header.status == ProgramStatus::kOutputTooLarge) return handle_large_output();
  if (std::exchange(has_divided_results_, false)) {
    if (header.status == ProgramStatus::kCompleted)
      return handle_program_output(divide_results(gaps_, program_output, result_mode_));
    // Only a snapshot shows which fetch gets the error.
    if (header.status != ProgramStatus::kAborted) return handle_conflict(ProgramStatus::kConflict, {});
  }
  std::optional<Scn> read_scn;
  if (result_mode_ == ResultMode::kDigests) decoder.read_value(read_scn.emplace());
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
    insert_results(header.result_count, decoder, read_scn);
    counters.commit_count += group_.get_postponed_count() + 1;
    group_.finish_group(true);
    commit_variables();
    end_transaction(TransactionBlock::kIdle);
    return true;
  }
  // Inside a savepoint the client may continue with ROLLBACK TO, which needs the earlier statements on the
  // snapshot. Only there are privileges checked before a statement takes sequence values.
  if (has_failed && !gaps_[header.result_count].has_savepoint &&
      !(is_deferring() && is_refused_after_nextval(transaction.program, gaps_[header.result_count],
                                                   header.result_count, decoder))) {
    group_.finish_group(false);
    // As if the steps after the failed statement had been skipped.
    const ResponseSlot gap = gaps_[header.result_count];
    context_.output.resize(gap.output_offset);
    insert_results(header.result_count, decoder, read_scn);
    prepared_statements.undo_changes(gap.prepared_change_count);
    portals.undo_changes(gap.portal_change_count);
    transaction.state.savepoint.reset();
    roll_back_transaction(gap.block == TransactionBlock::kExplicit ? TransactionBlock::kFailed
                                                                   : TransactionBlock::kIdle);
    throw read_failure(decoder);
  }
  StatementConflict conflict{.statement_index = std::numeric_limits<uint32_t>::max()};
  if (!has_failed) decoder.read_value(conflict);
  return handle_conflict(has_failed ? ProgramStatus::kNeedsSession : header.status, conflict);
}

bool TransactionCoordinator::handle_conflict(ProgramStatus status, const StatementConflict& conflict) {
  CommitCounters& counters = context_.environment.counters;
  context_.set_retry_deadline();
  transaction.program.restore_parameters();
  if (status == ProgramStatus::kNeedsSession) {
    if (is_deferring()) {
      repeat_on_snapshot();
      return false;
    }
    if (has_deferred_statement_) return commit_copy_from_snapshot();
    const std::shared_ptr<const sql::Statement> statement = find_conflicting_statement(conflict);
    if (transaction.state.block == TransactionBlock::kImplicit && statement &&
        statement->kind == sql::StatementKind::kCopyFrom) {
      fail_round(explain_copy_conflict(*statement), TransactionBlock::kIdle);
    }
  } else if (conflict.missing_time_zone) {
    // A new check or default, or a changed row, names a zone that the statement has not needed before.
    if (++added_time_zone_count_ <= kMaxAddedTimeZoneCount &&
        transaction.program.add_time_zone(*conflict.missing_time_zone))
      return commit_transaction();
  } else if (has_unsent_results() &&
             std::ranges::any_of(unsent_results_, [&](const ReplaceableResult& result) {
               return result.gap.statement_index <= conflict.statement_index;
             })) {
    if (!transaction.snapshot.is_scn_revealed()) return replace_unsent_results(ResultMode::kMessages);
    if (can_replace_all_results()) return replace_unsent_results(ResultMode::kMessagesAtReadScn);
  }
  record_conflict(conflict);
  if (retry_transaction()) return false;
  fail_commit(counters.serialization_failure_count, make_serialization_failure());
}

bool TransactionCoordinator::handle_lock_loss() {
  lock_owner_.record_conflict(transaction.state.start_time, transaction.state.monotonic_start_time, nullptr,
                              {});
  lock_owner_.release_locks();
  if (retry_transaction()) return false;
  fail_commit(context_.environment.counters.serialization_failure_count, make_lock_loss_error());
}

bool TransactionCoordinator::retry_transaction() {
  if (!is_whole_transaction() || ++retry_count_ > kMaxRetryCount) return false;
  context_.set_retry_deadline();
  // Other locks stay, so that their rows cannot change again.
  if (lock_owner_.has_lost_locks()) lock_owner_.release_locks();
  restart_command_batch(Mode::kDeferring);
  return true;
}

// The data is already converted to the previous column types, and the client sends it only once.
sql::SqlError TransactionCoordinator::explain_copy_conflict(const sql::Statement& statement) {
  portals.visit_entries([](Portal& portal) { portal.suspended_execution.reset(); });
  transaction.snapshot.release_snapshot();
  std::optional<sql::SqlError> error = capture_statement_error([&] {
    std::ignore = context_.environment.plans.get_plan(statement.text, {}, transaction.snapshot.get_run());
  });
  if (auto read_error = capture_statement_error([&] { transaction.snapshot.confirm_reads(); }))
    return std::move(*read_error);
  if (error) return std::move(*error);
  return {sqlstate::kObjectNotInPrerequisiteState, "the definition of the table changed during COPY",
          "No row was stored. The COPY can be sent again."};
}

// A COPY is the only statement that is deferred on a snapshot. It cannot be rewound, because the client sends
// its data once.
bool TransactionCoordinator::commit_copy_from_snapshot() {
  const size_t index = gaps_.back().statement_index;
  gaps_.clear();
  has_deferred_statement_ = false;
  {
    SnapshotExecution execution(context_, transaction, transaction.program.get_statement(index));
    execution.execute_received_copy(index);
    record_unsent_result(execution);
  }
  return commit_transaction();
}

void TransactionCoordinator::fail_commit(std::atomic<uint64_t>& counter, sql::SqlError error) {
  counter += group_.get_postponed_count() + 1;
  fail_round(std::move(error), TransactionBlock::kIdle);
}

// To the protocol, the Parse and Close messages after an error were skipped. But PostgreSQL would have run
// them before a failed commit, and psycopg relies on that. So the result suits both assumptions.
void TransactionCoordinator::withdraw_prepared_statements(size_t kept_change_count) {
  const auto changed_entries = prepared_statements.list_changed_entries(kept_change_count);
  prepared_statements.undo_changes(kept_change_count);
  for (const auto& [name, prepared] : changed_entries) {
    if (name.empty()) {
      prepared_statements.remove_unnamed_entry();
    } else if (const auto& restored = prepared_statements.find_entry(name)) {
      restored->is_replaceable = true;
      // The two assumptions give the name different statements, so neither may run.
      if (prepared && prepared->statement != restored->statement)
        prepared_statements.set_entry(name, nullptr);
    } else if (prepared && prepared_statements.get_named_count() < kMaxPreparedStatementCount) {
      prepared->is_replaceable = true;
      prepared->needs_planning = prepared->plan != nullptr;
      prepared_statements.set_entry(name, prepared);
    }
  }
}

void TransactionCoordinator::fail_round(sql::SqlError error, TransactionBlock next_block) {
  if (has_deferred_statement_ && is_deferring()) {
    // The deferred statements have no results, so the error answers the first step of the round.
    withdraw_prepared_statements(0);
    context_.completed_output_size = rewind_point_->output_size;
  } else if (!gaps_.empty()) {
    withdraw_prepared_statements(gaps_.front().prepared_change_count);
  }
  context_.output.resize(context_.completed_output_size);
  if (has_postponed_commits()) context_.variables = rewind_point_->variables;
  for (size_t count = group_.get_postponed_count(); count > 0; --count) {
    append_report(Severity::kError, error, context_.output);
    append_message(BackendMessage::kReadyForQuery, "I", context_.output);
  }
  group_.finish_group(false);
  transaction.state.savepoint.reset();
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
  std::erase_if(held_cursors, [this](const auto& entry) {
    return entry.second->held_rows->transaction_start_time == transaction.state.monotonic_start_time;
  });
  end_transaction(next_block);
}

void TransactionCoordinator::roll_back_to_savepoint(std::string_view name) {
  REDOGUARD_CHECK(!is_deferring());
  const SavepointPointer savepoint = transaction.get_savepoint(name);
  portals.remove_entries_if(
      [&](const Portal& portal) { return portal.last_savepoint_number >= savepoint->number; });
  std::erase_if(held_cursors, [&](const auto& entry) {
    return entry.second->held_rows->transaction_start_time == transaction.state.monotonic_start_time &&
           entry.second->last_savepoint_number >= savepoint->number;
  });
  transaction.roll_back_to_savepoint(savepoint);
  submitter_.release_savepoint_locks(savepoint->number);
  accessed_rows_.clear();
}

void TransactionCoordinator::end_transaction(TransactionBlock next_block) {
  record_transaction_end(context_, transaction);
  lock_owner_.end_transaction(transaction.state.block == TransactionBlock::kExplicit);
  if (next_block == TransactionBlock::kFailed) {
    // As in PostgreSQL, the portals of a failed block exist until it ends, but cannot run.
    portals.forget_changes();
    portals.visit_entries([](Portal& portal) { portal.suspended_execution.reset(); });
  } else {
    portals.clear_entries();
  }
  transaction.reset_transaction(next_block);
  accessed_rows_.clear();
  end_round();
}

void TransactionCoordinator::end_round() {
  REDOGUARD_CHECK(!has_postponed_commits());
  context_.stop_holding_output();
  mode_ = Mode::kBetweenRounds;
  rewind_point_.reset();
  context_.sequences.end_round();
  transaction.program.is_after_first_round = transaction.state.block != TransactionBlock::kIdle;
  clear_buffer(gaps_, SessionContext::kMaxRetainedBufferSize);
  reset_deferral();
  forget_unsent_results();
  should_advance_snapshot_ = is_snapshot_outdated_ = is_committed_ = false;
  pending_failure_.reset();
  retry_count_ = added_time_zone_count_ = 0;
  context_.reset_retry_deadline();
  context_.delivered_signals.end_round();
  prepared_statements.forget_changes();
  portals.forget_changes();
  transaction.snapshot.release_unpinned_snapshot();
  context_.completed_output_size = context_.output.size();
}

void TransactionCoordinator::prefetch_round_state() const {
  constexpr size_t kTypicalStatementCount = 8;
  constexpr size_t kTypicalOutputSize = 256;
  portals.prefetch_undo_log();
  prefetch_shared_object(&context_.variables.get_values());
  prefetch_buffer(gaps_, kTypicalStatementCount * sizeof(ResponseSlot));
  prefetch_buffer(context_.output, kTypicalOutputSize);
  transaction.program.prefetch_statements();
}

void TransactionCoordinator::discard_unconfirmed_output() {
  // A GapStream has sent the output up to the rewind point and beyond.
  if (is_output_incomplete() && !can_rewind()) return context_.output.clear();
  context_.output.resize(is_output_incomplete() ? rewind_point_->output_size
                                                : context_.completed_output_size);
}

}  // namespace redoguard
