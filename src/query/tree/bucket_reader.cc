#include "query/tree/bucket_reader.h"

namespace redoguard {
namespace {

void prefetch_filters(const DirectoryPage& directory, uint64_t key_hash) {
  for (size_t index = 0; index < directory.get_run_count(); ++index)
    directory.get_filter(index).prefetch_block(key_hash);
}

// Returns whether a page has `key`. It continues after a missing page, so that one execution finds all.
bool search_sorted_runs(const RunContext& run, const TreeId& tree, const DirectoryPage& directory,
                        ByteSpan key, uint64_t key_hash, BucketRow& row) {
  for (size_t index = 0; index < directory.get_run_count(); ++index) {
    if (!directory.get_filter(index).may_contain(key_hash)) continue;
    const PageList pages = directory.get_row_pages(index);
    const PageId page_id = pages.get_page_id(pages.find_index({key}));
    const Page* page = check_tree_page(run, run.pages.read_page(page_id), page_id, PageType::kRows, tree);
    if (page == nullptr) {
      row.outcome = BucketRow::Outcome::kPageMissing;
    } else if (const SearchResult position = Node(*page).search_key({key}); position.is_found) {
      row = {BucketRow::Outcome::kFound, page_id, page, position.index};
      return true;
    }
  }
  return false;
}

}  // namespace

BucketRow find_bucket_row(const RunContext& run, const TreeId& tree, PageId root_directory_id, ByteSpan key) {
  const std::optional<DirectoryPage> root = read_directory(run, tree, root_directory_id);
  if (!root) return {BucketRow::Outcome::kPageMissing};
  const uint64_t key_hash = hash_filter_key(key);
  prefetch_filters(*root, key_hash);
  const PageList sections = root->get_sections();
  std::optional<DirectoryPage> section;
  if (sections.get_count() != 0) {
    section = read_directory(run, tree, sections.get_page_id(sections.find_index({key})));
    if (!section) return {BucketRow::Outcome::kPageMissing};
    prefetch_filters(*section, key_hash);
  }
  BucketRow row;
  if (!search_sorted_runs(run, tree, *root, key, key_hash, row) && section)
    search_sorted_runs(run, tree, *section, key, key_hash, row);
  return row;
}

std::vector<const Page*> read_row_pages(const RunContext& run, const TreeId& tree, PageId directory_id) {
  const std::optional<DirectoryPage> directory_page = read_directory(run, tree, directory_id);
  if (!directory_page) return {};
  const BucketDirectory directory = directory_page->decode_directory();
  std::vector<PageId> page_ids;
  for (const SortedRun& sorted_run : directory.sorted_runs)
    std::ranges::transform(sorted_run.pages, std::back_inserter(page_ids), &PageLink::page_id);
  run.pages.prefetch_pages(page_ids);
  std::vector<const Page*> pages;
  for (const PageId page_id : page_ids) {
    if (const Page* page = check_tree_page(run, run.pages.read_page(page_id), page_id, PageType::kRows, tree))
      pages.push_back(page);
  }
  for (const PageLink& section : directory.sections)
    std::ranges::copy(read_row_pages(run, tree, section.page_id), std::back_inserter(pages));
  return pages;
}

bool BucketWindow::open_window(const RunContext& run, const TreeId& tree, const Page& head,
                               const KeyBounds& range, const SearchKey& start, size_t read_ahead_count) {
  const Node head_node(head);
  is_reverse_ = start.is_before;
  sources_.clear();
  bounds_ = {std::max(range.lower, head_node.get_lower_fence()), head_node.get_upper_fence()};
  if (range.upper && (!bounds_.upper || *range.upper < *bounds_.upper)) bounds_.upper = range.upper;

  const std::optional<DirectoryPage> root = read_directory(run, tree, head_node.get_directory_id());
  std::optional<DirectoryPage> section;
  std::vector<PageId> following_ids;
  bool is_complete = root.has_value();
  if (const PageList sections = root ? root->get_sections() : PageList(); sections.get_count() != 0) {
    const size_t index = select_page(sections, start);
    section = read_directory(run, tree, sections.get_page_id(index));
    is_complete = section.has_value();
    append_following_pages(sections, index, std::min<size_t>(read_ahead_count, 1), range, following_ids);
  }
  const KeyBounds section_bounds = bounds_;

  // Each run of a directory covers the same keys, so it gets its share of the read-ahead.
  std::vector<PageId> page_ids;
  for (const std::optional<DirectoryPage>& directory : {root, section}) {
    const size_t run_count = directory ? directory->get_run_count() : 0;
    for (size_t run_index = 0; run_index < run_count; ++run_index) {
      const PageList pages = directory->get_row_pages(run_index);
      const size_t index = select_page(pages, start);
      page_ids.push_back(pages.get_page_id(index));
      const size_t count = read_ahead_count * pages.get_count() / directory->get_row_pages(0).get_count();
      append_following_pages(pages, index, count, range, following_ids);
    }
  }
  is_section_end_ =
      is_reverse_ ? bounds_.lower == section_bounds.lower : bounds_.upper == section_bounds.upper;

  run.pages.prefetch_pages(page_ids);
  if (!following_ids.empty()) run.pages.prefetch_pages(following_ids);
  add_source(head);
  for (const PageId page_id : page_ids) {
    const Page* page = check_tree_page(run, run.pages.read_page(page_id), page_id, PageType::kRows, tree);
    is_complete &= page != nullptr;
    if (page != nullptr) add_source(*page);
  }
  std::ranges::sort(sources_,
                    [this](const Source& first, const Source& second) { return is_earlier(second, first); });
  return is_complete;
}

std::optional<Entry> BucketWindow::take_entry() {
  if (sources_.empty()) return std::nullopt;
  Source& source = sources_.back();
  const Entry entry = source.next_entry;
  is_reverse_ ? --source.end_index : ++source.begin_index;
  if (source.begin_index == source.end_index) {
    sources_.pop_back();
    return entry;
  }
  load_next_entry(source);
  for (size_t index = sources_.size() - 1; index > 0 && is_earlier(sources_[index - 1], sources_[index]);
       --index)
    std::swap(sources_[index - 1], sources_[index]);
  return entry;
}

void BucketWindow::append_next_values(size_t count, std::vector<ByteSpan>& values) const {
  for (BucketWindow window = *this; count > 0 && !window.is_empty(); --count)
    values.push_back(window.take_entry()->value);
}

size_t BucketWindow::select_page(const PageList& pages, const SearchKey& start) {
  const size_t index = pages.find_index(start);
  bounds_.lower = std::max(bounds_.lower, pages.get_lower_bound(index));
  if (index + 1 < pages.get_count()) {
    const ByteSpan upper = pages.get_lower_bound(index + 1);
    if (!bounds_.upper || upper < *bounds_.upper) bounds_.upper = upper;
  }
  return index;
}

void BucketWindow::append_following_pages(const PageList& pages, size_t index, size_t count,
                                          const KeyBounds& range, std::vector<PageId>& page_ids) const {
  for (; count > 0; --count) {
    const bool is_in_range = is_reverse_
                                 ? index > 0 && pages.get_lower_bound(index) > range.lower
                                 : index + 1 < pages.get_count() &&
                                       (!range.upper || pages.get_lower_bound(index + 1) < *range.upper);
    if (!is_in_range) return;
    page_ids.push_back(pages.get_page_id(is_reverse_ ? --index : ++index));
  }
}

void BucketWindow::add_source(const Page& page) {
  const Node node(page);
  Source source{node, node.search_key({bounds_.lower}).index,
                bounds_.upper ? node.search_key({*bounds_.upper}).index : node.get_entry_count()};
  if (source.begin_index >= source.end_index) return;
  load_next_entry(source);
  sources_.push_back(source);
}

void BucketWindow::load_next_entry(Source& source) const {
  source.next_entry = source.node.get_entry(is_reverse_ ? source.end_index - 1 : source.begin_index);
}

bool BucketWindow::is_earlier(const Source& first, const Source& second) const {
  return is_reverse_ ? second.next_entry.key < first.next_entry.key
                     : first.next_entry.key < second.next_entry.key;
}

}  // namespace redoguard
