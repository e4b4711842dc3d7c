#pragma once

#include "cluster/storage/redo/segment_map.h"

namespace redoguard::storage {

// Bytes of a stream with a known checksum, and the memory that receives them.
struct VerifiedRead {
  ValueReference reference;
  char* destination = nullptr;

  [[nodiscard]] StreamRange get_range() const {
    const auto [stream, offset] = reference.position;
    return {stream, offset, {offset.value + reference.size}};
  }
};

// The smallest range of whole blocks that contains `range`.
[[nodiscard]] inline StreamRange align_range(const StreamRange& range) {
  return {range.stream,
          {range.start.value / kDiskBlockSize * kDiskBlockSize},
          {round_up(range.end.value, kDiskBlockSize)}};
}

struct BlockSource {
  // Starts to read whole blocks that cross no multiple of `unit_size`. The result is empty if they are
  // absent.
  std::function<Future<SharedBytes>(const StreamRange&)> read_blocks;
  uint64_t unit_size = kMebibyte;
};

// The durable bytes of the site's own segments, for the loop of `disk`.
[[nodiscard]] BlockSource make_local_source(DiskClient& disk, const SegmentMap& map);

// Runs `reads` in parallel, with nearby ones as one request, and returns those that are absent or have
// another checksum. A segment may be deleted and its slot reused meanwhile, which the checksum shows.
Task<std::vector<VerifiedRead>> execute_reads(BlockSource source, std::vector<VerifiedRead> reads);

}  // namespace redoguard::storage
