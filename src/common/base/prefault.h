#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <thread>

#include "common/base/bytes.h"

namespace redoguard {

// Backs an anonymous mapping with memory, in the background. In a virtual machine the first use of a huge
// page can take tens of milliseconds, which would otherwise delay commits. The content does not change.
[[nodiscard]] inline std::jthread start_prefaulting(char* start, size_t size) {
  return std::jthread([start, size](const std::stop_token& stop) {
    constexpr size_t kStepSize = 2 * kMebibyte;
    for (size_t offset = 0; offset < size && !stop.stop_requested(); offset += kStepSize) {
      // If the kernel refuses, the first use allocates the pages.
      madvise(start + offset, std::min(kStepSize, size - offset), MADV_POPULATE_WRITE);
    }
  });
}

}  // namespace redoguard
