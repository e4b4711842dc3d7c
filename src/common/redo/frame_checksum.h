#pragma once

#include "common/base/checksum.h"
#include "common/redo/frame.h"

namespace redoguard {

// The value of FrameHeader::checksum for `frame`, which begins with `header`.
[[nodiscard]] inline uint32_t compute_frame_checksum(ByteSpan frame, const FrameHeader& header) {
  return compute_crc32c(
      frame.substr(0, header.get_frame_size(FrameLayout::kWithoutValues)).substr(sizeof(header.checksum)));
}

}  // namespace redoguard
