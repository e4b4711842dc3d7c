#pragma once

#include <atomic>
#include <thread>

#include "commands/server/health.h"
#include "commands/server/instance_monitor.h"
#include "platform/config/config.h"
#include "query/pgwire/server.h"

namespace httplib {
class Server;
}

namespace redoguard {

// Serves /metrics and the health checks on its own threads. The arguments must outlive it.
class HttpServer {
 public:
  HttpServer(Engine& engine, const PgwireServer& sessions, InstanceMonitor& monitor);
  ~HttpServer();

  [[nodiscard]] Result<> start_server(const Endpoint& endpoint);
  // From now on all health checks fail, so that load balancers move away.
  void report_draining() { is_draining_ = true; }

 private:
  [[nodiscard]] InstanceHealth get_health() const;

  Engine& engine_;
  std::unique_ptr<httplib::Server> server_;
  std::thread thread_;
  std::atomic<bool> is_draining_ = false;
};

}  // namespace redoguard
