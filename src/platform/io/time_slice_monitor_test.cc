#include "platform/io/time_slice_monitor.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

constexpr TimePoint kFirstSliceSampleTime(100s);

TEST(TimeSlicePolicyTest, UsesShortSlicesOnlyAfterAPeriodWithoutStarvation) {
  TimeSlicePolicy policy;
  EXPECT_FALSE(policy.record_sample(kFirstSliceSampleTime, {{1, {0s, 50s}}}));
  EXPECT_FALSE(policy.record_sample(kFirstSliceSampleTime + 1s, {{1, {700ms, 50s + 200ms}}}));
  // The totals of a new thread are not the times of one interval.
  EXPECT_TRUE(policy.record_sample(kFirstSliceSampleTime + 2s, {{1, {1400ms, 50s + 400ms}}, {2, {0s, 9s}}}));
}

TEST(TimeSlicePolicyTest, UsesShortSlicesOnlyWhileTheThreadsAreBusy) {
  TimeSlicePolicy policy;
  EXPECT_FALSE(policy.record_sample(kFirstSliceSampleTime, {{1, {}}, {2, {}}}));
  EXPECT_FALSE(policy.record_sample(kFirstSliceSampleTime + 5s, {{1, {}}, {2, {}}}));
  EXPECT_TRUE(policy.record_sample(kFirstSliceSampleTime + 6s, {{1, {400ms}}, {2, {400ms}}}));
  EXPECT_FALSE(policy.record_sample(kFirstSliceSampleTime + 7s, {{1, {600ms}}, {2, {600ms}}}));
}

TEST(TimeSlicePolicyTest, OneStarvedThreadRestoresTheDefaultUntilItHasRecovered) {
  TimeSlicePolicy policy;
  EXPECT_FALSE(policy.record_sample(kFirstSliceSampleTime, {{1, {}}, {2, {}}}));
  EXPECT_TRUE(policy.record_sample(kFirstSliceSampleTime + 2s, {{1, {2s}}, {2, {}}}));
  EXPECT_FALSE(policy.record_sample(kFirstSliceSampleTime + 3s, {{1, {3s}}, {2, {0s, 400ms}}}));
  EXPECT_FALSE(policy.record_sample(kFirstSliceSampleTime + 4s, {{1, {4s}}, {2, {0s, 400ms}}}));
  EXPECT_TRUE(policy.record_sample(kFirstSliceSampleTime + 5s, {{1, {5s}}, {2, {0s, 400ms}}}));
}

}  // namespace
}  // namespace redoguard
