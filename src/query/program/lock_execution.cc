#include "query/program/lock_execution.h"

#include "query/program/lock_rows_program.h"
#include "query/program/statement_error.h"

namespace redoguard {
namespace {

bool has_lost_locks(const RowLockTable& lock_table, const LockRequest& request) {
  return request.has_locks && lock_table.get_lock_count(request.owner_id) == 0;
}

bool has_remote_conflict(const RowLockTable& lock_table, std::span<const Lock> locks) {
  return std::ranges::any_of(locks, [&](const Lock& lock) { return lock_table.has_remote_conflict(lock); });
}

bool acquire_locks(RowLockTable& lock_table, const LockRequest& request, std::span<const Lock> locks,
                   ProgramOutcome& outcome) {
  outcome.has_remote_conflict = has_remote_conflict(lock_table, locks);
  if (outcome.has_remote_conflict) return false;
  outcome.has_new_locks = lock_table.acquire_locks(make_table_request(request), locks);
  if (outcome.has_new_locks) return true;
  if (request.wait_timeout > 0s) {
    outcome.wait_id = request.owner_id;
    outcome.wait_timeout = request.wait_timeout;
  } else {
    lock_table.withdraw_request(request.owner_id);
  }
  return false;
}

}  // namespace

ProgramStatus apply_locks(RowLockTable& lock_table, const LockRequest& request, ProgramStatus status,
                          RowLockRecorder& recorder, ProgramOutcome& outcome) {
  if (has_lost_locks(lock_table, request)) return ProgramStatus::kLockLost;
  if (status == ProgramStatus::kUnknownStatement || status == ProgramStatus::kOutdatedPlan) return status;
  const bool is_commit = request.kind == ProgramKind::kCommit;
  if (request.kind == ProgramKind::kLockingRead && status == ProgramStatus::kCompleted)
    return acquire_locks(lock_table, request, recorder.get_locks(), outcome) ? status
                                                                             : ProgramStatus::kQueued;
  // The results before a failed statement reach the client too.
  if (is_commit && (status == ProgramStatus::kCompleted || status == ProgramStatus::kStatementFailed) &&
      (has_remote_conflict(lock_table, recorder.get_locks()) || recorder.has_conflict())) {
    recorder.add_escalated_locks();
    if (!acquire_locks(lock_table, request, recorder.get_locks(), outcome)) return ProgramStatus::kQueued;
  }
  // After any other status the transaction may continue, so its session decides.
  const bool releases_claims = is_commit && (status == ProgramStatus::kCompleted || !request.has_locks);
  lock_table.release_locks(request.owner_id, releases_claims ? 0 : UINT64_MAX);
  return status;
}

ProgramOutcome execute_lock_rows(RowLockTable& lock_table, const DecodedProgram& program,
                                 const RunContext& run, Bytes& output) {
  const LockRequest& request = program.header.lock_request;
  LockRowsArguments arguments;
  Decoder(program.blocks).read_value(arguments);
  Bytes digest;
  const std::optional<sql::SqlError> error =
      capture_statement_error([&] { digest = digest_rows(arguments, run); });
  ProgramOutcome outcome;
  if (run.control.is_incomplete()) return outcome;
  if (has_lost_locks(lock_table, request)) {
    output = encode_value(OutputHeader{ProgramStatus::kLockLost});
  } else if (error) {
    output =
        encode_value(OutputHeader{ProgramStatus::kAborted}) + encode_value(make_statement_failure(*error));
  } else if (acquire_locks(lock_table, request,
                           list_locks(arguments, lock_table.get_lock_count(request.owner_id)), outcome)) {
    if (arguments.savepoint_number == LockRowsArguments::kReleasedAtOnce)
      lock_table.release_locks(request.owner_id, arguments.savepoint_number);
    output = encode_value(OutputHeader{ProgramStatus::kCompleted}) + encode_value(digest);
  } else {
    output = encode_value(OutputHeader{ProgramStatus::kQueued});
  }
  return outcome;
}

ProgramOutcome maintain_locks(RowLockTable& lock_table, const DecodedProgram& program, Bytes& output) {
  const LockRequest& request = program.header.lock_request;
  output = encode_value(OutputHeader{has_lost_locks(lock_table, request) ? ProgramStatus::kLockLost
                                                                         : ProgramStatus::kCompleted});
  if (request.kind == ProgramKind::kListLockWaits) output += encode_value(lock_table.list_waits());
  if (request.kind == ProgramKind::kReleaseLocks)
    lock_table.release_locks(request.owner_id, decode_value<uint64_t>(program.blocks).value_or(UINT64_MAX));
  return {};
}

}  // namespace redoguard
