#pragma once

// Replaces a base backup of the open series that does not match the archived redo, or the pages of another
// site.

#include "commands/backup/cluster_connection.h"
#include "commands/backup/page_scn_checker.h"

namespace redoguard::backup {

// Returns the base backup of `mismatch` with a further layer, which holds the sites' versions of those pages.
// Empty if no reachable site has a matching version of one. Throws SiteError if a site has left the history
// of `state` meanwhile.
[[nodiscard]] std::optional<BaseBackup> repair_base(ClusterConnection& cluster, const ClusterState& state,
                                                    BackupDirectory& directory, const BaseMismatch& mismatch);

// Gives the newest base backup, whose pages are committed, the later version of each page that a site with
// checked page SCNs has from before its checkpoint. Returns a description of the outdated pages if they are
// too many or unreadable, and otherwise nothing. Throws SiteError.
// Skips the pages that have changed after its checkpoint, and raises `max_skipped_scn` to their SCNs.
[[nodiscard]] std::optional<std::string> replace_outdated_pages(ClusterConnection& cluster,
                                                                const ClusterState& state,
                                                                BackupDirectory& directory,
                                                                Scn& max_skipped_scn);

}  // namespace redoguard::backup
