#pragma once

#include <absl/container/btree_set.h>

#include "common/redo/page_range.h"

namespace redoguard {

// The pages that `verify` has yet to compare: the stored ones, and those that exist only in the caches of the
// appliers. A tree allocates the pages of an extent in order, so the latter are found by probing the page
// after the last known one.
class PageSelection {
 public:
  // `extents` is a range of whole extents, and `stored_ranges` lie within it, in any order.
  void add_extents(const PageRange& extents, const std::vector<PageRange>& stored_ranges);
  [[nodiscard]] bool is_empty() const { return page_ids_.empty(); }
  // The lowest pages, ascending.
  [[nodiscard]] std::vector<PageId> list_next_pages(size_t max_count) const;
  // `exists` is whether any site has ever changed the page.
  void remove_page(PageId page_id, bool exists);

 private:
  // The last page of `range`, which lies in one extent, becomes a probe.
  void add_range(const PageRange& range);

  absl::btree_set<PageId> page_ids_;
  absl::btree_set<PageId> probe_ids_;
};

}  // namespace redoguard
