#pragma once

// How programs change the RowLockTable of their executor.

#include "query/program/row_lock_recorder.h"

namespace redoguard {

// Returns the status of a complete run whose statements have ended with `status`, and sets the fields of
// `outcome` that concern locks.
[[nodiscard]] ProgramStatus apply_locks(RowLockTable& lock_table, const LockRequest& request,
                                        ProgramStatus status, RowLockRecorder& recorder,
                                        ProgramOutcome& outcome);

// For ProgramKind::kLockRows.
[[nodiscard]] ProgramOutcome execute_lock_rows(RowLockTable& lock_table, const DecodedProgram& program,
                                               const RunContext& run, Bytes& output);

// For ProgramKind::kRenewLocks and ProgramKind::kReleaseLocks.
[[nodiscard]] ProgramOutcome maintain_locks(RowLockTable& lock_table, const DecodedProgram& program,
                                            Bytes& output);

}  // namespace redoguard
