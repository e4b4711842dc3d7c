#pragma once

// The lookup of referenced rows, and the errors of foreign keys. `values` has one element per column of
// `key`. Functions throw SqlError.

#include "query/sql/table/table.h"
#include "query/tree/tree_store.h"

namespace redoguard::sql {

// The result of append_encoded_value for the given columns of `row`.
[[nodiscard]] Bytes encode_columns(const Table& table, std::span<const size_t> column_indexes,
                                   const Value* row);
// The values borrow from `bytes`.
[[nodiscard]] std::vector<Value> decode_columns(const Table& table, std::span<const size_t> column_indexes,
                                                ByteSpan bytes);

// `index` belongs to the parent table.
[[nodiscard]] bool is_referenced_index(const Index& index, const ForeignKey& key);
// Whether `row` of `child` needs a parent row. Throws 23503 if it has only some NULLs under MATCH FULL.
[[nodiscard]] bool needs_parent_row(const Table& child, const ForeignKey& key, const Value* row);
[[nodiscard]] bool has_parent_row(TreeStore& store, const Table& parent, const ForeignKey& key,
                                  std::span<const Value> values);

struct Reference {
  const Table& child;
  const ForeignKey& key;
  const Table& parent;
};

[[nodiscard]] SqlError make_missing_parent_error(const Reference& reference, std::span<const Value> values,
                                                 TimeZone time_zone);
[[nodiscard]] SqlError make_remaining_child_error(const Reference& reference, std::span<const Value> values,
                                                  TimeZone time_zone);

}  // namespace redoguard::sql
