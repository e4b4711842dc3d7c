#include "query/pgwire/message_reader.h"

#include <endian.h>

#include <algorithm>
#include <bit>

#include "common/fiber/cache_prefetch.h"
#include "query/session/errors.h"

namespace redoguard {
namespace {

constexpr size_t kNormalCapacity = 16 * kKibibyte;
constexpr size_t kLengthSize = sizeof(uint32_t);

}  // namespace

size_t MessageReader::get_max_message_size(char type) {
  // Query, Parse, Bind, CopyData, CopyFail and FunctionCall.
  const bool may_be_large =
      type == 'Q' || type == 'P' || type == 'B' || type == 'd' || type == 'f' || type == 'F';
  return may_be_large ? kMaxMessageSize : kMaxSmallMessageSize;
}

ByteSpan MessageReader::read_startup_packet() {
  retained_offset_ = read_offset_;
  return read_body(0, kMaxSmallMessageSize);
}

FrontendMessage MessageReader::read_authentication_message() {
  retained_offset_ = read_offset_;
  return read_typed_message(false);
}

size_t MessageReader::get_buffer_offset(uint64_t position) const {
  if (position < base_position_ || position > get_position()) {
    terminate_session(sqlstate::kInternalError, "input position={} is outside the retained range {} to {}",
                      position, base_position_, get_position());
  }
  return position - base_position_;
}

FrontendMessage MessageReader::read_typed_message(bool is_authenticated) {
  fill_buffer(1);
  FrontendMessage message{.type = buffer_[read_offset_], .position = get_position()};
  message.body = read_body(1, is_authenticated ? get_max_message_size(message.type) : kMaxSmallMessageSize);
  return message;
}

ByteSpan MessageReader::read_body(size_t length_offset, size_t max_size) {
  fill_buffer(length_offset + kLengthSize);
  const size_t length = be32toh(load_unaligned<uint32_t>(&buffer_[read_offset_ + length_offset]));
  if (length < kLengthSize || length > max_size) {
    terminate_session(length > max_size && max_size == kMaxMessageSize ? sqlstate::kProgramLimitExceeded
                                                                       : sqlstate::kProtocolViolation,
                      "invalid message length {}: expected {} to {}", length, kLengthSize, max_size);
  }
  fill_buffer(length_offset + length);
  const ByteSpan body(&buffer_[read_offset_] + length_offset + kLengthSize, length - kLengthSize);
  read_offset_ += length_offset + length;
  return body;
}

void MessageReader::receive_input(size_t unread_size) {
  while (end_offset_ - read_offset_ < unread_size) {
    if (end_offset_ == retained_offset_) {
      move_to_buffer(kNormalCapacity, unread_size);
      lookahead_charge_.release_memory();
    } else if (end_offset_ == capacity_) {
      move_to_buffer(get_next_capacity(), unread_size);
    }
    last_input_size_ =
        source_.receive_bytes(&buffer_[end_offset_], capacity_ - end_offset_, has_buffered_input());
    end_offset_ += last_input_size_;
  }
}

void MessageReader::prefetch_free_space() const {
  prefetch_memory(buffer_.get() + end_offset_,
                  std::min({last_input_size_, capacity_ - end_offset_, kNormalCapacity}));
}

size_t MessageReader::get_next_capacity() const {
  return end_offset_ - retained_offset_ > capacity_ / 2 ? 2 * capacity_ : capacity_;
}

bool MessageReader::receive_available_input() {
  if (end_offset_ == capacity_) {
    if (get_next_capacity() > kMaxLookaheadCapacity || !lookahead_charge_.set_size(get_next_capacity()))
      return false;
    move_to_buffer(get_next_capacity(), 0);
  }
  const size_t size = source_.receive_available_bytes(&buffer_[end_offset_], capacity_ - end_offset_);
  end_offset_ += size;
  return size > 0;
}

void MessageReader::move_to_buffer(size_t capacity, size_t message_size) {
  if (!charge_.set_size(std::min(capacity, std::bit_ceil(message_size)))) {
    terminate_session(sqlstate::kOutOfMemory, "the large messages of all connections exceed {} bytes",
                      charge_.get_limit());
  }
  const size_t retained_size = end_offset_ - retained_offset_;
  if (capacity == capacity_) {
    std::memmove(buffer_.get(), buffer_.get() + retained_offset_, retained_size);
  } else {
    auto buffer = std::make_unique_for_overwrite<char[]>(capacity);
    std::copy_n(buffer_.get() + retained_offset_, retained_size, buffer.get());
    buffer_ = std::move(buffer);
    capacity_ = capacity;
  }
  base_position_ += retained_offset_;
  read_offset_ -= retained_offset_;
  end_offset_ = retained_size;
  retained_offset_ = 0;
}

}  // namespace redoguard
