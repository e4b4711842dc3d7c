#pragma once

#include <sched.h>

#include "common/base/time.h"

namespace redoguard {

// Waits for one thread's events. Waking a sleeping core costs tens of microseconds on both sides, and a
// commit crosses dozens of threads. So an enabled poller polls instead of sleeping while its events arrive
// densely or its thread takes part in commits.
class BusyPoller {
 public:
  static constexpr Duration kCommitPollTime = 8ms;  // Longer than a commit over a 2 ms link.

  explicit BusyPoller(bool is_enabled = false) : is_enabled_(is_enabled) {}

  // Makes the calling thread's poller poll for kCommitPollTime. The events of a single client are as sparse
  // as the timers and heartbeats of an idle cluster, so only the caller can distinguish them.
  static void record_commit_activity() { commit_poll_deadline_ = Clock::now() + kCommitPollTime; }

  // `poll` does not block and returns whether there was an event. `block` returns after an event.
  void wait_for_event(auto poll, auto block) {
    if (!is_enabled_) return block();
    const Clock::time_point start_time = Clock::now();
    update_mode(start_time);
    const auto deadline = std::max(commit_poll_deadline_, start_time + (is_polling_ ? kMaxPollTime : 0ms));
    for (Clock::time_point now = start_time; now < deadline; now = Clock::now()) {
      if (poll()) return;
      sched_yield();
    }
    block();
    const Duration wait_time = Clock::now() - start_time;
    if (wait_time > kMaxPollTime) long_wait_time_ += wait_time;
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr Duration kMaxPollTime = 1ms;
  static constexpr Duration kWindowTime = 20ms;

  // Polls if waits that polling would not have bridged took under a third of the last window.
  void update_mode(Clock::time_point now) {
    const Duration elapsed_time = now - window_start_time_;
    if (elapsed_time < kWindowTime) return;
    is_polling_ = long_wait_time_ < elapsed_time / 3;
    window_start_time_ = now;
    long_wait_time_ = {};
  }

  static inline thread_local Clock::time_point commit_poll_deadline_;
  bool is_enabled_;
  bool is_polling_ = false;
  Clock::time_point window_start_time_ = Clock::now();
  Duration long_wait_time_{};
};

}  // namespace redoguard
