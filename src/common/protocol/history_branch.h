#pragma once

#include <cstdint>

namespace redoguard {

// Identifies the part of a database's history that begins at a promotion which may have lost acknowledged
// commits. No two such promotions get the same value, even if neither knows of the other; see
// cluster/control/branch_rules.h. The fields are part of the catalog format and of the configuration record.
struct HistoryBranch {
  static constexpr int kSlotBitCount = 4;
  static constexpr uint64_t kSlotMask = (1 << kSlotBitCount) - 1;
  // The `path` of a promotion that exceeds the number of slots or the length of a path. It is not unique.
  static constexpr uint64_t kOverflowPath = UINT64_MAX;

  uint32_t database_tag = 0;  // A restore keeps it, except in releases up to 0.7.0.
  uint32_t generation = 0;
  // The slots, from 1, of the sites that were promoted in this generation. The last one has the lowest bits.
  uint64_t path = 0;

  friend bool operator==(const HistoryBranch&, const HistoryBranch&) = default;
};

}  // namespace redoguard
