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

TEST(SwitchoverOutageTest, SwitchoverIsCancelledWithoutTheStore) {
  for (const char* target : {"b", "c"}) {
    check_scenario([&](Scenario& scenario) {
      begin_switchover(scenario, target);
      scenario.cluster.get_store().start_outage(8s);
      scenario.run_for(5700ms);
      require_commits(scenario, 2s);
      settle_cluster(scenario);
      scenario.expect_primary("a", true);
    });
  }
}

// The agents of `site` tell no other site of a record, and do not poll the storage of `peers`.
void set_announcement_cut(Scenario& scenario, const std::string& site, const std::vector<std::string>& peers,
                          bool is_cut) {
  Network& network = scenario.environment.get_network();
  for (const Host& source : scenario.cluster.list_instances(site)) {
    for (const std::string& peer : peers) network.set_service_cut(source, {peer}, Service::kStorage, is_cut);
    for (const Host& destination : scenario.cluster.list_instances()) {
      if (destination.site != site) network.set_service_cut(source, destination, Service::kAgent, is_cut);
    }
  }
}

// The target stores its promotion before the cancellation, of which only the primary knows, and continues
// after the primary has committed again.
TEST(SwitchoverOutageMutationTest, SwitchoverThatThePrimaryHasCancelledPromotesNobody) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        const auto record = begin_switchover(scenario, "c");
        scenario.run_for(25ms);
        const auto set_city_cuts = [&](bool is_cut) {
          for (const char* site : {"a", "b"}) set_store_cut(scenario, site, is_cut);
          set_announcement_cut(scenario, "a", {"c"}, is_cut);
          set_announcement_cut(scenario, "b", {"a", "c"}, is_cut);
          set_announcement_cut(scenario, "c", {}, is_cut);
        };
        set_city_cuts(true);
        Scheduler& scheduler = scenario.environment.get_scheduler();
        ASSERT_TRUE(scheduler.run_until([&] { return record->promotion.has_value(); }, 2s));
        set_announcement_cut(scenario, "c", {"a"}, true);
        for (const Host& host : scenario.cluster.list_instances("c")) scenario.cluster.pause_host(host);
        scenario.run_for(6s);
        require_commits(scenario, 300ms);
        for (const Host& host : scenario.cluster.list_instances("c")) scenario.cluster.resume_host(host);
        if (scheduler.run_until([&] { return record->configuration.primary_site == "c"; }, 4s))
          throw Violation("site c was promoted without the last commits");
        set_announcement_cut(scenario, "c", {"a"}, false);
        set_city_cuts(false);
        settle_cluster(scenario);
        scenario.expect_primary("a", true);
      },
      {.mutation = Mutation::kSwitchoverSkipsPrimary}, "without the last commits");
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
