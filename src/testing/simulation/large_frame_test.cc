// Maximum availability while the synchronous standby needs several seconds to receive one frame.

#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

constexpr Duration kFaultDuration = 2s;
const Host kStandbyStorage{"b"};
const Host kReceiver{"b", {1}};

// `inject_fault` runs in the middle of the transfer, and returns the function that ends the fault.
void check_degradation(bool is_expected,
                       const std::function<std::function<void()>(Scenario&)>& inject_fault) {
  check_scenario(
      [&](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.workload.stop_clients();
        scenario.cluster_operator.start_protection_change(ProtectionMode::kMaximumAvailability, "b");
        scenario.run_for(3s);
        Network& network = scenario.environment.get_network();
        const auto bottleneck = std::make_shared<Bottleneck>(Bottleneck{kMebibyte});
        const Host primary{"a", {1}};
        for (const Host& host : {kStandbyStorage, kReceiver})
          network.get_link(primary, host).bottleneck = bottleneck;
        Program program = scenario.workload.draw_payment(0);
        program.message_size = 4 * kMebibyte;
        scenario.workload.submit_program(primary, program, [](const CommitAttempt&) {});
        const CommitAttempt& attempt = scenario.history.attempts.back();
        scenario.run_for(1200ms);
        EXPECT_EQ(attempt.end_time, 0s);

        const std::function<void()> end_fault = inject_fault(scenario);
        scenario.run_for(failure_timing::kMaxRecoveryTime);
        EXPECT_EQ(attempt.end_time != 0s, is_expected);
        EXPECT_TRUE(!is_expected || attempt.outcome == CommitOutcome::kCommitted);
        end_fault();
        for (const Host& host : {kStandbyStorage, kReceiver})
          network.remove_bottleneck(network.get_link(primary, host));
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.sites = {{"a", 1}, {"b", 1}, {"c", 1}};
        settings.instance.agent = {};
      }});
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

}  // namespace
}  // namespace redoguard
