#include "query/tree/key_filter.h"

#include <algorithm>

#include "common/base/checksum.h"
#include "common/base/prefetch.h"

namespace redoguard {
namespace {

constexpr size_t kFilterBlockBitCount = 8 * kFilterBlockSize;
// A probe takes 9 bits of the hash, and the remaining 10 select the block.
constexpr size_t kMaxFilterProbeCount = 6;
constexpr size_t kBlockSelectorBitCount = 10;

size_t get_filter_block_offset(ByteSpan blocks, uint64_t key_hash) {
  const uint64_t selector = key_hash >> (64 - kBlockSelectorBitCount);
  return (selector * (blocks.size() / kFilterBlockSize) >> kBlockSelectorBitCount) * kFilterBlockSize;
}

}  // namespace

// A CRC is linear, so the finalizer of SplitMix64 follows it.
uint64_t hash_filter_key(ByteSpan key) {
  uint64_t hash = uint64_t{key.size()} << 32 | compute_crc32c(key);
  hash = (hash ^ (hash >> 30)) * 0xBF58476D1CE4E5B9;
  hash = (hash ^ (hash >> 27)) * 0x94D049BB133111EB;
  return hash ^ (hash >> 31);
}

void KeyFilter::prefetch_block(uint64_t key_hash) const {
  prefetch_bytes(blocks.substr(get_filter_block_offset(blocks, key_hash), kFilterBlockSize));
}

bool KeyFilter::may_contain(uint64_t key_hash) const {
  const char* block = blocks.data() + get_filter_block_offset(blocks, key_hash);
  unsigned result = 1;
  for (size_t probe = 0; probe < probe_count; ++probe, key_hash /= kFilterBlockBitCount)
    result &= static_cast<uint8_t>(block[key_hash % kFilterBlockBitCount / 8]) >> key_hash % 8;
  return result != 0;
}

KeyFilterBuilder::KeyFilterBuilder(size_t key_count, size_t bits_per_key)
    : blocks(
          std::max<size_t>((key_count * bits_per_key + kFilterBlockBitCount / 2) / kFilterBlockBitCount, 1) *
              kFilterBlockSize,
          '\0'),
      probe_count(static_cast<uint8_t>(std::min((2 * bits_per_key + 1) / 3, kMaxFilterProbeCount))) {}

void KeyFilterBuilder::add_key(uint64_t key_hash) {
  char* block = blocks.data() + get_filter_block_offset(blocks, key_hash);
  for (size_t probe = 0; probe < probe_count; ++probe, key_hash /= kFilterBlockBitCount) {
    char& byte = block[key_hash % kFilterBlockBitCount / 8];
    byte = static_cast<char>(byte | 1 << key_hash % 8);
  }
}

}  // namespace redoguard
