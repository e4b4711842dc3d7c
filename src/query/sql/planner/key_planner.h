#pragma once

// Chooses the tree through which a statement reads its table, and the part of that tree.

#include "query/sql/planner/row_source.h"

namespace redoguard::sql {

// An order in which a statement can use its rows without a sort.
struct RequestedOrder {
  std::vector<std::pair<const Expression*, SortOrder>> keys;
  bool stops_early = false;    // So the order alone is a reason to read through an index.
  bool ignores_nulls = false;  // For min and max: the rows whose only key is NULL may be omitted.
};

// Derives the index, the key conditions and the direction from `source.filter` and `order`. Returns whether
// the rows arrive in that order, if it has keys.
bool choose_access_path(const Table& table, const RequestedOrder& order, RowSource& source);

// Whether `expression` is the column with `column_index`, compared as a key compares it.
[[nodiscard]] bool is_key_column(const Table& table, size_t column_index, const Expression& expression);

}  // namespace redoguard::sql
