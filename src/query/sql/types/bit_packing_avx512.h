#pragma once

// The inner loops of bit_packing for processors with AVX-512 VBMI. Thread-safe.

#include <array>
#include <span>

#include "common/base/bytes.h"

namespace redoguard::sql {

using ByteTable = std::array<uint8_t, 256>;

// The size of the prefix of `size` bytes that the functions below accept; 0 on other processors.
[[nodiscard]] size_t get_avx512_prefix_size(size_t size);
// Writes `bytes.size() * bit_count / 8` bytes. `codes` has the code of each byte plus 128, or 0 if it has
// none. Returns false if `bytes` contain such a byte.
[[nodiscard]] bool pack_with_avx512(ByteSpan bytes, const ByteTable& codes, size_t bit_count, char* output);
// Reads `output.size() * bit_count / 8` bytes. `bytes` has the byte of each code.
void unpack_with_avx512(const char* input, const ByteTable& bytes, size_t bit_count, std::span<char> output);

}  // namespace redoguard::sql
