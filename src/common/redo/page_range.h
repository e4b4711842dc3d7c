#pragma once

#include <vector>

#include "common/base/identifiers.h"

namespace redoguard {

// The pages from `start` up to but excluding `end`.
struct PageRange {
  PageId start;
  PageId end;

  friend auto operator<=>(const PageRange&, const PageRange&) = default;
};

// `range` starts no earlier than the last of `ranges`, which it extends if they touch.
inline void append_page_range(std::vector<PageRange>& ranges, const PageRange& range) {
  if (ranges.empty() || ranges.back().end < range.start) return ranges.push_back(range);
  ranges.back().end = std::max(ranges.back().end, range.end);
}

// `ranges` are ascending and disjoint.
[[nodiscard]] inline bool contains_page(const std::vector<PageRange>& ranges, PageId page_id) {
  const auto range = std::ranges::upper_bound(ranges, page_id, {}, &PageRange::end);
  return range != ranges.end() && range->start <= page_id;
}

}  // namespace redoguard
