#pragma once

#include <ostream>

#include "commands/changes/protection_boundary.h"

namespace redoguard {

struct RedoSelection {
  std::optional<StreamIndex> stream;  // Empty selects the merged order of all streams.
  Scn first_scn;
  Scn last_scn = kMaxScn;
  uint64_t max_transaction_count = std::numeric_limits<uint64_t>::max();
  bool includes_void = false;  // Also the transactions that are void or unprotected.
  std::optional<WallTime> first_time;
};

// Prints the selected part of the redo that `source` retains. Returns the SCN of the unprotected transaction
// before which it stopped, if there is one.
[[nodiscard]] Result<std::optional<Scn>> dump_redo(const RedoSource& source,
                                                   const ProtectionBoundary& boundary,
                                                   const RedoSelection& selection, std::ostream& output);

}  // namespace redoguard
