#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <memory_resource>

#include "common/base/bytes.h"

namespace redoguard::sql {

// Enumerates the distinct combinations of the values of some key columns in key order, without storing them.
// Charges the current WorkMeter.
class KeyCombinations {
 public:
  KeyCombinations(size_t column_count, bool is_reverse) : columns_(column_count), is_reverse_(is_reverse) {}

  // Before the first call of take_next_key. No encoding of a column may be a prefix of another.
  void add_value(size_t column_index, ByteSpan encoding);
  // Returns false after the last combination. Without columns there is one, which is empty.
  [[nodiscard]] bool take_next_key(Bytes& key);

 private:
  struct Column {
    absl::InlinedVector<ByteSpan, 2> values;
    size_t value_index = 0;
  };

  // These return whether there is a combination.
  bool sort_values();
  bool advance_indexes();

  std::array<char, 64> initial_buffer_;
  std::pmr::monotonic_buffer_resource resource_{initial_buffer_.data(), initial_buffer_.size()};
  absl::InlinedVector<Column, 1> columns_;
  size_t memory_size_ = 0;
  bool is_reverse_;
  bool is_started_ = false;
  bool is_exhausted_ = false;
};

}  // namespace redoguard::sql
