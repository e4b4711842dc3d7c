#include "query/collector/purge_forecast.h"

namespace redoguard {
namespace {

// One large DELETE is no rolling purge.
constexpr int kMinObservationCount = 3;
// A purge that runs in bursts removes values of up to twice its retention.
constexpr int kLifetimeMargin = 2;

}  // namespace

void PurgeForecast::record_usage(const UsageWindow& window, const ValuePosition& start,
                                 std::span<const StreamRange> relocated_ranges, TimePoint now) {
  absl::erase_if(purges_, [&](const auto& entry) {
    return now - entry.second.last_time > kLifetimeMargin * entry.second.lifetime;
  });
  for (auto entry = granules_.lower_bound({start});
       entry != granules_.end() && entry->first.granule_start < window.end;) {
    const auto [key, granule] = *entry;
    if (window.usage.contains(key)) {
      ++entry;
      continue;
    }
    entry = granules_.erase(entry);
    if (find_overlapping_range(relocated_ranges, get_granule(key.granule_start)) != nullptr) continue;
    Purge& purge = purges_[key.tree_stamp];
    purge.lifetime = std::max(purge.lifetime, now - granule.first_time);
    if (std::exchange(purge.last_time, now) != now) ++purge.observation_count;
  }
  for (const auto& [key, size] : window.usage)
    granules_.try_emplace(key, Granule{now}).first->second.live_size = size;
}

bool PurgeForecast::is_expiring(const UsageKey& key, const Granule& granule, TimePoint now) const {
  const auto entry = purges_.find(key.tree_stamp);
  if (entry == purges_.end()) return false;
  const Purge& purge = entry->second;
  return purge.observation_count >= kMinObservationCount && purge.lifetime <= kMaxLifetime &&
         now - granule.first_time < kLifetimeMargin * purge.lifetime;
}

std::vector<SegmentUsage> PurgeForecast::remove_expiring_segments(std::vector<SegmentUsage> segments,
                                                                  uint64_t max_unused_size,
                                                                  TimePoint now) const {
  if (purges_.empty()) return segments;
  std::vector<SegmentUsage> remaining_segments;
  uint64_t unused_size = 0;
  for (const SegmentUsage& segment : segments) {
    const auto& [stream, start, end] = segment.range;
    uint64_t expiring_size = 0;
    for (auto entry = granules_.lower_bound({{stream, start}});
         entry != granules_.end() && entry->first.granule_start < ValuePosition{stream, end}; ++entry) {
      if (is_expiring(entry->first, entry->second, now)) expiring_size += entry->second.live_size;
    }
    if (2 * expiring_size > segment.live_size) {
      unused_size += segment.stored_size - std::min(segment.stored_size, segment.live_size);
    } else {
      remaining_segments.push_back(segment);
    }
  }
  return unused_size <= max_unused_size ? remaining_segments : segments;
}

}  // namespace redoguard
