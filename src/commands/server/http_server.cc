#include "commands/server/http_server.h"

#include <httplib.h>

#include <future>

#include "commands/server/metrics.h"

namespace redoguard {
namespace {

constexpr size_t kThreadCount = 8;
constexpr Duration kTransferTimeout = 2s;
constexpr Duration kSampleTimeout = 3s;

std::optional<MonitorSample> wait_for_sample(InstanceMonitor& monitor) {
  auto promise = std::make_shared<std::promise<MonitorSample>>();
  std::future<MonitorSample> future = promise->get_future();
  monitor.collect_sample([promise](const MonitorSample& sample) { promise->set_value(sample); });
  if (future.wait_for(kSampleTimeout) != std::future_status::ready) return std::nullopt;
  return future.get();
}

}  // namespace

HttpServer::HttpServer(Engine& engine, const PgwireServer& sessions, InstanceMonitor& monitor)
    : engine_(engine), server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
  server_->set_keep_alive_max_count(1);  // An idle connection would occupy a thread.
  server_->set_keep_alive_timeout(kTransferTimeout / 1s);
  server_->set_read_timeout(kTransferTimeout);
  server_->set_write_timeout(kTransferTimeout);
  server_->set_tcp_nodelay(true);
  // The library's default, SO_REUSEPORT, would let two processes share the port unnoticed.
  server_->set_socket_options([](int descriptor) {
    const int is_enabled = 1;
    ::setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  });
  // Other methods are refused before their body is read into memory.
  server_->set_pre_routing_handler([](const httplib::Request& request, httplib::Response& response) {
    if (request.method == "GET" || request.method == "HEAD")
      return httplib::Server::HandlerResponse::Unhandled;
    response.status = 405;
    return httplib::Server::HandlerResponse::Handled;
  });

  const auto add_health_check = [this](const char* path, std::optional<AccessMode> expected_mode) {
    server_->Get(path, [this, expected_mode](const httplib::Request& request, httplib::Response& response) {
      std::optional<std::string> max_lag;
      if (request.has_param("max_lag")) max_lag = request.get_param_value("max_lag");
      HealthResponse result = check_health(get_health(), expected_mode, max_lag);
      if (request.params.size() > (max_lag ? 1 : 0)) result = {400, "the only parameter is max_lag\n"};
      response.status = result.status;
      response.set_content(result.body, "text/plain");
    });
  };
  add_health_check("/health", std::nullopt);
  add_health_check("/primary", AccessMode::kReadWrite);
  add_health_check("/standby", AccessMode::kReadOnly);
  server_->Get("/metrics", [this, &sessions, &monitor](const httplib::Request&, httplib::Response& response) {
    const auto sample = wait_for_sample(monitor);
    response.status = sample ? 200 : 503;
    if (sample)
      response.set_content(format_metrics(get_health(), sessions.get_statistics(), *sample),
                           "text/plain; version=0.0.4");
  });
}

HttpServer::~HttpServer() {
  server_->stop();
  if (thread_.joinable()) thread_.join();
}

Result<> HttpServer::start_server(const Endpoint& endpoint) {
  if (!server_->bind_to_port(endpoint.host, endpoint.port)) {
    return make_error(ErrorCode::kUnavailable, "cannot listen on http_port {}: {}", format_endpoint(endpoint),
                      std::generic_category().message(errno));
  }
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "http");
    server_->listen_after_bind();
  });
  // stop() has no effect before the server runs.
  while (!server_->is_running()) std::this_thread::sleep_for(1ms);
  return {};
}

InstanceHealth HttpServer::get_health() const {
  InstanceHealth health{is_draining_ ? AccessMode::kUnavailable : engine_.get_access().mode};
  if (const auto commit_point = engine_.get_snapshot_source().get_commit_point()) {
    health.commit_point_age = std::max<Duration>(std::chrono::system_clock::now() - commit_point->time, 0ns);
  }
  return health;
}

}  // namespace redoguard
