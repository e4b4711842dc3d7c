#include "cluster/control/standby_comparison.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

class StandbyComparisonTest : public testing::Test {
 protected:
  // Calls `change_links` before each sample. Returns the time until the other site is ahead, or 2 s.
  Duration measure_detection_time(const std::function<void()>& change_links) {
    comparison_.add_sample(standby_, other_, now_);
    Duration time{};
    for (; time < 2s && !comparison_.is_other_site_ahead(); time += StandbyComparison::kSampleInterval) {
      change_links();
      comparison_.add_sample(standby_, other_, now_ += StandbyComparison::kSampleInterval);
    }
    return std::min<Duration>(time, 2s);
  }

  StandbyComparison comparison_;
  StandbyLinkStatus standby_{.is_protecting = true};
  StandbyLinkStatus other_{.is_protecting = true};
  TimePoint now_{1h};
};

TEST_F(StandbyComparisonTest, DetectsSilence) {
  EXPECT_EQ(measure_detection_time([&] { standby_.silence += StandbyComparison::kSampleInterval; }), 150ms);
}

TEST_F(StandbyComparisonTest, DetectsOneStreamThatIsNotFlushed) {
  EXPECT_EQ(measure_detection_time([&] {
              standby_.durable[0] = {++other_.durable[0].value};
              ++other_.durable[1].value;
            }),
            165ms);
}

TEST_F(StandbyComparisonTest, DetectsAStandbyThatAnswersWithoutProtecting) {
  EXPECT_EQ(measure_detection_time([&] { standby_.is_protecting = false; }), 150ms);
}

TEST_F(StandbyComparisonTest, ToleratesAConstantLagBelowTheLimit) {
  other_.durable[0] = {7};
  EXPECT_EQ(measure_detection_time([&] { standby_.durable[0] = {++other_.durable[0].value - 7}; }), 2s);
}

TEST_F(StandbyComparisonTest, IgnoresAStallOfThePrimary) {
  standby_.silence = 500ms;
  comparison_.add_sample(standby_, other_, now_ += 500ms);
  EXPECT_FALSE(comparison_.is_other_site_ahead());
  standby_.silence = {};
  EXPECT_EQ(measure_detection_time([&] { other_.silence = standby_.silence += 15ms; }), 2s);
}

TEST_F(StandbyComparisonTest, NeverPrefersASiteThatCannotProtect) {
  other_.is_protecting = false;
  EXPECT_EQ(measure_detection_time([&] { standby_.silence += 15ms; }), 2s);
}

}  // namespace
}  // namespace redoguard
