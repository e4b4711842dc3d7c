#include <gmock/gmock.h>

#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

TEST(IndexWorkloadTest, IndexesMatchTheirTablesUnderRandomFaults) {
  std::vector<std::string> branch_names;
  const auto has_expected_branches =
      testing::AllOf(testing::Contains(testing::HasSubstr("an online index build completed")),
                     testing::Contains(testing::HasSubstr("aborted a schema change")));
  // Few seeds abandon a schema change for long enough.
  for (uint64_t seed = SimulationOptions{}.seed;
       seed < 5 * kScenarioSeedCount && !testing::Value(branch_names, has_expected_branches);
       seed += kScenarioSeedCount) {
    run_seeds({.seed = seed, .has_index_workload = true}, kScenarioSeedCount, 2,
              [&](const SimulationResult& result) {
                EXPECT_EQ(result.failure, "") << "seed=" << result.seed;
                for (const BranchCount& branch : result.branch_counts) branch_names.push_back(branch.name);
                return true;
              });
  }
  EXPECT_THAT(branch_names, has_expected_branches);
}

TEST(IndexWorkloadTest, TablesWithBucketsMatchTheirCopiesAfterAFailover) {
  uint64_t bucket_count = 0;
  SimulationOptions options{.has_buckets = true};
  options.run_scenario = [](const ScenarioContext& context) {
    Scenario scenario(context);
    scenario.run_for(1500ms);
    scenario.stop_site("a");
    scenario.run_for(1s);
    scenario.start_site("a");
  };
  run_seeds(options, 2, 2, [&](const SimulationResult& result) {
    EXPECT_EQ(result.failure, "") << "seed=" << result.seed;
    bucket_count += std::ranges::count_if(result.branch_counts, [](const BranchCount& branch) {
      return branch.name.starts_with("the run formed a bucket");
    });
    return true;
  });
  EXPECT_GT(bucket_count, 0);
}

// Random seeds omit these settings, because the overload would fail their timed checks.
TEST(IndexWorkloadTest, ScansAndBuildsFinishWithTheSmallestSlicesAndWriterCache) {
  const auto adjust_settings = [](ClusterSettings& settings) {
    settings.instance.writer.slice_work_count = 1;
    settings.instance.writer.cache_size = 12 * kPageSize;
  };
  // A continuous load would queue requests for seconds.
  const auto run_with_pauses = [](Scenario& scenario) {
    for (int round = 0; round < 10; ++round) {
      scenario.run_for(200ms);
      scenario.workload.stop_clients();
      scenario.run_for(1500ms);
      scenario.workload.start_clients();
    }
  };
  run_scenario_seeds(run_with_pauses, {.adjust_settings = adjust_settings, .has_index_workload = true},
                     [](const SimulationResult& result) {
                       EXPECT_EQ(result.failure, "") << "seed=" << result.seed;
                       for (const char* expected :
                            {"an online index build completed", "a read through an index equals a scan"})
                         EXPECT_EQ(std::ranges::count(result.branch_counts, expected, &BranchCount::name), 1)
                             << "seed=" << result.seed << " expected=" << expected;
                       return true;
                     });
}

}  // namespace
}  // namespace redoguard
