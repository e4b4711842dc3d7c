#include "query/program/row_lock_table.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

namespace redoguard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kReservationDuration = 300ms;
constexpr Duration kIdleTimeout = 1s;

class RowLockTableTest : public testing::Test {
 protected:
  // A lower `owner_id` is older.
  bool acquire_locks(uint64_t owner_id, const std::vector<Lock>& locks) {
    return table_.acquire_locks({owner_id, WallTime(1h + owner_id * 1us), kReservationDuration, kIdleTimeout},
                                locks);
  }
  bool acquire_keys(uint64_t owner_id, const std::vector<LockKey>& keys) {
    std::vector<Lock> locks;
    std::ranges::transform(keys, std::back_inserter(locks), [](LockKey key) { return Lock{key}; });
    return acquire_locks(owner_id, locks);
  }
  bool reserve_key(uint64_t owner_id, LockKey key) {
    return acquire_locks(owner_id, {Lock::make_reservation(key)});
  }

  RowLockTable table_;
};

TEST_F(RowLockTableTest, RequestPassesOlderOneThatIsQueuedBehindOthers) {
  ASSERT_TRUE(acquire_keys(1, {10}));
  ASSERT_FALSE(acquire_keys(2, {10}));
  ASSERT_FALSE(acquire_keys(3, {20, 10}));
  EXPECT_TRUE(acquire_keys(4, {20}));
}

TEST_F(RowLockTableTest, FirstRequestOfAQueueBlocksOnlyItsEarlierKeys) {
  ASSERT_TRUE(acquire_keys(1, {10}));
  ASSERT_FALSE(acquire_keys(2, {20, 10, 30}));
  EXPECT_FALSE(acquire_keys(3, {20}));
  EXPECT_TRUE(acquire_keys(4, {30}));
  table_.release_locks(1);
  EXPECT_FALSE(acquire_keys(5, {10}));
  table_.release_locks(4);
  EXPECT_THAT(table_.take_resumed_owners(), ElementsAre(2));
}

TEST_F(RowLockTableTest, OnlyClaimedKeyBlocksCommits) {
  ASSERT_TRUE(acquire_keys(1, {10}));
  ASSERT_FALSE(acquire_keys(2, {10}));
  table_.release_locks(1);
  EXPECT_FALSE(table_.has_conflict({3}, {10}));
  ASSERT_TRUE(acquire_keys(2, {10}));
  EXPECT_TRUE(table_.has_conflict({3}, {10}));
  EXPECT_FALSE(table_.has_conflict({2}, {10}));
}

TEST_F(RowLockTableTest, ReservationsGrantsAndRequestsExpire) {
  ASSERT_TRUE(reserve_key(1, 10));
  ASSERT_FALSE(reserve_key(2, 10));
  table_.advance_time(TimePoint(kReservationDuration - 1ms));
  ASSERT_TRUE(reserve_key(1, 10));
  EXPECT_THAT(table_.take_resumed_owners(), IsEmpty());
  table_.advance_time(TimePoint(kReservationDuration));
  EXPECT_THAT(table_.take_resumed_owners(), ElementsAre(2));
  table_.advance_time(TimePoint(1s));
  ASSERT_FALSE(reserve_key(3, 10));
  table_.advance_time(TimePoint(kReservationDuration + RowLockTable::kRequestTimeout));
  EXPECT_THAT(table_.take_resumed_owners(), ElementsAre(3));
  table_.advance_time(TimePoint(kReservationDuration + 2 * RowLockTable::kRequestTimeout));
  EXPECT_TRUE(table_.is_empty());
}

TEST_F(RowLockTableTest, LockEndsOnlyAfterItsOwnerWasIdleWhileAnotherWaited) {
  ASSERT_TRUE(acquire_keys(1, {10}));
  ASSERT_FALSE(reserve_key(3, 10));
  table_.advance_time(TimePoint(1h));
  ASSERT_FALSE(acquire_keys(2, {10}));
  table_.advance_time(TimePoint(1h + 500ms));
  table_.renew_locks(1);
  table_.advance_time(TimePoint(1h + 499ms + kIdleTimeout));
  EXPECT_EQ(table_.get_lock_count(1), 1);
  table_.advance_time(TimePoint(1h + 500ms + kIdleTimeout));
  EXPECT_EQ(table_.get_lock_count(1), 0);
  EXPECT_THAT(table_.take_resumed_owners(), ElementsAre(2));
}

TEST_F(RowLockTableTest, IdleOwnerKeepsItsLockUntilTheNextWaiterArrives) {
  ASSERT_TRUE(acquire_keys(1, {10}));
  ASSERT_FALSE(acquire_keys(2, {10}));
  table_.release_locks(2);
  table_.advance_time(TimePoint(1h));
  EXPECT_EQ(table_.get_lock_count(1), 1);
  ASSERT_FALSE(acquire_keys(3, {10}));
  table_.advance_time(TimePoint(1h));
  EXPECT_THAT(table_.take_resumed_owners(), ElementsAre(3));
}

TEST_F(RowLockTableTest, WithdrawnRequestIsSkippedUnlessItIsRepeated) {
  ASSERT_TRUE(acquire_keys(1, {10}));
  for (const uint64_t owner_id : {2, 3, 4}) ASSERT_FALSE(acquire_keys(owner_id, {10}));
  table_.withdraw_request(2);
  table_.withdraw_request(3);
  ASSERT_FALSE(acquire_keys(3, {10}));
  table_.release_locks(1);
  EXPECT_THAT(table_.take_resumed_owners(), ElementsAre(3));
}

TEST_F(RowLockTableTest, DeadlockEndsAReservationBeforeAnyLock) {
  ASSERT_TRUE(acquire_locks(1, {Lock::make_reservation(10), {30}}));
  ASSERT_TRUE(acquire_keys(2, {20}));
  ASSERT_FALSE(acquire_keys(1, {20}));
  ASSERT_FALSE(acquire_keys(2, {10}));
  EXPECT_THAT(table_.take_resumed_owners(), ElementsAre(2));
  EXPECT_EQ(table_.get_lock_count(1) + table_.get_lock_count(2), 2);
}

TEST_F(RowLockTableTest, WaitingTableLockPrecedesNewOwners) {
  const Lock intention{10, LockKind::kIntention};
  ASSERT_TRUE(acquire_locks(1, {intention}));
  ASSERT_FALSE(acquire_locks(2, {{10, LockKind::kTable}}));
  EXPECT_FALSE(acquire_locks(3, {intention}));
  EXPECT_TRUE(acquire_locks(1, {intention, {20}}));
  table_.release_locks(1);
  EXPECT_THAT(table_.take_resumed_owners(), ElementsAre(2));
}

TEST_F(RowLockTableTest, ListedKeysCoverTheWholeTableOnlyIfThereAreMany) {
  const Lock intention{1, LockKind::kIntention};
  RowLockTable remote_table;
  ASSERT_TRUE(acquire_locks(1, {intention, {2}}));
  remote_table.set_remote_keys(table_.list_keys());
  EXPECT_TRUE(remote_table.has_remote_conflict({2}));
  EXPECT_TRUE(remote_table.has_remote_conflict({1, LockKind::kTable}));
  EXPECT_FALSE(remote_table.has_remote_conflict(intention) || remote_table.has_remote_conflict({3}));
  for (LockKey key = 0; key < RowLockTable::kMaxListedKeyCount; ++key)
    ASSERT_TRUE(acquire_keys(1, {key + 3}));
  remote_table.set_remote_keys(table_.list_keys());
  EXPECT_TRUE(remote_table.has_remote_conflict(intention));
  table_.release_locks(1);
  EXPECT_THAT(table_.list_keys(), IsEmpty());
}

// Without any timeout, each of many owners that request random locks in several steps finishes.
TEST_F(RowLockTableTest, RandomRequestsAreExclusiveAndNeverDeadlock) {
  struct Transaction {
    std::vector<Lock> requested_locks;
    std::vector<Lock> held_locks;
  };
  for (uint32_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto draw_lock = [&] {
      return Lock{random() % 12, LockKind::kRow, static_cast<sql::LockStrength>(random() % 4)};
    };
    std::map<uint64_t, Transaction> transactions;
    std::vector<uint64_t> runnable_ids;
    for (uint64_t owner_id = 1; owner_id <= 30; ++owner_id) {
      transactions[owner_id].requested_locks = {draw_lock(), draw_lock()};
      runnable_ids.push_back(owner_id);
    }
    const auto check_exclusion = [&](uint64_t owner_id, const Lock& lock) {
      for (const auto& [other_id, other] : transactions) {
        if (other_id == owner_id || table_.get_lock_count(other_id) == 0) continue;
        for (const Lock& held : other.held_locks)
          EXPECT_FALSE(held.key == lock.key && sql::are_conflicting(held.strength, lock.strength));
      }
    };
    while (!runnable_ids.empty()) {
      const uint64_t owner_id = runnable_ids[random() % runnable_ids.size()];
      std::erase(runnable_ids, owner_id);
      auto& [requested_locks, held_locks] = transactions.at(owner_id);
      const bool is_victim = !held_locks.empty() && table_.get_lock_count(owner_id) == 0;
      ASSERT_FALSE(is_victim && owner_id == 1);
      if (is_victim || held_locks.size() == 4) {
        transactions.erase(owner_id);
        table_.release_locks(owner_id);
      } else if (acquire_locks(owner_id, requested_locks)) {
        for (const Lock& lock : std::exchange(requested_locks, {draw_lock()}))
          check_exclusion(owner_id, held_locks.emplace_back(lock));
        runnable_ids.push_back(owner_id);
      }
      for (const uint64_t resumed_id : table_.take_resumed_owners()) runnable_ids.push_back(resumed_id);
    }
    ASSERT_EQ(transactions.size(), 0);
    ASSERT_TRUE(table_.is_empty() && table_.list_keys().empty());
  }
}

TEST_F(RowLockTableTest, LargeReleaseTakesEffectAtOnceAndKeepsOtherAndLaterClaims) {
  std::vector<Lock> locks;
  for (LockKey key = 1; key <= 20'000; ++key)
    locks.push_back({key, LockKind::kRow, sql::LockStrength::kShare, 5});
  ASSERT_TRUE(acquire_keys(1, {0}) && acquire_locks(1, locks) && acquire_locks(2, {locks[1]}));
  ASSERT_FALSE(acquire_keys(3, {1}));
  table_.release_locks(1, 5);
  EXPECT_THAT(table_.take_resumed_owners(), ElementsAre(3));
  EXPECT_EQ(table_.get_lock_count(1), 1);
  ASSERT_TRUE(acquire_locks(1, {locks[2]}));
  const auto list_claimed_keys = [&] {
    std::vector<LockKey> keys;
    for (LockKey key = 0; key <= 10; ++key) {
      if (table_.has_conflict({4}, {key})) keys.push_back(key);
    }
    return keys;
  };
  EXPECT_THAT(list_claimed_keys(), ElementsAre(0, 2, 3));
  for (int step = 0; step < 100; ++step) table_.advance_time({});
  EXPECT_THAT(list_claimed_keys(), ElementsAre(0, 2, 3));
  EXPECT_THAT(table_.list_keys(), ElementsAre(0, 1, 2, 3));
}

TEST_F(RowLockTableTest, RequestOfAnotherGenerationVoidsTheEarlierLocks) {
  ASSERT_TRUE(acquire_keys(1, {10}) && acquire_keys(2, {20}));
  EXPECT_TRUE(table_.has_locks(1, 0));
  EXPECT_FALSE(table_.has_locks(1, 1));
  ASSERT_FALSE(table_.acquire_locks({.owner_id = 1, .lock_generation = 1}, std::array{Lock{20}}));
  EXPECT_FALSE(table_.has_locks(1, 1) || table_.has_conflict({3}, {10}));
}

}  // namespace
}  // namespace redoguard
