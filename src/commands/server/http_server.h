#pragma once

#include <atomic>

#include "cluster/instance/instance.h"
#include "commands/server/health.h"
#include "commands/server/instance_monitor.h"
#include "platform/config/config.h"
#include "query/collector/value_collector.h"
#include "query/pgwire/server.h"

namespace redoguard {

// Serves /metrics and the health checks on its own thread. The arguments must outlive it, and the monitor's
// loop must stop before it is destroyed.
class HttpServer {
 public:
  HttpServer(Instance& instance, const PgwireServer& sessions, const ValueCollector& collector,
             InstanceMonitor& monitor);

  [[nodiscard]] Result<> start_server(const Endpoint& endpoint) {
    return listener_.start_listening(endpoint);
  }
  // From now on all health checks fail, so that load balancers move away.
  void report_draining() { is_draining_ = true; }

 private:
  void handle_request(const HttpRequest& request, const HttpListener::Responder& send_response);
  [[nodiscard]] HttpResponse answer_health_check(const HttpRequest& request,
                                                 std::optional<AccessMode> expected_mode) const;
  [[nodiscard]] InstanceHealth get_health() const;

  Instance& instance_;
  const PgwireServer& sessions_;
  const ValueCollector& collector_;
  InstanceMonitor& monitor_;
  std::atomic<bool> is_draining_ = false;
  HttpListener listener_;
};

}  // namespace redoguard
