#pragma once

// Zstandard frames of single values. Thread-safe.

#include <optional>

#include "common/base/bytes.h"

namespace redoguard::sql {

// A shorter value rarely repays the frame header and the entropy tables.
inline constexpr size_t kMinCompressedValueSize = 512;

[[nodiscard]] size_t get_max_frame_size(size_t value_size);
// Returns a frame in `buffer`, which has get_max_frame_size bytes, if that saves a sixteenth of `bytes`.
[[nodiscard]] std::optional<ByteSpan> compress_value(ByteSpan bytes, char* buffer);
// Throws XX001 unless `frame` fills `output` exactly.
void decompress_value(ByteSpan frame, std::span<char> output);
// Above kMaxValueSize for a malformed frame.
[[nodiscard]] uint64_t get_decompressed_size(ByteSpan frame);

}  // namespace redoguard::sql
