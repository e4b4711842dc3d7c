#pragma once

#include "pgwire/server.h"
#include "server/health.h"
#include "server/instance_monitor.h"

namespace redoguard {

// The Prometheus text format. An unknown figure has no sample. docs/monitoring.md lists the metrics.
[[nodiscard]] std::string format_metrics(const InstanceHealth& health,
                                         const PgwireServer::Statistics& sessions,
                                         const MonitorSample& sample);

}  // namespace redoguard
