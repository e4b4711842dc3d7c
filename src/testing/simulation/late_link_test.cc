// One instance of the primary has a late link to the synchronous standby.

#include "cluster/shipping/messages.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

constexpr Duration kLateRoundTrip = 300ms;

SimulationOptions make_late_link_options(bool is_assistance_enabled) {
  return {.adjust_settings = [is_assistance_enabled](ClusterSettings& settings) {
    settings.sites = {{"a", 3}, {"b", 1}, {"c", 1}};
    settings.instance.shipping.is_assistance_enabled = is_assistance_enabled;
    settings.instance.log.min_placement_access_count = 32;
  }};
}

void set_standby_round_trip(Scenario& scenario, const Host& host, Duration round_trip) {
  Network& network = scenario.environment.get_network();
  for (const Host& other : scenario.cluster.list_processes("b"))
    network.get_link(host, other).extra_delay = network.get_link(other, host).extra_delay = round_trip / 2;
}

// Commits a payment between the first two accounts, and returns its executor.
InstanceId commit_payment(Scenario& scenario, const Host& origin) {
  Program program = scenario.workload.draw_payment(0);
  program.payment.source = 0;
  program.payment.destination = 1;
  program.message_size = 100;
  scenario.workload.submit_program(origin, program, [](const CommitAttempt&) {});
  const CommitAttempt& attempt = scenario.history.attempts.back();
  scenario.environment.get_scheduler().run_until([&] { return attempt.end_time != 0s; }, 3s);
  if (attempt.outcome != CommitOutcome::kCommitted)
    throw Violation("no commit: origin={}", origin.get_name());
  return {static_cast<uint32_t>(attempt.scn.value % kMaxStreamCount + 1)};
}

TEST(LateLinkTest, InstanceWithALateLinkRunsNoProgramsOfOtherInstances) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.workload.stop_clients();
        scenario.run_for(2s);
        std::vector<Host> origins = scenario.cluster.list_instances("a");
        Host late_host{"a"};
        for (size_t index = 0; index < 100; ++index)
          late_host.instance = commit_payment(scenario, origins[index % origins.size()]);

        set_standby_round_trip(scenario, late_host, kLateRoundTrip);
        scenario.run_for(1s);
        std::erase(origins, late_host);
        for (size_t index = 0; index < 10; ++index)
          ASSERT_NE(commit_payment(scenario, origins[index % origins.size()]), late_host.instance);
        set_standby_round_trip(scenario, late_host, 0s);
      },
      make_late_link_options(false));
}

TEST(LateLinkTest, RelayInstanceKeepsItsRoleWhileTheLinkIsLate) {
  check_scenario(
      [](Scenario& scenario) {
        const Host late_host{"a", {3}};
        scenario.cluster.get_store().disable_anomalies();
        scenario.run_for(1s);
        const auto relay_instances = std::make_shared<std::set<InstanceId>>();
        scenario.environment.get_network().add_observer(
            [=](const Host& source, const Host& destination, const Message& message) {
              if (source == late_host && destination.site != "c" && message.type == RedoChunk::kType &&
                  !message.payload.empty())
                relay_instances->insert(decode_value<RedoChunk>(message.header).value().shipper);
            });
        set_standby_round_trip(scenario, late_host, kLateRoundTrip);
        scenario.run_for(1s);
        relay_instances->clear();
        for (const Duration round_trip : {kLateRoundTrip, 2 * failure_timing::kStandbyReconnectTimeout}) {
          set_standby_round_trip(scenario, late_host, round_trip);
          scenario.run_load(100ms);
          scenario.run_for(round_trip + 1s);
          ASSERT_EQ(relay_instances->size(), 1);
          ASSERT_NE(*relay_instances->begin(), late_host.instance);
        }
        set_standby_round_trip(scenario, late_host, 0s);
      },
      make_late_link_options(true));
}

}  // namespace
}  // namespace redoguard
