#include "query/tree/leaf_cache.h"

namespace redoguard {
namespace {

constexpr size_t kMaxCachedTreeCount = 1024;

}  // namespace

PageId LeafCache::find_leaf(const TreeId& tree, ByteSpan key) const {
  const auto found = leaves_.find(tree.stamp);
  if (found == leaves_.end()) return {};
  for (const CachedRange& leaf : found->second) {
    if (leaf.page_id != PageId{} && leaf.range.contains_key(key)) return leaf.page_id;
  }
  return {};
}

void LeafCache::remove_leaf(const TreeId& tree, PageId page_id) {
  for (CachedRange& leaf : leaves_[tree.stamp]) {
    if (leaf.page_id == page_id) leaf.page_id = {};
  }
}

void LeafCache::add_leaf(const TreeId& tree, PageId page_id, const Node& leaf) {
  // The run has formatted that page, and the next one would have to load it if this one rolls back.
  if (leaf.get_page().header.scn == Scn{}) return;
  if (leaves_.size() == kMaxCachedTreeCount) leaves_.clear();
  auto& [newer, older] = leaves_[tree.stamp];
  if (newer.page_id != PageId{} && newer.page_id != page_id) older = newer;
  newer = {page_id, leaf.get_slot_range()};
}

}  // namespace redoguard
