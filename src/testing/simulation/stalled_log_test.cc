// Clients of an instance whose log loop stalls, and the takeover from a primary whose last instance stalls.

#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

const Host kStalledHost{"a", {1}};

SimulationOptions make_stalled_log_options(uint32_t instance_count, bool is_automatic_failover_enabled) {
  return {.adjust_settings = [=](ClusterSettings& settings) {
    settings.sites = {{"a", instance_count}, {"b", 1}, {"c", 1}};
    settings.instance.agent.is_automatic_failover_enabled = is_automatic_failover_enabled;
  }};
}

class StalledLogTest : public testing::TestWithParam<uint32_t> {};

TEST_P(StalledLogTest, CommitsAndReadsAreAnsweredDuringTheStall) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.run_load(100ms);
        stall_loop(scenario, kStalledHost, "log", 4s);
        scenario.run_for(300ms);
        scenario.workload.stop_clients();
        const auto is_read_answered = std::make_shared<bool>();
        scenario.workload.submit_query(
            kStalledHost, {.accounts = {0}},
            [is_read_answered](const CompletedRead*) { *is_read_answered = true; });
        scenario.workload.submit_program(kStalledHost, scenario.workload.draw_payment(0), [](const auto&) {});
        scenario.run_for(2s);
        EXPECT_TRUE(*is_read_answered);
        EXPECT_EQ(scenario.history.attempts.back().outcome, CommitOutcome::kUnavailable);
        for (const CommitAttempt& attempt : scenario.history.attempts)
          EXPECT_TRUE(attempt.host != kStalledHost || attempt.end_time != 0s);
        scenario.run_for(2s);
      },
      make_stalled_log_options(GetParam(), false));
}

INSTANTIATE_TEST_SUITE_P(InstanceCount, StalledLogTest, testing::Values(1, 3));

class StalledPrimaryTest : public testing::TestWithParam<const char*> {};

// The stall is detected after about 0.8 s, and the write lease then lasts for up to 1 s.
TEST_P(StalledPrimaryTest, StandbyTakesOverWhenTheLeaseOfTheLastInstanceHasExpired) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.run_for(2s);
        stall_loop(scenario, kStalledHost, GetParam(), 4s);
        scenario.workload.submit_program(kStalledHost, scenario.workload.draw_payment(0), [](const auto&) {});
        const CommitAttempt& attempt = scenario.history.attempts.back();
        scenario.run_until_primary("b", 2300ms);
        scenario.run_for(1s);
        EXPECT_NE(attempt.end_time, 0s);
        EXPECT_GT(attempt.outcome, CommitOutcome::kRolledBack);
      },
      make_stalled_log_options(1, true));
}

INSTANTIATE_TEST_SUITE_P(Loop, StalledPrimaryTest, testing::Values("log", "writer"));

// Another instance may have replaced it and committed.
TEST(PausedInstanceTest, ValidatesNoPagesWithoutItsLeases) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.workload.stop_clients();
        scenario.run_for(1s);
        Instance& instance = *scenario.cluster.get_node(kStalledHost).instance;
        const auto validate_pages = [&] {
          bool is_valid = false;
          // Without peers the callback runs inside the call.
          instance.validate_pages(instance.get_snapshot_source().get_commit_point().value(), {},
                                  [&is_valid](bool result) { is_valid = result; });
          return is_valid;
        };
        EXPECT_TRUE(scenario.environment.get_scheduler().run_until(
            [&] { return instance.get_snapshot_source().get_commit_point() && validate_pages(); }, 10s));
        scenario.cluster.pause_host(kStalledHost);
        scenario.run_for(2s);
        EXPECT_FALSE(validate_pages());
        scenario.cluster.resume_host(kStalledHost);
        scenario.workload.start_clients();
      },
      make_stalled_log_options(1, false));
}

}  // namespace
}  // namespace redoguard
