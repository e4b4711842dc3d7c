#pragma once

#include <algorithm>

#include "common/base/prefetch.h"

// While a fiber waits, the other fibers of its thread evict its memory from the processor's caches. These
// functions let the misses overlap when it resumes. None of them reads the memory that it prefetches.
namespace redoguard {

inline void prefetch_memory(const void* address, size_t size) {
  if (size == 0) return;
  const char* bytes = static_cast<const char*>(address);
  prefetch_bytes({bytes, size});
  __builtin_prefetch(bytes + size - 1);
  // GCC would infer that a caller has no effect, and remove the calls to it.
  asm volatile("");
}

// Includes the reference counts, which std::make_shared stores in front of the object.
template <typename T>
void prefetch_shared_object(const T* object) {
  constexpr size_t kControlBlockSize = 16;
  if (object == nullptr) return;
  prefetch_memory(reinterpret_cast<const char*>(object) - kControlBlockSize, kControlBlockSize + sizeof(T));
}

// A reused buffer, up to its capacity or `max_size` bytes.
template <typename Container>
void prefetch_buffer(const Container& buffer, size_t max_size) {
  prefetch_memory(buffer.data(), std::min(buffer.capacity() * sizeof(*buffer.data()), max_size));
}

}  // namespace redoguard
