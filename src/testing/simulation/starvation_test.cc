// Processes, and single threads that observe others, which run only in rare time slices.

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
  int completed_count = 0;  // Committed, or rolled back by their program.
};

// Each process of `target` alternates between `pause` and one time slice, in a phase of its own. Meanwhile
// all instances of site a submit payments. Returns when the last pause has ended.
std::shared_ptr<PaymentCounts> starve_target(Scenario& scenario, const StarvationTarget& target,
                                             Duration pause) {
  constexpr Duration kPaymentInterval = 200ms;
  Scheduler& scheduler = scenario.environment.get_scheduler();
  const Duration end_time = scheduler.get_time() + kStarvationDuration;
  for (const std::string& site : scenario.cluster.list_sites()) {
    for (const Host& host : scenario.cluster.list_processes(site)) {
      if (!host.get_name().starts_with(target.host_prefix)) continue;
      for (Duration delay = scheduler.draw_duration(0s, pause); delay < kStarvationDuration;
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
  const auto record_answer = [counts](const CommitAttempt& attempt) {
    ++counts->answered_count;
    if (attempt.outcome <= CommitOutcome::kRolledBack) ++counts->completed_count;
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
        EXPECT_EQ(counts->completed_count, counts->submitted_count);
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
