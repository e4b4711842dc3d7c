#pragma once

#include "platform/io/handshake.h"
#include "platform/io/service_registry.h"
#include "platform/io/socket_channel.h"

namespace redoguard {

// Opens and accepts the authenticated TCP connections of one process.
class SocketNetwork {
 public:
  // `network_loops` do the I/O of offloaded sockets; without any, nothing is offloaded.
  SocketNetwork(std::unique_ptr<Authenticator> authenticator, ServiceRegistry& registry,
                std::vector<LoopThread*> network_loops);

  // Before the threads start. `accept_loop` reads the hello of each connection.
  [[nodiscard]] Result<> listen_on_endpoint(LoopThread& accept_loop, const Endpoint& endpoint,
                                            const ProcessName& process);
  // Called on `loop`. If `endpoint` is an error, the connection closes.
  [[nodiscard]] std::unique_ptr<Connection> open_connection(LoopThread& loop, bool is_offloaded,
                                                            const Result<Endpoint>& endpoint,
                                                            const Hello& hello);

 private:
  struct PendingClient;
  using ChannelPointer = std::shared_ptr<SocketChannel>;

  ChannelPointer create_channel(LoopThread& loop, bool is_offloaded);
  void resolve_endpoint(const ChannelPointer& channel, const Endpoint& endpoint, const Hello& hello);
  void connect_channel(const ChannelPointer& channel, const std::vector<asio::ip::tcp::endpoint>& addresses,
                       const Hello& hello);
  void accept_next();
  void read_hello(const std::shared_ptr<PendingClient>& client);
  void dispatch_client(const std::shared_ptr<PendingClient>& client);
  // Logs at most one failure per second, and none that only means that the peer is down.
  void log_failure(std::string_view peer, const Error& error);

  std::unique_ptr<Authenticator> authenticator_;
  ServiceRegistry& registry_;
  std::vector<LoopThread*> network_loops_;
  std::atomic<size_t> offloaded_socket_count_ = 0;
  std::shared_ptr<ReceiveBufferPool> pool_ = std::make_shared<ReceiveBufferPool>();
  std::atomic<TimePoint> last_log_time_;

  ProcessName process_;
  LoopThread* accept_loop_ = nullptr;
  std::optional<TcpAcceptor> acceptor_;
  std::unique_ptr<Timer> accept_retry_timer_;
  // Each unauthenticated client holds a reference, so use_count bounds their number.
  std::shared_ptr<const void> pending_client_token_ = std::make_shared<char>();
};

}  // namespace redoguard
