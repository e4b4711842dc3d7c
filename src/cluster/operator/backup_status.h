#pragma once

#include "cluster/operator/status_collector.h"

namespace redoguard {

[[nodiscard]] bool retains_held_redo(const SiteStatus& status, const RetentionHold& hold);
// Ascending by directory.
[[nodiscard]] std::vector<BackupReport> summarize_backups(const ClusterState& state, WallTime now);

}  // namespace redoguard
