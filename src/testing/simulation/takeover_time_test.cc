// The time from the loss of the primary to the first commit of its successor.

#include "testing/simulation/expected_failure.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

uint64_t fetch_redo_size(Scenario& scenario, const std::string& site) {
  std::optional<uint64_t> size;
  RpcClient storage(scenario.cluster_operator.get_loop(), {site});
  storage.send_request(GetStorageStatus{}, 1s, [&](const Result<StorageStatus>& status) {
    size = 0;
    for (const StreamExtent& stream : status.value().streams) *size += stream.tail.offset.value;
  });
  scenario.environment.get_scheduler().run_until([&] { return size.has_value(); }, 1s);
  return size.value();
}

// Replaces the small buffers and long intervals that a seed draws.
SimulationOptions make_takeover_time_options(uint32_t instance_count) {
  return {.adjust_settings = [instance_count](ClusterSettings& settings) {
    settings.sites = {{"a", instance_count}, {"b", instance_count}, {"c", 1}};
    settings.instance.agent = {};
    settings.instance.shipping = {};
  }};
}

TEST(TakeoverTimeTest, CommitsResumeInTimeAfterAStallOfTheLastInstance) {
  check_scenario(
      [](Scenario& scenario) {
        Scheduler& scheduler = scenario.environment.get_scheduler();
        scenario.cluster.get_store().disable_anomalies();
        scenario.workload.stop_clients();
        for (const Host& host : scenario.cluster.list_instances())
          scenario.cluster.get_node(host).process->set_clock_rate(1);
        scenario.run_for(scheduler.draw_duration(2s, 3s));
        stall_loop(scenario, {"a", {1}}, scheduler.draw_element({"log", "writer"}), 4s);
        EXPECT_TRUE(scenario.workload.wait_for_commit(failure_timing::kMaxTakeoverTime));
      },
      make_takeover_time_options(1));
}

// Leaves site c behind site b, limits the link between them, and returns the transfer time of the backlog.
Duration create_standby_backlog(Scenario& scenario) {
  constexpr uint64_t kBandwidth = 4 * kMebibyte;
  scenario.cluster.get_store().disable_anomalies();
  scenario.workload.stop_clients();
  scenario.run_for(2s);
  scenario.set_shipping_cut(true, {"c"});
  for (int index = 0; index < 16; ++index) {
    Program program = scenario.workload.draw_payment(0);
    program.message_size = kMebibyte / 2;
    scenario.workload.submit_program({"a", {1}}, program, [](const CommitAttempt&) {});
    scenario.run_for(50ms);
  }
  scenario.run_for(500ms);
  const uint64_t backlog_size = fetch_redo_size(scenario, "b") - fetch_redo_size(scenario, "c");
  EXPECT_GT(backlog_size, 4 * kMebibyte);
  const auto bottleneck = std::make_shared<Bottleneck>(Bottleneck{kBandwidth});
  for (const Host& source : scenario.cluster.list_instances("b")) {
    for (const Host& destination : scenario.cluster.list_processes("c"))
      scenario.environment.get_network().get_link(source, destination).bottleneck = bottleneck;
  }
  return 1ms * static_cast<int64_t>(backlog_size * 1000 / kBandwidth);
}

TEST(TakeoverTimeTest, OpenPrimaryWaitsOnlyForTheBacklogOfItsNewStandby) {
  check_scenario(
      [](Scenario& scenario) {
        const Duration transfer_time = create_standby_backlog(scenario);
        scenario.stop_site("a");
        scenario.run_until_primary("b");
        EXPECT_TRUE(scenario.workload.wait_for_commit(transfer_time + 700ms));
        scenario.set_shipping_cut(false, {"c"});
        scenario.start_site("a");
      },
      make_takeover_time_options(2));
}

TEST(TakeoverTimeTest, CommitsResumeInTimeWithABacklogOfTheRemainingStandby) {
  check_scenario_with_expected_failure(
      [](Scenario& scenario) {
        create_standby_backlog(scenario);
        scenario.stop_site("a");
        check_known_commit_gap(measure_commit_gap(scenario, 10s), failure_timing::kMaxTakeoverTime);
        scenario.set_shipping_cut(false, {"c"});
        scenario.start_site("a");
      },
      make_takeover_time_options(2));
}

}  // namespace
}  // namespace redoguard
