#include "platform/io/socket_channel.h"

#include <netinet/tcp.h>

#include <asio/write.hpp>

namespace redoguard {
namespace {

constexpr Duration kSetupTimeout = 10s;
constexpr int kKeepaliveIntervalSeconds = 5;
constexpr int kDeadPeerTimeoutMilliseconds = 30000;
// An idle loop with offloaded sockets writes batches up to this size itself, to save the thread switch.
constexpr size_t kMaxInlineWriteSize = 32 * kKibibyte;
// Reading pauses while the owner has this much to process.
constexpr size_t kMaxUndeliveredSize = 32 * kMebibyte;
constexpr size_t kMaxChunksPerWrite = 512;
// After this much the loop serves its other sockets, even if a fast reader never lets this one fill.
constexpr size_t kMaxUninterruptedWriteSize = 8 * kMebibyte;

}  // namespace

void configure_socket(TcpSocket& socket) {
  const auto set_option = [&](int level, int name, int value) {
    ::setsockopt(socket.native_handle(), level, name, &value, sizeof(value));
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kDeadPeerTimeoutMilliseconds);
}

SocketChannel::SocketChannel(LoopThread& owner_loop, LoopThread& socket_loop,
                             std::shared_ptr<ReceiveBufferPool> pool)
    : owner_loop_(owner_loop),
      socket_loop_(socket_loop),
      stream_(socket_loop.get_context()),
      parser_(std::move(pool)) {}

std::unique_ptr<Connection> SocketChannel::create_connection() {
  return std::make_unique<BatchedConnection>(owner_loop_, inbox_, shared_from_this());
}

void SocketChannel::start_setup_timeout() {
  setup_timer_ = socket_loop_.create_timer([this] { fail_channel(); });
  setup_timer_->start_after(kSetupTimeout);
}

void SocketChannel::start_transfer() {
  if (has_failed_) return;
  setup_timer_.reset();
  if (stream_.tls) {
    encryptor_.emplace(stream_.tls->native_handle());
  } else {
    plain_descriptor_ = stream_.socket.native_handle();
  }
  is_writable_ = true;
  write_queued();
  read_next();
}

void SocketChannel::fail_channel() {
  if (std::exchange(has_failed_, true)) return;
  setup_timer_.reset();
  // Closing here would let the owner's inline write reach a reused descriptor.
  std::error_code error;
  stream_.socket.shutdown(TcpSocket::shutdown_both, error);
  stream_.socket.cancel(error);
  owner_loop_.post_task([inbox = inbox_] { inbox->deliver_close(); });
}

void SocketChannel::close_transport() {
  socket_loop_.post_task([self = shared_from_this()] {
    self->has_failed_ = true;
    self->setup_timer_.reset();
    std::error_code error;
    self->stream_.socket.close(error);
  });
}

void SocketChannel::read_next() {
  if (has_failed_) return;
  const std::span<char> buffer = parser_.prepare_buffer();
  stream_.visit_stream([&](auto& stream) {
    stream.async_read_some(asio::buffer(buffer.data(), buffer.size()),
                           [self = shared_from_this()](std::error_code error, size_t size) {
                             if (error) return self->fail_channel();
                             ++self->read_count_;
                             self->deliver_batch(self->parser_.commit_bytes(size));
                           });
  });
}

void SocketChannel::deliver_batch(MessageBatch batch) {
  const size_t size = batch.get_encoded_size();
  if (size == 0) return read_next();
  if (&owner_loop_ == &socket_loop_) {
    inbox_->deliver_batch(std::move(batch));
    return read_next();
  }
  if (owner_loop_.has_commit_activity()) socket_loop_.record_commit_activity();
  const bool is_paused = (undelivered_size_ += size) > kMaxUndeliveredSize;
  owner_loop_.post_task([self = shared_from_this(), batch = std::move(batch), size, is_paused]() mutable {
    self->undelivered_size_ -= size;
    if (is_paused) self->socket_loop_.post_task([self] { self->read_next(); });
    self->inbox_->deliver_batch(std::move(batch));
  });
  if (!is_paused) read_next();
}

void SocketChannel::send_batch(MessageBatch batch) {
  const size_t size = batch.get_encoded_size();
  const bool was_idle = queued_size_.fetch_add(size) == 0;
  if (&owner_loop_ == &socket_loop_) {
    if (has_failed_) return;
    std::move(batch).append_encoding(output_);
    return write_queued();
  }
  auto chunks = std::make_shared<std::deque<SharedBytes>>();
  std::move(batch).append_encoding(*chunks);
  const int descriptor = plain_descriptor_;
  if (was_idle && descriptor >= 0 && size <= kMaxInlineWriteSize && !owner_loop_.is_busy() &&
      write_chunks(descriptor, *chunks) == 0) {
    return;
  }
  socket_loop_.post_task([self = shared_from_this(), chunks = std::move(chunks)] {
    if (self->has_failed_) return;
    std::ranges::move(*chunks, std::back_inserter(self->output_));
    self->write_queued();
  });
}

void SocketChannel::write_queued() {
  if (!is_writable_ || has_failed_ || output_.empty()) return;
  if (stream_.tls) return write_queued_tls();
  const int error_number = write_chunks(stream_.socket.native_handle(), output_);
  if (error_number == 0) return;
  is_writable_ = false;
  if (error_number != EAGAIN) return stop_writing();
  stream_.socket.async_wait(TcpSocket::wait_write, [self = shared_from_this()](std::error_code error) {
    if (error) return self->fail_channel();
    self->is_writable_ = true;
    self->write_queued();
  });
}

void SocketChannel::write_queued_tls() {
  size_t plaintext_size = 0;
  const ByteSpan ciphertext = encryptor_->encrypt_chunks(output_, plaintext_size);
  if (ciphertext.empty()) return fail_channel();
  is_writable_ = false;
  const auto continue_until_done = [](std::error_code error, size_t) { return error ? 0 : SIZE_MAX; };
  asio::async_write(stream_.socket, asio::buffer(ciphertext), continue_until_done,
                    [self = shared_from_this(), plaintext_size](std::error_code error, size_t) {
                      if (error) return self->stop_writing();
                      self->consume_chunks(self->output_, plaintext_size);
                      self->is_writable_ = true;
                      self->write_queued();
                    });
}

// The read side then reports the failure, once it has delivered what the peer sent.
void SocketChannel::stop_writing() {
  std::error_code error;
  stream_.socket.shutdown(TcpSocket::shutdown_both, error);
}

int SocketChannel::write_chunks(int descriptor, std::deque<SharedBytes>& chunks) {
  std::array<iovec, kMaxChunksPerWrite> vectors;
  size_t total_size = 0;
  while (!chunks.empty()) {
    if (total_size >= kMaxUninterruptedWriteSize) return EAGAIN;
    msghdr message{.msg_iov = vectors.data(), .msg_iovlen = std::min(chunks.size(), vectors.size())};
    for (size_t index = 0; index < message.msg_iovlen; ++index) {
      vectors[index] = {const_cast<char*>(chunks[index].data()), chunks[index].size()};
    }
    const ssize_t written_size = ::sendmsg(descriptor, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (written_size < 0) return errno;
    consume_chunks(chunks, written_size);
    total_size += written_size;
  }
  return 0;
}

void SocketChannel::consume_chunks(std::deque<SharedBytes>& chunks, size_t size) {
  queued_size_ -= size;
  while (size != 0 && size >= chunks.front().size()) {
    size -= chunks.front().size();
    chunks.pop_front();
  }
  if (size != 0) chunks.front() = chunks.front().get_slice(size);
}

}  // namespace redoguard
