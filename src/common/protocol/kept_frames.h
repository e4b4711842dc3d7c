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

// The cuts do not exclude the frames of a dropped fork whose epoch has the number of the current one, but the
// two have different SCNs; see select_start_scn.
class EpochScnRange {
 public:
  // No frame that will be tested has an SCN above `max_scn`, unless it is of another fork.
  EpochScnRange(const ClusterConfiguration& configuration, Scn max_scn)
      : epoch_(configuration.epoch),
        // Not get_start_scn, below which the earliest releases have written.
        min_scn_{configuration.cuts.empty() ? 0 : configuration.version / kEpochScnGap * kEpochScnGap},
        max_scn_(max_scn) {}

  [[nodiscard]] bool excludes_frame(const FrameHeader& header) const {
    return header.epoch == epoch_ && (header.last_scn < min_scn_ || header.last_scn > max_scn_);
  }
  // Whether it excludes a frame that begins in `bytes`, which are aligned to kFrameAlignment.
  [[nodiscard]] bool excludes_any_frame(ValuePosition position, ByteSpan bytes) const {
    for (; !bytes.empty(); bytes.remove_prefix(kFrameAlignment), position.offset.value += kFrameAlignment) {
      const auto header = load_unaligned<FrameHeader>(bytes.data());
      if (ValuePosition{header.stream, header.offset} == position && excludes_frame(header)) return true;
    }
    return false;
  }

 private:
  Epoch epoch_;
  Scn min_scn_;
  Scn max_scn_;
};

}  // namespace redoguard
