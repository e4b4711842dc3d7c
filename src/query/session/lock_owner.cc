#include "query/session/lock_owner.h"

#include <algorithm>

#include "query/program/recording_page_access.h"
#include "query/program/service_program.h"

namespace redoguard {
namespace {

// A reservation lasts this many times as long as the previous attempt. A commit or rollback ends it earlier.
constexpr int kDurationFactor = 4;
constexpr Duration kMinReservationDuration = 100ms;
// A client that keeps failing in spite of its reservations starts again as the youngest transaction.
constexpr uint32_t kMaxConflictCount = 32;
constexpr Duration kMaxRenewalInterval = RowLockTable::kRequestTimeout / 4;

template <typename Key>
void add_distinct_key(std::vector<Key>& keys, Key key) {
  if (keys.size() < RecordingPageAccess::kMaxKeyCount && std::ranges::count(keys, key) == 0)
    keys.push_back(key);
}

}  // namespace

LockRequest LockOwner::make_request(ProgramKind kind, WallTime transaction_time) {
  if (owner_id_ == 0) context_.activity.lock_owner_id = owner_id_ = context_.environment.random() | 1;
  if (!has_locks() && (kind == ProgramKind::kLockingRead || kind == ProgramKind::kLockRows))
    ++lock_generation_;
  return {.kind = kind,
          .needs_coordinator = may_have_entry_,
          .has_locks = has_locks(),
          .lock_generation = lock_generation_,
          .owner_id = owner_id_,
          .priority = conflict_count_ > 0 ? first_attempt_time_ : transaction_time,
          .reservation_duration = std::clamp(kDurationFactor * attempt_duration_, kMinReservationDuration,
                                             kMaxReservationDuration),
          // The session may be active for one interval after its last renewal.
          .idle_timeout = context_.environment.settings.row_lock_idle_timeout + get_renewal_interval()};
}

LockRequest LockOwner::make_locking_read_request(WallTime transaction_time) {
  start_renewals();
  return make_request(ProgramKind::kLockingRead, transaction_time);
}

Duration LockOwner::get_renewal_interval() const {
  return std::min(context_.environment.settings.row_lock_idle_timeout / 10, kMaxRenewalInterval);
}

void LockOwner::start_renewals() {
  renewal_time_ = TimePoint::clock::now();
  if (!std::exchange(may_have_entry_, true)) context_.renew_locks = [this] { return renew_locks(); };
}

TimePoint LockOwner::renew_locks() {
  if (!may_have_entry_) return kNoDeadline;
  if (const TimePoint now = TimePoint::clock::now(); now >= renewal_time_ + get_renewal_interval()) {
    renewal_time_ = now;
    context_.environment.engine.submit_commit(build_lock_request(make_request(ProgramKind::kRenewLocks)),
                                              [](const CommitResult&) {});
  }
  return renewal_time_ + get_renewal_interval();
}

void LockOwner::record_result(const LockRequest& request, const CommitResult& result) {
  if (result.outcome == CommitOutcome::kCommitted) has_new_conflict_ = false;
  if (!may_have_entry_) return;
  may_have_unknown_locks_ |= !has_output(result) || has_status(result, ProgramStatus::kLockLost);
  if (!has_output(result)) return;
  confirmation_time_ = TimePoint::clock::now();
  has_lost_locks_ |= has_locks() && has_status(result, ProgramStatus::kLockLost);
  if (request.kind == ProgramKind::kLockingRead && !first_read_time_) first_read_time_ = confirmation_time_;
  if (request.kind == ProgramKind::kCommit && (has_status(result, ProgramStatus::kCompleted) || !has_locks()))
    forget_entry();
}

std::optional<LockRequest> LockOwner::forget_locks(uint64_t savepoint_number) {
  if (!has_locks() || locks_.max_number < savepoint_number) return std::nullopt;
  LockRequest request = make_request(ProgramKind::kReleaseLocks);
  locks_.max_number = savepoint_number - 1;
  if (locks_.is_empty()) {
    locks_ = {};
    has_lost_locks_ = false;
  }
  return request;
}

void LockOwner::release_locks() {
  Engine& engine = context_.environment.engine;
  if (may_have_entry_) {
    // A program, because it must precede the session's next request.
    engine.submit_commit(
        build_lock_request(make_request(ProgramKind::kReleaseLocks), encode_value(uint64_t{0})),
        [&engine, owner_id = owner_id_](const CommitResult& result) {
          if (!has_status(result, ProgramStatus::kCompleted)) engine.release_locks(owner_id);
        });
    forget_entry();
  }
  if (std::exchange(may_have_unknown_locks_, false)) engine.release_locks(owner_id_);
  owner_id_ = 0;
}

void LockOwner::forget_entry() {
  may_have_entry_ = has_lost_locks_ = false;
  locks_ = {};
  context_.renew_locks = nullptr;
}

bool LockOwner::needs_confirmation() const {
  return has_locks() && !has_lost_locks_ &&
         TimePoint::clock::now() >= confirmation_time_ + get_renewal_interval();
}

bool LockOwner::should_reserve_rows(const sql::Statement& statement) const {
  return std::ranges::any_of(conflicting_statements_,
                             [&](const auto& conflicting) { return conflicting->text == statement.text; });
}

void LockOwner::record_retry_statement(const sql::Statement& statement, bool is_first) {
  if (is_first) first_statement_hash_ = std::hash<std::string>()(statement.text);
  avoids_lock_waits_ |= statement.avoids_lock_waits;
}

// A transaction that begins differently is probably no retry, and may not need the rows at all.
Duration LockOwner::get_reservation_timeout() const {
  return first_statement_hash_ == failed_statement_hash_ ? 0s : kMinReservationDuration;
}

std::optional<LockRequest> LockOwner::make_reservation_request(WallTime transaction_time) {
  if (conflict_count_ < kConflictCountForLeafReservation || may_have_entry_ || avoids_lock_waits_ ||
      (conflicting_leaves_.empty() && requested_row_keys_.empty()))
    return std::nullopt;
  LockRequest request = make_locking_read_request(transaction_time);
  request.leaves = conflicting_leaves_;
  request.row_keys = requested_row_keys_;
  return request;
}

bool LockOwner::should_record_rows() const {
  return conflict_count_ >= kConflictCountForLeafReservation && may_have_entry_;
}

void LockOwner::record_row(LockKey key) { add_distinct_key(requested_row_keys_, key); }

void LockOwner::record_conflict(WallTime transaction_time, TimePoint start_time,
                                std::shared_ptr<const sql::Statement> statement,
                                std::span<const PageId> leaves) {
  if (conflict_count_ % kMaxConflictCount == 0) {
    conflict_count_ = 0;
    first_attempt_time_ = transaction_time;
    avoids_lock_waits_ = false;
    conflicting_statements_.clear();
    conflicting_leaves_.clear();
    requested_row_keys_.clear();
  }
  ++conflict_count_;
  failed_statement_hash_ = first_statement_hash_;
  attempt_duration_ = TimePoint::clock::now() - start_time;
  if (statement && !should_reserve_rows(*statement)) conflicting_statements_.push_back(std::move(statement));
  for (const PageId leaf : leaves) add_distinct_key(conflicting_leaves_, leaf);
  has_new_conflict_ = true;
}

void LockOwner::end_transaction(bool is_explicit) {
  release_locks();
  if (first_read_time_) attempt_duration_ = TimePoint::clock::now() - *first_read_time_;
  first_read_time_.reset();
  // A driver's own statements between two attempts do not end the series.
  if (!std::exchange(has_new_conflict_, false) && is_explicit) clear_conflicts();
}

void LockOwner::clear_conflicts() {
  conflict_count_ = 0;
  conflicting_statements_.clear();
}

}  // namespace redoguard
