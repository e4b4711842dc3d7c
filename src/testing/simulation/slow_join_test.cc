// An instance that joins the primary, and whose connections take long to establish.

#include "testing/simulation/expected_failure.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

const Host kMember{"a", {1}};
const Host kJoiner{"a", {2}};

void use_two_instances(ClusterSettings& settings) { settings.sites = {{"a", 2}, {"b", 2}, {"c", 1}}; }

void restart_joiner(Scenario& scenario) {
  scenario.cluster.stop_host(kJoiner);
  scenario.run_for(2s);
  scenario.cluster.start_host(kJoiner);
}

class SlowJoinTest : public testing::TestWithParam<Service> {};

TEST_P(SlowJoinTest, CommitsContinueWhileAJoiningInstanceConnects) {
  check_scenario(
      [](Scenario& scenario) {
        Network& network = scenario.environment.get_network();
        restart_joiner(scenario);
        network.set_service_cut(kJoiner, kMember, GetParam(), true);
        scenario.run_for(1s);
        EXPECT_LE(measure_commit_gap(scenario, 3s), failure_timing::kMaxRecoveryTime);
        EXPECT_EQ(scenario.workload.get_access_mode(kJoiner), AccessMode::kUnavailable);
        network.set_service_cut(kJoiner, kMember, GetParam(), false);
        scenario.run_until_all_writable("a");
      },
      {.adjust_settings = use_two_instances});
}

INSTANTIATE_TEST_SUITE_P(Services, SlowJoinTest,
                         testing::Values(Service::kLog, Service::kWriter, Service::kApplier));

// The timeout of each probe closes its connection before the handshake has ended.
TEST(SlowHandshakeTest, InstanceJoinsAlthoughEachHandshakeOutlastsAProbe) {
  check_scenario_with_expected_failure(
      [](Scenario& scenario) {
        constexpr Duration kHandshakeDuration = failure_timing::kInstanceReconnectTimeout + 500ms;
        Network& network = scenario.environment.get_network();
        scenario.workload.stop_clients();
        network.get_link(kJoiner, kMember).setup_delay = kHandshakeDuration;
        restart_joiner(scenario);
        const auto has_joined = [&] {
          return scenario.workload.get_access_mode(kJoiner) == AccessMode::kReadWrite;
        };
        const bool has_joined_in_time =
            scenario.environment.get_scheduler().run_until(has_joined, 6 * kHandshakeDuration);
        network.get_link(kJoiner, kMember).setup_delay = {};
        if (has_joined_in_time) return;
        ASSERT_TRUE(scenario.environment.get_scheduler().run_until(has_joined, 2 * kHandshakeDuration));
        throw Violation("{}the instance joined only with fast handshakes", kExpectedFailurePrefix);
      },
      {.adjust_settings = use_two_instances});
}

}  // namespace
}  // namespace redoguard
