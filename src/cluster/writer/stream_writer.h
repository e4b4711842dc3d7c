#pragma once

#include "cluster/shipping/recent_frames.h"
#include "cluster/writer/scn_clock.h"
#include "cluster/writer/settings.h"

namespace redoguard {

// Groups the records of one stream into frames and appends them to storage. A stream without records, own or
// adopted, gets heartbeats that follow the clock.
class StreamWriter {
 public:
  StreamWriter(EventLoop& loop, const std::string& site, const ClusterConfiguration& configuration,
               StreamIndex stream, FencingToken token, const WriterSettings& settings, ScnClock& clock,
               StreamAppender::Callbacks callbacks);

  // The open frame, with room for one more record of `record_size` bytes.
  [[nodiscard]] Bytes& reserve_record(uint64_t record_size);
  // Makes `frame`, which has room for the header and then records, the open frame. Requires !has_records().
  void adopt_frame(Bytes frame);
  // Returns when it needs to be called again, unless an append completes or the clock advances earlier.
  // Standbys compute their lag from a frame's time, and without the write lease another site may be
  // acknowledging commits. So the frame gets `leased_time`, or the time of its predecessor if that is 0.
  TimePoint seal_frame_if_due(TimePoint now, Duration heartbeat_delay, WallTime leased_time);

  [[nodiscard]] const StreamAppender& get_appender() const { return appender_; }
  // Requires an open appender.
  [[nodiscard]] RecentFrames& get_recent_frames() { return *recent_frames_; }
  [[nodiscard]] bool has_records() const { return !frame_.empty(); }
  [[nodiscard]] uint64_t get_unflushed_size() const { return frame_.size() + appender_.get_pending_size(); }

 private:
  EventLoop& loop_;
  const WriterSettings& settings_;
  ScnClock& clock_;
  FrameHeader header_{};
  StreamAppender appender_;
  std::optional<RecentFrames> recent_frames_;
  Bytes frame_;  // Empty, or the reserved header and at least one record.
  size_t expected_frame_size_ = kFrameAlignment;
  TimePoint heartbeat_time_;
};

}  // namespace redoguard
