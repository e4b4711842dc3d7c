#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "common/fiber/scheduler.h"

namespace redoguard {

// Calls `start_operation(callback)` and blocks the current fiber until the callback has received its value.
// The callback may run on any thread, inside the call, or after this function has been left by an exception.
// `check_interrupt` runs before every wait: it throws to give up, or returns when it must run again.
template <typename T, typename StartOperation, typename CheckInterrupt>
[[nodiscard]] T await_callback(StartOperation&& start_operation, CheckInterrupt&& check_interrupt) {
  enum class Progress : uint8_t { kStarting, kWaiting, kDone };
  struct State {
    std::atomic<Progress> progress = Progress::kStarting;
    std::optional<T> value;
    std::shared_ptr<Fiber> fiber;
  };

  const auto state = std::make_shared<State>();
  start_operation([state](T value) {
    state->value.emplace(std::move(value));
    if (state->progress.exchange(Progress::kDone) == Progress::kWaiting) state->fiber->wake_fiber();
  });
  if (state->progress.load() != Progress::kDone) {
    state->fiber = Fiber::get_current().shared_from_this();
    Progress expected_progress = Progress::kStarting;
    state->progress.compare_exchange_strong(expected_progress, Progress::kWaiting);
    while (state->progress.load() != Progress::kDone) state->fiber->wait_for_wake(check_interrupt());
  }
  return std::move(*state->value);
}

}  // namespace redoguard
