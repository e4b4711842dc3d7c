#pragma once

// The decision about what expires, without I/O.

#include <functional>
#include <set>

#include "commands/backup/catalog.h"

namespace redoguard::backup {

// Identifies `catalog.series[series_index].bases[base_index]`.
struct BaseIndex {
  size_t series_index = 0;
  size_t base_index = 0;

  friend auto operator<=>(const BaseIndex&, const BaseIndex&) = default;
};

// Two independent measurements of age. Each clock is compared only with its own earlier readings.
struct ExpiryClocks {
  WallTime primary_time{};  // The newest reading of the clock that the times in the catalog come from.
  WallTime host_time{};     // The current time of this machine.
  // The modification time of a data file, or WallTime::max() if it is unknown.
  std::function<WallTime(uint64_t file_number)> get_file_time;
};

struct ExpiryPlan {
  // Per series, how many of its oldest base backups expire.
  std::vector<size_t> expired_base_counts;
  // The plan may be applied only if all of these are intact. The first is the newest base backup of the
  // current history. Empty if nothing expires.
  std::vector<BaseIndex> replacing_bases;
};

// The time of the last archived frame of the current history.
[[nodiscard]] WallTime get_last_frame_time(const Catalog& catalog);
// Selects what no restore to the last `age` needs according to both clocks. A member of `defective_bases`
// replaces nothing.
[[nodiscard]] ExpiryPlan plan_expiry(const Catalog& catalog, Duration age, const ExpiryClocks& clocks,
                                     const std::set<BaseIndex>& defective_bases = {});
// Removes the expired base backups, and the redo that no remaining one needs.
void apply_expiry_plan(Catalog& catalog, const ExpiryPlan& plan);

}  // namespace redoguard::backup
