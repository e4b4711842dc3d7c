#pragma once

#include <csignal>
#include <initializer_list>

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

 private:
  sigset_t signals_{};
};

}  // namespace redoguard
