// Scripted scenarios for old disks, returning sites, forked histories and the choice of the standby.

#include "cluster/control/messages.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

TEST(RolesTest, ReturningCityStaysClosedWhileThePromotedSiteIsUnreachable) {
  check_scenario([](Scenario& scenario) {
    set_site_power(scenario, {"a", "b"}, false);
    force_promotion(scenario, "c", {"a", "b"});
    set_isolation(scenario, "c", true);
    set_site_power(scenario, {"a", "b"}, true);
    expect_no_service(scenario, {"a", "b"}, 6s);
    scenario.cluster_operator.interrupt_commands();
    scenario.cluster_operator.start_failover("a", {.accepts_data_loss = true});
    expect_no_service(scenario, {"a", "b"}, 4s);
    set_isolation(scenario, "c", false);
  });
}

TEST(RolesTest, ReturningCityOpensOnTheOperatorsStatement) {
  check_scenario([](Scenario& scenario) {
    set_site_power(scenario, {"a", "b", "c"}, false);
    set_site_power(scenario, {"a", "b"}, true);
    expect_no_service(scenario, {"a", "b"}, 5s);
    force_promotion(scenario, "a", {"c"});
    set_site_power(scenario, {"c"}, true);
  });
}

TEST(RolesTest, SitesOffIsRefusedForASiteThatOnlyTheCommandReaches) {
  check_scenario([](Scenario& scenario) {
    set_isolation(scenario, "c", true);
    set_site_power(scenario, {"a", "b"}, false);
    for (const Host& host : {Host{"a"}, Host{"b", {1}}}) {
      scenario.cluster.start_host(host);
      if (try_forced_promotion(scenario, "c", {"a", "b"}))
        throw Violation("host {} was ignored", host.get_name());
      scenario.cluster_operator.interrupt_commands();
      scenario.cluster.stop_host(host);
    }
    set_site_power(scenario, {"a", "b"}, true);
    set_isolation(scenario, "c", false);
  });
}

TEST(RolesTest, ServingSiteOutlastsAForkWithAHigherVersion) {
  check_scenario([](Scenario& scenario) {
    set_site_power(scenario, {"a", "b"}, false);
    force_promotion(scenario, "c", {"a", "b"});
    set_site_power(scenario, {"c"}, false);
    set_site_power(scenario, {"b"}, true);
    force_promotion(scenario, "b", {"a", "c"});
    set_site_power(scenario, {"a", "c"}, true);
    scenario.run_for(5s);
    scenario.expect_primary("b", true);
  });
}

TEST(RolesTest, PromotedSiteKeepsItsRoleAcrossARestartAfterMissedEpochs) {
  check_scenario([](Scenario& scenario) {
    set_site_power(scenario, {"c"}, false);
    scenario.run_switchovers(2);
    scenario.run_load(300ms);
    set_site_power(scenario, {"a", "b"}, false);
    set_site_power(scenario, {"c"}, true);
    force_promotion(scenario, "c", {"a", "b"});
    set_site_power(scenario, {"c"}, false);
    set_site_power(scenario, {"a", "b", "c"}, true);
    scenario.run_until_primary("c");
  });
}

TEST(RolesTest, NoSiteOpensWhenThePrimaryAndItsStandbyHaveOldDisks) {
  check_scenario([](Scenario& scenario) {
    std::map<std::string, SimulatedDisk::Image> images;
    for (const char* site : {"b", "a"}) {
      images[site] = scenario.cluster.get_disk(site).copy_image();
      scenario.run_load(100ms);
      scenario.run_for(500ms);
    }
    for (const auto& [site, image] : images) {
      scenario.stop_site(site);
      scenario.cluster.get_disk(site).restore_image(image);
      scenario.start_site(site);
    }
    expect_no_service(scenario, {"a", "b"}, 8s);
    force_promotion(scenario, "c", {});
  });
}

TEST(RolesTest, OldPrimaryDiskWaitsForTheReplacedStandby) {
  check_scenario([](Scenario& scenario) {
    scenario.set_shipping_cut(true, {"c"});
    const SimulatedDisk::Image image = scenario.cluster.get_disk("a").copy_image();
    scenario.run_load(50ms);
    // The command would wait for site c, which falls further behind.
    RpcClient client(scenario.cluster_operator.get_loop(), {"a", {1}, Service::kAgent});
    while (scenario.cluster_operator.get_configuration().synchronous_site != "c") {
      client.send_request(ChangeProtection{ProtectionMode::kMaximumProtection, "c"}, 1s, [](const auto&) {});
      scenario.run_for(500ms);
    }
    for (const char* site : {"b", "c"}) scenario.stop_site(site);
    scenario.roll_back_primary(image);
    scenario.start_site("c");
    scenario.set_shipping_cut(false, {"c"});
    expect_no_service(scenario, {"a"}, 5s);
    if (scenario.cluster_operator.describe_status().find("compared with site b") == std::string::npos) {
      throw Violation("site a does not ask for site b: {}", scenario.cluster_operator.describe_status());
    }
    scenario.start_site("b");
    force_promotion(scenario, "b", {});
  });
}

TEST(RolesTest, CommitsResumeAfterAStorageRestartWhileTheThirdSiteIsDown) {
  for (const Duration downtime : {0ms, 1000ms, 8000ms}) {
    check_scenario([downtime](Scenario& scenario) {
      scenario.cluster_operator.set_repair_percent(0);
      set_site_power(scenario, {"c"}, false);
      scenario.run_for(2s);
      scenario.workload.start_burst(100ms);
      scenario.run_for(50ms);
      scenario.cluster.stop_host({"a"});
      scenario.run_for(downtime);
      scenario.cluster.start_host({"a"});
      scenario.run_for(6s);
      scenario.expect_primary(scenario.cluster_operator.get_configuration().primary_site, true);
      scenario.cluster_operator.set_repair_percent(100);
      set_site_power(scenario, {"c"}, true);
    });
  }
}

// Site a cannot learn of the promotion, so it serves until its leases expire.
TEST(RolesTest, PromotionWaitsForUndecodableWriteLeases) {
  check_scenario([](Scenario& scenario) {
    scenario.cluster.get_store().disable_anomalies();
    scenario.run_for(2s);
    set_isolation(scenario, "a", true);
    scenario.run_for(100ms);
    StoreTransaction damage;
    for (const Host& host : scenario.cluster.list_instances("a"))
      damage.writes.push_back({get_lease_key(host.instance), "undecodable"});
    const auto store = scenario.cluster.get_store().create_client(scenario.cluster_operator.get_loop());
    store->execute_transaction(damage, 1s, [](const Result<StoreResponse>&) {});
    scenario.run_for(100ms);
    scenario.cluster_operator.start_failover("b", {});
    scenario.run_until_primary("b");
    scenario.expect_no_writable_instance("a");
    set_isolation(scenario, "a", false);
  });
}

// The commits time out while their appends are pending, and site b then protects them.
TEST(RolesTest, SwitchoverWaitsForPendingAppends) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.run_for(2s);
        scenario.cluster.get_disk("a").set_hanging(true, "redo-");
        scenario.run_load(50ms);
        scenario.cluster_operator.start_switchover("c");
        scenario.run_for(2s);
        if (scenario.cluster_operator.get_configuration().primary_site != "a") {
          throw Violation("the switchover ignored pending appends");
        }
        scenario.cluster.get_disk("a").set_hanging(false);
        scenario.run_until_primary("c");
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.instance.log.commit_timeout = 500ms;
        settings.storage.disk_hang_timeout = 10s;
      }});
}

// Only instance a.2 holds a lease, and the configuration of site b does not list it.
TEST(RolesTest, PromotionWaitsForTheLeasesOfUnlistedInstances) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.cluster.stop_host({"a", {1}});
        scenario.run_for(3s);
        scenario.expect_primary("a", true);
        set_isolation(scenario, "a", true);
        scenario.cluster_operator.start_failover("b", {});
        scenario.run_until_primary("b");
        scenario.expect_no_writable_instance("a");
        set_isolation(scenario, "a", false);
        scenario.cluster.start_host({"a", {1}});
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.sites = {{"a", 2}, {"b", 1}, {"c", 1}};
        settings.outdated_sites["b"] = {{"a", 1}, {"b", 1}, {"c", 1}};
      }});
}

}  // namespace
}  // namespace redoguard
