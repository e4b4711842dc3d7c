#pragma once

#include <algorithm>

#include "common/protocol/cluster.h"
#include "common/redo/segment_checker.h"

namespace redoguard {

// Each cut clamps the earlier ones, so the first of `epoch` or a later one has the lowest ends.
[[nodiscard]] inline const EpochCut* find_limiting_cut(Epoch epoch, const std::vector<EpochCut>& cuts) {
  const auto cut = std::ranges::lower_bound(cuts, epoch, {}, &EpochCut::epoch);
  return cut == cuts.end() ? nullptr : &*cut;
}

// If a disk has lost a truncation and the following writes, it has valid frames of the dropped history.
[[nodiscard]] inline bool is_kept_by_cuts(const IntactFrames& frames, const std::vector<EpochCut>& cuts) {
  const EpochCut* cut = find_limiting_cut(frames.epoch, cuts);
  return cut == nullptr || frames.range.stream >= cut->ends.size() ||
         frames.range.end <= cut->ends[frames.range.stream].offset;
}

// The offsets of the cuts do not exclude the frames of a dropped fork whose epoch has the number of a kept
// one, but the two have different SCNs; see select_start_scn. An ended epoch has no known lower bound.
class EpochScnRange {
 public:
  // No frame that will be tested has an SCN above `max_scn`, unless it is of another fork.
  EpochScnRange(const ClusterConfiguration& configuration, Scn max_scn)
      : epoch_(configuration.epoch),
        // Not get_start_scn, below which the earliest releases have written.
        min_scn_{configuration.cuts.empty() ? 0 : configuration.version / kEpochScnGap * kEpochScnGap},
        max_scn_(max_scn) {}

  [[nodiscard]] bool excludes_frame(const FrameHeader& header, const std::vector<EpochCut>& cuts) const {
    if (const EpochCut* cut = find_limiting_cut(header.epoch, cuts))
      return header.last_scn > cut->get_last_scn();
    return header.epoch == epoch_ && (header.last_scn < min_scn_ || header.last_scn > max_scn_);
  }
  // Whether it excludes a frame that begins in `bytes`, which are aligned to kFrameAlignment.
  [[nodiscard]] bool excludes_any_frame(ValuePosition position, ByteSpan bytes,
                                        const std::vector<EpochCut>& cuts) const {
    for (; !bytes.empty(); bytes.remove_prefix(kFrameAlignment), position.offset.value += kFrameAlignment) {
      const auto header = load_unaligned<FrameHeader>(bytes.data());
      if (ValuePosition{header.stream, header.offset} == position && excludes_frame(header, cuts))
        return true;
    }
    return false;
  }

 private:
  Epoch epoch_;
  Scn min_scn_;
  Scn max_scn_;
};

}  // namespace redoguard
