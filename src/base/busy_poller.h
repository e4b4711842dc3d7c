#pragma once

#include <sched.h>
#include <sys/epoll.h>

#include <span>

#include "base/time.h"

namespace redoguard {

// Waits for one thread's events. Waking a sleeping core costs tens of microseconds on both sides, and a
// commit crosses dozens of threads. So while events arrive densely, an enabled poller polls instead of
// sleeping.
class BusyPoller {
 public:
  explicit BusyPoller(bool is_enabled = false) : is_enabled_(is_enabled) {}

  // `poll` does not block and returns whether there was an event. `block` returns after an event.
  void wait_for_event(auto poll, auto block) {
    if (!is_enabled_) return block();
    const Clock::time_point start_time = Clock::now();
    update_mode(start_time);
    while (is_polling_) {
      if (poll()) return;
      sched_yield();
      if (Clock::now() - start_time > kMaxPollTime) break;
    }
    block();
    const Duration wait_time = Clock::now() - start_time;
    if (wait_time > kMaxPollTime) long_wait_time_ += wait_time;
  }

  // Like epoll_wait, but it can exceed a positive `timeout_ms` by 1 ms.
  int wait_for_epoll(int descriptor, std::span<epoll_event> events, int timeout_ms) {
    int event_count = 0;
    const auto wait = [&](int timeout) {
      event_count = epoll_wait(descriptor, events.data(), static_cast<int>(events.size()), timeout);
    };
    const auto poll = [&] {
      wait(0);
      return event_count != 0 || timeout_ms == 0;
    };
    wait_for_event(poll, [&] { wait(timeout_ms); });
    return event_count;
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

  bool is_enabled_;
  bool is_polling_ = false;
  Clock::time_point window_start_time_ = Clock::now();
  Duration long_wait_time_{};
};

}  // namespace redoguard
