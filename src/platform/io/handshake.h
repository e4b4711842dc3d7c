#pragma once

// Connection setup; README.md has the sequence.

#include <asio/ssl/context.hpp>

#include "common/runtime/runtime.h"
#include "platform/config/config.h"
#include "platform/io/socket_stream.h"

namespace redoguard {

using Nonce = std::array<unsigned char, 32>;

// The first bytes that a client sends, never encrypted.
struct Hello {
  static constexpr uint32_t kMagic = 0x4e475252;
  static constexpr uint16_t kVersion = 5;

  uint32_t magic = kMagic;
  uint16_t version = kVersion;
  Service service = Service::kStorage;
  uint8_t uses_tls = 0;
  std::array<char, 48> target{};  // The name of the process that the client expects, padded with zeros.
  Nonce nonce{};
};
static_assert(sizeof(Hello) == 88);

[[nodiscard]] Hello make_hello(const ProcessName& target, Service service);

// Proves and checks membership of the cluster. Thread-safe; each callback runs on the loop of its stream.
// Cancelling the socket's operations fails a handshake.
class Authenticator {
 public:
  using Callback = std::function<void(Result<>)>;

  [[nodiscard]] static Result<std::unique_ptr<Authenticator>> load_credentials(const Config& config);

  // `stream` is connected, and must exist as long as `callback`.
  void authenticate_to_server(SocketStream& stream, Hello hello, Callback callback);
  // `hello` has been read from `stream`, and has passed check_hello.
  void authenticate_client(SocketStream& stream, const Hello& hello, Callback callback);
  [[nodiscard]] Result<> check_hello(const Hello& hello, const ProcessName& process,
                                     const asio::ip::address& peer_address) const;

 private:
  class Handshake;

  [[nodiscard]] bool requires_tls(const asio::ip::address& peer_address) const {
    return uses_tls_on_loopback_ || !peer_address.is_loopback();
  }

  std::string secret_;
  asio::ssl::context tls_context_{asio::ssl::context::tlsv13};
  bool uses_tls_on_loopback_ = false;
};

}  // namespace redoguard
