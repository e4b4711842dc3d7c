#pragma once

// Saves the effects of dropped transactions whose redo is gone. docs/formats.md describes the output.

#include <ostream>

#include "commands/changes/redo_reader.h"

namespace redoguard {

// Prints, as of `scn`, the definition of every table of `site` and the rows of each leaf that may have
// changed after `kept_scn`. `scn` is as for RecoveredPages. Returns the number of large values that were
// unreadable. After a damaged page it prints the other rows, and then fails with kCorruption.
[[nodiscard]] Result<uint64_t> export_changed_rows(BlockingClient& client, const std::string& site,
                                                   const RedoSource& source, Scn kept_scn, Scn scn,
                                                   std::ostream& output);

}  // namespace redoguard
