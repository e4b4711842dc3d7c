#pragma once

#include "commands/backup/backup_directory.h"
#include "commands/backup/cluster_connection.h"

namespace redoguard::backup {

// Identifies the claim of `directory` from cluster version 7 on. A copy of the directory has another one.
[[nodiscard]] uint64_t get_location_claim_id(const BackupDirectory& directory);
// That, or the catalog's identifier, which release 0.7.0 uses, if a claim with the same path has it or none
// exists before version 7.
[[nodiscard]] uint64_t select_claim_id(const ClusterState& state, const BackupDirectory& directory);
// Releases the claim with the catalog's identifier and the same path on each site that has both.
void release_replaced_claims(ClusterConnection& cluster, const ClusterState& state,
                             const BackupDirectory& directory);

}  // namespace redoguard::backup
