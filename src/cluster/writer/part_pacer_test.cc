#include "cluster/writer/part_pacer.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

class PartPacerTest : public testing::Test {
 protected:
  // Protects all parts after `latency`, and returns how many may follow.
  size_t fill_window(Duration latency, uint64_t credit_size = 1000) {
    now_ += latency;
    const Scn protected_scn = scn_;
    while (pacer_.may_append_part({protected_scn, published_scn_, credit_size}, now_))
      pacer_.record_part({++scn_.value}, now_);
    return scn_.value - protected_scn.value;
  }

  PartPacer pacer_;
  TimePoint now_;
  Scn scn_;
  Scn published_scn_ = kMaxScn;
};

TEST_F(PartPacerTest, WindowGrowsOnALongLinkAndShrinksWhenPartsQueueUp) {
  EXPECT_EQ(fill_window(0ms), PartPacer::kMinWindowPartCount);
  for (int round = 0; round < 3; ++round) fill_window(30ms);
  EXPECT_EQ(fill_window(30ms), PartPacer::kMaxWindowPartCount);
  EXPECT_EQ(fill_window(40ms), PartPacer::kMinWindowPartCount);
}

TEST_F(PartPacerTest, LowCreditSlowsPartsDownWithoutStoppingThem) {
  fill_window(0ms);
  EXPECT_EQ(fill_window(1ms, 400), 0);
  EXPECT_EQ(fill_window(PartPacer::kMaxApplyWait, 400), 1);
}

TEST_F(PartPacerTest, UnpublishedPartsSlowFurtherOnesDown) {
  published_scn_ = {};
  fill_window(0ms);
  EXPECT_EQ(fill_window(PartPacer::kMaxApplyDelay + 1ms), 1);
  EXPECT_EQ(fill_window(1ms), 0);
  published_scn_ = scn_;
  EXPECT_GE(fill_window(1ms), PartPacer::kMinWindowPartCount);
}

}  // namespace
}  // namespace redoguard
