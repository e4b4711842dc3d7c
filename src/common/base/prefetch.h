#pragma once

#include "common/base/bytes.h"

namespace redoguard {

// Starts to load the cache lines of `bytes`, so that their misses overlap. It does not read them.
inline void prefetch_bytes(ByteSpan bytes) {
  constexpr size_t kCacheLineSize = 64;
#pragma GCC unroll 8
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize) {
    __builtin_prefetch(bytes.data() + offset);
  }
}

}  // namespace redoguard
