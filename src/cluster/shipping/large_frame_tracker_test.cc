#include "cluster/shipping/large_frame_tracker.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

class LargeFrameTrackerTest : public testing::Test {
 protected:
  // Stream 0 receives `size` more bytes of one frame every 100 ms.
  void receive_bytes(uint64_t size, Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      streams_[0].received_offset.value += size;
      streams_[0].write_progress_count += is_disk_writing_ ? 1 : 0;
      tracker_.process_acknowledgement(streams_, now_ += 100ms);
    }
  }
  [[nodiscard]] Duration get_idle_time(StreamIndex stream) const {
    return tracker_.get_idle_times(now_).at(stream);
  }

  LargeFrameTracker tracker_;
  std::vector<AcknowledgedStream> streams_{2};
  TimePoint now_;
  bool is_disk_writing_ = true;
};

TEST_F(LargeFrameTrackerTest, OnlyArrivingBytesOfTheSameStreamAreProgress) {
  receive_bytes(kMebibyte, 3s);
  EXPECT_EQ(get_idle_time(0), 0s);
  EXPECT_EQ(get_idle_time(1), Duration::max());
  receive_bytes(0, 1s);
  EXPECT_EQ(get_idle_time(0), 1s);
}

TEST_F(LargeFrameTrackerTest, BytesBehindAGapAreProgress) {
  for (int index = 0; index < 10; ++index) {
    streams_[0].reordered_size += 256 * kKibibyte;
    receive_bytes(0, 100ms);
  }
  EXPECT_EQ(get_idle_time(0), 0s);
}

TEST_F(LargeFrameTrackerTest, TransferThatWouldOutlastItsCommitStopsCounting) {
  receive_bytes(100 * kKibibyte, 7s);
  EXPECT_GT(get_idle_time(0), 1s);
}

TEST_F(LargeFrameTrackerTest, ConsecutiveSlowFramesShareOneTimeLimit) {
  for (int index = 0; index < 3; ++index) {
    receive_bytes(100 * kKibibyte, 3s);
    streams_[0].durable_offset = streams_[0].appended_offset = streams_[0].received_offset;
    if (index == 1) {
      EXPECT_GT(get_idle_time(0), 500ms);
      receive_bytes(0, 2s);
    } else {
      EXPECT_EQ(get_idle_time(0), 0s);
    }
  }
}

TEST_F(LargeFrameTrackerTest, FlushWithoutCompletedWritesIsNoProgress) {
  receive_bytes(20 * kMebibyte, 1s);
  streams_[0].appended_offset = streams_[0].received_offset;
  is_disk_writing_ = false;
  receive_bytes(0, 1s);
  EXPECT_EQ(get_idle_time(0), 1s);
}

TEST_F(LargeFrameTrackerTest, FlushCountsForALimitedTime) {
  receive_bytes(20 * kMebibyte, 1s);
  streams_[0].appended_offset = streams_[0].received_offset;
  receive_bytes(0, 1500ms);
  EXPECT_EQ(get_idle_time(0), 0s);
  receive_bytes(0, 2s);
  EXPECT_GT(get_idle_time(0), 1s);
}

}  // namespace
}  // namespace redoguard
