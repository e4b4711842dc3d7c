#pragma once

// A large column value is stored once, in a frame of the stream of the instance that received it. Rows hold
// only its reference.

#include "common/base/identifiers.h"

namespace redoguard {

// A record introduces a reference only if its SCN is at most this much above that of the value's frame. So a
// segment that is this old and unreferenced is never referenced again, and each site can delete it unaided.
inline constexpr uint64_t kReferenceHorizon = uint64_t{1} << 23;

// Identical on every site.
struct ValuePosition {
  StreamIndex stream = 0;
  RedoOffset offset;

  friend auto operator<=>(const ValuePosition&, const ValuePosition&) = default;
};

struct ValueReference {
  ValuePosition position;
  uint32_t size = 0;
  uint32_t checksum = 0;  // CRC32C of the value.

  friend auto operator<=>(const ValueReference&, const ValueReference&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ValueReference& reference) {
    return Hash::combine(std::move(hash), reference.position.stream, reference.position.offset);
  }
};

// The bytes of one stream from `start` up to but excluding `end`.
struct StreamRange {
  StreamIndex stream = 0;
  RedoOffset start;
  RedoOffset end;

  friend auto operator<=>(const StreamRange&, const StreamRange&) = default;
};

}  // namespace redoguard
