#pragma once

#include <algorithm>

#include "common/protocol/cluster.h"
#include "common/redo/segment_checker.h"

namespace redoguard {

// If a disk has lost a truncation and the following writes, it has valid frames of the dropped history.
[[nodiscard]] inline bool is_kept_by_cuts(const IntactFrames& frames, const std::vector<EpochCut>& cuts) {
  // Each cut clamps the earlier ones, so the first of the frames' epoch or a later one has the lowest ends.
  const auto cut = std::ranges::lower_bound(cuts, frames.epoch, {}, &EpochCut::epoch);
  return cut == cuts.end() || frames.range.stream >= cut->ends.size() ||
         frames.range.end <= cut->ends[frames.range.stream].offset;
}

}  // namespace redoguard
