#pragma once

#include <deque>
#include <span>
#include <vector>

#include "common/runtime/runtime.h"
#include "platform/io/receive_buffer_pool.h"

namespace redoguard {

// On a socket, a message is this prefix, its header and its payload.
struct MessagePrefix {
  uint64_t request_id = 0;
  uint32_t header_size = 0;
  uint32_t payload_size = 0;
  uint16_t type = 0;
  std::array<uint16_t, 3> reserved{};

  [[nodiscard]] size_t get_message_size() const { return sizeof(MessagePrefix) + header_size + payload_size; }
};
static_assert(sizeof(MessagePrefix) == 24);

// Messages that cross a thread or a socket together. Headers are copied and payloads are shared.
class MessageBatch {
 public:
  void append_message(Message message);
  // Consumes the batch. Stops when `handler` returns false.
  void visit_messages(const std::function<bool(const Message&)>& handler) &&;
  // Consumes the batch and appends its socket encoding.
  void append_encoding(std::deque<SharedBytes>& chunks) &&;
  [[nodiscard]] size_t get_encoded_size() const { return encoded_size_; }

 private:
  struct Payload {
    size_t header_end = 0;  // Offset in headers_.
    SharedBytes bytes;
  };

  Bytes headers_;  // Each prefix and header.
  std::vector<Payload> payloads_;
  size_t encoded_size_ = 0;
};

// Splits the bytes of a socket into messages. Payloads refer to the receive buffers.
class MessageParser {
 public:
  explicit MessageParser(std::shared_ptr<ReceiveBufferPool> pool) : pool_(std::move(pool)) {}

  // Where the next bytes are to be received; never empty.
  [[nodiscard]] std::span<char> prepare_buffer();
  // Returns the messages that the `size` bytes received into that buffer complete.
  [[nodiscard]] MessageBatch commit_bytes(size_t size);

 private:
  std::shared_ptr<ReceiveBufferPool> pool_;
  std::shared_ptr<char> buffer_;
  size_t capacity_ = 0;
  size_t begin_ = 0;  // Of the incomplete message.
  size_t end_ = 0;
  bool was_last_message_large_ = false;
};

}  // namespace redoguard
