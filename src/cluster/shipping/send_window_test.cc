#include "cluster/shipping/send_window.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

constexpr Duration kLongRoundTrip = 150ms;

class SendWindowTest : public testing::Test {
 protected:
  // The path becomes longer, and the window measures it with one drain.
  void SetUp() override {
    window_.record_round_trip(30ms);
    for (int count = 0; count < 3; ++count) deliver_chunk(kLongRoundTrip);
    ASSERT_TRUE(is_draining());
    for (int count = 0; count < 2; ++count) deliver_chunk(kLongRoundTrip);
    ASSERT_FALSE(is_draining());
  }

  void deliver_chunk(Duration round_trip) {
    std::ignore = window_.record_send(now_, window_.get_chunk_size());
    now_ += round_trip;
    window_.record_delivery(now_, 0);
  }

  // Requires that no byte is in flight.
  [[nodiscard]] bool is_draining() const { return window_.get_chunk_size() < 16 * kKibibyte; }

  SendWindow window_;
  TimePoint now_;
};

TEST_F(SendWindowTest, LongerPathCausesOnlyOneDrain) {
  for (int count = 0; count < 4; ++count) deliver_chunk(kLongRoundTrip);
  window_.drain_if_congested();
  EXPECT_FALSE(is_draining());
}

TEST_F(SendWindowTest, QueueAfterADrainCausesAnotherDrain) {
  for (int count = 0; count < 4; ++count) deliver_chunk(2 * kLongRoundTrip);
  EXPECT_FALSE(is_draining());
  window_.drain_if_congested();
  EXPECT_TRUE(is_draining());
}

TEST_F(SendWindowTest, AcknowledgementOfAnEarlierCopyDoesNotStopTheGrowth) {
  std::ignore = window_.record_send(now_, window_.get_chunk_size());
  now_ += kLongRoundTrip - 1ms;
  window_.discard_samples(0);
  deliver_chunk(1ms);
  const uint64_t initial_size = window_.get_size();
  while (window_.get_chunk_size() != 0) std::ignore = window_.record_send(now_, window_.get_chunk_size());
  window_.record_delivery(now_ + kLongRoundTrip, 0);
  EXPECT_GE(window_.get_size(), 2 * initial_size);
}

}  // namespace
}  // namespace redoguard
