// Scripted scenarios: failures that random seeds found, and expectations about roles that hold only for one
// fault at a time.

#include "testing/simulation/clock_steps.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

TEST(ScenarioTest, SynchronousStandbyTakesOverFromADestroyedPrimaryUnaided) {
  check_scenario([](Scenario& scenario) {
    scenario.cluster.stop_host({"a"});
    scenario.cluster.get_disk("a").restore_image({});
    scenario.run_for(4s);
    scenario.expect_primary("b", true);
    scenario.cluster.start_host({"a"});
  });
}

TEST(RegressionTest, StatusReportsCommitsThatWaitForAStalledApplier) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_disk("b").set_hanging(true, "data-");
        scenario.run_load(10s);
        scenario.expect_primary("a", false);
        scenario.cluster.get_disk("b").set_hanging(false);
        Scheduler& scheduler = scenario.environment.get_scheduler();
        const auto is_new_commit = [start_time = scheduler.get_time()](const CommitAttempt& attempt) {
          return attempt.outcome == CommitOutcome::kCommitted && attempt.scn != Scn{} &&
                 attempt.end_time > start_time;
        };
        scenario.run_for(3s);
        EXPECT_TRUE(std::ranges::any_of(scenario.history.attempts, is_new_commit));
        scenario.expect_primary("a", true);
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        // Apply must wait for its first page writes.
        settings.instance.applier.worker_count = 1;
        settings.instance.applier.cache_size = 16 * kPageSize;
        settings.instance.applier.change_buffer_size = kKibibyte;
      }});
}

TEST(ScenarioTest, SynchronousStandbyTakesOverFromAHangingDisk) {
  check_scenario([](Scenario& scenario) {
    scenario.cluster.get_disk("a").set_hanging(true);
    scenario.run_for(5s);
    scenario.expect_primary("b", true);
    scenario.cluster.get_disk("a").set_hanging(false);
  });
}

// Storage kept renewing the memberships, while commits waited for pages.
TEST(RegressionTest, SynchronousStandbyTakesOverFromAStalledPageLoop) {
  check_scenario([](Scenario& scenario) {
    scenario.cluster.get_store().disable_anomalies();
    scenario.run_for(1s);
    auto& loops = scenario.cluster.get_node({"a"}).process->get_loops();
    SimulatedLoop& loop = *std::ranges::find(loops, "storage-pages", &SimulatedLoop::get_name);
    loop.change_stall_count(1);
    scenario.run_until_primary("b", 2s);
    loop.change_stall_count(-1);
  });
}

TEST(ScenarioTest, CutFromTheSynchronousStandbyBlocksCommitsAndChangesNoRole) {
  check_scenario([](Scenario& scenario) {
    scenario.set_cut("a", "b", true);
    scenario.run_for(8s);
    scenario.expect_primary("a", false);
    scenario.set_cut("a", "b", false);
    scenario.run_for(4s);
    scenario.expect_primary("a", true);
  });
}

// Each renewal that reached the store restarted the standby's wait, although site a got no answer.
TEST(RegressionTest, StandbyTakesOverFromAPrimaryThatSendsButDoesNotReceive) {
  check_scenario([](Scenario& scenario) {
    scenario.cluster.get_store().disable_anomalies();
    // An unanswered write of the epoch's opening time would fail all later renewals.
    scenario.run_for(1s);
    for (const char* site : {"b", "c"}) scenario.set_one_way_cut(site, "a", true);
    scenario.run_until_primary("b", 1500ms);
    scenario.run_load(200ms);
    for (const char* site : {"b", "c"}) scenario.set_one_way_cut(site, "a", false);
  });
}

TEST(ScenarioTest, StandbyTakesOverFromAPrimaryThatReceivesButDoesNotSend) {
  check_scenario([](Scenario& scenario) {
    scenario.cluster.get_store().disable_anomalies();
    scenario.run_for(1s);
    for (const char* site : {"b", "c"}) scenario.set_one_way_cut("a", site, true);
    scenario.run_until_primary("b", 1500ms);
    scenario.run_load(200ms);
    for (const char* site : {"b", "c"}) scenario.set_one_way_cut("a", site, false);
  });
}

// The first answer shows a revision that the instance wrote, and that the standby has already seen expire.
TEST(ScenarioTest, LeaseDoesNotCountFromTheRetryOfAnUnansweredRenewal) {
  check_scenario([](Scenario& scenario) {
    scenario.cluster.get_store().disable_anomalies();
    const auto change_store_links = [&](auto change_link) {
      for (const std::string& site : scenario.cluster.list_sites()) {
        for (const Host& instance : scenario.cluster.list_instances("a"))
          (scenario.environment.get_network().*change_link)(MemoryStore::get_member_host(site), instance);
      }
    };
    scenario.run_for(1s);
    change_store_links(&Network::cut_link);
    scenario.run_for(1500ms);
    change_store_links(&Network::heal_link);
    scenario.run_until_primary("a");
    for (const char* site : {"b", "c"}) scenario.set_cut("a", site, true);
    scenario.run_until_primary("b");
    scenario.expect_no_writable_instance("a");
    for (const char* site : {"b", "c"}) scenario.set_cut("a", site, false);
  });
}

// The killed instance cannot release its lease, so the takeover waits for one lease duration.
TEST(ScenarioTest, StandbyTakesOverWhenAnInstanceDiesWithTheStorage) {
  check_scenario([](Scenario& scenario) {
    scenario.cluster.get_store().disable_anomalies();
    // A poll whose response was lost earlier hides the last renewal until it times out.
    scenario.run_load(failure_timing::kStoreRequestTimeout);
    const std::vector<Host> hosts{{"a", {1}}, {"a"}};
    for (const Host& host : hosts) scenario.cluster.stop_host(host);
    scenario.run_until_primary("b", 1300ms);
    for (const Host& host : hosts) scenario.cluster.start_host(host);
  });
}

// The restart precedes the standby's failover, and counted the old lease from the start of the new process.
TEST(RegressionTest, RestartedPrimaryWaitsOnlyOnceForTheLeaseOfAKilledInstance) {
  check_scenario([](Scenario& scenario) {
    scenario.cluster.get_store().disable_anomalies();
    scenario.run_for(2s);
    const std::vector<Host> hosts{{"a", {1}}, {"a"}};
    for (const Host& host : hosts) scenario.cluster.stop_host(host);
    scenario.run_for(600ms);
    for (const Host& host : hosts) scenario.cluster.start_host(host);
    scenario.run_for(200ms);
    scenario.expect_no_writable_instance("a");
    scenario.run_until_primary("a", 500ms);
    scenario.run_load(200ms);
  });
}

// The silence of the promoted standby hid the missing lease, so commits waited for another outage_timeout.
TEST(RegressionTest, DeposedPrimaryWithPausedStorageRefusesCommitsImmediately) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.run_for(2s);
        scenario.cluster.pause_host({"a"});
        scenario.run_until_primary("b");
        scenario.run_for(300ms);
        const auto is_refused = std::make_shared<bool>();
        scenario.workload.submit_program({"a", {1}}, scenario.workload.draw_payment(0),
                                         [is_refused](const CommitAttempt& attempt) {
                                           *is_refused = attempt.outcome == CommitOutcome::kUnavailable;
                                         });
        scenario.run_for(150ms);
        if (!*is_refused) throw Violation("instance a.1 has not refused the commit");
        scenario.cluster.resume_host({"a"});
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.instance.log.standby_silence_limit = 200ms;
      }});
}

// An eviction would hide when the write lease of an instance ends.
void disable_link_evictions(ClusterSettings& settings) { settings.instance.agent.instance_link_timeout = 1h; }

// The coordinator's transaction is applied, so the direct copy of each renewal fails its condition.
TEST(ScenarioTest, LeaseOutlastsLostAnswersOfTheCoordinator) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        const std::vector<Host> instances = scenario.cluster.list_instances("a");
        if (instances.size() == 1) return;
        scenario.run_until_all_writable("a");
        scenario.environment.get_network().cut_link(instances[0], instances[1]);
        const auto has_lapsed = [&] {
          return scenario.workload.get_access_mode(instances[0]) != AccessMode::kReadWrite ||
                 scenario.workload.get_access_mode(instances[1]) != AccessMode::kReadWrite;
        };
        if (scenario.environment.get_scheduler().run_until(has_lapsed, 3s))
          throw Violation("a write lease lapsed");
        scenario.environment.get_network().heal_link(instances[0], instances[1]);
      },
      {.adjust_settings = disable_link_evictions});
}

// The coordinator keeps its membership, so the others keep sending it their renewals.
TEST(ScenarioTest, LeasesOutlastACoordinatorThatCannotReachTheStore) {
  check_scenario([](Scenario& scenario) {
    const std::vector<Host> instances = scenario.cluster.list_instances("a");
    if (instances.size() == 1) return;
    Network& network = scenario.environment.get_network();
    const std::vector<std::string> sites = scenario.cluster.list_sites();
    scenario.run_until_all_writable("a");
    set_grant_cut(scenario, "a", "b", true);
    for (const std::string& site : sites) network.cut_link(instances[0], MemoryStore::get_member_host(site));
    const auto has_lapsed = [&] {
      return scenario.workload.get_access_mode(instances[1]) != AccessMode::kReadWrite;
    };
    EXPECT_FALSE(scenario.environment.get_scheduler().run_until(has_lapsed, 3s));
    EXPECT_EQ(scenario.workload.get_access_mode(instances[0]), AccessMode::kUnavailable);
    set_grant_cut(scenario, "a", "b", false);
    for (const std::string& site : sites) network.heal_link(instances[0], MemoryStore::get_member_host(site));
  });
}

// The standby counts the lease from the write, so the delay of the coordinator's answer must not prolong it.
void check_combined_renewal(bool has_store_anomalies) {
  check_scenario(
      [=](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        // The write of the epoch's opening time fails one renewal, whose retries bypass the coordinator.
        scenario.run_for(1s);
        const std::vector<Host> instances = scenario.cluster.list_instances("a");
        if (instances.size() == 1) return;
        const Host& coordinator = instances[0];
        const Host& holder = instances[1];
        Network& network = scenario.environment.get_network();
        const std::vector<std::string> sites = scenario.cluster.list_sites();
        for (const std::string& site : sites) network.cut_link(holder, MemoryStore::get_member_host(site));
        network.get_link(coordinator, holder).extra_delay = 300ms;
        set_grant_cut(scenario, "a", "b", true);
        scenario.run_for(1s);
        if (has_store_anomalies) {
          scenario.cluster.get_store().enable_anomalies();
          scenario.run_for(scenario.environment.get_scheduler().draw_duration(0ms, 1s));
        }
        const auto has_request_arrived = std::make_shared<bool>();
        network.add_observer([=](const Host& source, const Host&, const Message& message) {
          *has_request_arrived |= source == holder && message.type == CombineRenewal::kType;
        });
        // After an anomaly the holder may retry directly, which only shortens its lease.
        if (!scenario.environment.get_scheduler().run_until([&] { return *has_request_arrived; }, 1s) &&
            !has_store_anomalies)
          throw Violation("no renewal reached the coordinator");
        network.cut_link(holder, coordinator);
        scenario.run_for(900ms);
        if (scenario.workload.get_access_mode(holder) != AccessMode::kReadWrite && !has_store_anomalies)
          throw Violation("the write lease ended too early");
        scenario.run_for(100ms);
        if (scenario.workload.get_access_mode(holder) != AccessMode::kUnavailable)
          throw Violation("the write lease ended too late");
        network.heal_link(holder, coordinator);
        network.get_link(coordinator, holder).extra_delay = {};
        set_grant_cut(scenario, "a", "b", false);
        for (const std::string& site : sites) network.heal_link(holder, MemoryStore::get_member_host(site));
      },
      {.adjust_settings = disable_link_evictions});
}

TEST(ScenarioTest, CombinedRenewalCountsFromBeforeItsRequest) { check_combined_renewal(false); }

TEST(ScenarioTest, StoreAnomaliesDoNotProlongACombinedRenewal) { check_combined_renewal(true); }

// Storage does not evict the last member, which kept renewing its write lease.
TEST(RegressionTest, SiteWhoseOnlyInstanceHasStalledIsNeitherReadyNorPrimary) {
  check_scenario(
      [](Scenario& scenario) {
        const auto change_stall_count = [&](const std::string& site, int difference) {
          auto& loops = scenario.cluster.get_node({site, {1}}).process->get_loops();
          std::ranges::find(loops, "writer", &SimulatedLoop::get_name)->change_stall_count(difference);
        };
        change_stall_count("b", 1);
        scenario.run_for(3s);
        EXPECT_EQ(scenario.cluster_operator.get_status().sites[1].is_failover_ready, false);
        change_stall_count("b", -1);
        change_stall_count("a", 1);
        scenario.run_until_primary("b", 7s);
        change_stall_count("a", -1);
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        for (SiteTopology& site : settings.sites) site.instance_count = 1;
      }});
}

TEST(ScenarioTest, AsynchronousStandbyNeverPromotesItself) {
  check_scenario([](Scenario& scenario) {
    scenario.stop_site("a");
    scenario.stop_site("b");
    scenario.run_for(10s);
    scenario.expect_primary("a", false);
    scenario.start_site("a");
    scenario.start_site("b");
  });
}

TEST(ScenarioTest, DegradedStandbyIsNotPromoted) {
  check_scenario([](Scenario& scenario) {
    scenario.cluster_operator.start_protection_change(ProtectionMode::kMaximumAvailability, "");
    scenario.run_for(1s);
    scenario.set_cut("a", "b", true);
    scenario.run_for(5s);
    scenario.expect_primary("a", true);
    scenario.run_load(50ms);
    scenario.stop_site("a");
    scenario.set_cut("a", "b", false);
    scenario.run_for(8s);
    scenario.expect_primary("a", false);
    scenario.start_site("a");
  });
}

// Without a bound, this many epochs exceed the simulated site record.
TEST(ScenarioTest, RoleChangesOutliveTheEpochHistoryAndAnAbsentSiteIsSeeded) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.stop_site("c");
        scenario.run_switchovers(30);
        if (!scenario.cluster_operator.get_configuration().has_dropped_cuts())
          throw Violation("no epoch was dropped");
        scenario.start_site("c");
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.storage.max_control_record_size = 16 * kKibibyte;
        settings.instance.agent.max_epoch_count = 6;
        settings.instance.applier.checkpoint_interval = settings.instance.applier.idle_checkpoint_interval =
            200ms;
      }});
}

void run_load_on_slow_disk(Scenario& scenario) {
  for (const Duration latency : {220ms, 260ms, 300ms}) {
    scenario.cluster.get_disk("a").set_extra_latency(latency);
    scenario.run_load(10s);
  }
  scenario.cluster.get_disk("a").set_extra_latency({});
}

// No other instance would write the redo any faster, and each departure stops all commits for a moment.
TEST(ScenarioTest, NoInstanceLeavesWhenAllShareASlowDisk) {
  check_scenario([](Scenario& scenario) {
    const std::shared_ptr<bool> has_left = scenario.observe_departures();
    run_load_on_slow_disk(scenario);
    if (*has_left) throw Violation("an instance left its site");
  });
}

// Repeated runs waited with their pins behind the whole queue, and each slice extended all deadlines.
TEST(RegressionTest, QueuesOfSlicedProgramsDrainAfterASlowDisk) {
  const auto slice_all_programs = [](ClusterSettings& settings) {
    settings.instance.writer.max_unsliced_work_count = 0;
  };
  for (const uint64_t first_seed : {62, 106})
    check_scenario(run_load_on_slow_disk, {.seed = first_seed, .adjust_settings = slice_all_programs});
}

TEST(ScenarioTest, InstanceWithASlowLinkToStorageLeaves) {
  check_scenario([](Scenario& scenario) {
    if (scenario.cluster.list_instances("a").size() == 1) return;
    const std::shared_ptr<bool> has_left = scenario.observe_departures();
    Link& link = scenario.environment.get_network().get_link({"a", {2}}, {"a"});
    link.extra_delay = 280ms;
    // The decision takes up to 2 s, and so does the drain.
    scenario.run_load(5s);
    link.extra_delay = {};
    if (!*has_left) throw Violation("instance a.2 stayed in its site");
  });
}

// The old disk equals the standbys' durable redo, and newer frames reach them after the comparison.
TEST(RegressionTest, OldPrimaryDiskWithFramesOnTheirWayToTheStandbys) {
  check_scenario([](Scenario& scenario) {
    scenario.set_shipping_cut(true);
    const SimulatedDisk::Image image = scenario.cluster.get_disk("a").copy_image();
    scenario.run_load(50ms);
    scenario.roll_back_primary(image);
    scenario.run_load(1500ms);
    scenario.set_shipping_cut(false);
    scenario.run_load(500ms);
  });
}

// The asynchronous standby holds redo that the old disk lacks, and is down during the comparison.
TEST(RegressionTest, OldPrimaryDiskWithNewerRedoOnTheAbsentAsynchronousStandby) {
  check_scenario([](Scenario& scenario) {
    // Site b keeps running, because site a would otherwise wait for site c.
    scenario.run_for(1s);
    scenario.set_shipping_cut(true, {"b"});
    const SimulatedDisk::Image image = scenario.cluster.get_disk("a").copy_image();
    scenario.run_load(100ms);
    scenario.stop_site("c");
    scenario.roll_back_primary(image);
    scenario.run_for(2s);
    scenario.set_shipping_cut(false, {"b"});
    scenario.run_load(200ms);
    scenario.start_site("c");
    scenario.run_load(500ms);
  });
}

// Site a returns with a tail that is longer than all that c has applied since, so only the identity of the
// history shows that the cached pages of c are invalid.
TEST(RegressionTest, ForcedReturnToADeposedPrimaryInvalidatesSnapshotCaches) {
  check_scenario([](Scenario& scenario) {
    scenario.cluster_operator.set_repair_percent(0);
    scenario.set_shipping_cut(true);
    scenario.run_load(1s);
    scenario.stop_site("a");
    scenario.run_until_primary("b");
    scenario.run_load(60ms);
    const Instance& follower = *scenario.cluster.get_node({"c", {1}}).instance;
    const uint64_t generation = follower.get_access().generation;
    scenario.stop_site("b");
    scenario.set_shipping_cut(false);
    scenario.start_site("a");
    scenario.run_for(500ms);
    scenario.cluster_operator.start_failover("a", {.accepts_data_loss = true});
    scenario.run_for(2s);
    scenario.cluster_operator.set_repair_percent(100);
    scenario.run_for(2s);
    if (follower.get_access().generation == generation) throw Violation("site c kept its commit point");
    scenario.run_load(100ms);
    scenario.start_site("b");
  });
}

TEST(RegressionTest, ReadOnAPromotedInstanceWhoseWriterStreamIsLate) {
  check_scenario([](Scenario& scenario) {
    const Host host = scenario.cluster.list_instances("b").back();
    scenario.workload.start_burst(300ms);
    scenario.cluster.stop_host({"a"});
    // The standby's commit point stays behind the last acknowledged commits.
    for (SimulatedLoop& loop : scenario.cluster.get_node(host).process->get_loops()) {
      if (loop.get_name() == "log") loop.stall_thread(500ms);
    }
    scenario.run_for(1s);
    scenario.cluster.start_host({"a"});
  });
}

// No instance has released its write lease, so each restart waits for the leases to expire.
TEST(RegressionTest, OutdatedStoreReadsDoNotProlongTheWaitForLeases) {
  check_scenario([](Scenario& scenario) {
    scenario.cluster.get_store().enable_anomalies();
    for (int restart = 0; restart < 3; ++restart) {
      for (const std::string& site : scenario.cluster.list_sites()) scenario.stop_site(site);
      for (const std::string& site : scenario.cluster.list_sites()) scenario.start_site(site);
      scenario.run_until_primary("a");
      scenario.run_for(1s);
    }
  });
}

// With one window per round trip of 30 ms, two returning sites needed 45 s for the redo of 25 s.
// Only instance 1 runs, so its stream carries all redo.
void check_catch_up_rate(uint32_t stream_count) {
  static constexpr uint64_t kWindowSize = 256 * kKibibyte;
  static constexpr int kWindowCount = 16;
  check_scenario(
      [=](Scenario& scenario) {
        Scheduler& scheduler = scenario.environment.get_scheduler();
        for (uint32_t instance = 2; instance <= stream_count; ++instance)
          scenario.cluster.stop_host({"a", {instance}});
        scenario.stop_site("c");
        const auto appended_sizes = std::make_shared<std::map<std::string, uint64_t>>();
        scenario.environment.get_network().add_observer(
            [appended_sizes](const Host& source, const Host&, const Message& message) {
              if (message.type == AppendFrames::kType)
                (*appended_sizes)[source.site] += message.payload.size();
            });
        while ((*appended_sizes)["a"] < kWindowCount * kWindowSize) scenario.run_load(100ms);
        scenario.start_site("c");
        scheduler.run_until([&] { return appended_sizes->contains("c"); }, 10s);
        scenario.run_for((kWindowCount - 4) * 30ms);
        if ((*appended_sizes)["c"] < kWindowCount * kWindowSize) {
          throw Violation("site c has not caught up: appended_size={}", (*appended_sizes)["c"]);
        }
        for (uint32_t instance = 2; instance <= stream_count; ++instance)
          scenario.cluster.start_host({"a", {instance}});
      },
      {.adjust_settings = [=](ClusterSettings& settings) {
        settings.sites = {{"a", stream_count}, {"b", 1}, {"c", 1}};
        settings.storage.max_retained_redo_size = 256 * kMebibyte;
        settings.instance.shipping.window_size = kWindowSize;
      }});
}

TEST(RegressionTest, SingleStreamCatchesUpFasterThanOneWindowPerRoundTrip) { check_catch_up_rate(1); }

TEST(RegressionTest, StreamUsesTheWindowsOfAdoptedStreams) { check_catch_up_rate(4); }

void use_small_retention(ClusterSettings& settings) {
  // The parts of a transaction that rolls back would hold back all recycling.
  settings.instance.writer.max_undivided_size = UINT32_MAX;
  settings.sites = {{"a", 1}, {"b", 1}, {"c", 1}};
  settings.storage.segment_size = settings.storage.max_retained_redo_size = 64 * kKibibyte;
  settings.instance.applier.checkpoint_interval = settings.instance.applier.idle_checkpoint_interval = 200ms;
  settings.instance.shipping.window_size = 4 * kMebibyte;
}

// The redo in transit to site c exceeds the retention limit of site b.
TEST(RegressionTest, RetentionLimitLeavesAStandbyThatKeepsUpWithoutAGap) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.run_for(1s);
        scenario.cluster_operator.set_repair_percent(0);
        scenario.set_shipping_cut(true, {"c"});
        scenario.run_load(700ms);
        scenario.stop_site("a");
        scenario.run_for(4s);
        scenario.expect_primary("b", true);
        scenario.set_shipping_cut(false, {"c"});
        scenario.cluster_operator.set_repair_percent(100);
        scenario.start_site("a");
      },
      {.adjust_settings = use_small_retention});
}

struct SlowSeedOutcome {
  Result<std::string> result;
  uint64_t remaining_size = 0;
};

// Seeds site c onto a slow disk, beside more redo than the retention limit. `on_copy` runs during the copy.
SlowSeedOutcome run_slow_seed(Scenario& scenario, Duration timeout, const std::function<void()>& on_copy) {
  // A deletion of pages would restart the seed, possibly after the load has ended.
  scenario.cluster.stop_collectors();
  scenario.cluster.get_store().disable_anomalies();
  scenario.cluster_operator.set_repair_percent(0);
  scenario.stop_site("c");
  scenario.cluster.get_disk("c").restore_image({});
  scenario.start_site("c");
  scenario.run_load(1s);
  scenario.cluster.get_disk("c").set_extra_latency(50ms);
  OperatorClient client(scenario.cluster_operator.get_loop(), scenario.cluster.get_settings().sites,
                        [&](EventLoop& loop) { return scenario.cluster.get_store().create_client(loop); },
                        {.copy_batch_page_count = 1, .copy_progress_page_count = 1});
  uint64_t remaining_size = 0;
  std::optional<Result<std::string>> result;
  client.seed_site("c",
                   {.on_progress = [&](uint64_t copied_size,
                                       uint64_t total_size) { remaining_size = total_size - copied_size; }},
                   [&](const Result<std::string>& seed_result) { result = seed_result; });
  scenario.run_load(2s);
  on_copy();
  const bool has_ended =
      scenario.environment.get_scheduler().run_until([&] { return result.has_value(); }, timeout);
  scenario.cluster.get_disk("c").set_extra_latency({});
  scenario.workload.stop_clients();
  scenario.cluster_operator.set_repair_percent(100);
  if (!has_ended || !result) throw Violation("the seed has not ended: remaining_size={}", remaining_size);
  return {*result, remaining_size};
}

TEST(RegressionTest, RetentionLimitDoesNotApplyToARunningSeed) {
  check_scenario(
      [](Scenario& scenario) {
        const SlowSeedOutcome outcome = run_slow_seed(scenario, 30s, [&] {
          scenario.run_for(2s);
          scenario.cluster.get_disk("c").set_extra_latency({});
        });
        EXPECT_TRUE(outcome.result) << outcome.result.error().message;
      },
      {.adjust_settings = use_small_retention});
}

TEST(RegressionTest, SeedFailsBeforeTheEndOfItsCopyOnceItsRedoIsRecycled) {
  check_scenario(
      [](Scenario& scenario) {
        SimulatedDisk& disk = scenario.cluster.get_disk("a");
        const SlowSeedOutcome outcome = run_slow_seed(scenario, 3s, [&] {
          disk.set_capacity(disk.get_used_size() +
                            scenario.cluster.get_settings().storage.reserved_disk_size);
        });
        disk.set_capacity(SimulatedDisk::kDefaultCapacity);
        ASSERT_FALSE(outcome.result);
        EXPECT_NE(outcome.result.error().message.find("the primary recycled redo"), std::string::npos);
        EXPECT_GT(outcome.remaining_size, 0);
      },
      {.adjust_settings = use_small_retention});
}

// The last frames of site a carry times an hour ahead, so site c seems to lag behind it for that long.
TEST(RegressionTest, SeedEndsWhenItsSourceIsDeposed) {
  check_scenario([](Scenario& scenario) {
    scenario.stop_site("c");
    scenario.cluster.get_disk("c").restore_image({});
    scenario.cluster.start_host({"c"});
    scenario.run_for(1500ms);
    // Only site a gets those frames.
    scenario.set_shipping_cut(true);
    const auto correct_clocks = step_wall_clocks(scenario, scenario.cluster.list_instances("a"), 1h);
    scenario.run_for(100ms);
    scenario.cluster.stop_host({"a"});
    scenario.run_for(300ms);
    for (const Host& host : scenario.cluster.list_instances("a")) scenario.cluster.stop_host(host);
    correct_clocks();
    scenario.start_site("a");
    scenario.set_shipping_cut(false);
    for (const Host& host : scenario.cluster.list_instances("c")) scenario.cluster.start_host(host);
  });
}

// Returns the number of changed blocks.
size_t invalidate_stored_pages(SimulatedDisk& disk) {
  size_t block_count = 0;
  for (const auto& [name, file] : disk.copy_image()) {
    if (!name.starts_with("data-")) continue;
    for (const uint64_t offset : file.list_nonzero_blocks()) {
      disk.flip_bit(name, offset + kDiskBlockSize - 1);
      ++block_count;
    }
  }
  return block_count;
}

// The primary rewrites the page only after the standby has protected its last change, and the seed of that
// standby failed on the page.
TEST(RegressionTest, TornPrimaryPageDoesNotBlockTheSeedOfTheSynchronousStandby) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.workload.stop_clients();
        scenario.run_for(2500ms);
        scenario.set_shipping_cut(true);
        scenario.workload.start_clients();
        scenario.run_load(50ms);
        scenario.workload.stop_clients();
        scenario.stop_site("a");
        ASSERT_GT(invalidate_stored_pages(scenario.cluster.get_disk("a")), 0);
        scenario.start_site("a");
        scenario.run_until_primary("a");
        scenario.stop_site("b");
        scenario.cluster.get_disk("b").restore_image({});
        scenario.start_site("b");
        scenario.set_shipping_cut(false);
        EXPECT_TRUE(scenario.workload.wait_for_commit(10s));
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.instance.agent.is_automatic_failover_enabled = false;
        // The checkpoint stays before the formats, and only formatted pages are written, within 2 s.
        ApplierSettings& applier = settings.instance.applier;
        applier.checkpoint_interval = applier.idle_checkpoint_interval = 128s;
        applier.checkpoint_redo_size = 512 * kMebibyte;
        applier.cache_size = applier.handoff_log_size = 8 * kMebibyte;
        applier.min_bulk_format_size = 2 * kKibibyte;
      }});
}

// Its renewals kept arriving, so it remained a member and kept its roles.
TEST(RegressionTest, InstanceThatGetsNoAnswersFromStorageIsEvicted) {
  for (const std::string site : {"a", "b"}) {
    check_scenario([&](Scenario& scenario) {
      if (scenario.cluster.list_instances(site).size() == 1) return;
      scenario.cluster.get_store().disable_anomalies();
      scenario.run_for(1s);
      const SiteView view = scenario.cluster_operator.get_status().state.statuses.at(site).storage.view;
      const Host host{site, view.applier.instance};
      scenario.environment.get_network().cut_link({site}, host);
      scenario.run_for(1300ms);
      for (int count = 0; count < 10; ++count) {
        EXPECT_TRUE(scenario.workload.wait_for_commit(200ms)) << "site=" << site << " count=" << count;
        scenario.run_for(300ms);
      }
      scenario.environment.get_network().heal_link({site}, host);
    });
  }
}

}  // namespace
}  // namespace redoguard
