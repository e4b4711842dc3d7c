#pragma once

// Replaces a base backup of the open series that does not match the archived redo.

#include "commands/backup/cluster_connection.h"
#include "commands/backup/page_scn_checker.h"

namespace redoguard::backup {

// Returns the base backup of `mismatch` with a further layer, which holds the sites' versions of those pages.
// Empty if no reachable site has a matching version of one. Throws SiteError if a site has left the history
// of `state` meanwhile.
[[nodiscard]] std::optional<BaseBackup> repair_base(ClusterConnection& cluster, const ClusterState& state,
                                                    BackupDirectory& directory, const BaseMismatch& mismatch);

}  // namespace redoguard::backup
