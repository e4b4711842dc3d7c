// Failures that the random sequences of stale_state_faults.cc found.

#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

// Site b passed the barrier of the deposed primary and served its dropped redo. Later it adopted its own
// epoch with the pages of that redo.
TEST(StaleStateTest, PromotedSiteWithAnOldDiskReachesOnlyTheDeposedPrimary) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.run_for(1s);
        set_isolation(scenario, "a", true);
        scenario.run_load(50ms);
        const SimulatedDisk::Image image = scenario.cluster.get_disk("b").copy_image();
        scenario.run_until_primary("b");
        scenario.run_load(200ms);
        set_site_power(scenario, {"b"}, false);
        scenario.cluster.get_disk("b").restore_image(image);
        set_isolation(scenario, "c", true);
        set_isolation(scenario, "a", false);
        // Notifications of the promotion are still on their way to site a.
        for (const Host& source : scenario.cluster.list_processes("b")) {
          for (const Host& destination : scenario.cluster.list_instances("a"))
            scenario.environment.get_network().reset_connections(source, destination);
        }
        scenario.start_site("b");
        expect_no_service(scenario, {"b"}, 3s);
        scenario.cluster.get_store().change_down_count("b", -1);
        set_isolation(scenario, "c", false);
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.instance.applier.checkpoint_interval = settings.instance.applier.idle_checkpoint_interval =
            200ms;
      }});
}

// Both branches have the same epoch number and the same cut, so the readers of c kept their commit point.
TEST(StaleStateTest, ReadersLeaveAForkThatBeganAtTheSameCut) {
  check_scenario([](Scenario& scenario) {
    scenario.workload.stop_clients();
    scenario.run_for(1s);
    set_site_power(scenario, {"a", "b"}, false);
    scenario.workload.start_clients();
    force_promotion(scenario, "c", {"a", "b"});
    set_site_power(scenario, {"c"}, false);
    set_isolation(scenario, "c", true);
    set_site_power(scenario, {"a"}, true);
    force_promotion(scenario, "a", {"b", "c"});
    scenario.cluster_operator.set_repair_percent(0);
    set_site_power(scenario, {"b", "c"}, true);
    scenario.run_for(1s);
    set_isolation(scenario, "c", false);
    scenario.cluster_operator.set_repair_percent(100);
  });
}

// The restart took the empty site for an unreachable one, and was cancelled again and again.
TEST(StaleStateTest, PrimaryRestartsWhileTheThirdSiteIsEmpty) {
  check_scenario([](Scenario& scenario) {
    set_site_power(scenario, {"a", "b", "c"}, false);
    scenario.cluster.get_disk("c").restore_image({});
    for (const Host& host : scenario.cluster.list_instances("c")) scenario.cluster.stop_host(host);
    set_site_power(scenario, {"a", "b", "c"}, true);
    scenario.run_until_primary("a");
    for (const Host& host : scenario.cluster.list_instances("c")) scenario.cluster.start_host(host);
  });
}

// The instances of site c confirmed the record, so site b was promoted without the commits on the disk of c.
TEST(StaleStateTest, TwoOldDisksWaitForTheStorageOfTheThirdSite) {
  check_scenario([](Scenario& scenario) {
    scenario.run_for(1s);
    std::map<std::string, SimulatedDisk::Image> images;
    for (const char* site : {"b", "a"}) {
      images[site] = scenario.cluster.get_disk(site).copy_image();
      scenario.run_load(100ms);
    }
    // Otherwise no disk may hold more than the image of site a, and nothing shows that it is old.
    scenario.run_until_next_commit_is_published("c");
    scenario.cluster.stop_host({"c"});
    for (const auto& [site, image] : images) {
      scenario.cluster.stop_host({site});
      scenario.cluster.get_disk(site).restore_image(image);
      scenario.cluster.start_host({site});
    }
    if (scenario.workload.wait_for_commit(4s)) throw Violation("an old disk accepts commits");
    scenario.cluster.start_host({"c"});
    force_promotion(scenario, "c", {});
  });
}

// The loss report began at the watermark of the kept branch, which may be above all SCNs of the other.
TEST(StaleStateTest, AdvisedChoiceBetweenTwoForksReportsTheDroppedOne) {
  check_scenario([](Scenario& scenario) {
    set_site_power(scenario, {"a", "b"}, false);
    force_promotion(scenario, "c", {"a", "b"});
    set_site_power(scenario, {"c"}, false);
    set_site_power(scenario, {"b"}, true);
    force_promotion(scenario, "b", {"a", "c"});
    set_site_power(scenario, {"b"}, false);
    set_site_power(scenario, {"a", "b", "c"}, true);
    if (scenario.workload.wait_for_commit(3s)) throw Violation("a fork opened without the operator");
    EXPECT_TRUE(scenario.cluster_operator.find_advised_failover());
    scenario.cluster_operator.start_forced_recovery();
  });
}

// The history showed the restored switchover to site b as a manual failover that had lost data.
TEST(StaleStateTest, EpochRestoredFromAForkIsNotReportedAsAForcedPromotion) {
  check_scenario([](Scenario& scenario) {
    set_site_power(scenario, {"c"}, false);
    scenario.run_switchovers(1);
    scenario.workload.wait_for_commit(3s);
    set_site_power(scenario, {"a", "b"}, false);
    set_site_power(scenario, {"c"}, true);
    force_promotion(scenario, "c", {"a", "b"});
    scenario.cluster_operator.set_repair_percent(0);
    set_site_power(scenario, {"a"}, true);
    scenario.run_for(3s);
    set_site_power(scenario, {"c"}, false);
    force_promotion(scenario, "a", {"b", "c"});
    scenario.cluster_operator.set_repair_percent(100);
    set_site_power(scenario, {"b", "c"}, true);
  });
}

// Site c superseded the fork of site a, and site b that of site c. The report of b omitted the commits of a.
TEST(StaleStateTest, LossReportCoversAForkThatTheSupersededForkHadSuperseded) {
  check_scenario([](Scenario& scenario) {
    set_site_power(scenario, {"a", "b"}, false);
    force_promotion(scenario, "c", {"a", "b"});
    set_site_power(scenario, {"b"}, true);
    scenario.run_until_next_commit_is_published("b");
    scenario.cluster_operator.set_repair_percent(0);
    set_site_power(scenario, {"b", "c"}, false);
    set_site_power(scenario, {"a"}, true);
    force_promotion(scenario, "a", {"b", "c"});
    const Scn dropped_scn = scenario.run_until_next_commit_is_published("a");
    set_site_power(scenario, {"a"}, false);
    set_site_power(scenario, {"b"}, true);
    force_promotion(scenario, "b", {"a", "c"});
    set_site_power(scenario, {"b"}, false);

    set_site_power(scenario, {"a", "c"}, true);
    scenario.run_for(2s);
    set_site_power(scenario, {"a"}, false);
    force_promotion(scenario, "c", {"a", "b"});
    set_site_power(scenario, {"a"}, true);
    scenario.run_for(2s);
    set_site_power(scenario, {"c"}, false);

    set_site_power(scenario, {"b", "c"}, true);
    scenario.run_for(2s);
    force_promotion(scenario, "b", {});
    scenario.cluster_operator.wait_for_status();
    EXPECT_LT(scenario.cluster_operator.get_status().state.record.value().history.back().complete_scn,
              dropped_scn);
    scenario.cluster_operator.set_repair_percent(100);
  });
}

// The second rewind of site a needed fewer pages, and left those that the first had copied from site c.
TEST(StaleStateTest, RewindToAnotherForkReplacesThePagesOfAnInterruptedRewind) {
  check_scenario(
      [](Scenario& scenario) {
        set_site_power(scenario, {"c"}, false);
        scenario.run_load(100ms);
        scenario.workload.stop_clients();
        scenario.run_for(7s);
        set_site_power(scenario, {"a", "b"}, false);
        set_site_power(scenario, {"c"}, true);
        scenario.workload.start_clients();
        force_promotion(scenario, "c", {"a", "b"});
        scenario.run_for(7s);

        const auto is_copying = std::make_shared<bool>();
        scenario.environment.get_network().add_observer(
            [is_copying](const Host& source, const Host&, const Message& message) {
              *is_copying |= source.site == SimulatedOperator::kSite && message.type == WritePages::kType;
            });
        set_site_power(scenario, {"a"}, true);
        EXPECT_TRUE(scenario.environment.get_scheduler().run_until([&] { return *is_copying; }, 10s));
        scenario.cluster_operator.set_repair_percent(0);
        scenario.cluster.pause_host({"c"});
        scenario.run_for(200ms);
        scenario.cluster_operator.interrupt_commands();
        set_site_power(scenario, {"a", "c"}, false);
        scenario.cluster.resume_host({"c"});
        set_site_power(scenario, {"b"}, true);
        force_promotion(scenario, "b", {"a", "c"});
        scenario.cluster_operator.set_repair_percent(100);
        set_site_power(scenario, {"a", "c"}, true);
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.storage.max_retained_redo_size = 256 * kMebibyte;
      }});
}

// Site a still has the only redo of commits that the promotion of site b kept and that of site c drops.
TEST(StaleStateTest, RewindWithCopiedPagesExportsWhatALaterEpochDrops) {
  check_scenario(
      [](Scenario& scenario) {
        set_site_power(scenario, {"c"}, false);
        scenario.run_until_next_commit_is_published("b");
        set_site_power(scenario, {"a", "b"}, false);
        set_site_power(scenario, {"a"}, true);
        force_promotion(scenario, "a", {"b", "c"});
        scenario.run_for(7s);
        set_site_power(scenario, {"a"}, false);
        set_site_power(scenario, {"b"}, true);
        force_promotion(scenario, "b", {"a", "c"});

        // The first update of the site record after BeginCopy stores that the pages are copied.
        const std::shared_ptr<bool> is_copying = scenario.observe_message(BeginCopy::kType);
        const auto are_pages_copied = std::make_shared<bool>();
        scenario.environment.get_network().add_observer(
            [=](const Host& source, const Host&, const Message& message) {
              *are_pages_copied |= *is_copying && source.site == SimulatedOperator::kSite &&
                                   message.type == UpdateSiteRecord::kType;
            });
        set_site_power(scenario, {"a"}, true);
        ASSERT_TRUE(scenario.environment.get_scheduler().run_until([&] { return *are_pages_copied; }, 20s));
        scenario.cluster_operator.set_repair_percent(0);
        set_site_power(scenario, {"b"}, false);
        scenario.run_for(200ms);
        scenario.cluster_operator.interrupt_commands();
        set_site_power(scenario, {"a"}, false);
        set_site_power(scenario, {"c"}, true);
        force_promotion(scenario, "c", {"a", "b"});
        scenario.cluster_operator.set_repair_percent(100);
        set_site_power(scenario, {"a", "b"}, true);
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.storage.min_retained_redo_size = settings.storage.max_retained_redo_size = 256 * kMebibyte;
        // The deletion of values would prevent the rewind.
        settings.set_reference_horizon(kReferenceHorizon, 60s);
      }});
}

}  // namespace
}  // namespace redoguard
