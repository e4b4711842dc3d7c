// Four sites with the list a,b,d: the replacement of the synchronous standby, and promotions during it.

#include "cluster/control/protection_terms.h"
#include "testing/simulation/test_commands.h"

namespace redoguard {
namespace {

SimulationOptions make_list_options(Mutation mutation = Mutation::kNone) {
  return {.mutation = mutation,
          .adjust_settings =
              [](ClusterSettings& settings) {
                settings.instance.agent.standby_stability_duration = 2s;
                settings.instance.shipping = {};
                settings.instance.log.tick_interval = LogSettings().tick_interval;
                settings.storage.max_retained_redo_size = 256 * kMebibyte;
              },
          .has_site_d = true};
}

// The result has the synchronous standby of the last record that a coordinator has announced.
std::shared_ptr<std::string> observe_standby(Scenario& scenario) {
  auto site = std::make_shared<std::string>("b");
  scenario.environment.get_network().add_observer(
      [site, version = uint64_t{0}](const Host&, const Host&, const Message& message) mutable {
        if (message.type != RecordChanged::kType) return;
        const ClusterConfiguration configuration =
            decode_value<RecordChanged>(message.header)->record.configuration;
        if (configuration.version > version) *site = configuration.synchronous_site;
        version = std::max(version, configuration.version);
      });
  return site;
}

void wait_for_standby(Scenario& scenario, const std::string& current_site, const std::string& expected_site,
                      Duration timeout) {
  if (!scenario.environment.get_scheduler().run_until([&] { return current_site == expected_site; },
                                                      timeout)) {
    throw Violation("site {} is not the synchronous standby: timeout_ms={} {}", expected_site, timeout / 1ms,
                    scenario.cluster_operator.describe_status());
  }
}

class StandbyReplacementTest : public testing::TestWithParam<std::string> {};

TEST_P(StandbyReplacementTest, CommitsPauseBrieflyWithoutErrorsAndTheFirstStandbyReturns) {
  check_scenario(
      [fault = GetParam()](Scenario& scenario) {
        scenario.workload.stop_clients();
        settle_cluster(scenario);
        EXPECT_EQ(scenario.cluster.get_store().get_leader_site(), "d");
        const auto standby = observe_standby(scenario);
        const auto set_fault = [&](bool is_active) {
          if (fault == "power") set_site_power(scenario, {"b"}, !is_active);
          if (fault == "isolation") set_isolation(scenario, "b", is_active);
          if (fault == "disk") scenario.cluster.get_disk("b").set_hanging(is_active);
        };
        set_fault(true);
        Program payment = scenario.workload.draw_payment(0);
        payment.message_size = 100;
        scenario.workload.submit_program({"a", {1}}, payment, [](const CommitAttempt&) {});
        const CommitAttempt& attempt = scenario.history.attempts.back();
        scenario.run_for(400ms);
        EXPECT_EQ(attempt.outcome, CommitOutcome::kCommitted);
        EXPECT_EQ(*standby, "d");
        scenario.workload.start_clients();
        scenario.run_load(200ms);
        scenario.run_for(1s);
        set_fault(false);
        scenario.run_for(1900ms);
        EXPECT_EQ(*standby, "d");
        wait_for_standby(scenario, *standby, "b", 10s);
      },
      make_list_options());
}

INSTANTIATE_TEST_SUITE_P(StandbyList, StandbyReplacementTest, testing::Values("power", "isolation", "disk"));

// The leases in the store have been idle for longer than the outage timeout, and the first grant of the new
// term is late.
TEST(StandbyListTest, ChangeOfTheStandbyRefusesNoCommit) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.workload.stop_clients();
        settle_cluster(scenario);
        scenario.run_for(2s);
        const auto standby = observe_standby(scenario);
        const auto first_index = std::ssize(scenario.history.attempts);
        set_grant_cut(scenario, "a", "d", true);
        scenario.cluster_operator.start_protection_change(ProtectionMode::kMaximumProtection, "d,b");
        wait_for_standby(scenario, *standby, "d", 2s);
        for (int index = 0; index < 10; ++index) {
          Program payment = scenario.workload.draw_payment(0);
          payment.message_size = 100;
          scenario.workload.submit_program({"a", {1}}, payment, [](const CommitAttempt&) {});
          scenario.run_for(10ms);
        }
        set_grant_cut(scenario, "a", "d", false);
        scenario.run_for(1s);
        for (auto attempt = scenario.history.attempts.begin() + first_index;
             attempt != scenario.history.attempts.end(); ++attempt)
          EXPECT_EQ(attempt->outcome, CommitOutcome::kCommitted);
      },
      make_list_options());
}

TEST(StandbyListTest, CommitsAreRefusedWithoutAListedStandby) {
  check_scenario(
      [](Scenario& scenario) {
        settle_cluster(scenario);
        for (const char* site : {"b", "d"}) scenario.stop_site(site);
        scenario.run_for(500ms);
        EXPECT_FALSE(scenario.workload.wait_for_commit(3s));
        scenario.start_site("d");
        EXPECT_TRUE(scenario.workload.wait_for_commit(3s));
        scenario.start_site("b");
      },
      make_list_options());
}

TEST(StandbyListTest, PauseOfThePrimaryReplacesNobody) {
  check_scenario(
      [](Scenario& scenario) {
        settle_cluster(scenario);
        const auto standby = observe_standby(scenario);
        scenario.workload.start_burst(20ms);
        for (const Host& host : scenario.cluster.list_processes("a")) scenario.cluster.pause_host(host);
        scenario.run_for(400ms);
        for (const Host& host : scenario.cluster.list_processes("a")) scenario.cluster.resume_host(host);
        scenario.run_for(1s);
        EXPECT_EQ(*standby, "b");
      },
      make_list_options());
}

TEST(StandbyListTest, FailoverSelectsTheNextListedSite) {
  check_scenario(
      [](Scenario& scenario) {
        settle_cluster(scenario);
        const auto standby = observe_standby(scenario);
        set_site_power(scenario, {"a"}, false);
        scenario.run_until_primary("b");
        EXPECT_EQ(*standby, "d");
        set_site_power(scenario, {"a"}, true);
        wait_for_standby(scenario, *standby, "a", 10s);
      },
      make_list_options());
}

// Leaves site d as the standby before its barrier, without the last commits, which site b holds.
void change_standby_to_lagging_site(Scenario& scenario) {
  settle_cluster(scenario);
  const auto standby = observe_standby(scenario);
  scenario.set_shipping_cut(true, {"c", "d"});
  scenario.run_until_next_commit_is_published("b");
  RpcClient client(scenario.cluster_operator.get_loop(), {"a", {1}, Service::kAgent});
  client.send_request(ChangeProtection{ProtectionMode::kMaximumProtection, "d"}, 1s, [](const auto&) {});
  wait_for_standby(scenario, *standby, "d", 1s);
  scenario.run_for(500ms);
}

TEST(StandbyListMutationTest, NewStandbyTakesOverWithTheRedoOfTheReplacedOne) {
  for (const Mutation mutation : {Mutation::kReadLastTermOnly, Mutation::kRetireBeforeBarrier}) {
    check_scenario_with_mutation(
        [](Scenario& scenario) {
          change_standby_to_lagging_site(scenario);
          scenario.stop_site("a");
          scenario.run_until_primary("d");
          scenario.set_shipping_cut(false, {"c", "d"});
          scenario.start_site("a");
        },
        make_list_options(mutation), "lost");
  }
}

TEST(StandbyListMutationTest, ReplacedStandbyWithAnOldDiskIsNoSource) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        const SimulatedDisk::Image image = scenario.cluster.get_disk("b").copy_image();
        change_standby_to_lagging_site(scenario);
        for (const char* site : {"a", "b"}) scenario.stop_site(site);
        scenario.cluster.get_disk("b").restore_image(image);
        scenario.start_site("b");
        scenario.run_for(4s);
        if (is_writable(scenario, "d")) throw Violation("site d was promoted without the commits of site b");
        scenario.set_shipping_cut(false, {"c", "d"});
        scenario.start_site("a");
      },
      make_list_options(Mutation::kRestartedStandbyHoldsTerm), "promoted without the commits");
}

TEST(StandbyListMutationTest, StandbyOfANewEpochIsNotPromotedBeforeItHoldsTheCut) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        settle_cluster(scenario);
        scenario.set_shipping_cut(true, {"c", "d"});
        scenario.set_shipping_cut(true, {"c", "d"}, "b");
        scenario.run_until_next_commit_is_published("b");
        scenario.stop_site("a");
        scenario.run_until_primary("b");
        scenario.run_for(500ms);
        scenario.stop_site("b");
        scenario.run_for(4s);
        if (is_writable(scenario, "d")) throw Violation("site d was promoted without the previous cut");
        for (const char* site : {"a", "b"}) {
          scenario.set_shipping_cut(false, {"c", "d"}, site);
          scenario.start_site(site);
        }
      },
      make_list_options(Mutation::kIgnorePreviousCut), "promoted without the previous cut");
}

// A switchover from c makes that unlisted site the standby, while the first listed one lags.
TEST(StandbyListTest, SecondListedSiteReplacesAnUnlistedStandby) {
  for (const bool loses_standby : {false, true}) {
    check_scenario(
        [&](Scenario& scenario) {
          scenario.workload.stop_clients();
          settle_cluster(scenario);
          const auto standby = observe_standby(scenario);
          std::ignore = run_command(scenario, {}, &OperatorClient::switch_primary, "c");
          scenario.set_shipping_cut(true, {"b"});
          scenario.run_for(1s);
          std::ignore = run_command(scenario, {}, &OperatorClient::switch_primary, "a");
          ASSERT_EQ(*standby, "c");
          scenario.run_for(1s);
          if (loses_standby) scenario.stop_site("c");
          wait_for_standby(scenario, *standby, "d", loses_standby ? 500ms : 6s);
          if (loses_standby) scenario.start_site("c");
          scenario.set_shipping_cut(false, {"b"});
        },
        make_list_options());
  }
}

}  // namespace
}  // namespace redoguard
