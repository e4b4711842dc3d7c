#pragma once

#include <algorithm>
#include <optional>

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace redoguard {

// Limits the redo that a standby lacks to what its link and its disk handle in kTargetTime. A transaction
// that waits before it has written redo can still be refused; one that waits afterwards cannot.
class BacklogLimit {
 public:
  static constexpr Duration kTargetTime = 400ms;  // In addition to two round trips.
  static constexpr uint64_t kMinSize = 256 * kKibibyte;
  static constexpr uint64_t kMaxSize = 16 * kMebibyte;

  // The standby has stored `stored_size` bytes since the last call, and lacks `backlog_size`. Call it
  // periodically.
  void update_limit(TimePoint now, uint64_t stored_size, uint64_t backlog_size, Duration round_trip) {
    const Duration target = kTargetTime + 2 * std::min(round_trip, kTargetTime);
    if (sample_) sample_->stored_size += stored_size;
    if (sample_ && (sample_->stored_size >= sample_->backlog_size || backlog_size == 0)) {
      const Duration elapsed =
          std::max<Duration>(now - sample_->start_time, std::max<Duration>(round_trip, 1ms));
      const auto estimate =
          static_cast<uint64_t>(static_cast<double>(sample_->stored_size) * target / elapsed);
      size_ = std::clamp(elapsed > target ? estimate : std::max(size_, estimate), kMinSize, kMaxSize);
      sample_.reset();
    }
    if (!sample_ && backlog_size > 0) sample_ = Sample{now, backlog_size};
    is_overdue_ = sample_ && now - sample_->start_time > 2 * target;
  }

  [[nodiscard]] uint64_t get_size() const { return is_overdue_ ? 0 : size_; }

 private:
  // Measures how long the standby needs for the backlog of `start_time`.
  struct Sample {
    TimePoint start_time;
    uint64_t backlog_size = 0;
    uint64_t stored_size = 0;
  };

  uint64_t size_ = kMebibyte;
  std::optional<Sample> sample_;
  bool is_overdue_ = false;
};

}  // namespace redoguard
