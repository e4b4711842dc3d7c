#pragma once

// The collector's decisions, without side effects.

#include "query/tree/value_usage.h"

namespace redoguard {

// `ranges` is ascending and disjoint.
[[nodiscard]] const StreamRange* find_overlapping_range(std::span<const StreamRange> ranges,
                                                        const StreamRange& range);

// The granules of `window` that rows reference, and everything before `start` and after the window.
[[nodiscard]] std::vector<StreamRange> list_referenced_ranges(const UsageWindow& window,
                                                              const ValuePosition& start,
                                                              StreamIndex stream_count);

// The live bytes of the granules that start within `range`.
[[nodiscard]] uint64_t get_live_size(const ValueUsage& usage, const StreamRange& range);

// The smallest range that consists of whole segments and whole granules.
struct SegmentUsage {
  StreamRange range;
  uint64_t stored_size = 0;
  uint64_t live_size = 0;
};

// For those of `segments`, which is ascending, that lie between `start` and the end of `window`.
[[nodiscard]] std::vector<SegmentUsage> list_segment_usage(const UsageWindow& window,
                                                           const ValuePosition& start,
                                                           std::span<const StreamRange> segments);

struct RelocationLimits {
  uint64_t max_live_size = UINT64_MAX;  // The copies take space before the originals are deleted.
  // The expected share of live bytes in the segments that receive the copies among other redo.
  double output_utilization = 1;
  std::vector<StreamRange> excluded_ranges;  // Ascending and disjoint.
  // The ranges that received earlier copies, as they were then, without the size of other redo. Ascending.
  std::vector<SegmentUsage> earlier_outputs;
};

// The ranges whose values should be relocated, ascending. Empty unless that frees enough to justify a scan.
[[nodiscard]] std::vector<StreamRange> select_sparse_ranges(std::vector<SegmentUsage> segments,
                                                            const RelocationLimits& limits);

}  // namespace redoguard
