#pragma once

#include "commands/backup/backup_directory.h"

namespace redoguard::backup {

struct TimeSearchResult {
  Scn scn;
  // Otherwise no frame is near the time, which then lies in an outage or in an uncorrected clock step.
  bool has_nearby_frames = false;
};

// An SCN of `series` that includes the commits up to `time` and no later one. Reads all redo of the
// series. Empty if the series cannot be restored to such an SCN. Throws BackupError, with the candidate
// SCNs, if a clock step or a conflict of clocks leaves it open whether a commit precedes `time`.
[[nodiscard]] std::optional<TimeSearchResult> find_scn_at_time(const BackupDirectory& directory,
                                                               const Series& series, WallTime time);

}  // namespace redoguard::backup
