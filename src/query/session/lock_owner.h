#pragma once

#include "query/program/row_lock.h"
#include "query/session/session_context.h"

namespace redoguard {

// What a session knows about its entry in the coordinator's RowLockTable. No method waits.
//
// After a serialization failure the next attempt keeps the age of the first one, and reserves the rows of the
// statements that failed.
class LockOwner {
 public:
  // After this many consecutive failures, the first statement also reserves the leaves on which they
  // occurred. That covers the transactions that cannot run a locking read. From then on it also reserves the
  // rows that the attempts request, since a wait for a row lock can cost a transaction its reservations.
  static constexpr uint32_t kConflictCountForLeafReservation = 2;
  static constexpr Duration kMaxReservationDuration = 2s;

  explicit LockOwner(SessionContext& context) : context_(context) {}
  LockOwner(const LockOwner&) = delete;
  LockOwner& operator=(const LockOwner&) = delete;
  ~LockOwner() { release_locks(); }

  [[nodiscard]] LockRequest make_request(ProgramKind kind, WallTime transaction_time = {});
  // Also starts the renewals.
  [[nodiscard]] LockRequest make_locking_read_request(WallTime transaction_time);
  // Called before a request that may leave an entry at the coordinator.
  void start_renewals();
  // Tells the coordinator that the session is not idle, if that is due. Returns when it is due again.
  TimePoint renew_locks();
  void record_locks(const SavepointRange& new_locks) { locks_.merge_from(new_locks); }
  // Called with each answer to `request` that ends its wait.
  void record_result(const LockRequest& request, const CommitResult& result);
  // For ROLLBACK TO. Returns the request that releases the locks with at least `savepoint_number`, if any
  // exist.
  [[nodiscard]] std::optional<LockRequest> forget_locks(uint64_t savepoint_number);
  void release_locks();

  [[nodiscard]] bool has_locks() const { return !locks_.is_empty(); }
  [[nodiscard]] bool has_lost_locks() const { return has_lost_locks_; }
  // Whether the transaction has locks that the coordinator has not confirmed recently.
  [[nodiscard]] bool needs_confirmation() const;

  [[nodiscard]] bool should_reserve_rows(const sql::Statement& statement) const;
  // Called before each statement.
  void record_statement(const sql::Statement& statement, bool is_first) {
    if (conflict_count_ > 0) record_retry_statement(statement, is_first);
  }
  // How long the first statement may wait for its reservations, or 0 for the usual limit.
  [[nodiscard]] Duration get_reservation_timeout() const;
  // A locking read of what the transaction should reserve before its first statement, if anything.
  [[nodiscard]] std::optional<LockRequest> make_reservation_request(WallTime transaction_time);
  [[nodiscard]] bool should_record_rows() const;
  void record_row(LockKey key);
  // Called before end_transaction for a transaction that gets 40001. `statement` may be nullptr.
  void record_conflict(WallTime transaction_time, TimePoint start_time,
                       std::shared_ptr<const sql::Statement> statement, std::span<const PageId> leaves);
  void end_transaction(bool is_explicit);
  void clear_conflicts();

 private:
  [[nodiscard]] Duration get_renewal_interval() const;
  void record_retry_statement(const sql::Statement& statement, bool is_first);
  void forget_entry();

  SessionContext& context_;
  Duration attempt_duration_{};  // Of the last transaction that failed or ran a locking read.

  // Of the current transaction.
  uint64_t owner_id_ = 0;  // 0 until it submits a program.
  bool may_have_entry_ = false;
  // An answer was lost, or came from an instance without the locks. So any instance may have some.
  bool may_have_unknown_locks_ = false;
  SavepointRange locks_;
  uint32_t lock_generation_ = 0;  // See RowLockTable::Request.
  bool has_lost_locks_ = false;
  TimePoint renewal_time_;
  TimePoint confirmation_time_;
  std::optional<TimePoint> first_read_time_;  // When its first locking read was answered.
  bool has_new_conflict_ = false;
  size_t first_statement_hash_ = 0;

  // Of the consecutive failures.
  uint32_t conflict_count_ = 0;
  WallTime first_attempt_time_{};
  size_t failed_statement_hash_ = 0;  // The last attempt's `first_statement_hash_`.
  bool avoids_lock_waits_ = false;    // In some statement of the later attempts.
  std::vector<std::shared_ptr<const sql::Statement>> conflicting_statements_;
  std::vector<PageId> conflicting_leaves_;
  std::vector<LockKey> requested_row_keys_;
};

}  // namespace redoguard
