#pragma once

#include <memory>
#include <optional>

#include "common/base/memory_budget.h"

namespace redoguard {

class InputSource {
 public:
  virtual ~InputSource() = default;
  // Waits for at least one byte, or throws.
  virtual size_t receive_bytes(char* buffer, size_t capacity, bool is_inside_message) = 0;
  // Neither waits nor throws; returns 0 if nothing has arrived.
  virtual size_t receive_available_bytes(char* buffer, size_t capacity) = 0;
};

struct FrontendMessage {
  char type = 0;
  ByteSpan body;          // Valid until the next read.
  uint64_t position = 0;  // Offset in the connection's input.
};

// Splits the input of a connection into messages, and can return to an earlier one. The buffer grows only
// with the bytes that have arrived. Methods throw SessionTerminated for an invalid length or an exhausted
// budget.
class MessageReader {
 public:
  // Before authentication, and for messages that hold only names.
  static constexpr size_t kMaxSmallMessageSize = 10000;
  static constexpr size_t kMaxMessageSize = 128 * kMebibyte;
  static constexpr size_t kMaxLookaheadCapacity = kMebibyte;

  // For an authenticated client.
  [[nodiscard]] static size_t get_max_message_size(char type);

  MessageReader(InputSource& source, MemoryBudget& large_message_budget, MemoryBudget& lookahead_budget)
      : source_(source), charge_(large_message_budget), lookahead_charge_(lookahead_budget) {}

  // A message without a type byte.
  [[nodiscard]] ByteSpan read_startup_packet();
  [[nodiscard]] FrontendMessage read_authentication_message();
  // Keeps the input from `retained_position` on for rewind_input.
  [[nodiscard]] FrontendMessage read_message(std::optional<uint64_t> retained_position) {
    retained_offset_ = retained_position ? get_buffer_offset(*retained_position) : read_offset_;
    return read_typed_message(true);
  }
  void rewind_input(uint64_t position) { read_offset_ = get_buffer_offset(position); }
  // Appends to the unread input what has arrived, and returns whether there was any. Invalidates the last
  // message.
  [[nodiscard]] bool receive_available_input();
  [[nodiscard]] ByteSpan get_unread_input() const {
    return {buffer_.get() + read_offset_, end_offset_ - read_offset_};
  }

  // Prefetches as much free space as the last input has filled.
  void prefetch_free_space() const;

  [[nodiscard]] uint64_t get_position() const { return base_position_ + read_offset_; }
  [[nodiscard]] bool has_buffered_input() const { return read_offset_ < end_offset_; }
  // Whether the next message has begun to arrive and has `type`.
  [[nodiscard]] bool has_buffered_message(char type) const {
    return has_buffered_input() && buffer_[read_offset_] == type;
  }

 private:
  // Throws SessionTerminated unless `position` has been read and is still in the buffer.
  [[nodiscard]] size_t get_buffer_offset(uint64_t position) const;
  FrontendMessage read_typed_message(bool is_authenticated);
  ByteSpan read_body(size_t length_offset, size_t max_size);
  void fill_buffer(size_t unread_size) {
    if (end_offset_ - read_offset_ < unread_size) receive_input(unread_size);
  }
  void receive_input(size_t unread_size);
  // For a full buffer.
  [[nodiscard]] size_t get_next_capacity() const;
  // Charges only the part of the buffer that a large message of `message_size` needs.
  void move_to_buffer(size_t capacity, size_t message_size);

  InputSource& source_;
  MemoryCharge charge_;
  MemoryCharge lookahead_charge_;
  std::unique_ptr<char[]> buffer_;
  size_t capacity_ = 0;
  uint64_t base_position_ = 0;  // Of the buffer's first byte.
  size_t retained_offset_ = 0;
  size_t read_offset_ = 0;
  size_t end_offset_ = 0;
  size_t last_input_size_ = 0;
};

}  // namespace redoguard
