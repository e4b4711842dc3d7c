#pragma once

// Connection setup; README.md has the sequence.

#include <mutex>

#include "common/runtime/runtime.h"
#include "platform/config/config.h"
#include "platform/io/context_thread.h"
#include "platform/io/loaded_credentials.h"
#include "platform/io/socket_stream.h"

namespace redoguard {

using Nonce = std::array<unsigned char, 32>;

// The first bytes that a client sends, never encrypted. Its layout is the same in all cluster versions.
struct Hello {
  static constexpr uint32_t kMagic = 0x4e475252;

  uint32_t magic = kMagic;
  ClusterVersionRange versions = get_process_versions().get_range();
  Service service = Service::kStorage;
  uint8_t uses_tls = 0;
  uint8_t is_backup = 0;          // The client has only the backup secret.
  uint8_t is_same_site = 0;       // Both ends must then be of one release.
  std::array<char, 42> target{};  // The name of the process that the client expects, padded with zeros.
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

  // Later handshakes use the current content of the files. A failure changes nothing.
  [[nodiscard]] Result<> reload_credentials();
  [[nodiscard]] std::shared_ptr<LoadedCredentials> get_credentials() const;

  // `stream` is connected, and must exist as long as `callback`. Deferred TLS steps
  // run in `idle_tasks`, which belongs to the thread of `stream`.
  void authenticate_to_server(SocketStream& stream, Hello hello, IdleTaskQueue& idle_tasks,
                              Callback callback);
  // `hello` has been read from `stream`, and has passed check_hello.
  void authenticate_client(SocketStream& stream, const Hello& hello, IdleTaskQueue& idle_tasks,
                           Callback callback);
  [[nodiscard]] Result<> check_hello(const Hello& hello, const ProcessName& process,
                                     const asio::ip::address& peer_address) const;

 private:
  class Handshake;

  [[nodiscard]] bool requires_tls(const asio::ip::address& peer_address) const {
    return uses_tls_on_loopback_ || !peer_address.is_loopback();
  }

  CredentialFiles files_;
  mutable std::mutex mutex_;
  std::shared_ptr<LoadedCredentials> credentials_;
  bool uses_tls_on_loopback_ = false;
};

}  // namespace redoguard
