#pragma once

// Forms, merges and divides buckets; README.md has the model. Pointers to pages of the tree are outdated
// afterwards.

#include "query/tree/node.h"

namespace redoguard {

// `leaf` covers the absent `key` and has no room for it; `index` is where it would be inserted. If the leaf
// is the head of a bucket or should become one, moves its rows to a sorted run, or finds a missing page.
// Returns false, and changes nothing, if the leaf should be split instead.
[[nodiscard]] bool flush_leaf(const RunContext& run, const TreeId& tree, const NodeEditor& leaf, ByteSpan key,
                              size_t index);

// Divides the bucket of `head`, so that an empty plain leaf covers the absent `key` and those up to the next
// row.
void isolate_bucket_gap(const RunContext& run, const TreeId& tree, const Node& head, ByteSpan key);

// Frees the empty row page `page_id`, which covered `key`, and then its run, section and bucket if those are
// empty too.
void remove_empty_row_page(const RunContext& run, const TreeId& tree, PageId page_id, ByteSpan key);

}  // namespace redoguard
