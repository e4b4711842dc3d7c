#pragma once

#include <deque>
#include <span>

#include "common/runtime/runtime.h"
#include "platform/io/payload_compression.h"

namespace redoguard {

// On a socket, a message is this prefix, its header and its payload.
struct MessagePrefix {
  uint64_t request_id = 0;
  uint32_t header_size = 0;
  uint32_t payload_size = 0;
  uint16_t type = 0;
  uint16_t is_compressed = 0;  // Whether the payload is.
  ClusterVersion version = 0;
  uint16_t reserved = 0;

  [[nodiscard]] size_t get_message_size() const { return sizeof(MessagePrefix) + header_size + payload_size; }
};
static_assert(sizeof(MessagePrefix) == 24);

// The messages whose payloads may be compressed.
enum class CompressionScope : uint8_t { kNone, kResponses, kAll };

// The encoded messages that wait for a socket. Headers are copied and payloads are shared.
class MessageQueue {
 public:
  void set_compression_scope(CompressionScope scope) { compression_scope_ = scope; }
  void append_message(Message message);
  // Stores the first pieces of the queue in `pieces`, and returns their count.
  [[nodiscard]] size_t list_pieces(std::span<ByteSpan> pieces) const;
  void consume_bytes(size_t size);
  [[nodiscard]] size_t get_size() const { return size_; }

 private:
  // Bytes of headers_, and the payload after them. Only the last entry can lack a payload.
  struct Entry {
    size_t header_size = 0;
    SharedBytes payload;
  };

  CompressionScope compression_scope_ = CompressionScope::kNone;
  PayloadCompressor compressor_;
  Bytes headers_;  // Each prefix and header.
  size_t header_offset_ = 0;
  std::deque<Entry> entries_;
  size_t size_ = 0;
};

}  // namespace redoguard
