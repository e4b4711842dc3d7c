#pragma once

#include <deque>

#include "common/base/bytes.h"
#include "common/runtime/runtime.h"

namespace redoguard::storage {

// Gives redo priority over the reads of backups, seeds and `verify`. A disk serves requests roughly in order,
// so this limits the bytes that are in flight, by a window that shrinks when redo writes become slow.
class ReadThrottle {
 public:
  static constexpr uint64_t kMinWindowSize = kMebibyte;
  static constexpr uint64_t kMaxWindowSize = 8 * kMebibyte;

  explicit ReadThrottle(EventLoop& loop)
      : loop_(loop), timer_(loop.create_timer([this] { start_reads(); })) {}

  // Runs `start`, possibly at once, in the order of the calls. A call of finish_read must follow it.
  void submit_read(uint64_t size, std::function<void()> start);
  void finish_read(uint64_t size);
  // A redo write that began at `start_time` is durable now.
  void record_redo_write(TimePoint start_time);
  [[nodiscard]] size_t get_queued_count() const { return reads_.size(); }

 private:
  struct QueuedRead {
    uint64_t size = 0;
    std::function<void()> start;
  };

  void start_reads();

  EventLoop& loop_;
  std::unique_ptr<Timer> timer_;
  std::deque<QueuedRead> reads_;
  uint64_t in_flight_size_ = 0;
  uint64_t window_size_ = 2 * kMinWindowSize;
  Duration base_latency_{};  // The moving average of the redo writes that overlapped no read.
  TimePoint last_read_end_time_;
  TimePoint pause_end_time_;
};

}  // namespace redoguard::storage
