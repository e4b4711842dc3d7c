#pragma once

#include "common/runtime/runtime.h"

namespace redoguard {

// Sends a cumulative notification. Each one wakes its receivers, so those that nobody waits for are combined.
class PacedTimer {
 public:
  PacedTimer(EventLoop& loop, Duration interval, std::function<void()> callback)
      : loop_(loop), interval_(interval), timer_(loop.create_timer([this, callback = std::move(callback)] {
          next_time_ = loop_.get_time() + interval_;
          callback();
        })) {}

  // The callback runs in this iteration if `is_urgent`, and otherwise once its last run is `interval` ago.
  void schedule_callback(bool is_urgent) {
    if (is_urgent) return timer_->start_after(Duration::zero());
    if (!timer_->is_scheduled())
      timer_->start_after(std::max(next_time_ - loop_.get_time(), Duration::zero()));
  }

 private:
  EventLoop& loop_;
  const Duration interval_;
  TimePoint next_time_;
  const std::unique_ptr<Timer> timer_;
};

}  // namespace redoguard
