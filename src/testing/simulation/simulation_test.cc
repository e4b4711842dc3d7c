#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <optional>

#include "testing/simulated_environment/environment.h"
#include "testing/simulation/seed_runner.h"

namespace redoguard {
namespace {

constexpr size_t kJobCount = 2;

TEST(SimulationTest, FixedSeedsKeepThePromisesAndReachRareBranches) {
  std::map<std::string, uint64_t> branch_counts;
  const auto check_result = [&](const SimulationResult& result) {
    EXPECT_EQ(result.failure, "") << "redoguard_simulator --trace --seed " << result.seed;
    for (const BranchCount& branch : result.branch_counts) branch_counts[branch.name] += branch.count;
    return true;
  };
  // The longest test by far. With kJobCount, all others would end minutes earlier.
  // 16 of these seeds step the clocks throughout, which widens the check of lags. 150 do not.
  run_seeds({}, 166, 4 * kJobCount, check_result);
  // Few of those seeds damage a disk, and sometimes none does.
  run_seeds({.fault_names = {"damage-disk", "lose-page-write", "replace-applier", "lose-power"}}, 20,
            kJobCount, check_result);
  for (const char* name : {"operator failover finished",
                           "operator forced failover finished",
                           "operator switchover finished",
                           "operator rejoin finished",
                           "operator seed finished",
                           "starting an automatic failover",
                           "rewinding a site",
                           "copying redo that only the synchronous standby holds",
                           "shipping route changed",
                           "member evicted because it stopped renewing its lease",
                           "storage terminated",
                           "fault at a protocol step",
                           "fault old disk",
                           "fault empty disk",
                           "fault flipped bit",
                           "fault old disks",
                           "fault lost city",
                           "fault missed epoch",
                           "fault outdated majority",
                           "fault with required progress",
                           "an applier reads the handoff log",
                           "the run forwarded programs",
                           "the run answered point lookups",
                           "the run answered lookups from cached pages",
                           "the run deleted values",
                           "relocating values",
                           "deleting unused pages"}) {
    EXPECT_GT(branch_counts[name], 0) << name;
  }
}

// A database of 3 TB has written more than this to each stream.
TEST(SimulationTest, RedoOffsetsCross32Bits) {
  constexpr uint64_t kThreshold = uint64_t{1} << 32;
  RedoOffset max_offset;
  const auto check_result = [&](const SimulationResult& result) {
    EXPECT_EQ(result.failure, "") << "seed=" << result.seed;
    max_offset = std::max(max_offset, result.max_redo_offset);
    return true;
  };
  run_seeds({.first_redo_offset = {kThreshold - 64 * kKibibyte}}, 10, kJobCount, check_result);
  EXPECT_GT(max_offset.value, kThreshold + kMebibyte);
}

// Within one process, heap addresses and with them the iteration order of hash maps differ between the runs.
TEST(SimulationTest, EqualSeedsGiveEqualTraces) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const SimulationResult first = run_simulation({seed});
    EXPECT_EQ(first.trace_hash, run_simulation({seed}).trace_hash) << "seed=" << seed;
    EXPECT_GT(first.commit_count, 0);
  }
}

std::string get_failure_of_one_seed(const SimulationOptions& options) {
  std::string failure;
  run_seeds(options, 1, 1, [&](const SimulationResult& result) {
    failure = result.failure;
    return true;
  });
  return failure;
}

TEST(SimulationTest, FormerPrimaryReportsItsLagAfterAClockStepAndAnOldDisk) {
  ASSERT_TRUE(
      get_failure_of_one_seed({.seed = 5200767, .has_site_d = true}).starts_with("reported lag is too"))
      << "the known issue is fixed, or the seed draws other faults";
  GTEST_SKIP() << "expected failure: the reported lag is too small";
}

TEST(SimulationTest, EndlessEventsFailTheRun) {
  const auto schedule_endless_events = [](const ScenarioContext& context) {
    Scheduler& scheduler = context.environment.get_scheduler();
    std::function<void()> event = [&] { scheduler.schedule_after(0s, [&] { event(); }); };
    event();
    scheduler.run_for(1s);
  };
  EXPECT_EQ(get_failure_of_one_seed({.run_scenario = schedule_endless_events}),
            "the run does not end: max_event_count=6000000");
}

TEST(SimulationTest, EndlessLoopInOneEventFailsTheRun) {
  const auto loop_endlessly = [](const ScenarioContext& context) {
    const volatile bool is_looping = true;
    while (is_looping) context.environment.get_scheduler().record_trace(0);
  };
  const std::string failure = get_failure_of_one_seed({.stall_timeout = 1s, .run_scenario = loop_endlessly});
  EXPECT_TRUE(failure.starts_with("process died: Virtual timer expired")) << failure;
}

// With all kinds of faults, the search for these mutations takes hundreds of seeds.
std::vector<std::string> select_fault_names(Mutation mutation) {
  switch (mutation) {
    case Mutation::kNonTransitiveVectors:
    case Mutation::kIgnoreAsynchronousApplyLimit:
    case Mutation::kWriteUnprotectedPage:
    case Mutation::kOmitValueDependency:
      return {"lose-primary-with-unshipped-redo"};
    case Mutation::kForwardBeforeAccepted:
    case Mutation::kTransferBeforeAccepted:
    case Mutation::kAnswerBeforeAccepted:
      return {"crash-with-unsent-appends"};
    case Mutation::kRecomputeCut:
      return {"depose-running-primary", "replace-applier"};
    case Mutation::kRefuseWithoutOutcomeRecords:
      return {"cut-inside-site"};
    case Mutation::kValuesRepeatScn:
      return {"reset-connections"};
    case Mutation::kFenceDiscardsAccepted:
      return {"stall-disk-requests"};
    case Mutation::kVoteWithOldStoreMember:
      return {"form-outdated-majority"};
    case Mutation::kSeedWithoutSegments:
      return {"lose-disk"};
    case Mutation::kFenceSkipsEmptySite:
      return {"promote-during-seed"};
    default:
      return {};
  }
}

class MutationTest : public testing::TestWithParam<std::pair<std::string, Mutation>> {};

TEST_P(MutationTest, CausesAViolation) {
#ifndef REDOGUARD_MUTATIONS
  GTEST_SKIP() << "needs cmake -DREDOGUARD_MUTATIONS=ON";
#endif
  std::optional<SimulationResult> failed;
  SimulationOptions options{.mutation = GetParam().second};
  options.fault_names = select_fault_names(options.mutation);
  run_seeds(options, 2000, kJobCount, [&](const SimulationResult& result) {
    if (!result.failure.empty()) failed = result;
    return !failed;
  });
  ASSERT_TRUE(failed);
  options.seed = failed->seed;
  options.mutation = Mutation::kNone;
  run_seeds(options, 1, 1, [&](const SimulationResult& result) {
    EXPECT_EQ(result.failure, "") << "seed=" << result.seed << " also fails without the mutation";
    return true;
  });
}

INSTANTIATE_TEST_SUITE_P(Mutations, MutationTest, testing::ValuesIn(get_mutation_names()),
                         [](const auto& info) {
                           std::string name = info.param.first;
                           std::ranges::replace(name, '-', '_');
                           return name;
                         });

}  // namespace
}  // namespace redoguard
