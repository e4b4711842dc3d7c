#pragma once

#include <utility>

#include "common/base/time.h"

namespace redoguard {

// Detects that the programs without a route compete for pages with other instances. They then run on the
// coordinator, because the first plan takes 200 ms, in which a hot page allows only a few hundred commits.
class ContentionDetector {
 public:
  static constexpr Duration kWindowDuration = 20ms;
  // Per window. It counts waits instead of pages, because the rate of transfers falls on a slow machine,
  // while the queue of each page grows.
  static constexpr uint64_t kMinWaitCount = 16;
  static constexpr Duration kContentionDuration = 1s;

  void record_program(bool has_route) { ++(has_route ? window_.routed_count : window_.unrouted_count); }
  void record_transfer_waits(uint64_t wait_count) { window_.wait_count += wait_count; }

  // Call it several times per window. Returns true if the contention has just started.
  bool update_state(TimePoint now) {
    // Under mostly routed load, the transfers say nothing about the programs without a route.
    if (window_.wait_count >= kMinWaitCount && window_.routed_count <= window_.unrouted_count)
      end_time_ = now + kContentionDuration;
    if (now >= window_.end_time) window_ = {.end_time = now + kWindowDuration};
    const bool was_contended = std::exchange(is_contended_, now < end_time_);
    return is_contended_ && !was_contended;
  }

  [[nodiscard]] bool is_contended() const { return is_contended_; }

 private:
  struct Window {
    TimePoint end_time;
    uint64_t wait_count = 0;
    uint64_t routed_count = 0;
    uint64_t unrouted_count = 0;
  };

  Window window_;
  TimePoint end_time_;
  bool is_contended_ = false;
};

}  // namespace redoguard
