#pragma once

#include "common/runtime/task.h"

namespace redoguard::storage {

// Follows a step that began at `start_time`, so that deallocation takes at most a fifth of the time. It
// blocks the writes to its file, and may occupy the device with discards.
inline Task<> pause_deallocation(EventLoop& loop, TimePoint start_time) {
  constexpr int kPauseFactor = 4;
  constexpr Duration kMaxPause = 100ms;
  const TimePoint now = loop.get_time();
  return sleep_until(loop, now + std::min((now - start_time) * kPauseFactor, kMaxPause));
}

}  // namespace redoguard::storage
