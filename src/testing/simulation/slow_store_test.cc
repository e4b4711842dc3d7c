// The write lease and the store's leader while the configuration store answers slowly.

#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "testing/simulation/test_commands.h"

namespace redoguard {
namespace {

TEST(SlowStoreTest, CommitsContinueWhileEveryAnswerExceedsTheRequestTimeout) {
  check_scenario([](Scenario& scenario) {
    MemoryStore& store = scenario.cluster.get_store();
    store.disable_anomalies();
    scenario.run_for(1s);
    store.set_latency(failure_timing::kStoreRequestTimeout + 50ms);
    scenario.run_for(4s);
    for (int index = 0; index < 5; ++index) {
      EXPECT_TRUE(scenario.workload.wait_for_commit(failure_timing::kMaxRecoveryTime));
      scenario.run_for(500ms);
    }
    EXPECT_EQ(scenario.cluster_operator.get_configuration().primary_site, "a");
    store.set_latency({});
  });
}

TEST(SlowStoreTest, LoginsWaitForAnExpiredLeaseUntilTheOutageTimeout) {
  check_scenario(
      [](Scenario& scenario) {
        Scheduler& scheduler = scenario.environment.get_scheduler();
        MemoryStore& store = scenario.cluster.get_store();
        store.disable_anomalies();
        set_grant_cut(scenario, "a", "b", true);
        scenario.run_for(2s);
        const Instance& instance = *scenario.cluster.get_node({"a", {1}}).instance;
        const auto has_lease = [&] { return instance.get_access().mode == AccessMode::kReadWrite; };
        const auto refuses_logins = [&] {
          return !has_lease() && !instance.get_access().expects_lease_renewal;
        };

        store.start_outage(failure_timing::kWriteLeaseDuration + 200ms);
        EXPECT_FALSE(scheduler.run_until(refuses_logins, failure_timing::kWriteLeaseDuration + 100ms));
        EXPECT_FALSE(has_lease());
        EXPECT_FALSE(scheduler.run_until(refuses_logins, 3s));
        EXPECT_TRUE(has_lease());

        store.start_outage(3s);
        EXPECT_TRUE(scheduler.run_until(
            refuses_logins, failure_timing::kWriteLeaseDuration + failure_timing::kOutageTimeout + 10ms));
        set_grant_cut(scenario, "a", "b", false);
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.instance.agent.is_automatic_failover_enabled = false;
      }});
}

TEST(SlowStoreTest, EachExpiryOfAWriteLeaseLogsOneWarning) {
  check_scenario(
      [](Scenario& scenario) {
        MemoryStore& store = scenario.cluster.get_store();
        store.disable_anomalies();
        scenario.workload.stop_clients();
        scenario.run_for(2s);
        const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(1000);
        sink->set_level(spdlog::level::warn);
        spdlog::default_logger()->sinks().push_back(sink);
        const auto count_warnings = [&] {
          return std::ranges::count_if(sink->last_formatted(), [](const std::string& line) {
            return line.find("the write lease has expired") != std::string::npos;
          });
        };
        scenario.cluster_operator.start_switchover("b");
        scenario.run_until_primary("b");
        scenario.run_for(2s);
        EXPECT_EQ(count_warnings(), 0);
        set_grant_cut(scenario, "b", "a", true);
        store.start_outage(2s);
        scenario.run_for(5s);
        set_grant_cut(scenario, "b", "a", false);
        EXPECT_EQ(count_warnings(), std::ssize(scenario.cluster.list_instances("b")));
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.instance.agent.is_automatic_failover_enabled = false;
      }});
}

// The coordinator's write of the opening, half a second into the epoch, waits for the slow leader too.
TEST(SlowStoreTest, LeaderMovesAfterOneTimeoutInTheFirstSecondOfAnEpoch) {
  check_scenario([](Scenario& scenario) {
    MemoryStore& store = scenario.cluster.get_store();
    store.disable_anomalies();
    scenario.run_for(2s);
    scenario.cluster_operator.start_switchover("b");
    scenario.run_until_primary("b");
    scenario.run_for(scenario.environment.get_scheduler().draw_duration(0ms, 500ms));
    store.set_slow_member("a");
    store.set_latency(2s);
    scenario.run_for(failure_timing::kStoreRequestTimeout + 20ms);
    EXPECT_EQ(store.get_leader_site(), "c");
    store.set_latency({});
  });
}

TEST(SlowStoreTest, StallOfAllMembersMovesNoLeader) {
  check_scenario(
      [](Scenario& scenario) {
        Scheduler& scheduler = scenario.environment.get_scheduler();
        MemoryStore& store = scenario.cluster.get_store();
        store.disable_anomalies();
        scenario.workload.stop_clients();
        scenario.run_for(3s);
        for (const Duration duration : {800ms, 1200ms, 2500ms}) {
          store.start_outage(duration);
          EXPECT_FALSE(scheduler.run_until([&] { return store.get_leader_site() != "b"; }, duration + 3s))
              << "stall_ms=" << duration / 1ms;
        }
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.instance.agent.is_automatic_failover_enabled = false;
      }});
}

TEST(SlowStoreTest, PauseOfTheCoordinatorMovesNoLeader) {
  check_scenario(
      [](Scenario& scenario) {
        Scheduler& scheduler = scenario.environment.get_scheduler();
        MemoryStore& store = scenario.cluster.get_store();
        store.disable_anomalies();
        scenario.workload.stop_clients();
        scenario.run_for(3s);
        const std::string leader_site = store.get_leader_site();
        const Host coordinator{"a", {1}};
        for (const Duration duration : {550ms, 1500ms, 4000ms}) {
          scenario.run_for(scheduler.draw_duration(0ms, 200ms));
          scenario.cluster.pause_host(coordinator);
          scenario.run_for(duration);
          scenario.cluster.resume_host(coordinator);
          EXPECT_FALSE(scheduler.run_until([&] { return store.get_leader_site() != leader_site; }, 3s))
              << "pause_ms=" << duration / 1ms;
        }
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.sites = {{"a", 3}, {"b", 1}, {"c", 1}};
      }});
}

TEST(SlowStoreTest, PollThatTimesOutDuringAPauseMovesNoLeader) {
  check_scenario(
      [](Scenario& scenario) {
        MemoryStore& store = scenario.cluster.get_store();
        store.disable_anomalies();
        scenario.workload.stop_clients();
        scenario.run_for(3s);
        const std::string leader_site = store.get_leader_site();
        const Host coordinator{"a", {1}};
        Network& network = scenario.environment.get_network();
        // The cut keeps a poll pending, and delivers its response only after the timeout has been handled.
        network.cut_link({leader_site}, coordinator);
        scenario.run_for(2 * failure_timing::kSitePollInterval);
        scenario.cluster.pause_host(coordinator);
        scenario.run_for(1500ms);
        network.cut_link(coordinator, {"a"});
        scenario.cluster.resume_host(coordinator);
        const auto has_leader_moved = [&] { return store.get_leader_site() != leader_site; };
        EXPECT_FALSE(scenario.environment.get_scheduler().run_until(has_leader_moved, 250ms));
        network.heal_link({leader_site}, coordinator);
        network.heal_link(coordinator, {"a"});
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.sites = {{"a", 3}, {"b", 1}, {"c", 1}};
      }});
}

// The simulated store has no elections, so only the choice of the site is checked.
TEST(StoreLeaderTest, LeaderLeavesTheNearStandbyWhileLeasesAreIdle) {
  for (const bool has_second_standby : {false, true}) {
    check_scenario(
        [&](Scenario& scenario) {
          settle_cluster(scenario);
          if (has_second_standby) {
            EXPECT_EQ(scenario.cluster.get_store().get_leader_site(), "b");
            scenario.cluster_operator.start_protection_change(ProtectionMode::kMaximumProtection, "a,b,c");
          }
          scenario.run_for(2s);
          EXPECT_EQ(scenario.cluster.get_store().get_leader_site(), "c");
        },
        {.adjust_settings = [&](ClusterSettings& settings) {
          settings.instance.agent.failover_timeout = has_second_standby ? 1000ms : 250ms;
        }});
  }
}

}  // namespace
}  // namespace redoguard
