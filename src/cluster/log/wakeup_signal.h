#pragma once

#include "common/runtime/runtime.h"

namespace redoguard {

// Tells a loop that other threads have queued work for it. One notification disables the signal, so a busy
// loop costs its producers no system call.
class WakeupSignal {
 public:
  WakeupSignal(EventLoop& loop, std::function<void()> callback)
      : loop_(loop), callback_(std::move(callback)) {}

  // Thread-safe. Call it after queuing the work.
  void notify_loop() {
    if (is_enabled_.load() && is_enabled_.exchange(false)) loop_.post_task([this] { callback_(); });
  }
  // Thread-safe. For work that must not wait while notifications are disabled.
  void notify_loop_urgently() {
    if (is_urgent_call_pending_.exchange(true)) return;
    loop_.post_task([this] {
      is_urgent_call_pending_ = false;
      callback_();
    });
  }
  // The loop must read its queues after this call.
  void enable_notifications() { is_enabled_ = true; }
  // The loop must have scheduled a call of enable_notifications.
  void disable_notifications() { is_enabled_ = false; }

 private:
  EventLoop& loop_;
  std::function<void()> callback_;
  std::atomic<bool> is_enabled_ = true;
  std::atomic<bool> is_urgent_call_pending_ = false;
};

}  // namespace redoguard
