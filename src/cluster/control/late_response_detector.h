#pragma once

#include "common/protocol/failure_timing.h"

namespace redoguard {

// Detects a storage service whose responses all take so long that each membership lease has expired on
// arrival.
class LateResponseDetector {
 public:
  struct RequestStart {
    TimePoint time;
    uint64_t tick_count = 0;
  };

  explicit LateResponseDetector(Duration timeout) : timeout_(timeout) {}

  // Called once per renewal interval.
  void count_tick() { ++tick_count_; }
  [[nodiscard]] RequestStart start_request(TimePoint now) const { return {now, tick_count_}; }
  void set_lease_duration(Duration duration) { lease_duration_ = duration; }

  // Returns whether every response of the last `timeout` was late.
  [[nodiscard]] bool record_response(const RequestStart& start, TimePoint now) {
    if (now - start.time < lease_duration_ * 19 / 20 || tick_count_ - start.tick_count < kMinTickCount) {
      late_count_ = 0;
      return false;
    }
    if (late_count_++ == 0) first_late_time_ = now;
    return late_count_ >= kMinLateCount && now - first_late_time_ >= timeout_;
  }

 private:
  // With fewer ticks during a request, this process was paused or waited for a core.
  static constexpr uint64_t kMinTickCount = 3;
  static constexpr uint64_t kMinLateCount = 10;

  Duration timeout_;
  Duration lease_duration_ = failure_timing::kMembershipLeaseDuration;
  uint64_t tick_count_ = 0;
  uint64_t late_count_ = 0;
  TimePoint first_late_time_;
};

}  // namespace redoguard
