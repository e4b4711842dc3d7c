#pragma once

// Finds rows in the sorted runs of a bucket. The caller has read its head exactly.

#include <absl/container/inlined_vector.h>

#include "query/tree/bucket_directory.h"

namespace redoguard {

struct BucketRow {
  enum class Outcome : uint8_t { kFound, kAbsent, kPageMissing };

  Outcome outcome = Outcome::kAbsent;
  PageId page_id;
  const Page* page = nullptr;
  size_t index = 0;
};

// Reads two directories, and a row page only if the filter of its run matches.
[[nodiscard]] BucketRow find_bucket_row(const RunContext& run, const TreeId& tree, PageId root_directory_id,
                                        ByteSpan key);

// The row pages of all sorted runs of a bucket, without those that are missing.
[[nodiscard]] std::vector<const Page*> read_row_pages(const RunContext& run, const TreeId& tree,
                                                      PageId directory_id);

// The keys with lower <= key < upper. It borrows them.
struct KeyBounds {
  ByteSpan lower;
  std::optional<ByteSpan> upper;
};

// Merges the rows of a bucket within the keys that one page of each run covers. It borrows those pages.
class BucketWindow {
 public:
  // Opens the window that contains `start`, which is one end of `range`; `start.is_before` selects the
  // reverse order. Prefetches about `read_ahead_count` of the following pages in `range`. Returns false if a
  // page is missing; only the bounds are then valid.
  bool open_window(const RunContext& run, const TreeId& tree, const Page& head, const KeyBounds& range,
                   const SearchKey& start, size_t read_ahead_count);
  [[nodiscard]] std::optional<Entry> take_entry();
  // Within the range.
  [[nodiscard]] const KeyBounds& get_bounds() const { return bounds_; }
  // Whether the window ends where its section does.
  [[nodiscard]] bool is_section_end() const { return is_section_end_; }
  [[nodiscard]] bool is_empty() const { return sources_.empty(); }
  // Appends the stored values of up to `count` of the next rows.
  void append_next_values(size_t count, std::vector<ByteSpan>& values) const;

 private:
  // The remaining rows of one page, of which there is at least one.
  struct Source {
    Node node;
    size_t begin_index;
    size_t end_index;
    Entry next_entry;
  };

  // Narrows the window to the page that covers `start`, and returns its index.
  size_t select_page(const PageList& pages, const SearchKey& start);
  void append_following_pages(const PageList& pages, size_t index, size_t count, const KeyBounds& range,
                              std::vector<PageId>& page_ids) const;
  void add_source(const Page& page);
  void load_next_entry(Source& source) const;
  [[nodiscard]] bool is_earlier(const Source& first, const Source& second) const;

  KeyBounds bounds_;
  bool is_reverse_ = false;
  bool is_section_end_ = false;
  absl::InlinedVector<Source, kMaxSortedRunCount> sources_;  // The last one has the next row.
};

}  // namespace redoguard
