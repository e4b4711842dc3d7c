#include "query/program/reservation_table.h"

#include <algorithm>

namespace redoguard {
namespace {

// An owner that holds keys blocks others while it waits, so it passes requests that are older by up to this.
constexpr auto kHolderPriorityBoost = 10s;

}  // namespace

bool ReservationTable::acquire_keys(const Request& request, std::span<const ReservationKey> keys) {
  Owner& owner = owners_[request.owner_id];
  const std::vector<ReservationKey> previous_keys = dequeue_owner(owner);
  if (!request.is_commit) revoke_unneeded_keys(owner, keys);
  owner.id = request.owner_id;
  owner.priority = request.priority;
  owner.queue_time = request.is_commit
                         ? WallTime{}
                         : request.priority - (owner.held_keys.empty() ? 0s : kHolderPriorityBoost);
  for (const ReservationKey key : keys) {
    Entry& entry = entries_[key];
    if (entry.holder != &owner && entry.queue.insert(&owner).second) owner.awaited_keys.push_back(key);
  }
  while (!owner.held_keys.empty()) {
    std::vector<const Owner*> visited;
    Owner* victim = find_deadlock_victim(owner, owner, visited);
    if (victim == nullptr) break;
    revoke_keys(*victim);
  }
  if (is_grantable(owner)) grant_keys(owner);
  serve_queues(previous_keys);
  if (!owner.awaited_keys.empty()) {
    set_deadline(owner, now_ + kQueueTimeout);
    return false;
  }
  bool has_new_claim = owner.held_keys.empty();
  for (const ReservationKey key : owner.held_keys) {
    has_new_claim |= !std::exchange(entries_.at(key).is_claimed, true);
  }
  if (has_new_claim) set_deadline(owner, now_ + request.duration);
  return true;
}

void ReservationTable::withdraw_request(uint64_t owner_id) {
  const auto found = owners_.find(owner_id);
  if (found == owners_.end()) return;
  serve_queues(dequeue_owner(found->second));
  set_deadline(found->second, now_ + kClaimTimeout);
}

void ReservationTable::release_keys(uint64_t owner_id) {
  auto node = owners_.extract(owner_id);
  if (node.empty()) return;
  Owner& owner = node.mapped();
  deadlines_.erase({owner.deadline, owner_id});
  const std::vector<ReservationKey> awaited_keys = dequeue_owner(owner);
  revoke_keys(owner);
  serve_queues(awaited_keys);
}

void ReservationTable::advance_time(TimePoint now) {
  now_ = now;
  while (!deadlines_.empty() && deadlines_.begin()->first <= now) release_keys(deadlines_.begin()->second);
}

bool ReservationTable::is_claimed_by_other(ReservationKey key, uint64_t owner_id) const {
  const auto found = entries_.find(key);
  return found != entries_.end() && found->second.is_claimed && found->second.holder->id != owner_id;
}

bool ReservationTable::is_claimed_by(ReservationKey key, uint64_t owner_id) const {
  const auto found = entries_.find(key);
  return found != entries_.end() && found->second.is_claimed && found->second.holder->id == owner_id;
}

bool ReservationTable::blocks_read(ReservationKey key, uint64_t owner_id) const {
  const auto found = entries_.find(key);
  if (found == entries_.end() || found->second.holder == nullptr || found->second.holder->id == owner_id)
    return false;
  return found->second.is_claimed || !has_claim(owner_id);
}

bool ReservationTable::has_claim(uint64_t owner_id) const {
  const auto owner = owners_.find(owner_id);
  return owner != owners_.end() && has_claim(owner->second);
}

bool ReservationTable::has_claim(const Owner& owner) const {
  return std::ranges::any_of(owner.held_keys,
                             [this](ReservationKey key) { return entries_.at(key).is_claimed; });
}

std::vector<ReservationKey> ReservationTable::dequeue_owner(Owner& owner) {
  for (const ReservationKey key : owner.awaited_keys) entries_.at(key).queue.erase(&owner);
  return std::exchange(owner.awaited_keys, {});
}

bool ReservationTable::is_first_in_all_queues(const Owner& owner) const {
  return std::ranges::all_of(owner.awaited_keys,
                             [&](ReservationKey key) { return *entries_.at(key).queue.begin() == &owner; });
}

bool ReservationTable::is_grantable(const Owner& owner) const {
  return std::ranges::all_of(owner.awaited_keys, [&](ReservationKey key) {
    const Entry& entry = entries_.at(key);
    const Owner& first = **entry.queue.begin();
    // An owner with keys always passes, because `first` may be waiting for one of them.
    return entry.holder == nullptr &&
           (&first == &owner || !owner.held_keys.empty() || !is_first_in_all_queues(first));
  });
}

void ReservationTable::grant_keys(Owner& owner) {
  for (const ReservationKey key : dequeue_owner(owner)) {
    entries_.at(key).holder = &owner;
    owner.held_keys.push_back(key);
  }
}

void ReservationTable::revoke_unneeded_keys(Owner& owner, std::span<const ReservationKey> needed_keys) {
  std::vector<ReservationKey> unneeded_keys;
  std::erase_if(owner.held_keys, [&](ReservationKey key) {
    if (entries_.at(key).is_claimed || std::ranges::count(needed_keys, key) > 0) return false;
    unneeded_keys.push_back(key);
    return true;
  });
  free_keys(unneeded_keys);
}

void ReservationTable::free_keys(std::span<const ReservationKey> keys) {
  for (const ReservationKey key : keys) {
    Entry& entry = entries_.at(key);
    entry.holder = nullptr;
    entry.is_claimed = false;
  }
  serve_queues(keys);
}

void ReservationTable::serve_queues(std::span<const ReservationKey> keys) {
  for (const ReservationKey key : keys) {
    const auto found = entries_.find(key);
    if (found == entries_.end() || found->second.holder != nullptr) continue;
    const auto& queue = found->second.queue;
    const auto next =
        std::ranges::find_if(queue, [this](const Owner* owner) { return is_grantable(*owner); });
    if (next != queue.end()) {
      Owner& owner = **next;
      grant_keys(owner);
      set_deadline(owner, now_ + kClaimTimeout);
      granted_owners_.push_back(owner.id);
    } else if (queue.empty()) {
      entries_.erase(found);
    }
  }
}

ReservationTable::Owner* ReservationTable::find_deadlock_victim(Owner& owner, const Owner& target,
                                                                std::vector<const Owner*>& visited) const {
  visited.push_back(&owner);
  for (const ReservationKey key : owner.awaited_keys) {
    Owner* holder = entries_.at(key).holder;
    if (holder == &target) return &owner;
    if (holder == nullptr || std::ranges::find(visited, holder) != visited.end()) continue;
    if (Owner* victim = find_deadlock_victim(*holder, target, visited)) {
      return std::pair(!has_claim(*victim), victim->priority) > std::pair(!has_claim(owner), owner.priority)
                 ? victim
                 : &owner;
    }
  }
  return nullptr;
}

void ReservationTable::set_deadline(Owner& owner, TimePoint deadline) {
  deadlines_.erase({std::exchange(owner.deadline, deadline), owner.id});
  deadlines_.emplace(deadline, owner.id);
}

}  // namespace redoguard
