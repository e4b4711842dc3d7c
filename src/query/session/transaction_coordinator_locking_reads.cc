// The methods of TransactionCoordinator that run statements on the current pages without a commit, and that
// return from there to a snapshot.

#include <algorithm>

#include "common/base/check.h"
#include "query/program/program_runner.h"
#include "query/session/cached_lookup.h"
#include "query/session/snapshot_row_locks.h"
#include "query/session/transaction_coordinator.h"
#include "query/sql/table/table.h"

namespace redoguard {
namespace {

// Each locking read repeats the earlier statements on the writer's thread, and must be small enough to be
// forwarded.
constexpr size_t kMaxLockingReadStatementCount = 64;
constexpr size_t kMaxLockingReadSize = 128 * kKibibyte;

bool can_run_on_writer(const LoggedStatement& logged) {
  // A suspended portal and the answers of session functions belong to a snapshot. Planning must not need the
  // transaction's own changes.
  return logged.statement->kind < sql::StatementKind::kCopyFrom && logged.statement_inputs.empty() &&
         (logged.action != StatementAction::kReport || logged.row_limit == 0);
}

// A decoder at the first result of `output`; nullopt unless it is completed with exactly `expected_count`
// results.
std::optional<Decoder> open_results(const std::optional<Bytes>& output, size_t expected_count) {
  if (!output) return std::nullopt;
  Decoder decoder(*output);
  OutputHeader header;
  decoder.read_value(header);
  return header.status == ProgramStatus::kCompleted && header.result_count == expected_count
             ? std::optional(decoder)
             : std::nullopt;
}

}  // namespace

bool TransactionCoordinator::needs_locking_read(const sql::Statement& statement) const {
  const TransactionState& state = transaction.state;
  if (state.block != TransactionBlock::kExplicit || state.is_read_only) return false;
  return state.needs_replay || statement.locks_rows || lock_owner_.should_reserve_rows(statement) ||
         std::ranges::any_of(gaps_, [this](const ResponseSlot& gap) { return may_wait_for_rows(gap); });
}

bool TransactionCoordinator::may_wait_for_rows(const ResponseSlot& gap) const {
  const LoggedStatement& logged = transaction.program.get_statements()[gap.statement_index];
  return logged.reserves_rows || logged.statement->locks_rows;
}

bool TransactionCoordinator::has_deferred_locking_statement() const {
  return is_deferring() && transaction.state.has_locking_statement &&
         std::ranges::any_of(gaps_, [this](const ResponseSlot& gap) {
           return transaction.program.get_statements()[gap.statement_index].statement->locks_rows;
         });
}

Duration TransactionCoordinator::get_deferred_lock_timeout() const {
  Duration timeout{};
  for (const ResponseSlot& gap : gaps_) {
    if (may_wait_for_rows(gap)) timeout = get_shorter_timeout(timeout, gap.lock_timeout);
  }
  return timeout;
}

bool TransactionCoordinator::has_snapshot_portal() {
  bool needs_snapshot = false;
  portals.visit_entries([&](Portal& portal) { needs_snapshot |= portal.needs_snapshot(); });
  return needs_snapshot;
}

bool TransactionCoordinator::can_run_locking_read() {
  const std::span<const LoggedStatement> statements = transaction.program.get_statements();
  if (!is_deferring() || gaps_.empty() || has_postponed_commits() ||
      !needs_locking_read(*statements[gaps_.back().statement_index].statement) ||
      statements.size() > kMaxLockingReadStatementCount ||
      transaction.program.get_size() > kMaxLockingReadSize) {
    return false;
  }
  const Duration lock_timeout = get_deferred_lock_timeout();
  const auto has_other_timeout = [&](const ResponseSlot& gap) {
    return may_wait_for_rows(gap) && gap.lock_timeout != lock_timeout;
  };
  return !has_snapshot_portal() && std::ranges::none_of(gaps_, has_other_timeout) &&
         std::ranges::all_of(statements, can_run_on_writer);
}

bool TransactionCoordinator::has_only_plain_reads() const {
  return !transaction.state.has_write && !transaction.state.needs_replay &&
         !transaction.state.has_locking_statement;
}

bool TransactionCoordinator::run_locking_read() {
  if (!can_run_locking_read()) return stop_deferring();
  // The work of a locking read is bounded, so its time is that of the statement that waits for rows.
  const auto waiting_gap = std::find_if(gaps_.begin(), gaps_.end() - 1,
                                        [this](const ResponseSlot& gap) { return may_wait_for_rows(gap); });
  context_.start_timer(waiting_gap->statement_timeout);
  if (!has_mixed_timeouts_) context_.set_retry_deadline();
  std::optional<Bytes> output;
  if (transaction.state.needs_replay) {
    output = run_on_accessed_rows(std::move(accessed_rows_), transaction.program,
                                  rewind_point_->program_position.statement_count,
                                  transaction.state.start_time, context_.environment.statement_cache);
  }
  std::optional<sql::SqlError> error = capture_statement_error([&] {
    if (output) return transaction.snapshot.confirm_lease();
    output = submitter_.submit_locking_read(transaction.program, transaction.state.start_time,
                                            get_deferred_lock_timeout());
  });
  const bool is_lock_timeout = error && error->code == sqlstate::kLockNotAvailable;
  // A later statement with another timeout may have used the time. On the snapshot each has its own timer.
  if (error && !is_lock_timeout && waiting_gap->statement_timeout != gaps_.back().statement_timeout)
    return stop_deferring();
  // Only the snapshot shows which statement waits, and so which savepoint is still usable.
  if (is_lock_timeout && std::any_of(waiting_gap + 1, gaps_.end(), [this](const ResponseSlot& gap) {
        return gap.has_savepoint && may_wait_for_rows(gap);
      }))
    return stop_deferring();
  if (error && waiting_gap->has_savepoint) {
    postpone_failure(waiting_gap->step_position, std::move(*error));
    return stop_deferring();
  }
  if (error) fail_round(std::move(*error), TransactionBlock::kFailed);
  // On the snapshot, an error or a conflict is reported at the statement that causes it.
  is_snapshot_outdated_ = output && output->starts_with(static_cast<char>(ProgramStatus::kConflict));
  std::optional<Decoder> results = open_results(output, gaps_.size());
  if (!results) return stop_deferring();
  if (has_only_plain_reads()) {
    // The rows are reserved for a retry, but only a snapshot is sure to outlast the reservations.
    should_advance_snapshot_ = transaction.snapshot.is_pinned();
    return stop_deferring();
  }
  fill_gaps(gaps_, *results, true, transaction.program, context_);
  results->read_value(accessed_rows_);
  portals.visit_entries([this](Portal& portal) { portal.is_finished |= portal.deferral_id == deferral_id_; });
  transaction.state.needs_replay = true;
  transaction.snapshot.release_snapshot();
  end_round();
  return true;
}

std::optional<StatementConflict> TransactionCoordinator::replay_statements(ResultStream* stream,
                                                                           bool checks_deferred_keys) {
  transaction.snapshot.discard_changes();
  const SharedBytes encoded_program =
      transaction.program.build_program(transaction.state.start_time, context_.environment.settings.origin,
                                        {}, [this] { context_.yield_to_other_sessions(); });
  transaction.program.restore_parameters();
  const std::optional<DecodedProgram> program = decode_program(encoded_program.get_span());
  REDOGUARD_CHECK(program.has_value());
  transaction.snapshot.pin_snapshot();
  const RunContext& run = transaction.snapshot.get_run();
  const RowLockTable empty_lock_table;
  RecordingPageAccess recorder(run, empty_lock_table, program->header.lock_request);
  StatementRegistry registry(context_.environment.plans);
  ProgramRunner::Outcome outcome = ProgramRunner(registry).run_statements(
      *program, run, recorder,
      {.stream = stream,
       .checks_deferred_keys = checks_deferred_keys,
       .final_constraint_modes = checks_deferred_keys ? *transaction.state.constraint_modes : ByteSpan()});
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

void TransactionCoordinator::prepare_snapshot(bool checks_deferred_keys) {
  if (std::exchange(should_advance_snapshot_, false)) advance_snapshot();
  if (!transaction.state.needs_replay) return;
  const std::optional<StatementConflict> conflict = replay_statements(nullptr, checks_deferred_keys);
  if (!conflict) {
    transaction.state.needs_replay = false;
    transaction.replayed_statement_count = transaction.program.get_statement_count();
    return;
  }
  record_conflict(*conflict);
  if (!is_whole_transaction()) ++context_.environment.counters.serialization_failure_count;
  throw make_serialization_failure();
}

void TransactionCoordinator::replace_snapshot() {
  transaction.snapshot.release_snapshot();
  transaction.state.needs_replay = true;
  prepare_snapshot();
}

void TransactionCoordinator::replan_statement(LoggedStatement& statement) {
  sql::PlanPointer plan;
  std::optional<sql::SqlError> error = capture_statement_error([&] {
    plan = context_.environment.plans.get_plan(
        statement.statement->text, get_types(statement.parameter_types), transaction.snapshot.get_run());
  });
  if (error && !is_data_dependent(*error)) throw std::move(*error);
  if (error || encode_plan_signature(*plan) != encode_plan_signature(*statement.plan))
    fail_statement(make_serialization_failure());
  statement.plan = std::move(plan);
}

bool TransactionCoordinator::wait_for_unique_key(LoggedStatement& statement, const sql::Table& table,
                                                 const LockRowsArguments::Row& key) {
  if (!can_replace_snapshot() ||
      !submitter_.wait_for_rows({table.name, table.tree, LockRowsArguments::kReleasedAtOnce, {key}},
                                transaction.state.start_time))
    return false;
  confirm_row_locks();
  replace_snapshot();
  const sql::PlanPointer old_plan = statement.plan;
  if (sql::is_plan_valid(*old_plan, transaction.snapshot.get_run())) return true;
  replan_statement(statement);
  // The running statement has prepared its locks, its random source and its log entry for these.
  const auto get_properties = [](const sql::Plan& plan) {
    return std::tuple(plan.kind, plan.definition_stamp, plan.random_call_count, plan.uses_session_functions,
                      plan.calls_stored_function, plan.may_lock_in_routine, plan.may_cascade);
  };
  if (get_properties(*statement.plan) != get_properties(*old_plan))
    fail_statement(make_serialization_failure());
  return true;
}

void TransactionCoordinator::lock_rows(LoggedStatement& statement) {
  // The commit that follows such a write waits for the locks.
  if (!statement.plan->reads_table || (statement.statement->is_write && transaction.state.is_ending)) return;
  // On a snapshot that cannot be replaced, locking a changed row gives 40001, whereas the commit can repeat
  // the write. So a trigger's RETURNING and the triggers of referential actions then wait for the commit.
  const auto may_lock_in_routine = [&] {
    return statement.statement->is_write && statement.statement->kind <= sql::StatementKind::kCopyFrom &&
           (statement.plan->may_lock_in_routine || (statement.plan->may_cascade && can_replace_snapshot() &&
                                                    context_.environment.plans.may_fire_trigger_by_action(
                                                        *statement.plan, transaction.snapshot.get_run())));
  };
  if (!statement.statement->locks_rows && !may_lock_in_routine()) return;
  if (statement.plan->random_call_count > 0) transaction.program.assign_random_seed(statement);
  const bool is_snapshot_replaceable = can_replace_snapshot();
  bool may_advance_snapshot = is_snapshot_replaceable;
  while (true) {
    // A transaction that cannot commit must fail before its client acts on the locked rows.
    const SnapshotLockOutcome outcome =
        std::exchange(is_snapshot_outdated_, false)
            ? SnapshotLockOutcome::kOutdated
            : lock_snapshot_rows(context_, transaction, submitter_, statement, is_snapshot_replaceable);
    if (outcome == SnapshotLockOutcome::kLocked) return;
    if (outcome == SnapshotLockOutcome::kLockedAfterSnapshot && !std::exchange(may_advance_snapshot, false))
      return;
    if (outcome == SnapshotLockOutcome::kLockLost) fail_statement(make_lock_loss_error());
    if (!is_snapshot_replaceable) fail_statement(make_serialization_failure());
    replace_snapshot();
    replan_statement(statement);
  }
}

void TransactionCoordinator::confirm_row_locks() {
  if (lock_owner_.has_lost_locks() ||
      (lock_owner_.needs_confirmation() && !submitter_.confirm_locks(ProgramKind::kRenewLocks)))
    fail_statement(make_lock_loss_error());
}

void TransactionCoordinator::fail_statement(sql::SqlError error) {
  lock_owner_.record_conflict(transaction.state.start_time, transaction.state.monotonic_start_time, nullptr,
                              {});
  // Otherwise the round is rewound, and the client does not get this error.
  if (!is_whole_transaction() && !has_deferred_statement_)
    ++context_.environment.counters.serialization_failure_count;
  throw std::move(error);
}

std::shared_ptr<const sql::Statement> TransactionCoordinator::find_conflicting_statement(
    const StatementConflict& conflict) const {
  const std::span<const LoggedStatement> statements = transaction.program.get_statements();
  return conflict.statement_index < statements.size() ? statements[conflict.statement_index].statement
                                                      : nullptr;
}

void TransactionCoordinator::record_conflict(const StatementConflict& conflict) {
  lock_owner_.record_conflict(transaction.state.start_time, transaction.state.monotonic_start_time,
                              find_conflicting_statement(conflict), conflict.leaves);
}

bool TransactionCoordinator::choose_point_lookup(const sql::Statement& statement, const sql::Plan& plan) {
  // The writer would refuse a read whose planning exceeds the work of a short run.
  constexpr size_t kMaxPlanSize = 64 * kKibibyte;
  if (!is_deferring() || has_postponed_commits() || transaction.state.block != TransactionBlock::kImplicit ||
      transaction.state.has_statement || statement.locks_rows || plan.uses_session_functions ||
      plan.kind != sql::StatementKind::kSelect || !plan.reads_table || sql::is_range_scan(plan) ||
      plan.memory_size > kMaxPlanSize) {
    return false;
  }
  point_lookup_deferral_id_ = deferral_id_;
  is_key_lookup_ = sql::is_key_lookup(plan);
  return true;
}

bool TransactionCoordinator::run_point_lookup() {
  context_.set_retry_deadline();
  std::optional<Bytes> output;
  std::optional<sql::SqlError> error = capture_statement_error([&] {
    const auto can_use_writer = [this] {
      return is_key_lookup_ && !context_.is_on_standby &&
             context_.environment.engine.is_commit_point_behind();
    };
    // Any other statement is the description of another one, which only a program compares.
    if (transaction.program.get_statement_count() == 1 && gaps_.size() == 1 && gaps_.front().row_limit == 0)
      output =
          run_cached_lookup(context_, transaction.program, transaction.state.start_time, can_use_writer());
    if (!output && can_use_writer())
      output = submitter_.submit_point_lookup(transaction.program, transaction.state.start_time);
  });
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

void TransactionCoordinator::begin_statement(const sql::Statement& statement) {
  if (pending_failure_ && pending_failure_->step_position == step_position_)
    throw sql::SqlError(pending_failure_->error);
  const TransactionState& state = transaction.state;
  const bool is_explicit = state.block == TransactionBlock::kExplicit;
  check_shared_timeout();
  confirm_row_locks();
  lock_owner_.record_statement(statement, !state.has_statement);
  if (!(is_explicit || retry_count_ > 0) || state.is_read_only || state.has_statement ||
      has_postponed_commits()) {
    return;
  }
  std::optional<sql::SqlError> error = capture_statement_error([&] {
    if (submitter_.reserve_for_retry(state.start_time)) transaction.snapshot.release_unpinned_snapshot();
  });
  if (error && state.savepoint) {
    postpone_failure(step_position_, *error);
    throw std::move(*error);
  }
  if (error) fail_round(std::move(*error), is_explicit ? TransactionBlock::kFailed : TransactionBlock::kIdle);
}

}  // namespace redoguard
