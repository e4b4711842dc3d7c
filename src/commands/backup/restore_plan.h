#pragma once

#include "cluster/control/site_status.h"
#include "commands/backup/backup_directory.h"
#include "platform/config/config.h"

namespace redoguard::backup {

struct RestoreTarget {
  Scn scn;
  std::optional<WallTime> time;  // Replaces `scn`.
  uint64_t series_number = 0;    // 0 selects the current history.
};

struct RestorePlan {
  const Series& series;
  const BaseBackup& base;
  Scn scn;
  Epoch last_epoch;    // Of the redo up to `scn`. The restored database begins the next one.
  uint64_t target_id;  // Equal for plans that give the same rows.
  uint64_t copy_id;    // Equal for plans that write the same bytes.
};

// Throws BackupError, with the ranges that the backup covers, if `target` is outside them.
[[nodiscard]] RestorePlan plan_restore(const BackupDirectory& directory, const RestoreTarget& target);

// The identifier of the restored database's first own epoch. A repeated command recognizes its work by it.
[[nodiscard]] inline uint64_t get_restored_epoch_id(const RestorePlan& plan, DatabaseId database_id) {
  return plan.target_id ^ database_id.value;
}

// The uninitialized record of the database that `copy` holds. Its last cut voids every record after the
// target.
[[nodiscard]] ClusterRecord make_restored_record(const RestorePlan& plan, const Config& config,
                                                 const SiteStatus& copy, WallTime now);
// The record of a restored database needs the cut of each epoch after its base backup, and has a limited
// size. These tell whether a new base backup is due for that reason, and whether `series` must not be
// continued.
[[nodiscard]] bool nears_epoch_limit(const Series& series);
[[nodiscard]] bool exceeds_epoch_limit(const Series& series);
// An SCN that `series` covers, but whose record would not fit. Release 0.7.0 has archived without that limit.
[[nodiscard]] std::optional<Scn> find_scn_with_oversized_record(const Catalog& catalog, const Series& series);

}  // namespace redoguard::backup
