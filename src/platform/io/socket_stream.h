#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

#include "platform/io/tls_session.h"

namespace redoguard {

using TcpSocket = asio::basic_stream_socket<asio::ip::tcp, asio::io_context::executor_type>;
using TcpAcceptor = asio::basic_socket_acceptor<asio::ip::tcp, asio::io_context::executor_type>;

// A TCP connection during its handshake.
struct SocketStream {
  TcpSocket socket;
  std::unique_ptr<TlsSession> tls;
};

// Disables Nagle's algorithm, enlarges the initial receive buffer, and makes the kernel close the connection
// to a dead peer.
inline void configure_socket(TcpSocket& socket) {
  constexpr int kKeepaliveIntervalSeconds = 5;
  constexpr int kDeadPeerTimeoutMilliseconds = 30000;
  constexpr int kInitialReceiveWindowSize = 2 * kMebibyte;
  const auto set_option = [&](int level, int name, int value) {
    ::setsockopt(socket.native_handle(), level, name, &value, sizeof(value));
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kDeadPeerTimeoutMilliseconds);
  // With a large MTU, the default buffer holds one segment, and autotuning can take seconds to start.
  // SO_RCVLOWAT enlarges the buffer permanently, whereas SO_RCVBUF would also disable autotuning.
  set_option(SOL_SOCKET, SO_RCVLOWAT, kInitialReceiveWindowSize);
  set_option(SOL_SOCKET, SO_RCVLOWAT, 1);
}

}  // namespace redoguard
