#pragma once

#include <deque>

#include "platform/io/context_thread.h"
#include "platform/io/handshake.h"
#include "platform/io/service_registry.h"
#include "platform/io/socket_channel.h"

namespace redoguard {

// Opens and accepts the TCP connections of one process. Its thread authenticates each and then hands it to a
// loop, so that no handshake delays a loop.
class SocketNetwork {
 public:
  SocketNetwork(std::unique_ptr<Authenticator> authenticator, ServiceRegistry& registry);

  // Before the thread starts.
  [[nodiscard]] Result<> listen_on_endpoint(const Endpoint& endpoint, const ProcessName& process);
  // Called on `loop`. If `endpoint` is an error, the connection closes.
  [[nodiscard]] std::unique_ptr<Connection> open_connection(LoopThread& loop,
                                                            const Result<Endpoint>& endpoint,
                                                            const Hello& hello);
  void start_thread();
  void stop_thread();

  // See IoRuntime.
  [[nodiscard]] Authenticator& get_authenticator() { return *authenticator_; }
  [[nodiscard]] uint32_t count_outdated_clients() const { return outdated_client_token_.use_count() - 1; }
  void set_backup_filter(MessageFilter filter) { backup_filter_ = filter; }

 private:
  struct Setup;
  using SetupPointer = std::shared_ptr<Setup>;

  void resolve_endpoint(const SetupPointer& setup, const Endpoint& endpoint);
  void connect_socket(const SetupPointer& setup, const std::vector<asio::ip::tcp::endpoint>& addresses);
  void accept_next();
  void retry_accept();
  // Returns false if all pending clients are authenticated and wait for a loop.
  [[nodiscard]] bool limit_pending_clients();
  void authenticate_client(const SetupPointer& setup);
  void finish_setup(const SetupPointer& setup, const Result<>& result);
  // Logs at most one failure per second, and none that only means that the peer is down.
  void log_failure(std::string_view peer, const Error& error);

  std::unique_ptr<Authenticator> authenticator_;
  ServiceRegistry& registry_;
  std::shared_ptr<ReceiveBufferPool> pool_ = std::make_shared<ReceiveBufferPool>();
  asio::io_context context_{1};
  IdleTaskQueue idle_tasks_;  // They own sockets of `context_`.
  std::thread thread_;
  TimePoint last_log_time_;

  ProcessName process_;
  std::optional<TcpAcceptor> acceptor_;
  // Each client holds a reference until a loop has taken it, so use_count bounds their number.
  std::shared_ptr<const void> pending_client_token_ = std::make_shared<char>();
  std::shared_ptr<const void> outdated_client_token_ = std::make_shared<char>();
  MessageFilter backup_filter_ = [](const Message&) { return false; };
  std::deque<std::weak_ptr<Setup>> accepted_setups_;  // Oldest first.
};

}  // namespace redoguard
