#pragma once

// The order of values, and a self-delimiting encoding whose memcmp order equals it.

#include "query/sql/arena.h"

namespace redoguard::sql {

// Negative, zero or positive. Neither value is NULL.
[[nodiscard]] int compare_values(TypeId type, Value left, Value right);
[[nodiscard]] inline int compare_integers(Value left, Value right) {
  return left.get_integer() < right.get_integer() ? -1 : left.get_integer() > right.get_integer() ? 1 : 0;
}

// `value` is not NULL. Equal values have equal encodings, so numeric loses its scale and char its padding.
void append_key_value(TypeId type, Value value, Bytes& key);
// Removes one value from the front of `key`. The result borrows from `key` or `arena`.
[[nodiscard]] Value take_key_value(TypeId type, ByteSpan& key, Arena& arena);

struct SortOrder {
  bool is_descending = false;
  bool has_nulls_first = false;
};
// `value` may be NULL.
void append_sort_key(TypeId type, Value value, SortOrder order, Bytes& key);

// The smallest key above all keys that start with `prefix`; nullopt if there is none.
[[nodiscard]] std::optional<Bytes> get_prefix_end(Bytes prefix);

}  // namespace redoguard::sql
