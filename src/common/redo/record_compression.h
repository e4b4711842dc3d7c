#pragma once

// The records of small transactions repeat most of their headers, so a frame may store them compressed.

#include "common/redo/frame.h"

namespace redoguard {

// A frame of this version has one zstd frame in place of its records.
inline constexpr uint32_t kCompressedFrameFormatVersion = 3;

// Compresses the records of `frame`, which is prepared for seal_frame, if that is worthwhile. Returns the
// format_version for its header.
[[nodiscard]] uint32_t compress_records(Bytes& frame);

// The records of a frame of any version. `buffer` contains `frame`, and the result may share it.
[[nodiscard]] Result<SharedBytes> extract_records(const Frame& frame, const SharedBytes& buffer);

}  // namespace redoguard
