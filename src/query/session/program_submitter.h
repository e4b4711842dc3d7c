#pragma once

#include "query/program/lock_rows_program.h"
#include "query/program/program_builder.h"
#include "query/session/lock_owner.h"

namespace redoguard {

// Submits the programs of one session, and repeats those that wait for a lock. A `lock_timeout` of 0 is no
// limit.
class ProgramSubmitter {
 public:
  ProgramSubmitter(SessionContext& context, LockOwner& lock_owner)
      : context_(context), lock_owner_(lock_owner) {}

  // Waits for the outcome, which is never ProgramStatus::kQueued. The output of kCancelled is the reason for
  // make_cancellation_error. See ProgramSubmission::enable_calls for `enables_calls`.
  [[nodiscard]] CommitResult submit_commit(ProgramBuilder& builder, WallTime transaction_time,
                                           Duration lock_timeout,
                                           ResultMode result_mode = ResultMode::kMessages,
                                           bool enables_calls = false);
  // Returns the output, or nullopt if it was refused. `builder` keeps its parameters. Throws 57014 or 55P03
  // if its wait is cancelled.
  [[nodiscard]] std::optional<Bytes> submit_locking_read(ProgramBuilder& builder, WallTime transaction_time,
                                                         Duration lock_timeout);
  // Runs a transaction that only reads. Returns the output, or nullopt unless its status is kCompleted.
  // Throws 57014.
  [[nodiscard]] std::optional<Bytes> submit_point_lookup(ProgramBuilder& builder, WallTime transaction_time);
  // Cancels the request if the statement is cancelled, and still waits: its record may already exist.
  // `on_wait` runs before each wait, and returns when it must run again.
  [[nodiscard]] CommitResult submit_request(CommitRequest request,
                                            const std::function<TimePoint()>& on_wait = {});
  // Returns true if it has reserved leaves or rows. Throws like submit_locking_read.
  bool reserve_for_retry(WallTime transaction_time);
  // Returns nullopt if the transaction has lost its locks. Throws sql::SqlError.
  [[nodiscard]] std::optional<LockRowsResult> lock_rows(const LockRowsArguments& arguments,
                                                        WallTime transaction_time);
  // Returns false at once if no other transaction has these locks, or if that is unknown. Otherwise it waits
  // for them and returns true. Throws sql::SqlError.
  [[nodiscard]] bool wait_for_rows(const LockRowsArguments& arguments, WallTime transaction_time);
  // Returns whether the transaction still had its locks. `kind` is kRenewLocks, or kCommit to release them.
  // Throws sql::SqlError.
  [[nodiscard]] bool confirm_locks(ProgramKind kind);
  // For ROLLBACK TO. After a failure the locks remain until the transaction ends.
  void release_savepoint_locks(uint64_t savepoint_number);

 private:
  // Repeats the request while it is queued, or `needs_repetition` returns true.
  template <typename BuildRequest, typename NeedsRepetition>
  CommitResult submit_until_granted(LockRequest request, Duration lock_timeout,
                                    const BuildRequest& build_request,
                                    const NeedsRepetition& needs_repetition);
  std::optional<Bytes> submit_locking_read(ProgramBuilder& builder, WallTime transaction_time,
                                           Duration lock_timeout, LockRequest request);
  CommitResult submit_lock_request(const LockRequest& request, const Bytes& arguments);

  SessionContext& context_;
  LockOwner& lock_owner_;
  std::stop_source stop_source_;
};

}  // namespace redoguard
