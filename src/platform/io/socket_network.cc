#include "platform/io/socket_network.h"

#include <spdlog/spdlog.h>

#include <asio/connect.hpp>
#include <asio/read.hpp>

namespace redoguard {
namespace {

using asio::ip::tcp;

constexpr long kMaxPendingClientCount = 1024;
constexpr Duration kHelloTimeout = 10s;
constexpr Duration kAcceptRetryInterval = 10ms;

std::string format_address(const tcp::endpoint& address) {
  return format_endpoint({address.address().to_string(), address.port()});
}

}  // namespace

struct SocketNetwork::PendingClient {
  PendingClient(asio::io_context& context, std::shared_ptr<const void> client_token)
      : socket(context), token(std::move(client_token)) {}

  TcpSocket socket;
  std::shared_ptr<const void> token;
  tcp::endpoint address;
  Hello hello;
  std::unique_ptr<Timer> timeout_timer;
};

SocketNetwork::SocketNetwork(std::unique_ptr<Authenticator> authenticator, ServiceRegistry& registry,
                             std::vector<LoopThread*> network_loops)
    : authenticator_(std::move(authenticator)),
      registry_(registry),
      network_loops_(std::move(network_loops)) {}

SocketNetwork::ChannelPointer SocketNetwork::create_channel(LoopThread& loop, bool is_offloaded) {
  LoopThread* socket_loop = &loop;
  if (is_offloaded && !network_loops_.empty()) {
    socket_loop = network_loops_[offloaded_socket_count_++ % network_loops_.size()];
  }
  return std::make_shared<SocketChannel>(loop, *socket_loop, pool_);
}

std::unique_ptr<Connection> SocketNetwork::open_connection(LoopThread& loop, bool is_offloaded,
                                                           const Result<Endpoint>& endpoint,
                                                           const Hello& hello) {
  const ChannelPointer channel = create_channel(loop, is_offloaded);
  channel->get_socket_loop().post_task([this, channel, endpoint, hello] {
    channel->start_setup_timeout();
    if (endpoint) return resolve_endpoint(channel, *endpoint, hello);
    log_failure("an unknown process", endpoint.error());
    channel->fail_channel();
  });
  return channel->create_connection();
}

void SocketNetwork::resolve_endpoint(const ChannelPointer& channel, const Endpoint& endpoint,
                                     const Hello& hello) {
  std::error_code parse_error;
  const asio::ip::address address = asio::ip::make_address(endpoint.host, parse_error);
  if (!parse_error) return connect_channel(channel, {tcp::endpoint(address, endpoint.port)}, hello);
  auto resolver = std::make_shared<tcp::resolver>(channel->get_socket_loop().get_context());
  resolver->async_resolve(endpoint.host, std::to_string(endpoint.port), tcp::resolver::numeric_service,
                          [this, resolver, channel, endpoint, hello](
                              std::error_code error, const tcp::resolver::results_type& results) {
                            if (error)
                              log_failure(format_endpoint(endpoint), {ErrorCode::kNotFound, error.message()});
                            connect_channel(channel, {results.begin(), results.end()}, hello);
                          });
}

void SocketNetwork::connect_channel(const ChannelPointer& channel,
                                    const std::vector<tcp::endpoint>& addresses, const Hello& hello) {
  if (channel->has_failed()) return;
  asio::async_connect(channel->get_stream().socket, addresses,
                      [this, channel, hello](std::error_code error, const tcp::endpoint& address) {
                        if (error || channel->has_failed()) return channel->fail_channel();
                        configure_socket(channel->get_stream().socket);
                        authenticator_->authenticate_to_server(
                            channel->get_stream(), hello, [this, channel, address](Result<> result) {
                              if (result) return channel->start_transfer();
                              log_failure(format_address(address), result.error());
                              channel->fail_channel();
                            });
                      });
}

Result<> SocketNetwork::listen_on_endpoint(LoopThread& accept_loop, const Endpoint& endpoint,
                                           const ProcessName& process) {
  try {
    tcp::resolver resolver(accept_loop.get_context());
    const auto addresses =
        resolver.resolve(endpoint.host, std::to_string(endpoint.port), tcp::resolver::numeric_service);
    acceptor_.emplace(accept_loop.get_context(), addresses.begin()->endpoint());
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "{} cannot listen on {}: {}", format_process_name(process),
                      format_endpoint(endpoint), error.code().message());
  }
  process_ = process;
  accept_loop_ = &accept_loop;
  accept_retry_timer_ = accept_loop.create_timer([this] { accept_next(); });
  accept_next();
  return {};
}

void SocketNetwork::accept_next() {
  if (pending_client_token_.use_count() > kMaxPendingClientCount) {
    return accept_retry_timer_->start_after(kAcceptRetryInterval);
  }
  auto client = std::make_shared<PendingClient>(accept_loop_->get_context(), pending_client_token_);
  acceptor_->async_accept(client->socket, client->address, [this, client](std::error_code error) {
    if (error) {
      log_failure("a client", {ErrorCode::kIoError, "accept failed: " + error.message()});
      return accept_retry_timer_->start_after(kAcceptRetryInterval);
    }
    read_hello(client);
    accept_next();
  });
}

void SocketNetwork::read_hello(const std::shared_ptr<PendingClient>& client) {
  configure_socket(client->socket);
  client->timeout_timer = accept_loop_->create_timer([&socket = client->socket] {
    std::error_code error;
    socket.close(error);
  });
  client->timeout_timer->start_after(kHelloTimeout);
  asio::async_read(client->socket, asio::buffer(&client->hello, sizeof(Hello)),
                   [this, client](std::error_code error, size_t) {
                     client->timeout_timer.reset();
                     if (!error) dispatch_client(client);
                   });
}

void SocketNetwork::dispatch_client(const std::shared_ptr<PendingClient>& client) {
  if (auto result = authenticator_->check_hello(client->hello, process_, client->address.address());
      !result) {
    return log_failure(format_address(client->address), result.error());
  }
  const auto service = registry_.find_service(client->hello.service);
  if (!service) return;
  const ChannelPointer channel = create_channel(service->loop, service->has_offloaded_sockets);
  std::error_code error;
  const int descriptor = client->socket.release(error);
  if (error) return;
  auto on_authenticated = [this, service, channel, client](Result<> result) {
    if (!result) {
      log_failure(format_address(client->address), result.error());
      return channel->fail_channel();
    }
    // Transfer starts after on_accept has set the handlers.
    service->loop.post_task([service, channel] {
      service->accept_connection(channel->create_connection());
      channel->get_socket_loop().post_task([channel] { channel->start_transfer(); });
    });
  };
  channel->get_socket_loop().post_task([this, channel, client, descriptor, on_authenticated] {
    std::error_code assign_error;
    channel->get_stream().socket.assign(client->address.protocol(), descriptor, assign_error);
    if (assign_error) return static_cast<void>(::close(descriptor));
    channel->start_setup_timeout();
    authenticator_->authenticate_client(channel->get_stream(), client->hello, on_authenticated);
  });
}

void SocketNetwork::log_failure(std::string_view peer, const Error& error) {
  const TimePoint now = BootClock::now();
  if (error.code == ErrorCode::kUnavailable || now - last_log_time_.load() < 1s) return;
  last_log_time_ = now;
  spdlog::warn("no internal connection with {}: {}", peer, error.message);
}

}  // namespace redoguard
