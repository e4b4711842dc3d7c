#pragma once

// A commit waits for the flush of its record, which follows that of its values. So storage reports a frame
// with records at once, and other frames with the next such report, or after at most
// kDurabilityReportInterval.

#include "common/base/time.h"
#include "common/redo/frame.h"

namespace redoguard {

inline constexpr Duration kDurabilityReportInterval = 700us;

// `frames` are valid.
[[nodiscard]] inline bool has_records(ByteSpan frames) {
  while (!frames.empty()) {
    if (take_frame(frames).header.records_size != 0) return true;
  }
  return false;
}

}  // namespace redoguard
