#pragma once

#include <memory_resource>
#include <vector>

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
    std::vector<ByteSpan> values;
    size_t value_index = 0;
  };

  // These return whether there is a combination.
  bool sort_values();
  bool advance_indexes();

  std::pmr::monotonic_buffer_resource resource_;
  std::vector<Column> columns_;
  size_t memory_size_ = 0;
  bool is_reverse_;
  bool is_started_ = false;
  bool is_exhausted_ = false;
};

}  // namespace redoguard::sql
