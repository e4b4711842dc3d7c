#pragma once

#include <chrono>
#include <csignal>
#include <initializer_list>
#include <optional>

namespace redoguard {

// Blocks signals for good, so that one thread can wait for them. Create it before any other thread.
class SignalWaiter {
 public:
  explicit SignalWaiter(std::initializer_list<int> signal_numbers) {
    sigemptyset(&signals_);
    for (const int signal_number : signal_numbers) sigaddset(&signals_, signal_number);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  int wait_for_signal() const {
    int signal_number = 0;
    sigwait(&signals_, &signal_number);
    return signal_number;
  }

  // `timeout` is below one second. Returns nothing if no signal has arrived by then.
  [[nodiscard]] std::optional<int> wait_for_signal(std::chrono::nanoseconds timeout) const {
    const timespec duration{0, timeout.count()};
    const int signal_number = sigtimedwait(&signals_, nullptr, &duration);
    return signal_number > 0 ? std::optional(signal_number) : std::nullopt;
  }

 private:
  sigset_t signals_{};
};

}  // namespace redoguard
