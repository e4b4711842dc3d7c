// Partitions that divide the instances of the primary, and cut some of them off from the standbys or the
// store.

#include "testing/simulation/expected_failure.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

// Cuts links in both directions until it is destroyed.
class Partition {
 public:
  explicit Partition(Scenario& scenario) : scenario_(scenario) {
    scenario.cluster.get_store().disable_anomalies();
    scenario.run_for(1s);
  }
  ~Partition() {
    for (const auto& [source, destination] : cut_links_)
      scenario_.environment.get_network().heal_link(source, destination);
  }

  void cut_link(const Host& first, const Host& second) {
    for (const auto& link : {std::pair(first, second), std::pair(second, first)}) {
      scenario_.environment.get_network().cut_link(link.first, link.second);
      cut_links_.push_back(link);
    }
  }
  void cut_standby_links(const Host& host) {
    for (const char* site : {"b", "c"}) {
      for (const Host& other : scenario_.cluster.list_processes(site)) cut_link(host, other);
    }
  }
  void cut_store_links(const Host& host) {
    for (const std::string& site : scenario_.cluster.list_sites())
      cut_link(host, MemoryStore::get_member_host(site));
  }

 private:
  Scenario& scenario_;
  std::vector<std::pair<Host, Host>> cut_links_;
};

SimulationOptions make_options(uint32_t instance_count, bool is_assistance_enabled = true) {
  return {.adjust_settings = [=](ClusterSettings& settings) {
    settings.sites = {{"a", instance_count}, {"b", 2}, {"c", 1}};
    settings.instance.shipping.is_assistance_enabled = is_assistance_enabled;
  }};
}

Host draw_instance(Scenario& scenario) {
  return scenario.environment.get_scheduler().draw_element(scenario.cluster.list_instances("a"));
}

TEST(PartitionedPrimaryTest, OnlyInstanceWithAStandbyLinkStaysAMember) {
  for (const uint32_t instance_count : {2U, 3U}) {
    check_scenario(
        [](Scenario& scenario) {
          Partition partition(scenario);
          const Host connected_host = draw_instance(scenario);
          for (const Host& host : scenario.cluster.list_instances("a")) {
            if (host == connected_host) continue;
            partition.cut_link(host, connected_host);
            partition.cut_standby_links(host);
          }
          EXPECT_TRUE(scenario.workload.wait_for_commit(failure_timing::kMaxRecoveryTime));
        },
        make_options(instance_count));
  }
}

TEST(PartitionedPrimaryTest, OnlyInstanceWithARouteThroughTheReceiverStaysAMember) {
  check_scenario(
      [](Scenario& scenario) {
        Partition partition(scenario);
        for (const Host& host : scenario.cluster.list_instances("a")) partition.cut_link(host, {"b"});
        scenario.run_for(2s);
        for (const Host& host : {Host{"a", {2}}, Host{"a", {3}}}) {
          partition.cut_link(host, {"a", {1}});
          partition.cut_standby_links(host);
        }
        EXPECT_TRUE(scenario.workload.wait_for_commit(failure_timing::kMaxRecoveryTime));
      },
      make_options(3));
}

TEST(PartitionedPrimaryTest, OnlyInstanceWithTheStoreStaysAMember) {
  check_scenario(
      [](Scenario& scenario) {
        Partition partition(scenario);
        for (const Host& host : {Host{"a", {2}}, Host{"a", {3}}}) {
          partition.cut_link(host, {"a", {1}});
          partition.cut_store_links(host);
        }
        // The write leases of the other instances may allow commits until then.
        scenario.run_for(failure_timing::kWriteLeaseDuration);
        EXPECT_TRUE(scenario.workload.wait_for_commit(failure_timing::kMaxRecoveryTime));
        EXPECT_TRUE(is_writable(scenario, "a"));
      },
      make_options(3));
}

TEST(PartitionedPrimaryTest, CommitsResumeInTimeAfterTheLargerPartLosesTheStore) {
  check_scenario_with_expected_failure(
      [](Scenario& scenario) {
        scenario.workload.stop_clients();
        Partition partition(scenario);
        for (const Host& host : {Host{"a", {2}}, Host{"a", {3}}}) {
          partition.cut_link(host, {"a", {1}});
          partition.cut_store_links(host);
        }
        // The gap may begin only when the write leases of the larger part expire.
        const Scheduler& scheduler = scenario.environment.get_scheduler();
        const Duration end_time = scheduler.get_time() + 2 * failure_timing::kWriteLeaseDuration;
        while (scheduler.get_time() < end_time)
          check_known_commit_gap(measure_commit_gap(scenario, 5s), failure_timing::kMaxRecoveryTime);
      },
      make_options(3));
}

TEST(PartitionedPrimaryTest, MemberWithoutAStandbyLinkCommitsOrLeavesWithoutAssistedShipping) {
  check_scenario_with_expected_failure(
      [](Scenario& scenario) {
        scenario.workload.stop_clients();
        Partition partition(scenario);
        const Host host = draw_instance(scenario);
        partition.cut_standby_links(host);
        const Scheduler& scheduler = scenario.environment.get_scheduler();
        const Duration start_time = scheduler.get_time();
        const auto is_committed = std::make_shared<bool>();
        while (!*is_committed && scenario.workload.get_access_mode(host) != AccessMode::kUnavailable &&
               scheduler.get_time() < start_time + 8s) {
          scenario.workload.submit_program(host, scenario.workload.draw_payment(0),
                                           [is_committed](const CommitAttempt& attempt) {
                                             *is_committed |= attempt.outcome == CommitOutcome::kCommitted;
                                           });
          scenario.run_for(250ms);
        }
        check_known_commit_gap(scheduler.get_time() - start_time, failure_timing::kMaxRecoveryTime);
      },
      make_options(2, false));
}

TEST(PartitionedPrimaryTest, OneEndOfASlowLinkStaysEvicted) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.workload.stop_clients();
        scenario.run_for(1s);
        Link& link = scenario.environment.get_network().get_link({"a", {1}}, {"a", {2}});
        link.extra_delay = scenario.environment.get_scheduler().draw_duration(250ms, 1500ms);
        scenario.run_for(4s);
        EXPECT_NE(scenario.workload.get_access_mode({"a", {1}}),
                  scenario.workload.get_access_mode({"a", {2}}));
        EXPECT_TRUE(scenario.workload.wait_for_commit(250ms));
        link.extra_delay = {};
      },
      make_options(3));
}

TEST(PartitionedPrimaryTest, RestartsWithoutTheStoreEvictNoOtherInstance) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.workload.stop_clients();
        scenario.run_for(1s);
        set_site_power(scenario, {"a", "c"}, false);
        scenario.run_for(4s);
        force_promotion(scenario, "b", {"a", "c"});
        for (int index = 0; index < 4; ++index) {
          scenario.cluster.stop_host({"b", {2}});
          scenario.cluster.start_host({"b", {2}});
          EXPECT_FALSE(scenario.environment.get_scheduler().run_until(
              [&] { return !is_writable(scenario, "b"); }, 1s));
        }
        set_site_power(scenario, {"a", "c"}, true);
      },
      make_options(2));
}

TEST(PartitionedPrimaryTest, EvictedInstanceReplacesAMemberThatLosesItsStandbyLink) {
  check_scenario(
      [](Scenario& scenario) {
        Partition partition(scenario);
        partition.cut_link({"a", {1}}, {"a", {2}});
        scenario.run_for(2s);
        partition.cut_standby_links({"a", {is_writable(scenario, "a") ? 1U : 2U}});
        EXPECT_TRUE(scenario.workload.wait_for_commit(4s));
      },
      make_options(2));
}

TEST(PartitionedPrimaryTest, EvictedInstanceWithAStandbyLinkEndsADegradation) {
  check_scenario(
      [](Scenario& scenario) {
        Partition partition(scenario);
        scenario.workload.stop_clients();
        scenario.cluster_operator.start_protection_change(ProtectionMode::kMaximumAvailability, "b");
        scenario.run_for(2s);
        partition.cut_link({"a", {1}}, {"a", {2}});
        scenario.run_for(2s);
        partition.cut_standby_links({"a", {is_writable(scenario, "a") ? 1U : 2U}});
        for (const auto& [duration, is_degraded] : {std::pair(2s, true), std::pair(5s, false)}) {
          scenario.run_for(duration);
          scenario.cluster_operator.read_stored_record();
          EXPECT_EQ(scenario.cluster_operator.get_configuration().is_degraded, is_degraded);
        }
      },
      make_options(2));
}

TEST(PartitionedPrimaryTest, EndOfAStandbyOutageReplacesNoMember) {
  check_scenario(
      [](Scenario& scenario) {
        Partition partition(scenario);
        partition.cut_link({"a", {1}}, {"a", {2}});
        scenario.run_for(2s);
        const bool was_first_writable = is_writable(scenario, "a");
        const Host evicted_host{"a", {was_first_writable ? 2U : 1U}};
        scenario.set_shipping_cut(true);
        scenario.run_for(4s);
        scenario.set_shipping_cut(false);
        EXPECT_FALSE(scenario.environment.get_scheduler().run_until(
            [&] { return scenario.workload.get_access_mode(evicted_host) == AccessMode::kReadWrite; }, 4s));
      },
      make_options(2));
}

TEST(PartitionedPrimaryTest, CommitsResumeAfterRandomLinksFailInSequence) {
  check_scenario(
      [](Scenario& scenario) {
        Scheduler& scheduler = scenario.environment.get_scheduler();
        Partition partition(scenario);
        scenario.workload.stop_clients();
        const Host connected_host = draw_instance(scenario);
        for (int index = 0; index < 16; ++index) {
          const Host host = draw_instance(scenario);
          if (host == connected_host) continue;
          if (scheduler.draw_percent(45)) {
            partition.cut_standby_links(host);
          } else if (const Host peer = draw_instance(scenario); peer != host) {
            partition.cut_link(host, peer);
          } else {
            scheduler.draw_percent(70) ? partition.cut_store_links(host) : partition.cut_link(host, {"a"});
          }
          scenario.run_for(scheduler.draw_element({0ms, 0ms, 300ms, 1500ms}));
        }
        scenario.run_for(7s);
        for (int index = 0; index < 8; ++index) {
          ASSERT_TRUE(scenario.workload.wait_for_commit(500ms)) << "index=" << index;
          scenario.run_for(400ms);
        }
      },
      make_options(4));
}

}  // namespace
}  // namespace redoguard
