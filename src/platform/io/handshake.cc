#include "platform/io/handshake.h"

#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <asio/read.hpp>
#include <asio/write.hpp>

#include "common/base/check.h"
#include "platform/config/files.h"

namespace redoguard {
namespace {

using Proof = std::array<unsigned char, 32>;

constexpr size_t kMinSecretSize = 32;

struct Challenge {
  Nonce nonce{};
  Proof server_proof{};
};

Nonce generate_nonce() {
  Nonce nonce;
  REDOGUARD_CHECK(RAND_bytes(nonce.data(), nonce.size()) == 1);
  return nonce;
}

}  // namespace

class Authenticator::Handshake : public std::enable_shared_from_this<Handshake> {
 public:
  Handshake(Authenticator& authenticator, SocketStream& stream, const Hello& hello, Callback callback)
      : authenticator_(authenticator), stream_(stream), hello_(hello), callback_(std::move(callback)) {}

  void run_client() {
    write_object(hello_, [this] {
      start_tls(false, [this] { read_object(challenge_, [this] { answer_challenge(); }); });
    });
  }

  void run_server() {
    challenge_.nonce = generate_nonce();
    challenge_.server_proof = compute_proof("server");
    start_tls(true, [this] {
      write_object(challenge_, [this] {
        read_object(client_proof_, [this] { callback_(check_proof(client_proof_, "client")); });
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
    stream_.tls = std::make_unique<TlsSession>(authenticator_.tls_context_.native_handle(),
                                               stream_.socket.native_handle(), is_server);
    continue_tls(next_step);
  }

  void continue_tls(const Step& next_step) {
    // After a failure, the output is an alert that tells the peer the reason.
    write_tls_output([this, next_step, is_complete = stream_.tls->continue_handshake()] {
      if (!is_complete) return fail_handshake(is_complete.error());
      if (*is_complete) return next_step();
      wait_for_input([this, next_step] { continue_tls(next_step); });
    });
  }

  void answer_challenge() {
    if (auto result = check_proof(challenge_.server_proof, "server"); !result) return callback_(result);
    client_proof_ = compute_proof("client");
    write_object(client_proof_, [this] { callback_({}); });
  }

  // `role` prevents reflection; the hello binds the proof to one process, service and TLS choice.
  [[nodiscard]] Proof compute_proof(std::string_view role) const {
    const Bytes input =
        Bytes(role).append(get_object_bytes(hello_)).append(get_object_bytes(challenge_.nonce));
    const std::string& secret = authenticator_.secret_;
    Proof proof;
    REDOGUARD_CHECK(HMAC(EVP_sha256(), secret.data(), secret.size(),
                         reinterpret_cast<const unsigned char*>(input.data()), input.size(), proof.data(),
                         nullptr) != nullptr);
    return proof;
  }

  [[nodiscard]] Result<> check_proof(const Proof& proof, std::string_view role) const {
    if (CRYPTO_memcmp(proof.data(), compute_proof(role).data(), proof.size()) == 0) return {};
    return make_error(ErrorCode::kInvalidArgument, "the {} has a different cluster.secret", role);
  }

  Authenticator& authenticator_;
  SocketStream& stream_;
  Hello hello_;
  Challenge challenge_;
  Proof client_proof_{};
  Callback callback_;
};

Hello make_hello(const ProcessName& target, Service service) {
  Hello hello{.service = service};
  format_process_name(target).copy(hello.target.data(), hello.target.size());
  return hello;
}

Result<std::unique_ptr<Authenticator>> Authenticator::load_credentials(const Config& config) {
  const CredentialFiles& files = config.credentials;
  auto secret = read_private_file(files.cluster_secret);
  if (!secret && secret.error().code == ErrorCode::kNotFound) {
    secret.error().message += "; run `redoguard init --credentials-only` once and copy its directory here";
  }
  if (!secret) return tl::unexpected(secret.error());
  if (secret->size() < kMinSecretSize) {
    return make_error(ErrorCode::kCorruption, "{} has {} bytes; expected at least {}",
                      files.cluster_secret.string(), secret->size(), kMinSecretSize);
  }
  const auto key = read_private_file(files.key);
  if (!key) return tl::unexpected(key.error());

  auto authenticator = std::make_unique<Authenticator>();
  authenticator->secret_ = std::move(*secret);
  authenticator->uses_tls_on_loopback_ = config.tls_on_loopback;
  asio::ssl::context& context = authenticator->tls_context_;
  try {
    context.load_verify_file(files.authority_certificate);
    context.use_certificate_chain_file(files.certificate);
    context.use_private_key(asio::buffer(*key), asio::ssl::context::pem);
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load the TLS files in {}: {}",
                      files.directory.string(), error.what());
  }
  context.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  SSL_CTX_set_num_tickets(context.native_handle(), 0);
  SSL_CTX_set_ciphersuites(context.native_handle(), "TLS_AES_128_GCM_SHA256");
  return authenticator;
}

void Authenticator::authenticate_to_server(SocketStream& stream, Hello hello, Callback callback) {
  std::error_code error;
  hello.uses_tls = requires_tls(stream.socket.remote_endpoint(error).address()) ? 1 : 0;
  hello.nonce = generate_nonce();
  std::make_shared<Handshake>(*this, stream, hello, std::move(callback))->run_client();
}

void Authenticator::authenticate_client(SocketStream& stream, const Hello& hello, Callback callback) {
  std::make_shared<Handshake>(*this, stream, hello, std::move(callback))->run_server();
}

Result<> Authenticator::check_hello(const Hello& hello, const ProcessName& process,
                                    const asio::ip::address& peer_address) const {
  if (hello.magic != Hello::kMagic) {
    return make_error(ErrorCode::kInvalidArgument, "the client does not speak the internal protocol");
  }
  if (hello.version != Hello::kVersion) {
    return make_error(ErrorCode::kInvalidArgument, "protocol version={} expected={}", hello.version,
                      Hello::kVersion);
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
