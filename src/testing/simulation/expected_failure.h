#pragma once

// Scripted simulations of the known issues in docs/known-issues.md.

#include "testing/simulation/test_scenario.h"

namespace redoguard {

inline constexpr std::string_view kExpectedFailurePrefix = "expected failure: ";

// Ends the seed with an expected failure if `commit_gap` exceeds `limit`.
inline void check_known_commit_gap(Duration commit_gap, Duration limit) {
  if (commit_gap > limit)
    throw Violation("{}commit_gap_ms={} limit_ms={}", kExpectedFailurePrefix, commit_gap / 1ms, limit / 1ms);
}

// Skips the test if a seed ends with an expected failure. Any other failure, or none, fails the test.
inline void check_scenario_with_expected_failure(const ScenarioScript& script,
                                                 const SimulationOptions& options) {
  const auto run_script = [&](Scenario& scenario) {
    scenario.run_load(50ms);
    script(scenario);
  };
  std::string expected_failures;
  run_scenario_seeds(run_script, options, [&](const SimulationResult& result) {
    if (result.failure.find(kExpectedFailurePrefix) == std::string::npos) {
      EXPECT_EQ(result.failure, "") << "seed=" << result.seed;
    } else {
      expected_failures += fmt::format("{} seed={}\n", result.failure, result.seed);
    }
    return true;
  });
  ASSERT_NE(expected_failures, "") << "no seed shows the known issue any more";
  GTEST_SKIP() << expected_failures;
}

// Returns the time until a new transaction commits, or at least `timeout` if none does.
inline Duration measure_commit_gap(Scenario& scenario, Duration timeout) {
  const Scheduler& scheduler = scenario.environment.get_scheduler();
  const Duration start_time = scheduler.get_time();
  std::ignore = scenario.workload.wait_for_commit(timeout);
  return scheduler.get_time() - start_time;
}

}  // namespace redoguard
