#pragma once

// What a backup asks the instances. `state` must have a record.

#include "commands/backup/cluster_connection.h"

namespace redoguard::backup {

using ApplierStatuses = std::map<std::string, ApplierStatus>;  // By site.

// Of the sites in the current epoch that answer.
[[nodiscard]] ApplierStatuses fetch_appliers(ClusterConnection& cluster, const ClusterState& state);
// Whether an instance of the primary site answers that it holds the write lease.
[[nodiscard]] bool has_write_lease(ClusterConnection& cluster, const ClusterState& state);

}  // namespace redoguard::backup
