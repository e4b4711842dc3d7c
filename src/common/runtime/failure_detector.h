#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "common/base/time.h"

namespace redoguard {

// Decides whether a process, loop or link has stopped making progress. It counts only the time in which the
// observer ran: otherwise an observer that was paused or starved would blame its own stall on the others.
class FailureDetector {
 public:
  // At most `max_step` of the time between two calls of advance_timeout counts as silence.
  FailureDetector(Duration timeout, Duration max_step, TimePoint now)
      : timeout_(timeout), max_step_(max_step), count_time_(now), progress_time_(now) {}

  void record_progress(TimePoint now) {
    if (!is_up(now)) uptime_start_ = now;
    count_time_ = progress_time_ = now;
    silence_ = {};
  }

  // For a failure that needs no timeout. It lasts until the next progress.
  void record_failure() {
    silence_ = std::max(silence_, timeout_);
    uptime_start_.reset();
  }

  // Call it periodically.
  void advance_timeout(TimePoint now) { advance_timeout(now, max_step_); }
  // Counts at most `step_limit`, for a subject that could run for only that long since the last call.
  void advance_timeout(TimePoint now, Duration step_limit) {
    silence_ += std::min({now - std::exchange(count_time_, now), max_step_, step_limit});
  }

  [[nodiscard]] bool has_failed() const { return silence_ >= timeout_; }
  // As of the last call of advance_timeout.
  [[nodiscard]] Duration get_silence() const { return silence_; }
  // For how long progress was seen without a gap above the timeout. A stall of the observer is such a gap
  // too, because it may hide a failure.
  [[nodiscard]] Duration get_uptime(TimePoint now) const {
    return is_up(now) ? now - *uptime_start_ : Duration::zero();
  }

 private:
  [[nodiscard]] bool is_up(TimePoint now) const { return uptime_start_ && now - progress_time_ <= timeout_; }

  Duration timeout_;
  Duration max_step_;
  Duration silence_{};
  TimePoint count_time_;
  TimePoint progress_time_;
  std::optional<TimePoint> uptime_start_;
};

}  // namespace redoguard
