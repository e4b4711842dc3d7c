#pragma once

#include "query/tree/node.h"

namespace redoguard {

inline constexpr size_t kMaxTreeHeight = 64;

struct NodeLocation {
  PageId page_id;
  const Page* page = nullptr;  // Exact; nullptr if it or an ancestor is missing.
  SearchResult position;
  // The inner node, possibly a hint, that led to `page_id`; nullptr for the root.
  const Page* parent = nullptr;
  size_t child_index = 0;
  // Only from find_parent_hint: the leaves of the tree if all nodes were as full as those on this path.
  double estimated_leaf_count = 0;
};

// Finds the node at `level` that covers `search`, reading its ancestors as hints unless they prove outdated.
[[nodiscard]] NodeLocation find_node(const RunContext& run, const TreeId& tree, const SearchKey& search,
                                     uint8_t level = 0);
// Like find_node for level 1, but it reads only hints. `page` is nullptr if they lead to no such node.
[[nodiscard]] NodeLocation find_parent_hint(const RunContext& run, const TreeId& tree,
                                            const SearchKey& search);

}  // namespace redoguard
