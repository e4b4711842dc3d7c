#pragma once

#include <algorithm>

#include "common/protocol/cluster.h"
#include "common/redo/segment_checker.h"

namespace redoguard {

// If a disk has lost a truncation and the following writes, it has valid frames of the dropped history.
[[nodiscard]] inline bool is_kept_by_cuts(const IntactFrames& frames, const std::vector<EpochCut>& cuts) {
  return std::ranges::none_of(cuts, [&](const EpochCut& cut) {
    return frames.epoch <= cut.epoch && frames.range.stream < cut.ends.size() &&
           frames.range.end > cut.ends[frames.range.stream].offset;
  });
}

}  // namespace redoguard
