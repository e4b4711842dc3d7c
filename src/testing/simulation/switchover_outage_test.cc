// The store fails during a switchover.

#include "testing/simulation/expected_failure.h"
#include "testing/simulation/test_commands.h"

namespace redoguard {
namespace {

// The result has the newest record that a coordinator of `site` has announced.
std::shared_ptr<ClusterRecord> observe_records(Scenario& scenario, const std::string& site) {
  auto record = std::make_shared<ClusterRecord>();
  scenario.environment.get_network().add_observer(
      [=](const Host& source, const Host&, const Message& message) {
        if (source.site != site || message.type != RecordChanged::kType) return;
        ClusterRecord announced = decode_message<RecordChanged>(message)->record;
        if (announced.configuration.version > record->configuration.version) *record = std::move(announced);
      });
  return record;
}

// Returns the result of observe_records once the store has the record with the target.
std::shared_ptr<ClusterRecord> begin_switchover(Scenario& scenario, const std::string& target) {
  scenario.workload.stop_clients();
  settle_cluster(scenario);
  auto record = observe_records(scenario, target);
  scenario.cluster_operator.start_switchover(target);
  if (!scenario.environment.get_scheduler().run_until(
          [&] { return record->configuration.switchover_target == target; }, 3s))
    throw Violation("the switchover did not begin: {}", scenario.cluster_operator.describe_status());
  return record;
}

TEST(SwitchoverOutageTest, CommitsResumeAfterAnOutageThatPrecedesThePromotion) {
  check_scenario_with_expected_failure(
      [](Scenario& scenario) {
        begin_switchover(scenario, "c");
        scenario.cluster.get_store().start_outage(10s);
        scenario.run_for(5700ms);  // Exceeds switchover_timeout.
        check_known_commit_gap(measure_commit_gap(scenario, 3s), 2s);
      },
      {});
}

TEST(SwitchoverOutageTest, CommitsResumeAfterAnOutageThatFollowsTheStoredPromotion) {
  check_scenario_with_expected_failure(
      [](Scenario& scenario) {
        const auto record = begin_switchover(scenario, "b");
        ASSERT_TRUE(scenario.environment.get_scheduler().run_until(
            [&] { return record->promotion.has_value(); }, 2s));
        scenario.cluster.get_store().start_outage(10s);
        check_known_commit_gap(measure_commit_gap(scenario, 8s), 7s);
      },
      {});
}

}  // namespace
}  // namespace redoguard
