#pragma once

#include "query/tree/tree_id.h"

namespace redoguard {

// This many descents advance together.
inline constexpr size_t kLeafRequestGroupSize = 48;

struct RowAddress {
  TreeId tree;  // The default value is no row.
  ByteSpan key;
  bool is_insert = false;
  LeafHint leaf;  // From request_leaves.
};

// Reads the leaves to which the hints lead for `rows`, so that `pages` records the missing ones and the
// others enter the processor's cache. The descents advance together, which overlaps their cache misses. It
// verifies no leaf and throws no TreeError.
// Returns false if an insert will probably split its leaf, which needs further pages.
bool request_leaves(PageAccess& pages, std::span<RowAddress> rows);

}  // namespace redoguard
