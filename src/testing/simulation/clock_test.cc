// Leases under the greatest permitted difference of clock rates, and the times that frames report.

#include <numeric>

#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

// Literals, so that the tests do not follow a wrong constant of the product.
constexpr double kSlowClockRate = 1 - 0.083;
constexpr double kFastClockRate = 1 + 0.083;

// All other processes get fast clocks.
void slow_down_clocks(Scenario& scenario, const std::vector<Host>& slow_hosts) {
  scenario.cluster.get_store().disable_anomalies();
  for (const std::string& site : scenario.cluster.list_sites()) {
    for (const Host& host : scenario.cluster.list_processes(site)) {
      const bool is_slow = std::ranges::count(slow_hosts, host) != 0;
      scenario.cluster.get_node(host).process->set_clock_rate(is_slow ? kSlowClockRate : kFastClockRate);
    }
  }
  scenario.run_for(1500ms);
}

TEST(ClockRateTest, WriteLeaseOnASlowClockEndsBeforeAFastStandbyMakesTheCut) {
  check_scenario([](Scenario& scenario) {
    Scheduler& scheduler = scenario.environment.get_scheduler();
    const std::vector<Host> holders = scenario.cluster.list_instances("a");
    slow_down_clocks(scenario, holders);
    set_isolation(scenario, "a", true);
    const auto holds_lease = [&](const Host& host) {
      return scenario.workload.get_access_mode(host) == AccessMode::kReadWrite;
    };
    ASSERT_TRUE(std::ranges::any_of(holders, holds_lease));
    ASSERT_TRUE(scheduler.run_until([&] { return std::ranges::none_of(holders, holds_lease); }, 5s));
    const Duration lease_end_time = scheduler.get_time();
    scenario.run_until_primary("b");
    scenario.cluster_operator.wait_for_status();
    const WallTime cut_time =
        scenario.cluster_operator.get_status().state.record.value().history.back().cut_time;
    EXPECT_LE(lease_end_time / 1us, (cut_time - kWallClockStart) / 1us);
    set_isolation(scenario, "a", false);
  });
}

// Runs the simulation until instance a.1 has answered.
void commit_statement(Scenario& scenario, const std::string& text) {
  SimulatedCluster::Node& node = scenario.cluster.get_node({"a", {1}});
  const auto outcome = std::make_shared<std::optional<CommitOutcome>>();
  node.session_loop->post_task([&node, text, outcome] {
    node.submitter({{{text}}}, node.session_loop->get_wall_time(),
                   std::bind_front(&Instance::submit_commit, node.instance.get()),
                   [outcome](const CommitResult& result) { *outcome = result.outcome; });
  });
  scenario.environment.get_scheduler().run_until([&] { return outcome->has_value(); }, 10s);
  EXPECT_EQ(*outcome, CommitOutcome::kCommitted);
}

std::vector<int> list_indexes(size_t count) {
  std::vector<int> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

// A large record ends its frame, which thus ends below the clock. Other instances may have acknowledged
// commits in between, and a standby at that frame would understate its lag.
TEST(FrameTimeTest, FrameOfALargeRecordCoversTheCommitsBeforeItsTime) {
  check_scenario(
      [](Scenario& scenario) {
        const auto headers = std::make_shared<std::vector<FrameHeader>>();
        scenario.environment.get_network().add_observer(
            [headers](const Host& source, const Host&, const Message& message) {
              if (source.site != "a" || message.type != AppendFrames::kType) return;
              for (ByteSpan frames = message.payload.get_span(); !frames.empty();)
                headers->push_back(take_frame(frames).header);
            });
        // Short values stay in their rows, and so become part of the record.
        const std::vector<int> columns = list_indexes(8);
        commit_statement(scenario, fmt::format("CREATE TABLE filler (id bigint PRIMARY KEY, c{} text)",
                                               fmt::join(columns, " text, c")));
        commit_statement(scenario, fmt::format("INSERT INTO filler (id) VALUES ({})",
                                               fmt::join(list_indexes(700), "), (")));
        for (const char letter : {'a', 'b', 'c', 'd'}) {
          const std::string assignment = fmt::format(" = repeat('{}', 110)", letter);
          const std::string separator = assignment + ", c";
          scenario.workload.start_burst(150ms);
          scenario.run_for(50ms);
          commit_statement(scenario,
                           fmt::format("UPDATE filler SET c{}{}", fmt::join(columns, separator), assignment));
        }
        EXPECT_GE(std::ranges::max(*headers, {}, &FrameHeader::records_size).records_size, 512 * kKibibyte);
        for (const FrameHeader& header : *headers) {
          for (const CommitAttempt& attempt : scenario.history.attempts) {
            if (attempt.outcome == CommitOutcome::kCommitted && attempt.scn > header.last_scn &&
                kWallClockStart + attempt.end_time < header.time) {
              throw Violation("the time of a frame follows a commit that it lacks: last_scn={} commit_scn={}",
                              header.last_scn, attempt.scn);
            }
          }
        }
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.sites = {{"a", 3}, {"b", 1}, {"c", 1}};
        settings.storage.max_retained_redo_size = 256 * kMebibyte;
        settings.instance.writer = {};
        // Programs run at their origin, and a record waits for its round while other instances commit.
        settings.instance.log.min_placement_access_count = 1'000'000;
        settings.instance.log.group_commit_interval = 20ms;
      }});
}

}  // namespace
}  // namespace redoguard
