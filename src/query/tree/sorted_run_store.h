#pragma once

#include <deque>

#include "query/tree/bucket_directory.h"

namespace redoguard {

using SortedRows = std::vector<Entry>;

// Reads, writes and frees the pages of sorted runs for one step of a merge. The output goes to the pages of
// the input, so a merge allocates only what the bucket gains. After a missing page the pages of the bucket
// may contradict each other, which an incomplete execution tolerates.
class SortedRunStore {
 public:
  SortedRunStore(const RunContext& run, const TreeId& tree) : run_(run), tree_(tree) {}

  // Merges the rows of `node` into `rows`, which then borrow from this object.
  void merge_node_rows(const Node& node, SortedRows& rows);
  // The same for `sorted_runs`, whose pages it releases. Returns false if the execution is incomplete.
  [[nodiscard]] bool consume_runs(std::span<const SortedRun> sorted_runs, SortedRows& rows);
  // `rows` is not empty.
  [[nodiscard]] SortedRun write_run(std::span<const Entry> rows, size_t filter_bits_per_key);
  // Page 0 takes a new page. Returns the page.
  PageId store_directory(PageId page_id, const BucketDirectory& directory);
  // Page 0 is none.
  void release_page(PageId page_id);
  // Frees the released pages that no output has taken.
  void free_released_pages();

  // How many of the first `rows` fit into a page.
  [[nodiscard]] static size_t count_rows_of_page(std::span<const Entry> rows);

 private:
  void append_node_rows(const Node& node, SortedRows& rows);
  // `page` is nullptr if a page is missing.
  std::pair<PageId, const Page*> format_new_page();

  const RunContext& run_;
  TreeId tree_;
  std::deque<Page> page_copies_;
  std::vector<PageId> released_ids_;  // A min-heap, which keeps the pages of a run adjacent.
};

}  // namespace redoguard
