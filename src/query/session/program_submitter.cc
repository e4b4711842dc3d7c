#include "query/session/program_submitter.h"

#include <algorithm>

#include "common/base/busy_poller.h"
#include "query/program/accessed_rows.h"
#include "query/program/program_runner.h"
#include "query/program/program_submission.h"
#include "query/program/service_program.h"
#include "query/session/errors.h"
#include "query/session/transaction.h"
#include "query/session/transaction_snapshot.h"

namespace redoguard {
namespace {

// After this wait a program neither takes nor respects reservations.
constexpr Duration kMaxReservationWait = 5s;
// Limits the load of the waiters while the writer answers them early, as it does when it shuts down.
constexpr Duration kMinResubmissionInterval = 10ms;

void wait_before_resubmission(TimePoint submission_time) {
  const TimePoint deadline = submission_time + kMinResubmissionInterval;
  if (TimePoint::clock::now() < deadline) Fiber::get_current().wait_for_wake(deadline);
}

// Runs a lookup on the row that the writer has returned in `program_output`. No snapshot keeps its values, so
// they may have been deleted since. After any failure it returns nullopt, and the lookup must use a snapshot.
std::optional<Bytes> finish_lookup(SessionContext& context, const ProgramBuilder& builder,
                                   WallTime transaction_time, ByteSpan program_output) {
  SnapshotSource& source = context.environment.engine.get_snapshot_source();
  const std::optional<CommitPoint> commit_point = source.get_commit_point();
  if (!commit_point) return std::nullopt;
  SnapshotPageAccess values({}, 0, 0, [&](std::span<const ValueReference> references) {
    return fetch_stored_values(context, references, *commit_point);
  });
  const auto check_for_interrupt = [&] { context.yield_to_other_sessions(); };
  const LookupAccess access{values, check_for_interrupt};
  auto row = decode_service_output<LookupRow>(program_output);
  std::optional<Bytes> output;
  // A statement that waited would keep its workspace, and each lookup would need another one.
  if (!capture_statement_error([&] { values.prefetch_values(row.references); })) {
    output = run_on_accessed_rows(std::move(row.rows), builder, builder.get_statement_count() - 1,
                                  transaction_time, context.environment.statement_cache, &access);
  }
  context.check_for_cancellation();
  return output;
}

// Records the existing rows that the statements of `encoded_program` access by their primary keys.
void record_program_rows(ByteSpan encoded_program, LockOwner& lock_owner) {
  const std::optional<DecodedProgram> program = decode_program(encoded_program);
  if (!program) return;
  const size_t statement_count =
      std::min<size_t>(program->header.statement_count, RecordingPageAccess::kMaxKeyCount);
  std::vector<RowAddress> rows;
  append_row_addresses(*program, program->statements, statement_count, rows);
  for (const RowAddress& row : std::span(rows).first(statement_count)) {
    if (row.tree != TreeId{} && !row.is_insert) lock_owner.record_row(get_row_key(row.tree.stamp, row.key));
  }
}

// For a program without statements. Returns false if the transaction has lost its locks, and throws after any
// other failure.
bool check_lock_result(const CommitResult& result) {
  if (has_status(result, ProgramStatus::kAborted)) {
    auto failure = decode_service_output<StatementFailure>(result.output);
    throw sql::SqlError(failure.code, failure.message, std::move(failure.detail));
  }
  if (has_output(result)) return has_status(result, ProgramStatus::kCompleted);
  if (result.outcome == CommitOutcome::kUnknown || result.output.starts_with(kExecutorFailureReason))
    return false;
  if (result.outcome == CommitOutcome::kCancelled) throw make_cancellation_error(result.output);
  const std::string_view code = result.outcome == CommitOutcome::kNotPrimary ? sqlstate::kReadOnlyTransaction
                                : result.outcome == CommitOutcome::kDamaged  ? sqlstate::kDataCorrupted
                                : result.outcome == CommitOutcome::kTooLarge ? sqlstate::kProgramLimitExceeded
                                                                             : sqlstate::kCannotConnectNow;
  sql::throw_error(code, "row locks are unavailable: {}", result.output);
}

}  // namespace

CommitResult ProgramSubmitter::submit_request(CommitRequest request,
                                              const std::function<TimePoint()>& on_wait) {
  request.cancellation = stop_source_.get_token();
  const char* reason = nullptr;
  context_.activity.is_waiting_for_writer = true;
  auto result = await_callback<CommitResult>(
      [&](auto callback) {
        context_.environment.engine.submit_commit(std::move(request), std::move(callback));
      },
      [&] {
        if (reason != nullptr) return kNoDeadline;
        reason = context_.find_cancellation_reason();
        if (reason == nullptr)
          return std::min(
              {context_.get_deadline(), lock_owner_.renew_locks(), on_wait ? on_wait() : kNoDeadline});
        std::exchange(stop_source_, {}).request_stop();
        return kNoDeadline;
      });
  __builtin_prefetch(result.output.data());
  context_.client.prefetch_response_state();
  context_.activity.end_request(result);
  if (result.outcome == CommitOutcome::kCancelled && reason != nullptr) result.output = reason;
  return result;
}

template <typename BuildRequest, typename NeedsRepetition>
CommitResult ProgramSubmitter::submit_until_granted(LockRequest request, Duration lock_timeout,
                                                    const BuildRequest& build_request,
                                                    const NeedsRepetition& needs_repetition) {
  const TimePoint start_time = TimePoint::clock::now();
  for (TimePoint submission_time = start_time;; submission_time = TimePoint::clock::now()) {
    const Duration wait_duration = submission_time - start_time;
    if (lock_timeout != 0s)
      request.wait_timeout = std::clamp<Duration>(lock_timeout - wait_duration, 0s, kMaxLockWait);
    // A reservation must not cause 55P03, so a last request ignores them.
    request.ignores_reservations = wait_duration > kMaxReservationWait || request.wait_timeout == 0s;
    CommitRequest commit_request;
    if (const std::optional<sql::SqlError> cancellation = capture_statement_error([&] {
          commit_request = build_request(request);
          context_.check_for_cancellation();
        })) {
      return {CommitOutcome::kCancelled, {}, cancellation->what()};
    }
    if (lock_owner_.should_record_rows()) record_program_rows(commit_request.program.get_span(), lock_owner_);
    CommitResult result = submit_request(std::move(commit_request));
    if (needs_repetition(result)) continue;
    if (!has_status(result, ProgramStatus::kQueued)) {
      lock_owner_.record_result(request, result);
      return result;
    }
    lock_owner_.start_renewals();
    request.needs_coordinator = true;
    if (request.wait_timeout == 0s) return {CommitOutcome::kCancelled, {}, Bytes(kLockTimeoutReason)};
    wait_before_resubmission(submission_time);
  }
}

CommitResult ProgramSubmitter::submit_commit(ProgramBuilder& builder, WallTime transaction_time,
                                             Duration lock_timeout, ResultMode result_mode,
                                             bool enables_calls) {
  LockRequest request = lock_owner_.make_request(ProgramKind::kCommit, transaction_time);
  request.result_mode = result_mode;
  ProgramSubmission submission(context_.environment.statement_cache, builder, transaction_time,
                               context_.environment.settings.origin, &context_.sequences);
  if (enables_calls) submission.enable_calls();
  BusyPoller::record_commit_activity();
  const auto build_request = [&](const LockRequest& current_request) {
    return submission.build_request(current_request, [this] { context_.yield_to_other_sessions(); });
  };
  return submit_until_granted(std::move(request), lock_timeout, build_request,
                              std::bind_front(&ProgramSubmission::handle_result, &submission));
}

std::optional<Bytes> ProgramSubmitter::submit_locking_read(ProgramBuilder& builder, WallTime transaction_time,
                                                           Duration lock_timeout) {
  return submit_locking_read(builder, transaction_time, lock_timeout,
                             lock_owner_.make_locking_read_request(transaction_time));
}

std::optional<Bytes> ProgramSubmitter::submit_locking_read(ProgramBuilder& builder, WallTime transaction_time,
                                                           Duration lock_timeout, LockRequest request) {
  ProgramSubmission submission(context_.environment.statement_cache, builder, transaction_time,
                               context_.environment.settings.origin, &context_.sequences);
  const auto build_request = [&](const LockRequest& current_request) {
    CommitRequest commit_request =
        submission.build_request(current_request, [this] { context_.yield_to_other_sessions(); });
    builder.restore_parameters();
    return commit_request;
  };
  CommitResult result = submit_until_granted(std::move(request), lock_timeout, build_request,
                                             std::bind_front(&ProgramSubmission::handle_result, &submission));
  context_.check_user();
  if (result.outcome == CommitOutcome::kCancelled) throw make_cancellation_error(result.output);
  if (!has_output(result)) return std::nullopt;
  if (has_status(result, ProgramStatus::kCompleted)) {
    SavepointRange new_locks;
    Decoder(ByteSpan(result.output).substr(result.output.size() - sizeof(new_locks))).read_value(new_locks);
    lock_owner_.record_locks(new_locks);
  }
  return std::move(result.output);
}

std::optional<Bytes> ProgramSubmitter::submit_point_lookup(ProgramBuilder& builder,
                                                           WallTime transaction_time) {
  ProgramSubmission submission(context_.environment.statement_cache, builder, transaction_time,
                               context_.environment.settings.origin, &context_.sequences);
  CommitResult result;
  do {
    CommitRequest request =
        submission.build_request({.kind = ProgramKind::kLookup, .ignores_reservations = true},
                                 [this] { context_.yield_to_other_sessions(); });
    request.placement.is_point_lookup = true;
    builder.restore_parameters();
    result = submit_request(std::move(request));
    if (result.outcome == CommitOutcome::kCancelled)
      throw sql::SqlError(sqlstate::kQueryCanceled, result.output);
  } while (submission.handle_result(result));
  context_.check_user();
  if (has_status(result, ProgramStatus::kNeedsValues))
    return finish_lookup(context_, builder, transaction_time, result.output);
  if (!has_status(result, ProgramStatus::kCompleted)) return std::nullopt;
  return std::move(result.output);
}

bool ProgramSubmitter::reserve_for_retry(WallTime transaction_time) {
  std::optional<LockRequest> request = lock_owner_.make_reservation_request(transaction_time);
  if (!request) return false;
  ProgramBuilder empty_program(0);
  const Duration timeout = get_shorter_timeout(context_.variables.get_values().lock_timeout,
                                               lock_owner_.get_reservation_timeout());
  return submit_locking_read(empty_program, transaction_time, timeout, std::move(*request)).has_value();
}

CommitResult ProgramSubmitter::submit_lock_request(const LockRequest& request, const Bytes& arguments) {
  return submit_until_granted(
      request, context_.variables.get_values().lock_timeout,
      [&](const LockRequest& current_request) { return build_lock_request(current_request, arguments); },
      [](const CommitResult& /*result*/) { return false; });
}

std::optional<LockRowsResult> ProgramSubmitter::lock_rows(const LockRowsArguments& arguments,
                                                          WallTime transaction_time) {
  lock_owner_.start_renewals();
  if (arguments.waits && lock_owner_.should_record_rows()) {
    for (const Lock& lock : list_locks(arguments, 0)) {
      if (lock.kind == LockKind::kRow) lock_owner_.record_row(lock.key);
    }
  }
  const CommitResult result = submit_lock_request(
      lock_owner_.make_request(ProgramKind::kLockRows, transaction_time), encode_value(arguments));
  context_.check_access();
  if (!check_lock_result(result)) return std::nullopt;
  auto rows = decode_service_output<LockRowsResult>(result.output);
  if (rows.unavailable_rows.empty())
    lock_owner_.record_locks({arguments.savepoint_number, arguments.savepoint_number});
  return rows;
}

bool ProgramSubmitter::wait_for_rows(const LockRowsArguments& arguments, WallTime transaction_time) {
  lock_owner_.start_renewals();
  const Bytes encoded_arguments = encode_value(arguments);
  LockRequest request = lock_owner_.make_request(ProgramKind::kLockRows, transaction_time);
  request.ignores_reservations = true;
  request.wait_timeout = 0s;
  if (!has_status(submit_request(build_lock_request(request, encoded_arguments)), ProgramStatus::kQueued))
    return false;
  request.wait_timeout = kMaxLockWait;
  const CommitResult result = submit_lock_request(request, encoded_arguments);
  context_.check_access();
  std::ignore = check_lock_result(result);
  return true;
}

bool ProgramSubmitter::confirm_locks(ProgramKind kind) {
  const CommitResult result = submit_lock_request(lock_owner_.make_request(kind), {});
  context_.check_access();
  return check_lock_result(result);
}

void ProgramSubmitter::release_savepoint_locks(uint64_t savepoint_number) {
  if (const std::optional<LockRequest> request = lock_owner_.forget_locks(savepoint_number))
    submit_lock_request(*request, encode_value(savepoint_number));
}

}  // namespace redoguard
