// Forced promotions of a site that holds acknowledged commits above its watermark.

#include <gmock/gmock.h>

#include "testing/simulation/test_commands.h"

namespace redoguard {
namespace {

void submit_payment(Scenario& scenario) {
  scenario.workload.submit_program({"a", {1}}, scenario.workload.draw_payment(0),
                                   [](const CommitAttempt&) {});
  scenario.run_for(100ms);
}

void stop_load(Scenario& scenario) {
  scenario.cluster.get_store().disable_anomalies();
  scenario.workload.stop_clients();
  scenario.run_for(2s);
}

// The idle second stream keeps every watermark below the returned SCN for another 400 ms.
Scn commit_above_watermark(Scenario& scenario) {
  submit_payment(scenario);
  EXPECT_EQ(scenario.history.attempts.back().outcome, CommitOutcome::kCommitted);
  return scenario.history.attempts.back().scn;
}

// Site b takes over. Site a is off, and lacks the last frames of both of its streams.
void fail_over_with_unflushed_frames(Scenario& scenario) {
  stop_load(scenario);
  scenario.stop_site("c");
  commit_above_watermark(scenario);
  scenario.cluster.get_disk("a").set_hanging(true);
  submit_payment(scenario);
  scenario.run_for(350ms);
  scenario.stop_site("a");
  scenario.cluster.get_disk("a").set_hanging(false);
  scenario.run_until_primary("b");
}

// The end of the cut discards the frames that have waited for it.
void set_second_stream_cut(Scenario& scenario, const std::string& primary_site,
                           const std::string& standby_site, bool is_cut) {
  Network& network = scenario.environment.get_network();
  const Host shipper{primary_site, {2}};
  network.set_service_cut(shipper, {primary_site, {1}}, Service::kRelay, is_cut);
  for (const Host& host : scenario.cluster.list_processes(standby_site)) {
    network.reset_connections(shipper, host);
    is_cut ? network.cut_link(shipper, host) : network.heal_link(shipper, host);
  }
}

// Returns the SCN of a commit that site c holds above its watermark.
Scn destroy_city_after_commit(Scenario& scenario) {
  stop_load(scenario);
  set_second_stream_cut(scenario, "a", "c", true);
  const Scn scn = commit_above_watermark(scenario);
  set_site_power(scenario, {"a", "b"}, false);
  set_second_stream_cut(scenario, "a", "c", false);
  for (const char* site : {"a", "b"}) scenario.cluster.get_disk(site).restore_image({});
  return scn;
}

void lose_site_b_and_promote_site_a(Scenario& scenario) {
  scenario.cluster.get_disk("b").restore_image({});
  for (const char* site : {"b", "c"}) scenario.start_site(site);
  scenario.run_for(3s);
  force_promotion(scenario, "a", {});
}

SimulationOptions make_forced_cut_options() {
  return {.adjust_settings = [](ClusterSettings& settings) {
    settings.sites = {{"a", 2}, {"b", 2}, {"c", 1}};
    settings.instance.log.min_placement_access_count = 1'000'000;
    settings.instance.log.heartbeat_delay = settings.instance.log.lazy_heartbeat_delay = 500ms;
    // Recycling would start relocations, whose commits raise the watermark.
    settings.storage.min_retained_redo_size = 64 * kMebibyte;
    settings.instance.shipping.is_assistance_enabled = false;
  }};
}

TEST(ForcedCutTest, PreviousPrimaryKeepsItsAcknowledgedCommits) {
  check_scenario(
      [](Scenario& scenario) {
        fail_over_with_unflushed_frames(scenario);
        scenario.stop_site("b");
        scenario.start_site("a");
        lose_site_b_and_promote_site_a(scenario);
      },
      make_forced_cut_options());
}

TEST(ForcedCutTest, PreviousPrimaryWithNewerFramesInOneStreamKeepsItsAcknowledgedCommits) {
  check_scenario(
      [](Scenario& scenario) {
        fail_over_with_unflushed_frames(scenario);
        set_second_stream_cut(scenario, "b", "a", true);
        scenario.start_site("a");
        scenario.run_for(3s);
        scenario.stop_site("b");
        set_second_stream_cut(scenario, "b", "a", false);
        lose_site_b_and_promote_site_a(scenario);
      },
      make_forced_cut_options());
}

TEST(ForcedCutTest, PrimaryOfAnEarlierEpochKeepsItsAcknowledgedCommits) {
  check_scenario(
      [](Scenario& scenario) {
        fail_over_with_unflushed_frames(scenario);
        scenario.start_site("c");
        scenario.run_for(2s);
        scenario.stop_site("b");
        scenario.start_site("b");
        scenario.run_for(3s);
        EXPECT_GE(scenario.cluster_operator.get_configuration().epoch, Epoch{3});
        for (const char* site : {"b", "c"}) scenario.stop_site(site);
        scenario.cluster.get_disk("c").restore_image({});
        scenario.start_site("a");
        lose_site_b_and_promote_site_a(scenario);
      },
      make_forced_cut_options());
}

// The final checks show that the cut keeps no commit without those that it depends on, also if they had long
// been protected and written to the data files.
TEST(ForcedCutTest, OldDiskOfThePreviousPrimaryIsConsistentAfterAnUnevenCatchUp) {
  SimulationOptions options = make_forced_cut_options();
  options.adjust_settings = [adjust_settings = options.adjust_settings](ClusterSettings& settings) {
    adjust_settings(settings);
    settings.instance.log.heartbeat_delay = settings.instance.log.lazy_heartbeat_delay = 10ms;
    settings.storage.max_retained_redo_size = 256 * kMebibyte;
  };
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.stop_site("c");
        const SimulatedDisk::Image image = scenario.cluster.get_disk("a").copy_image();
        scenario.run_load(500ms);
        scenario.run_for(1s);
        const Scn scn = scenario.run_until_next_commit_is_published("b");
        scenario.stop_site("a");
        scenario.run_until_primary("b");
        set_second_stream_cut(scenario, "b", "a", true);
        scenario.cluster.get_disk("a").restore_image(image);
        scenario.start_site("a");
        scenario.run_for(3s);
        scenario.stop_site("b");
        set_second_stream_cut(scenario, "b", "a", false);
        lose_site_b_and_promote_site_a(scenario);
        scenario.cluster_operator.wait_for_status();
        const EpochCut cut = scenario.cluster_operator.get_configuration().cuts.front();
        EXPECT_GE(cut.kept[0], scn);
        EXPECT_LT(cut.kept[1], scn);
      },
      options);
}

TEST(ForcedCutTest, AsynchronousStandbyExportsTheLastCopyOfACommitThatItsCutVoids) {
  check_scenario(
      [](Scenario& scenario) {
        const Scn scn = destroy_city_after_commit(scenario);
        scenario.cluster.set_export_failure(true);
        force_promotion(scenario, "c", {"a", "b"});
        scenario.run_for(2s);
        EXPECT_THAT(scenario.cluster_operator.describe_status(), testing::HasSubstr("site c cannot export"));
        scenario.cluster.set_export_failure(false);
        scenario.run_for(4s);
        EXPECT_THAT(scenario.cluster_operator.describe_status(), testing::Not(testing::HasSubstr("export")));
        ASSERT_TRUE(scenario.cluster.get_exported_cuts().contains("c"));
        const EpochCut& cut = scenario.cluster.get_exported_cuts().at("c");
        EXPECT_LT(cut.kept[0], scn);
        EXPECT_GE(cut.ends[0].scn, scn);
        set_site_power(scenario, {"a", "b"}, true);
      },
      make_forced_cut_options());
}

TEST(ForcedCutTest, VoidRedoIsRetainedUntilItsExportSucceeds) {
  SimulationOptions options = make_forced_cut_options();
  options.adjust_settings = [adjust_settings = options.adjust_settings](ClusterSettings& settings) {
    adjust_settings(settings);
    settings.storage.min_retained_redo_size = 0;
    // The parts of a rolled-back transaction would hold back the recycling on every site.
    settings.instance.writer.max_undivided_size = 1 << 21;
    settings.instance.applier.checkpoint_interval = settings.instance.applier.idle_checkpoint_interval =
        200ms;
  };
  check_scenario(
      [](Scenario& scenario) {
        const Scn scn = destroy_city_after_commit(scenario);
        scenario.cluster.set_export_failure(true);
        force_promotion(scenario, "c", {"a", "b"});
        set_site_power(scenario, {"a", "b"}, true);
        settle_cluster(scenario);
        // The export stays due across a restart and a change of roles.
        scenario.stop_site("c");
        scenario.start_site("c");
        settle_cluster(scenario);
        scenario.run_switchovers(1);
        scenario.workload.start_clients();
        const auto run_until_recycled = [&](const std::string& site, Scn recycled_scn) {
          const SiteStatuses& statuses = scenario.cluster_operator.get_status().state.statuses;
          for (int count = 0; statuses.at(site).storage.streams[0].start.scn < recycled_scn; ++count) {
            if (count == 200) throw Violation("site {} recycles no redo: scn={}", site, recycled_scn);
            scenario.run_load(100ms);
            scenario.run_for(400ms);
          }
        };
        run_until_recycled("b", scenario.cluster_operator.get_configuration().get_start_scn());
        scenario.run_for(2s);
        EXPECT_LT(scenario.cluster_operator.get_status().state.statuses.at("c").storage.streams[0].start.scn,
                  scn);
        EXPECT_THAT(scenario.cluster_operator.describe_status(), testing::HasSubstr("site c cannot export"));
        scenario.cluster.set_export_failure(false);
        run_until_recycled("c", scn);
        EXPECT_TRUE(scenario.cluster.get_exported_cuts().contains("c"));
      },
      options);
}

}  // namespace
}  // namespace redoguard
