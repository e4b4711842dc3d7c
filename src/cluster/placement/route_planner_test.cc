#include "cluster/placement/route_planner.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace redoguard {
namespace {

constexpr uint64_t kPayments = 1;
constexpr uint64_t kAccounts = 2;
constexpr uint64_t kLeafRowCount = 100;
constexpr InstanceId kApplier{4};

class RoutePlannerTest : public testing::TestWithParam<uint32_t> {
 protected:
  using DrawSample = std::function<AccessSample()>;

  static AccessSample make_sample(InstanceId origin, std::vector<KeyPosition> rows) {
    const RoutingKey key{rows.front()};
    for (KeyPosition& row : rows) row.key_prefix[1] -= row.key_prefix[1] % kLeafRowCount;
    return {key, origin, rows.size(), rows};
  }

  InstanceId draw_origin() { return instances_[random_() % instances_.size()]; }
  // The frequency of an account is inversely proportional to its number.
  KeyPosition draw_account(uint64_t ledger) {
    return {kAccounts,
            {ledger, static_cast<uint64_t>(std::pow(1e7, std::uniform_real_distribution()(random_)))}};
  }
  AccessSample draw_payment(InstanceId origin, uint64_t ledger, uint64_t creditor_ledger) {
    return make_sample(
        origin,
        {{kPayments, {ledger, last_payment_id_ += 50}}, draw_account(ledger), draw_account(creditor_ledger)});
  }

  // Each of the 1,280 samples per second of run_workload then represents its share of `page_rate`.
  static AccessSample scale_sample(AccessSample sample, uint64_t page_rate) {
    sample.page_count = page_rate / 1280;
    return sample;
  }

  // Returns how often the routes changed.
  int run_workload(Duration duration, const DrawSample& draw_sample) {
    int change_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      std::vector<AccessSample> samples(128);
      std::ranges::generate(samples, draw_sample);
      planner_.add_samples(std::move(samples), now_);
      if (auto routes = planner_.plan_routes(routes_, instances_, late_instances_, kApplier)) {
        routes_ = std::move(*routes);
        ++change_count;
      }
    }
    return change_count;
  }

  std::map<InstanceId, int> count_executions(const DrawSample& draw_sample) {
    std::map<InstanceId, int> counts;
    for (int index = 0; index < 1000; ++index) {
      const AccessSample sample = draw_sample();
      ++counts[select_executor(routes_, sample.key, sample.origin, instances_, late_instances_)];
    }
    return counts;
  }

  void expect_single_executor(InstanceId instance, const DrawSample& draw_sample) {
    EXPECT_EQ(count_executions(draw_sample)[instance], 1000);
  }

  void expect_even_distribution(const DrawSample& draw_sample) {
    std::map<InstanceId, int> counts = count_executions(draw_sample);
    for (const InstanceId instance : instances_) EXPECT_GT(counts[instance], 150) << instance.value;
  }

  std::mt19937_64 random_{GetParam()};
  std::vector<InstanceId> instances_{{1}, {2}, {3}, {4}};
  std::vector<InstanceId> late_instances_;
  RoutePlanner planner_{128};
  RouteTable routes_;
  TimePoint now_;
  uint64_t last_payment_id_ = 0;
};

TEST_P(RoutePlannerTest, SharedAccountsMoveToOneInstanceOnce) {
  const auto draw_sample = [this] { return draw_payment(draw_origin(), 0, 0); };
  EXPECT_EQ(run_workload(200ms, draw_sample), 1);
  EXPECT_EQ(run_workload(20s, draw_sample), 0);
  expect_single_executor({1}, draw_sample);
  expect_single_executor({1}, [this] { return make_sample(draw_origin(), {draw_account(0)}); });
  instances_.erase(instances_.begin());
  expect_single_executor({2}, draw_sample);
}

TEST_P(RoutePlannerTest, OutdatedRoutesOfALaterTableAreCorrectedOnce) {
  routes_ = {{{kPayments, {0, 0}}, {1}}, {{kAccounts, {0, 0}}, {2}}, {{kAccounts, {0, 5000}}, {3}}};
  const auto draw_sample = [this] { return draw_payment(draw_origin(), 0, 0); };
  EXPECT_EQ(run_workload(200ms, draw_sample), 1);
  EXPECT_EQ(run_workload(5s, draw_sample), 0);
  expect_single_executor({1}, draw_sample);
  expect_single_executor({1}, [this] { return make_sample(draw_origin(), {draw_account(0)}); });
}

TEST_P(RoutePlannerTest, OutdatedRoutesOfRarelyUsedRangesAreCorrected) {
  constexpr uint64_t kFirstRareAccount = 2'500'000;
  routes_ = {
      {{kPayments, {0, 0}}, {1}}, {{kAccounts, {0, 0}}, {1}}, {{kAccounts, {0, kFirstRareAccount}}, {2}}};
  const auto draw_sample = [this] { return draw_payment(draw_origin(), 0, 0); };
  run_workload(5s, draw_sample);
  expect_single_executor({1}, draw_sample);
  expect_single_executor({1}, [this] { return make_sample(draw_origin(), {draw_account(0)}); });
}

TEST_P(RoutePlannerTest, OutdatedRoutesOfOnePercentOfTheAccessesAreCorrected) {
  constexpr uint64_t kFirstRareAccount = 8'000'000;
  routes_ = {
      {{kPayments, {0, 0}}, {1}}, {{kAccounts, {0, 0}}, {1}}, {{kAccounts, {0, kFirstRareAccount}}, {2}}};
  EXPECT_EQ(run_workload(2s, [this] { return draw_payment(draw_origin(), 0, 0); }), 1);
  expect_single_executor({1}, [this] { return make_sample(draw_origin(), {draw_account(0)}); });
}

TEST_P(RoutePlannerTest, SharedAccountsLeaveTheApplierOnceTheyAreBusy) {
  routes_ = {{{kPayments, {0, 0}}, kApplier}, {{kAccounts, {0, 0}}, kApplier}};
  const auto draw_sample = [this] { return draw_payment(draw_origin(), 0, 0); };
  const auto draw_busy_sample = [&] { return scale_sample(draw_sample(), 300'000); };
  EXPECT_EQ(run_workload(5s, draw_sample), 0);
  EXPECT_EQ(run_workload(1s, draw_busy_sample), 1);
  expect_single_executor({1}, draw_sample);
  EXPECT_EQ(run_workload(5s, draw_busy_sample) + run_workload(5s, draw_sample), 0);
}

TEST_P(RoutePlannerTest, ClientsOfTheApplierAreForwardedOnlyWhileTheyAreBusy) {
  const auto draw_sample = [this] { return draw_payment(kApplier, 0, 0); };
  const auto run_at_rate = [&](uint64_t page_rate) {
    return run_workload(5s, [&] { return scale_sample(draw_sample(), page_rate); });
  };
  EXPECT_EQ(run_at_rate(75'000), 0);
  EXPECT_EQ(run_at_rate(300'000), 1);
  EXPECT_EQ(run_at_rate(75'000), 0);
  expect_single_executor({1}, draw_sample);
  EXPECT_EQ(run_at_rate(20'000), 1);
  expect_single_executor(kApplier, draw_sample);
}

TEST_P(RoutePlannerTest, SmallGroupReturnsToTheApplierWhileTheBusyGroupLeavesIt) {
  routes_ = {{{kPayments, {0, 0}}, kApplier}, {{kAccounts, {0, 0}}, kApplier}};
  const auto draw_shared_sample = [this] { return draw_payment(draw_origin(), 0, 0); };
  const auto draw_private_sample = [this] { return draw_payment(kApplier, 1, 1); };
  run_workload(10s, [&] {
    return scale_sample(random_() % 20 == 0 ? draw_private_sample() : draw_shared_sample(), 300'000);
  });
  expect_single_executor({1}, draw_shared_sample);
  expect_single_executor(kApplier, draw_private_sample);
}

TEST_P(RoutePlannerTest, ApplierExecutesABusyGroupIfEveryOtherInstanceHasOne) {
  const auto draw_sample = [this] {
    const uint64_t ledger = random_() % 4;
    return scale_sample(draw_payment(draw_origin(), ledger, ledger), 1'000'000);
  };
  run_workload(10s, draw_sample);
  expect_even_distribution(draw_sample);
  EXPECT_EQ(run_workload(20s, draw_sample), 0);
}

TEST_P(RoutePlannerTest, SharedAccountsLeaveALateInstanceOnce) {
  run_workload(1s, [this] { return draw_payment(draw_origin(), 0, 0); });
  late_instances_ = {{1}};
  const auto draw_sample = [this] {
    return draw_payment(random_() % 100 == 0 ? instances_[0] : instances_[1 + random_() % 3], 0, 0);
  };
  expect_single_executor({2}, [this] { return draw_payment({3}, 0, 0); });
  EXPECT_EQ(run_workload(5s, draw_sample), 1);
  expect_single_executor({2}, draw_sample);
}

TEST_P(RoutePlannerTest, ClientsWithTheirOwnRowsStayAtTheirOrigin) {
  EXPECT_EQ(run_workload(10s,
                         [this] {
                           const InstanceId origin = draw_origin();
                           return draw_payment(origin, origin.value, origin.value);
                         }),
            0);
}

TEST_P(RoutePlannerTest, IndependentClientsThatContentionHasForwardedGetRoutesToTheirOrigins) {
  EXPECT_EQ(run_workload(10s,
                         [this] {
                           const InstanceId origin = draw_origin();
                           AccessSample sample = draw_payment(origin, origin.value, origin.value);
                           sample.is_forwarded = origin != instances_.front();
                           return sample;
                         }),
            1);
  for (const InstanceId origin : instances_) {
    const KeyRoute* route =
        find_route(routes_, draw_payment(origin, origin.value, origin.value).key.position);
    ASSERT_NE(route, nullptr);
    EXPECT_EQ(route->instance, origin);
  }
}

TEST_P(RoutePlannerTest, LedgersWithFewPaymentsBetweenThemAreSeparated) {
  run_workload(1s, [this] { return draw_payment(draw_origin(), 0, 0); });
  const auto draw_sample = [this] {
    const uint64_t ledger = random_() % 4;
    return draw_payment(draw_origin(), ledger,
                        random_() % 20 == 0 ? (ledger + 1 + random_() % 3) % 4 : ledger);
  };
  run_workload(5s, draw_sample);
  expect_even_distribution(draw_sample);
  EXPECT_EQ(run_workload(20s, draw_sample), 0);
}

TEST_P(RoutePlannerTest, UnrelatedTablesAreSeparated) {
  const auto draw_sample = [this] {
    const uint64_t tree_stamp = 1 + random_() % 4;
    return make_sample(draw_origin(), {{tree_stamp, {0, random_()}}, {tree_stamp, {0, random_()}}});
  };
  run_workload(3s, draw_sample);
  expect_even_distribution(draw_sample);
  EXPECT_EQ(routes_.size(), 4);
}

TEST_P(RoutePlannerTest, AnIncreasingKeyDoesNotMoveWork) {
  const auto draw_sample = [this] {
    return make_sample(draw_origin(), {{kPayments, {0, last_payment_id_ += 50}}});
  };
  EXPECT_EQ(run_workload(10s, draw_sample), 1);
  EXPECT_EQ(count_executions(draw_sample).size(), 1);
}

TEST_P(RoutePlannerTest, WorkFollowsTheOnlyOrigin) {
  run_workload(1s, [this] { return draw_payment(draw_origin(), 0, 0); });
  const auto draw_sample = [this] { return draw_payment({3}, 0, 0); };
  run_workload(5s, draw_sample);
  expect_single_executor({3}, draw_sample);
}

TEST_P(RoutePlannerTest, SmallGroupReturnsToItsOriginWhenItsConflictEnds) {
  run_workload(1s, [this] { return draw_payment(draw_origin(), random_() % 2, random_() % 2); });
  const auto draw_private_sample = [this] { return draw_payment({4}, 1, 1); };
  run_workload(
      10s, [&] { return random_() % 10 == 0 ? draw_private_sample() : draw_payment(draw_origin(), 0, 0); });
  expect_single_executor({4}, draw_private_sample);
}

TEST_P(RoutePlannerTest, GroupReturnsToItsOriginAlthoughTheOtherMovesOfItsPlanDoNotPay) {
  constexpr uint64_t kOrders = 3;
  routes_ = {{{kPayments, {0, 0}}, {3}}, {{kAccounts, {0, 0}}, {3}}, {{kOrders, {0, 0}}, {1}}};
  const auto draw_private_sample = [this] { return draw_payment({4}, 1, 1); };
  const auto draw_sample = [&] {
    const uint64_t percentile = random_() % 100;
    if (percentile < 5) return draw_private_sample();
    if (percentile < 55)
      return make_sample(draw_origin(), {{kOrders, {0, 0}}, {kOrders, {0, 0}}, {kOrders, {0, 0}}});
    // A few row locks assign the whole group to the coordinator, which is the busiest instance.
    AccessSample sample = draw_payment(draw_origin(), 0, 0);
    sample.key.needs_coordinator = percentile == 99;
    return sample;
  };
  run_workload(5s, draw_sample);
  expect_single_executor({4}, draw_private_sample);
  EXPECT_EQ(run_workload(10s, draw_sample), 0);
}

TEST_P(RoutePlannerTest, GroupWithOnePercentOfTheRunsReturnsToAnOriginThatIsTheBusiestInstance) {
  constexpr uint64_t kOrders = 3;
  routes_ = {{{kPayments, {0, 0}}, {4}}, {{kAccounts, {0, 0}}, {4}}, {{kOrders, {0, 0}}, {1}}};
  const auto draw_order = [] { return make_sample({4}, {{kOrders, {0, 0}}, {kOrders, {0, 0}}}); };
  run_workload(10s, [&] { return random_() % 100 == 0 ? draw_order() : draw_payment(draw_origin(), 0, 0); });
  expect_single_executor({4}, draw_order);
}

TEST_P(RoutePlannerTest, InsertsOfSortedRandomKeysGetOneRouteFromTheFirstPlan) {
  const auto draw_sample = [this] {
    std::vector<KeyPosition> rows(20);
    for (KeyPosition& row : rows) row = {kPayments, {0, random_() % 200'000}};
    std::ranges::sort(rows);
    return make_sample(draw_origin(), rows);
  };
  EXPECT_EQ(run_workload(200ms, draw_sample), 1);
  EXPECT_EQ(routes_.size(), 1);
  EXPECT_EQ(run_workload(1s, draw_sample), 0);
}

TEST_P(RoutePlannerTest, BatchesWithoutARouteShareAnInstanceThatHasNoOtherWork) {
  const auto draw_batch = [this](InstanceId origin) {
    constexpr uint64_t kImports = 3;
    AccessSample sample = make_sample(origin, {{kImports, {0, random_()}}, {kImports, {0, random_()}}});
    sample.key.is_batch = true;
    return sample;
  };
  const auto draw_sample = [&] { return draw_batch(draw_origin()); };
  expect_single_executor({1}, draw_sample);
  run_workload(200ms, [this] { return draw_payment(draw_origin(), 0, 0); });
  expect_single_executor({2}, draw_sample);
  EXPECT_EQ(run_workload(1s, draw_sample), 0);
  run_workload(6s, [&] { return draw_batch({4}); });
  expect_single_executor({4}, draw_sample);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RoutePlannerTest, testing::Range<uint32_t>(0, 8));

}  // namespace
}  // namespace redoguard
