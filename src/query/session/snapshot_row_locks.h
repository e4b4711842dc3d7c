#pragma once

#include "query/session/program_submitter.h"
#include "query/session/transaction.h"

namespace redoguard {

enum class SnapshotLockOutcome : uint8_t {
  kLocked,  // The snapshot has the current version of each row.
  // Like kLocked, but the snapshot may precede the commit of the previous owner of an advisory lock.
  kLockedAfterSnapshot,
  kOutdated,  // All rows are locked, but one has changed since the snapshot.
  kLockLost,
};

// Locks the rows that `statement` would lock if it ran on the transaction's snapshot now, and sets its
// `lock_decisions`. With `locks_returned_rows`, also those that its triggers change with RETURNING. May wait,
// and throws sql::SqlError.
[[nodiscard]] SnapshotLockOutcome lock_snapshot_rows(SessionContext& context, Transaction& transaction,
                                                     ProgramSubmitter& submitter, LoggedStatement& statement,
                                                     bool locks_returned_rows);

}  // namespace redoguard
