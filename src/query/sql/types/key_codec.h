#pragma once

// The order of values, and a self-delimiting encoding whose memcmp order equals it.

#include "query/sql/types/arena.h"

namespace redoguard::sql {

// Negative, zero or positive. Neither value is NULL.
[[nodiscard]] int compare_values(TypeId type, Value left, Value right);
[[nodiscard]] inline int compare_integers(Value left, Value right) {
  return left.get_integer() < right.get_integer() ? -1 : left.get_integer() > right.get_integer() ? 1 : 0;
}

// `value` is not NULL. Equal values have equal encodings, so numeric loses its scale, char its padding, and
// an interval its division into months, days and time.
void append_key_value(TypeId type, Value value, Bytes& key);
// Whether take_key_value restores every value of `type` exactly.
[[nodiscard]] bool is_determined_by_key(Type type);
// Removes one value from the front of `key`. The result borrows from `key` or `arena`.
[[nodiscard]] Value take_key_value(TypeId type, ByteSpan& key, Arena& arena);

struct SortOrder {
  bool is_descending = false;
  bool has_nulls_first = false;

  friend bool operator==(const SortOrder&, const SortOrder&) = default;
};
// The first byte of a sort key.
[[nodiscard]] inline char get_null_marker(bool is_null, SortOrder order) {
  return is_null == order.has_nulls_first ? 0 : 1;
}
// `value` may be NULL.
void append_sort_key(TypeId type, Value value, SortOrder order, Bytes& key);

// The smallest key above all keys that start with `prefix`; nullopt if there is none.
[[nodiscard]] std::optional<Bytes> get_prefix_end(Bytes prefix);

}  // namespace redoguard::sql
