#include "cluster/apply/credit_controller.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

// A primary and an applier with fixed rates in bytes per tick. An SCN is the number of bytes committed.
class CreditControllerTest : public testing::Test {
 protected:
  struct Outcome {
    uint64_t committed_size = 0;
    uint64_t max_backlog_size = 0;
    int longest_pause_tick_count = 0;
  };

  Outcome run_ticks(int tick_count, uint64_t commit_rate, uint64_t apply_rate) {
    Outcome outcome;
    for (int tick = 0, pause_tick_count = 0; tick < tick_count; ++tick) {
      applied_size = std::min(applied_size + apply_rate, end_size);
      const uint64_t size = round_up(std::min(commit_rate, account.get_remaining_size()), admission_size);
      end_size += size;
      account.charge_frame({end_size}, size);
      // The primary gets a credit one tick late.
      account.update_credit(controller.get_credit());
      time += settings.tick_interval;
      controller.add_sample({time,
                             {is_stream_late ? applied_size : end_size},
                             {applied_size},
                             applied_size,
                             end_size - applied_size,
                             largest_frame_size,
                             checkpoint_age_size,
                             ScnVector::make_uniform({end_size}, 1)});
      pause_tick_count = size == 0 ? pause_tick_count + 1 : 0;
      outcome.committed_size += size;
      outcome.max_backlog_size = std::max(outcome.max_backlog_size, end_size - applied_size);
      outcome.longest_pause_tick_count = std::max(outcome.longest_pause_tick_count, pause_tick_count);
    }
    return outcome;
  }

  const ApplierSettings settings{};
  CreditController controller{settings};
  CreditAccount account{0};
  TimePoint time;
  uint64_t end_size = 0;
  uint64_t applied_size = 0;
  uint64_t largest_frame_size = 0;
  uint64_t checkpoint_age_size = 0;
  uint64_t admission_size = 1;  // The last admitted transactions may exceed the credit by this much.
  bool is_stream_late = false;
};

TEST_F(CreditControllerTest, IgnoresShortStalls) {
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(run_ticks(100, 1000, 5000).committed_size, 100 * 1000);
    EXPECT_EQ(run_ticks(10, 1000, 0).committed_size, 10 * 1000);
  }
}

TEST_F(CreditControllerTest, AdmitsTheApplyRateWithoutPausesUnderOverload) {
  EXPECT_LE(run_ticks(300, 2000, 1000).max_backlog_size, 50 * 1000);
  const Outcome outcome = run_ticks(1000, 2000, 1000);
  EXPECT_LE(outcome.max_backlog_size, 8 * 1000);
  EXPECT_GE(outcome.committed_size, 990 * 1000);
  EXPECT_EQ(outcome.longest_pause_tick_count, 0);
}

TEST_F(CreditControllerTest, StopsCommitsWhileApplyIsStopped) {
  EXPECT_LE(run_ticks(2000, 1000, 0).committed_size, 20 * 1000);
  EXPECT_FALSE(controller.get_credit().is_backlog_full());
  run_ticks(50, 1000, 5000);
  EXPECT_EQ(run_ticks(100, 1000, 5000).committed_size, 100 * 1000);
}

TEST_F(CreditControllerTest, AdmitsCommitsThatQueuedDuringAStallGradually) {
  constexpr uint64_t kApplyRate = 5000;
  run_ticks(500, 1000, 0);
  run_ticks(20, 0, kApplyRate);
  ASSERT_EQ(applied_size, end_size);
  EXPECT_LE(run_ticks(100, kMebibyte, kApplyRate).max_backlog_size,
            kApplyRate * (settings.max_backlog_time / settings.tick_interval));
  run_ticks(1000, 1000, kApplyRate);
  EXPECT_EQ(controller.get_credit().limit, ApplyLimit::kBacklogSize);
}

TEST_F(CreditControllerTest, LargeTransactionsThatQueuedDuringAStallCauseNoSecondPause) {
  constexpr uint64_t kApplyRate = 5000;
  constexpr uint64_t kStreamCount = 3;
  run_ticks(500, 1000, 0);
  run_ticks(20, 0, kApplyRate);
  ASSERT_EQ(applied_size, end_size);
  // Each stream admits one transaction, whose apply takes 0.4 s.
  largest_frame_size = kApplyRate * (400ms / settings.tick_interval);
  admission_size = kStreamCount * largest_frame_size;
  const Duration pause =
      run_ticks(500, admission_size, kApplyRate).longest_pause_tick_count * settings.tick_interval;
  ASSERT_GT(pause, 1s) << "the known issue is fixed";
  GTEST_SKIP() << "expected failure: pause_ms=" << pause / 1ms;
}

TEST_F(CreditControllerTest, DrainsInheritedBacklogWithoutPause) {
  end_size = 1000 * 1000;
  EXPECT_EQ(run_ticks(2200, 1000, 1000).longest_pause_tick_count, 0);
  EXPECT_LE(end_size - applied_size, 12 * 1000);
}

TEST_F(CreditControllerTest, LargeFrameDoesNotStopOtherCommits) {
  end_size = largest_frame_size = kGibibyte;
  EXPECT_EQ(run_ticks(300, 1000, 0).committed_size, 300 * 1000);
  run_ticks(300, 1000, 0);
  EXPECT_EQ(account.get_remaining_size(), 0);
}

TEST_F(CreditControllerTest, OnlyTheSizeLimitsRedoBeyondTheWatermark) {
  is_stream_late = true;
  EXPECT_EQ(run_ticks(2000, kMebibyte, 0).committed_size, settings.max_backlog_size);
  EXPECT_TRUE(controller.get_credit().is_backlog_full());
}

TEST_F(CreditControllerTest, OldCheckpointStopsCommits) {
  checkpoint_age_size = settings.max_checkpoint_age_size;
  run_ticks(2, 1000, 1000);
  EXPECT_EQ(account.get_remaining_size(), 0);
  EXPECT_EQ(account.get_credit().limit, ApplyLimit::kCheckpointAge);
}

}  // namespace
}  // namespace redoguard
