#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <span>
#include <vector>

#include "common/base/time.h"

namespace redoguard {

// The hash of a row or a leaf. A collision only makes a transaction wait.
using ReservationKey = uint64_t;

// Exclusive, expiring reservations that make transactions on the same rows run in the order of their age.
// They are advisory: validation at commit does not rely on them.
//
// A request is granted all its keys at once. It may pass older requests that wait for other keys, except one
// that is first in all its queues; so the oldest request is always served next. A granted key is *claimed*
// when its owner has read the row. Only a claimed key blocks commits.
class ReservationTable {
 public:
  // How long a grant stays unclaimed before it passes to the next request.
  static constexpr Duration kClaimTimeout = 100ms;
  // How long a request stays queued unless it is repeated.
  static constexpr Duration kQueueTimeout = 2s;

  struct Request {
    uint64_t owner_id = 0;
    WallTime priority{};     // The earlier one goes first, and survives a deadlock.
    Duration duration{};     // How long all keys of the owner stay reserved after it claims another one.
    bool is_commit = false;  // A commit precedes all reads, because it releases its keys at once.
  };

  // Claims `keys` and returns true, or queues the request in place of the owner's previous one. If that
  // closes a cycle of waits, the youngest owner in the cycle loses its keys. A read gives up its unclaimed
  // keys that are not in `keys`.
  [[nodiscard]] bool acquire_keys(const Request& request, std::span<const ReservationKey> keys);
  // Removes the owner's request, which may be of a failed instance. If the request is repeated, its priority
  // restores its position; otherwise the owner's keys are released after kClaimTimeout.
  void withdraw_request(uint64_t owner_id);
  // Also removes the owner's request.
  void release_keys(uint64_t owner_id);
  // Sets the current time and releases what has expired.
  void advance_time(TimePoint now);
  // The owners whose queued requests have been granted since the last call. Each must repeat its request.
  [[nodiscard]] std::vector<uint64_t> take_granted_owners() { return std::exchange(granted_owners_, {}); }

  [[nodiscard]] bool is_empty() const { return owners_.empty(); }
  [[nodiscard]] bool is_claimed_by_other(ReservationKey key, uint64_t owner_id) const;
  [[nodiscard]] bool is_claimed_by(ReservationKey key, uint64_t owner_id) const;
  [[nodiscard]] bool has_claim(uint64_t owner_id) const;
  // Whether another owner has claimed `key`, or was granted it while `owner_id` has claimed nothing.
  [[nodiscard]] bool blocks_read(ReservationKey key, uint64_t owner_id) const;

 private:
  struct Owner {
    uint64_t id = 0;
    WallTime priority{};
    WallTime queue_time{};  // Orders the queues.
    TimePoint deadline;
    std::vector<ReservationKey> held_keys;
    std::vector<ReservationKey> awaited_keys;
  };
  struct QueueOrder {
    bool operator()(const Owner* left, const Owner* right) const {
      return std::tie(left->queue_time, left->id) < std::tie(right->queue_time, right->id);
    }
  };
  struct Entry {
    Owner* holder = nullptr;
    bool is_claimed = false;
    absl::btree_set<Owner*, QueueOrder> queue;
  };

  // Returns the keys for which `owner` waited.
  std::vector<ReservationKey> dequeue_owner(Owner& owner);
  [[nodiscard]] bool is_first_in_all_queues(const Owner& owner) const;
  [[nodiscard]] bool has_claim(const Owner& owner) const;
  [[nodiscard]] bool is_grantable(const Owner& owner) const;
  void grant_keys(Owner& owner);
  void revoke_keys(Owner& owner) { free_keys(std::exchange(owner.held_keys, {})); }
  void revoke_unneeded_keys(Owner& owner, std::span<const ReservationKey> needed_keys);
  void free_keys(std::span<const ReservationKey> keys);
  // Grants each free key of `keys` if possible, and removes the unused entries.
  void serve_queues(std::span<const ReservationKey> keys);
  // The youngest owner on a path of waits from `owner` to `target`, or nullptr if there is no such path.
  // One that has claimed nothing precedes the others, because it loses only its turn.
  Owner* find_deadlock_victim(Owner& owner, const Owner& target, std::vector<const Owner*>& visited) const;
  void set_deadline(Owner& owner, TimePoint deadline);

  TimePoint now_;
  absl::node_hash_map<uint64_t, Owner> owners_;
  absl::flat_hash_map<ReservationKey, Entry> entries_;
  absl::btree_set<std::pair<TimePoint, uint64_t>> deadlines_;
  std::vector<uint64_t> granted_owners_;
};

}  // namespace redoguard
