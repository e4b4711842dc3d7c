#pragma once

// The output of `redoguard status` and `redoguard history`. docs/operations.md describes the fields.

#include "commands/admin/commit_figures.h"

namespace redoguard {

struct StatusReport : ClusterStatus {
  std::optional<CommitFigures> commits;
};

[[nodiscard]] std::string format_status_text(const StatusReport& status);
[[nodiscard]] std::string format_status_json(const StatusReport& status);
[[nodiscard]] std::string format_history_text(const StatusReport& status);
[[nodiscard]] std::string format_history_json(const StatusReport& status);
// What restores protected commits while the synchronous standby is lost; otherwise empty. Requires a record.
[[nodiscard]] std::string describe_standby_repair(const ClusterStatus& status);
// Fails unless commits are accepted and protected, a failover is ready, and no followed backup lags.
// Requires a record.
[[nodiscard]] Result<> check_cluster_health(const ClusterStatus& status);

}  // namespace redoguard
