#pragma once

#include "commands/dev/cluster_layout.h"
#include "commands/dev/dev_cluster.h"

namespace redoguard {

// Creates the cluster in `directory` unless it exists, starts its stopped processes and waits until every
// instance serves, except on a standby that needs `rejoin` or `seed`. `change_layout` edits the stored
// layout, or the default one for a new cluster. If a new cluster fails to start, its processes are stopped.
[[nodiscard]] Result<DevCluster> start_cluster(const std::filesystem::path& directory,
                                               const std::function<void(ClusterLayout&)>& change_layout,
                                               Duration timeout);

}  // namespace redoguard
