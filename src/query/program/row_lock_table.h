#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "common/base/time.h"
#include "query/program/row_lock.h"

namespace redoguard {

// The locks and reservations of one executor, and the transactions that wait for them.
//
// A request *claims* all its locks at once. Until then it waits in the queue of its first unavailable lock,
// and the earlier ones are only *granted*. A grant blocks no commit. While its owner waits, it blocks only
// younger owners without claims, and only if its owner is first in its queue. So the oldest request is never
// starved, and only claims can form a deadlock.
class RowLockTable {
 public:
  // How long the grants of a withdrawn request last.
  static constexpr Duration kWithdrawalTimeout = 100ms;
  // How long any other request lasts unless it is repeated or renewed.
  static constexpr Duration kRequestTimeout = 2s;
  // An owner with more claims should lock whole tables.
  static constexpr size_t kMaxRowLockCount = 100'000;
  // With more keys, list_keys describes each table as locked whole.
  static constexpr size_t kMaxListedKeyCount = 4096;

  struct Request {
    uint64_t owner_id = 0;
    WallTime priority{};              // The earlier one goes first, and survives a deadlock.
    Duration reservation_duration{};  // Of all its reservations, from the last new one.
    Duration idle_timeout{};          // How long it may block another owner without a renewal.
    // The session changes it with each attempt to take a first lock. An owner loses its locks only all at
    // once, so the table that has this generation has all locks that the session knows of.
    uint32_t lock_generation = 0;
    bool is_commit = false;  // A commit precedes all reads, because it releases its locks at once.
    bool ignores_reservations = false;
    // Its locks depend on which rows are available, so it waits only for the first one that is not.
    bool has_tried_locks = false;
  };

  struct Wait {
    uint64_t owner_id = 0;
    std::vector<uint64_t> blocker_ids;
  };

  // Claims `locks` and returns true, or queues the request in place of the owner's previous one. If that
  // closes a cycle of waits, the youngest owner whose reservation is in the cycle loses its reservations.
  // Without one, the youngest owner loses all its locks.
  [[nodiscard]] bool acquire_locks(const Request& request, std::span<const Lock> locks);
  // Takes the owner out of its queue. If the request is repeated, its priority restores its position.
  void withdraw_request(uint64_t owner_id);
  // Removes the owner's request, and its claims with at least `min_savepoint_number`.
  void release_locks(uint64_t owner_id, uint64_t min_savepoint_number = 0);
  // Restarts the idle timeout of the owner, and the timeout of its request.
  void renew_locks(uint64_t owner_id);
  // Also forgets all requests.
  void release_all_locks();
  // Sets the current time, releases what has expired, and frees some of the memory of large releases.
  void advance_time(TimePoint now);
  // The owners whose waits have ended since the last call. Each must repeat its request.
  [[nodiscard]] std::vector<uint64_t> take_resumed_owners() { return std::exchange(resumed_owners_, {}); }

  // The queued owners, each with the holders that conflict with the lock for which it waits.
  [[nodiscard]] std::vector<Wait> list_waits() const;
  // For set_remote_keys of the other instances.
  [[nodiscard]] std::vector<LockKey> list_keys() const;
  void set_remote_keys(std::span<const LockKey> keys) { remote_keys_ = {keys.begin(), keys.end()}; }
  // Whether another instance may have a lock that conflicts with `lock`.
  [[nodiscard]] bool has_remote_conflict(const Lock& lock) const;

  [[nodiscard]] bool is_empty() const { return owners_.empty() && remote_keys_.empty(); }
  [[nodiscard]] bool may_have_reservations() const { return reservation_count_ > 0 || !remote_keys_.empty(); }
  // Whether a claim of another owner conflicts with `lock`.
  [[nodiscard]] bool has_conflict(const Request& request, const Lock& lock) const;
  // For SKIP LOCKED and NOWAIT: the strongest claim or grant of another owner that keeps this one from
  // `lock`. A reservation does not count.
  [[nodiscard]] std::optional<UnavailableRow> find_unavailable_row(uint64_t owner_id, const Lock& lock) const;
  // Those for the strongest lock on each row, among the first kMaxListedKeyCount keys.
  [[nodiscard]] std::vector<UnavailableRow> list_unavailable_rows(uint64_t owner_id) const;
  // The number of the owner's claims other than reservations.
  [[nodiscard]] size_t get_lock_count(uint64_t owner_id) const;
  [[nodiscard]] bool has_locks(uint64_t owner_id, uint32_t lock_generation) const;
  // Whether the owner has claimed `lock` or a stronger one.
  [[nodiscard]] bool is_claimed_by(const Lock& lock, uint64_t owner_id) const;
  [[nodiscard]] bool is_reserved_by_other(LockKey key, uint64_t owner_id) const;
  [[nodiscard]] bool has_claim(uint64_t owner_id) const;

 private:
  enum Timer : uint8_t { kRequestTimer, kReservationTimer, kIdleTimer, kTimerCount };

  struct Owner : Request {
    WallTime queue_time{};  // Orders the queues.
    std::vector<Lock> claims;
    size_t lock_count = 0;
    std::vector<Lock> grants;
    std::vector<Lock> requested_locks;
    std::optional<Lock> awaited_lock;
    // The idle timer starts when another owner waits, and keeps its deadline if none does by then.
    std::array<std::optional<TimePoint>, kTimerCount> deadlines;
  };
  struct QueueOrder {
    bool operator()(const Owner* left, const Owner* right) const {
      return std::tie(left->queue_time, left->owner_id) < std::tie(right->queue_time, right->owner_id);
    }
  };
  struct Holder {
    [[nodiscard]] bool conflicts_with(const Request& request, const Lock& lock) const;
    [[nodiscard]] bool covers_lock(uint64_t requester_id, const Lock& lock) const;

    uint64_t owner_id = 0;
    uint64_t savepoint_number = 0;
    LockKind kind{};
    sql::LockStrength strength{};
    bool is_claimed = false;
    uint32_t release_count = 0;  // That of the table when it was added.
  };
  struct Entry {
    absl::InlinedVector<Holder, 1> holders;
    uint32_t intention_count = 0;  // Of `holders`.
    uint32_t release_count = 0;    // That of the table when `holders` last had no void one.
    absl::btree_set<Owner*, QueueOrder> queue;
  };
  struct DeadlockVictim {
    Owner* owner = nullptr;
    bool loses_only_reservations = false;
  };

  // Removing many holders in one step would stall the writer. They are void at once, and stay in their
  // entries until find_entry meets them.
  struct BulkRelease {
    uint32_t number = 0;  // It covers the claims with a lower Holder::release_count.
    uint64_t min_savepoint_number = 0;
    std::vector<Lock> claims;  // Whose entries have not been visited.
  };

  // Removes the void holders of the entry. nullptr if there is no entry.
  [[nodiscard]] Entry* find_entry(LockKey key) const;
  [[nodiscard]] bool is_void(const Holder& holder) const;
  // Visits the entries of up to `max_count` claims of `bulk_releases_`.
  void remove_void_holders(size_t max_count);
  [[nodiscard]] std::span<const Holder> get_holders(LockKey key) const;
  // Like get_holders, but empty if they are all intentions, as `lock` is.
  [[nodiscard]] std::span<const Holder> get_competing_holders(const Lock& lock) const;
  [[nodiscard]] bool is_blocked(const Owner& owner, const Lock& lock) const;
  // Whether another owner waits for one of these claims, other than for a reservation.
  [[nodiscard]] bool has_waiter(const Owner& owner, std::span<const Lock> claims) const;
  // Does nothing if `owner` already holds such a lock.
  void add_holder(Owner& owner, const Lock& lock, bool is_claimed);
  void remove_holder(Owner& owner, const Lock& lock, bool is_claimed);
  void claim_locks(Owner& owner, std::span<const Lock> locks);
  void remove_claims(Owner& owner, absl::FunctionRef<bool(const Lock&)> should_remove);
  // Removes the claims with at least `min_savepoint_number`, without visiting their entries if they are many.
  void release_claims(Owner& owner, uint64_t min_savepoint_number);
  // Grants the requested locks up to the first unavailable one, and then either queues or resumes `owner`.
  void advance_request(Owner& owner);
  void enqueue_owner(Owner& owner, Lock lock);
  void dequeue_owner(Owner& owner);
  void remove_request(Owner& owner);
  void resume_owner(Owner& owner);
  void resolve_deadlocks(Owner& owner);
  // nullopt if no path of waits leads from `owner` to `target`.
  std::optional<DeadlockVictim> find_deadlock_victim(const Owner& owner, const Owner& target,
                                                     absl::flat_hash_set<uint64_t>& visited_ids);
  // Ends each change: serves the queues of `unserved_keys_`, and removes what is unused, possibly `owner`.
  void finish_change(Owner& owner);
  void serve_queue(LockKey key);
  void erase_entry(LockKey key);
  void expire_timer(Owner& owner, Timer timer);
  void set_deadline(Owner& owner, Timer timer, std::optional<TimePoint> deadline);

  TimePoint now_;
  absl::node_hash_map<uint64_t, Owner> owners_;
  mutable absl::flat_hash_map<LockKey, Entry> entries_;        // Queries remove void holders.
  absl::btree_multimap<uint64_t, BulkRelease> bulk_releases_;  // By owner.
  uint32_t release_count_ = 0;                                 // The last BulkRelease::number.
  absl::btree_set<LockKey> table_keys_;                        // Of `entries_`.
  size_t reservation_count_ = 0;                               // Of the claims.
  absl::flat_hash_set<LockKey> remote_keys_;
  absl::btree_set<std::tuple<TimePoint, uint64_t, Timer>> deadlines_;
  std::vector<LockKey> unserved_keys_;
  std::vector<uint64_t> resumed_owners_;
};

}  // namespace redoguard
