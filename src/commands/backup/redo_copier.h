#pragma once

#include "commands/backup/backup_directory.h"
#include "commands/backup/throttle.h"

namespace redoguard::backup {

// Adds the valid `frames`, which continue `stream` of the last series up to `end`.
void append_frames(BackupDirectory& directory, StreamIndex stream, ByteSpan frames,
                   const StreamPosition& end);

// Extends the redo of the open series.
class RedoCopier {
 public:
  RedoCopier(ClusterConnection& cluster, BackupDirectory& directory, Throttle& throttle)
      : cluster_(cluster), directory_(directory), throttle_(throttle) {}

  // Returns whether it has reached `ends`. The caller checks the source afterwards, and commits the changes.
  bool copy_until(const std::string& site, const std::vector<StreamPosition>& ends, TimePoint deadline);

 private:
  ClusterConnection& cluster_;
  BackupDirectory& directory_;
  Throttle& throttle_;
  // Later redo is not throttled, because a backup that is slower than the primary never ends.
  std::vector<StreamPosition> initial_ends_;
};

}  // namespace redoguard::backup
