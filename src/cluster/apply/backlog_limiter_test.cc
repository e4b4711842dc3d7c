#include "cluster/apply/backlog_limiter.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

// A primary and an applier with fixed rates in bytes per tick. An SCN is an offset.
class BacklogLimiterTest : public testing::Test {
 protected:
  struct Outcome {
    uint64_t committed_size = 0;
    uint64_t max_backlog_size = 0;
    int longest_pause_tick_count = 0;
  };

  Outcome run_ticks(int tick_count, uint64_t commit_rate, uint64_t apply_rate) {
    Outcome outcome;
    for (int tick = 0, pause_tick_count = 0; tick < tick_count; ++tick) {
      applied_offset = std::min(applied_offset + apply_rate, end_offset);
      // The primary learns of a decision one tick late.
      const bool is_paused = std::exchange(was_pause_requested, limiter.should_pause_commits());
      pause_tick_count = is_paused ? pause_tick_count + 1 : 0;
      outcome.committed_size += is_paused ? 0 : commit_rate;
      end_offset += is_paused ? 0 : commit_rate;
      time += settings.tick_interval;
      limiter.add_sample({time, {end_offset}, {applied_offset}, applied_offset, end_offset - applied_offset});
      outcome.max_backlog_size = std::max(outcome.max_backlog_size, end_offset - applied_offset);
      outcome.longest_pause_tick_count = std::max(outcome.longest_pause_tick_count, pause_tick_count);
    }
    return outcome;
  }

  const ApplierSettings settings{};
  BacklogLimiter limiter{settings};
  TimePoint time;
  uint64_t end_offset = 0;
  uint64_t applied_offset = 0;
  bool was_pause_requested = false;
};

TEST_F(BacklogLimiterTest, IgnoresShortStalls) {
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(run_ticks(100, 1000, 5000).longest_pause_tick_count, 0);
    EXPECT_EQ(run_ticks(10, 1000, 0).longest_pause_tick_count, 0);
  }
}

TEST_F(BacklogLimiterTest, HoldsOverloadNearTheLowerLimitAndKeepsApplyBusy) {
  EXPECT_LE(run_ticks(300, 2000, 1000).max_backlog_size, 50 * 1000);
  const Outcome outcome = run_ticks(1000, 2000, 1000);
  EXPECT_LE(outcome.max_backlog_size, 12 * 1000);
  EXPECT_GE(outcome.committed_size, 950 * 1000);
  EXPECT_LE(outcome.longest_pause_tick_count, 15);
}

TEST_F(BacklogLimiterTest, StopsCommitsWhileApplyIsStopped) {
  EXPECT_LE(run_ticks(2000, 1000, 0).committed_size, 20 * 1000);
  run_ticks(50, 1000, 5000);
  EXPECT_EQ(run_ticks(100, 1000, 5000).longest_pause_tick_count, 0);
}

TEST_F(BacklogLimiterTest, DrainsInheritedBacklogWithoutLongPause) {
  end_offset = 1000 * 1000;
  EXPECT_LE(run_ticks(2200, 1000, 1000).longest_pause_tick_count, 10);
  EXPECT_LE(end_offset - applied_offset, 12 * 1000);
}

}  // namespace
}  // namespace redoguard
