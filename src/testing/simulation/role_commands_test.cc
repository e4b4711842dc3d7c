// What the role commands and their dry runs refuse and report.

#include <gmock/gmock.h>

#include "testing/simulation/test_commands.h"

namespace redoguard {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

constexpr OperatorSettings kDryRun{.is_dry_run = true, .timeout = 10s};
constexpr OperatorSettings kRealRun{.timeout = 3s};

auto match_failure(const std::string& reason) { return AllOf(StartsWith("failed: "), HasSubstr(reason)); }

void expect_refused_switchover(Scenario& scenario, const std::string& site, const std::string& reason) {
  for (const OperatorSettings& settings : {kDryRun, kRealRun})
    EXPECT_THAT(run_command(scenario, settings, &OperatorClient::switch_primary, site),
                match_failure(reason));
}

void expect_refused_protection(Scenario& scenario, ProtectionMode mode, const std::string& site,
                               const std::string& reason) {
  for (const OperatorSettings& settings : {kDryRun, kRealRun})
    EXPECT_THAT(run_command(scenario, settings, &OperatorClient::set_protection, mode, site),
                match_failure(reason));
}

TEST(RoleCommandsTest, DryRunReportsTheLossOfAFork) {
  check_scenario([](Scenario& scenario) {
    set_site_power(scenario, {"a", "b"}, false);
    force_promotion(scenario, "c", {"a", "b"});
    set_site_power(scenario, {"c"}, false);
    set_site_power(scenario, {"b"}, true);
    force_promotion(scenario, "b", {"a", "c"});
    set_site_power(scenario, {"b"}, false);
    scenario.cluster_operator.interrupt_commands();
    set_site_power(scenario, {"a", "b", "c"}, true);
    scenario.run_for(3s);
    const std::string preview =
        run_command(scenario, kDryRun, &OperatorClient::promote_site, "b", FailoverOptions{true});
    force_promotion(scenario, "b", {});
    scenario.cluster_operator.wait_for_status();
    EXPECT_THAT(
        preview,
        HasSubstr(
            scenario.cluster_operator.get_status().state.record.value().history.back().describe_loss()));
  });
}

TEST(RoleCommandsTest, DryRunReportsALossWithoutEvidenceForTheRecord) {
  check_scenario([](Scenario& scenario) {
    settle_cluster(scenario);
    const SimulatedDisk::Image image = scenario.cluster.get_disk("a").copy_image();
    // The new epochs make the image an old disk that the tail copy cannot complete.
    scenario.run_switchovers(2);
    settle_cluster(scenario);
    set_site_power(scenario, {"a", "b", "c"}, false);
    scenario.cluster.get_disk("a").restore_image(image);
    set_site_power(scenario, {"a", "b"}, true);
    scenario.run_for(4s);
    EXPECT_FALSE(scenario.cluster_operator.get_status().sites[1].holds_all_commits);
    EXPECT_THAT(
        run_command(scenario, kDryRun, &OperatorClient::promote_site, "b", FailoverOptions{true, {"c"}}),
        HasSubstr("may be lost"));
    set_site_power(scenario, {"c"}, true);
  });
}

TEST(RoleCommandsTest, OldPrimaryDiskWaitsForEveryStandbyUnderMaximumPerformance) {
  check_scenario([](Scenario& scenario) {
    change_protection(scenario, ProtectionMode::kMaximumPerformance, "b");
    settle_cluster(scenario);
    scenario.set_shipping_cut(true, {"b"});
    scenario.run_for(500ms);
    const SimulatedDisk::Image image = scenario.cluster.get_disk("a").copy_image();
    scenario.run_until_next_commit_is_published("c");
    scenario.set_cut("a", "c", true);
    scenario.roll_back_primary(image);
    expect_no_service(scenario, {"a"}, 6s);
    EXPECT_THAT(scenario.cluster_operator.describe_status(), HasSubstr("compared with site c"));
    scenario.set_cut("a", "c", false);
    scenario.set_shipping_cut(false, {"b"});
    force_promotion(scenario, "c", {});
  });
}

TEST(RoleCommandsTest, SwitchoverDoesNotStartWhileAPrimaryInstanceIsUnreachable) {
  check_scenario(
      [](Scenario& scenario) {
        settle_cluster(scenario);
        Network& network = scenario.environment.get_network();
        network.set_service_cut({"b", {1}}, {"a", {2}}, Service::kLog, true);
        const std::shared_ptr<bool> has_record_changed = scenario.observe_message(RecordChanged::kType);
        expect_refused_switchover(scenario, "b", "instance a.2");
        EXPECT_FALSE(*has_record_changed);
        network.set_service_cut({"b", {1}}, {"a", {2}}, Service::kLog, false);
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.sites = {{"a", 2}, {"b", 1}, {"c", 1}};
      }});
}

// The link fails when the switchover is stored, so the target never learns the primary's final SCN.
TEST(RoleCommandsTest, CancelledSwitchoverEndsTheCommand) {
  check_scenario(
      [](Scenario& scenario) {
        settle_cluster(scenario);
        Network& network = scenario.environment.get_network();
        network.add_observer(
            [&network, is_cut = false](const Host&, const Host&, const Message& message) mutable {
              if (message.type == RecordChanged::kType && !std::exchange(is_cut, true))
                network.set_service_cut({"b", {1}}, {"a", {2}}, Service::kLog, true);
            });
        const Duration start_time = scenario.environment.get_scheduler().get_time();
        EXPECT_THAT(run_command(scenario, {.timeout = 30s}, &OperatorClient::switch_primary, "b"),
                    match_failure("was cancelled"));
        EXPECT_LT((scenario.environment.get_scheduler().get_time() - start_time) / 1ms,
                  2 * AgentSettings().switchover_timeout / 1ms);
        network.set_service_cut({"b", {1}}, {"a", {2}}, Service::kLog, false);
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.sites = {{"a", 2}, {"b", 1}, {"c", 1}};
      }});
}

TEST(RoleCommandsTest, SiteWithHangingDataFilesGetsNoRole) {
  check_scenario([](Scenario& scenario) {
    settle_cluster(scenario);
    scenario.cluster.get_disk("c").set_hanging(true, "data");
    expect_refused_switchover(scenario, "c", "apply on site c");
    expect_refused_protection(scenario, ProtectionMode::kMaximumProtection, "c", "apply on site c");
    scenario.cluster.get_disk("c").set_hanging(false);
  });
}

TEST(RoleCommandsTest, UnusableStandbyIsRefusedWhileCommitsWaitForNone) {
  for (const ProtectionMode mode :
       {ProtectionMode::kMaximumAvailability, ProtectionMode::kMaximumPerformance}) {
    check_scenario([mode](Scenario& scenario) {
      change_protection(scenario, mode, "b");
      settle_cluster(scenario);
      for (const char* site : {"b", "c"}) scenario.stop_site(site);
      scenario.run_for(3s);
      expect_refused_protection(scenario, mode, "c", "site c is unreachable");
      expect_refused_protection(scenario, ProtectionMode::kMaximumProtection, "", "site b is unreachable");
      for (const char* site : {"b", "c"}) scenario.start_site(site);
    });
  }
}

TEST(RoleCommandsTest, ProtectionDryRunFailsForALaggingStandbyAndWithoutTheStore) {
  check_scenario([](Scenario& scenario) {
    settle_cluster(scenario);
    scenario.set_shipping_cut(true, {"c"});
    scenario.run_for(3s);
    expect_refused_protection(scenario, ProtectionMode::kMaximumProtection, "c", "ms behind");
    scenario.set_shipping_cut(false, {"c"});
    scenario.cluster.get_store().start_outage(2s);
    EXPECT_THAT(run_command(scenario, kDryRun, &OperatorClient::set_protection,
                            ProtectionMode::kMaximumPerformance, ""),
                match_failure("etcd has no majority"));
  });
}

TEST(RoleCommandsTest, QueuedRequestsDoNotPreventAFailover) {
  check_scenario([](Scenario& scenario) {
    settle_cluster(scenario);
    RpcClient client(scenario.cluster_operator.get_loop(), {"b", {1}, Service::kAgent});
    // Each request then takes longer than the interval between two.
    scenario.environment.get_network().get_link({"b", {1}}, {"b"}).extra_delay = 5ms;
    scenario.stop_site("a");
    for (int count = 0; count < 3000 && !is_writable(scenario, "b"); ++count) {
      client.send_request(ChangeProtection{}, 1s, [](const auto&) {});
      scenario.run_for(2ms);
    }
    EXPECT_TRUE(is_writable(scenario, "b"));
    scenario.environment.get_network().get_link({"b", {1}}, {"b"}).extra_delay = {};
    scenario.start_site("a");
  });
}

// A switchover returns when its target is open, which can be before the third site has followed.
TEST(RoleCommandsTest, ProtectionChangeWaitsUntilTheStandbyHasFollowedASwitchover) {
  check_scenario([](Scenario& scenario) {
    settle_cluster(scenario);
    set_isolation(scenario, "c", true);
    scenario.run_switchovers(1);
    scenario.run_until_primary("b");
    const auto timer =
        scenario.cluster_operator.get_loop().create_timer([&] { set_isolation(scenario, "c", false); });
    timer->start_after(1500ms);
    EXPECT_THAT(run_command(scenario, {.epoch_adoption_timeout = 5s}, &OperatorClient::set_protection,
                            ProtectionMode::kMaximumProtection, "c"),
                StartsWith("the protection mode is"));
  });
}

// Each change of the synchronous standby moves etcd's leader, and meanwhile a member may report no leader.
TEST(RoleCommandsTest, MaintenanceWaitsForAnElectionButNeedsAMajorityWithoutTheSite) {
  check_scenario([](Scenario& scenario) {
    settle_cluster(scenario);
    MemoryStore& store = scenario.cluster.get_store();
    store.change_down_count("c", 1);
    EXPECT_THAT(run_command(scenario, kDryRun, &OperatorClient::begin_maintenance, "b"),
                match_failure("no majority without site b"));
    const auto timer =
        scenario.cluster_operator.get_loop().create_timer([&] { store.change_down_count("c", -1); });
    timer->start_after(2s);
    EXPECT_THAT(run_command(scenario, kDryRun, &OperatorClient::begin_maintenance, "b"),
                StartsWith("during the maintenance of site b"));
  });
}

// The status advised only repairs that need an open primary.
TEST(RoleCommandsTest, StatusAdvisesAPromotionWhenThePrimaryHasNoCopy) {
  check_scenario([](Scenario& scenario) {
    settle_cluster(scenario);
    set_site_power(scenario, {"a", "b", "c"}, false);
    scenario.cluster.get_disk("a").restore_image({});
    set_site_power(scenario, {"a", "b", "c"}, true);
    scenario.run_for(3s);
    const auto advice = scenario.cluster_operator.find_advised_failover();
    ASSERT_TRUE(advice);
    force_promotion(scenario, advice->site, advice->sites_off);
  });
}

TEST(RoleCommandsTest, SiteWhoseOnlyInstanceHasStalledGetsNoRole) {
  for (const char* loop_name : {"apply", "writer"}) {
    check_scenario(
        [loop_name](Scenario& scenario) {
          settle_cluster(scenario);
          stall_loop(scenario, {"c", {1}}, loop_name, 15s);
          scenario.run_for(2s);
          expect_refused_switchover(scenario, "c", "site c");
          expect_refused_protection(scenario, ProtectionMode::kMaximumProtection, "c", "site c");
          EXPECT_EQ(scenario.cluster_operator.get_configuration().primary_site, "a");
        },
        {.adjust_settings = [](ClusterSettings& settings) {
          settings.sites = {{"a", 1}, {"b", 1}, {"c", 1}};
        }});
  }
}

TEST(RoleCommandsTest, DryRunOnAnIsolatedOldPrimaryReportsALoss) {
  check_scenario([](Scenario& scenario) {
    settle_cluster(scenario);
    set_isolation(scenario, "a", true);
    scenario.run_until_primary("b");
    set_site_power(scenario, {"b", "c"}, false);
    EXPECT_THAT(
        run_command(scenario, kDryRun, &OperatorClient::promote_site, "a", FailoverOptions{true, {"b", "c"}}),
        HasSubstr("may be lost"));
    set_site_power(scenario, {"b", "c"}, true);
    set_isolation(scenario, "a", false);
  });
}

// The command that began the switchover is interrupted, and the target is too slow to finish it at once.
TEST(RoleCommandsTest, CommandThatNamesThePrimaryFailsDuringASwitchover) {
  check_scenario([](Scenario& scenario) {
    settle_cluster(scenario);
    const auto is_stored = scenario.observe_message(RecordChanged::kType);
    scenario.cluster_operator.start_switchover("b");
    ASSERT_TRUE(scenario.environment.get_scheduler().run_until([&] { return *is_stored; }, 3s));
    scenario.cluster_operator.interrupt_commands();
    for (const Host& host : scenario.cluster.list_instances("b")) {
      scenario.environment.get_network().stall_service_connections(host, {"a"}, Service::kStorage, 600ms);
    }
    scenario.run_for(50ms);
    EXPECT_THAT(run_command(scenario, kRealRun, &OperatorClient::promote_site, "a", FailoverOptions{}),
                match_failure("site b is being promoted in place of site a"));
    EXPECT_THAT(run_command(scenario, kRealRun, &OperatorClient::switch_primary, "a"),
                match_failure("site b is being promoted in place of site a"));
    scenario.run_until_primary("b");
  });
}

TEST(RoleCommandsTest, MaintenanceEndsOnlyWhenAnAsynchronousSiteHasCaughtUp) {
  check_scenario([](Scenario& scenario) {
    scenario.workload.stop_clients();
    settle_cluster(scenario);
    EXPECT_THAT(run_command(scenario, kRealRun, &OperatorClient::begin_maintenance, "c"),
                HasSubstr("can be stopped"));
    set_isolation(scenario, "c", true);
    scenario.run_for(2s);
    EXPECT_THAT(run_command(scenario, kRealRun, &OperatorClient::end_maintenance, "c"),
                match_failure("behind"));
    set_isolation(scenario, "c", false);
    settle_cluster(scenario);
    EXPECT_THAT(run_command(scenario, kRealRun, &OperatorClient::end_maintenance, "c"),
                HasSubstr("has ended"));
  });
}

TEST(RoleCommandsTest, MaintenanceChangesNothingIfTheNextPrimaryReachesNoStandby) {
  check_scenario([](Scenario& scenario) {
    scenario.workload.stop_clients();
    settle_cluster(scenario);
    set_grant_cut(scenario, "b", "c", true);
    scenario.run_for(2s);
    EXPECT_THAT(run_command(scenario, kRealRun, &OperatorClient::begin_maintenance, "a"),
                match_failure("site b cannot reach site c"));
    scenario.expect_primary("a", true);
    set_grant_cut(scenario, "b", "c", false);
  });
}

}  // namespace
}  // namespace redoguard
