#include "commands/server/http_server.h"

#include "commands/server/metrics.h"
#include "common/base/wall_time.h"

namespace redoguard {

HttpServer::HttpServer(Instance& instance, const PgwireServer& sessions, const ValueCollector& collector,
                       InstanceMonitor& monitor)
    : instance_(instance),
      sessions_(sessions),
      collector_(collector),
      monitor_(monitor),
      listener_(std::bind_front(&HttpServer::handle_request, this)) {}

void HttpServer::handle_request(const HttpRequest& request, const HttpListener::Responder& send_response) {
  if (request.path == "/health") return send_response(answer_health_check(request, std::nullopt));
  if (request.path == "/primary") return send_response(answer_health_check(request, AccessMode::kReadWrite));
  if (request.path == "/standby") return send_response(answer_health_check(request, AccessMode::kReadOnly));
  if (request.path != "/metrics") return send_response({404, "unknown path\n"});
  monitor_.collect_sample([this, send_response](const MonitorSample& sample) {
    send_response(
        {200, format_metrics(get_health(), sessions_.get_statistics(), collector_.get_statistics(), sample),
         "text/plain; version=0.0.4"});
  });
}

HttpResponse HttpServer::answer_health_check(const HttpRequest& request,
                                             std::optional<AccessMode> expected_mode) const {
  std::optional<std::string> max_lag;
  for (const auto& [name, value] : request.parameters) {
    if (name != "max_lag" || max_lag) return {400, "the only parameter is max_lag\n"};
    max_lag = value;
  }
  return check_health(get_health(), expected_mode, max_lag);
}

InstanceHealth HttpServer::get_health() const {
  const bool is_available = instance_.probe_snapshot_reader() && !is_draining_;
  InstanceHealth health{is_available ? instance_.get_access().mode : AccessMode::kUnavailable};
  if (const auto commit_point = instance_.get_snapshot_source().get_commit_point()) {
    health.commit_point_age =
        get_age(commit_point->time, std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now()));
  }
  return health;
}

}  // namespace redoguard
