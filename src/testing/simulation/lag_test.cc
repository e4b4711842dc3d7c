// Reads, and the times of commit points and frames, while an instance leaves or joins the primary site.

#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

const Host kEvictedInstance{"a", {1}};
const Host kSurvivor{"a", {2}};

void use_two_instances(ClusterSettings& settings) {
  settings.sites = {{"a", 2}, {"b", 1}, {"c", 1}};
  settings.instance.log = {.reference_horizon = settings.instance.log.reference_horizon};
  settings.instance.shipping = {.is_assistance_enabled = false};
}

// Storage evicts the instance, which does not learn of it. Only that instance still reaches site c.
void set_unnoticed_eviction(Scenario& scenario, bool is_active) {
  Network& network = scenario.environment.get_network();
  const auto change_link = is_active ? &Network::cut_link : &Network::heal_link;
  for (const Host& source : {Host{"a"}, kSurvivor}) (network.*change_link)(source, kEvictedInstance);
  (network.*change_link)(kSurvivor, {"c", {1}});
  network.set_service_cut(kSurvivor, {"c"}, Service::kIngest, is_active);
  if (!is_active) return;
  RpcClient client(scenario.cluster_operator.get_loop(), {"a", {}, Service::kStorage});
  bool has_joined = false;
  client.send_request(JoinSite{kEvictedInstance.instance}, 1s, [&](const auto&) { has_joined = true; });
  EXPECT_TRUE(scenario.environment.get_scheduler().run_until([&] { return has_joined; }, 2s));
}

void prepare_idle_cluster(Scenario& scenario) {
  scenario.workload.stop_clients();
  scenario.cluster.get_store().disable_anomalies();
  // The first payment of a process reads the catalog, which would wait for the evicted lease.
  scenario.workload.submit_program(kSurvivor, scenario.workload.draw_payment(0), [](const auto&) {});
  scenario.run_for(500ms);
}

// The history checker compares the times of the snapshots of site c with the commits that site b has shown.
void check_lag_after_eviction(bool does_survivor_join_later) {
  check_scenario(
      [=](Scenario& scenario) {
        prepare_idle_cluster(scenario);
        if (does_survivor_join_later) scenario.cluster.pause_host(kSurvivor);
        scenario.run_for(2s);
        set_unnoticed_eviction(scenario, true);
        if (does_survivor_join_later) scenario.cluster.resume_host(kSurvivor);
        for (int step = 0; step < 30; ++step) {
          scenario.workload.submit_program(kSurvivor, scenario.workload.draw_payment(0), [](const auto&) {});
          for (const char* site : {"b", "c"})
            scenario.workload.submit_query({site, {1}}, {.scans_accounts = true}, [](const auto*) {});
          scenario.run_for(10ms);
        }
        set_unnoticed_eviction(scenario, false);
      },
      {.adjust_settings = use_two_instances});
}

TEST(LagTest, EvictedInstanceDoesNotVouchForTheStreamOfASurvivor) { check_lag_after_eviction(false); }

TEST(LagTest, StreamGetsNoRecordWhileItsEvictedAdopterVouchesForIt) { check_lag_after_eviction(true); }

// The history checker requires a read on the primary to include each commit that site b has shown.
TEST(LagTest, StandbyShowsNoCommitThatAnEvictedInstanceWithALeaseLacks) {
  check_scenario(
      [](Scenario& scenario) {
        prepare_idle_cluster(scenario);
        scenario.workload.submit_query(kEvictedInstance, {.scans_accounts = true}, [](const auto*) {});
        scenario.run_for(100ms);
        set_unnoticed_eviction(scenario, true);
        for (int step = 0; step < 30; ++step) {
          scenario.workload.submit_program(kSurvivor, scenario.workload.draw_payment(0), [](const auto&) {});
          for (const Host& host : {Host{"b", {1}}, kEvictedInstance})
            scenario.workload.submit_query(host, {.scans_accounts = true}, [](const auto*) {});
          scenario.run_for(10ms);
        }
        set_unnoticed_eviction(scenario, false);
      },
      {.adjust_settings = use_two_instances});
}

// After LeaveSite, the other members acknowledge commits without waiting for the lease.
TEST(LagTest, InstanceClosesItsReadGateBeforeItReleasesItsLease) {
  check_scenario(
      [](Scenario& scenario) {
        prepare_idle_cluster(scenario);
        Scheduler& scheduler = scenario.environment.get_scheduler();
        Instance& instance = *scenario.cluster.get_node(kEvictedInstance).instance;
        const auto confirmed_count = std::make_shared<std::optional<int>>();
        const CommitPoint snapshot = instance.get_snapshot_source().get_commit_point().value();
        scenario.environment.get_network().add_observer(
            [=, &instance](const Host&, const Host&, const Message& message) {
              if (message.type != LeaveSite::kType || confirmed_count->has_value()) return;
              *confirmed_count = 0;
              instance.confirm_read(snapshot, {},
                                    [=](const Result<>& result) { **confirmed_count += result ? 1 : 0; });
            });
        scenario.cluster.drain_host(kEvictedInstance);
        ASSERT_TRUE(
            scheduler.run_until([&] { return instance.get_access().mode != AccessMode::kReadWrite; }, 1s));
        // Each iteration of the log's loop is followed by a stall, in which the agent continues.
        while (!confirmed_count->has_value()) {
          SimulatedLoop& loop = scenario.get_loop(kEvictedInstance, "log");
          loop.post_task([&loop] { loop.stall_thread(20ms); });
          scheduler.run_until([&] { return confirmed_count->has_value(); }, 100us);
        }
        EXPECT_EQ(*confirmed_count, 0);
      },
      {.adjust_settings = use_two_instances});
}

// The history checker compares the time of each shipped frame with the acknowledged commits.
TEST(LagTest, FrameTimesOfARejoiningInstanceCoverTheAcknowledgedCommits) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        Network& network = scenario.environment.get_network();
        Link& link = network.get_link({"a", {1}}, {"a", {2}});
        network.cut_link({"a", {1}}, {"a", {2}});
        scenario.run_for(1200ms);
        link.extra_delay = network.get_link({"a", {2}}, {"a", {1}}).extra_delay = 100ms;
        network.heal_link({"a", {1}}, {"a", {2}});
        for (int step = 0; step < 500; ++step) {
          for (const Host& host : scenario.cluster.list_instances("a")) {
            if (scenario.workload.get_access_mode(host) == AccessMode::kReadWrite)
              scenario.workload.submit_program(host, scenario.workload.draw_payment(0), [](const auto&) {});
          }
          scenario.run_for(4ms);
        }
        link.extra_delay = network.get_link({"a", {2}}, {"a", {1}}).extra_delay = {};
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        use_two_instances(settings);
        // The adopted stream stays behind the acknowledged commits for this long.
        settings.instance.log.heartbeat_delay = settings.instance.log.lazy_heartbeat_delay = 100ms;
      }});
}

}  // namespace
}  // namespace redoguard
