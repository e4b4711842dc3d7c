#pragma once

#include <deque>

#include "testing/simulated_environment/simulated_process.h"

namespace redoguard {

// Some wall clocks are off by `offset` between two simulated times.
struct ClockStep {
  Duration start_time{};
  Duration offset{};
  Duration end_time = Duration::max() / 2;
};

// Relates the readings of wall clocks to simulated time.
class ClockHistory {
 public:
  // The reference stays valid.
  ClockStep& add_step(Duration start_time, Duration offset) {
    return steps_.emplace_back(ClockStep{start_time, offset});
  }

  // The earliest simulated time at which a clock may have shown a time from `time` to `time + uncertainty`.
  [[nodiscard]] Duration find_earliest_time(WallTime time, Duration uncertainty = {}) const {
    const Duration reading = time - kWallClockStart;
    Duration earliest_time = reading;
    for (const ClockStep& step : steps_) {
      Duration min_offset = step.offset;
      Duration max_offset = step.offset;
      // Overlapping steps may apply to the same clock.
      for (const ClockStep& other : steps_) {
        if (&other != &step && other.start_time <= step.end_time && step.start_time <= other.end_time)
          (other.offset < 0s ? min_offset : max_offset) += other.offset;
      }
      // Readings are rounded down to microseconds.
      if (step.start_time + min_offset <= reading + uncertainty + 1us &&
          reading <= step.end_time + max_offset)
        earliest_time = std::min(earliest_time, std::max(step.start_time, reading - max_offset));
    }
    return earliest_time;
  }

  // Whether a clock was behind at some simulated time from `start_time` to `end_time`.
  [[nodiscard]] bool has_backward_step(Duration start_time, Duration end_time) const {
    return std::ranges::any_of(steps_, [&](const ClockStep& step) {
      return step.offset < 0s && step.start_time <= end_time && start_time <= step.end_time;
    });
  }

 private:
  std::deque<ClockStep> steps_;
};

}  // namespace redoguard
