#pragma once

#include "commands/backup/restorer.h"

namespace redoguard::backup {

class TrialCluster;

// Without `has_target`, the target is the newest restorable SCN. Returns a summary, or throws BackupError.
[[nodiscard]] std::string restore_into_cluster(TrialCluster& cluster, RestoreOptions options,
                                               bool has_target);

// Restores into a temporary cluster of one site under `work_directory`, verifies that, and deletes it.
[[nodiscard]] std::string run_trial_restore(const RestoreOptions& options, bool has_target,
                                            const std::filesystem::path& work_directory);

}  // namespace redoguard::backup
