// The synchronous standby grants the write lease, and every promotion must end those grants.

#include <gmock/gmock.h>

#include "common/protocol/grant_messages.h"
#include "testing/simulation/expected_failure.h"
#include "testing/simulation/test_commands.h"

namespace redoguard {
namespace {

// Between the processes of two sites; the store keeps its majority.
void set_process_cut(Scenario& scenario, const std::string& first_site, const std::string& second_site,
                     bool is_cut) {
  Network& network = scenario.environment.get_network();
  for (const Host& first : scenario.cluster.list_processes(first_site)) {
    for (const Host& second : scenario.cluster.list_processes(second_site)) {
      is_cut ? network.cut_link(first, second) : network.heal_link(first, second);
      is_cut ? network.cut_link(second, first) : network.heal_link(second, first);
    }
  }
}

void set_city_isolation(Scenario& scenario, bool is_isolated) {
  for (const char* site : {"a", "b"}) {
    set_store_cut(scenario, site, is_isolated);
    set_process_cut(scenario, site, "c", is_isolated);
  }
}

void forbid_second_primary(Scenario& scenario, const std::string& site, Duration duration) {
  const auto are_both_writable = [&] { return is_writable(scenario, "a") && is_writable(scenario, site); };
  if (scenario.environment.get_scheduler().run_until(are_both_writable, duration))
    throw Violation("two primaries: sites a and {}", site);
}

const FailoverOptions kForcedOptions{true, {}, ProtectionMode::kMaximumPerformance};

TEST(WriteGrantTest, CommitsContinueWithoutTheStore) {
  for (const bool has_site_d : {false, true}) {
    check_scenario(
        [](Scenario& scenario) {
          // An audit in the smallest slices holds all accounts for longer than the limit of a commit.
          scenario.workload.stop_clients();
          settle_cluster(scenario);
          scenario.cluster.get_store().start_outage(9s);
          require_commits(scenario, 4s);
          scenario.cluster.stop_host({"a", {1}});
          scenario.cluster.start_host({"a", {1}});
          scenario.run_for(2s);
          require_commits(scenario, 6s);
          EXPECT_EQ(scenario.cluster_operator.get_configuration().epoch, Epoch{1});
        },
        {.has_site_d = has_site_d});
  }
}

// With all clients, whose audits can delay a payment, so the limit is on the lease instead of a commit.
TEST(WriteGrantTest, LoadedPrimaryKeepsItsLeasesWithoutTheStore) {
  check_scenario([](Scenario& scenario) {
    settle_cluster(scenario);
    scenario.run_until_all_writable("a");
    const std::vector<Host> instances = scenario.cluster.list_instances("a");
    const auto has_lapsed = [&] {
      return std::ranges::any_of(instances, [&](const Host& host) {
        return scenario.workload.get_access_mode(host) != AccessMode::kReadWrite;
      });
    };
    scenario.cluster.get_store().start_outage(2s);
    const auto first_index = std::ssize(scenario.history.attempts);
    scenario.workload.start_burst(50ms);
    EXPECT_FALSE(scenario.environment.get_scheduler().run_until(has_lapsed, 3s));
    EXPECT_TRUE(std::any_of(
        scenario.history.attempts.begin() + first_index, scenario.history.attempts.end(),
        [](const CommitAttempt& attempt) { return attempt.outcome == CommitOutcome::kCommitted; }));
  });
}

TEST(WriteGrantTest, NewPrimaryNeedsNoStoreOnceItHasOpened) {
  for (const bool is_failover : {false, true}) {
    check_scenario(
        [&](Scenario& scenario) {
          scenario.workload.stop_clients();
          settle_cluster(scenario);
          is_failover ? scenario.stop_site("a") : scenario.cluster_operator.start_switchover("b");
          scenario.run_until_primary("b");
          scenario.cluster.get_store().start_outage(4s);
          scenario.run_for(failure_timing::kWriteLeaseDuration);
          require_commits(scenario, 2s);
          if (is_failover) scenario.start_site("a");
        },
        {.has_site_d = is_failover});
  }
}

TEST(WriteGrantTest, PrimaryWithoutTheStoreIsReplacedOnlyWhenItLosesItsStandby) {
  check_scenario([](Scenario& scenario) {
    settle_cluster(scenario);
    set_store_cut(scenario, "a", true);
    require_commits(scenario, 8s);
    scenario.expect_primary("a", true);
    // Its requests for grants still arrive.
    scenario.set_one_way_cut("b", "a", true);
    scenario.run_until_primary("b", 3s);
    scenario.expect_no_writable_instance("a");
    scenario.set_one_way_cut("b", "a", false);
    set_store_cut(scenario, "a", false);
  });
}

TEST(WriteGrantMutationTest, IsolatedCityRulesOutAForcedPromotion) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        settle_cluster(scenario);
        set_city_isolation(scenario, true);
        scenario.run_for(2s);
        const std::string output =
            run_command(scenario, {}, &OperatorClient::promote_site, std::string("c"), kForcedOptions);
        forbid_second_primary(scenario, "c", 1s);
        EXPECT_NE(output.find("--storage-off"), std::string::npos) << output;
        require_commits(scenario, 1s);
        set_city_isolation(scenario, false);
      },
      {.mutation = Mutation::kForceWithoutFence}, "two primaries");
}

// Between the instances of site c and the storage of `site`.
void set_storage_link_cut(Scenario& scenario, const std::string& site, bool is_cut) {
  Network& network = scenario.environment.get_network();
  for (const Host& host : scenario.cluster.list_instances("c")) {
    is_cut ? network.cut_link(host, {site}) : network.heal_link(host, {site});
    is_cut ? network.cut_link({site}, host) : network.heal_link({site}, host);
  }
}

// Site c reaches only the storage of `site`.
void force_promotion_through(Scenario& scenario, const std::string& site) {
  settle_cluster(scenario);
  set_city_isolation(scenario, true);
  set_storage_link_cut(scenario, site, false);
  scenario.run_for(3s);
  scenario.cluster_operator.start_failover("c", kForcedOptions);
  forbid_second_primary(scenario, "c", 3s);
  EXPECT_TRUE(is_writable(scenario, "c"));
  set_storage_link_cut(scenario, site, true);
  set_city_isolation(scenario, false);
}

TEST(WriteGrantTest, ForcedPromotionFencesTheOneCitySiteThatItReaches) {
  for (const char* site : {"a", "b"})
    check_scenario([&](Scenario& scenario) { force_promotion_through(scenario, site); });
}

TEST(WriteGrantMutationTest, StandbyThatWasStatedOffGrantsNothingAfterItsRestart) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        settle_cluster(scenario);
        set_city_isolation(scenario, true);
        scenario.cluster.stop_host({"b"});
        FailoverOptions options = kForcedOptions;
        options.storage_off_sites = {"b"};
        scenario.run_for(2s);
        scenario.cluster_operator.start_failover("c", options);
        scenario.run_until_primary("c");
        scenario.cluster.start_host({"b"});
        forbid_second_primary(scenario, "c", 3s);
        set_city_isolation(scenario, false);
      },
      {.mutation = Mutation::kRestartedStandbyGrants}, "two primaries");
}

void restart_storage(Scenario& scenario, const std::string& site) {
  scenario.cluster.stop_host({site});
  scenario.run_for(200ms);
  scenario.cluster.start_host({site});
}

TEST(WriteGrantTest, RestartedStandbyGrantsWithoutTheStore) {
  check_scenario([](Scenario& scenario) {
    scenario.workload.stop_clients();
    settle_cluster(scenario);
    scenario.cluster.get_store().start_outage(10s);
    for (int restart = 0; restart < 2; ++restart) {
      scenario.run_for(1200ms);
      restart_storage(scenario, "b");
      EXPECT_TRUE(scenario.workload.wait_for_commit(1500ms));
    }
    // The new instance has had no grant from the previous process.
    scenario.cluster.stop_host({"a", {1}});
    scenario.cluster.start_host({"a", {1}});
    scenario.run_until_primary("a", 3s);
  });
}

TEST(WriteGrantTest, RefusedStatementDoesNotPreventTheConfirmationOfARestartedStandby) {
  check_scenario([](Scenario& scenario) {
    scenario.workload.stop_clients();
    settle_cluster(scenario);
    scenario.cluster_operator.set_repair_percent(0);
    scenario.cluster.get_store().start_outage(12s);
    scenario.run_for(4s);
    scenario.cluster.stop_host({"b"});
    scenario.run_for(200ms);
    FailoverOptions options = kForcedOptions;
    options.storage_off_sites = {"b"};
    const auto has_request = scenario.observe_message(StartFailover::kType);
    EXPECT_THAT(
        run_command(scenario, {.timeout = 2s}, &OperatorClient::promote_site, std::string("c"), options),
        testing::StartsWith("failed: "));
    EXPECT_TRUE(*has_request);
    scenario.cluster.start_host({"b"});
    EXPECT_TRUE(scenario.workload.wait_for_commit(2500ms));
    scenario.cluster_operator.set_repair_percent(100);
  });
}

TEST(WriteGrantTest, CommitsResumeAfterARestartOfTheWholeStandby) {
  check_scenario_with_expected_failure(
      [](Scenario& scenario) {
        scenario.workload.stop_clients();
        settle_cluster(scenario);
        scenario.cluster.get_store().start_outage(6s);
        scenario.run_for(1200ms);
        scenario.stop_site("b");
        scenario.start_site("b");
        scenario.run_for(300ms);
        check_known_commit_gap(measure_commit_gap(scenario, 3s), 2s);
      },
      {});
}

// Between the instances of sites a and c. The announcements of records that waited for the link are lost.
void set_instance_link_cut(Scenario& scenario, bool is_cut) {
  Network& network = scenario.environment.get_network();
  for (const Host& first : scenario.cluster.list_instances("a")) {
    for (const Host& second : scenario.cluster.list_instances("c")) {
      network.reset_connections(first, second);
      is_cut ? network.cut_link(first, second) : network.heal_link(first, second);
      is_cut ? network.cut_link(second, first) : network.heal_link(second, first);
    }
  }
}

// Site a can ask the agents of site c, but does not learn of its record.
TEST(WriteGrantMutationTest, RestartedStandbyIsNotConfirmedAfterAPromotion) {
  for (const bool restarts_instances : {false, true}) {
    check_scenario_with_mutation(
        [&](Scenario& scenario) {
          scenario.workload.stop_clients();
          settle_cluster(scenario);
          scenario.cluster_operator.set_repair_percent(0);
          set_city_isolation(scenario, true);
          scenario.cluster.stop_host({"b"});
          FailoverOptions options = kForcedOptions;
          options.storage_off_sites = {"b"};
          scenario.run_for(2s);
          scenario.cluster_operator.start_failover("c", options);
          scenario.run_until_primary("c");
          scenario.run_for(1500ms);
          for (const Host& host : scenario.cluster.list_instances("c")) {
            if (!restarts_instances) break;
            scenario.cluster.stop_host(host);
            scenario.cluster.start_host(host);
          }
          scenario.run_until_primary("c");
          set_instance_link_cut(scenario, false);
          scenario.cluster.start_host({"b"});
          forbid_second_primary(scenario, "c", 4s);
          set_instance_link_cut(scenario, true);
          set_city_isolation(scenario, false);
          scenario.cluster_operator.set_repair_percent(100);
        },
        {.mutation = Mutation::kIgnorePromotionAge}, "two primaries");
  }
}

SimulationOptions make_two_instance_options() {
  return {.adjust_settings = [](ClusterSettings& settings) {
    for (SiteTopology& site : settings.sites) site.instance_count = 2;
  }};
}

void require_all_writable(Scenario& scenario, const std::string& site, Duration duration) {
  const std::vector<Host> instances = scenario.cluster.list_instances(site);
  const auto is_closed = [&](const Host& host) {
    return scenario.workload.get_access_mode(host) != AccessMode::kReadWrite;
  };
  if (scenario.environment.get_scheduler().run_until(
          [&] { return std::ranges::any_of(instances, is_closed); }, duration))
    throw Violation("an instance is not writable: {}", scenario.cluster_operator.describe_status());
}

// Each case lists the instances of site a, and the processes of site b that they do not reach.
TEST(WriteGrantTest, GrantsAreRelayedWithoutTheStore) {
  using Cuts = std::vector<std::pair<uint32_t, uint32_t>>;
  for (const Cuts& cuts :
       {Cuts{{1, 0}, {1, 1}, {1, 2}}, Cuts{{1, 0}, {2, 0}}, Cuts{{1, 0}, {1, 1}, {1, 2}, {2, 0}}}) {
    check_scenario(
        [&](Scenario& scenario) {
          scenario.workload.stop_clients();
          settle_cluster(scenario);
          Network& network = scenario.environment.get_network();
          for (const auto& [source, destination] : cuts)
            network.cut_link({"a", {source}}, {"b", {destination}});
          scenario.run_for(1500ms);
          scenario.cluster.get_store().start_outage(3s);
          require_all_writable(scenario, "a", 2s);
          require_commits(scenario, 1s);
          for (const auto& [source, destination] : cuts)
            network.heal_link({"a", {source}}, {"b", {destination}});
        },
        make_two_instance_options());
  }
}

void add_standby_delay(Scenario& scenario, Duration delay) {
  for (const Host& source : scenario.cluster.list_instances("a")) {
    for (const Host& destination : scenario.cluster.list_processes("b"))
      scenario.environment.get_network().get_link(source, destination).extra_delay += delay;
  }
}

TEST(WriteGrantTest, GrantsAreExtendedWhenEveryLinkIsLate) {
  for (const Duration delay : {300ms, 800ms}) {
    check_scenario([&](Scenario& scenario) {
      scenario.workload.stop_clients();
      settle_cluster(scenario);
      add_standby_delay(scenario, delay);
      scenario.run_for(3s);
      scenario.cluster.get_store().start_outage(4s);
      require_all_writable(scenario, "a", 2s);
      EXPECT_TRUE(scenario.workload.wait_for_commit(1500ms));
      add_standby_delay(scenario, -delay);
    });
  }
}

TEST(WriteGrantTest, StatementThatTheStandbyIsOffWaitsForTheLongestGrant) {
  check_scenario([](Scenario& scenario) {
    scenario.workload.stop_clients();
    settle_cluster(scenario);
    set_city_isolation(scenario, true);
    scenario.cluster.stop_host({"b"});
    scenario.run_for(2s);
    FailoverOptions options = kForcedOptions;
    options.storage_off_sites = {"b"};
    scenario.cluster_operator.start_failover("c", options);
    scenario.run_until_primary("c");
    scenario.cluster.start_host({"b"});
    set_city_isolation(scenario, false);
    scenario.cluster_operator.wait_for_status();
    const EpochRecord& epoch = scenario.cluster_operator.get_status().state.record->get_epoch(Epoch{2});
    EXPECT_GT(epoch.cut_time - epoch.fenced_time, kWriteGrantDuration + kMaxWriteGrantExtension);
  });
}

// The delay ends, so that the last extended grant arrives with almost its whole duration.
TEST(WriteGrantTest, PromotionWaitsForAnExtendedGrant) {
  for (const bool restarts_standby : {false, true}) {
    check_scenario([&](Scenario& scenario) {
      scenario.workload.stop_clients();
      settle_cluster(scenario);
      set_city_isolation(scenario, true);
      set_storage_link_cut(scenario, "b", false);
      const auto add_response_delay = [&](Duration delay) {
        for (const Host& host : scenario.cluster.list_instances("a"))
          scenario.environment.get_network().get_link({"b"}, host).extra_delay += delay;
      };
      add_response_delay(700ms);
      scenario.run_for(3s);
      add_response_delay(-700ms);
      scenario.run_for(710ms);
      set_process_cut(scenario, "a", "b", true);
      if (restarts_standby) {
        scenario.cluster.stop_host({"b"});
        scenario.cluster.start_host({"b"});
      }
      scenario.cluster_operator.start_failover("c", kForcedOptions);
      forbid_second_primary(scenario, "c", 2s);
      scenario.run_until_primary("c");
      set_storage_link_cut(scenario, "b", true);
      set_process_cut(scenario, "a", "b", false);
      set_city_isolation(scenario, false);
    });
  }
}

TEST(WriteGrantMutationTest, IsolationTimeoutBoundsCommitsAndAllowsAForcedPromotion) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        settle_cluster(scenario);
        set_city_isolation(scenario, true);
        require_commits(scenario, 1500ms);
        scenario.cluster_operator.start_failover("c", kForcedOptions);
        forbid_second_primary(scenario, "c", 7s);
        EXPECT_TRUE(is_writable(scenario, "c"));
        set_city_isolation(scenario, false);
      },
      {.mutation = Mutation::kSkipGrantWait,
       .adjust_settings = [](ClusterSettings& settings) { settings.instance.agent.isolation_timeout = 4s; }},
      "two primaries");
}

TEST(WriteGrantTest, FailoverFollowsItsTimeoutAndACutBetweenTheMembersCausesNone) {
  for (const Duration timeout : {250ms, 1000ms}) {
    check_scenario(
        [&](Scenario& scenario) {
          scenario.workload.stop_clients();
          settle_cluster(scenario);
          scenario.run_for(2s);
          set_process_cut(scenario, "a", "b", true);
          scenario.run_for(2s);
          set_process_cut(scenario, "a", "b", false);
          scenario.expect_primary("a", true);
          settle_cluster(scenario);
          scenario.run_for(3s);
          for (const Host& host : scenario.cluster.list_processes("a")) scenario.cluster.pause_host(host);
          scenario.run_for(timeout - 50ms);
          EXPECT_FALSE(is_writable(scenario, "b"));
          scenario.run_until_primary("b", 250ms);
          for (const Host& host : scenario.cluster.list_processes("a")) scenario.cluster.resume_host(host);
        },
        {.adjust_settings =
             [&](ClusterSettings& settings) { settings.instance.agent.failover_timeout = timeout; },
         .has_site_d = true});
  }
}

// The primary also learns of the promotion when it polls its standby, but safety must not depend on that.
TEST(WriteGrantMutationTest, FencedStandbyGrantsNothing) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        scenario.workload.stop_clients();
        settle_cluster(scenario);
        set_city_isolation(scenario, true);
        set_storage_link_cut(scenario, "b", false);
        scenario.run_for(3s);
        const auto is_polled = std::make_shared<bool>();
        scenario.environment.get_network().add_observer(
            [is_polled](const Host& source, const Host& destination, const Message& message) {
              *is_polled |= source == Host{"a", {1}} && destination == Host{"b"} &&
                            message.type == GetStorageStatus::kType;
            });
        scenario.environment.get_scheduler().run_until([&] { return *is_polled; }, 10s);
        scenario.cluster_operator.start_failover("c", kForcedOptions);
        forbid_second_primary(scenario, "c", 6s);
        EXPECT_TRUE(is_writable(scenario, "c"));
        set_storage_link_cut(scenario, "b", true);
        set_city_isolation(scenario, false);
      },
      {.mutation = Mutation::kFencedStandbyGrants,
       .adjust_settings = [](ClusterSettings& settings) { settings.instance.agent.peer_poll_interval = 2s; }},
      "two primaries");
}

// The fault must pass. With kFenceSkipsEmptySite, it must break a promise.
void check_promotions_during_copies(const std::string& fault_name) {
  SimulationOptions options{.fault_names = {fault_name}};
  bool has_fenced_copy = false;
  run_seeds(options, kScenarioSeedCount, 2, [&](const SimulationResult& result) {
    EXPECT_EQ(result.failure, "") << "redoguard_simulator --fault " << fault_name << " --seed "
                                  << result.seed;
    has_fenced_copy |= std::ranges::count(result.branch_counts, "fenced a site without a complete copy",
                                          &BranchCount::name) != 0;
    return true;
  });
  EXPECT_TRUE(has_fenced_copy);
#ifdef REDOGUARD_MUTATIONS
  options.mutation = Mutation::kFenceSkipsEmptySite;
  std::string failure;
  run_seeds(options, 200, 2,
            [&](const SimulationResult& result) { return (failure += result.failure).empty(); });
  EXPECT_NE(failure, "");
#endif
}

TEST(WriteGrantMutationTest, SeedDoesNotReopenAFencedStandby) {
  check_promotions_during_copies("promote-during-seed");
}

TEST(WriteGrantMutationTest, RewindDoesNotReopenAFencedStandby) {
  check_promotions_during_copies("promote-during-rewind");
}

}  // namespace
}  // namespace redoguard
