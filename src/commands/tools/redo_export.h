#pragma once

// Redo as JSON Lines, one transaction per line. docs/formats.md describes the fields.

#include <filesystem>
#include <ostream>

#include "platform/io/blocking_client.h"

namespace redoguard {

struct RedoSelection {
  std::optional<StreamIndex> stream;  // Empty selects the merged order of all streams.
  Scn first_scn;
  Scn last_scn = kMaxScn;
  uint64_t max_transaction_count = std::numeric_limits<uint64_t>::max();
  bool includes_void = false;  // Also the transactions that a failover dropped.
};

// Prints the selected part of the redo that `site` retains.
[[nodiscard]] Result<> dump_redo(BlockingClient& client, const std::string& site,
                                 const RedoSelection& selection, std::ostream& output);

struct DroppedTail {
  uint64_t transaction_count = 0;
};

// Writes to `file`, atomically and durably, the transactions of the closed `site` that `cut` voids or that
// follow its ends. Writes nothing if there are none. Fails with kNotFound if some may have been recycled,
// and with kConflict if `file` has other content.
[[nodiscard]] Result<DroppedTail> export_dropped_tail(BlockingClient& client, const std::string& site,
                                                      const EpochCut& cut, const std::filesystem::path& file);

}  // namespace redoguard
