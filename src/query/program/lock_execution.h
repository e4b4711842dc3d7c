#pragma once

// How programs change the RowLockTable of their executor.

#include "query/program/row_lock_recorder.h"

namespace redoguard {

// Returns the status of a complete run whose statements have ended with `status`, and sets the fields of
// `outcome` that concern locks.
[[nodiscard]] ProgramStatus apply_locks(RowLockTable& lock_table, const LockRequest& request,
                                        ProgramStatus status, RowLockRecorder& recorder,
                                        ProgramOutcome& outcome);

// What a sliced run that has completed needs to repeat apply_locks at its commit.
class PendingCommit {
 public:
  // Takes the locks of `recorder`. `rejection_output` is the output of the run with ProgramStatus::kQueued.
  PendingCommit(LockRequest request, RowLockRecorder& recorder, Bytes rejection_output)
      : request_(std::move(request)),
        recorder_(recorder, request_),
        rejection_output_(std::move(rejection_output)) {}
  PendingCommit(const PendingCommit&) = delete;
  PendingCommit& operator=(const PendingCommit&) = delete;

  // See ProgramExecutor::confirm_sliced_commit.
  void confirm_locks(RowLockTable& lock_table, ProgramOutcome& outcome, Bytes& output);

 private:
  LockRequest request_;
  RowLockRecorder recorder_;
  Bytes rejection_output_;
};

// For ProgramKind::kLockRows.
[[nodiscard]] ProgramOutcome execute_lock_rows(RowLockTable& lock_table, const DecodedProgram& program,
                                               const RunContext& run, Bytes& output);

// For ProgramKind::kRenewLocks and ProgramKind::kReleaseLocks.
[[nodiscard]] ProgramOutcome maintain_locks(RowLockTable& lock_table, const DecodedProgram& program,
                                            Bytes& output);

}  // namespace redoguard
