#include "cluster/placement/contention_detector.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

class ContentionDetectorTest : public testing::Test {
 protected:
  // Returns whether the contention starts in this window.
  bool run_window(uint64_t wait_count) {
    detector_.record_transfer_waits(wait_count);
    return detector_.update_state(now_ += ContentionDetector::kWindowDuration);
  }

  static constexpr uint64_t kThreshold = ContentionDetector::kMinWaitCount;
  ContentionDetector detector_;
  TimePoint now_;
};

TEST_F(ContentionDetectorTest, IgnoresOccasionalTransfers) {
  for (int count = 0; count < 100; ++count) EXPECT_FALSE(run_window(kThreshold - 1));
}

TEST_F(ContentionDetectorTest, IgnoresTheTransfersOfAMostlyRoutedLoad) {
  for (const bool has_route : {true, true, false}) detector_.record_program(has_route);
  EXPECT_FALSE(run_window(kThreshold));
}

TEST_F(ContentionDetectorTest, StartsOnceAndOutlastsTheTransfers) {
  detector_.record_program(false);
  EXPECT_TRUE(run_window(kThreshold));
  for (int count = 0; count < 100; ++count) EXPECT_FALSE(run_window(kThreshold));
  const TimePoint end_time = now_ + ContentionDetector::kContentionDuration;
  for (; now_ < end_time; run_window(0)) EXPECT_TRUE(detector_.is_contended());
  EXPECT_FALSE(detector_.is_contended());
  EXPECT_TRUE(run_window(kThreshold));
}

}  // namespace
}  // namespace redoguard
