#pragma once

#include "cluster/shipping/recent_frames.h"

namespace redoguard {

// Supplies the bytes of one stream to one shipper: from memory if they are recent, otherwise from storage. It
// reads ahead, so that storage and the link work at the same time.
class StreamReader {
 public:
  // `on_read` runs when find_bytes may have a new result. It must not destroy the reader.
  StreamReader(EventLoop& loop, const std::string& site, StreamIndex stream,
               const RecentFrames& recent_frames, uint64_t read_size, std::function<void()> on_read);

  // Returns some bytes from `offset` on, or nothing until they have been read. `offset` is before the
  // shipping limit, and `frame_boundary` is at or before `offset`.
  [[nodiscard]] SharedBytes find_bytes(RedoOffset offset, RedoOffset frame_boundary);
  // The frames that are durable now are read from storage again, because a copy in memory may be corrupt.
  void invalidate_cached_frames() {
    ranges_.clear();
    invalidated_end_ = recent_frames_.get_durable_tail();
  }
  [[nodiscard]] const RecentFrames& get_recent_frames() const { return recent_frames_; }
  // Whether storage no longer has the bytes that were requested last.
  [[nodiscard]] bool is_recycled() const { return is_recycled_; }

 private:
  struct Range {
    RedoOffset offset;
    SharedBytes frames;

    [[nodiscard]] RedoOffset get_end() const { return {offset.value + frames.size()}; }
  };

  void read_frames(RedoOffset offset);
  void complete_read(RedoOffset offset, Result<FrameRange> range);

  EventLoop& loop_;
  StreamIndex stream_;
  const RecentFrames& recent_frames_;
  uint64_t read_size_;
  std::function<void()> on_read_;
  RpcClient storage_;
  std::deque<Range> ranges_;
  RedoOffset read_end_;  // Of the last successful read.
  RedoOffset invalidated_end_;
  TimePoint next_read_time_;
  int timeout_count_ = 0;
  bool is_recycled_ = false;
};

}  // namespace redoguard
