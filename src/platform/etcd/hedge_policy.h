#pragma once

#include <algorithm>

#include "common/base/time.h"

namespace redoguard {

// Delays the copies of a transaction by twice the mean latency, because they and their TLS handshakes slow an
// overloaded etcd further.
class HedgePolicy {
 public:
  void record_latency(Duration latency) {
    mean_latency_ += (std::min(latency, kMaxSample) - mean_latency_) / 4;
  }
  void record_hedge(TimePoint now) { trial_time_ = now + kTrialInterval; }

  [[nodiscard]] Duration get_extra_delay(TimePoint now) const {
    return now < trial_time_ ? 2 * mean_latency_ : get_limited_delay();
  }
  [[nodiscard]] Duration get_limited_delay() const { return std::min(2 * mean_latency_, kMaxTrialDelay); }
  [[nodiscard]] bool is_clearly_faster(Duration latency) const {
    return 2 * latency + kMinGain < mean_latency_;
  }

 private:
  // An answer after an outage counts with this latency, so that a few prompt ones restore the delay.
  static constexpr Duration kMaxSample = 500ms;
  // After this long without a copy the delay is limited, because the preferred member may be the only slow
  // one.
  static constexpr Duration kTrialInterval = 3s;
  static constexpr Duration kMaxTrialDelay = 200ms;
  static constexpr Duration kMinGain = 50ms;

  Duration mean_latency_{};  // Exponential average.
  TimePoint trial_time_;
};

}  // namespace redoguard
