// Scripted scenarios for the automatic rejoin and the return of the synchronous standby.

#include "common/protocol/early_shipping_messages.h"
#include "testing/simulation/test_commands.h"

namespace redoguard {
namespace {

constexpr Duration kStabilityDuration = 2s;
// Long enough for a rejoin and a change of the standby.
constexpr Duration kObservationDuration = 5s;

void check_without_repairs(const ScenarioScript& script, const std::vector<SiteTopology>& sites = {}) {
  check_scenario(
      [&](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.cluster_operator.set_repair_percent(0);
        scenario.run_for(2s);
        script(scenario);
        scenario.cluster_operator.set_repair_percent(100);
      },
      {.adjust_settings = [&](ClusterSettings& settings) {
        if (!sites.empty()) settings.sites = sites;
        settings.instance.agent.standby_stability_duration = kStabilityDuration;
        settings.storage.max_retained_redo_size = 256 * kMebibyte;
      }});
}

void run_until_standby(Scenario& scenario, const std::string& site) {
  const auto holds_all_commits = [&] {
    return std::ranges::find(scenario.cluster_operator.get_status().sites, site, &SiteReport::name)
        ->holds_all_commits;
  };
  if (!scenario.environment.get_scheduler().run_until(holds_all_commits, 20s)) {
    throw Violation("site {} is not the synchronous standby: {}", site,
                    scenario.cluster_operator.describe_status());
  }
}

// Leaves site a off, with redo that no other site has.
void depose_site_a(Scenario& scenario) {
  scenario.set_shipping_cut(true);
  scenario.run_load(50ms);
  scenario.stop_site("a");
  scenario.run_until_primary("b");
  scenario.set_shipping_cut(false);
}

const SiteStatus& get_status_of_a(Scenario& scenario) {
  return scenario.cluster_operator.get_status().state.statuses.at("a");
}

// The result becomes true when a coordinator announces site a as the synchronous standby.
std::shared_ptr<bool> observe_return(Scenario& scenario) {
  auto has_returned = std::make_shared<bool>();
  scenario.environment.get_network().add_observer(
      [has_returned](const Host&, const Host&, const Message& message) {
        *has_returned |=
            message.type == RecordChanged::kType &&
            decode_value<RecordChanged>(message.header)->record.configuration.synchronous_site == "a";
      });
  return has_returned;
}

TEST(RejoinTest, OldPrimaryExportsAndBecomesTheSynchronousStandby) {
  check_without_repairs([](Scenario& scenario) {
    depose_site_a(scenario);
    run_until_standby(scenario, "c");
    scenario.run_load(100ms);
    scenario.start_site("a");
    scenario.run_for(kStabilityDuration);
    EXPECT_EQ(scenario.cluster_operator.get_configuration().synchronous_site, "c");
    run_until_standby(scenario, "a");
    EXPECT_EQ(get_status_of_a(scenario).control.export_file, "epoch-2");
    scenario.run_switchovers(1);
    run_until_standby(scenario, "b");
    EXPECT_EQ(get_status_of_a(scenario).control.export_file, "");
  });
}

// On saturated cores the handshake and the response of each status request take as long.
TEST(RejoinTest, OldPrimaryRejoinsAlthoughTheNewOneAnswersLate) {
  check_without_repairs([](Scenario& scenario) {
    depose_site_a(scenario);
    run_until_standby(scenario, "c");
    Link& link = scenario.environment.get_network().get_link({"b"}, {"a"});
    link.extra_delay = 600ms;
    scenario.start_site("a");
    const auto is_standby = [&] {
      const std::optional<SiteView> view = scenario.cluster.get_node({"a", {1}}).instance->get_view();
      return view && view->record.role == SiteRole::kStandby;
    };
    EXPECT_TRUE(scenario.environment.get_scheduler().run_until(is_standby, 15s));
    link.extra_delay = {};
  });
}

TEST(RejoinTest, LaterFailoverDoesNotInheritTheExportFile) {
  check_without_repairs([](Scenario& scenario) {
    depose_site_a(scenario);
    scenario.start_site("a");
    run_until_standby(scenario, "a");
    ASSERT_EQ(get_status_of_a(scenario).control.export_file, "epoch-2");
    scenario.workload.stop_clients();
    set_site_power(scenario, {"a"}, false);
    scenario.run_for(2s);
    set_site_power(scenario, {"b"}, false);
    force_promotion(scenario, "c", {"a", "b"});
    set_site_power(scenario, {"a", "b"}, true);
    scenario.run_for(3s);
    ASSERT_EQ(get_status_of_a(scenario).get_configuration().primary_site, "c");
    EXPECT_EQ(get_status_of_a(scenario).control.export_file, "");
  });
}

TEST(RejoinTest, NothingIsTruncatedUntilTheExportSucceeds) {
  for (const bool is_needed_as_standby : {false, true}) {
    check_without_repairs([is_needed_as_standby](Scenario& scenario) {
      if (is_needed_as_standby) scenario.stop_site("c");
      depose_site_a(scenario);
      scenario.run_for(2s);
      scenario.cluster.set_export_failure(true);
      const auto is_truncated = scenario.observe_message(TruncateStreams::kType);
      scenario.start_site("a");
      expect_no_service(scenario, {"a"}, kObservationDuration);
      EXPECT_FALSE(*is_truncated);
      EXPECT_NE(scenario.cluster_operator.describe_status().find("injected export failure"),
                std::string::npos);
      scenario.cluster.set_export_failure(false);
      run_until_standby(scenario, "a");
      if (is_needed_as_standby) scenario.start_site("c");
    });
  }
}

TEST(RejoinTest, ResumesAfterACrashAtEachWrite) {
  check_without_repairs([](Scenario& scenario) {
    depose_site_a(scenario);
    run_until_standby(scenario, "c");
    Scheduler& scheduler = scenario.environment.get_scheduler();
    const auto write_count = std::make_shared<int>();
    scenario.environment.get_network().add_observer(
        [write_count](const Host&, const Host& destination, const Message& message) {
          *write_count += destination == Host{"a"} &&
                          (message.type == UpdateSiteRecord::kType || message.type == TruncateStreams::kType);
        });
    scenario.start_site("a");
    // Each start completes one write, and crashes during the next.
    int crash_count = 0;
    for (; crash_count < 6 && scheduler.run_until([&] { return *write_count >= 2; }, kStabilityDuration);
         ++crash_count) {
      scenario.stop_site("a");
      *write_count = 0;
      scenario.start_site("a");
    }
    EXPECT_GE(crash_count, 3);
    run_until_standby(scenario, "a");
    EXPECT_EQ(get_status_of_a(scenario).control.export_file, "epoch-2");
  });
}

TEST(RejoinTest, SiteWaitsForTheOperatorAfterALossyFailover) {
  check_without_repairs([](Scenario& scenario) {
    scenario.set_shipping_cut(true, {"c"});
    scenario.run_load(50ms);
    set_site_power(scenario, {"a", "b"}, false);
    force_promotion(scenario, "c", {"a", "b"});
    scenario.set_shipping_cut(false, {"c"});
    set_site_power(scenario, {"a", "b"}, true);
    expect_no_service(scenario, {"a"}, kObservationDuration);
    EXPECT_EQ(get_status_of_a(scenario).control.exported_epoch_id, 0);
  });
}

TEST(RejoinTest, StandbyThatTheOperatorChoseStays) {
  check_without_repairs([](Scenario& scenario) {
    depose_site_a(scenario);
    run_until_standby(scenario, "c");
    scenario.cluster_operator.start_protection_change(ProtectionMode::kMaximumProtection, "c");
    scenario.cluster_operator.wait_for_commands();
    scenario.start_site("a");
    scenario.run_for(kObservationDuration);
    EXPECT_TRUE(get_status_of_a(scenario).is_verified());
    EXPECT_EQ(scenario.cluster_operator.get_configuration().synchronous_site, "c");
  });
}

TEST(RejoinTest, SiteThatKeepsRestartingDoesNotBecomeSynchronous) {
  check_without_repairs([](Scenario& scenario) {
    depose_site_a(scenario);
    run_until_standby(scenario, "c");
    const uint64_t protection_term = scenario.cluster_operator.get_configuration().protection_term;
    scenario.start_site("a");
    for (int restart_count = 0; restart_count < 4; ++restart_count) {
      scenario.run_for(kStabilityDuration * 3 / 4);
      scenario.cluster.stop_host({"a"});
      scenario.cluster.start_host({"a"});
    }
    EXPECT_EQ(scenario.cluster_operator.get_configuration().protection_term, protection_term);
    run_until_standby(scenario, "a");
  });
}

TEST(RejoinTest, PreviousStandbyReplacesASiteThatFailsDuringItsReturn) {
  check_without_repairs([](Scenario& scenario) {
    depose_site_a(scenario);
    run_until_standby(scenario, "c");
    const auto has_returned = observe_return(scenario);
    scenario.start_site("a");
    ASSERT_TRUE(scenario.environment.get_scheduler().run_until([&] { return *has_returned; }, 20s));
    scenario.stop_site("a");
    scenario.run_load(100ms);
    scenario.run_for(2s);
    EXPECT_EQ(scenario.cluster_operator.get_configuration().synchronous_site, "c");
    scenario.expect_primary("b", true);
    scenario.start_site("a");
    run_until_standby(scenario, "a");
  });
}

// The fault starts on the asynchronous standby, in the last moments before its return is due.
class FaultBeforeReturnTest : public testing::TestWithParam<std::string> {};

TEST_P(FaultBeforeReturnTest, CommitsContinue) {
  check_without_repairs(
      [fault = GetParam()](Scenario& scenario) {
        depose_site_a(scenario);
        run_until_standby(scenario, "c");
        Scheduler& scheduler = scenario.environment.get_scheduler();
        const auto is_sampled = std::make_shared<bool>();
        scenario.environment.get_network().add_observer(
            [is_sampled](const Host& source, const Host& destination, const Message& message) {
              *is_sampled |=
                  source.site == "b" && destination.site == "a" && message.type == GetApplierStatus::kType;
            });
        scenario.start_site("a");
        ASSERT_TRUE(scheduler.run_until([&] { return *is_sampled; }, 20s));
        scenario.run_for(kStabilityDuration + scheduler.draw_duration(-100ms, 200ms));
        scenario.cluster_operator.read_stored_record();
        if (scenario.cluster_operator.get_configuration().synchronous_site == "a") return;

        const auto set_fault = [&](bool is_active) {
          if (fault == "isolation") {
            set_isolation(scenario, "a", is_active);
          } else if (fault == "disk") {
            scenario.cluster.get_disk("a").set_hanging(is_active);
          } else if (is_active) {
            stall_loop(scenario, {"a", {1}}, fault, 2 * kObservationDuration);
          }
        };
        set_fault(true);
        for (const Duration end_time = scheduler.get_time() + kObservationDuration;
             scheduler.get_time() < end_time;) {
          if (!scenario.workload.wait_for_commit(failure_timing::kMaxRecoveryTime))
            throw Violation("no commit: {}", scenario.cluster_operator.describe_status());
          scenario.run_for(20ms);
        }
        set_fault(false);
      },
      {{"a", 1}, {"b", 1}, {"c", 1}});
}

INSTANTIATE_TEST_SUITE_P(Rejoin, FaultBeforeReturnTest, testing::Values("isolation", "disk", "apply-1"));

// The last action of the primary, site b, is to store the return of site a. The result executes that write.
std::unique_ptr<ConfigurationStore> stop_primary_during_return(Scenario& scenario) {
  // As the primary does before each change of the protection term.
  const SiteView view = scenario.cluster_operator.get_status().state.statuses.at("b").storage.view;
  const ClusterConfiguration& configuration = view.record.configuration;
  RpcClient storage(scenario.cluster_operator.get_loop(), {"b"});
  bool is_drained = false;
  storage.send_request(DrainEarlyShipping{view.storage_start_id, configuration.epoch, configuration.version},
                       1s, [&](const Result<EmptyResponse>& response) { is_drained = response.has_value(); });
  EXPECT_TRUE(scenario.environment.get_scheduler().run_until([&] { return is_drained; }, 1s));
  scenario.stop_site("b");
  const ClusterState state = scenario.cluster_operator.get_status().state;
  ClusterRecord next = plan_standby_return(*state.record, "a");
  advance_version(*state.record, next);
  auto store = scenario.cluster.get_store().create_client(scenario.cluster_operator.get_loop());
  store->execute_transaction({{}, {{kRecordKey, encode_control_value(next)}}}, 1s, [](const auto&) {});
  return store;
}

TEST(RejoinTest, ReturningStandbyWaitsForTheSlowReadOfALargeFrame) {
  check_without_repairs([](Scenario& scenario) {
    depose_site_a(scenario);
    run_until_standby(scenario, "c");
    scenario.workload.stop_clients();
    scenario.start_site("a");
    scenario.run_for(1600ms);
    ASSERT_TRUE(get_status_of_a(scenario).is_verified());
    scenario.set_shipping_cut(true, {"a"}, "b");
    Program program = scenario.workload.draw_payment(0);
    program.message_size = 6'000'000;
    scenario.workload.submit_program({"b", {1}}, program, [](const CommitAttempt&) {});
    const CommitAttempt& attempt = scenario.history.attempts.back();
    ASSERT_TRUE(scenario.environment.get_scheduler().run_until(
        [&] { return attempt.outcome == CommitOutcome::kCommitted; }, 5s));
    const auto store = stop_primary_during_return(scenario);
    Network& network = scenario.environment.get_network();
    const RedoOffset frame_end{get_status_of_a(scenario).get_tails()[0].offset.value + kMebibyte};
    network.add_observer(
        [&network, frame_end](const Host& source, const Host& destination, const Message& message) {
          if (source != Host{"a", {1}}) return;
          Duration& delay = network.get_link({"c"}, source).extra_delay;
          if (message.type == ExtendStream::kType) delay = 0s;
          if (message.type != ReadFrames::kType || destination.site != "c") return;
          const auto read = decode_value<ReadFrames>(message.header).value();
          if (read.stream == 0 && read.offset < frame_end) delay = failure_timing::kSiteRequestTimeout;
        });
    scenario.run_until_primary("a", 8s);
    scenario.set_shipping_cut(false, {"a"}, "b");
    scenario.start_site("b");
  });
}

TEST(RejoinTest, ReturningStandbyTakesOverOnlyWithAllRedoOfThePreviousOne) {
  enum class Redo : uint8_t { kComplete, kMissing, kUnreachable };
  for (const Redo redo : {Redo::kComplete, Redo::kMissing, Redo::kUnreachable}) {
    check_without_repairs([redo](Scenario& scenario) {
      depose_site_a(scenario);
      run_until_standby(scenario, "c");
      const bool is_behind = redo != Redo::kComplete;
      const std::string lagging_site = is_behind ? "a" : "c";
      scenario.start_site("a");
      scenario.run_load(100ms);
      scenario.run_for(1500ms);
      ASSERT_TRUE(get_status_of_a(scenario).is_verified());
      scenario.set_shipping_cut(true, {lagging_site}, "b");
      if (is_behind) scenario.run_until_next_commit_is_published("c");
      scenario.run_for(100ms);
      const auto store = stop_primary_during_return(scenario);
      if (redo == Redo::kUnreachable) {
        const auto is_copying = scenario.observe_message(ExtendStream::kType);
        ASSERT_TRUE(scenario.environment.get_scheduler().run_until([&] { return *is_copying; }, 2s));
        scenario.cluster.stop_host({"c"});
        scenario.run_for(kObservationDuration);
        scenario.expect_primary("b", false);
        scenario.cluster.start_host({"c"});
      } else {
        scenario.run_until_primary("a", 2s);
        scenario.run_for(kObservationDuration);
        scenario.expect_primary("a", true);
      }
      scenario.set_shipping_cut(false, {lagging_site}, "b");
      scenario.start_site("b");
    });
  }
}

TEST(RejoinTest, ManualFailoverToTheReturningStandbyLosesNothing) {
  check_scenario(
      [](Scenario& scenario) {
        settle_cluster(scenario);
        scenario.stop_site("a");
        scenario.cluster_operator.start_failover("b", {});
        run_until_standby(scenario, "c");
        scenario.start_site("a");
        scenario.run_for(3s);
        ASSERT_TRUE(get_status_of_a(scenario).is_verified());
        scenario.set_shipping_cut(true, {"a"}, "b");
        scenario.run_until_next_commit_is_published("c");
        const auto store = stop_primary_during_return(scenario);
        scenario.run_for(1s);
        scenario.cluster_operator.wait_for_commands();
        scenario.cluster_operator.start_failover("a", {});
        scenario.run_until_primary("a");
        scenario.set_shipping_cut(false, {"a"}, "b");
        scenario.start_site("b");
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.instance.agent.is_automatic_failover_enabled = false;
        settings.instance.agent.standby_stability_duration = 5s;
        settings.storage.max_retained_redo_size = 256 * kMebibyte;
      }});
}

TEST(RejoinTest, DistantOldPrimaryStaysAsynchronous) {
  check_without_repairs([](Scenario& scenario) {
    scenario.cluster_operator.start_switchover("c");
    run_until_standby(scenario, "a");
    scenario.run_for(2s);
    scenario.stop_site("c");
    run_until_standby(scenario, "b");
    scenario.start_site("c");
    scenario.run_for(kObservationDuration);
    EXPECT_FALSE(is_standby_return_pending(*scenario.cluster_operator.get_status().state.record));
    EXPECT_EQ(scenario.cluster_operator.get_configuration().synchronous_site, "b");
  });
}

// One stream takes 130 ms to site c, whose round trip is 30 ms. That is within five round trips.
void check_distant_stability(bool has_bursts, Duration timeout) {
  check_scenario(
      [=](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.run_for(2s);
        scenario.cluster_operator.start_switchover("c");
        run_until_standby(scenario, "a");
        scenario.run_for(2s);
        scenario.stop_site("c");
        run_until_standby(scenario, "b");
        const auto set_delay = [&](Duration delay) {
          for (const Host& host : scenario.cluster.list_processes("c"))
            scenario.environment.get_network().get_link({"a", {2}}, host).extra_delay = delay;
        };
        set_delay(115ms);
        scenario.start_site("c");
        if (!has_bursts) {
          scenario.workload.stop_clients();
          scenario.cluster.stop_collectors();
        }
        for (int count = 0; count < timeout / 10ms; ++count) {
          const auto record = scenario.cluster_operator.get_status().state.record;
          if (record && record->configuration.synchronous_site == "c") break;
          Program payment = scenario.workload.draw_payment(0);
          if (!has_bursts) payment.message_size = 100;
          scenario.workload.submit_program({"a", {2}}, payment, [](const CommitAttempt&) {});
          scenario.run_for(10ms);
        }
        EXPECT_EQ(scenario.cluster_operator.get_configuration().synchronous_site, "c");
        set_delay({});
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.sites = {{"a", 2}, {"b", 1}, {"c", 1}};
        settings.standby_list = "a,c";
        settings.instance.agent.standby_stability_duration = kStabilityDuration;
        settings.instance.log.min_placement_access_count = 1'000'000;
        settings.instance.shipping = {};
        settings.instance.shipping.is_assistance_enabled = false;
        settings.storage.max_retained_redo_size = 256 * kMebibyte;
      }});
}

TEST(RejoinTest, DistantOldPrimaryCountsAsStableDespiteItsLag) { check_distant_stability(false, 5s); }

// After a burst, SendWindow drains the longer path. The lag then exceeds 150 ms, which restarts the stable
// period.
TEST(RejoinTest, DistantOldPrimaryCountsAsStableBetweenBursts) { check_distant_stability(true, 15s); }

}  // namespace
}  // namespace redoguard
