#include "platform/io/message_parser.h"

namespace redoguard {
namespace {

constexpr size_t kSharedBufferSize = 256 * kKibibyte;
// A message above this size gets its own buffer. What was read before its prefix is parsed must be copied
// there, so reads are limited, and more so where another large message is likely.
constexpr size_t kLargeMessageSize = 64 * kKibibyte;
constexpr size_t kReadSize = 128 * kKibibyte;
constexpr size_t kReadSizeAfterLargeMessage = 16 * kKibibyte;

}  // namespace

size_t MessageParser::get_message_size() const {
  if (end_ - begin_ < sizeof(MessagePrefix)) return sizeof(MessagePrefix);
  return load_unaligned<MessagePrefix>(buffer_.get() + begin_).get_message_size();
}

std::span<char> MessageParser::prepare_buffer() {
  const size_t received_size = end_ - begin_;
  if (received_size == 0) begin_ = end_ = shared_end_;  // These bytes are still in the processor's cache.
  const size_t message_size = get_message_size();
  const bool is_large = message_size > kLargeMessageSize;
  if (begin_ + message_size > capacity_) {
    // The slack lets the read that completes a large message also fetch the next prefix.
    capacity_ = is_large ? message_size + sizeof(MessagePrefix) : kSharedBufferSize;
    std::shared_ptr<char> buffer = pool_->allocate_buffer(capacity_);
    if (received_size != 0) std::memcpy(buffer.get(), buffer_.get() + begin_, received_size);
    buffer_ = std::move(buffer);
    shared_end_ = begin_ = 0;
    end_ = received_size;
  }
  size_t read_size = was_last_message_large_ ? kReadSizeAfterLargeMessage : kReadSize;
  if (is_large) read_size = message_size - received_size + sizeof(MessagePrefix);
  return {buffer_.get() + end_, std::min(read_size, capacity_ - end_)};
}

std::optional<Message> MessageParser::take_message() {
  if (was_last_message_large_ && begin_ == end_) {
    buffer_.reset();  // An idle connection must not keep a large buffer.
    capacity_ = shared_end_ = begin_ = end_ = 0;
  }
  const size_t message_size = get_message_size();
  if (has_failed_ || end_ - begin_ < message_size) return std::nullopt;
  const auto prefix = load_unaligned<MessagePrefix>(buffer_.get() + begin_);
  const char* header = buffer_.get() + begin_ + sizeof(prefix);
  has_failed_ = !get_process_versions().adopt_version(prefix.version);
  if (has_failed_) return std::nullopt;
  Message message{prefix.type, prefix.request_id, {header, prefix.header_size}, {}, prefix.version};
  begin_ += message_size;
  was_last_message_large_ = message_size > kLargeMessageSize;
  const ByteSpan payload(header + prefix.header_size, prefix.payload_size);
  if (prefix.is_compressed != 0) {
    std::optional<SharedBytes> decompressed = decompress_payload(payload);
    has_failed_ = !decompressed;
    if (!decompressed) return std::nullopt;
    message.payload = std::move(*decompressed);
  } else if (!payload.empty()) {
    message.payload = {buffer_, payload};
    shared_end_ = begin_;
  }
  return message;
}

}  // namespace redoguard
