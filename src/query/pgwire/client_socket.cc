#include "query/pgwire/client_socket.h"

#include <malloc.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include "common/base/reused_buffer.h"
#include "common/fiber/cache_prefetch.h"
#include "common/tls/tls_context.h"
#include "query/session/errors.h"

namespace redoguard {
namespace {

// libpq may read only this much of a record. The rest stays in OpenSSL's buffer, so an asynchronous client
// that polls the socket would wait forever for the end of a result.
constexpr long kMaxTlsRecordSize = 8192;
// Per stall timeout. A little free space in the socket causes no event, and filling it restarts the timeout.
constexpr int kSendAttemptCount = 60;

// The most plaintext that is encrypted for one system call, and the most that OpenSSL reads with one.
constexpr size_t kTlsBatchSize = 64 * kKibibyte;
constexpr size_t kMaxRetainedTlsOutputSize = 2 * kKibibyte;
// Only a client that provokes alerts can exceed it.
constexpr size_t kMaxTlsOutputSize = 4 * kTlsBatchSize;

// OpenSSL copies a record to offset 8 of a buffer that is often page-aligned. On AMD Zen 4, a memcpy of more
// than 2 KiB is 30 times slower if the destination's offset in its page is 1 to 15 bytes above the source's.
// Returns the plaintext of the next record, or a copy that is valid until the thread's next call.
ByteSpan realign_plaintext(ByteSpan bytes) {
  constexpr size_t kMemoryPageSize = 4 * kKibibyte;
  constexpr size_t kSafeOffset = 64;
  thread_local Bytes buffer;
  const size_t page_offset = (reinterpret_cast<uintptr_t>(bytes.data()) + 8) % kMemoryPageSize;
  if (bytes.size() <= 2 * kKibibyte || page_offset >= 16) return bytes;
  buffer.resize(kSafeOffset);
  return ByteSpan(buffer.append(bytes.substr(0, kMaxTlsRecordSize))).substr(kSafeOffset);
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
  TlsContext context(create_openssl_context(TLS_server_method()));
  if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_file.c_str()) != 1 ||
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
  SSL_CTX_set_default_read_buffer_len(context.get(), kTlsBatchSize);
  return context;
}

ClientSocket::~ClientSocket() {
  if (tls_ && SSL_is_init_finished(tls_.get()) == 1) SSL_shutdown(tls_.get());
  if (!tls_output_.empty()) std::ignore = write_socket(tls_output_);
  ERR_clear_error();
}

std::optional<size_t> ClientSocket::read_socket(char* buffer, size_t capacity) {
  if (!socket_.is_readable) return 0;
  const ssize_t size = recv(socket_.get_descriptor(), buffer, capacity, 0);
  if (size == 0 || (size < 0 && errno != EAGAIN)) return std::nullopt;
  // A short read has emptied the socket, which saves the call that would return EAGAIN.
  if (size < static_cast<ssize_t>(capacity)) socket_.is_readable = socket_.is_closed_by_peer;
  return size < 0 ? 0 : size;
}

std::optional<size_t> ClientSocket::write_socket(ByteSpan bytes) {
  const ssize_t size = send(socket_.get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) return std::nullopt;
  return size < 0 ? 0 : size;
}

void ClientSocket::prefetch_tls_state() const {
  constexpr size_t kBioSize = 128;
  constexpr size_t kTypicalOutputSize = 192;
  if (!tls_) return;
  prefetch_memory(tls_.get(), tls_size_);
  prefetch_memory(bio_, kBioSize);
  prefetch_buffer(tls_output_, kTypicalOutputSize);
}

size_t ClientSocket::receive_bytes(char* buffer, size_t capacity) {
  if (!tls_) {
    const std::optional<size_t> size = read_socket(buffer, capacity);
    return size ? *size : throw ConnectionClosed{};
  }
  // A read that finds nothing would still allocate and free a record buffer.
  if (!socket_.is_readable && SSL_has_pending(tls_.get()) == 0) return 0;
  size_t size = 0;
  const int result = SSL_read_ex(tls_.get(), buffer, capacity, &size);
  if (result != 1) check_tls_result(result);
  if (result == 1) ++record_count_;
  // Such as the alert that refuses a renegotiation.
  if (!tls_output_.empty()) tls_output_.erase(0, write_socket(tls_output_).value_or(0));
  return size;
}

void ClientSocket::send_bytes(ByteSpan bytes, Duration stall_timeout) {
  if (!tls_) return send_to_socket(bytes, stall_timeout);
  while (!bytes.empty()) {
    update_keys_if_due();
    bytes.remove_prefix(encrypt_record(bytes, stall_timeout));
    if (bytes.empty() || tls_output_.size() >= kTlsBatchSize) send_tls_output(stall_timeout);
  }
  clear_buffer(tls_output_, kMaxRetainedTlsOutputSize);
}

size_t ClientSocket::encrypt_record(ByteSpan bytes, Duration stall_timeout) {
  ++record_count_;
  for (TimePoint deadline = kNoDeadline;; wait_until_deadline(deadline)) {
    size_t size = 0;
    const ByteSpan plaintext = realign_plaintext(bytes);
    const int result = SSL_write_ex(tls_.get(), plaintext.data(), plaintext.size(), &size);
    if (result == 1) return size;
    // A handshake message is partly received.
    check_tls_result(result);
    deadline = std::min(deadline, TimePoint::clock::now() + stall_timeout);
  }
}

void ClientSocket::send_tls_output(Duration stall_timeout) {
  // After an exception, no record may be sent twice.
  Bytes records = std::exchange(tls_output_, {});
  SSL_set_quiet_shutdown(tls_.get(), 1);
  send_to_socket(records, stall_timeout);
  SSL_set_quiet_shutdown(tls_.get(), 0);
  records.clear();
  tls_output_ = std::move(records);
}

void ClientSocket::send_to_socket(ByteSpan bytes, Duration stall_timeout) {
  TimePoint deadline = kNoDeadline;
  while (!bytes.empty()) {
    const std::optional<size_t> size = write_socket(bytes);
    if (!size) throw ConnectionClosed{};
    bytes.remove_prefix(*size);
    if (*size > 0) {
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

BIO* ClientSocket::create_bio() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "client");
    BIO_meth_set_read(method, [](BIO* bio, char* buffer, int capacity) {
      const std::optional<size_t> size =
          static_cast<ClientSocket*>(BIO_get_data(bio))->read_socket(buffer, capacity);
      BIO_clear_retry_flags(bio);
      if (size != 0) return static_cast<int>(size.value_or(0));
      BIO_set_retry_read(bio);
      return -1;
    });
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      Bytes& output = static_cast<ClientSocket*>(BIO_get_data(bio))->tls_output_;
      BIO_clear_retry_flags(bio);
      if (output.size() > kMaxTlsOutputSize) return -1;
      output.append(data, size);
      return size;
    });
    BIO_meth_set_ctrl(method,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  if (bio == nullptr) throw ConnectionClosed{};
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  return bio;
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
  if (!tls_) throw ConnectionClosed{};
  BIO* bio = create_bio();
  SSL_set_bio(tls_.get(), bio, bio);
  tls_size_ = malloc_usable_size(tls_.get());
  bio_ = bio;
  while (true) {
    const int result = SSL_accept(tls_.get());
    if (result != 1) check_tls_result(result);
    // The client may answer during this wait.
    const bool has_output = !tls_output_.empty();
    send_tls_output(deadline - TimePoint::clock::now());
    if (result == 1) return clear_buffer(tls_output_, kMaxRetainedTlsOutputSize);
    if (!has_output) wait_until_deadline(deadline);
  }
}

void ClientSocket::check_tls_result(int result) {
  const int error = SSL_get_error(tls_.get(), result);
  if (error == SSL_ERROR_WANT_READ) return;
  // The error queue belongs to the thread, and SSL_get_error of the next connection would read it.
  ERR_clear_error();
  SSL_set_quiet_shutdown(tls_.get(), 1);
  throw ConnectionClosed{};
}

}  // namespace redoguard
