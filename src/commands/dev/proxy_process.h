#pragma once

#include "commands/dev/dev_cluster.h"

namespace redoguard {

// Forwards the routes and the etcd peer traffic of `cluster` until SIGTERM. SIGHUP reloads the link table.
[[nodiscard]] Result<> run_cluster_proxy(const DevCluster& cluster);
// Forwards one port with a fixed delay until SIGTERM or SIGINT.
[[nodiscard]] Result<> run_single_proxy(const Endpoint& listen_endpoint, const Endpoint& target_endpoint,
                                        Duration round_trip);

}  // namespace redoguard
