#include "commands/tools/page_selection.h"

#include "common/redo/page.h"

namespace redoguard {
namespace {

// The first extent of each stream has fixed pages with gaps between them.
constexpr uint64_t kFixedPageLimit = kMaxStreamCount * kExtentPageCount;
// After a probe finds a page, the selected part of its extent grows by this factor.
constexpr uint64_t kGrowthFactor = 6;

}  // namespace

void PageSelection::add_range(const PageRange& range) {
  for (PageId page_id = range.start; page_id < range.end; ++page_id.value) page_ids_.insert(page_id);
  if (range.end.value % kExtentPageCount != 0) probe_ids_.insert(PageId{range.end.value - 1});
}

void PageSelection::add_extents(const PageRange& extents, const std::vector<PageRange>& stored_ranges) {
  std::vector<bool> is_stored(extents.end.value - extents.start.value);
  for (const PageRange& range : stored_ranges) {
    for (PageId page_id = std::max(range.start, extents.start); page_id < std::min(range.end, extents.end);
         ++page_id.value) {
      is_stored[page_id.value - extents.start.value] = true;
    }
  }
  for (uint64_t start = extents.start.value; start < extents.end.value; start += kExtentPageCount) {
    uint64_t last = start + kExtentPageCount - 1;
    while (start >= kFixedPageLimit && last > start && !is_stored[last - extents.start.value] &&
           !is_stored[last - 1 - extents.start.value])
      --last;
    add_range({{start}, {last + 1}});
  }
}

std::vector<PageId> PageSelection::list_next_pages(size_t max_count) const {
  return {page_ids_.begin(), std::next(page_ids_.begin(), std::min(max_count, page_ids_.size()))};
}

void PageSelection::remove_page(PageId page_id, bool exists) {
  page_ids_.erase(page_id);
  if (probe_ids_.erase(page_id) == 0 || !exists) return;
  const uint64_t index = page_id.value % kExtentPageCount;
  add_range({{page_id.value + 1},
             {page_id.value - index + std::min<uint64_t>((index + 1) * kGrowthFactor, kExtentPageCount)}});
}

}  // namespace redoguard
