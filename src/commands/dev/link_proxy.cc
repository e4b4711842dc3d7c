#include "commands/dev/link_proxy.h"

#include <asio/post.hpp>
#include <latch>

#include "platform/io/context_thread.h"

namespace redoguard {
namespace {

asio::ip::tcp::endpoint make_address(const Endpoint& endpoint) {
  return {asio::ip::make_address(endpoint.host), endpoint.port};
}

// The connections between two sites share a thread. Otherwise a thread that waits for a core would make
// single links late. The first letters of the names are the sites, so a to b and a to c get different
// threads.
size_t get_thread_key(const std::string& source, const std::string& target) {
  return static_cast<size_t>(source.front()) + static_cast<size_t>(target.front());
}

}  // namespace

Result<std::unique_ptr<LinkProxy>> LinkProxy::start_proxy(std::vector<ProxyRoute> routes, LinkTable table,
                                                          uint32_t thread_count) {
  auto proxy = std::make_unique<LinkProxy>();
  for (const ProxyRoute& route : routes) {
    try {
      proxy->listeners_.push_back({route,
                                   TcpAcceptor(proxy->acceptor_.context, make_address(route.listen_endpoint)),
                                   make_address(route.target_endpoint)});
      proxy->listeners_.back().acceptor.non_blocking(true);
    } catch (const std::system_error& error) {
      return make_error(ErrorCode::kUnavailable, "cannot forward {} to {}: {}",
                        format_endpoint(route.listen_endpoint), format_endpoint(route.target_endpoint),
                        error.code().message());
    }
  }
  for (uint32_t index = 0; index < thread_count; ++index) {
    Worker& worker = proxy->workers_.emplace_back();
    worker.thread = start_context_thread(worker.context, fmt::format("proxy-{}", index));
  }
  proxy->update_links(std::move(table));
  for (RouteListener& listener : proxy->listeners_) proxy->accept_next(listener);
  proxy->acceptor_.thread = start_context_thread(proxy->acceptor_.context, "proxy-acceptor");
  return proxy;
}

LinkProxy::~LinkProxy() {
  const auto stop_thread = [](Worker& worker) {
    worker.context.stop();
    if (worker.thread.joinable()) worker.thread.join();
  };
  stop_thread(acceptor_);
  for (Worker& worker : workers_) stop_thread(worker);
}

void LinkProxy::update_links(LinkTable table) {
  const auto links = std::make_shared<ActiveLinks>(std::move(table));
  const auto updated_workers = std::make_shared<std::latch>(workers_.size());
  for (Worker& worker : workers_) {
    asio::post(worker.context, [&worker, links, updated_workers] {
      worker.links = links;
      for (const auto& session : worker.sessions) session->update_links(links);
      updated_workers->count_down();
    });
  }
  updated_workers->wait();
}

void LinkProxy::accept_next(RouteListener& listener) {
  listener.acceptor.async_wait(TcpAcceptor::wait_read, [this, &listener](std::error_code) {
    while (accept_client(listener)) {
    }
    accept_next(listener);
  });
}

bool LinkProxy::accept_client(RouteListener& listener) {
  TcpSocket accepted(acceptor_.context);
  asio::ip::tcp::endpoint client_address;
  std::error_code error;
  listener.acceptor.accept(accepted, client_address, error);
  if (error) return false;
  std::string source = listener.route.identify_source(client_address);
  if (source.empty()) return true;
  Worker& worker = workers_[get_thread_key(source, listener.route.target) % workers_.size()];
  TcpSocket client(worker.context, client_address.protocol(), accepted.release());
  auto session = std::make_shared<ProxySession>(std::move(client), listener.target_address, std::move(source),
                                                listener.route.target, pool_);
  asio::post(worker.context, [&worker, session = std::move(session)] {
    std::erase_if(worker.sessions, [](const auto& other) { return other->is_closed(); });
    worker.sessions.emplace_back(session)->start_session(worker.links);
  });
  return true;
}

}  // namespace redoguard
