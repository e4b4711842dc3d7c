#pragma once

#include <absl/container/flat_hash_map.h>

#include "query/tree/node.h"

namespace redoguard {

// The key ranges of the last leaves that descents have reached in each tree. It saves the descent of a row
// that a transaction uses again, and of a key that continues the previous inserts. Like the hint of an inner
// node, an entry can be outdated, so the caller verifies the leaf.
class LeafCache {
 public:
  // The page of an entry whose range has `key`, or page 0.
  [[nodiscard]] PageId find_leaf(const TreeId& tree, ByteSpan key) const;
  void remove_leaf(const TreeId& tree, PageId page_id);
  void add_leaf(const TreeId& tree, PageId page_id, const Node& leaf);

 private:
  struct CachedRange {
    PageId page_id;  // Page 0 if it is unused.
    SlotRange range;
  };

  // By tree stamp, the newest first. A transfer alternates between two rows of one table.
  absl::flat_hash_map<uint64_t, std::array<CachedRange, 2>> leaves_;
};

}  // namespace redoguard
