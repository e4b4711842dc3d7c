#include "query/pgwire/listener.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>

namespace redoguard {
namespace {

// A client whose machine has gone is noticed after about 90 s.
constexpr int kKeepaliveIdleSeconds = 60;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kKeepaliveProbeCount = 3;

bool set_option(const OwnedDescriptor& socket, int level, int option, int value) {
  return setsockopt(socket.get_number(), level, option, &value, sizeof(value)) == 0;
}

ClientAddress describe_address(const sockaddr_storage& address, socklen_t size) {
  std::array<char, NI_MAXHOST> text{};
  getnameinfo(reinterpret_cast<const sockaddr*>(&address), size, text.data(), text.size(), nullptr, 0,
              NI_NUMERICHOST);
  const std::string host = text.data();
  // sockaddr_in has its port at the same offset.
  const uint16_t port = ntohs(reinterpret_cast<const sockaddr_in6*>(&address)->sin6_port);
  return {host, host.starts_with("127.") || host.starts_with("::ffff:127.") || host == "::1", port};
}

}  // namespace

Result<ListeningSocket> open_listening_socket(const std::string& host, uint16_t port) {
  const addrinfo hints{.ai_flags = AI_PASSIVE | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &found); error != 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot resolve listen_host={}: {}", host,
                      gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> addresses(found, freeaddrinfo);
  OwnedDescriptor listener(socket(found->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // sockaddr_in has its port at the same offset.
  sockaddr_in6 bound_address{};
  socklen_t address_size = sizeof(bound_address);
  // Accepted sockets inherit the options.
  if (!listener.is_open() || !set_option(listener, SOL_SOCKET, SO_REUSEADDR, 1) ||
      !set_option(listener, SOL_SOCKET, SO_KEEPALIVE, 1) ||
      !set_option(listener, IPPROTO_TCP, TCP_NODELAY, 1) ||
      !set_option(listener, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds) ||
      !set_option(listener, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds) ||
      !set_option(listener, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount) ||
      bind(listener.get_number(), found->ai_addr, found->ai_addrlen) != 0 ||
      listen(listener.get_number(), SOMAXCONN) != 0 ||
      getsockname(listener.get_number(), reinterpret_cast<sockaddr*>(&bound_address), &address_size) != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot listen for clients on host={} port={}: {}", host, port,
                      std::generic_category().message(errno));
  }
  return ListeningSocket{std::move(listener), ntohs(bound_address.sin6_port)};
}

Result<std::optional<AcceptedClient>> accept_client(int listening_descriptor) {
  sockaddr_storage address{};
  socklen_t address_size = sizeof(address);
  OwnedDescriptor descriptor(accept4(listening_descriptor, reinterpret_cast<sockaddr*>(&address),
                                     &address_size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (descriptor.is_open()) {
    return std::optional(AcceptedClient{std::move(descriptor), describe_address(address, address_size)});
  }
  if (errno == EAGAIN) return std::optional<AcceptedClient>();
  return make_error(ErrorCode::kIoError, "cannot accept a client: {}",
                    std::generic_category().message(errno));
}

}  // namespace redoguard
