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

SimulationOptions make_partitioned_primary_options(uint32_t instance_count,
                                                   bool is_assistance_enabled = true) {
  return {.adjust_settings = [=](ClusterSettings& settings) {
    settings.sites = {{"a", instance_count}, {"b", 2}, {"c", 1}};
    settings.instance.shipping.is_assistance_enabled = is_assistance_enabled;
  }};
}

Host draw_instance(Scenario& scenario) {
  return scenario.environment.get_scheduler().draw_element(scenario.cluster.list_instances("a"));
}

// Checks every commit gap that begins within `duration`.
void expect_short_commit_gaps(Scenario& scenario, Duration duration) {
  const Scheduler& scheduler = scenario.environment.get_scheduler();
  const Duration end_time = scheduler.get_time() + duration;
  while (scheduler.get_time() < end_time) {
    const Duration commit_gap = measure_commit_gap(scenario, 5s);
    EXPECT_LE(commit_gap, failure_timing::kMaxRecoveryTime) << "commit_gap_ms=" << commit_gap / 1ms;
  }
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
        make_partitioned_primary_options(instance_count));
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
      make_partitioned_primary_options(3));
}

TEST(PartitionedPrimaryTest, LossOfTheDirectRouteNeverMakesTheStandbyUnreachable) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.workload.stop_clients();
        Partition partition(scenario);
        const Host host = draw_instance(scenario);
        Network& network = scenario.environment.get_network();
        for (const Host& relay : scenario.cluster.list_instances("b"))
          network.get_link(host, relay).extra_delay = 60ms;
        const auto unreachable_count = std::make_shared<int>();
        network.add_exchange_observer(RenewMembership::kType, [=](const Network::Exchange& exchange) {
          if (exchange.client != host) return;
          const MemberHealth health =
              decode_value<RenewMembership>(exchange.request.header, {}, exchange.request.version)->health;
          *unreachable_count += std::ranges::count(health.reachable_sites, "b") == 0 ? 1 : 0;
        });
        partition.cut_link(host, {"b"});
        scenario.run_for(1s);
        EXPECT_EQ(*unreachable_count, 0);
        for (const Host& relay : scenario.cluster.list_instances("b"))
          network.get_link(host, relay).extra_delay = {};
      },
      make_partitioned_primary_options(2));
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
      make_partitioned_primary_options(3));
}

TEST(PartitionedPrimaryTest, CommitsResumeInTimeAfterTheLargerPartLosesTheStore) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.workload.stop_clients();
        Partition partition(scenario);
        for (const Host& host : {Host{"a", {2}}, Host{"a", {3}}}) {
          partition.cut_link(host, {"a", {1}});
          partition.cut_store_links(host);
        }
        // The gap may begin only when the write leases of the larger part expire.
        expect_short_commit_gaps(scenario, 2 * failure_timing::kWriteLeaseDuration);
      },
      make_partitioned_primary_options(3));
}

// The members at both ends of a closed connection leave the site after kBrokenConnectionTimeout.
TEST(PartitionedPrimaryTest, CommitsResumeInTimeAfterTheLargerPartLosesTheStoreAndItsConnections) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.workload.stop_clients();
        Partition partition(scenario);
        const std::array hosts = {Host{"a", {2}}, Host{"a", {3}}};
        for (const Host& host : hosts) scenario.environment.get_network().reset_connections(host, {"a", {1}});
        scenario.run_for(1ms);
        for (const Host& host : hosts) {
          partition.cut_link(host, {"a", {1}});
          partition.cut_store_links(host);
        }
        expect_short_commit_gaps(scenario, 2 * failure_timing::kWriteLeaseDuration);
      },
      make_partitioned_primary_options(3));
}

TEST(PartitionedPrimaryTest, LargerPartStaysAfterOneLostRequestToTheStore) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.workload.stop_clients();
        Partition partition(scenario);
        {
          Partition store_partition(scenario);
          for (const Host& host : {Host{"a", {2}}, Host{"a", {3}}}) {
            partition.cut_link(host, {"a", {1}});
            store_partition.cut_store_links(host);
          }
          scenario.run_for(failure_timing::kStoreRequestTimeout);
        }
        EXPECT_TRUE(scenario.workload.wait_for_commit(failure_timing::kMaxRecoveryTime -
                                                      failure_timing::kStoreRequestTimeout));
        scenario.run_for(1s);
        EXPECT_FALSE(is_writable(scenario, "a"));
      },
      make_partitioned_primary_options(3));
}

TEST(PartitionedPrimaryTest, StarvedAgentsReportNoFailedLink) {
  check_scenario(
      [](Scenario& scenario) {
        Scheduler& scheduler = scenario.environment.get_scheduler();
        scenario.workload.stop_clients();
        scenario.run_for(1s);
        const std::shared_ptr<bool> has_join_request = scenario.observe_message(JoinSite::kType);
        // Each agent runs for a few milliseconds between stalls that exceed the limit of a probe's round
        // trip.
        std::map<Host, Duration> next_stall_times;
        for (int index = 0; index < 2000; ++index) {
          for (const Host& host : scenario.cluster.list_instances("a")) {
            if (scheduler.get_time() < next_stall_times[host]) continue;
            const Duration duration = scheduler.draw_duration(50ms, 500ms);
            stall_loop(scenario, host, "agent", duration);
            next_stall_times[host] = scheduler.get_time() + duration + 1ms;
          }
          scenario.run_for(5ms);
        }
        EXPECT_FALSE(*has_join_request);
      },
      make_partitioned_primary_options(4));
}

TEST(PartitionedPrimaryTest, LinkToAStandbyWithoutStorageReplacesNoMember) {
  check_scenario(
      [](Scenario& scenario) {
        Partition partition(scenario);
        scenario.workload.stop_clients();
        scenario.cluster_operator.start_protection_change(ProtectionMode::kMaximumAvailability, "b");
        scenario.run_for(2s);
        partition.cut_link({"a", {1}}, {"a", {2}});
        scenario.run_for(2s);
        const Host member{"a", {is_writable(scenario, "a") ? 1U : 2U}};
        scenario.cluster.stop_host({"b"});
        partition.cut_standby_links(member);
        scenario.run_for(5s);
        EXPECT_EQ(scenario.workload.get_access_mode(member), AccessMode::kReadWrite);
        scenario.cluster.start_host({"b"});
      },
      make_partitioned_primary_options(2));
}

TEST(PartitionedPrimaryTest, MemberWithoutAStandbyLinkCommitsOrLeavesWithoutAssistedShipping) {
  check_scenario(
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
        EXPECT_LE(scheduler.get_time() - start_time, failure_timing::kMaxRecoveryTime);
      },
      make_partitioned_primary_options(2, false));
}

TEST(PartitionedPrimaryTest, FailedLinkOfOneMemberCausesNoDegradationWithoutAssistedShipping) {
  check_scenario(
      [](Scenario& scenario) {
        Partition partition(scenario);
        scenario.workload.stop_clients();
        scenario.cluster_operator.start_protection_change(ProtectionMode::kMaximumAvailability, "b");
        scenario.run_for(3s);
        partition.cut_standby_links(draw_instance(scenario));
        for (int index = 0; index < 4; ++index) {
          scenario.run_load(50ms);
          scenario.run_for(700ms);
          scenario.cluster_operator.read_stored_record();
          EXPECT_FALSE(scenario.cluster_operator.get_configuration().is_degraded) << "index=" << index;
        }
      },
      make_partitioned_primary_options(2, false));
}

TEST(PartitionedPrimaryTest, PeerWithARouteThroughTheReceiverShipsForAMemberWithoutAStandbyLink) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.workload.stop_clients();
        Partition partition(scenario);
        for (const Host& host : scenario.cluster.list_instances("a")) partition.cut_link(host, {"b"});
        scenario.run_for(2s);
        const Host host = draw_instance(scenario);
        for (const Host& other : scenario.cluster.list_instances("b")) partition.cut_link(host, other);
        const auto is_committed = std::make_shared<bool>();
        scenario.workload.submit_program(host, scenario.workload.draw_payment(0),
                                         [is_committed](const CommitAttempt& attempt) {
                                           *is_committed = attempt.outcome == CommitOutcome::kCommitted;
                                         });
        scenario.run_for(failure_timing::kMaxRecoveryTime);
        EXPECT_TRUE(*is_committed);
      },
      make_partitioned_primary_options(3));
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
      make_partitioned_primary_options(3));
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
      make_partitioned_primary_options(2));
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
      make_partitioned_primary_options(2));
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
      make_partitioned_primary_options(2));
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
      make_partitioned_primary_options(2));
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
      make_partitioned_primary_options(4));
}

// A login that waited for the lease would delay the client's attempt at the promoted site.
void check_isolated_primary_refuses_logins(Duration pause_duration) {
  check_scenario([=](Scenario& scenario) {
    Partition partition(scenario);
    for (const Host& host : scenario.cluster.list_processes("a")) {
      partition.cut_standby_links(host);
      partition.cut_store_links(host);
      scenario.cluster.pause_host(host);
    }
    scenario.run_for(pause_duration);
    for (const Host& host : scenario.cluster.list_processes("a")) scenario.cluster.resume_host(host);
    scenario.run_for(failure_timing::kOutageTimeout + 200ms - pause_duration);
    for (const Host& host : scenario.cluster.list_instances("a")) {
      const Engine::Access access = scenario.cluster.get_node(host).instance->get_access();
      EXPECT_EQ(access.mode, AccessMode::kUnavailable);
      EXPECT_FALSE(access.expects_lease_renewal);
    }
  });
}

TEST(PartitionedPrimaryTest, IsolatedPrimaryRefusesLoginsWithoutWaiting) {
  for (const Duration pause_duration : {0ms, 1300ms}) check_isolated_primary_refuses_logins(pause_duration);
}

}  // namespace
}  // namespace redoguard
