#pragma once

// Single values as Zstandard frames, or as the frames of bit_packing.h. Thread-safe.

#include <optional>

#include "common/base/bytes.h"

namespace redoguard::sql {

// A shorter value rarely repays the frame header and the entropy tables.
inline constexpr size_t kMinCompressedValueSize = 512;

[[nodiscard]] size_t get_max_frame_size(size_t value_size);
// Returns a frame in `buffer`, which has get_max_frame_size bytes, if that saves a sixteenth of `bytes`.
[[nodiscard]] std::optional<ByteSpan> compress_value(ByteSpan bytes, char* buffer);
// Returns a Zstandard frame in such a `buffer`, whatever it saves.
[[nodiscard]] std::optional<ByteSpan> compress_with_zstandard(ByteSpan bytes, char* buffer);
// Returns the size of the value, or an error code of Zstandard, which exceeds that of `output`.
[[nodiscard]] size_t decompress_frame(ByteSpan frame, std::span<char> output);
// Throws XX001 unless `frame` fills `output` exactly.
void decompress_value(ByteSpan frame, std::span<char> output);
// Of a Zstandard frame. Above kMaxValueSize for a malformed one.
[[nodiscard]] uint64_t get_decompressed_size(ByteSpan frame);

}  // namespace redoguard::sql
