#pragma once

#include "query/tree/tree_id.h"

namespace redoguard {

inline constexpr size_t kMaxRequestedRowCount = 48;

struct RowAddress {
  TreeId tree;
  ByteSpan key;
  bool is_insert = false;
};

// Reads the leaves to which the hints lead for at most kMaxRequestedRowCount `rows`, so that `pages` records
// the missing ones and the others enter the processor's cache. The descents advance together, which overlaps
// their cache misses. It verifies no leaf and throws no TreeError.
// Returns false if an insert will probably split its leaf, which needs further pages.
[[nodiscard]] bool request_leaves(PageAccess& pages, std::span<const RowAddress> rows);

}  // namespace redoguard
