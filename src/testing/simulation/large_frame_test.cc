// Maximum availability while the synchronous standby needs several seconds to receive one frame.

#include "testing/simulation/expected_failure.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

constexpr Duration kFaultDuration = 2s;
const Host kPrimary{"a", {1}};
const Host kStandbyStorage{"b"};
const Host kReceiver{"b", {1}};

SimulationOptions make_options() {
  return {.adjust_settings = [](ClusterSettings& settings) {
    settings.sites = {{"a", 1}, {"b", 1}, {"c", 1}};
    settings.instance.agent = {};
  }};
}

// Returns in the middle of the transfer.
const CommitAttempt& start_large_commit(Scenario& scenario) {
  scenario.cluster.get_store().disable_anomalies();
  scenario.workload.stop_clients();
  scenario.cluster_operator.start_protection_change(ProtectionMode::kMaximumAvailability, "b");
  scenario.run_for(3s);
  Network& network = scenario.environment.get_network();
  const auto bottleneck = std::make_shared<Bottleneck>(Bottleneck{kMebibyte});
  for (const Host& host : {kStandbyStorage, kReceiver})
    network.get_link(kPrimary, host).bottleneck = bottleneck;
  Program program = scenario.workload.draw_payment(0);
  program.message_size = 4 * kMebibyte;
  scenario.workload.submit_program(kPrimary, program, [](const CommitAttempt&) {});
  const CommitAttempt& attempt = scenario.history.attempts.back();
  scenario.run_for(1200ms);
  EXPECT_EQ(attempt.end_time, 0s);
  return attempt;
}

void remove_bottleneck(Scenario& scenario) {
  Network& network = scenario.environment.get_network();
  for (const Host& host : {kStandbyStorage, kReceiver})
    network.remove_bottleneck(network.get_link(kPrimary, host));
}

// `inject_fault` runs in the middle of the transfer, and returns the function that ends the fault.
void check_degradation(bool is_expected,
                       const std::function<std::function<void()>(Scenario&)>& inject_fault) {
  check_scenario(
      [&](Scenario& scenario) {
        const CommitAttempt& attempt = start_large_commit(scenario);
        const std::function<void()> end_fault = inject_fault(scenario);
        scenario.run_for(failure_timing::kMaxRecoveryTime);
        EXPECT_EQ(attempt.end_time != 0s, is_expected);
        EXPECT_TRUE(!is_expected || attempt.outcome == CommitOutcome::kCommitted);
        end_fault();
        remove_bottleneck(scenario);
      },
      make_options());
}

TEST(LargeFrameTest, CommitWaitsForAStandbyThatKeepsReceiving) {
  check_degradation(false, [](Scenario&) { return [] {}; });
}

TEST(LargeFrameTest, DeadStandbyCausesADegradation) {
  for (const Host& host : {kStandbyStorage, kReceiver}) {
    check_degradation(true, [&](Scenario& scenario) {
      scenario.cluster.stop_host(host);
      return [&] { scenario.cluster.start_host(host); };
    });
  }
}

TEST(LargeFrameTest, PausedStandbyCausesADegradation) {
  for (const Host& host : {kStandbyStorage, kReceiver}) {
    check_degradation(true, [&](Scenario& scenario) {
      scenario.cluster.pause_host(host);
      return [&] { scenario.cluster.resume_host(host); };
    });
  }
}

TEST(LargeFrameTest, OneWayCutCausesADegradation) {
  check_degradation(true, [](Scenario& scenario) {
    scenario.set_shipping_cut(true, {"b"});
    return [&] { scenario.set_shipping_cut(false, {"b"}); };
  });
}

TEST(LargeFrameTest, StalledApplyCausesADegradation) {
  check_degradation(true, [](Scenario& scenario) {
    stall_loop(scenario, kReceiver, "apply-1", kFaultDuration);
    return [] {};
  });
}

TEST(LargeFrameTest, HangingStandbyDiskCausesADegradationInTime) {
  check_scenario_with_expected_failure(
      [](Scenario& scenario) {
        Scheduler& scheduler = scenario.environment.get_scheduler();
        const CommitAttempt& attempt = start_large_commit(scenario);
        const Duration start_time = scheduler.get_time();
        scenario.cluster.get_disk("b").set_hanging(true);
        EXPECT_TRUE(scheduler.run_until([&] { return attempt.end_time != 0s; }, 5s));
        EXPECT_EQ(attempt.outcome, CommitOutcome::kCommitted);
        if (attempt.outcome == CommitOutcome::kCommitted)
          check_known_commit_gap(attempt.end_time - start_time, failure_timing::kMaxRecoveryTime);
        scenario.cluster.get_disk("b").set_hanging(false);
        remove_bottleneck(scenario);
      },
      make_options());
}

}  // namespace
}  // namespace redoguard
