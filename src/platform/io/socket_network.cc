#include "platform/io/socket_network.h"

#include <spdlog/spdlog.h>

#include <asio/connect.hpp>
#include <asio/post.hpp>
#include <asio/read.hpp>
#include <asio/steady_timer.hpp>

#include "common/runtime/client_connection.h"
#include "platform/config/host_addresses.h"

namespace redoguard {
namespace {

using asio::ip::tcp;

constexpr long kMaxPendingClientCount = 1024;
constexpr Duration kAcceptRetryInterval = 10ms;

}  // namespace

// A connection before it is authenticated. Its pending operation owns it.
struct SocketNetwork::Setup : std::enable_shared_from_this<Setup> {
  // The socket is nullptr after a failure.
  using Callback = std::function<void(std::shared_ptr<AuthenticatedSocket>)>;

  explicit Setup(asio::io_context& context) : stream{TcpSocket(context)}, timer(context) {}

  void start_timeout() {
    timer.expires_after(kConnectionSetupTimeout);
    timer.async_wait([weak_self = weak_from_this()](std::error_code) {
      if (const auto self = weak_self.lock()) self->end_setup(false);
    });
  }

  // Only the first call runs the callback.
  void end_setup(bool is_authenticated) {
    std::error_code error;
    std::shared_ptr<AuthenticatedSocket> socket;
    if (is_authenticated) {
      socket = std::make_shared<AuthenticatedSocket>(
          AuthenticatedSocket{OwnedDescriptor(stream.socket.release(error)), std::move(stream.tls)});
    }
    // A TLS session may still read the descriptor, so its number must not be reused yet.
    stream.socket.shutdown(TcpSocket::shutdown_both, error);
    stream.socket.cancel(error);
    if (callback) std::exchange(callback, nullptr)(std::move(socket));
  }

  SocketStream stream;
  tcp::endpoint address;
  Hello hello;
  std::shared_ptr<const void> token;
  Callback callback;

  asio::steady_timer timer;
};

SocketNetwork::SocketNetwork(std::unique_ptr<Authenticator> authenticator, ServiceRegistry& registry)
    : authenticator_(std::move(authenticator)), registry_(registry) {}

void SocketNetwork::start_thread() { thread_ = start_context_thread(context_, "handshake", &idle_tasks_); }

void SocketNetwork::stop_thread() {
  context_.stop();
  if (thread_.joinable()) thread_.join();
}

std::unique_ptr<Connection> SocketNetwork::open_connection(LoopThread& loop, const Result<Endpoint>& endpoint,
                                                           const Hello& hello) {
  const auto channel = std::make_shared<SocketChannel>(
      loop, pool_, hello.service == Service::kPageStorage ? CompressionScope::kAll : CompressionScope::kNone);
  auto setup = std::make_shared<Setup>(context_);
  setup->hello = hello;
  setup->callback = [channel](const std::shared_ptr<AuthenticatedSocket>& socket) {
    channel->get_loop().post_task([channel, socket] {
      socket ? channel->start_transfer(std::move(*socket)) : channel->fail_channel();
    });
  };
  channel->handle_cancellation([this, weak_setup = std::weak_ptr(setup)] {
    asio::post(context_, [weak_setup] {
      if (const auto cancelled = weak_setup.lock()) cancelled->end_setup(false);
    });
  });
  asio::post(context_, [this, setup = std::move(setup), endpoint] {
    setup->start_timeout();
    if (endpoint) return resolve_endpoint(setup, *endpoint);
    log_failure("an unknown process", endpoint.error());
    setup->end_setup(false);
  });
  return channel->create_connection();
}

void SocketNetwork::resolve_endpoint(const SetupPointer& setup, const Endpoint& endpoint) {
  const std::optional<Result<HostAddresses>> result = poll_host_addresses(endpoint.host);
  if (!result) {
    auto timer = std::make_shared<asio::steady_timer>(context_, kHostLookupPollInterval);
    return timer->async_wait([this, timer, setup, endpoint](std::error_code) {
      if (setup->callback) resolve_endpoint(setup, endpoint);
    });
  }
  if (!*result) {
    log_failure(format_endpoint(endpoint), result->error());
    return setup->end_setup(false);
  }
  std::vector<tcp::endpoint> addresses;
  for (const std::string& address : **result)
    addresses.emplace_back(asio::ip::make_address(address), endpoint.port);
  connect_socket(setup, addresses);
}

void SocketNetwork::connect_socket(const SetupPointer& setup, const std::vector<tcp::endpoint>& addresses) {
  const auto is_pending = [setup](const std::error_code&, const tcp::endpoint&) {
    return setup->callback != nullptr;
  };
  asio::async_connect(setup->stream.socket, addresses, is_pending,
                      [this, setup](std::error_code error, const tcp::endpoint& address) {
                        if (error) return setup->end_setup(false);
                        setup->address = address;
                        configure_socket(setup->stream.socket);
                        authenticator_->authenticate_to_server(
                            setup->stream, setup->hello, idle_tasks_,
                            std::bind_front(&SocketNetwork::finish_setup, this, setup));
                      });
}

Result<> SocketNetwork::listen_on_endpoint(const Endpoint& endpoint, const ProcessName& process) {
  try {
    tcp::resolver resolver(context_);
    const auto addresses =
        resolver.resolve(endpoint.host, std::to_string(endpoint.port), tcp::resolver::numeric_service);
    acceptor_.emplace(context_, addresses.begin()->endpoint());
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "{} cannot listen on {}: {}", format_process_name(process),
                      format_endpoint(endpoint), error.code().message());
  }
  process_ = process;
  accept_next();
  return {};
}

// Closes the oldest unauthenticated connection, because idle ones would otherwise keep the cluster's own out.
bool SocketNetwork::limit_pending_clients() {
  while (!accepted_setups_.empty() && accepted_setups_.front().expired()) accepted_setups_.pop_front();
  if (pending_client_token_.use_count() <= kMaxPendingClientCount) return true;
  if (accepted_setups_.empty()) return false;
  accepted_setups_.front().lock()->end_setup(false);
  accepted_setups_.pop_front();
  return true;
}

void SocketNetwork::accept_next() {
  if (!limit_pending_clients()) return retry_accept();
  const auto setup = std::make_shared<Setup>(context_);
  setup->token = pending_client_token_;
  acceptor_->async_accept(setup->stream.socket, setup->address, [this, setup](std::error_code error) {
    if (error) {
      log_failure("a client", {ErrorCode::kIoError, "accept failed: " + error.message()});
      return retry_accept();
    }
    configure_socket(setup->stream.socket);
    setup->start_timeout();
    accepted_setups_.push_back(setup);
    asio::async_read(setup->stream.socket, asio::buffer(&setup->hello, sizeof(Hello)),
                     [this, setup](std::error_code read_error, size_t) {
                       if (!read_error) authenticate_client(setup);
                     });
    accept_next();
  });
}

void SocketNetwork::retry_accept() {
  const auto timer = std::make_shared<asio::steady_timer>(context_, kAcceptRetryInterval);
  timer->async_wait([this, timer](std::error_code) { accept_next(); });
}

void SocketNetwork::authenticate_client(const SetupPointer& setup) {
  if (const auto result = authenticator_->check_hello(setup->hello, process_, setup->address.address());
      !result)
    return finish_setup(setup, result);
  const auto service = registry_.find_service(setup->hello.service);
  if (!service) return;
  // The applier's notifications would be compressed again for each subscriber.
  const bool serves_pages =
      setup->hello.service == Service::kApplier || setup->hello.service == Service::kPageStorage;
  const CompressionScope scope = serves_pages ? CompressionScope::kResponses : CompressionScope::kNone;
  setup->callback = [this, service, scope, hello = setup->hello,
                     token = setup->token](const std::shared_ptr<AuthenticatedSocket>& socket) {
    if (!socket) return;
    if (hello.is_backup != 0) socket->filter = backup_filter_;
    if (hello.versions.newest < get_process_versions().get_range().newest)
      socket->token = outdated_client_token_;
    service->loop.post_task([this, service, scope, token, socket] {
      const auto channel = std::make_shared<SocketChannel>(service->loop, pool_, scope);
      service->accept_connection(channel->create_connection());
      channel->start_transfer(std::move(*socket));
    });
  };
  authenticator_->authenticate_client(setup->stream, setup->hello, idle_tasks_,
                                      std::bind_front(&SocketNetwork::finish_setup, this, setup));
}

void SocketNetwork::finish_setup(const SetupPointer& setup, const Result<>& result) {
  if (!result)
    log_failure(format_endpoint({setup->address.address().to_string(), setup->address.port()}),
                result.error());
  setup->end_setup(result.has_value());
}

void SocketNetwork::log_failure(std::string_view peer, const Error& error) {
  const TimePoint now = read_boot_clock();
  if (error.code == ErrorCode::kUnavailable || now - last_log_time_ < 1s) return;
  last_log_time_ = now;
  spdlog::warn("no internal connection with {}: {}", peer, error.message);
  // A command such as `backup --follow` outlives rotations, and `redoguard reload` cannot reach it.
  if (acceptor_) return;
  if (const Result<> result = authenticator_->reload_credentials(); !result)
    spdlog::warn("{}", result.error().message);
}

}  // namespace redoguard
