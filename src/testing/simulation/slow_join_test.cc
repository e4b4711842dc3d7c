// An instance that joins the primary, and whose connections take long to establish.

#include "testing/simulation/expected_failure.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

TEST(SlowJoinTest, CommitsContinueWhileAJoiningInstanceConnects) {
  check_scenario_with_expected_failure(
      [](Scenario& scenario) {
        const Host member{"a", {1}};
        const Host joiner{"a", {2}};
        Network& network = scenario.environment.get_network();
        scenario.cluster.stop_host(joiner);
        scenario.run_for(2s);
        network.set_service_cut(joiner, member, Service::kLog, true);
        scenario.cluster.start_host(joiner);
        scenario.run_for(1s);
        check_known_commit_gap(measure_commit_gap(scenario, 3s), failure_timing::kMaxRecoveryTime);
        network.set_service_cut(joiner, member, Service::kLog, false);
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.sites = {{"a", 2}, {"b", 2}, {"c", 1}};
      }});
}

}  // namespace
}  // namespace redoguard
