#pragma once

#include <sys/types.h>

#include <map>
#include <thread>

#include "common/base/time.h"

namespace redoguard {

// Totals since the start of a thread.
struct ThreadTimes {
  Duration run_time{};
  Duration wait_time{};  // In a run queue.
};

// Gives the commit path's threads of this process short time slices, with which a woken thread preempts a
// background thread instead of waiting for the end of its slice. Linux before 6.12 ignores the request.
//
// On a starved machine the additional context switches let leases expire. So the slices are short only
// while these threads get much CPU time, and none of them waits for a core for a large part of the time.
// See journal/decisions/commit-tail.md.
class TimeSlicePolicy {
 public:
  static constexpr Duration kRecoveryDuration = 2s;

  // Returns whether the slices should be short.
  [[nodiscard]] bool record_sample(TimePoint now, std::map<pid_t, ThreadTimes> thread_times);

 private:
  TimePoint sample_time_;
  TimePoint starvation_time_;
  std::map<pid_t, ThreadTimes> thread_times_;
};

// Applies a TimeSlicePolicy four times per second until the thread is destroyed.
[[nodiscard]] std::jthread start_time_slice_monitor();

}  // namespace redoguard
