#include "query/program/reservation_table.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

namespace redoguard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kDuration = 300ms;

class ReservationTableTest : public testing::Test {
 protected:
  // A lower `owner_id` is older.
  bool acquire_keys(uint64_t owner_id, const std::vector<ReservationKey>& keys) {
    return table_.acquire_keys({owner_id, WallTime(1h + owner_id * 1us), kDuration}, keys);
  }

  ReservationTable table_;
};

TEST_F(ReservationTableTest, RequestPassesOlderOneThatIsQueuedBehindOthers) {
  ASSERT_TRUE(acquire_keys(1, {10}));
  ASSERT_FALSE(acquire_keys(2, {10}));
  ASSERT_FALSE(acquire_keys(3, {10, 20}));
  EXPECT_TRUE(acquire_keys(4, {20}));
}

TEST_F(ReservationTableTest, RequestThatIsFirstInAllQueuesIsNotPassed) {
  ASSERT_TRUE(acquire_keys(1, {10}));
  ASSERT_FALSE(acquire_keys(2, {10, 20}));
  EXPECT_FALSE(acquire_keys(3, {20}));
  table_.release_keys(1);
  EXPECT_THAT(table_.take_granted_owners(), ElementsAre(2));
}

TEST_F(ReservationTableTest, OnlyClaimedKeyBlocksCommits) {
  ASSERT_TRUE(acquire_keys(1, {10}));
  ASSERT_FALSE(acquire_keys(2, {10}));
  table_.release_keys(1);
  EXPECT_FALSE(table_.is_claimed_by_other(10, 3));
  ASSERT_TRUE(acquire_keys(2, {10}));
  EXPECT_TRUE(table_.is_claimed_by_other(10, 3));
  EXPECT_FALSE(table_.is_claimed_by_other(10, 2));
}

TEST_F(ReservationTableTest, ClaimsGrantsAndRequestsExpire) {
  ASSERT_TRUE(acquire_keys(1, {10}));
  ASSERT_FALSE(acquire_keys(2, {10}));
  ASSERT_FALSE(acquire_keys(3, {10}));
  table_.advance_time(TimePoint(kDuration - 1ms));
  ASSERT_TRUE(acquire_keys(1, {10}));
  EXPECT_THAT(table_.take_granted_owners(), IsEmpty());
  table_.advance_time(TimePoint(kDuration));
  EXPECT_THAT(table_.take_granted_owners(), ElementsAre(2));
  table_.advance_time(TimePoint(kDuration + ReservationTable::kClaimTimeout));
  EXPECT_THAT(table_.take_granted_owners(), ElementsAre(3));
  table_.advance_time(TimePoint(kDuration + ReservationTable::kQueueTimeout));
  EXPECT_TRUE(table_.is_empty());
}

TEST_F(ReservationTableTest, WithdrawnRequestIsSkippedUnlessItIsRepeated) {
  ASSERT_TRUE(acquire_keys(1, {10}));
  for (const uint64_t owner_id : {2, 3, 4}) ASSERT_FALSE(acquire_keys(owner_id, {10}));
  table_.withdraw_request(2);
  table_.withdraw_request(3);
  ASSERT_FALSE(acquire_keys(3, {10}));
  table_.release_keys(1);
  EXPECT_THAT(table_.take_granted_owners(), ElementsAre(3));
}

// Without any timeout, each of many owners that request random keys in several steps finishes.
TEST_F(ReservationTableTest, RandomRequestsAreExclusiveAndNeverDeadlock) {
  struct Transaction {
    std::vector<ReservationKey> keys;
    int step_count = 0;
  };
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    std::map<uint64_t, Transaction> transactions;
    std::vector<uint64_t> runnable_ids;
    for (uint64_t owner_id = 1; owner_id <= 30; ++owner_id) {
      transactions[owner_id].keys = {random() % 12, random() % 12};
      runnable_ids.push_back(owner_id);
    }
    while (!runnable_ids.empty()) {
      const uint64_t owner_id = runnable_ids[random() % runnable_ids.size()];
      std::erase(runnable_ids, owner_id);
      Transaction& transaction = transactions.at(owner_id);
      const bool is_claimed = acquire_keys(owner_id, transaction.keys);
      for (const uint64_t granted_id : table_.take_granted_owners()) runnable_ids.push_back(granted_id);
      if (!is_claimed) continue;
      for (const ReservationKey key : transaction.keys) {
        ASSERT_TRUE(table_.is_claimed_by_other(key, 0) && !table_.is_claimed_by_other(key, owner_id)) << seed;
      }
      if (++transaction.step_count < 3) {
        transaction.keys.push_back(random() % 12);
        runnable_ids.push_back(owner_id);
        continue;
      }
      transactions.erase(owner_id);
      std::erase(runnable_ids, owner_id);
      table_.release_keys(owner_id);
      for (const uint64_t granted_id : table_.take_granted_owners()) runnable_ids.push_back(granted_id);
    }
    ASSERT_EQ(transactions.size(), 0) << "seed=" << seed;
    ASSERT_TRUE(table_.is_empty());
  }
}

}  // namespace
}  // namespace redoguard
