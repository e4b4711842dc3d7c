#pragma once

#include "commands/server/health.h"
#include "commands/server/instance_monitor.h"
#include "query/collector/value_collector.h"
#include "query/pgwire/server.h"

namespace redoguard {

// The Prometheus text format. An unknown figure has no sample. docs/monitoring.md lists the metrics.
[[nodiscard]] std::string format_metrics(const InstanceHealth& health,
                                         const PgwireServer::Statistics& sessions,
                                         const CollectorStatistics& collector, const MonitorSample& sample);

}  // namespace redoguard
