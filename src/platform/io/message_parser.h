#pragma once

#include "platform/io/message_queue.h"
#include "platform/io/receive_buffer_pool.h"

namespace redoguard {

// Splits the bytes of a socket into messages. Payloads refer to the receive buffers.
class MessageParser {
 public:
  explicit MessageParser(std::shared_ptr<ReceiveBufferPool> pool) : pool_(std::move(pool)) {}

  // Where the next bytes are to be received; never empty. Requires that take_message has returned nothing.
  [[nodiscard]] std::span<char> prepare_buffer();
  void commit_bytes(size_t size) { end_ += size; }
  // The next complete message. Its header is valid until the next call.
  [[nodiscard]] std::optional<Message> take_message();
  // Whether take_message has met a malformed payload. It returns no further message then.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  // Of the message at begin_, as far as it is known.
  [[nodiscard]] size_t get_message_size() const;

  std::shared_ptr<ReceiveBufferPool> pool_;
  std::shared_ptr<char> buffer_;
  size_t capacity_ = 0;
  size_t shared_end_ = 0;  // Payloads may refer to the bytes before it.
  size_t begin_ = 0;
  size_t end_ = 0;
  bool was_last_message_large_ = false;
  bool has_failed_ = false;
};

}  // namespace redoguard
