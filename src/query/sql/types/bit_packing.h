#pragma once

// Fixed-width codes for values such as base64 or hexadecimal ciphertext, which Zstandard shrinks no further
// and at several times the cost. Thread-safe.
//
// Frame: the bits per code (1 byte), five ranges of byte values (first value and count, 1 byte each), the
// codes of whole groups of 16 bytes, and the last 2 to 17 bytes unchanged. A code is the rank of a byte in
// the ranges. Bits are in little-endian order.

#include <optional>
#include <span>

#include "common/base/bytes.h"

namespace redoguard::sql {

// Returns a frame in `buffer`, which is as large as `bytes`, unless Zstandard would probably give a smaller
// one.
[[nodiscard]] std::optional<ByteSpan> pack_bits(ByteSpan bytes, char* buffer);
// False for a Zstandard frame.
[[nodiscard]] bool is_packed_frame(ByteSpan frame);
// Returns false unless `frame` is a packed frame that fills `output` exactly.
[[nodiscard]] bool unpack_bits(ByteSpan frame, std::span<char> output);

}  // namespace redoguard::sql
