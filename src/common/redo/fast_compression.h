#pragma once

// Zstandard at a level that is fast enough for event loops. Both functions are thread-safe.

#include <optional>

#include "common/base/bytes.h"

namespace redoguard {

// Returns one Zstandard frame, or nothing if that would exceed `max_size`.
[[nodiscard]] std::optional<Bytes> compress_bytes(ByteSpan bytes, size_t max_size);
// Returns nothing if `compressed` is malformed or its content exceeds `max_size`.
[[nodiscard]] std::optional<Bytes> decompress_bytes(ByteSpan compressed, size_t max_size);

}  // namespace redoguard
