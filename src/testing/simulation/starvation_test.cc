// Processes, and single threads that observe others, which run only in rare time slices.

#include "testing/simulation/expected_failure.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

constexpr Duration kTimeSlice = 20ms;
constexpr Duration kStarvationDuration = 3s;
// No failure detector may end a membership or an epoch for pauses up to this.
constexpr Duration kMaxToleratedPause = 400ms;

void use_three_instances(ClusterSettings& settings) { settings.sites = {{"a", 3}, {"b", 2}, {"c", 1}}; }

struct StarvationTarget {
  std::string host_prefix;
  std::string loop_name;  // Empty for all loops.
};

void PrintTo(const StarvationTarget& target, std::ostream* stream) {
  *stream << target.host_prefix << "/" << target.loop_name;
}

struct PaymentCounts {
  int submitted_count = 0;
  int answered_count = 0;
  std::vector<Duration> completion_times;  // Of those that committed, or that their program rolled back.
};

// Each process of `target` alternates between `pause` and one time slice, in a phase of its own. Meanwhile
// all instances of site a submit payments. Returns when the last pause has ended.
std::shared_ptr<PaymentCounts> starve_target(Scenario& scenario, const StarvationTarget& target,
                                             Duration pause, Duration duration = kStarvationDuration) {
  constexpr Duration kPaymentInterval = 200ms;
  Scheduler& scheduler = scenario.environment.get_scheduler();
  const Duration end_time = scheduler.get_time() + duration;
  for (const std::string& site : scenario.cluster.list_sites()) {
    for (const Host& host : scenario.cluster.list_processes(site)) {
      if (!host.get_name().starts_with(target.host_prefix)) continue;
      for (Duration delay = scheduler.draw_duration(0s, pause); delay < duration;
           delay += pause + kTimeSlice) {
        scheduler.schedule_after(delay, [&scenario, &scheduler, target, host, pause, end_time] {
          for (SimulatedLoop& loop : scenario.cluster.get_node(host).process->get_loops()) {
            if (target.loop_name.empty() || loop.get_name() == target.loop_name)
              loop.stall_thread(std::min(pause, end_time - scheduler.get_time()));
          }
        });
      }
    }
  }
  auto counts = std::make_shared<PaymentCounts>();
  const auto record_answer = [counts, &scheduler](const CommitAttempt& attempt) {
    ++counts->answered_count;
    if (attempt.outcome <= CommitOutcome::kRolledBack)
      counts->completion_times.push_back(scheduler.get_time());
  };
  while (scheduler.get_time() < end_time) {
    for (const Host& host : scenario.cluster.list_instances("a")) {
      ++counts->submitted_count;
      scenario.workload.submit_program(host, scenario.workload.draw_payment(0), record_answer);
    }
    scenario.run_for(kPaymentInterval);
  }
  return counts;
}

void expect_recovery(Scenario& scenario, const PaymentCounts& counts) {
  EXPECT_TRUE(scenario.workload.wait_for_commit(failure_timing::kMaxTakeoverTime));
  scenario.environment.get_scheduler().run_until(
      [&] { return counts.answered_count == counts.submitted_count; }, failure_timing::kMaxTakeoverTime);
  EXPECT_EQ(counts.answered_count, counts.submitted_count);
}

class StarvationSweepTest : public testing::TestWithParam<StarvationTarget> {};

TEST_P(StarvationSweepTest, CommitsResumeAndShortPausesChangeNoRole) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.run_for(1s);
        const Duration pause =
            scenario.environment.get_scheduler().draw_element<Duration>({100ms, 250ms, 400ms, 600ms, 780ms});
        const Epoch epoch = scenario.cluster_operator.get_configuration().epoch;
        const auto has_join_request = scenario.observe_message(JoinSite::kType);
        expect_recovery(scenario, *starve_target(scenario, GetParam(), pause));
        if (pause > kMaxToleratedPause) return;
        EXPECT_FALSE(*has_join_request) << "pause_ms=" << pause / 1ms;
        EXPECT_EQ(scenario.cluster_operator.get_configuration().epoch, epoch) << "pause_ms=" << pause / 1ms;
      },
      {.adjust_settings = use_three_instances});
}

INSTANTIATE_TEST_SUITE_P(Targets, StarvationSweepTest,
                         testing::ValuesIn(std::vector<StarvationTarget>{{"a.1"},
                                                                         {"a.2"},
                                                                         {"a.3"},
                                                                         {"a.storage"},
                                                                         {"a."},
                                                                         {"b.1"},
                                                                         {"b.2"},
                                                                         {"b.storage"},
                                                                         {"b."},
                                                                         {"c."},
                                                                         {""},
                                                                         {"a.", "agent"},
                                                                         {"b.", "agent"},
                                                                         {"a.", "storage"},
                                                                         {"b.", "storage"}}));

// Each of its pauses outlasts its membership lease.
TEST(StarvationTest, StarvedReceiverDelaysCommitsButRefusesNone) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.run_for(1s);
        const Host receiver{"b",
                            scenario.cluster.get_node({"b", {1}}).instance->get_view()->applier.instance};
        const auto counts = starve_target(scenario, {receiver.get_name()}, 250ms);
        expect_recovery(scenario, *counts);
        EXPECT_EQ(std::ssize(counts->completion_times), counts->submitted_count);
      },
      {.adjust_settings = use_three_instances});
}

// Each process and the store get a thirtieth of a core.
TEST(StarvationTest, CommitsContinueWhileTheStoreIsStarvedToo) {
  check_scenario_with_expected_failure(
      [](Scenario& scenario) {
        constexpr Duration kPause = 29 * kTimeSlice;
        constexpr Duration kDuration = 12s;
        Scheduler& scheduler = scenario.environment.get_scheduler();
        MemoryStore& store = scenario.cluster.get_store();
        store.disable_anomalies();
        scenario.workload.stop_clients();
        scenario.run_for(1s);
        for (Duration delay{}; delay + kPause < kDuration; delay += kPause + kTimeSlice)
          scheduler.schedule_after(delay, [&store, kPause] { store.start_outage(kPause); });
        Duration previous_time = scheduler.get_time();
        const auto counts = starve_target(scenario, {}, kPause, kDuration);
        Duration max_gap{};
        for (const Duration time : counts->completion_times)
          max_gap = std::max(max_gap, time - std::exchange(previous_time, time));
        max_gap = std::max(max_gap, scheduler.get_time() - previous_time);
        expect_recovery(scenario, *counts);
        // A payment passes fewer than eight processes, each of which may delay it by one pause.
        if (!testing::Test::HasFailure()) check_known_commit_gap(max_gap, 8 * kPause);
      },
      {.adjust_settings = use_three_instances});
}

TEST(StarvationTest, InstanceThatKeepsMissingItsRenewalsStaysOutUntilItRecovers) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.run_for(1s);
        const Host host{"b", {2}};
        const auto is_member = [&] {
          return scenario.cluster.get_node(host).instance->get_view().has_value();
        };
        int join_count = 0;
        for (int index = 0; index < 6; ++index) {
          for (SimulatedLoop& loop : scenario.cluster.get_node(host).process->get_loops())
            loop.stall_thread(900ms);
          scenario.run_for(900ms + kTimeSlice);
          if (is_member()) ++join_count;
        }
        EXPECT_EQ(join_count, 1);
        EXPECT_TRUE(
            scenario.environment.get_scheduler().run_until(is_member, 2 * failure_timing::kRejoinDelay));
      },
      {.adjust_settings = use_three_instances});
}

}  // namespace
}  // namespace redoguard
