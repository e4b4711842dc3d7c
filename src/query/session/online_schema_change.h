#pragma once

// Runs a schema change that must read all rows as a series of small transactions; see sql/pending_change.h.

#include "query/session/program_submitter.h"

namespace redoguard {

// Whether the only statement that `builder` executes is a deferred ALTER TABLE, CREATE INDEX or DROP INDEX.
[[nodiscard]] bool can_change_online(const ProgramBuilder& builder);

// Like ProgramSubmitter::submit_commit, with the result that one transaction for the whole change would have.
// It first waits for another pending change of the table.
[[nodiscard]] CommitResult run_online_schema_change(SessionContext& context, ProgramSubmitter& submitter,
                                                    ProgramBuilder& builder, WallTime transaction_time);

// Repeats `submit_commit` while the transaction fails because of another statement's pending change. After
// `lock_timeout`, unless that is zero, it returns that failure.
[[nodiscard]] CommitResult submit_after_pending_changes(const SessionContext& context, Duration lock_timeout,
                                                        absl::FunctionRef<CommitResult()> submit_commit);

}  // namespace redoguard
