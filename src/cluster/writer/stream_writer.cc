#include "cluster/writer/stream_writer.h"

#include "common/base/check.h"

namespace redoguard {

StreamWriter::StreamWriter(EventLoop& loop, const std::string& site,
                           const ClusterConfiguration& configuration, StreamIndex stream, FencingToken token,
                           const WriterSettings& settings, ScnClock& clock,
                           StreamAppender::Callbacks callbacks)
    : loop_(loop),
      settings_(settings),
      clock_(clock),
      appender_(loop, site, stream, token,
                {[this, on_open = std::move(callbacks.on_open)] {
                   clock_.advance_to(appender_.get_durable_tail().scn);
                   recent_frames_.emplace(appender_.get_durable_tail().offset);
                   on_open();
                 },
                 [this, on_durable = std::move(callbacks.on_durable)](const FrameBatch& batch) {
                   recent_frames_->add_batch(batch);
                   on_durable(batch);
                 }}) {
  header_.database_id = configuration.database_id;
  header_.epoch = configuration.epoch;
  header_.stream = stream;
}

void StreamWriter::adopt_frame(Bytes frame) {
  REDOGUARD_CHECK(frame_.empty());
  loop_.announce_bulk_work(frame.size());
  frame_ = std::move(frame);
}

Bytes& StreamWriter::reserve_record(uint64_t record_size) {
  const size_t used_size = std::max(frame_.size(), sizeof(FrameHeader));
  const size_t needed_size = round_up(used_size + record_size, kFrameAlignment);
  if (needed_size > frame_.capacity()) frame_.reserve(std::max(needed_size, expected_frame_size_));
  frame_.resize(used_size);
  return frame_;
}

TimePoint StreamWriter::seal_frame_if_due(TimePoint now, Duration heartbeat_delay, WallTime leased_time) {
  const size_t max_pending_count =
      frame_.size() >= settings_.pipelined_frame_size ? settings_.max_pending_frame_count : 1;
  if (!appender_.is_open() || appender_.get_pending_count() >= max_pending_count) return TimePoint::max();
  if (frame_.empty()) {
    if (clock_.get_scn() > appender_.get_appended_tail().scn) {
      heartbeat_time_ = std::min(heartbeat_time_, now + heartbeat_delay);
    }
    if (now < heartbeat_time_) return heartbeat_time_;
    expected_frame_size_ = kFrameAlignment;
  }
  header_.last_scn = clock_.get_scn();
  header_.time = leased_time != WallTime{} ? leased_time : appender_.get_appended_tail().time;
  loop_.announce_bulk_work(frame_.size());
  const StreamPosition end = seal_frame(reserve_record(0), header_, appender_.get_appended_tail());
  // Slightly more than the last frame, so that most frames are neither copied while growing nor mostly
  // unused.
  expected_frame_size_ = std::min<size_t>(frame_.size() + frame_.size() / 2, kMebibyte);
  appender_.append_frames(SharedBytes(std::exchange(frame_, {})), end);
  heartbeat_time_ = now + settings_.heartbeat_interval;
  return heartbeat_time_;
}

}  // namespace redoguard
