#include "query/session/online_schema_change.h"

#include <algorithm>

#include "query/program/service_program.h"
#include "query/session/errors.h"
#include "query/session/index_loader.h"
#include "query/sql/catalog/catalog.h"

namespace redoguard {
namespace {

// Far below CollectorSettings::pending_change_timeout.
constexpr Duration kKeepaliveInterval = 2s;
// The next attempt is one large transaction, for which a TRUNCATE must wait.
constexpr uint32_t kMaxOnlineAttemptCount = 3;

bool is_blocked_by_other_change(const CommitResult& result) {
  return has_status(result, ProgramStatus::kStatementFailed) &&
         decode_service_output<StatementFailure>(result.output).source.routine == sql::kPendingChangeRoutine;
}

void wait_before_retry(const SessionContext& context) {
  Fiber::get_current().wait_for_wake(
      std::min(TimePoint::clock::now() + kChangeStepRetryInterval, context.get_deadline()));
}

// 0 unless the statement has left a pending change.
uint64_t get_change_id(const CommitResult& result) {
  if (!has_status(result, ProgramStatus::kCompleted)) return 0;
  Decoder decoder(result.output);
  OutputHeader header;
  decoder.read_value(header);
  return read_statement_result(decoder).row_count;
}

CommitResult submit_abort(Engine& engine, uint64_t change_id) {
  return await_callback<CommitResult>(
      [&](auto callback) {
        engine.submit_commit(build_change_step_request({change_id, sql::ChangeAction::kAbort}),
                             std::move(callback));
      },
      [] { return kNoDeadline; });
}

// Repeats the abort until commits resume, without delaying the session. If this instance or its role is
// lost, the collector aborts the change instead.
void start_background_abort(const SessionContext& context, uint64_t change_id) {
  Fiber::get_current().get_scheduler().post_fiber(
      [&engine = context.environment.engine, generation = context.identity.access.generation, change_id] {
        while (engine.get_access().generation == generation &&
               is_retryable_change_step(submit_abort(engine, change_id))) {
          const TimePoint retry_time = TimePoint::clock::now() + kChangeStepRetryInterval;
          while (TimePoint::clock::now() < retry_time) Fiber::get_current().wait_for_wake(retry_time);
        }
      });
}

class OnlineSchemaChange {
 public:
  OnlineSchemaChange(SessionContext& context, ProgramSubmitter& submitter)
      : context_(context), submitter_(submitter) {}

  CommitResult start_change(ProgramBuilder& builder, WallTime transaction_time) {
    const Duration lock_timeout = context_.variables.get_values().lock_timeout;
    return submit_after_pending_changes(context_, lock_timeout, [&] {
      return submitter_.submit_commit(builder, transaction_time, lock_timeout);
    });
  }

  // Returns the result of the step that has completed the change, or why none has; nullopt if another
  // transaction has aborted the change.
  std::optional<CommitResult> complete_change(const ChangeStepArguments& step) {
    CommitResult result;
    std::exception_ptr termination;
    try {
      result = run_steps(step);
    } catch (const SessionTerminated&) {
      termination = std::current_exception();
    }
    if (status_.state == sql::ChangeState::kCompleted) return result;
    // The abort must run although the statement is cancelled or the session ends.
    const CommitResult abort_result = submit_abort(context_.environment.engine, step.change_id);
    if (is_retryable_change_step(abort_result)) start_background_abort(context_, step.change_id);
    if (termination) std::rethrow_exception(termination);
    const bool is_aborted = abort_result.outcome == CommitOutcome::kCommitted && abort_result.scn != Scn{};
    if (may_be_completed_ && !is_aborted)
      return CommitResult{
          CommitOutcome::kUnknown, {}, "the last step of the schema change has an unknown outcome"};
    if (has_status(result, ProgramStatus::kAborted))
      return make_failure(decode_service_output<StatementFailure>(result.output));
    if (status_.state == sql::ChangeState::kPending) return result;
    return std::nullopt;
  }

 private:
  static CommitResult make_failure(const StatementFailure& failure) {
    return {CommitOutcome::kRolledBack,
            {},
            encode_value(OutputHeader{ProgramStatus::kStatementFailed}) + encode_value(failure)};
  }

  CommitResult run_steps(ChangeStepArguments step) {
    IndexLoadResult load =
        load_pending_indexes(context_, step, [&] { return send_keepalive(step.change_id); });
    if (load.failure) return std::move(*load.failure);
    if (load.is_loaded) step.action = sql::ChangeAction::kComplete;
    for (TimePoint progress_time = TimePoint::clock::now();;) {
      context_.check_user();
      if (const char* reason = context_.find_cancellation_reason())
        return {CommitOutcome::kCancelled, {}, reason};
      CommitResult result = submitter_.submit_request(build_change_step_request(step, status_),
                                                      [&] { return send_keepalive(step.change_id); });
      if (has_status(result, ProgramStatus::kCompleted)) {
        status_ = decode_service_output<sql::ChangeStatus>(result.output);
        if (status_.state != sql::ChangeState::kPending) return result;
        progress_time = TimePoint::clock::now();
        continue;
      }
      may_be_completed_ |= result.outcome == CommitOutcome::kUnknown;
      if (!is_retryable_change_step(result) || !context_.refresh_access() ||
          TimePoint::clock::now() - progress_time > kMaxChangeStepRefusalDuration) {
        return result;
      }
      wait_before_retry(context_);
    }
  }

  // Keeps the collector from aborting a change whose step waits or is refused. Returns when the next is due.
  TimePoint send_keepalive(uint64_t change_id) {
    if (const TimePoint now = TimePoint::clock::now(); now >= next_keepalive_time_) {
      next_keepalive_time_ = now + kKeepaliveInterval;
      context_.environment.engine.submit_commit(
          build_change_step_request({change_id, sql::ChangeAction::kClearMark}), [](const CommitResult&) {});
    }
    return next_keepalive_time_;
  }

  SessionContext& context_;
  ProgramSubmitter& submitter_;
  sql::ChangeStatus status_;
  TimePoint next_keepalive_time_ = TimePoint::clock::now() + kKeepaliveInterval;
  bool may_be_completed_ = false;  // By a step whose outcome is unknown.
};

}  // namespace

CommitResult submit_after_pending_changes(const SessionContext& context, Duration lock_timeout,
                                          absl::FunctionRef<CommitResult()> submit_commit) {
  for (std::optional<TimePoint> start_time;;) {
    CommitResult result = submit_commit();
    if (!is_blocked_by_other_change(result)) return result;
    const TimePoint now = TimePoint::clock::now();
    if (!start_time) start_time = now;
    if (lock_timeout != 0s && now - *start_time >= lock_timeout) return result;
    wait_before_retry(context);
  }
}

bool can_change_online(const ProgramBuilder& builder) {
  const std::span<const LoggedStatement> statements = builder.get_statements();
  const auto is_executed = [](const LoggedStatement& logged) {
    return logged.action != StatementAction::kDescribe;
  };
  if (std::ranges::count_if(statements, is_executed) != 1) return false;
  const sql::StatementKind kind = statements.back().statement->kind;
  return statements.back().action == StatementAction::kReport && kind >= sql::StatementKind::kAlterTable &&
         kind <= sql::StatementKind::kDropIndex;
}

CommitResult run_online_schema_change(SessionContext& context, ProgramSubmitter& submitter,
                                      ProgramBuilder& builder, WallTime transaction_time) {
  LoggedStatement& logged = builder.get_statement(builder.get_statement_count() - 1);
  // DROP TABLE and TRUNCATE abort a change. It leaves no trace, so the statement can run again after them.
  for (uint32_t attempt_count = 0;; ++attempt_count) {
    logged.allows_pending_change = attempt_count < kMaxOnlineAttemptCount;
    logged.random_seed = sql::generate_random_seed();
    OnlineSchemaChange change(context, submitter);
    CommitResult start_result = change.start_change(builder, transaction_time);
    if (start_result.outcome == CommitOutcome::kUnknown)
      start_background_abort(context, derive_change_id(logged.random_seed));
    const uint64_t change_id = get_change_id(start_result);
    if (change_id == 0) return start_result;
    std::optional<CommitResult> result = change.complete_change(
        {change_id, sql::ChangeAction::kAdvance, transaction_time, logged.time_zone.name,
         logged.time_zone.checksum, builder.get_user().name, logged.statement->text});
    if (!result) continue;
    if (has_status(*result, ProgramStatus::kCompleted)) result->output = std::move(start_result.output);
    return std::move(*result);
  }
}

}  // namespace redoguard
