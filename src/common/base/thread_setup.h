#pragma once

// Thread names and CPU affinity.

#include <map>
#include <string>
#include <vector>

#include "common/base/busy_poller.h"
#include "common/base/result.h"

namespace redoguard {

inline constexpr uint32_t kMaxCoreNumber = CPU_SETSIZE - 1;

// The core of each thread that has its own, by thread name.
using DedicatedCores = std::map<std::string, uint32_t>;

// The cores on which the calling thread may run, ascending.
[[nodiscard]] std::vector<uint32_t> list_allowed_cores();
// Applies to the calling thread, and to the threads and processes that it starts afterwards.
[[nodiscard]] Result<> set_allowed_cores(const std::vector<uint32_t>& cores);

// Keeps all other threads of the process off `cores`. Call it once, before the process starts any thread.
[[nodiscard]] Result<> dedicate_cores(const DedicatedCores& cores);
// Names the calling thread and moves it to its dedicated core. The poller is enabled if it has one.
BusyPoller set_up_thread(const std::string& name);
// Moves the calling thread to the cores of the main thread. For one that a thread with its own core started.
void leave_dedicated_core();

}  // namespace redoguard
