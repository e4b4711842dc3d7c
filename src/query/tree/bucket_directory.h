#pragma once

// A directory page lists sorted runs, each with its row pages and a filter of its keys. The root directory of
// a bucket also lists the sections, which have a directory each.
//
// The body is DirectoryHeader, the list of sections, and then the filter and the page list of each run. A
// page list is one EncodedLink per page, followed by the lower bounds.

#include "query/tree/key_filter.h"
#include "query/tree/node.h"

namespace redoguard {

inline constexpr size_t kMaxSortedRunCount = 16;

// The page has the keys of its list from `lower_bound` up to that of the next link. The first link of a list
// has all lower keys too, and its bound is not stored.
struct PageLink {
  Bytes lower_bound;
  PageId page_id;
  bool needs_merge = false;  // Only for a section.
};

struct SortedRun {
  std::vector<PageLink> pages;  // Not empty.
  Bytes filter_blocks;
  uint8_t probe_count = 0;

  [[nodiscard]] size_t get_encoded_size() const;
};

// A directory in decoded form, which may be larger than a page.
struct BucketDirectory {
  std::vector<PageLink> sections;
  std::vector<SortedRun> sorted_runs;  // In a section, the first is the largest.

  [[nodiscard]] size_t get_encoded_size() const;
  [[nodiscard]] bool fits_into_page() const;
  [[nodiscard]] size_t count_row_pages() const;
};

// Borrows an encoded list of PageLink.
class PageList {
 public:
  PageList() = default;
  PageList(const char* links, size_t count) : links_(links), count_(count) {}

  [[nodiscard]] size_t get_count() const { return count_; }
  [[nodiscard]] PageId get_page_id(size_t index) const;
  [[nodiscard]] ByteSpan get_lower_bound(size_t index) const;
  // Of the page that covers `search`. The list is not empty.
  [[nodiscard]] size_t find_index(const SearchKey& search) const;
  [[nodiscard]] std::vector<PageLink> decode_links() const;

 private:
  const char* links_ = nullptr;
  size_t count_ = 0;
};

class DirectoryPage {
 public:
  explicit DirectoryPage(const Page& page) : page_(&page) {}

  [[nodiscard]] PageList get_sections() const;
  [[nodiscard]] size_t get_run_count() const;
  [[nodiscard]] PageList get_row_pages(size_t run_index) const;
  [[nodiscard]] KeyFilter get_filter(size_t run_index) const;
  [[nodiscard]] BucketDirectory decode_directory() const;

 private:
  const Page* page_;
};

// Empty if the page is missing.
[[nodiscard]] std::optional<DirectoryPage> read_directory(const RunContext& run, const TreeId& tree,
                                                          PageId page_id);
// Logs the bytes that differ from `page`, which is open for writing. `directory` must fit.
void write_directory(const RunContext& run, const TreeId& tree, PageId page_id, const Page& page,
                     const BucketDirectory& directory);

}  // namespace redoguard
