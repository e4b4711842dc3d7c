#include "platform/io/handshake.h"

#include <openssl/rand.h>
#include <poll.h>

#include <asio/read.hpp>
#include <asio/write.hpp>

#include "common/base/check.h"

namespace redoguard {
namespace {

struct Challenge {
  Nonce nonce{};
  ClusterVersionRange versions;
  std::array<Digest, kMaxSecretCount> server_proofs{};  // One for each secret.
};
static_assert(std::has_unique_object_representations_v<Challenge>);

Nonce generate_nonce() {
  Nonce nonce;
  REDOGUARD_CHECK(RAND_bytes(nonce.data(), nonce.size()) == 1);
  return nonce;
}

// All commits of a site wait for the other connections of an instance that joins. These services get more
// than half of its connections, and carry redo only when a direct link has failed.
bool has_low_priority(Service service) { return service == Service::kRelay || service == Service::kReceiver; }

}  // namespace

class Authenticator::Handshake : public std::enable_shared_from_this<Handshake> {
 public:
  Handshake(std::shared_ptr<LoadedCredentials> credentials, SocketStream& stream, const Hello& hello,
            IdleTaskQueue& idle_tasks, Callback callback)
      : credentials_(std::move(credentials)),
        stream_(stream),
        hello_(hello),
        idle_tasks_(idle_tasks),
        callback_(std::move(callback)) {}

  void run_client() {
    write_object(hello_, [this] {
      start_tls(false, [this] { read_object(challenge_, [this] { answer_challenge(); }); });
    });
  }

  void run_server() {
    challenge_.nonce = generate_nonce();
    challenge_.versions = get_process_versions().get_range();
    challenge_.server_proofs = {compute_proof(get_secrets().front(), "server"),
                                compute_proof(get_secrets().back(), "server")};
    start_tls(true, [this] {
      write_object(challenge_, [this] {
        read_object(client_proof_, [this] {
          callback_(find_secret({&client_proof_, 1}, "client").and_then([this](const std::string*) {
            return check_versions(challenge_.versions, hello_.versions);
          }));
        });
      });
    });
  }

 private:
  using Step = std::function<void()>;

  auto make_handler(Step next_step) {
    return [self = shared_from_this(), next_step = std::move(next_step)](std::error_code error, size_t = 0) {
      if (!error) return next_step();
      self->fail_handshake({ErrorCode::kUnavailable, error.message()});
    };
  }

  void fail_handshake(const Error& error) {
    callback_(make_error(error.code, "handshake failed: {}", error.message));
  }

  void write_object(const auto& object, Step next_step) {
    if (!stream_.tls) {
      return asio::async_write(stream_.socket, asio::buffer(get_object_bytes(object)),
                               make_handler(std::move(next_step)));
    }
    const Result<size_t> size = stream_.tls->encrypt_pieces(std::array{get_object_bytes(object)}, SIZE_MAX);
    if (!size) return fail_handshake(size.error());
    write_tls_output(std::move(next_step));
  }

  void write_tls_output(Step next_step) {
    asio::async_write(stream_.socket, asio::buffer(stream_.tls->get_output()),
                      make_handler([this, next_step = std::move(next_step)] {
                        stream_.tls->consume_output(stream_.tls->get_output().size());
                        next_step();
                      }));
  }

  void read_object(auto& object, const Step& next_step) {
    read_bytes({reinterpret_cast<char*>(&object), sizeof(object)}, next_step);
  }

  void read_bytes(std::span<char> buffer, const Step& next_step) {
    if (!stream_.tls)
      return asio::async_read(stream_.socket, asio::buffer(buffer.data(), buffer.size()),
                              make_handler(next_step));
    while (!buffer.empty()) {
      const Result<size_t> size = stream_.tls->read_bytes(buffer);
      if (!size) return fail_handshake(size.error());
      if (*size == 0) return wait_for_input([this, buffer, next_step] { read_bytes(buffer, next_step); });
      buffer = buffer.subspan(*size);
    }
    next_step();
  }

  void wait_for_input(Step next_step) {
    stream_.socket.async_wait(TcpSocket::wait_read, make_handler(std::move(next_step)));
  }

  void start_tls(bool is_server, const Step& next_step) {
    if (hello_.uses_tls == 0) return next_step();
    std::error_code error;
    stream_.socket.non_blocking(true, error);
    if (error) return fail_handshake({ErrorCode::kUnavailable, error.message()});
    asio::ssl::context& context =
        is_server && hello_.is_backup != 0 ? credentials_->backup_server_context : credentials_->tls_context;
    stream_.tls =
        std::make_unique<TlsSession>(context.native_handle(), stream_.socket.native_handle(), is_server);
    if (!is_server) return schedule_tls_step(next_step);
    wait_for_input([this, next_step] { schedule_first_server_step(next_step); });
  }

  // An overloaded server that advanced all handshakes in turns, or the oldest first, would complete none
  // before its client's timeout. So started handshakes come first, and then the newest client.
  void schedule_first_server_step(const Step& next_step) {
    const auto position = has_low_priority(hello_.service) ? idle_tasks_.end() : idle_tasks_.begin();
    idle_tasks_.emplace(position, [self = shared_from_this(), next_step] {
      pollfd request{.fd = self->stream_.socket.native_handle(), .events = POLLRDHUP};
      if (::poll(&request, 1, 0) > 0)
        return self->fail_handshake({ErrorCode::kUnavailable, "connection closed"});
      self->continue_tls(next_step);
    });
  }

  void schedule_tls_step(const Step& next_step) {
    if (!has_low_priority(hello_.service)) return continue_tls(next_step);
    idle_tasks_.emplace_back([self = shared_from_this(), next_step] { self->continue_tls(next_step); });
  }

  void continue_tls(const Step& next_step) {
    // After a failure, the output is an alert that tells the peer the reason.
    write_tls_output([this, next_step, is_complete = stream_.tls->continue_handshake()] {
      if (!is_complete) return fail_handshake(is_complete.error());
      if (*is_complete) return next_step();
      wait_for_input([this, next_step] { schedule_tls_step(next_step); });
    });
  }

  // The versions are checked after the proofs, so that both ends can log the reason of a refusal.
  void answer_challenge() {
    const Result<const std::string*> secret = find_secret(challenge_.server_proofs, "server");
    if (!secret) return callback_(tl::unexpected(secret.error()));
    client_proof_ = compute_proof(**secret, "client");
    write_object(client_proof_, [this] { callback_(check_versions(hello_.versions, challenge_.versions)); });
  }

  [[nodiscard]] Result<> check_versions(const ClusterVersionRange& own,
                                        const ClusterVersionRange& peer) const {
    if (hello_.is_same_site == 0 || own.newest == peer.newest) return check_peer_versions(own, peer);
    return make_error(ErrorCode::kInvalidArgument,
                      "the processes of a site must run one release: this one supports cluster version {}, "
                      "and the peer {}",
                      own.newest, peer.newest);
  }

  [[nodiscard]] const std::vector<std::string>& get_secrets() const {
    return hello_.is_backup != 0 ? credentials_->backup_secrets : credentials_->cluster_secrets;
  }

  // `role` prevents reflection; the hello binds the proof to one process, service and TLS choice.
  [[nodiscard]] Digest compute_proof(const std::string& secret, std::string_view role) const {
    return compute_hmac(secret, Bytes(role)
                                    .append(get_object_bytes(hello_))
                                    .append(get_object_bytes(challenge_.nonce))
                                    .append(get_object_bytes(challenge_.versions)));
  }

  // Returns an own secret with which the peer has computed one of `proofs`.
  [[nodiscard]] Result<const std::string*> find_secret(std::span<const Digest> proofs,
                                                       std::string_view role) const {
    for (const std::string& secret : get_secrets()) {
      const Digest expected = compute_proof(secret, role);
      for (const Digest& proof : proofs) {
        if (CRYPTO_memcmp(proof.data(), expected.data(), proof.size()) == 0) return &secret;
      }
    }
    return make_error(ErrorCode::kInvalidArgument, "the {} has a different {}.secret", role,
                      hello_.is_backup != 0 ? "backup" : "cluster");
  }

  const std::shared_ptr<LoadedCredentials> credentials_;
  SocketStream& stream_;
  Hello hello_;
  IdleTaskQueue& idle_tasks_;
  Challenge challenge_;
  Digest client_proof_{};
  Callback callback_;
};

Hello make_hello(const ProcessName& target, Service service) {
  Hello hello{.service = service};
  format_process_name(target).copy(hello.target.data(), hello.target.size());
  return hello;
}

Result<std::unique_ptr<Authenticator>> Authenticator::load_credentials(const Config& config) {
  auto authenticator = std::make_unique<Authenticator>();
  authenticator->files_ = config.credentials;
  authenticator->uses_tls_on_loopback_ = config.tls_on_loopback;
  return authenticator->reload_credentials().map([&] { return std::move(authenticator); });
}

Result<> Authenticator::reload_credentials() {
  return read_credentials(files_).map([this](std::shared_ptr<LoadedCredentials> credentials) {
    const std::lock_guard lock(mutex_);
    credentials_ = std::move(credentials);
  });
}

std::shared_ptr<LoadedCredentials> Authenticator::get_credentials() const {
  const std::lock_guard lock(mutex_);
  return credentials_;
}

void Authenticator::authenticate_to_server(SocketStream& stream, Hello hello, IdleTaskQueue& idle_tasks,
                                           Callback callback) {
  std::error_code error;
  hello.uses_tls = requires_tls(stream.socket.remote_endpoint(error).address()) ? 1 : 0;
  std::shared_ptr<LoadedCredentials> credentials = get_credentials();
  hello.is_backup = credentials->is_backup_only() ? 1 : 0;
  hello.nonce = generate_nonce();
  std::make_shared<Handshake>(std::move(credentials), stream, hello, idle_tasks, std::move(callback))
      ->run_client();
}

void Authenticator::authenticate_client(SocketStream& stream, const Hello& hello, IdleTaskQueue& idle_tasks,
                                        Callback callback) {
  std::make_shared<Handshake>(get_credentials(), stream, hello, idle_tasks, std::move(callback))
      ->run_server();
}

Result<> Authenticator::check_hello(const Hello& hello, const ProcessName& process,
                                    const asio::ip::address& peer_address) const {
  if (hello.magic != Hello::kMagic) {
    return make_error(ErrorCode::kInvalidArgument, "the client does not speak the internal protocol");
  }
  if (hello.versions.oldest < kFirstClusterVersion) {
    return make_error(ErrorCode::kInvalidArgument, "protocol version={} expected at least {}",
                      hello.versions.oldest, kFirstClusterVersion);
  }
  if (hello.target != make_hello(process, hello.service).target) {
    return make_error(ErrorCode::kInvalidArgument, "the client expects a process other than {}",
                      format_process_name(process));
  }
  if (hello.uses_tls == 0 && requires_tls(peer_address)) {
    return make_error(ErrorCode::kInvalidArgument, "the client does not use TLS");
  }
  return {};
}

}  // namespace redoguard
