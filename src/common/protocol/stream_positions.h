#pragma once

#include <algorithm>
#include <span>

#include "common/protocol/cluster.h"

// Each `positions` has one element per stream, such as a site's tails or the ends of a cut, and is not empty.
namespace redoguard {

[[nodiscard]] inline Scn get_lowest_scn(std::span<const StreamPosition> positions) {
  return std::ranges::min(positions, {}, &StreamPosition::scn).scn;
}

[[nodiscard]] inline WallTime get_oldest_time(std::span<const StreamPosition> positions) {
  return std::ranges::min(positions, {}, &StreamPosition::time).time;
}

[[nodiscard]] inline WallTime get_newest_time(std::span<const StreamPosition> positions) {
  return std::ranges::max(positions, {}, &StreamPosition::time).time;
}

[[nodiscard]] inline std::vector<RedoOffset> list_offsets(std::span<const StreamPosition> positions) {
  std::vector<RedoOffset> offsets(positions.size());
  std::ranges::transform(positions, offsets.begin(), &StreamPosition::offset);
  return offsets;
}

// Whether every stream is at or beyond its offset in `targets`.
[[nodiscard]] inline bool has_reached_offsets(std::span<const StreamPosition> positions,
                                              std::span<const StreamPosition> targets) {
  return std::ranges::equal(positions, targets, std::greater_equal(), &StreamPosition::offset,
                            &StreamPosition::offset);
}

// The SCN up to which `cut` keeps every record.
[[nodiscard]] inline Scn get_kept_scn(const EpochCut& cut) { return cut.kept.get_minimum(cut.ends.size()); }

// Whether `stream` may have records after `start` that `cut` voids. A record within its own stream's kept SCN
// is void too if it depends on a record that another stream lacks.
[[nodiscard]] inline bool may_have_void_records(const EpochCut& cut, StreamIndex stream, RedoOffset start) {
  return cut.ends[stream].scn > get_kept_scn(cut) && start < cut.ends[stream].offset;
}

}  // namespace redoguard
