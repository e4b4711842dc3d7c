#pragma once

#include <thread>

#include "commands/backup/cluster_connection.h"

namespace redoguard::backup {

class Throttle {
 public:
  // `max_rate` is in bytes per second; 0 is no limit.
  explicit Throttle(uint64_t max_rate) : max_rate_(max_rate) {}

  // The bytes to request at once. A large burst would delay the source's writes although the mean rate is
  // low.
  [[nodiscard]] uint64_t get_batch_size() const {
    constexpr uint64_t kMaxBatchSize = 64 * kMebibyte;
    constexpr uint64_t kBatchesPerSecond = 16;
    return max_rate_ == 0 ? kMaxBatchSize
                          : std::clamp(max_rate_ / kBatchesPerSecond, kPageSize, kMaxBatchSize);
  }

  // Sleeps until the rate permits `size` more bytes.
  void wait_for_budget(uint64_t size) {
    if (max_rate_ == 0) return;
    const Duration duration = std::chrono::microseconds(size * 1'000'000 / max_rate_);
    next_time_ = std::max<TimePoint>(next_time_ + duration, Clock::now());
    std::this_thread::sleep_until(next_time_);
  }

 private:
  uint64_t max_rate_;
  TimePoint next_time_ = Clock::now();
};

}  // namespace redoguard::backup
