#pragma once

// Decides which leaves become buckets. No result depends on it, and any writer may decide differently.

#include "query/tree/bucket_directory.h"

namespace redoguard {

// Adjacent children of one parent.
struct LeafGroup {
  struct Leaf {
    PageId page_id;
    const Page* page;
    BucketDirectory directory;  // Empty for a plain leaf.
  };

  size_t first_child_index = 0;
  std::vector<Leaf> leaves;
};

// Whether most of the newest entries of `leaf` are near `index`. Such inserts share their page writes anyway.
[[nodiscard]] bool are_inserts_clustered(const Node& leaf, size_t index);

// The leaves that should form one bucket with `leaf`, which is full, covers `key` and has the root directory
// `root`. In an incomplete execution the group has no meaning.
[[nodiscard]] std::optional<LeafGroup> select_leaf_group(const RunContext& run, const TreeId& tree,
                                                         const NodeEditor& leaf, const BucketDirectory& root,
                                                         ByteSpan key);

}  // namespace redoguard
