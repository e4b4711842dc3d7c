// Stalled loops and failed links of processes that keep renewing their leases.

#include "cluster/shipping/messages.h"
#include "testing/simulation/expected_failure.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

using failure_timing::kMaxRecoveryTime;

// Long enough for an evicted instance to rejoin and to be evicted again.
constexpr Duration kFaultDuration = 4s;

void use_three_instances(ClusterSettings& settings) { settings.sites = {{"a", 3}, {"b", 2}, {"c", 1}}; }
void use_one_instance(ClusterSettings& settings) {
  settings.sites = {{"a", 1}, {"b", 1}, {"c", 1}};
  // Of several workers, one may own no page of the small database.
  settings.instance.applier.worker_count = 1;
}

// Counts the changes of a site's members and stream writers.
class MembershipObserver {
 public:
  MembershipObserver(Scenario& scenario, const std::string& site) : site_(site) {
    scenario.run_for(1s);
    RpcClient storage(scenario.cluster_operator.get_loop(), {site});
    storage.send_request(GetStorageStatus{}, 1s,
                         [this](Result<StorageStatus> status) { initial_view_ = status.value().view; });
    scenario.run_for(200ms);
    membership_ids_->insert(initial_view_.membership_id);
    scenario.environment.get_network().add_observer(
        [site, membership_ids = membership_ids_](const Host& source, const Host&, const Message& message) {
          if (source.site == site && message.type == ViewChanged::kType)
            membership_ids->insert(decode_value<ViewChanged>(message.header).value().view.membership_id);
        });
  }

  [[nodiscard]] Host get_initial_applier() const { return {site_, initial_view_.applier.instance}; }

  [[nodiscard]] size_t get_change_count() const { return membership_ids_->size() - 1; }

  void expect_change_count(size_t expected_count) const {
    const size_t change_count = get_change_count();
    if (change_count != expected_count)
      throw Violation("site={} change_count={} expected_count={}", site_, change_count, expected_count);
  }

 private:
  std::string site_;
  SiteView initial_view_;
  std::shared_ptr<std::set<uint64_t>> membership_ids_ = std::make_shared<std::set<uint64_t>>();
};

// Submits payments on all instances of site a for kFaultDuration.
void check_commit_gap(Scenario& scenario, Duration max_gap = kMaxRecoveryTime) {
  Scheduler& scheduler = scenario.environment.get_scheduler();
  const auto commit_time = std::make_shared<Duration>(scheduler.get_time());
  const auto record_commit = [commit_time](const CommitAttempt& attempt) {
    if (attempt.outcome <= CommitOutcome::kRolledBack) *commit_time = attempt.end_time;
  };
  for (const Duration end_time = *commit_time + kFaultDuration; scheduler.get_time() < end_time;) {
    for (const Host& host : scenario.cluster.list_instances("a"))
      scenario.workload.submit_program(host, scenario.workload.draw_payment(0), record_commit);
    scenario.run_for(50ms);
    if (scheduler.get_time() - *commit_time > max_gap)
      throw Violation("no commit was acknowledged: max_gap_ms={}", max_gap / 1ms);
  }
}

void change_store_links(Scenario& scenario, const Host& host, auto change_link) {
  for (const std::string& site : scenario.cluster.list_sites())
    (scenario.environment.get_network().*change_link)(host, MemoryStore::get_member_host(site));
}

void expect_unavailable(Scenario& scenario, const Host& host) {
  if (scenario.workload.get_access_mode(host) != AccessMode::kUnavailable)
    throw Violation("instance {} accepts clients", host.get_name());
}

class StalledLoopTest : public testing::TestWithParam<std::pair<std::string, std::string>> {};

TEST_P(StalledLoopTest, InstanceIsEvictedOnce) {
  check_scenario(
      [](Scenario& scenario) {
        const auto& [site, loop_name] = GetParam();
        const MembershipObserver membership(scenario, site);
        const Host host = membership.get_initial_applier();
        stall_loop(scenario, host, loop_name, kFaultDuration + 100ms);
        check_commit_gap(scenario);
        expect_unavailable(scenario, host);
        membership.expect_change_count(1);
      },
      {.adjust_settings = use_three_instances});
}

INSTANTIATE_TEST_SUITE_P(PartialFailure, StalledLoopTest,
                         testing::Values(std::pair("a", "writer"), std::pair("a", "log"),
                                         std::pair("a", "apply"), std::pair("a", "apply-1"),
                                         std::pair("b", "receiver"), std::pair("b", "apply"),
                                         std::pair("b", "apply-1")));

TEST(PartialFailureTest, StallsThatFollowTheApplierRoleStopCausingEvictions) {
  check_scenario(
      [](Scenario& scenario) {
        // Returns whether the role has moved.
        const auto stall_applier = [&](Duration duration) {
          const Host applier = MembershipObserver(scenario, "b").get_initial_applier();
          stall_loop(scenario, applier, "apply-1", duration);
          scenario.run_for(duration);
          return MembershipObserver(scenario, "b").get_initial_applier() != applier;
        };
        scenario.workload.stop_clients();
        for (int index = 0; index < failure_timing::kMaxApplierEvictionCount + 2; ++index)
          EXPECT_EQ(stall_applier(1500ms), index < failure_timing::kMaxApplierEvictionCount)
              << "index=" << index;
        EXPECT_TRUE(stall_applier(failure_timing::kRepeatedStallTimeout + 1500ms));
        scenario.run_for(failure_timing::kApplierStallWindow);
        EXPECT_TRUE(stall_applier(1500ms));
      },
      {.adjust_settings = use_three_instances});
}

TEST(PartialFailureTest, OnlyInstanceStaysAMemberWhileItsWriterStalls) {
  check_scenario(
      [](Scenario& scenario) {
        const MembershipObserver membership(scenario, "a");
        stall_loop(scenario, {"a", {1}}, "writer", 3s);
        scenario.run_for(2s);
        expect_unavailable(scenario, {"a", {1}});
        membership.expect_change_count(0);
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        use_one_instance(settings);
        // A takeover would change the stream writers.
        settings.instance.agent.is_automatic_failover_enabled = false;
      }});
}

// Random faults rarely leave such a backlog for the progress check.
// With `prevents_seed`, site c lags throughout. Otherwise its redo may be recycled, and a seed then runs
// beside the recovery.
void check_recovery_with_lagging_standby(bool prevents_seed) {
  const auto script = [prevents_seed](Scenario& scenario) {
    Scheduler& scheduler = scenario.environment.get_scheduler();
    scenario.cluster.get_store().disable_anomalies();
    // A cascade sends the redo from the storage of site b.
    std::vector<Host> sources = scenario.cluster.list_instances("a");
    sources.push_back({"b"});
    const auto set_delay = [&](Duration delay) {
      for (const Host& source : sources) {
        for (const Host& destination : scenario.cluster.list_processes("c"))
          scenario.environment.get_network().get_link(source, destination).extra_delay = delay;
      }
    };
    set_delay(2s);
    if (prevents_seed) scenario.cluster_operator.set_repair_percent(0);
    for (const char* site : {"a", "b"}) {
      scenario.run_load(50ms);
      scenario.run_for(3s);
      const auto is_lagging = [&] { return !scenario.cluster_operator.have_standbys_caught_up(); };
      EXPECT_TRUE(scheduler.run_until(is_lagging, 10s));
      const Host host = scheduler.draw_element(scenario.cluster.list_instances(site));
      const bool is_crash = scheduler.draw_percent(50);
      if (is_crash) {
        scenario.cluster.stop_host(host);
      } else {
        stall_loop(scenario, host, host.site == "a" ? "writer" : "receiver", 1h);
      }
      for (int index = 0; index < 6; ++index) {
        EXPECT_TRUE(scenario.workload.wait_for_commit(kMaxRecoveryTime)) << host.get_name();
        scenario.run_for(300ms);
      }
      if (!is_crash) scenario.cluster.stop_host(host);
      scenario.cluster.start_host(host);
    }
    set_delay({});
    if (prevents_seed) scenario.cluster_operator.set_repair_percent(100);
  };
  const auto adjust_settings = [prevents_seed](ClusterSettings& settings) {
    use_three_instances(settings);
    if (prevents_seed) settings.storage.max_retained_redo_size = 256 * kMebibyte;
    // The seeds that have a cascade under random faults.
    ShippingSettings& shipping = settings.instance.shipping;
    if (shipping.read_size == 64 * kKibibyte) shipping.min_cascade_rate = 0;
  };
  check_scenario(script, {.adjust_settings = adjust_settings});
}

TEST(PartialFailureTest, LaggingAsynchronousStandbyDelaysNoRecovery) {
  check_recovery_with_lagging_standby(true);
}

TEST(PartialFailureTest, LaggingAsynchronousStandbyWithRepairsDelaysNoRecovery) {
  check_recovery_with_lagging_standby(false);
}

TEST(PartialFailureTest, ShortStallsAndACutBetweenSitesChangeNoMembership) {
  check_scenario(
      [](Scenario& scenario) {
        const MembershipObserver primary_membership(scenario, "a");
        const MembershipObserver standby_membership(scenario, "b");
        for (int index = 0; index < 6; ++index) {
          stall_loop(scenario, {"a", {1}}, "writer", 500ms);
          stall_loop(scenario, standby_membership.get_initial_applier(), "receiver", 500ms);
          scenario.run_for(550ms);
        }
        scenario.set_cut("a", "b", true);
        scenario.run_for(2s);
        scenario.set_cut("a", "b", false);
        scenario.run_for(2s);
        primary_membership.expect_change_count(0);
        standby_membership.expect_change_count(0);
      },
      {.adjust_settings = use_three_instances});
}

TEST(PartialFailureTest, InstanceWithAFortiethOfACoreStaysAMember) {
  check_scenario_with_expected_failure(
      [](Scenario& scenario) {
        constexpr Duration kTimeSlice = 20ms;
        const MembershipObserver membership(scenario, "a");
        for (int index = 0; index < 5; ++index) {
          for (SimulatedLoop& loop : scenario.cluster.get_node({"a", {2}}).process->get_loops())
            loop.stall_thread(39 * kTimeSlice);
          scenario.run_for(40 * kTimeSlice);
        }
        if (membership.get_change_count() > 0)
          throw Violation("{}change_count={}", kExpectedFailurePrefix, membership.get_change_count());
      },
      {.adjust_settings = use_three_instances});
}

TEST(PartialFailureTest, OneEndOfAOneWayCutIsEvictedOnce) {
  check_scenario(
      [](Scenario& scenario) {
        const MembershipObserver membership(scenario, "a");
        Scheduler& scheduler = scenario.environment.get_scheduler();
        const uint32_t source_index = scheduler.draw_element({0U, 1U, 2U});
        const Host source{"a", {source_index + 1}};
        const Host destination{"a", {(source_index + scheduler.draw_element({1U, 2U})) % 3 + 1}};
        scenario.environment.get_network().cut_link(source, destination);
        check_commit_gap(scenario);
        membership.expect_change_count(1);
        scenario.environment.get_network().heal_link(source, destination);
      },
      {.adjust_settings = use_three_instances});
}

TEST(PartialFailureTest, IsolatedInstanceIsEvictedAndStaysOutAfterARestart) {
  check_scenario(
      [](Scenario& scenario) {
        const MembershipObserver membership(scenario, "a");
        const Host isolated_host{"a", {1}};
        const auto change_links = [&](auto change_link) {
          for (const Host& other : {Host{"a", {2}}, Host{"a", {3}}}) {
            (scenario.environment.get_network().*change_link)(isolated_host, other);
            (scenario.environment.get_network().*change_link)(other, isolated_host);
          }
        };
        change_links(&Network::cut_link);
        check_commit_gap(scenario);
        scenario.cluster.stop_host(isolated_host);
        scenario.cluster.start_host(isolated_host);
        scenario.run_for(2s);
        expect_unavailable(scenario, isolated_host);
        membership.expect_change_count(1);
        change_links(&Network::heal_link);
      },
      {.adjust_settings = use_three_instances});
}

TEST(PartialFailureTest, LinksOfOneInstanceThatFailInSequenceCauseOneEviction) {
  for (const Duration interval : {20ms, 50ms}) {
    check_scenario(
        [interval](Scenario& scenario) {
          const MembershipObserver membership(scenario, "a");
          const auto change_links = [&](auto change_link) {
            const Host isolated_host{"a", {1}};
            for (const uint32_t instance : {2U, 3U, 4U}) {
              scenario.run_for(interval);
              (scenario.environment.get_network().*change_link)(isolated_host, {"a", {instance}});
              (scenario.environment.get_network().*change_link)({"a", {instance}}, isolated_host);
            }
          };
          change_links(&Network::cut_link);
          check_commit_gap(scenario, kMaxRecoveryTime - 2 * interval);
          membership.expect_change_count(1);
          change_links(&Network::heal_link);
        },
        {.adjust_settings = [](ClusterSettings& settings) {
          settings.sites = {{"a", 4}, {"b", 2}, {"c", 1}};
        }});
  }
}

TEST(PartialFailureTest, ReceiverRoleLeavesAnInstanceThatIsCutOffFromThePrimary) {
  check_scenario(
      [](Scenario& scenario) {
        const MembershipObserver membership(scenario, "b");
        const Host receiver = membership.get_initial_applier();
        const bool drops_redo = scenario.environment.get_scheduler().draw_percent(60);
        const bool drops_acknowledgements =
            !drops_redo || scenario.environment.get_scheduler().draw_percent(50);
        const auto change_links = [&](auto change_link) {
          for (const Host& writer : scenario.cluster.list_instances("a")) {
            if (drops_redo) (scenario.environment.get_network().*change_link)(writer, receiver);
            if (drops_acknowledgements) (scenario.environment.get_network().*change_link)(receiver, writer);
          }
        };
        change_links(&Network::cut_link);
        check_commit_gap(scenario);
        membership.expect_change_count(1);
        change_links(&Network::heal_link);
      },
      {.adjust_settings = use_three_instances});
}

TEST(PartialFailureTest, ReceiverLeavesOnceWhileItsLinkToStorageIsSlow) {
  check_scenario(
      [](Scenario& scenario) {
        const MembershipObserver membership(scenario, "b");
        Link& link = scenario.environment.get_network().get_link({"b"}, membership.get_initial_applier());
        link.extra_delay = scenario.environment.get_scheduler().draw_duration(200ms, 280ms);
        check_commit_gap(scenario);
        membership.expect_change_count(1);
        link.extra_delay = {};
      },
      {.adjust_settings = use_three_instances});
}

TEST(PartialFailureTest, StandbyTakesOverWhileAllLinksToThePrimaryStorageAreSlow) {
  check_scenario([](Scenario& scenario) {
    scenario.cluster.get_store().disable_anomalies();
    scenario.run_for(1s);
    const auto set_delay = [&](Duration delay) {
      for (const Host& instance : scenario.cluster.list_instances("a"))
        scenario.environment.get_network().get_link({"a"}, instance).extra_delay = delay;
    };
    set_delay(scenario.environment.get_scheduler().draw_duration(200ms, 500ms));
    scenario.run_until_primary("b", failure_timing::kMaxTakeoverTime);
    set_delay({});
  });
}

TEST(PartialFailureTest, StandbyTakesOverAlthoughItsFirstInstanceCannotReachTheStore) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        const MembershipObserver membership(scenario, "b");
        change_store_links(scenario, {"b", {1}}, &Network::cut_link);
        scenario.run_for(8s);
        membership.expect_change_count(1);
        scenario.cluster.stop_host({"a"});
        const auto is_writable = [&] {
          return scenario.workload.get_access_mode({"b", {2}}) == AccessMode::kReadWrite;
        };
        EXPECT_TRUE(
            scenario.environment.get_scheduler().run_until(is_writable, failure_timing::kMaxTakeoverTime));
        change_store_links(scenario, {"b", {1}}, &Network::heal_link);
        scenario.cluster.start_host({"a"});
      },
      {.adjust_settings = use_three_instances});
}

TEST(PartialFailureTest, SuccessorOfAnEvictedCoordinatorGetsItsOwnTimeout) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.workload.stop_clients();
        const MembershipObserver membership(scenario, "b");
        const Host coordinator{"b", {1}};
        const Host successor{"b", {2}};
        for (const Host& host : {coordinator, successor})
          change_store_links(scenario, host, &Network::cut_link);
        scenario.environment.get_scheduler().run_until([&] { return membership.get_change_count() > 0; }, 8s);
        scenario.run_for(failure_timing::kCoordinatorOutageTimeout / 4);
        change_store_links(scenario, successor, &Network::heal_link);
        scenario.run_for(failure_timing::kCoordinatorOutageTimeout);
        membership.expect_change_count(1);
        change_store_links(scenario, coordinator, &Network::heal_link);
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.sites = {{"a", 1}, {"b", 3}, {"c", 1}};
      }});
}

TEST(PartialFailureTest, InstanceWithoutTheStoreReplacesAStalledReceiver) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.workload.stop_clients();
        change_store_links(scenario, {"b", {1}}, &Network::cut_link);
        scenario.run_for(6s);
        stall_loop(scenario, {"b", {2}}, "receiver", failure_timing::kRejoinDelay + kFaultDuration);
        scenario.run_for(failure_timing::kRejoinDelay);
        check_commit_gap(scenario);
        change_store_links(scenario, {"b", {1}}, &Network::heal_link);
      },
      {.adjust_settings = use_three_instances});
}

TEST(PartialFailureTest, ApplierThatReachesOnlyStorageIsEvictedInsteadOfItsPeer) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        const MembershipObserver membership(scenario, "a");
        const Host applier = membership.get_initial_applier();
        const auto change_links = [&](auto change_link) {
          change_store_links(scenario, applier, change_link);
          (scenario.environment.get_network().*change_link)(applier, {"a", {3 - applier.instance.value}});
        };
        change_links(&Network::cut_link);
        check_commit_gap(scenario);
        membership.expect_change_count(1);
        change_links(&Network::heal_link);
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.sites = {{"a", 2}, {"b", 2}, {"c", 1}};
      }});
}

TEST(PartialFailureTest, MaximumAvailabilityDegradesOverASlowLinkToStorage) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.workload.stop_clients();
        scenario.cluster_operator.start_protection_change(ProtectionMode::kMaximumAvailability, "b");
        scenario.run_for(3s);
        Link& link = scenario.environment.get_network().get_link({"a"}, {"a", {1}});
        link.extra_delay = 160ms;
        scenario.set_cut("a", "b", true);
        scenario.run_for(3s);
        check_commit_gap(scenario);
        link.extra_delay = {};
        scenario.set_cut("a", "b", false);
      },
      {.adjust_settings = use_three_instances});
}

TEST(PartialFailureTest, MaximumAvailabilityDegradesWhileApplyStallsOnTheStandby) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.cluster_operator.start_protection_change(ProtectionMode::kMaximumAvailability, "b");
        scenario.run_for(2s);
        stall_loop(scenario, {"b", {1}}, "apply-1", kFaultDuration + 3s);
        check_commit_gap(scenario);
        const auto is_protected = [&] { return !scenario.cluster_operator.get_configuration().is_degraded; };
        if (scenario.environment.get_scheduler().run_until(is_protected, 3s))
          throw Violation("site b is synchronous while its apply stalls");
        if (!scenario.environment.get_scheduler().run_until(is_protected, 5s))
          throw Violation("site b has not become synchronous again");
      },
      {.adjust_settings = use_one_instance});
}

// The primary took its own pending writes for a lag of site b and degraded, which ruled out the failover.
TEST(PartialFailureTest, MaximumAvailabilityFailsOverFromAHangingDisk) {
  check_scenario([](Scenario& scenario) {
    scenario.cluster.get_store().disable_anomalies();
    scenario.cluster_operator.start_protection_change(ProtectionMode::kMaximumAvailability, "b");
    scenario.run_for(scenario.environment.get_scheduler().draw_duration(2s, 3s));
    scenario.cluster.get_disk("a").set_hanging(true);
    scenario.workload.start_burst(20ms);
    scenario.run_until_primary("b", failure_timing::kMaxTakeoverTime);
    scenario.cluster.get_disk("a").set_hanging(false);
  });
}

// Site b needs frames that the shipper must read through the stalled loop.
TEST(PartialFailureTest, MaximumAvailabilityFailsOverFromStorageThatAnswersNoRead) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.cluster_operator.start_protection_change(ProtectionMode::kMaximumAvailability, "b");
        scenario.run_for(scenario.environment.get_scheduler().draw_duration(2s, 3s));
        scenario.set_shipping_cut(true, {"b"});
        scenario.run_load(20ms);
        stall_loop(scenario, {"a"}, "storage-pages", kFaultDuration);
        scenario.environment.get_network().reset_connections({"a", {1}}, {"b"});
        scenario.set_shipping_cut(false, {"b"});
        scenario.run_until_primary("b", failure_timing::kMaxTakeoverTime);
        scenario.run_for(kFaultDuration);
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        use_one_instance(settings);
        settings.instance.shipping.recent_frames_size = 0;
      }});
}

TEST(PartialFailureTest, MaximumAvailabilityTakesOverInTimeWithoutAThirdSite) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.cluster_operator.start_protection_change(ProtectionMode::kMaximumAvailability, "b");
        scenario.cluster.stop_host({"c", {1}});
        scenario.run_for(2s);
        set_isolation(scenario, "a", true);
        scenario.run_for(100ms);
        EXPECT_TRUE(scenario.workload.wait_for_commit(failure_timing::kMaxTakeoverTime - 100ms));
        set_isolation(scenario, "a", false);
        scenario.cluster.start_host({"c", {1}});
      },
      {.adjust_settings = use_three_instances});
}

// The margin covers clocks that slew in opposite directions.
TEST(PartialFailureTest, NewPrimaryIsWritableOnlyAfterTheClockMarginOfTheOldLeases) {
  check_scenario([](Scenario& scenario) {
    using failure_timing::kWriteLeaseDuration;
    scenario.cluster.get_store().disable_anomalies();
    scenario.run_for(2s);
    const auto has_writable_instance = [&](const std::string& site) {
      return std::ranges::any_of(scenario.cluster.list_instances(site), [&](const Host& host) {
        return scenario.workload.get_access_mode(host) == AccessMode::kReadWrite;
      });
    };
    Scheduler& scheduler = scenario.environment.get_scheduler();
    set_isolation(scenario, "a", true);
    EXPECT_TRUE(scheduler.run_until([&] { return !has_writable_instance("a"); }, 2 * kWriteLeaseDuration));
    const auto is_promoted = [&] { return has_writable_instance("b"); };
    EXPECT_FALSE(scheduler.run_until(
        is_promoted, failure_timing::add_clock_margin(kWriteLeaseDuration) - kWriteLeaseDuration));
    EXPECT_TRUE(scheduler.run_until(is_promoted, 500ms));
    set_isolation(scenario, "a", false);
  });
}

TEST(PartialFailureTest, StallOfThePrimaryCausesNoFailoverWithinTheClockMargin) {
  for (const Duration standby_stall_time : {0ms, 400ms}) {
    check_scenario([standby_stall_time](Scenario& scenario) {
      scenario.cluster.get_store().disable_anomalies();
      for (const Host& host : scenario.cluster.list_instances())
        scenario.cluster.get_node(host).process->set_clock_rate(1);
      scenario.run_for(2s);
      const auto change_sites = [&](const std::vector<std::string>& sites, auto change_host) {
        for (const std::string& site : sites) {
          for (const Host& host : scenario.cluster.list_processes(site))
            (scenario.cluster.*change_host)(host);
        }
      };
      change_sites({"a", "b", "c"}, &SimulatedCluster::pause_host);
      scenario.run_for(standby_stall_time);
      change_sites({"b", "c"}, &SimulatedCluster::resume_host);
      scenario.run_for(1s - standby_stall_time);
      change_sites({"a"}, &SimulatedCluster::resume_host);
      EXPECT_FALSE(
          scenario.environment.get_scheduler().run_until([&] { return is_writable(scenario, "b"); }, 2s));
    });
  }
}

// The status took the exhausted credit for a short pause, although no further credit could come.
TEST(PartialFailureTest, StatusReportsTheFirstCommitThatWaitsForStalledApply) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.workload.stop_clients();
        scenario.run_for(1s);
        stall_loop(scenario, {"b", {1}}, "apply-1", 2 * kFaultDuration);
        scenario.workload.wait_for_commit(200ms);
        scenario.run_for(2s);
        int commit_count = 0;
        while (commit_count < 20 && scenario.workload.wait_for_commit(200ms)) ++commit_count;
        scenario.cluster_operator.wait_for_status();
        scenario.expect_primary("a", false);
      },
      {.adjust_settings = use_one_instance});
}

// The primary counted the stall from the start of its epoch, and reported pacing for 1.5 s.
TEST(PartialFailureTest, StatusPromisesNoCommitsAfterAFailoverToAStalledStandby) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.run_for(1s);
        stall_loop(scenario, {"c", {1}}, "apply-1", 2 * kFaultDuration);
        scenario.run_for(1s);
        scenario.stop_site("a");
        scenario.run_until_primary("b");
        scenario.workload.start_burst(200ms);
        const auto is_commit_promised = [&] {
          const ClusterStatus& status = scenario.cluster_operator.get_status();
          return status.accepts_commits == true && status.state.record->configuration.primary_site == "b";
        };
        EXPECT_FALSE(scenario.environment.get_scheduler().run_until(is_commit_promised, 3s));
        scenario.start_site("a");
      },
      {.adjust_settings = use_one_instance});
}

// Its clock missed the commits of the remaining instances, so the standbys reported too small a lag.
TEST(PartialFailureTest, InstanceThatHasLeftReportsNoLeasedTime) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.run_until_all_writable("a");
        Network& network = scenario.environment.get_network();
        const std::shared_ptr<bool> has_left = scenario.observe_departures();
        // The observer sees deliveries, and a report from before the departure can take a slower link.
        network.add_observer(
            [&scheduler = scenario.environment.get_scheduler(), departure_times = std::map<Host, WallTime>()](
                const Host& source, const Host&, const Message& message) mutable {
              if (message.type == LeaveSite::kType)
                departure_times.emplace(
                    source, kWallClockStart + std::chrono::floor<WallTime::duration>(scheduler.get_time()));
              if (message.type == JoinSite::kType) departure_times.erase(source);
              if (message.type == ShipperReport::kType && departure_times.contains(source) &&
                  decode_value<ShipperReport>(message.header).value().state.leased_time >=
                      departure_times[source])
                throw Violation("leased time after LeaveSite: host={}", source.get_name());
            });
        network.stall_service_connections({"a", {2}}, {"a", {1}}, Service::kLog, 2s);
        scenario.run_for(2s);
        EXPECT_TRUE(*has_left);
      },
      {.adjust_settings = use_three_instances});
}

// The standbys held more of its stream than it had written, so the status advised to discard their data.
TEST(PartialFailureTest, EvictedInstanceCausesNoAdviceToSeed) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.run_until_all_writable("a");
        Network& network = scenario.environment.get_network();
        network.cut_link({"a"}, {"a", {1}});
        const auto is_seed_advised = [&] {
          return std::ranges::any_of(scenario.cluster_operator.get_status().sites, &SiteReport::needs_seed);
        };
        EXPECT_FALSE(scenario.environment.get_scheduler().run_until(is_seed_advised, 3s));
        network.heal_link({"a"}, {"a", {1}});
      },
      {.adjust_settings = use_three_instances});
}

TEST(PartialFailureTest, LagGrowsBehindAPrimaryWithoutTheWriteLease) {
  check_scenario([](Scenario& scenario) {
    const auto change_store_links = [&](auto change_link) {
      for (const std::string& site : scenario.cluster.list_sites()) {
        for (const Host& instance : scenario.cluster.list_instances())
          (scenario.environment.get_network().*change_link)(instance, MemoryStore::get_member_host(site));
      }
    };
    change_store_links(&Network::cut_link);
    set_grant_cut(scenario, "a", "b", true);
    scenario.run_for(kFaultDuration);
    scenario.expect_no_writable_instance("a");
    const SimulatedCluster::Node& standby = scenario.cluster.get_node({"b", {1}});
    const Duration lag = standby.process->get_wall_time() -
                         standby.instance->get_snapshot_source().get_commit_point().value().time;
    if (lag < kFaultDuration - failure_timing::add_clock_margin(failure_timing::kWriteLeaseDuration))
      throw Violation("site b understates its lag: lag_ms={}", lag / 1ms);
    change_store_links(&Network::heal_link);
    set_grant_cut(scenario, "a", "b", false);
  });
}

}  // namespace
}  // namespace redoguard
