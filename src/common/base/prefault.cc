#include "common/base/prefault.h"

#include <pthread.h>

#include "common/base/bytes.h"

namespace redoguard {
namespace {

constexpr size_t kMinMemoryPageSize = 4 * kKibibyte;

// MADV_POPULATE_WRITE would hold mmap_lock nearly all the time, also while this thread waits for a core, and
// every mmap call of an event loop would wait for it. Since Linux 6.4 a page fault locks only its mapping.
// An atomic addition of 0 loses no concurrent store, although ThreadSanitizer would report it.
[[gnu::no_sanitize("thread")]] void touch_byte(volatile char& byte) {
  __atomic_fetch_add(&byte, 0, __ATOMIC_RELAXED);
}

}  // namespace

std::jthread start_prefaulting(char* start, size_t size) {
  return std::jthread([start, size](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "prefault");
    for (size_t offset = 0; offset < size && !stop.stop_requested(); offset += kMinMemoryPageSize)
      touch_byte(start[offset]);
  });
}

}  // namespace redoguard
