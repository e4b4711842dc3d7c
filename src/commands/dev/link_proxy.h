#pragma once

#include <functional>
#include <list>
#include <thread>

#include "commands/dev/proxy_session.h"
#include "platform/config/config.h"

namespace redoguard {

struct ProxyRoute {
  Endpoint listen_endpoint;  // Hosts are IP addresses.
  Endpoint target_endpoint;
  std::string target;
  // Names the process behind a client's address; an empty name refuses the client.
  std::function<std::string(const asio::ip::tcp::endpoint&)> identify_source;
};

// Forwards TCP connections with the delay, cuts and bandwidth of a link table. Runs on its own threads.
class LinkProxy {
 public:
  // Listens on return.
  [[nodiscard]] static Result<std::unique_ptr<LinkProxy>> start_proxy(std::vector<ProxyRoute> routes,
                                                                      LinkTable table, uint32_t thread_count);
  ~LinkProxy();

  // Returns once `table` applies to all connections.
  void update_links(LinkTable table);

 private:
  struct Worker {
    asio::io_context context{1};
    std::thread thread;
    std::shared_ptr<ActiveLinks> links;
    // Owns the sessions, because one that waits for a cut to end may have no pending operation.
    std::list<std::shared_ptr<ProxySession>> sessions;
  };
  struct RouteListener {
    ProxyRoute route;
    TcpAcceptor acceptor;
    asio::ip::tcp::endpoint target_address;
  };

  void accept_next(RouteListener& listener);
  bool accept_client(RouteListener& listener);

  std::shared_ptr<ReceiveBufferPool> pool_ = std::make_shared<ReceiveBufferPool>();
  std::deque<Worker> workers_;
  Worker acceptor_;
  std::list<RouteListener> listeners_;
};

}  // namespace redoguard
