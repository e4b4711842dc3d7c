#include "cluster/storage/files/read_throttle.h"

namespace redoguard::storage {
namespace {

// A commit waits for the writes of two sites, each of which may have to wait for its predecessor.
constexpr Duration kMinToleratedDelay = 2ms;
constexpr Duration kMaxReadPause = 50ms;
constexpr uint64_t kWindowIncrementSize = 64 * kKibibyte;

}  // namespace

void ReadThrottle::submit_read(uint64_t size, std::function<void()> start) {
  reads_.push_back({size, std::move(start)});
  if (reads_.size() == 1) start_reads();
}

void ReadThrottle::finish_read(uint64_t size) {
  in_flight_size_ -= size;
  last_read_end_time_ = loop_.get_time();
  if (!reads_.empty()) timer_->start_after(Duration::zero());
}

void ReadThrottle::record_redo_write(TimePoint start_time) {
  const Duration latency = loop_.get_time() - start_time;
  if (in_flight_size_ == 0 && last_read_end_time_ <= start_time) {
    base_latency_ += (latency - base_latency_) / 8;
  } else if (latency <= base_latency_ + std::max(kMinToleratedDelay, base_latency_ / 2)) {
    window_size_ = std::min(window_size_ + kWindowIncrementSize, kMaxWindowSize);
  } else {
    // On a disk with a limited throughput, even one read at a time delays redo. Only a write that overlaps a
    // read extends the pause, so the reads never starve.
    if (window_size_ == kMinWindowSize)
      pause_end_time_ = loop_.get_time() + std::min(2 * latency, kMaxReadPause);
    window_size_ = std::max(window_size_ / 2, kMinWindowSize);
  }
}

void ReadThrottle::start_reads() {
  while (!reads_.empty() && (in_flight_size_ == 0 || in_flight_size_ + reads_.front().size <= window_size_)) {
    if (const TimePoint now = loop_.get_time(); now < pause_end_time_)
      return timer_->start_after(pause_end_time_ - now);
    const QueuedRead read = std::move(reads_.front());
    reads_.pop_front();
    in_flight_size_ += read.size;
    read.start();
  }
}

}  // namespace redoguard::storage
