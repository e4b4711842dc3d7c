#pragma once

#include <chrono>

namespace redoguard {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// A reading of the process's monotonic clock, which keeps running while the process is paused.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Used only to report lag and history, never for ordering or leases.
using WallTime = std::chrono::sys_time<std::chrono::microseconds>;

}  // namespace redoguard
