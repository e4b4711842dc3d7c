#include "platform/io/message_batch.h"

#include "common/base/check.h"

namespace redoguard {
namespace {

constexpr size_t kSharedBufferSize = 256 * kKibibyte;
// A message above this size gets its own buffer. What was read before its prefix is parsed must be copied
// there, so reads are limited, and more so where another large message is likely.
constexpr size_t kLargeMessageSize = 64 * kKibibyte;
constexpr size_t kReadSize = 128 * kKibibyte;
constexpr size_t kReadSizeAfterLargeMessage = 16 * kKibibyte;

}  // namespace

void MessageBatch::append_message(Message message) {
  REDOGUARD_CHECK(message.header.size() <= kMaxPayloadSize && message.payload.size() <= kMaxPayloadSize,
                  "header_size={} payload_size={}", message.header.size(), message.payload.size());
  const MessagePrefix prefix{message.request_id, static_cast<uint32_t>(message.header.size()),
                             static_cast<uint32_t>(message.payload.size()), message.type};
  headers_.append(get_object_bytes(prefix)).append(message.header);
  if (!message.payload.empty()) payloads_.push_back({headers_.size(), std::move(message.payload)});
  encoded_size_ += prefix.get_message_size();
}

void MessageBatch::visit_messages(const std::function<bool(const Message&)>& handler) && {
  auto payload = payloads_.begin();
  for (ByteSpan input = headers_; !input.empty();) {
    const auto prefix = load_unaligned<MessagePrefix>(input.data());
    Message message{prefix.type, prefix.request_id, input.substr(sizeof(prefix), prefix.header_size)};
    if (prefix.payload_size != 0) message.payload = std::move((payload++)->bytes);
    if (!handler(message)) return;
    input.remove_prefix(sizeof(prefix) + prefix.header_size);
  }
}

void MessageBatch::append_encoding(std::deque<SharedBytes>& chunks) && {
  const SharedBytes headers(std::move(headers_));
  size_t offset = 0;
  for (Payload& payload : payloads_) {
    chunks.push_back(headers.get_slice(offset, payload.header_end - offset));
    chunks.push_back(std::move(payload.bytes));
    offset = payload.header_end;
  }
  if (offset < headers.size()) chunks.push_back(headers.get_slice(offset));
}

std::span<char> MessageParser::prepare_buffer() {
  const size_t received_size = end_ - begin_;
  const size_t message_size = received_size >= sizeof(MessagePrefix)
                                  ? load_unaligned<MessagePrefix>(buffer_.get() + begin_).get_message_size()
                                  : sizeof(MessagePrefix);
  const bool is_large = message_size > kLargeMessageSize;
  if (begin_ + message_size > capacity_) {
    // The slack lets the read that completes a large message also fetch the next prefix.
    capacity_ = is_large ? message_size + sizeof(MessagePrefix) : kSharedBufferSize;
    std::shared_ptr<char> buffer = pool_->allocate_buffer(capacity_);
    if (received_size != 0) std::memcpy(buffer.get(), buffer_.get() + begin_, received_size);
    buffer_ = std::move(buffer);
    begin_ = 0;
    end_ = received_size;
  }
  size_t read_size = was_last_message_large_ ? kReadSizeAfterLargeMessage : kReadSize;
  if (is_large) read_size = message_size - received_size + sizeof(MessagePrefix);
  return {buffer_.get() + end_, std::min(read_size, capacity_ - end_)};
}

MessageBatch MessageParser::commit_bytes(size_t size) {
  end_ += size;
  MessageBatch batch;
  while (end_ - begin_ >= sizeof(MessagePrefix)) {
    const auto prefix = load_unaligned<MessagePrefix>(buffer_.get() + begin_);
    if (end_ - begin_ < prefix.get_message_size()) break;
    const char* header = buffer_.get() + begin_ + sizeof(prefix);
    Message message{prefix.type, prefix.request_id, {header, prefix.header_size}};
    if (prefix.payload_size != 0)
      message.payload = {buffer_, {header + prefix.header_size, prefix.payload_size}};
    batch.append_message(std::move(message));
    begin_ += prefix.get_message_size();
    was_last_message_large_ = prefix.get_message_size() > kLargeMessageSize;
  }
  if (was_last_message_large_ && begin_ == end_) {
    buffer_.reset();  // An idle connection must not keep a large buffer.
    capacity_ = begin_ = end_ = 0;
  }
  return batch;
}

}  // namespace redoguard
