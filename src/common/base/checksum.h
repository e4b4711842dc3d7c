#pragma once

#include "common/base/bytes.h"

namespace redoguard {

// Returns the CRC32C of the bytes that gave `preceding_checksum` followed by `bytes`.
[[nodiscard]] uint32_t compute_crc32c(ByteSpan bytes, uint32_t preceding_checksum = 0);

}  // namespace redoguard
