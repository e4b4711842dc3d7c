#include "commands/bench/wire_stream.h"

#include <malloc.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include "common/fiber/cache_prefetch.h"

namespace redoguard::bench {
namespace {

constexpr size_t kReadSize = 16 << 10;

}  // namespace

WireStream::WireStream(Connection connection)
    : connection_(std::move(connection)),
      tls_(static_cast<SSL*>(PQsslStruct(connection_.get(), "OpenSSL"))),
      socket_(PQsocket(connection_.get())) {
  if (tls_ == nullptr) return;
  tls_size_ = malloc_usable_size(tls_);
  // Otherwise each record takes one system call for its header and one for its body.
  SSL_set_read_ahead(tls_, 1);
  // The connections of a thread then reuse the same buffers, which stay in the processor's cache.
  SSL_set_mode(tls_, SSL_MODE_RELEASE_BUFFERS);
  // libpq's BIO updates the connection object in each call. The program ignores SIGPIPE.
  if (SSL_set_fd(tls_, socket_) != 1) fail_stream();
}

void WireStream::prefetch_tls_state() const { prefetch_memory(tls_, tls_size_); }

void WireStream::send_bytes(std::string_view bytes) {
  if (unsent_output_.empty()) bytes.remove_prefix(write_socket(bytes));
  if (!bytes.empty()) unsent_output_.append(bytes);
}

void WireStream::flush_output() {
  if (!unsent_output_.empty()) unsent_output_.erase(0, write_socket(unsent_output_));
}

std::string_view WireStream::receive_bytes(std::string& buffer) {
  size_t size = kept_input_.size();
  if (buffer.size() < size) buffer.resize(size);
  kept_input_.copy(buffer.data(), size);
  kept_input_.clear();
  size_t read_size = 0;
  // epoll does not see the records that OpenSSL has read ahead.
  do {
    if (buffer.size() < size + kReadSize) buffer.resize(size + kReadSize);
    read_size = read_socket(std::span(buffer).subspan(size));
    size += read_size;
  } while (read_size != 0 && tls_ != nullptr && SSL_has_pending(tls_) == 1);
  return {buffer.data(), size};
}

void WireStream::fail_stream() {
  has_failed_ = true;
  shutdown(socket_, SHUT_RDWR);
}

size_t WireStream::write_socket(std::string_view bytes) {
  if (tls_ == nullptr) return check_socket_result(send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL));
  // libpq enables SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER, so the write can be repeated from unsent_output_.
  return check_tls_result(SSL_write(tls_, bytes.data(), static_cast<int>(bytes.size())));
}

size_t WireStream::read_socket(std::span<char> buffer) {
  if (tls_ == nullptr) return check_socket_result(recv(socket_, buffer.data(), buffer.size(), 0));
  return check_tls_result(SSL_read(tls_, buffer.data(), static_cast<int>(buffer.size())));
}

size_t WireStream::check_socket_result(ssize_t result) {
  if (result > 0) return result;
  if (result == 0 || (errno != EAGAIN && errno != EINTR)) fail_stream();
  return 0;
}

size_t WireStream::check_tls_result(int result) {
  if (result > 0) return result;
  const int error = SSL_get_error(tls_, result);
  if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) fail_stream();
  // SSL_get_error would attribute a queued error to the next connection of this thread.
  ERR_clear_error();
  return 0;
}

}  // namespace redoguard::bench
