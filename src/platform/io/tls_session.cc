#include "platform/io/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include "common/base/check.h"

namespace redoguard {
namespace {

constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
// TLS 1.3 allows 2^24.5 records per AES-GCM key, and OpenSSL never updates a key by itself. This limit is low
// enough that a message of 40 MiB, as in the tests, crosses an update.
constexpr uint64_t kRecordsPerKey = 2048;
// OpenSSL's own buffer holds one record. With a larger one, it moves all buffered bytes after each record.
constexpr size_t kInputBufferSize = 112 * kKibibyte;
// OpenSSL copies a record to offset 8 of a page-aligned buffer. On AMD Zen 4, memcpy is 20 times slower if
// the destination's offset in its page is 1 to 15 bytes above the source's.
constexpr size_t kPartialRecordOffset = 64;

BIO* create_bio(const BIO_METHOD* method, void* data) {
  BIO* bio = BIO_new(method);
  REDOGUARD_CHECK(bio != nullptr);
  BIO_set_data(bio, data);
  BIO_set_init(bio, 1);
  return bio;
}

// BIO_s_mem would also clear each byte before and after its use.
BIO* create_output_bio(Bytes& output) {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "output");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<Bytes*>(BIO_get_data(bio))->append(data, size);
      return size;
    });
    BIO_meth_set_ctrl(method,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return create_bio(kMethod, &output);
}

}  // namespace

TlsSession::TlsSession(SSL_CTX* context, int descriptor, bool is_server)
    : session_(SSL_new(context)),
      descriptor_(descriptor),
      input_buffer_(std::make_unique_for_overwrite<char[]>(kInputBufferSize)),
      partial_record_(kPartialRecordOffset, 0) {
  REDOGUARD_CHECK(session_ != nullptr);
  SSL_set_bio(session_, create_input_bio(), create_output_bio(output_));
  SSL_set_read_ahead(session_, 1);
  (is_server ? SSL_set_accept_state : SSL_set_connect_state)(session_);
}

TlsSession::~TlsSession() { SSL_free(session_); }

// It never reports the end of the stream as such. Messages carry their sizes, so a truncation needs no
// close_notify to be noticed.
BIO* TlsSession::create_input_bio() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "input");
    BIO_meth_set_read(method, [](BIO* bio, char* data, int size) {
      const ssize_t result =
          static_cast<TlsSession*>(BIO_get_data(bio))->read_ciphertext(std::span(data, size));
      BIO_clear_retry_flags(bio);
      if (result < 0 && errno == EAGAIN) BIO_set_retry_read(bio);
      return static_cast<int>(result);
    });
    BIO_meth_set_ctrl(method, [](BIO*, int, long, void*) { return 0L; });
    return method;
  }();
  return create_bio(kMethod, this);
}

ssize_t TlsSession::read_ciphertext(std::span<char> buffer) {
  if (!input_.empty()) {
    const size_t size = input_.copy(buffer.data(), buffer.size());
    input_.remove_prefix(size);
    return static_cast<ssize_t>(size);
  }
  std::array<iovec, 2> vectors{{{buffer.data(), buffer.size()}, {input_buffer_.get(), kInputBufferSize}}};
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t size = ::recvmsg(descriptor_, &message, MSG_DONTWAIT);
  if (size <= std::ssize(buffer)) return size;
  input_ = {input_buffer_.get(), size - buffer.size()};
  return std::ssize(buffer);
}

Result<bool> TlsSession::continue_handshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(session_);
  if (result == 1) return true;
  return check_failure(result).map([] { return false; });
}

Result<size_t> TlsSession::read_bytes(std::span<char> buffer) {
  // Clearing an empty queue costs as much as decrypting a small record.
  if (ERR_peek_error() != 0) ERR_clear_error();
  size_t size = 0;
  const int result = SSL_read_ex(session_, buffer.data(), buffer.size(), &size);
  if (result == 1) return size;
  return check_failure(result).map([] { return size_t{0}; });
}

bool TlsSession::has_buffered_input() const { return !input_.empty() || SSL_has_pending(session_) == 1; }

Result<size_t> TlsSession::encrypt_pieces(std::span<const ByteSpan> pieces, size_t max_size) {
  size_t size = 0;
  bool is_written = true;
  const auto get_partial_record = [this] { return ByteSpan(partial_record_).substr(kPartialRecordOffset); };
  for (size_t index = 0; index < pieces.size(); ++index) {
    ByteSpan piece = pieces[index].substr(0, max_size - size);
    size += piece.size();
    while (!piece.empty() && is_written) {
      ByteSpan record = piece.substr(0, kRecordSize - get_partial_record().size());
      piece.remove_prefix(record.size());
      const bool is_complete =
          get_partial_record().size() + record.size() == kRecordSize || index + 1 == pieces.size();
      if (!is_complete || !get_partial_record().empty()) {
        partial_record_.append(record);
        record = get_partial_record();
      }
      if (is_complete) is_written = write_record(record);
    }
  }
  if (is_written && (get_partial_record().empty() || write_record(get_partial_record()))) return size;
  return make_error(ErrorCode::kUnavailable, "the TLS session has failed");
}

void TlsSession::consume_output(size_t size) {
  output_offset_ += size;
  if (output_offset_ < output_.size()) return;
  output_.clear();
  output_offset_ = 0;
}

bool TlsSession::write_record(ByteSpan plaintext) {
  if (++record_count_ % kRecordsPerKey == 0 && SSL_key_update(session_, SSL_KEY_UPDATE_NOT_REQUESTED) != 1) {
    return false;
  }
  const int size = static_cast<int>(plaintext.size());
  const bool is_written = SSL_write(session_, plaintext.data(), size) == size;
  partial_record_.resize(kPartialRecordOffset);
  return is_written;
}

Result<> TlsSession::check_failure(int result) const {
  const int error = SSL_get_error(session_, result);
  if (error == SSL_ERROR_WANT_READ) return {};
  const char* reason = error == SSL_ERROR_SSL ? ERR_reason_error_string(ERR_peek_error()) : nullptr;
  ERR_clear_error();
  if (reason == nullptr) return make_error(ErrorCode::kUnavailable, "connection closed");
  return make_error(ErrorCode::kInvalidArgument, "{}", reason);
}

}  // namespace redoguard
