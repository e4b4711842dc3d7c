#pragma once

#include "common/base/bytes.h"

namespace redoguard {

// Starts to load the cache line of `address`, which may be invalid. Use it instead of __builtin_prefetch: GCC
// considers a function that only calls the builtin pure, and deletes its calls in the same translation unit.
inline void prefetch_address(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

// Starts to load the cache lines of `bytes`, so that their misses overlap. It does not read them.
inline void prefetch_bytes(ByteSpan bytes) {
  constexpr size_t kCacheLineSize = 64;
#pragma GCC unroll 8
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize)
    prefetch_address(bytes.data() + offset);
}

}  // namespace redoguard
