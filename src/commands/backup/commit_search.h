#pragma once

#include "commands/backup/cluster_connection.h"

namespace redoguard::backup {

// Of `initial_status`, which the site had earlier. False only if that redo has no record above `start_scn`.
// Heartbeats raise its SCNs too, also while no standby protects them.
[[nodiscard]] bool may_have_later_commits(const Config& config, const std::string& site,
                                          const SiteStatus& initial_status, Scn start_scn,
                                          std::string_view reader_name);

}  // namespace redoguard::backup
