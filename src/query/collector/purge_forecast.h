#pragma once

#include "common/base/time.h"
#include "query/collector/relocation_plan.h"

namespace redoguard {

// Learns which tables lose their values in the order of their arrival, as in a rolling purge. Their segments
// become empty without a relocation.
class PurgeForecast {
 public:
  // Values that live longer are worth one copy.
  static constexpr Duration kMaxLifetime = 1h;

  // `window` has the counters from `start` on. The ascending `relocated_ranges` were not emptied by clients.
  void record_usage(const UsageWindow& window, const ValuePosition& start,
                    std::span<const StreamRange> relocated_ranges, TimePoint now);
  // Removes the segments of whose live bytes a purge should soon free the most. Removes none if their unused
  // bytes exceed `max_unused_size`.
  [[nodiscard]] std::vector<SegmentUsage> remove_expiring_segments(std::vector<SegmentUsage> segments,
                                                                   uint64_t max_unused_size,
                                                                   TimePoint now) const;

 private:
  struct Granule {
    TimePoint first_time;  // Of the first record_usage that had it.
    int64_t live_size = 0;
  };
  struct Purge {
    Duration lifetime{};  // The highest age at which a granule became empty.
    TimePoint last_time;
    int observation_count = 0;  // Calls of record_usage that found an emptied granule.
  };

  [[nodiscard]] bool is_expiring(const UsageKey& key, const Granule& granule, TimePoint now) const;

  absl::btree_map<UsageKey, Granule> granules_;
  absl::btree_map<uint64_t, Purge> purges_;  // By tree stamp.
};

}  // namespace redoguard
