#include "query/program/row_lock_table.h"

#include <algorithm>

namespace redoguard {
namespace {

// An owner with claims blocks others while it waits, so it passes requests that are older by up to this.
constexpr auto kHolderPriorityBoost = 10s;

// One call visits about this many entries of released claims.
constexpr size_t kMaxReleaseStepSize = 512;

// In list_keys, it says that the table of `table_key` is locked whole.
LockKey get_whole_table_key(LockKey table_key) { return ~table_key; }

bool is_reservation(const Lock& lock) { return lock.kind == LockKind::kReservation; }

}  // namespace

bool RowLockTable::Holder::conflicts_with(const Request& request, const Lock& lock) const {
  return owner_id != request.owner_id && sql::are_conflicting(strength, lock.strength) &&
         !(kind == LockKind::kIntention && lock.kind == kind) &&
         !(kind == LockKind::kReservation && request.ignores_reservations) &&
         // A commit names a reservation only to wait for it.
         !(request.is_commit && is_reservation(lock) && kind != lock.kind);
}

bool RowLockTable::Holder::covers_lock(uint64_t requester_id, const Lock& lock) const {
  return owner_id == requester_id && strength >= lock.strength && savepoint_number <= lock.savepoint_number &&
         (kind == lock.kind || kind == LockKind::kRow || kind == LockKind::kTable);
}

bool RowLockTable::acquire_locks(const Request& request, std::span<const Lock> locks) {
  // So that memory is freed faster than it is taken.
  remove_void_holders(2 * locks.size());
  Owner& owner = owners_[request.owner_id];
  remove_request(owner);
  // Their release, or the answer that reported them, was lost.
  if (owner.lock_count > 0 && owner.lock_generation != request.lock_generation) release_claims(owner, 0);
  static_cast<Request&>(owner) = request;
  owner.queue_time =
      request.is_commit ? WallTime{} : request.priority - (owner.claims.empty() ? 0s : kHolderPriorityBoost);
  const auto blocked_lock =
      std::ranges::find_if(locks, [&](const Lock& lock) { return is_blocked(owner, lock); });
  const bool is_available = blocked_lock == locks.end();
  if (is_available) {
    claim_locks(owner, locks);
  } else {
    owner.requested_locks.assign(locks.begin(), request.has_tried_locks ? blocked_lock + 1 : locks.end());
    // A wait for a reservation starts no idle timer.
    std::ranges::stable_partition(owner.requested_locks, std::not_fn(is_reservation));
    set_deadline(owner, kRequestTimer, now_ + kRequestTimeout);
    advance_request(owner);
  }
  finish_change(owner);
  return is_available;
}

void RowLockTable::withdraw_request(uint64_t owner_id) {
  const auto found = owners_.find(owner_id);
  if (found == owners_.end()) return;
  dequeue_owner(found->second);
  set_deadline(found->second, kRequestTimer, now_ + kWithdrawalTimeout);
  finish_change(found->second);
}

void RowLockTable::release_locks(uint64_t owner_id, uint64_t min_savepoint_number) {
  const auto found = owners_.find(owner_id);
  if (found == owners_.end()) return;
  remove_request(found->second);
  release_claims(found->second, min_savepoint_number);
  finish_change(found->second);
}

void RowLockTable::renew_locks(uint64_t owner_id) {
  const auto found = owners_.find(owner_id);
  if (found == owners_.end()) return;
  Owner& owner = found->second;
  if (owner.deadlines[kRequestTimer]) set_deadline(owner, kRequestTimer, now_ + kRequestTimeout);
  if (!owner.deadlines[kIdleTimer]) return;
  set_deadline(owner, kIdleTimer,
               has_waiter(owner, owner.claims) ? std::optional(now_ + owner.idle_timeout) : std::nullopt);
}

void RowLockTable::release_all_locks() {
  owners_.clear();
  entries_.clear();
  bulk_releases_.clear();
  table_keys_.clear();
  deadlines_.clear();
  reservation_count_ = 0;
}

void RowLockTable::advance_time(TimePoint now) {
  now_ = now;
  remove_void_holders(kMaxReleaseStepSize);
  while (!deadlines_.empty() && std::get<TimePoint>(*deadlines_.begin()) <= now) {
    const auto [deadline, owner_id, timer] = *deadlines_.begin();
    deadlines_.erase(deadlines_.begin());
    expire_timer(owners_.at(owner_id), timer);
  }
}

void RowLockTable::expire_timer(Owner& owner, Timer timer) {
  if (timer == kRequestTimer) {
    remove_request(owner);
  } else if (owner.deadlines[kRequestTimer]) {
    // An owner that waits is not idle.
    const Duration duration = timer == kIdleTimer ? owner.idle_timeout : owner.reservation_duration;
    set_deadline(owner, timer, now_ + std::max(duration, kWithdrawalTimeout));
  } else if (timer == kReservationTimer) {
    remove_claims(owner, is_reservation);
  } else if (has_waiter(owner, owner.claims)) {
    return release_locks(owner.owner_id);
  }
  finish_change(owner);
}

std::vector<RowLockTable::Wait> RowLockTable::list_waits() const {
  std::vector<Wait> waits;
  for (const auto& [owner_id, owner] : owners_) {
    if (!owner.awaited_lock) continue;
    Wait& wait = waits.emplace_back(Wait{owner_id});
    for (const Holder& holder : get_competing_holders(*owner.awaited_lock)) {
      if (holder.conflicts_with(owner, *owner.awaited_lock)) wait.blocker_ids.push_back(holder.owner_id);
    }
  }
  std::ranges::sort(waits, {}, &Wait::owner_id);
  return waits;
}

std::vector<LockKey> RowLockTable::list_keys() const {
  const bool lists_rows = entries_.size() <= kMaxListedKeyCount;
  std::vector<LockKey> keys;
  if (lists_rows) {
    for (const auto& [key, entry] : entries_) {
      if (!get_holders(key).empty()) keys.push_back(key);
    }
  } else {
    keys.assign(table_keys_.begin(), table_keys_.end());
  }
  for (const LockKey key : table_keys_) {
    if (!lists_rows || !get_competing_holders({key, LockKind::kIntention}).empty())
      keys.push_back(get_whole_table_key(key));
  }
  std::ranges::sort(keys);
  return keys;
}

bool RowLockTable::has_remote_conflict(const Lock& lock) const {
  return remote_keys_.contains(lock.kind == LockKind::kIntention ? get_whole_table_key(lock.key) : lock.key);
}

bool RowLockTable::has_conflict(const Request& request, const Lock& lock) const {
  return std::ranges::any_of(get_competing_holders(lock), [&](const Holder& holder) {
    return holder.is_claimed && holder.conflicts_with(request, lock);
  });
}

std::optional<UnavailableRow> RowLockTable::find_unavailable_row(uint64_t owner_id, const Lock& lock) const {
  std::optional<UnavailableRow> row;
  for (const Holder& holder : get_holders(lock.key)) {
    if (holder.kind != LockKind::kRow) continue;
    if (holder.owner_id == owner_id && holder.is_claimed && holder.strength >= lock.strength)
      return std::nullopt;
    if (holder.conflicts_with({owner_id}, lock) && (!row || row->strength < holder.strength))
      row = {lock.key, holder.strength};
  }
  return row;
}

std::vector<UnavailableRow> RowLockTable::list_unavailable_rows(uint64_t owner_id) const {
  std::vector<UnavailableRow> rows;
  size_t key_count = 0;
  for (const auto& [key, entry] : entries_) {
    if (++key_count > kMaxListedKeyCount) break;
    if (const std::optional<UnavailableRow> row = find_unavailable_row(owner_id, {key})) rows.push_back(*row);
  }
  return rows;
}

size_t RowLockTable::get_lock_count(uint64_t owner_id) const {
  const auto found = owners_.find(owner_id);
  return found == owners_.end() ? 0 : found->second.lock_count;
}

bool RowLockTable::has_locks(uint64_t owner_id, uint32_t lock_generation) const {
  return get_lock_count(owner_id) > 0 && owners_.at(owner_id).lock_generation == lock_generation;
}

bool RowLockTable::is_claimed_by(const Lock& lock, uint64_t owner_id) const {
  return std::ranges::any_of(get_holders(lock.key), [&](const Holder& holder) {
    return holder.covers_lock(owner_id, lock) && holder.is_claimed;
  });
}

bool RowLockTable::is_reserved_by_other(LockKey key, uint64_t owner_id) const {
  return std::ranges::any_of(get_holders(key), [&](const Holder& holder) {
    return holder.is_claimed && holder.kind == LockKind::kReservation && holder.owner_id != owner_id;
  });
}

bool RowLockTable::has_claim(uint64_t owner_id) const {
  const auto found = owners_.find(owner_id);
  return found != owners_.end() && !found->second.claims.empty();
}

RowLockTable::Entry* RowLockTable::find_entry(LockKey key) const {
  const auto found = entries_.find(key);
  if (found == entries_.end()) return nullptr;
  Entry& entry = found->second;
  if (entry.release_count == release_count_) return &entry;
  entry.release_count = release_count_;
  auto& holders = entry.holders;
  holders.erase(std::remove_if(holders.begin(), holders.end(), std::bind_front(&RowLockTable::is_void, this)),
                holders.end());
  entry.intention_count = std::ranges::count(holders, LockKind::kIntention, &Holder::kind);
  return &entry;
}

bool RowLockTable::is_void(const Holder& holder) const {
  const auto [first, last] = bulk_releases_.equal_range(holder.owner_id);
  return holder.is_claimed && std::any_of(first, last, [&](const auto& release) {
           return holder.release_count < release.second.number &&
                  holder.savepoint_number >= release.second.min_savepoint_number;
         });
}

void RowLockTable::remove_void_holders(size_t max_count) {
  for (; max_count > 0 && !bulk_releases_.empty(); --max_count) {
    std::vector<Lock>& claims = bulk_releases_.begin()->second.claims;
    const LockKey key = claims.back().key;
    if (const Entry* entry = find_entry(key);
        entry != nullptr && entry->holders.empty() && entry->queue.empty())
      erase_entry(key);
    claims.pop_back();
    if (claims.empty()) bulk_releases_.erase(bulk_releases_.begin());
  }
}

std::span<const RowLockTable::Holder> RowLockTable::get_holders(LockKey key) const {
  const Entry* entry = find_entry(key);
  if (entry == nullptr) return {};
  return entry->holders;
}

std::span<const RowLockTable::Holder> RowLockTable::get_competing_holders(const Lock& lock) const {
  const Entry* entry = find_entry(lock.key);
  if (entry == nullptr ||
      (lock.kind == LockKind::kIntention && entry->intention_count == entry->holders.size()))
    return {};
  return entry->holders;
}

bool RowLockTable::is_blocked(const Owner& owner, const Lock& lock) const {
  return std::ranges::any_of(get_competing_holders(lock), [&](const Holder& holder) {
    if (!holder.conflicts_with(owner, lock)) return false;
    if (holder.is_claimed) return true;
    const Owner& other = owners_.at(holder.owner_id);
    return !other.awaited_lock || (owner.claims.empty() && QueueOrder()(&other, &owner) &&
                                   *entries_.at(other.awaited_lock->key).queue.begin() == &other);
  });
}

bool RowLockTable::has_waiter(const Owner& owner, std::span<const Lock> claims) const {
  return std::ranges::any_of(claims, [&](const Lock& claim) {
    const Holder holder{owner.owner_id, claim.savepoint_number, claim.kind, claim.strength};
    return !is_reservation(claim) &&
           std::ranges::any_of(entries_.at(claim.key).queue, [&](const Owner* waiter) {
             return !is_reservation(*waiter->awaited_lock) &&
                    holder.conflicts_with(*waiter, *waiter->awaited_lock);
           });
  });
}

void RowLockTable::add_holder(Owner& owner, const Lock& lock, bool is_claimed) {
  Entry* found = find_entry(lock.key);
  Entry& entry = found != nullptr ? *found : entries_[lock.key];
  if (std::ranges::any_of(entry.holders,
                          [&](const Holder& holder) { return holder.covers_lock(owner.owner_id, lock); }))
    return;
  entry.holders.push_back(
      {owner.owner_id, lock.savepoint_number, lock.kind, lock.strength, is_claimed, release_count_});
  if (lock.kind == LockKind::kIntention) ++entry.intention_count;
  if (lock.kind == LockKind::kIntention || lock.kind == LockKind::kTable) table_keys_.insert(lock.key);
  (is_claimed ? owner.claims : owner.grants).push_back(lock);
  if (is_claimed) ++(is_reservation(lock) ? reservation_count_ : owner.lock_count);
}

void RowLockTable::remove_holder(Owner& owner, const Lock& lock, bool is_claimed) {
  Entry& entry = *find_entry(lock.key);
  *std::ranges::find_if(entry.holders, [&](const Holder& holder) {
    return holder.owner_id == owner.owner_id && holder.kind == lock.kind &&
           holder.strength == lock.strength && holder.savepoint_number == lock.savepoint_number;
  }) = entry.holders.back();
  entry.holders.pop_back();
  if (lock.kind == LockKind::kIntention) --entry.intention_count;
  if (is_claimed) --(is_reservation(lock) ? reservation_count_ : owner.lock_count);
  unserved_keys_.push_back(lock.key);
}

void RowLockTable::claim_locks(Owner& owner, std::span<const Lock> locks) {
  const size_t previous_count = owner.claims.size();
  for (const Lock& lock : locks) add_holder(owner, lock, true);
  const std::span<const Lock> new_claims = std::span(owner.claims).subspan(previous_count);
  if (std::ranges::any_of(new_claims, is_reservation))
    set_deadline(owner, kReservationTimer, now_ + owner.reservation_duration);
  if (has_waiter(owner, new_claims)) set_deadline(owner, kIdleTimer, now_ + owner.idle_timeout);
}

void RowLockTable::remove_claims(Owner& owner, absl::FunctionRef<bool(const Lock&)> should_remove) {
  std::erase_if(owner.claims, [&](const Lock& lock) {
    if (!should_remove(lock)) return false;
    remove_holder(owner, lock, true);
    return true;
  });
}

void RowLockTable::release_claims(Owner& owner, uint64_t min_savepoint_number) {
  const auto is_released = [&](const Lock& lock) { return lock.savepoint_number >= min_savepoint_number; };
  if (std::cmp_less_equal(std::ranges::count_if(owner.claims, is_released), kMaxReleaseStepSize))
    return remove_claims(owner, is_released);
  std::vector<Lock> claims;
  std::ranges::copy_if(owner.claims, std::back_inserter(claims), is_released);
  std::erase_if(owner.claims, is_released);
  for (const Lock& lock : claims) {
    --(is_reservation(lock) ? reservation_count_ : owner.lock_count);
    // list_keys may describe the rows by their table.
    if (lock.kind == LockKind::kIntention || lock.kind == LockKind::kTable)
      unserved_keys_.push_back(lock.key);
  }
  bulk_releases_.emplace(owner.owner_id,
                         BulkRelease{++release_count_, min_savepoint_number, std::move(claims)});
  for (const auto& [owner_id, waiter] : owners_) {
    if (waiter.awaited_lock) unserved_keys_.push_back(waiter.awaited_lock->key);
  }
  // The order of `owners_` differs between processes, and the simulator must be deterministic.
  std::ranges::sort(unserved_keys_);
  unserved_keys_.erase(std::unique(unserved_keys_.begin(), unserved_keys_.end()), unserved_keys_.end());
}

void RowLockTable::advance_request(Owner& owner) {
  for (const Lock& lock : owner.requested_locks) {
    if (is_blocked(owner, lock)) return enqueue_owner(owner, lock);
    add_holder(owner, lock, false);
  }
  resume_owner(owner);
}

void RowLockTable::enqueue_owner(Owner& owner, Lock lock) {
  owner.awaited_lock = lock;
  entries_.at(lock.key).queue.insert(&owner);
  // Otherwise overlapping transactions on different rows would starve it.
  if (lock.kind == LockKind::kTable) add_holder(owner, lock, false);
  for (const Holder& holder : get_holders(lock.key)) {
    if (is_reservation(lock) || !holder.is_claimed || !holder.conflicts_with(owner, lock)) continue;
    Owner& blocker = owners_.at(holder.owner_id);
    set_deadline(blocker, kIdleTimer, blocker.deadlines[kIdleTimer].value_or(now_ + blocker.idle_timeout));
  }
  resolve_deadlocks(owner);
}

void RowLockTable::dequeue_owner(Owner& owner) {
  const std::optional<Lock> lock = std::exchange(owner.awaited_lock, std::nullopt);
  if (!lock) return;
  Entry& entry = entries_.at(lock->key);
  entry.queue.erase(&owner);
  if (entry.holders.empty()) unserved_keys_.push_back(lock->key);
}

void RowLockTable::remove_request(Owner& owner) {
  dequeue_owner(owner);
  for (const Lock& lock : std::exchange(owner.grants, {})) remove_holder(owner, lock, false);
  owner.requested_locks.clear();
  set_deadline(owner, kRequestTimer, std::nullopt);
}

void RowLockTable::resume_owner(Owner& owner) {
  set_deadline(owner, kRequestTimer, now_ + kRequestTimeout);
  resumed_owners_.push_back(owner.owner_id);
}

void RowLockTable::resolve_deadlocks(Owner& owner) {
  while (!owner.claims.empty()) {
    absl::flat_hash_set<uint64_t> visited_ids;
    const std::optional<DeadlockVictim> victim = find_deadlock_victim(owner, owner, visited_ids);
    if (!victim) return;
    if (victim->loses_only_reservations) {
      remove_claims(*victim->owner, is_reservation);
      continue;
    }
    release_claims(*victim->owner, 0);
    remove_request(*victim->owner);
    resume_owner(*victim->owner);
  }
}

std::optional<RowLockTable::DeadlockVictim> RowLockTable::find_deadlock_victim(
    const Owner& owner, const Owner& target, absl::flat_hash_set<uint64_t>& visited_ids) {
  if (!owner.awaited_lock || !visited_ids.insert(owner.owner_id).second) return std::nullopt;
  const auto get_rank = [](const DeadlockVictim& victim) {
    return std::pair(victim.loses_only_reservations, victim.owner->priority);
  };
  for (const Holder& holder : get_holders(owner.awaited_lock->key)) {
    if (!holder.is_claimed || !holder.conflicts_with(owner, *owner.awaited_lock)) continue;
    const DeadlockVictim blocker{&owners_.at(holder.owner_id), holder.kind == LockKind::kReservation};
    if (blocker.owner == &target) return blocker;
    if (const auto victim = find_deadlock_victim(*blocker.owner, target, visited_ids))
      return std::ranges::max(*victim, blocker, {}, get_rank);
  }
  return std::nullopt;
}

void RowLockTable::finish_change(Owner& owner) {
  while (!unserved_keys_.empty()) {
    const LockKey key = unserved_keys_.back();
    unserved_keys_.pop_back();
    serve_queue(key);
  }
  if (!owner.claims.empty() || owner.deadlines[kRequestTimer]) return;
  set_deadline(owner, kReservationTimer, std::nullopt);
  set_deadline(owner, kIdleTimer, std::nullopt);
  owners_.erase(owners_.find(owner.owner_id));
}

void RowLockTable::serve_queue(LockKey key) {
  while (const Entry* entry = find_entry(key)) {
    const auto next = std::ranges::find_if(
        entry->queue, [this](const Owner* waiter) { return !is_blocked(*waiter, *waiter->awaited_lock); });
    if (next == entry->queue.end()) {
      if (entry->holders.empty()) erase_entry(key);
      return;
    }
    Owner& owner = **next;
    add_holder(owner, *owner.awaited_lock, false);
    dequeue_owner(owner);
    advance_request(owner);
  }
}

void RowLockTable::erase_entry(LockKey key) {
  table_keys_.erase(key);
  entries_.erase(key);
}

void RowLockTable::set_deadline(Owner& owner, Timer timer, std::optional<TimePoint> deadline) {
  if (const std::optional<TimePoint> previous = std::exchange(owner.deadlines[timer], deadline))
    deadlines_.erase({*previous, owner.owner_id, timer});
  if (deadline) deadlines_.emplace(*deadline, owner.owner_id, timer);
}

}  // namespace redoguard
