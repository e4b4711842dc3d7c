#include "query/program/lock_execution.h"

#include "query/program/lock_rows_program.h"
#include "query/program/statement_error.h"

namespace redoguard {
namespace {

bool has_lost_locks(const RowLockTable& lock_table, const LockRequest& request) {
  return request.has_locks && !lock_table.has_locks(request.owner_id, request.lock_generation);
}

bool has_remote_conflict(const RowLockTable& lock_table, std::span<const Lock> locks) {
  return std::ranges::any_of(locks, [&](const Lock& lock) { return lock_table.has_remote_conflict(lock); });
}

bool acquire_locks(RowLockTable& lock_table, const LockRequest& request, std::span<const Lock> locks,
                   bool has_tried_locks, ProgramOutcome& outcome) {
  outcome.has_remote_conflict = has_remote_conflict(lock_table, locks);
  if (outcome.has_remote_conflict) return false;
  RowLockTable::Request table_request = make_table_request(request);
  table_request.has_tried_locks = has_tried_locks;
  outcome.has_new_locks = lock_table.acquire_locks(table_request, locks);
  if (outcome.has_new_locks) return true;
  if (request.wait_timeout > 0s) {
    outcome.wait_id = request.owner_id;
    outcome.wait_timeout = request.wait_timeout;
  } else {
    lock_table.withdraw_request(request.owner_id);
  }
  return false;
}

// See LockRowsResult.
std::vector<UnavailableRow> find_unavailable_rows(const RowLockTable& lock_table, uint64_t owner_id,
                                                  std::span<const Lock> locks) {
  std::vector<UnavailableRow> rows;
  for (const Lock& lock : locks) {
    if (const std::optional<UnavailableRow> row = lock_table.find_unavailable_row(owner_id, lock))
      rows.push_back(*row);
  }
  if (!rows.empty()) std::ranges::copy(lock_table.list_unavailable_rows(owner_id), std::back_inserter(rows));
  return rows;
}

}  // namespace

ProgramStatus apply_locks(RowLockTable& lock_table, const LockRequest& request, ProgramStatus status,
                          RowLockRecorder& recorder, ProgramOutcome& outcome) {
  if (has_lost_locks(lock_table, request)) return ProgramStatus::kLockLost;
  if (status == ProgramStatus::kUnknownStatement || status == ProgramStatus::kOutdatedPlan) return status;
  const bool is_commit = request.kind == ProgramKind::kCommit;
  const bool has_tried_locks = recorder.has_tried_locks();
  if (has_tried_locks && recorder.has_lost_tried_lock()) {
    // Without a wait, the session repeats the program.
    lock_table.release_locks(request.owner_id, UINT64_MAX);
    return ProgramStatus::kQueued;
  }
  if (request.kind == ProgramKind::kLockingRead && status == ProgramStatus::kCompleted) {
    // The reservations of a retry would wait for the rows that the run has skipped.
    if (has_tried_locks) recorder.remove_reservations();
    return acquire_locks(lock_table, request, recorder.get_locks(), has_tried_locks, outcome)
               ? status
               : ProgramStatus::kQueued;
  }
  // The results before a failed statement reach the client too.
  if (is_commit && (status == ProgramStatus::kCompleted || status == ProgramStatus::kStatementFailed) &&
      (has_remote_conflict(lock_table, recorder.get_locks()) || recorder.has_conflict())) {
    recorder.add_escalated_locks();
    if (!acquire_locks(lock_table, request, recorder.get_locks(), has_tried_locks, outcome))
      return ProgramStatus::kQueued;
  }
  if (is_commit && status == ProgramStatus::kCompleted) {
    // The writer may still suspend, repeat or refuse the run.
    outcome.lock_owner_id = request.owner_id;
  } else {
    // A transaction with locks may continue, so its session decides.
    lock_table.release_locks(request.owner_id, is_commit && !request.has_locks ? 0 : UINT64_MAX);
  }
  return status;
}

void PendingCommit::confirm_locks(RowLockTable& lock_table, ProgramOutcome& outcome, Bytes& output) {
  if (!request_.needs_coordinator && lock_table.is_empty()) return;
  const ProgramStatus status =
      apply_locks(lock_table, request_, ProgramStatus::kCompleted, recorder_, outcome);
  if (status == ProgramStatus::kCompleted) return;
  outcome.should_commit = false;
  const Bytes header = encode_value(OutputHeader{status});
  output = rejection_output_.replace(0, header.size(), header);
}

ProgramOutcome execute_lock_rows(RowLockTable& lock_table, const DecodedProgram& program,
                                 const RunContext& run, Bytes& output) {
  const LockRequest& request = program.header.lock_request;
  LockRowsArguments arguments;
  Decoder(program.blocks).read_value(arguments);
  LockRowsResult result;
  const std::optional<sql::SqlError> error =
      capture_statement_error([&] { result.digest = digest_rows(arguments, run); });
  ProgramOutcome outcome;
  if (run.control.is_incomplete()) return outcome;
  const std::vector<Lock> locks = list_locks(arguments, lock_table.get_lock_count(request.owner_id));
  if (!arguments.waits) result.unavailable_rows = find_unavailable_rows(lock_table, request.owner_id, locks);
  if (has_lost_locks(lock_table, request)) {
    output = encode_value(OutputHeader{ProgramStatus::kLockLost});
  } else if (error) {
    output =
        encode_value(OutputHeader{ProgramStatus::kAborted}) + encode_value(make_statement_failure(*error));
  } else if (!result.unavailable_rows.empty() ||
             acquire_locks(lock_table, request, locks, !arguments.waits, outcome)) {
    if (!result.unavailable_rows.empty() || arguments.savepoint_number == LockRowsArguments::kReleasedAtOnce)
      lock_table.release_locks(request.owner_id, LockRowsArguments::kReleasedAtOnce);
    output = encode_value(OutputHeader{ProgramStatus::kCompleted}) + encode_value(result);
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
