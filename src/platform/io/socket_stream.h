#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ssl.hpp>
#include <optional>

namespace redoguard {

using TcpSocket = asio::basic_stream_socket<asio::ip::tcp, asio::io_context::executor_type>;
using TcpAcceptor = asio::basic_socket_acceptor<asio::ip::tcp, asio::io_context::executor_type>;

// A TCP connection that may have switched to TLS.
struct SocketStream {
  explicit SocketStream(asio::io_context& context) : socket(context) {}

  template <typename Operation>
  void visit_stream(Operation operation) {
    if (tls) return operation(*tls);
    operation(socket);
  }

  TcpSocket socket;
  std::optional<asio::ssl::stream<TcpSocket&>> tls;
};

}  // namespace redoguard
