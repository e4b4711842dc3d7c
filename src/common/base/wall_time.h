#pragma once

// Comparisons of wall times, which may come from different clocks or from both sides of a clock step.

#include <algorithm>
#include <optional>

#include "common/base/time.h"

namespace redoguard {

// Wall clocks that differ by more than this count as wrong.
inline constexpr std::chrono::milliseconds kMaxClockSkew = 500ms;

// Empty if `time` is unset, or follows `now` by more than kMaxClockSkew. Otherwise positive.
[[nodiscard]] inline std::optional<Duration> get_age(WallTime time, WallTime now) {
  if (time == WallTime{} || time > now + kMaxClockSkew) return std::nullopt;
  return std::max<Duration>(now - time, 1us);
}

// The last reading of another process's wall clock, with its arrival time on the local monotonic clock.
class ReceivedTime {
 public:
  // Repeating the current `time` keeps its arrival time.
  void set_time(WallTime time, TimePoint now) {
    if (time == time_) return;
    time_ = time;
    arrival_time_ = now;
  }

  // Unset if the reading was in the future at its arrival, even after `wall_now` has passed it. The arrival
  // is dated back from `wall_now`, so a step of the local clock has no effect once it is corrected.
  // Read `now` first, because the process may pause between the two readings.
  [[nodiscard]] WallTime get_valid_time(TimePoint now, WallTime wall_now) const {
    return wall_now - time_ + kMaxClockSkew >= now - arrival_time_ ? time_ : WallTime{};
  }

 private:
  WallTime time_{};
  TimePoint arrival_time_;
};

}  // namespace redoguard
