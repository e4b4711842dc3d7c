// The store is founded anew, and must not receive a record that an unreachable site has replaced.

#include "testing/simulation/test_commands.h"

namespace redoguard {
namespace {

void erase_store(Scenario& scenario) {
  for (const std::string& site : scenario.cluster.list_sites())
    scenario.cluster.get_store().restore_image(site, std::make_shared<MemoryStore::State>());
}

bool has_stored_record(Scenario& scenario) {
  return std::ranges::any_of(scenario.cluster.list_sites(), [&](const std::string& site) {
    return scenario.cluster.get_store().copy_image(site)->values.contains(kRecordKey);
  });
}

void wait_for_stored_record(Scenario& scenario) {
  if (!scenario.environment.get_scheduler().run_until([&] { return has_stored_record(scenario); }, 5s))
    throw Violation("the store has no record: {}", scenario.cluster_operator.describe_status());
}

// Also isolates the site.
void set_site_paused(Scenario& scenario, const std::string& site, bool is_paused) {
  set_isolation(scenario, site, is_paused);
  for (const Host& host : scenario.cluster.list_processes(site))
    is_paused ? scenario.cluster.pause_host(host) : scenario.cluster.resume_host(host);
}

// Discards the notifications that `site` has sent to `paused_site`.
void stop_site_unnoticed(Scenario& scenario, const std::string& site, const std::string& paused_site) {
  scenario.stop_site(site);
  for (const Host& source : scenario.cluster.list_processes(site)) {
    for (const Host& destination : scenario.cluster.list_processes(paused_site))
      scenario.environment.get_network().reset_connections(source, destination);
  }
}

// Site b succeeds the paused site a and commits. Then b and c stop, the store is erased, and a resumes.
void resume_outdated_primary(Scenario& scenario) {
  Scheduler& scheduler = scenario.environment.get_scheduler();
  scenario.run_for(scheduler.draw_duration(0ms, 1500ms));
  set_site_paused(scenario, "a", true);
  scenario.run_until_primary("b");
  scenario.run_until_next_commit_is_published("c");
  for (const char* site : {"b", "c"}) stop_site_unnoticed(scenario, site, "a");
  erase_store(scenario);
  set_site_paused(scenario, "a", false);
}

// Requires the status to advise the promotion of `site`, and executes that command.
void follow_advised_failover(Scenario& scenario, const std::string& site, const std::string& lost_site) {
  scenario.cluster_operator.wait_for_status();
  const auto advice = scenario.cluster_operator.find_advised_failover();
  if (!advice || advice->site != site || advice->sites_off != std::vector{lost_site})
    throw Violation("unexpected advice: {}", scenario.cluster_operator.describe_status());
  force_promotion(scenario, site, advice->sites_off);
}

TEST(NewStoreTest, OutdatedPrimaryWaitsForItsSuccessor) {
  check_scenario([](Scenario& scenario) {
    resume_outdated_primary(scenario);
    expect_no_service(scenario, {"a"}, 4s);
    EXPECT_FALSE(has_stored_record(scenario));
    for (const char* site : {"c", "b"}) {
      scenario.start_site(site);
      scenario.run_for(scenario.environment.get_scheduler().draw_duration(0ms, 2s));
    }
    settle_cluster(scenario);
    EXPECT_NE(scenario.cluster_operator.get_configuration().primary_site, "a");
  });
}

// Site c holds the only copy of the commits of site b.
TEST(NewStoreTest, EmptySuccessorDoesNotConfirmTheRecord) {
  check_scenario([](Scenario& scenario) {
    resume_outdated_primary(scenario);
    const SimulatedDisk::Image image = scenario.cluster.get_disk("b").copy_image();
    scenario.cluster_operator.set_repair_percent(0);
    scenario.cluster.get_disk("b").restore_image({});
    scenario.start_site("b");
    expect_no_service(scenario, {"a"}, 4s);
    EXPECT_FALSE(has_stored_record(scenario));
    scenario.stop_site("b");
    scenario.cluster.get_disk("b").restore_image(image);
    for (const char* site : {"b", "c"}) scenario.start_site(site);
    scenario.cluster_operator.set_repair_percent(100);
  });
}

TEST(NewStoreTest, PrimaryWithGrantsFillsTheStoreWithoutTheThirdSite) {
  check_scenario([](Scenario& scenario) {
    settle_cluster(scenario);
    set_site_power(scenario, {"c"}, false);
    erase_store(scenario);
    wait_for_stored_record(scenario);
    require_commits(scenario, 2s);
    EXPECT_EQ(scenario.cluster_operator.get_configuration().epoch, Epoch{1});
    set_site_power(scenario, {"c"}, true);
  });
}

TEST(NewStoreTest, StatementOfTheOperatorReplacesALostSite) {
  for (const auto& [site, lost_site] : {std::pair("a", "b"), std::pair("b", "a")}) {
    check_scenario([&](Scenario& scenario) {
      settle_cluster(scenario);
      scenario.cluster.get_store().start_outage(2s);
      set_site_power(scenario, {lost_site}, false);
      erase_store(scenario);
      scenario.run_for(6s);
      EXPECT_FALSE(has_stored_record(scenario));
      follow_advised_failover(scenario, site, lost_site);
      wait_for_stored_record(scenario);
      require_commits(scenario, 2s);
      set_site_power(scenario, {lost_site}, true);
    });
  }
}

// The promotion of a standby would be refused while the primary runs.
TEST(NewStoreTest, StatusAdvisesARestartedPrimaryWithAnIntactDisk) {
  check_scenario([](Scenario& scenario) {
    settle_cluster(scenario);
    scenario.cluster.get_store().start_outage(2s);
    set_site_power(scenario, {"c"}, false);
    scenario.stop_site("a");
    erase_store(scenario);
    scenario.start_site("a");
    scenario.run_for(5s);
    follow_advised_failover(scenario, "a", "c");
    set_site_power(scenario, {"c"}, true);
  });
}

TEST(NewStoreTest, StatusAdvisesTheSynchronousStandbyWhileItsInstancesAreStopped) {
  check_scenario([](Scenario& scenario) {
    settle_cluster(scenario);
    scenario.cluster.get_store().start_outage(2s);
    set_site_power(scenario, {"a"}, false);
    for (const Host& host : scenario.cluster.list_instances("b")) scenario.cluster.stop_host(host);
    erase_store(scenario);
    scenario.run_for(5s);
    scenario.cluster_operator.wait_for_status();
    const auto advice = scenario.cluster_operator.find_advised_failover();
    if (!advice || advice->site != "b")
      throw Violation("unexpected advice: {}", scenario.cluster_operator.describe_status());
    scenario.start_site("b");
    set_site_power(scenario, {"a"}, true);
  });
}

// Any site may be paused during a role change, and any others may be stopped when the store is erased.
TEST(NewStoreTest, RandomSitesMissTheNewStore) {
  check_scenario([](Scenario& scenario) {
    Scheduler& scheduler = scenario.environment.get_scheduler();
    scenario.run_for(scheduler.draw_duration(0ms, 1500ms));
    const std::string paused_site = scheduler.draw_element(scenario.cluster.list_sites());
    set_site_paused(scenario, paused_site, true);
    if (paused_site == "c") scenario.cluster_operator.start_switchover("b");
    scenario.run_for(scheduler.draw_duration(0ms, 3s));
    scenario.run_load(50ms);
    std::vector<std::string> stopped_sites;
    for (const std::string& site : scenario.cluster.list_sites()) {
      if (site == paused_site || scheduler.draw_percent(30)) continue;
      stop_site_unnoticed(scenario, stopped_sites.emplace_back(site), paused_site);
    }
    // A new cluster is not founded within one write lease.
    scenario.cluster.get_store().start_outage(scheduler.draw_duration(1500ms, 3s));
    erase_store(scenario);
    scenario.run_for(scheduler.draw_duration(0ms, 3s));
    set_site_paused(scenario, paused_site, false);
    for (const std::string& site : stopped_sites) {
      scenario.run_for(scheduler.draw_duration(0ms, 4s));
      scenario.run_load(50ms);
      scenario.start_site(site);
    }
  });
}

}  // namespace
}  // namespace redoguard
