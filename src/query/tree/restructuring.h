#pragma once

// Splits and merges. Each step opens all its pages before its first write to a node, so a missing page leaves
// a valid tree. Pointers to nodes of the tree are outdated afterwards.

#include "query/tree/node.h"

namespace redoguard {

// The free size that a leaf needs to take `entry`. It leaves room for the fence of a later split.
[[nodiscard]] size_t get_required_free_size(const Node& leaf, const Entry& entry);

// Inserts `entry`, whose key is absent, and compacts or splits nodes as needed.
void insert_with_splits(const RunContext& run, const TreeId& tree, const Entry& entry);

// Merges the leaf that covers `key` into a sibling while it is empty.
void remove_empty_leaf(const RunContext& run, const TreeId& tree, ByteSpan key);

}  // namespace redoguard
