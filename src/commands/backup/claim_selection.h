#pragma once

#include "cluster/operator/status_collector.h"
#include "commands/backup/backup_directory.h"

namespace redoguard::backup {

// The identifier under which the sites retain redo for `directory`. A copy of the directory gets another one.
[[nodiscard]] uint64_t select_claim_id(const ClusterState& state, const BackupDirectory& directory);

}  // namespace redoguard::backup
