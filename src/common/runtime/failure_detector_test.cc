#include "common/runtime/failure_detector.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

constexpr TimePoint kStartTime{1h};

TEST(FailureDetectorTest, FailsAtTheTimeoutAndRecoversWithProgress) {
  FailureDetector detector(200ms, 100ms, kStartTime);
  detector.advance_timeout(kStartTime + 100ms);
  EXPECT_FALSE(detector.has_failed());
  detector.advance_timeout(kStartTime + 200ms);
  EXPECT_TRUE(detector.has_failed());
  detector.record_progress(kStartTime + 210ms);
  EXPECT_FALSE(detector.has_failed());
}

TEST(FailureDetectorTest, CountsOneStepOfTheObserversStall) {
  FailureDetector detector(200ms, 100ms, kStartTime);
  detector.advance_timeout(kStartTime + 10s);
  EXPECT_EQ(detector.get_silence(), 100ms);
}

TEST(FailureDetectorTest, UptimeRestartsAfterAGapOrAFailure) {
  FailureDetector detector(200ms, 100ms, kStartTime);
  detector.record_progress(kStartTime);
  detector.record_progress(kStartTime + 200ms);
  EXPECT_EQ(detector.get_uptime(kStartTime + 300ms), 300ms);
  EXPECT_EQ(detector.get_uptime(kStartTime + 401ms), 0ms);
  detector.record_progress(kStartTime + 500ms);
  EXPECT_EQ(detector.get_uptime(kStartTime + 550ms), 50ms);
  detector.record_failure();
  EXPECT_TRUE(detector.has_failed());
  EXPECT_EQ(detector.get_uptime(kStartTime + 550ms), 0ms);
}

}  // namespace
}  // namespace redoguard
