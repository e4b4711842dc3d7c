#pragma once

// The output of `redoguard status` and `redoguard history`. docs/operations.md describes the fields.

#include "cluster/operator/status_collector.h"

namespace redoguard {

[[nodiscard]] std::string format_status_text(const ClusterStatus& status);
[[nodiscard]] std::string format_status_json(const ClusterStatus& status);
[[nodiscard]] std::string format_history_text(const ClusterStatus& status);
[[nodiscard]] std::string format_history_json(const ClusterStatus& status);

}  // namespace redoguard
