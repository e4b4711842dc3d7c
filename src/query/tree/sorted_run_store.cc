#include "query/tree/sorted_run_store.h"

#include "query/tree/page_allocator.h"

namespace redoguard {
namespace {

constexpr size_t kMergedRowsPerWorkUnit = 16;

// The rows from `middle` on are sorted too.
void merge_sorted_rows(SortedRows& rows, size_t middle) {
  SortedRows merged(rows.size());
  std::ranges::merge(std::span(rows).first(middle), std::span(rows).subspan(middle), merged.begin(), {},
                     &Entry::key, &Entry::key);
  rows = std::move(merged);
}

}  // namespace

void SortedRunStore::append_node_rows(const Node& node, SortedRows& rows) {
  const Node copy(page_copies_.emplace_back(node.get_page()));
  for (size_t index = 0; index < copy.get_entry_count(); ++index) rows.push_back(copy.get_entry(index));
}

void SortedRunStore::merge_node_rows(const Node& node, SortedRows& rows) {
  const size_t middle = rows.size();
  append_node_rows(node, rows);
  if (middle != 0 && middle != rows.size() && rows[middle].key < rows[middle - 1].key)
    merge_sorted_rows(rows, middle);
}

bool SortedRunStore::consume_runs(std::span<const SortedRun> sorted_runs, SortedRows& rows) {
  std::vector<PageId> page_ids;
  for (const SortedRun& sorted_run : sorted_runs) {
    for (const PageLink& link : sorted_run.pages) page_ids.push_back(link.page_id);
  }
  run_.pages.prefetch_pages(page_ids);
  std::vector<const Page*> pages;
  pages.reserve(page_ids.size());
  for (const PageId page_id : page_ids)
    pages.push_back(check_tree_page(run_, run_.pages.read_page(page_id), page_id, PageType::kRows, tree_));
  if (run_.control.is_incomplete()) return false;

  // Newest first, because the oldest run is the largest.
  size_t end = pages.size();
  for (size_t run_index = sorted_runs.size(); run_index-- > 0;) {
    const size_t middle = rows.size();
    const size_t begin = end - sorted_runs[run_index].pages.size();
    for (size_t index = begin; index < end; ++index) append_node_rows(Node(*pages[index]), rows);
    merge_sorted_rows(rows, middle);
    end = begin;
  }
  for (const PageId page_id : page_ids) release_page(page_id);
  return true;
}

size_t SortedRunStore::count_rows_of_page(std::span<const Entry> rows) {
  size_t count = 0;
  for (size_t size = sizeof(NodeHeader); count < rows.size(); ++count) {
    size += rows[count].get_total_size();
    if (size > kPageBodySize) break;
  }
  return count;
}

SortedRun SortedRunStore::write_run(std::span<const Entry> rows, size_t filter_bits_per_key) {
  KeyFilterBuilder filter(rows.size(), filter_bits_per_key);
  for (const Entry& row : rows) filter.add_key(hash_filter_key(row.key));
  SortedRun sorted_run{{}, std::move(filter.blocks), filter.probe_count};
  NodeContent content{.tree_stamp = tree_.stamp, .type = PageType::kRows};
  for (size_t begin = 0; begin < rows.size(); begin += content.entries.size()) {
    const auto page_rows = rows.subspan(begin, count_rows_of_page(rows.subspan(begin)));
    content.entries.assign(page_rows.begin(), page_rows.end());
    const auto [page_id, page] = format_new_page();
    if (page != nullptr) NodeEditor(run_.pages, page_id, *page).write_content(content);
    sorted_run.pages.push_back(
        {begin == 0 ? Bytes() : make_separator(rows[begin - 1].key, rows[begin].key), page_id});
    run_.control.count_work(page_rows.size() / kMergedRowsPerWorkUnit);
  }
  return sorted_run;
}

PageId SortedRunStore::store_directory(PageId page_id, const BucketDirectory& directory) {
  const auto [target_id, page] =
      page_id == PageId{} ? format_new_page() : std::pair(page_id, run_.pages.open_page_for_write(page_id));
  if (page != nullptr) write_directory(run_, tree_, target_id, *page, directory);
  return target_id;
}

void SortedRunStore::release_page(PageId page_id) {
  if (page_id == PageId{}) return;
  released_ids_.push_back(page_id);
  std::ranges::push_heap(released_ids_, std::greater());
}

void SortedRunStore::free_released_pages() {
  for (const PageId page_id : std::exchange(released_ids_, {})) {
    if (run_.pages.open_page_for_write(page_id) != nullptr) free_node(run_, tree_, page_id);
  }
}

std::pair<PageId, const Page*> SortedRunStore::format_new_page() {
  std::optional<PageId> page_id;
  if (!released_ids_.empty()) {
    std::ranges::pop_heap(released_ids_, std::greater());
    page_id = released_ids_.back();
    released_ids_.pop_back();
  } else if (auto allocator = PageAllocator::open_state(run_, tree_, run_.stream)) {
    page_id = allocator->allocate_page(true);
  }
  if (!page_id) return {};
  return {*page_id, run_.pages.format_page(*page_id)};
}

}  // namespace redoguard
