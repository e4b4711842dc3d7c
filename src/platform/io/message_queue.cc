#include "platform/io/message_queue.h"

#include <utility>

#include "common/base/check.h"

namespace redoguard {
namespace {

constexpr size_t kMaxIdleCapacity = 256 * kKibibyte;

}  // namespace

void MessageQueue::append_message(Message message) {
  REDOGUARD_CHECK(message.header.size() <= kMaxPayloadSize && message.payload.size() <= kMaxPayloadSize,
                  "header_size={} payload_size={}", message.header.size(), message.payload.size());
  const bool is_in_scope = compression_scope_ == CompressionScope::kAll ||
                           (compression_scope_ == CompressionScope::kResponses && message.request_id != 0);
  const std::optional<SharedBytes> compressed =
      is_in_scope ? compressor_.compress_payload(message.payload.get_span()) : std::nullopt;
  if (compressed) message.payload = *compressed;
  const MessagePrefix prefix{message.request_id,
                             static_cast<uint32_t>(message.header.size()),
                             static_cast<uint32_t>(message.payload.size()),
                             message.type,
                             static_cast<uint16_t>(compressed ? 1 : 0),
                             message.version};
  headers_.append(get_object_bytes(prefix)).append(message.header);
  if (entries_.empty() || !entries_.back().payload.empty()) entries_.emplace_back();
  entries_.back().header_size += sizeof(prefix) + message.header.size();
  entries_.back().payload = std::move(message.payload);
  size_ += prefix.get_message_size();
}

size_t MessageQueue::list_pieces(std::span<ByteSpan> pieces) const {
  size_t count = 0;
  const char* headers = headers_.data() + header_offset_;
  for (const Entry& entry : entries_) {
    for (const ByteSpan piece : {ByteSpan(headers, entry.header_size), entry.payload.get_span()}) {
      if (count == pieces.size()) return count;
      if (!piece.empty()) pieces[count++] = piece;
    }
    headers += entry.header_size;
  }
  return count;
}

void MessageQueue::consume_bytes(size_t size) {
  size_ -= size;
  while (size != 0) {
    Entry& entry = entries_.front();
    const size_t header_size = std::min(size, entry.header_size);
    const size_t payload_size = std::min(size - header_size, entry.payload.size());
    header_offset_ += header_size;
    size -= header_size + payload_size;
    if (header_size == entry.header_size && payload_size == entry.payload.size()) {
      entries_.pop_front();
    } else {
      entry = {entry.header_size - header_size, entry.payload.get_slice(payload_size)};
    }
  }
  if (2 * header_offset_ >= headers_.size()) headers_.erase(0, std::exchange(header_offset_, 0));
  if (headers_.empty() && headers_.capacity() > kMaxIdleCapacity) headers_.shrink_to_fit();
}

}  // namespace redoguard
