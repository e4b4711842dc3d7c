#include "query/pgwire/client_socket.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include "query/session/errors.h"

namespace redoguard {
namespace {

// libpq may read only this much of a record. The rest stays in OpenSSL's buffer, so an asynchronous client
// that polls the socket would wait forever for the end of a result.
constexpr long kMaxTlsRecordSize = 8192;
// Per stall timeout. A little free space in the socket causes no event, and filling it restarts the timeout.
constexpr int kSendAttemptCount = 60;

// A short read has emptied the socket, which saves the call that would return EAGAIN.
void record_read(PolledSocket& socket, ssize_t size, size_t capacity) {
  if (size < static_cast<ssize_t>(capacity)) socket.is_readable = socket.is_closed_by_peer;
}

// A BIO_callback_fn_ex that does the same for OpenSSL's reads. Its callback argument is the PolledSocket.
long track_tls_reads(BIO* bio, int operation, const char* /*buffer*/, size_t capacity, int /*unused*/,
                     long /*unused*/, int result, size_t* size) {
  if ((operation & ~BIO_CB_RETURN) != BIO_CB_READ) return result;
  PolledSocket& socket = *reinterpret_cast<PolledSocket*>(BIO_get_callback_arg(bio));
  if ((operation & BIO_CB_RETURN) != 0) {
    record_read(socket, result > 0 ? static_cast<ssize_t>(*size) : 0, capacity);
  } else if (!socket.is_readable) {
    BIO_clear_retry_flags(bio);
    BIO_set_retry_read(bio);
    return -1;
  }
  return result;
}

std::string take_tls_error() {
  std::array<char, 256> text{};
  ERR_error_string_n(ERR_get_error(), text.data(), text.size());
  ERR_clear_error();
  return text.data();
}

}  // namespace

void TlsDeleter::operator()(SSL_CTX* context) const { SSL_CTX_free(context); }

void TlsDeleter::operator()(SSL* connection) const { SSL_free(connection); }

Result<TlsContext> create_tls_context(const std::filesystem::path& certificate_file,
                                      const std::filesystem::path& key_file) {
  TlsContext context(SSL_CTX_new(TLS_server_method()));
  if (!context || SSL_CTX_use_certificate_chain_file(context.get(), certificate_file.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context.get(), key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot load tls_certificate_file={} with tls_key_file={}: {}",
                      certificate_file.string(), key_file.string(), take_tls_error());
  }
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_options(context.get(),
                      SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_mode(context.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_max_send_fragment(context.get(), kMaxTlsRecordSize);
  SSL_CTX_set_read_ahead(context.get(), 1);
  return context;
}

ClientSocket::~ClientSocket() {
  if (tls_ && SSL_is_init_finished(tls_.get()) == 1) SSL_shutdown(tls_.get());
  ERR_clear_error();
}

size_t ClientSocket::receive_bytes(char* buffer, size_t capacity) {
  if (tls_) {
    // A read that finds nothing would still allocate and free a record buffer.
    if (!socket_.is_readable && SSL_has_pending(tls_.get()) == 0 && !SSL_want_write(tls_.get())) return 0;
    size_t size = 0;
    const int result = SSL_read_ex(tls_.get(), buffer, capacity, &size);
    if (result != 1) check_tls_result(result);
    if (result == 1) ++record_count_;
    return size;
  }
  if (!socket_.is_readable) return 0;
  const ssize_t size = recv(socket_.get_descriptor(), buffer, capacity, 0);
  if (size == 0 || (size < 0 && errno != EAGAIN)) throw ConnectionClosed{};
  record_read(socket_, size, capacity);
  return size < 0 ? 0 : size;
}

void ClientSocket::send_bytes(ByteSpan bytes, Duration stall_timeout) {
  TimePoint deadline = kNoDeadline;
  while (!bytes.empty()) {
    // A write that had to wait must be repeated before anything else is sent.
    if (tls_ && deadline == kNoDeadline) update_keys_if_due();
    const size_t size = send_available(bytes);
    bytes.remove_prefix(size);
    if (size > 0) {
      deadline = kNoDeadline;
      continue;
    }
    if (deadline == kNoDeadline) deadline = TimePoint::clock::now() + stall_timeout;
    wait_until_deadline(deadline, TimePoint::clock::now() + stall_timeout / kSendAttemptCount);
  }
}

void ClientSocket::wait_until_deadline(TimePoint deadline, TimePoint retry_time) const {
  if (refuses_waits_ || TimePoint::clock::now() >= deadline) throw ConnectionClosed{};
  Fiber::get_current().wait_for_wake(std::min(deadline, retry_time));
}

size_t ClientSocket::send_available(ByteSpan bytes) {
  if (tls_) {
    size_t size = 0;
    const int result = SSL_write_ex(tls_.get(), bytes.data(), bytes.size(), &size);
    if (result != 1) check_tls_result(result);
    if (result == 1) ++record_count_;
    return size;
  }
  const ssize_t size = send(socket_.get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) throw ConnectionClosed{};
  return size < 0 ? 0 : size;
}

// OpenSSL never updates a key by itself, and neither does libpq, so the client is asked to update its own
// too.
void ClientSocket::update_keys_if_due() {
  if (record_count_ < records_per_key_ || SSL_version(tls_.get()) < TLS1_3_VERSION) return;
  if (SSL_key_update(tls_.get(), SSL_KEY_UPDATE_REQUESTED) == 1) record_count_ = 0;
  // It fails while a handshake message is partly received; the next write tries again.
  ERR_clear_error();
}

void ClientSocket::start_tls(SSL_CTX& context, uint64_t records_per_key, TimePoint deadline) {
  records_per_key_ = records_per_key;
  tls_.reset(SSL_new(&context));
  if (!tls_ || SSL_set_fd(tls_.get(), socket_.get_descriptor()) != 1) throw ConnectionClosed{};
  BIO_set_callback_arg(SSL_get_rbio(tls_.get()), reinterpret_cast<char*>(&socket_));
  BIO_set_callback_ex(SSL_get_rbio(tls_.get()), track_tls_reads);
  for (int result = SSL_accept(tls_.get()); result != 1; result = SSL_accept(tls_.get())) {
    check_tls_result(result);
    wait_until_deadline(deadline);
  }
}

void ClientSocket::check_tls_result(int result) {
  const int error = SSL_get_error(tls_.get(), result);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return;
  // The error queue belongs to the thread, and SSL_get_error of the next connection would read it.
  ERR_clear_error();
  SSL_set_quiet_shutdown(tls_.get(), 1);
  throw ConnectionClosed{};
}

}  // namespace redoguard
