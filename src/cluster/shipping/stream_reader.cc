#include "cluster/shipping/stream_reader.h"

namespace redoguard {
namespace {

// The timeout doubles after each expiry, because the largest frame takes much longer.
constexpr Duration kMinReadTimeout = 1s;
constexpr int kMaxTimeoutCount = 7;
constexpr Duration kReadRetryDelay = 200ms;
constexpr uint64_t kReadAheadCount = 2;

}  // namespace

StreamReader::StreamReader(EventLoop& loop, const std::string& site, StreamIndex stream,
                           const RecentFrames& recent_frames, uint64_t read_size,
                           std::function<void()> on_read)
    : loop_(loop),
      stream_(stream),
      recent_frames_(recent_frames),
      read_size_(read_size),
      on_read_(std::move(on_read)),
      storage_(loop, {site, {}, Service::kPageStorage}) {}

SharedBytes StreamReader::find_bytes(RedoOffset offset, RedoOffset frame_boundary) {
  if (SharedBytes bytes = recent_frames_.find_frames(offset); !bytes.empty() && offset >= invalidated_end_) {
    ranges_.clear();
    is_recycled_ = false;
    return bytes;
  }
  while (!ranges_.empty() && (offset < ranges_.front().offset || offset >= ranges_.front().get_end()))
    ranges_.pop_front();
  if (ranges_.empty()) {
    read_frames(read_end_ <= offset ? std::max(read_end_, frame_boundary) : frame_boundary);
    return {};
  }
  const RedoOffset tail = recent_frames_.get_durable_tail();
  if (read_end_.value - offset.value < kReadAheadCount * read_size_ && read_end_ < tail &&
      recent_frames_.find_frames(read_end_).empty()) {
    read_frames(read_end_);
  }
  // Storage can be ahead of the tail that the writer has seen.
  return ranges_.front().frames.get_slice(offset.value - ranges_.front().offset.value,
                                          tail.value - offset.value);
}

void StreamReader::read_frames(RedoOffset offset) {
  if (loop_.get_time() < next_read_time_) return;
  next_read_time_ = TimePoint::max();
  storage_.send_request(ReadFrames{stream_, offset, read_size_},
                        kMinReadTimeout * (1 << std::min(timeout_count_, kMaxTimeoutCount)),
                        std::bind_front(&StreamReader::complete_read, this, offset));
}

void StreamReader::complete_read(RedoOffset offset, Result<FrameRange> range) {
  is_recycled_ = !range && range.error().code == ErrorCode::kNotFound;
  if (!range || range->frames.empty()) {
    if (!range && range.error().code == ErrorCode::kTimeout) ++timeout_count_;
    next_read_time_ = loop_.get_time() + kReadRetryDelay;
    return;
  }
  timeout_count_ = 0;
  next_read_time_ = {};
  ranges_.push_back({offset, std::move(range->frames)});
  read_end_ = ranges_.back().get_end();
  on_read_();
}

}  // namespace redoguard
