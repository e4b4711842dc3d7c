// Lags and loss reports after a step of a wall clock has been corrected.

#include "testing/simulation/clock_steps.h"

#include "cluster/control/role_rules.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

const SiteReport& fetch_site_report(Scenario& scenario, const std::string& site) {
  scenario.cluster_operator.wait_for_status();
  return *std::ranges::find(scenario.cluster_operator.get_status().sites, site, &SiteReport::name);
}

std::vector<std::optional<Duration>> fetch_lags(Scenario& scenario, const std::string& site) {
  const SiteReport& report = fetch_site_report(scenario, site);
  EXPECT_TRUE(report.published_scn);
  std::vector<std::optional<Duration>> lags{report.apply_lag};
  std::ranges::transform(report.streams, std::back_inserter(lags), &StreamReport::transport_lag);
  return lags;
}

// The last frames that site c receives are dated `offset` ahead.
void cut_shipping_during_step(Scenario& scenario, Duration offset) {
  const auto correct_clocks = step_wall_clocks(scenario, scenario.cluster.list_instances("a"), offset);
  scenario.run_load(400ms);
  scenario.run_for(1s);
  scenario.set_shipping_cut(true, {"c"});
  correct_clocks();
  scenario.run_load(100ms);
}

TEST(ClockStepTest, LagIsRightAfterTheCorrection) {
  check_scenario([](Scenario& scenario) {
    const std::vector<std::vector<Host>> host_sets{scenario.cluster.list_instances("a"),
                                                   {Host{"a", {1}}},
                                                   scenario.cluster.list_processes("c"),
                                                   {scenario.cluster_operator.get_host()}};
    for (const std::vector<Host>& hosts : host_sets) {
      for (const Duration offset : {24h, -24h}) {
        const auto correct_clocks = step_wall_clocks(scenario, hosts, offset);
        scenario.run_for(700ms);
        correct_clocks();
      }
    }
    scenario.run_for(1s);
    scenario.set_shipping_cut(true, {"c"});
    scenario.run_load(100ms);
    scenario.run_for(3s);
    for (const std::optional<Duration>& lag : fetch_lags(scenario, "c")) {
      EXPECT_GE(lag.value_or(0s) / 1ms, 3000);
      EXPECT_LE(lag.value_or(0s) / 1ms, 5000);
    }
    scenario.set_shipping_cut(false, {"c"});
  });
}

TEST(ClockStepTest, LagStaysUnknownWhenTheClocksPassTheTimeOfTheLastFrame) {
  check_scenario([](Scenario& scenario) {
    cut_shipping_during_step(scenario, 4s);
    scenario.cluster_operator.wait_for_status();
    const SiteStatuses statuses = scenario.cluster_operator.get_status().state.statuses;
    EXPECT_FALSE(check_transport_lag("c", get_transport_lag(statuses.at("a"), statuses.at("c"))));
    for (int round = 0; round < 6; ++round) {
      for (const std::optional<Duration>& lag : fetch_lags(scenario, "c"))
        EXPECT_FALSE(lag) << "round=" << round;
      scenario.run_for(1s);
    }
    EXPECT_TRUE(fetch_site_report(scenario, "c").reasons.back().starts_with("the lag of site c is unknown"));
    scenario.set_shipping_cut(false, {"c"});
  });
}

TEST(ClockStepTest, LagIsUnknownWhileTheClockOfTheOperatorIsBehind) {
  check_scenario([](Scenario& scenario) {
    const auto correct_clock = step_wall_clocks(scenario, {scenario.cluster_operator.get_host()}, -1h);
    for (const std::optional<Duration>& lag : fetch_lags(scenario, "b")) EXPECT_FALSE(lag);
    correct_clock();
    for (const std::optional<Duration>& lag : fetch_lags(scenario, "b")) EXPECT_TRUE(lag);
  });
}

TEST(ClockStepTest, ForcedPromotionReportsNoTimeThatFollowsALostCommit) {
  check_scenario([](Scenario& scenario) {
    cut_shipping_during_step(scenario, 3s);
    scenario.run_for(4s);
    set_site_power(scenario, {"a", "b"}, false);
    force_promotion(scenario, "c", {"a", "b"});
    scenario.cluster_operator.wait_for_status();
    const EpochRecord epoch = scenario.cluster_operator.get_status().state.record.value().history.back();
    EXPECT_NE(epoch.describe_loss().find("(time unknown)"), std::string::npos) << epoch.describe_loss();
    scenario.set_shipping_cut(false, {"c"});
    set_site_power(scenario, {"a", "b"}, true);
  });
}

TEST(ClockStepTest, RandomFaultsWithSteps) {
  run_seeds({.seed = 5000, .has_clock_steps = true}, 16, 2, [](const SimulationResult& result) {
    EXPECT_EQ(result.failure, "") << "seed=" << result.seed;
    return true;
  });
}

}  // namespace
}  // namespace redoguard
