#include "query/collector/relocation_plan.h"

namespace redoguard {
namespace {

// Ratios of stored to live bytes at which relocation starts and stops.
constexpr double kStartRatio = 1.4;
constexpr double kTargetRatio = 1.2;
// Without a relocation the ratio is at most 1 / kMaxUtilization + kMinGainShare, which is below 1.5.
constexpr double kMaxUtilization = 0.7;
constexpr double kMinGainShare = 1.0 / 16;
// The copies must end up in denser segments than the originals, or they would be copied again and again.
constexpr double kMaxShareOfOutputUtilization = 0.8;
// The copies begin and end in a segment that they fill only partly.
constexpr double kMinGainSegmentCount = 2;

double get_utilization(const SegmentUsage& segment) {
  return static_cast<double>(segment.live_size) / static_cast<double>(segment.stored_size);
}

// Small values take more overhead than the limits assume, so another copy would be no denser than the last.
bool is_as_dense_as_copied(const SegmentUsage& segment, const std::vector<SegmentUsage>& outputs) {
  return std::ranges::any_of(outputs, [&](const SegmentUsage& output) {
    return find_overlapping_range({&output.range, 1}, segment.range) != nullptr &&
           get_utilization(segment) >= kMaxShareOfOutputUtilization * get_utilization(output);
  });
}

}  // namespace

const StreamRange* find_overlapping_range(std::span<const StreamRange> ranges, const StreamRange& range) {
  const auto next = std::ranges::partition_point(ranges, [&](const StreamRange& other) {
    return ValuePosition{other.stream, other.end} <= ValuePosition{range.stream, range.start};
  });
  return next != ranges.end() && next->stream == range.stream && next->start < range.end ? &*next : nullptr;
}

std::vector<StreamRange> list_referenced_ranges(const UsageWindow& window, const ValuePosition& start,
                                                StreamIndex stream_count) {
  std::vector<StreamRange> ranges;
  const auto append_positions = [&](ValuePosition first, const ValuePosition& end) {
    for (; first < end && first.stream < stream_count; first = {first.stream + 1, {}}) {
      if (ranges.empty() || ranges.back().stream != first.stream || ranges.back().end < first.offset)
        ranges.push_back({first.stream, first.offset, {}});
      ranges.back().end = first.stream == end.stream ? end.offset : RedoOffset{UINT64_MAX};
    }
  };
  append_positions({}, start);
  for (const auto& [key, size] : window.usage)
    append_positions(key.granule_start, {key.granule_start.stream, get_granule(key.granule_start).end});
  append_positions(window.end, kEndOfStreams);
  return ranges;
}

uint64_t get_live_size(const ValueUsage& usage, const StreamRange& range) {
  int64_t live_size = 0;
  const auto end = usage.lower_bound({{range.stream, range.end}});
  for (auto entry = usage.lower_bound({{range.stream, range.start}}); entry != end; ++entry)
    live_size += entry->second;
  return live_size;
}

std::vector<SegmentUsage> list_segment_usage(const UsageWindow& window, const ValuePosition& start,
                                             std::span<const StreamRange> segments) {
  std::vector<SegmentUsage> result;
  for (const auto& [stream, segment_start, segment_end] : segments) {
    if (ValuePosition{stream, segment_start} < start || ValuePosition{stream, segment_end} > window.end)
      continue;
    const StreamRange range{stream, get_granule({stream, segment_start}).start,
                            get_granule({stream, {segment_end.value - 1}}).end};
    if (result.empty() || result.back().range.stream != stream || result.back().range.end <= range.start)
      result.push_back({range});
    result.back().range.end = range.end;
    result.back().stored_size += segment_end.value - segment_start.value;
  }
  for (SegmentUsage& segment : result) segment.live_size = get_live_size(window.usage, segment.range);
  return result;
}

std::vector<StreamRange> select_sparse_ranges(std::vector<SegmentUsage> segments,
                                              const RelocationLimits& limits) {
  std::erase_if(segments, [](const SegmentUsage& segment) { return segment.live_size == 0; });
  double stored_size = 0;
  double live_size = 0;
  double segment_size = 0;
  for (const SegmentUsage& segment : segments) {
    stored_size += static_cast<double>(segment.stored_size);
    live_size += static_cast<double>(segment.live_size);
    segment_size = std::max(segment_size, static_cast<double>(segment.stored_size));
  }
  if (stored_size <= kStartRatio * live_size) return {};

  const double max_utilization =
      std::min(kMaxUtilization, kMaxShareOfOutputUtilization * limits.output_utilization);
  std::ranges::stable_sort(segments, {}, get_utilization);
  const double min_gain = std::max(kMinGainSegmentCount * segment_size, kMinGainShare * live_size);
  std::vector<StreamRange> ranges;
  double gain = 0;
  uint64_t relocated_size = 0;
  for (const SegmentUsage& segment : segments) {
    if (get_utilization(segment) >= max_utilization) break;
    if (gain > min_gain && stored_size - gain <= kTargetRatio * live_size) break;
    if (find_overlapping_range(limits.excluded_ranges, segment.range) != nullptr ||
        is_as_dense_as_copied(segment, limits.earlier_outputs))
      continue;
    // Beyond the limit a segment is left to a later scan, so a nearly full disk is freed step by step.
    gain += static_cast<double>(segment.stored_size - segment.live_size);
    relocated_size += segment.live_size;
    if (relocated_size <= limits.max_live_size) ranges.push_back(segment.range);
  }
  if (gain <= min_gain) return {};
  std::ranges::sort(ranges);
  return ranges;
}

}  // namespace redoguard
