#pragma once

#include <cstddef>
#include <thread>

namespace redoguard {

// Backs a writable anonymous mapping with memory, in the background. In a virtual machine the first use of a
// huge page can take tens of milliseconds, which would otherwise delay commits. The content does not change,
// so other threads may use the mapping meanwhile.
[[nodiscard]] std::jthread start_prefaulting(char* start, size_t size);

}  // namespace redoguard
