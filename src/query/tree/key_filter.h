#pragma once

// A Bloom filter of keys in which all bits of one key lie in one block. The hash and the positions of the
// bits are part of the page format.

#include "common/base/bytes.h"

namespace redoguard {

inline constexpr size_t kFilterBlockSize = 64;

[[nodiscard]] uint64_t hash_filter_key(ByteSpan key);

// Borrows its blocks, of which there is at least one.
struct KeyFilter {
  ByteSpan blocks;
  uint8_t probe_count = 0;

  void prefetch_block(uint64_t key_hash) const;
  [[nodiscard]] bool may_contain(uint64_t key_hash) const;
};

struct KeyFilterBuilder {
  KeyFilterBuilder(size_t key_count, size_t bits_per_key);
  void add_key(uint64_t key_hash);

  Bytes blocks;
  uint8_t probe_count;
};

}  // namespace redoguard
