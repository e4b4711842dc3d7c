// The synchronous standby holds frames that the primary has not flushed.

#include "common/protocol/early_shipping_messages.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

const Host kFirstInstance{"a", {1}};
const Host kSecondInstance{"a", {2}};

// Programs run at their origin. No page is written, because a checkpoint would reveal an old disk by itself.
void use_two_streams(ClusterSettings& settings) {
  settings.sites = {{"a", 2}, {"b", 1}, {"c", 1}};
  settings.storage.max_retained_redo_size = 256 * kMebibyte;
  settings.storage.segment_size = kMebibyte;
  settings.instance.log = {.min_placement_access_count = 1'000'000};
  settings.set_reference_horizon(kReferenceHorizon, 28s);
  settings.instance.writer = {};
  settings.instance.shipping = {.is_assistance_enabled = false};
  ApplierSettings& applier = settings.instance.applier;
  applier = {.cache_size = 32 * kMebibyte,
             .version_history_size = 8 * kMebibyte,
             .change_buffer_size = 32 * kMebibyte,
             .handoff_log_size = 16 * kMebibyte};
  // A page write would raise the page_scn_limit of the standby above a saved disk of the primary.
  applier.min_bulk_format_size = UINT32_MAX;
  applier.checkpoint_redo_size = kGibibyte;
  applier.checkpoint_interval = applier.idle_checkpoint_interval = 1h;
}

SimulationOptions make_early_shipping_options(Mutation mutation = Mutation::kNone) {
  return {.mutation = mutation, .adjust_settings = use_two_streams};
}

// An idle cluster in which early shipping is on, and which the operator does not repair.
class IdleCluster {
 public:
  explicit IdleCluster(Scenario& scenario) : scenario_(scenario) {
    scenario.workload.stop_clients();
    scenario.cluster.get_store().disable_anomalies();
    scenario.cluster_operator.set_repair_percent(0);
    scenario.run_for(1500ms);
  }
  ~IdleCluster() { scenario_.cluster_operator.set_repair_percent(100); }

  SiteStatus fetch_status(const std::string& site) {
    RpcClient client(scenario_.cluster_operator.get_loop(), {site});
    std::optional<SiteStatus> status;
    client.send_request(GetStorageStatus{}, 1s, [&](Result<StorageStatus> storage) {
      status = decode_site_status(std::move(storage)).value();
    });
    scenario_.environment.get_scheduler().run_until([&] { return status.has_value(); }, 2s);
    return status.value();
  }

  // Between the same two accounts.
  const CommitAttempt& submit_payment(const Host& host) {
    Program program = scenario_.workload.draw_payment(0);
    program.payment.source = 0;
    program.payment.destination = 1;
    program.message_size = 100;
    scenario_.workload.submit_program(host, program, [](const CommitAttempt&) {});
    scenario_.run_for(100ms);
    return scenario_.history.attempts.back();
  }

  Scn commit_payment(const Host& host) {
    const CommitAttempt& attempt = submit_payment(host);
    EXPECT_TRUE(scenario_.environment.get_scheduler().run_until(
        [&] { return attempt.outcome == CommitOutcome::kCommitted; }, 1s));
    return attempt.scn;
  }

  const CommitAttempt& submit_unflushed_payment() {
    commit_payment(kFirstInstance);
    scenario_.cluster.get_disk("a").set_hanging(true, "redo-");
    const CommitAttempt& attempt = submit_payment(kFirstInstance);
    EXPECT_TRUE(is_standby_ahead(0));
    return attempt;
  }

  bool is_standby_ahead(StreamIndex stream) {
    const RedoOffset offset = fetch_status("b").get_tails()[stream].offset;
    scenario_.run_for(30ms);
    return offset > fetch_status("a").get_tails()[stream].offset;
  }

  void change_protection(ProtectionMode mode) {
    RpcClient client(scenario_.cluster_operator.get_loop(), {"a", {1}, Service::kAgent});
    client.send_request(ChangeProtection{mode, "b"}, 1s, [](const auto&) {});
    scenario_.run_for(500ms);
  }

  // Sites a and b lose power and return, with `images` as their disks if given.
  void restart_city(const std::map<std::string, SimulatedDisk::Image>& images = {}) {
    for (const char* site : {"a", "b"}) {
      scenario_.stop_site(site);
      SimulatedDisk& disk = scenario_.cluster.get_disk(site);
      disk.set_hanging(false);
      if (images.contains(site)) disk.restore_image(images.at(site));
      disk.lose_unsynced_writes();
    }
    for (const Host& source : scenario_.cluster.list_instances("a")) {
      for (const Host& destination : scenario_.cluster.list_processes("c"))
        scenario_.environment.get_network().reset_connections(source, destination);
    }
    for (const char* site : {"a", "b"}) scenario_.start_site(site);
  }

  void expect_commit() {
    if (!scenario_.workload.wait_for_commit(10s))
      throw Violation("no commit: {}", scenario_.cluster_operator.describe_status());
  }

 private:
  Scenario& scenario_;
};

bool has_payment(Scenario& scenario, const CommitAttempt& attempt, const Host& host = kFirstInstance) {
  const auto is_found = std::make_shared<bool>();
  const PaymentId id = attempt.program.payment.id;
  scenario.workload.submit_query(host, {.payment_ids = {id}}, [is_found, id](const CompletedRead* read) {
    *is_found = read != nullptr && read->result.payments.at(id).has_value();
  });
  scenario.run_for(1s);
  return *is_found;
}

TEST(EarlyShippingMutationTest, ReplyWaitsForTheFlushOfThePrimary) {
  SimulationOptions options = make_early_shipping_options(Mutation::kReplyWithoutPrimaryFlush);
  options.checks_protection_of_mutation = false;
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        if (IdleCluster(scenario).submit_unflushed_payment().outcome == CommitOutcome::kCommitted)
          throw Violation("a commit with one copy was acknowledged");
        scenario.cluster.get_disk("a").set_hanging(false);
      },
      options, "one copy was acknowledged");
}

TEST(EarlyShippingMutationTest, StandbyAppliesOnlyWhatThePrimaryHasFlushed) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        IdleCluster cluster(scenario);
        cluster.submit_unflushed_payment();
        const Scn unflushed_scn{cluster.fetch_status("a").get_watermark().value + 1};
        if (scenario.cluster.has_published({"b", {1}}, unflushed_scn))
          throw Violation("a commit with one copy is readable");
        scenario.cluster.get_disk("a").set_hanging(false);
      },
      make_early_shipping_options(Mutation::kApplyWithoutPrimaryFlush), "one copy is readable");
}

void fail_over_without_standby(Scenario& scenario) {
  for (const char* site : {"c", "a"}) scenario.stop_site(site);
  scenario.cluster.get_disk("a").set_hanging(false);
  scenario.run_until_primary("b");
}

TEST(EarlyShippingMutationTest, PromotedStandbyRevealsAnUnflushedCommitOnlyOnceItIsProtected) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        const Host host{"b", {1}};
        IdleCluster cluster(scenario);
        const CommitAttempt& attempt = cluster.submit_unflushed_payment();
        fail_over_without_standby(scenario);
        EXPECT_FALSE(has_payment(scenario, attempt, host));
        for (const Program& program : {attempt.program, {Program::Kind::kLookUp, attempt.program.payment}}) {
          scenario.workload.submit_program(host, program, [](const CommitAttempt&) {});
          const CommitAttempt& repetition = scenario.history.attempts.back();
          scenario.run_for(2s);
          EXPECT_EQ(repetition.outcome, CommitOutcome::kUnavailable);
        }
        const size_t read_count = scenario.history.reads.size();
        scenario.workload.submit_query(host, {.scans_scratch = true}, [](const CompletedRead*) {});
        scenario.run_for(1s);
        EXPECT_EQ(scenario.history.reads.size(), read_count + 1);
        scenario.start_site("c");
        cluster.expect_commit();
        EXPECT_TRUE(has_payment(scenario, attempt, host));
        scenario.start_site("a");
      },
      make_early_shipping_options(Mutation::kRevealKeptRecords), "revealed a commit with one copy");
}

TEST(EarlyShippingTest, PromotedStandbyServesTheLastCommitOfAnIdlePrimaryWithoutAStandby) {
  check_scenario(
      [](Scenario& scenario) {
        IdleCluster cluster(scenario);
        cluster.commit_payment(kFirstInstance);
        const CommitAttempt& attempt = scenario.history.attempts.back();
        fail_over_without_standby(scenario);
        EXPECT_TRUE(has_payment(scenario, attempt, {"b", {1}}));
        for (const char* site : {"a", "c"}) scenario.start_site(site);
      },
      make_early_shipping_options());
}

TEST(EarlyShippingMutationTest, RestartedPrimaryCopiesItsUnflushedFrames) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        IdleCluster cluster(scenario);
        const CommitAttempt& attempt = cluster.submit_unflushed_payment();
        cluster.restart_city();
        scenario.run_until_primary("a");
        cluster.expect_commit();
        EXPECT_TRUE(has_payment(scenario, attempt));
      },
      make_early_shipping_options(Mutation::kShipEarlyToAll), "site a was not promoted");
}

// Otherwise site b would need a rejoin before it protects commits.
TEST(EarlyShippingTest, ForcedPromotionOfThePrimaryCopiesFromAReachableStandby) {
  check_scenario(
      [](Scenario& scenario) {
        IdleCluster cluster(scenario);
        const CommitAttempt& attempt = cluster.submit_unflushed_payment();
        set_site_power(scenario, {"c"}, false);
        cluster.restart_city();
        expect_no_service(scenario, {"a", "b"}, 3s);
        scenario.cluster_operator.start_failover("a", {true, {"c"}});
        cluster.expect_commit();
        EXPECT_TRUE(has_payment(scenario, attempt));
        set_site_power(scenario, {"c"}, true);
      },
      make_early_shipping_options());
}

TEST(EarlyShippingTest, StandbyThatIsAheadTakesOverFromDeadStorageAtOnce) {
  check_scenario(
      [](Scenario& scenario) {
        IdleCluster cluster(scenario);
        cluster.submit_unflushed_payment();
        scenario.cluster.stop_host({"a"});
        scenario.cluster.get_disk("a").set_hanging(false);
        scenario.run_until_primary("b", 300ms);
        cluster.expect_commit();
        scenario.cluster.start_host({"a"});
      },
      make_early_shipping_options());
}

TEST(EarlyShippingMutationTest, FramesThatDieWithTheirWriterReachNoStandby) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        IdleCluster cluster(scenario);
        cluster.commit_payment(kSecondInstance);
        Network& network = scenario.environment.get_network();
        network.cut_link(kSecondInstance, {"a"});
        cluster.submit_payment(kSecondInstance);
        network.reset_connections(kSecondInstance, {"a"});
        scenario.cluster.stop_host(kSecondInstance);
        network.heal_link(kSecondInstance, {"a"});
        cluster.expect_commit();
        // A standby with another frame at the same offset refuses only the adopter's second heartbeat.
        scenario.run_for(2 * LogSettings().heartbeat_interval);
        cluster.expect_commit();
        scenario.cluster.start_host(kSecondInstance);
      },
      make_early_shipping_options(Mutation::kShipBeforeAccepted), "no commit");
}

TEST(EarlyShippingMutationTest, StandbyBeforeItsBarrierGetsOnlyDurableFrames) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        IdleCluster cluster(scenario);
        cluster.change_protection(ProtectionMode::kMaximumPerformance);
        Network& network = scenario.environment.get_network();
        for (const Host& host : scenario.cluster.list_processes("b")) network.cut_link(kSecondInstance, host);
        network.set_service_cut(kSecondInstance, {"a", {1}}, Service::kRelay, true);
        cluster.change_protection(ProtectionMode::kMaximumProtection);
        scenario.cluster.get_disk("a").set_hanging(true, "redo-");
        scenario.run_for(LogSettings().heartbeat_interval + 100ms);
        cluster.restart_city();
        for (const Host& host : scenario.cluster.list_processes("b"))
          network.heal_link(kSecondInstance, host);
        network.set_service_cut(kSecondInstance, {"a", {1}}, Service::kRelay, false);
        cluster.expect_commit();
      },
      make_early_shipping_options(Mutation::kShipEarlyBeforeBarrier), "site a has an old disk");
}

TEST(EarlyShippingMutationTest, DowngradeWaitsUntilShippedFramesAreDurable) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        IdleCluster cluster(scenario);
        cluster.submit_unflushed_payment();
        cluster.change_protection(ProtectionMode::kMaximumPerformance);
        cluster.restart_city();
        cluster.expect_commit();
      },
      make_early_shipping_options(Mutation::kChangeTermWithoutDrain), "site a has an old disk");
}

TEST(EarlyShippingTest, ResumesAfterTheCoordinatorDiesDuringADrain) {
  check_scenario(
      [](Scenario& scenario) {
        IdleCluster cluster(scenario);
        cluster.submit_unflushed_payment();
        cluster.change_protection(ProtectionMode::kMaximumPerformance);
        EXPECT_TRUE(cluster.fetch_status("a").storage.is_early_shipping_drained);
        scenario.cluster.stop_host(kFirstInstance);
        scenario.cluster.get_disk("a").set_hanging(false);
        scenario.cluster.start_host(kFirstInstance);
        scenario.run_for(2s);
        cluster.submit_unflushed_payment();
        scenario.cluster.get_disk("a").set_hanging(false);
      },
      make_early_shipping_options());
}

TEST(EarlyShippingMutationTest, OldPrimaryDiskGetsAcknowledgedCommitsFromTheStandby) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        IdleCluster cluster(scenario);
        scenario.set_shipping_cut(true, {"c"});
        const SimulatedDisk::Image image = scenario.cluster.get_disk("a").copy_image();
        cluster.commit_payment(kFirstInstance);
        cluster.restart_city({{"a", image}});
        scenario.set_shipping_cut(false, {"c"});
        scenario.run_until_primary("a");
      },
      make_early_shipping_options(Mutation::kRestartWithoutTailCopy), "acknowledged commit lost");
}

// Site b is ahead of the old disk, but lacks the last commit too.
TEST(EarlyShippingMutationTest, OldPrimaryDiskStaysClosedIfCommitsDidNotWaitForTheStandby) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        IdleCluster cluster(scenario);
        cluster.change_protection(ProtectionMode::kMaximumPerformance);
        scenario.set_shipping_cut(true, {"c"});
        std::map<std::string, SimulatedDisk::Image> images;
        for (const char* site : {"a", "b"}) {
          images[site] = scenario.cluster.get_disk(site).copy_image();
          cluster.commit_payment(kFirstInstance);
        }
        const SimulatedDisk::Image current_image = scenario.cluster.get_disk("a").copy_image();
        cluster.restart_city(images);
        scenario.set_shipping_cut(false, {"c"});
        expect_no_service(scenario, {"a", "b"}, 4s);
        cluster.restart_city({{"a", current_image}});
      },
      make_early_shipping_options(Mutation::kCopyTailsInEveryMode), "a site opened without evidence");
}

// The old disk of site b has a heartbeat of stream 2 that site a never flushed, and lacks a commit of
// stream 1.
TEST(EarlyShippingMutationTest, RestartedStandbyIsNotEligibleBecauseItIsAhead) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        IdleCluster cluster(scenario);
        cluster.commit_payment(kFirstInstance);
        scenario.set_shipping_cut(true, {"c"});
        const auto is_stalling = std::make_shared<bool>(true);
        scenario.environment.get_network().add_observer(
            [is_stalling, &disk = scenario.cluster.get_disk("a")](const Host& source, const Host&,
                                                                  const Message& message) {
              if (source.site == "a" && message.type == AppendFrames::kType)
                disk.delay_requests(*is_stalling && source == kSecondInstance ? 1 : 0, 2s);
            });
        for (int count = 0; count < 50 && *is_stalling; ++count) {
          cluster.submit_payment(kFirstInstance);
          *is_stalling = !cluster.is_standby_ahead(1);
        }
        EXPECT_FALSE(*is_stalling);
        const SimulatedDisk::Image image = scenario.cluster.get_disk("b").copy_image();
        cluster.submit_payment(kFirstInstance);
        cluster.restart_city({{"b", image}});
        scenario.set_shipping_cut(false, {"c"});
        scenario.run_until_primary("a");
      },
      make_early_shipping_options(Mutation::kStandbyAheadIsEligible), "site a was not promoted");
}

// The copy ends after stream 1, whose commit follows one in stream 2.
TEST(EarlyShippingMutationTest, ForcedPromotionVoidsAnUnfinishedCopy) {
  check_scenario_with_mutation(
      [](Scenario& scenario) {
        IdleCluster cluster(scenario);
        scenario.set_shipping_cut(true, {"c"});
        const SimulatedDisk::Image image = scenario.cluster.get_disk("a").copy_image();
        cluster.commit_payment(kSecondInstance);
        const Scn scn = cluster.commit_payment(kFirstInstance);
        const std::shared_ptr<bool> is_copying = scenario.observe_message(ExtendStream::kType);
        cluster.restart_city({{"a", image}});
        scenario.set_shipping_cut(false, {"c"});
        ASSERT_TRUE(scenario.environment.get_scheduler().run_until([&] { return *is_copying; }, 10s));
        scenario.stop_site("b");
        force_promotion(scenario, "a", {});
        const EpochCut cut = cluster.fetch_status("a").get_configuration().cuts.back();
        EXPECT_GE(cut.ends[0].scn, scn);
        if (cut.kept[0] >= scn) throw Violation("the cut keeps a part of the copy");
        scenario.start_site("b");
      },
      make_early_shipping_options(Mutation::kKeepPartialTailCopy), "a part of the copy");
}

}  // namespace
}  // namespace redoguard
