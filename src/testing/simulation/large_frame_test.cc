// Maximum availability while the synchronous standby needs several seconds to receive one frame.

#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

constexpr Duration kLargeFrameFaultDuration = 2s;
const Host kPrimary{"a", {1}};
const Host kLargeFrameInstance{"a", {2}};
const Host kStandbyStorage{"b"};
const Host kReceiver{"b", {1}};

SimulationOptions make_large_frame_options(uint32_t instance_count) {
  return {.adjust_settings = [=](ClusterSettings& settings) {
    settings.sites = {{"a", instance_count}, {"b", 1}, {"c", 1}};
    settings.instance.agent = {};
    if (instance_count == 1) return;
    // Each instance executes and ships its own commit.
    settings.instance.log.min_placement_access_count = 1'000'000;
    settings.instance.shipping.is_assistance_enabled = false;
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
      make_large_frame_options(1));
}

TEST(LargeFrameTest, CommitWaitsForAStandbyThatKeepsReceiving) {
  check_degradation(false, [](Scenario&) { return [] {}; });
}

// Also cuts the route through the peer, unless `delay` is 0.
void delay_second_stream(Scenario& scenario, Duration delay) {
  Network& network = scenario.environment.get_network();
  for (const Host& host : {kStandbyStorage, kReceiver})
    network.get_link(kLargeFrameInstance, host).extra_delay = delay;
  network.set_service_cut(kLargeFrameInstance, kPrimary, Service::kRelay, delay != 0s);
}

TEST(LargeFrameTest, OnlyALateSecondStreamCausesADegradation) {
  for (const Duration delay : {Duration::zero(), kLargeFrameFaultDuration}) {
    check_scenario(
        [=](Scenario& scenario) {
          start_large_commit(scenario);
          delay_second_stream(scenario, delay);
          scenario.workload.submit_program(kLargeFrameInstance, scenario.workload.draw_payment(1),
                                           [](const CommitAttempt&) {});
          scenario.run_for(failure_timing::kMaxRecoveryTime);
          scenario.cluster_operator.read_stored_record();
          EXPECT_EQ(scenario.cluster_operator.get_configuration().is_degraded, delay != 0s);
          delay_second_stream(scenario, 0s);
          remove_bottleneck(scenario);
        },
        make_large_frame_options(2));
  }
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
    stall_loop(scenario, kReceiver, "apply-1", kLargeFrameFaultDuration);
    return [] {};
  });
}

TEST(LargeFrameTest, HangingStandbyDiskCausesADegradationInTime) {
  check_degradation(true, [](Scenario& scenario) {
    scenario.cluster.get_disk("b").set_hanging(true);
    return [&] { scenario.cluster.get_disk("b").set_hanging(false); };
  });
}

TEST(LargeFrameTest, StalledPageLoopOfTheStandbyCausesADegradation) {
  check_degradation(true, [](Scenario& scenario) {
    stall_loop(scenario, kStandbyStorage, "storage-pages", kLargeFrameFaultDuration);
    return [] {};
  });
}

}  // namespace
}  // namespace redoguard
