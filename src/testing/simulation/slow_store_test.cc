// The write lease and the store's leader while the configuration store answers slowly.

#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

TEST(SlowStoreTest, CommitsContinueWhileEveryAnswerExceedsTheRequestTimeout) {
  check_scenario([](Scenario& scenario) {
    MemoryStore& store = scenario.cluster.get_store();
    store.disable_anomalies();
    scenario.run_for(1s);
    store.set_latency(failure_timing::kStoreRequestTimeout + 50ms);
    scenario.run_for(4s);
    for (int index = 0; index < 5; ++index) {
      EXPECT_TRUE(scenario.workload.wait_for_commit(failure_timing::kMaxRecoveryTime));
      scenario.run_for(500ms);
    }
    EXPECT_EQ(scenario.cluster_operator.get_configuration().primary_site, "a");
    store.set_latency({});
  });
}

// The coordinator's write of the opening, half a second into the epoch, waits for the slow leader too.
TEST(SlowStoreTest, LeaderMovesAfterOneTimeoutInTheFirstSecondOfAnEpoch) {
  check_scenario([](Scenario& scenario) {
    MemoryStore& store = scenario.cluster.get_store();
    store.disable_anomalies();
    scenario.run_for(2s);
    scenario.cluster_operator.start_switchover("b");
    scenario.run_until_primary("b");
    scenario.run_for(scenario.environment.get_scheduler().draw_duration(0ms, 500ms));
    store.set_latency(2s);
    scenario.run_for(failure_timing::kStoreRequestTimeout + 20ms);
    EXPECT_EQ(store.get_leader_site(), "c");
    store.set_latency({});
  });
}

}  // namespace
}  // namespace redoguard
