#pragma once

// Splits and merges. Each step opens all its pages before its first write to a node, so a missing page leaves
// a valid tree. Pointers to nodes of the tree are outdated afterwards. A sliced run changes inner nodes only
// at its end, unless the tree was a single leaf.

#include "query/tree/node.h"

namespace redoguard {

// The free size that a leaf needs to take `entry`. It leaves room for the fence of a later split.
[[nodiscard]] size_t get_required_free_size(const Node& leaf, const Entry& entry);

// Inserts `entry`, whose key is absent, and compacts, splits or flushes nodes as needed. Without
// `forms_buckets`, a full plain leaf is always split.
void insert_with_splits(const RunContext& run, const TreeId& tree, const Entry& entry, bool forms_buckets);

// Splits the leaf that covers the absent `key`, so that an empty leaf covers the keys from it up to the next
// row.
void isolate_key_gap(const RunContext& run, const TreeId& tree, ByteSpan key);

// Merges the leaf that covers `key` into a sibling while it is empty and has no bucket.
void remove_empty_leaf(const RunContext& run, const TreeId& tree, ByteSpan key);

// These three serve buckets, and return false if a page is missing.
// Replaces `count` children of the parent that covers `key`, from `first_index` on, with the first of them,
// which loses its rows and its directory. The others lose their type, and the caller frees or formats them.
[[nodiscard]] bool join_leaves(const RunContext& run, const TreeId& tree, ByteSpan key, size_t first_index,
                               size_t count);
// Removes the rows of the leaf that covers `key`, and sets its root directory. Page 0 makes it a plain leaf.
[[nodiscard]] bool reset_leaf(const RunContext& run, const TreeId& tree, ByteSpan key, PageId directory_id);
// Gives the keys from `separator` on to a new plain leaf. The leaf that covers them has no rows.
[[nodiscard]] bool split_empty_leaf(const RunContext& run, const TreeId& tree, ByteSpan separator);

// Does now what a sliced run has postponed. Afterwards its pages alone are valid trees.
void finish_restructuring(const RunContext& run);
// For a tree that the run drops.
void cancel_restructuring(const RunContext& run, const TreeId& tree);

}  // namespace redoguard
