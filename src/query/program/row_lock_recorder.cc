#include "query/program/row_lock_recorder.h"

#include <algorithm>

#include "query/sql/table/table.h"

namespace redoguard {

RowLockTable::Request make_table_request(const LockRequest& request) {
  return {.owner_id = request.owner_id,
          .priority = request.priority,
          .reservation_duration = request.reservation_duration,
          .idle_timeout = request.idle_timeout,
          .lock_generation = request.lock_generation,
          .is_commit = request.kind == ProgramKind::kCommit,
          .ignores_reservations = request.ignores_reservations};
}

void RowLockRecorder::start_statement(const sql::Plan& plan, uint64_t savepoint_number) {
  plan_ = &plan;
  savepoint_number_ = savepoint_number;
  intention_.reset();
}

void RowLockRecorder::record_row_lock(const sql::Table& table, ByteSpan key, sql::LockStrength strength) {
  add_row_lock(table, get_row_key(table.tree.stamp, key), strength);
}

void RowLockRecorder::record_requested_lock(const sql::Table& table, ByteSpan key,
                                            sql::LockStrength strength) {
  add_intention(table, strength);
  if (++requested_count_ <= RowLockTable::kMaxRowLockCount)
    return add_lock({get_row_key(table.tree.stamp, key), LockKind::kRow, strength, savepoint_number_});
  const auto covers_row = [&](const Lock& lock) {
    return lock.key == intention_->key && lock.strength >= strength;
  };
  if (std::ranges::none_of(requested_table_locks_, covers_row))
    add_lock(requested_table_locks_.emplace_back(Lock{intention_->key, LockKind::kTable, strength}));
}

bool RowLockRecorder::try_row_lock(const sql::Table& table, ByteSpan key, sql::LockStrength strength) {
  if (is_row_unavailable(table, key, strength)) return false;
  has_tried_locks_ = true;
  if (tried_locks_.size() < RowLockTable::kMaxRowLockCount)
    tried_locks_.push_back({get_row_key(table.tree.stamp, key), LockKind::kRow, strength});
  record_requested_lock(table, key, strength);
  return true;
}

bool RowLockRecorder::is_row_unavailable(const sql::Table& table, ByteSpan key, sql::LockStrength strength) {
  const Lock lock{get_row_key(table.tree.stamp, key), LockKind::kRow, strength};
  if (!lock_table_.find_unavailable_row(request_.owner_id, lock)) return false;
  has_tried_locks_ = true;
  return true;
}

void RowLockRecorder::record_unique_key(const sql::Table& table, const TreeId& tree, ByteSpan key,
                                        sql::UniqueKeyAccess access) {
  add_row_lock(table, get_unique_lock_key(tree.stamp, key), sql::get_lock_strength(access));
}

void RowLockRecorder::add_intention(const sql::Table& table, sql::LockStrength strength) {
  if (request_.kind == ProgramKind::kLockingRead && locks_.size() >= kMaxLockingReadLockCount)
    throw StatementStopped{ProgramStatus::kNeedsSession};
  if (!intention_ || intention_tree_stamp_ != table.tree.stamp || intention_->strength < strength) {
    intention_tree_stamp_ = table.tree.stamp;
    intention_ = Lock{get_table_key(table.name), LockKind::kIntention, strength, savepoint_number_};
    const auto is_recorded = [this](const Lock& lock) {
      return lock.kind == LockKind::kIntention && lock.key == intention_->key &&
             lock.strength >= intention_->strength && lock.savepoint_number == savepoint_number_;
    };
    // A join alternates between its tables.
    if (plan_->is_simple || std::ranges::none_of(locks_, is_recorded)) add_lock(*intention_);
  }
}

void RowLockRecorder::add_row_lock(const sql::Table& table, LockKey key, sql::LockStrength strength) {
  add_intention(table, strength);
  const Lock lock{key, LockKind::kRow, strength, savepoint_number_};
  if (locks_.size() < RowLockTable::kMaxRowLockCount || lock_table_.has_remote_conflict(lock) ||
      lock_table_.has_conflict(make_table_request(request_), lock)) {
    add_lock(lock);
  } else if (std::ranges::count(escalated_locks_, intention_->key, &Lock::key) == 0) {
    escalated_locks_.push_back({intention_->key, LockKind::kTable, strength});
  }
}

bool RowLockRecorder::has_conflict() const {
  const RowLockTable::Request request = make_table_request(request_);
  return std::ranges::any_of(locks_,
                             [&](const Lock& lock) { return lock_table_.has_conflict(request, lock); });
}

bool RowLockRecorder::has_lost_tried_lock() const {
  return std::ranges::any_of(tried_locks_, [this](const Lock& lock) {
    return lock_table_.find_unavailable_row(request_.owner_id, lock).has_value();
  });
}

void RowLockRecorder::remove_reservations() {
  const auto is_reservation = [](const Lock& lock) { return lock.kind == LockKind::kReservation; };
  locks_.erase(std::remove_if(locks_.begin(), locks_.end(), is_reservation), locks_.end());
}

}  // namespace redoguard
