#pragma once

#include "query/program/program.h"
#include "query/program/row_lock_table.h"

namespace redoguard {

[[nodiscard]] RowLockTable::Request make_table_request(const LockRequest& request);

// For a write of a locking read that takes no locks itself. If one of its triggers asks for a lock, the
// statement must take it on a snapshot.
class LockRequestDetector final : public sql::RowLockObserver {
 public:
  void record_row_lock(const sql::Table& /*table*/, ByteSpan /*key*/,
                       sql::LockStrength /*strength*/) override {}
  void record_returned_row_lock(const sql::Table& table, ByteSpan key, sql::LockStrength strength) override {
    record_requested_lock(table, key, strength);
  }
  void record_requested_lock(const sql::Table& /*table*/, ByteSpan /*key*/,
                             sql::LockStrength /*strength*/) override {
    throw StatementStopped{ProgramStatus::kNeedsSession};
  }
  bool try_row_lock(const sql::Table& /*table*/, ByteSpan /*key*/, sql::LockStrength /*strength*/) override {
    throw StatementStopped{ProgramStatus::kNeedsSession};
  }
  void record_unique_key(const sql::Table& /*table*/, const TreeId& /*tree*/, ByteSpan /*key*/,
                         sql::UniqueKeyAccess /*access*/) override {}
};

// Collects the locks that one run needs. A locking read claims them, and a commit waits until they are free.
class RowLockRecorder final : public sql::RowLockObserver {
 public:
  // A locking read that needs more throws StatementStopped.
  static constexpr size_t kMaxLockingReadLockCount = 4096;

  RowLockRecorder(const RowLockTable& lock_table, const LockRequest& request)
      : lock_table_(lock_table), request_(request) {}

  // Takes the locks of `other`. `request` is a copy of its request.
  RowLockRecorder(RowLockRecorder& other, const LockRequest& request)
      : lock_table_(other.lock_table_),
        request_(request),
        locks_(std::move(other.locks_)),
        escalated_locks_(std::move(other.escalated_locks_)),
        has_tried_locks_(other.has_tried_locks_),
        tried_locks_(std::move(other.tried_locks_)) {}

  // `plan` must outlive the statement.
  void start_statement(const sql::Plan& plan, uint64_t savepoint_number);
  void record_row_lock(const sql::Table& table, ByteSpan key, sql::LockStrength strength) override;
  void record_requested_lock(const sql::Table& table, ByteSpan key, sql::LockStrength strength) override;
  // A row that another instance has announced counts as available, so that the program goes to the
  // coordinator, which knows the strength of the lock and whether it still exists.
  bool try_row_lock(const sql::Table& table, ByteSpan key, sql::LockStrength strength) override;
  bool is_row_unavailable(const sql::Table& table, ByteSpan key, sql::LockStrength strength) override;
  void record_unique_key(const sql::Table& table, const TreeId& tree, ByteSpan key,
                         sql::UniqueKeyAccess access) override;
  void add_lock(const Lock& lock) { locks_.push_back(lock); }
  [[nodiscard]] std::span<const Lock> get_locks() const { return locks_; }
  // For a commit, whether another transaction holds a lock that it needs.
  [[nodiscard]] bool has_conflict() const;
  [[nodiscard]] bool has_tried_locks() const { return has_tried_locks_; }
  // Whether another transaction has taken a row from try_row_lock during a sliced run.
  [[nodiscard]] bool has_lost_tried_lock() const;
  void remove_reservations();
  // Adds a table lock for the rows that get_locks omits, so that a waiting commit is not starved.
  void add_escalated_locks() {
    locks_.insert(locks_.end(), escalated_locks_.begin(), escalated_locks_.end());
  }

 private:
  void add_intention(const sql::Table& table, sql::LockStrength strength);
  void add_row_lock(const sql::Table& table, LockKey key, sql::LockStrength strength);

  const RowLockTable& lock_table_;
  const LockRequest& request_;
  // After RowLockTable::kMaxRowLockCount, it has a written row only if that has a conflict. Nobody can lock
  // such a row later, because the run holds its page.
  absl::InlinedVector<Lock, 8> locks_;
  size_t requested_count_ = 0;  // The calls of record_requested_lock.
  std::vector<Lock>
      requested_table_locks_;  // In `locks_`, for the calls after RowLockTable::kMaxRowLockCount.
  std::vector<Lock> escalated_locks_;
  bool has_tried_locks_ = false;
  std::vector<Lock> tried_locks_;  // The available ones, up to RowLockTable::kMaxRowLockCount.
  // Of the current statement.
  const sql::Plan* plan_ = nullptr;
  uint64_t savepoint_number_ = 0;
  std::optional<Lock> intention_;
  uint64_t intention_tree_stamp_ = 0;
};

}  // namespace redoguard
