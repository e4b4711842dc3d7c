#include "platform/io/socket_channel.h"

#include <sys/socket.h>

#include "common/runtime/rpc.h"

namespace redoguard {
namespace {

constexpr size_t kMaxPiecesPerWrite = 128;
// Of one socket in one iteration, so that bulk data delays the loop's other work by at most about 0.2 ms.
constexpr size_t kMaxReadSize = 512 * kKibibyte;
constexpr size_t kMaxWriteSize = 384 * kKibibyte;

}  // namespace

SocketChannel::SocketChannel(LoopThread& loop, std::shared_ptr<ReceiveBufferPool> pool,
                             CompressionScope compression_scope)
    : Channel(loop),
      compression_scope_(compression_scope),
      parser_(std::move(pool)),
      input_timer_(loop.create_timer([this] { read_messages(); })),
      output_timer_(loop.create_output_timer([this] { write_messages(); })) {}

void SocketChannel::start_transfer(AuthenticatedSocket socket) {
  if (is_closed()) return;
  on_cancellation_ = nullptr;
  socket_ = std::move(socket);
  watched_events_ = EPOLLIN;
  if (!get_loop().change_watch(EPOLL_CTL_ADD, socket_.descriptor, watched_events_, this))
    return fail_channel();
  input_timer_->start_after(0ns);
  output_timer_->start_after(0ns);
}

void SocketChannel::send_message(Message message) {
  if (watched_events_ == EPOLLIN) output_timer_->start_after(0ns);
  if (socket_.tls && compression_scope_ != CompressionScope::kNone &&
      message.payload.size() >= PayloadCompressor::kMinSize) {
    const bool is_link_fast = is_faster_than_compression(socket_.descriptor.get_number());
    output_.set_compression_scope(is_link_fast ? CompressionScope::kNone : compression_scope_);
  }
  output_.append_message(std::move(message));
}

size_t SocketChannel::get_queued_size() const {
  return output_.get_size() + (socket_.tls ? socket_.tls->get_output().size() : 0);
}

void SocketChannel::close_transport() {
  if (on_cancellation_) std::exchange(on_cancellation_, nullptr)();
  if (watched_events_ != 0) get_loop().change_watch(EPOLL_CTL_DEL, socket_.descriptor, 0, this);
  socket_ = {};
  output_ = {};
  input_timer_.reset();
  output_timer_.reset();
}

void SocketChannel::process_events(uint32_t events) {
  if ((events & EPOLLOUT) != 0) output_timer_->start_after(0ns);
  if ((events & ~EPOLLOUT) != 0) read_messages();
}

void SocketChannel::read_messages() {
  const auto self = shared_from_this();
  for (size_t total_size = 0; total_size < kMaxReadSize;) {
    const std::span<char> buffer = parser_.prepare_buffer();
    const std::optional<size_t> size = read_bytes(buffer);
    if (!size) return fail_channel();
    if (*size == 0) return;
    ++read_count_;
    total_size += *size;
    parser_.commit_bytes(*size);
    while (const std::optional<Message> message = parser_.take_message()) deliver_permitted_message(*message);
    if (parser_.has_failed()) fail_channel();
    if (is_closed()) return;
    const bool may_have_input = socket_.tls ? socket_.tls->has_buffered_input() : *size == buffer.size();
    if (!may_have_input) return;
  }
  if (socket_.tls) input_timer_->start_after(0ns);
}

void SocketChannel::deliver_permitted_message(const Message& message) {
  if (socket_.filter == nullptr || socket_.filter(message)) return deliver_message(message);
  if (message.request_id == 0) return fail_channel();
  const Bytes error = encode_value(
      Error{ErrorCode::kInvalidArgument,
            fmt::format("the backup credentials do not permit this request: type={}", message.type)});
  send_message({kErrorMessageType, message.request_id, error});
}

std::optional<size_t> SocketChannel::read_bytes(std::span<char> buffer) const {
  if (socket_.tls) {
    const Result<size_t> size = socket_.tls->read_bytes(buffer);
    return size ? std::optional(*size) : std::nullopt;
  }
  const ssize_t size = ::recv(socket_.descriptor.get_number(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size > 0) return size;
  return size < 0 && errno == EAGAIN ? std::optional<size_t>(0) : std::nullopt;
}

void SocketChannel::write_messages() {
  const std::optional<size_t> size = get_queued_size() == 0 ? 0 : write_bytes();
  // The read side then reports the failure, once it has delivered what the peer sent.
  if (!size) ::shutdown(socket_.descriptor.get_number(), SHUT_RDWR);
  const uint32_t events = size && get_queued_size() != 0 ? EPOLLIN | EPOLLOUT : EPOLLIN;
  if (std::exchange(watched_events_, events) != events)
    get_loop().change_watch(EPOLL_CTL_MOD, socket_.descriptor, events, this);
}

std::optional<size_t> SocketChannel::write_bytes() {
  std::array<ByteSpan, kMaxPiecesPerWrite> piece_buffer;
  const std::span pieces = std::span(piece_buffer).first(output_.list_pieces(piece_buffer));
  if (!socket_.tls) {
    const std::optional<size_t> size = write_pieces(pieces, kMaxWriteSize);
    output_.consume_bytes(size.value_or(0));
    return size;
  }
  if (socket_.tls->get_output().empty()) {
    const Result<size_t> plaintext_size = socket_.tls->encrypt_pieces(pieces, kMaxWriteSize);
    if (!plaintext_size) return std::nullopt;
    output_.consume_bytes(*plaintext_size);
  }
  const std::optional<size_t> size = write_pieces(std::array{socket_.tls->get_output()}, SIZE_MAX);
  socket_.tls->consume_output(size.value_or(0));
  return size;
}

std::optional<size_t> SocketChannel::write_pieces(std::span<const ByteSpan> pieces, size_t max_size) const {
  std::array<iovec, kMaxPiecesPerWrite> vectors;
  msghdr message{.msg_iov = vectors.data()};
  for (; message.msg_iovlen < pieces.size() && max_size != 0; ++message.msg_iovlen) {
    const ByteSpan piece = pieces[message.msg_iovlen].substr(0, max_size);
    vectors[message.msg_iovlen] = {const_cast<char*>(piece.data()), piece.size()};
    max_size -= piece.size();
  }
  const ssize_t size = ::sendmsg(socket_.descriptor.get_number(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size >= 0) return size;
  return errno == EAGAIN ? std::optional<size_t>(0) : std::nullopt;
}

}  // namespace redoguard
