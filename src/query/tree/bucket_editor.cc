#include "query/tree/bucket_editor.h"

#include "query/tree/bucket_policy.h"
#include "query/tree/descent.h"
#include "query/tree/restructuring.h"
#include "query/tree/sorted_run_store.h"

namespace redoguard {
namespace {

// The root directory merges this many runs of one page into a run, and distributes this many of those.
constexpr size_t kMergeFanIn = 6;
// A section is merged at the first of these limits, which bound the pages that a scan and a merge read.
constexpr size_t kMaxSectionRunCount = 7;
constexpr size_t kMaxSectionPageCount = 120;
// A merged section is divided above these, so that it has room for further runs.
constexpr size_t kMaxMergedPageCount = 96;
constexpr size_t kMaxMergedRunSize = kPageBodySize * 2 / 3;
// A bucket is divided above these.
constexpr size_t kMaxSectionCount = 12;
constexpr size_t kMaxSectionListSize = kPageBodySize / 3;
// Each run adds its rate of false positives, so the many small runs get more bits than the one large run.
constexpr size_t kRootFilterBitsPerKey = 12;
constexpr size_t kSectionFilterBitsPerKey = 10;
constexpr size_t kMergedFilterBitsPerKey = 7;

using RowSpan = std::span<const Entry>;

// Removes the rows below `key` from the front of `rows`.
RowSpan take_rows_below(RowSpan& rows, ByteSpan key) {
  const RowSpan front(rows.begin(), std::ranges::lower_bound(rows, key, {}, &Entry::key));
  rows = rows.subspan(front.size());
  return front;
}

// Divides `rows` at page boundaries into the fewest equal parts that are within the limits of a section.
std::vector<RowSpan> divide_into_sections(RowSpan rows) {
  std::vector<size_t> page_starts;
  size_t run_size = rows.size() * kMergedFilterBitsPerKey / 8;
  for (size_t begin = 0; begin < rows.size();
       begin += SortedRunStore::count_rows_of_page(rows.subspan(begin))) {
    page_starts.push_back(begin);
    run_size +=
        sizeof(PageId) + (begin == 0 ? 0 : make_separator(rows[begin - 1].key, rows[begin].key).size());
  }
  const size_t page_count = page_starts.size();
  page_starts.push_back(rows.size());
  const size_t count = std::min(
      page_count, 1 + std::max((page_count - 1) / kMaxMergedPageCount, run_size / kMaxMergedRunSize));
  std::vector<RowSpan> sections;
  for (size_t index = 0; index < count; ++index) {
    const size_t begin = page_starts[index * page_count / count];
    sections.push_back(rows.subspan(begin, page_starts[(index + 1) * page_count / count] - begin));
  }
  return sections;
}

// One flush of a head. Methods return false if the execution is incomplete.
class BucketFlush {
 public:
  BucketFlush(const RunContext& run, const TreeId& tree, ByteSpan key)
      : run_(run), tree_(tree), key_(key), store_(run, tree) {}

  bool flush_head(const NodeEditor& head, BucketDirectory root, bool is_appending) {
    take_head(head, std::move(root));
    std::vector<SortedRun>& sorted_runs = root_.sorted_runs;
    const auto small_runs = std::ranges::partition(
        sorted_runs, [](const SortedRun& sorted_run) { return sorted_run.pages.size() > 1; });
    const bool merges_small_runs = small_runs.size() + 1 >= kMergeFanIn;
    if (merges_small_runs && sorted_runs.size() - small_runs.size() + 1 >= kMergeFanIn)
      return distribute_rows(is_appending) && finish_buckets();

    if (merges_small_runs) {
      if (!store_.consume_runs({small_runs.begin(), small_runs.end()}, rows_)) return false;
      sorted_runs.erase(small_runs.begin(), small_runs.end());
    } else if (!merge_one_section()) {
      return false;
    }
    if (!rows_.empty())
      sorted_runs.push_back(store_.write_run(std::exchange(rows_, {}), kRootFilterBitsPerKey));
    return (root_.fits_into_page() || distribute_rows(is_appending)) && finish_buckets();
  }

  bool isolate_gap(const Node& head, BucketDirectory root) {
    take_head(head, std::move(root));
    return distribute_rows(true) && finish_buckets();
  }

  // Replaces `group` with one bucket, or with several if they are too large.
  bool combine_leaves(const LeafGroup& group) {
    lower_fence_ = Node(*group.leaves.front().page).get_lower_fence();
    for (const auto& [page_id, page, directory] : group.leaves) {
      const Node leaf(*page);
      store_.merge_node_rows(leaf, rows_);
      if (page_id != group.leaves.front().page_id) store_.release_page(page_id);
      store_.release_page(leaf.get_directory_id());
      std::ranges::copy(directory.sorted_runs, std::back_inserter(root_.sorted_runs));
      const size_t first_index = root_.sections.size();
      std::ranges::copy(directory.sections, std::back_inserter(root_.sections));
      // Adjacent plain leaves share one new section.
      if (directory.sections.empty() && (first_index == 0 || root_.sections.back().page_id != PageId{}))
        root_.sections.emplace_back();
      if (first_index < root_.sections.size())
        root_.sections[first_index].lower_bound = leaf.get_lower_fence();
    }
    return store_.consume_runs(std::exchange(root_.sorted_runs, {}), rows_) &&
           join_leaves(run_, tree_, key_, group.first_child_index, group.leaves.size()) &&
           distribute_rows(false) && finish_buckets();
  }

 private:
  void take_head(const Node& head, BucketDirectory root) {
    root_ = std::move(root);
    root_id_ = head.get_directory_id();
    lower_fence_ = head.get_lower_fence();
    store_.merge_node_rows(head, rows_);
  }

  std::optional<BucketDirectory> read_section(const PageLink& section) {
    if (section.page_id == PageId{}) return BucketDirectory();
    const std::optional<DirectoryPage> page = read_directory(run_, tree_, section.page_id);
    return page ? std::optional(page->decode_directory()) : std::nullopt;
  }

  // One per flush, so that no transaction writes more than one section.
  bool merge_one_section() {
    const auto section = std::ranges::find(root_.sections, true, &PageLink::needs_merge);
    if (section == root_.sections.end()) return !run_.control.is_incomplete();
    const std::optional<BucketDirectory> directory = read_section(*section);
    std::vector<PageLink> merged;
    if (!directory || !merge_section(*section, *directory, {}, false, merged)) return false;
    root_.sections.insert(root_.sections.erase(section), merged.begin(), merged.end());
    return true;
  }

  // Moves `rows_` and the runs of the root to the sections.
  bool distribute_rows(bool isolates_key) {
    if (root_.sections.empty()) root_.sections.emplace_back();
    std::vector<PageId> section_ids;
    for (const PageLink& section : root_.sections) {
      if (section.page_id != PageId{}) section_ids.push_back(section.page_id);
    }
    run_.pages.prefetch_pages(section_ids);
    std::vector<BucketDirectory> directories;
    directories.reserve(root_.sections.size());
    for (const PageLink& section : root_.sections)
      directories.push_back(read_section(section).value_or(BucketDirectory()));
    if (!store_.consume_runs(std::exchange(root_.sorted_runs, {}), rows_)) return false;

    const std::vector<PageLink> sections = std::exchange(root_.sections, {});
    RowSpan remaining_rows = rows_;
    for (size_t index = 0; index < sections.size(); ++index) {
      const bool is_last = index + 1 == sections.size();
      const RowSpan rows =
          is_last ? remaining_rows : take_rows_below(remaining_rows, sections[index + 1].lower_bound);
      const bool has_gap = isolates_key && (index == 0 || sections[index].lower_bound <= key_) &&
                           (is_last || key_ < sections[index + 1].lower_bound);
      if (!add_to_section(sections[index], directories[index], rows, has_gap)) return false;
    }
    return true;
  }

  // Appends the result to the sections of the root.
  bool add_to_section(PageLink section, BucketDirectory& directory, RowSpan rows, bool has_gap) {
    if (has_gap || section.page_id == PageId{})
      return merge_section(section, directory, rows, has_gap, root_.sections);
    if (!rows.empty()) {
      const size_t added_size =
          directory.sorted_runs.emplace_back(store_.write_run(rows, kSectionFilterBitsPerKey))
              .get_encoded_size();
      if (!directory.fits_into_page()) return merge_section(section, directory, {}, false, root_.sections);
      store_.store_directory(section.page_id, directory);
      section.needs_merge = directory.sorted_runs.size() >= kMaxSectionRunCount ||
                            directory.count_row_pages() >= kMaxSectionPageCount ||
                            directory.get_encoded_size() + added_size * 3 / 2 > kPageBodySize;
    }
    root_.sections.push_back(std::move(section));
    return true;
  }

  // Appends sections of one run each to `output`. With `has_gap`, one of them has page 0 and stands for a
  // plain leaf, which covers the keys from `key_` up to the next row.
  bool merge_section(const PageLink& section, const BucketDirectory& directory, RowSpan added_rows,
                     bool has_gap, std::vector<PageLink>& output) {
    SortedRows rows(added_rows.begin(), added_rows.end());
    if (!store_.consume_runs(directory.sorted_runs, rows)) return false;
    store_.release_page(section.page_id);
    RowSpan remaining_rows = rows;
    if (!has_gap) {
      write_sections(section.lower_bound, remaining_rows, output);
      return true;
    }
    write_sections(section.lower_bound, take_rows_below(remaining_rows, key_), output);
    output.push_back({Bytes(key_)});
    if (!remaining_rows.empty()) write_sections(remaining_rows.front().key, remaining_rows, output);
    return true;
  }

  void write_sections(ByteSpan lower_bound, RowSpan rows, std::vector<PageLink>& output) {
    for (const RowSpan part : divide_into_sections(rows)) {
      const auto offset = static_cast<size_t>(part.data() - rows.data());
      const Bytes bound =
          offset == 0 ? Bytes(lower_bound) : make_separator(rows[offset - 1].key, part.front().key);
      const BucketDirectory directory{{}, {store_.write_run(part, kMergedFilterBitsPerKey)}};
      if (directory.fits_into_page()) {
        output.push_back({bound, store_.store_directory({}, directory)});
        continue;
      }
      // The keys of this part are much longer or more numerous per page than the average.
      for (const PageLink& link : directory.sorted_runs.front().pages) store_.release_page(link.page_id);
      const size_t middle = part.size() / 2;
      write_sections(bound, part.first(middle), output);
      write_sections(make_separator(part[middle - 1].key, part[middle].key), part.subspan(middle), output);
    }
  }

  // Stores the root directory and empties the head. Without runs in the root, each section can start a
  // bucket.
  bool finish_buckets() {
    std::vector<BucketDirectory> buckets;
    if (root_.sorted_runs.empty()) {
      divide_sections(root_.sections, buckets);
      if (buckets.size() != 1) store_.release_page(std::exchange(root_id_, {}));
    } else {
      buckets.push_back(std::move(root_));
    }
    if (buckets.empty()) buckets.emplace_back();
    Bytes lower_fence = lower_fence_;
    for (size_t index = 0; index < buckets.size(); ++index) {
      const BucketDirectory& bucket = buckets[index];
      const bool is_plain = bucket.sorted_runs.empty() &&
                            (bucket.sections.empty() || bucket.sections.front().page_id == PageId{});
      if (is_plain) store_.release_page(std::exchange(root_id_, {}));
      const PageId directory_id = is_plain ? PageId{} : store_.store_directory(root_id_, bucket);
      if (run_.control.is_incomplete() || !reset_leaf(run_, tree_, lower_fence, directory_id)) return false;
      if (index + 1 == buckets.size()) break;
      lower_fence = buckets[index + 1].sections.front().lower_bound;
      if (!split_empty_leaf(run_, tree_, lower_fence)) return false;
    }
    store_.free_released_pages();
    return !run_.control.is_incomplete();
  }

  // A section with page 0 is alone in its element of `buckets`.
  static void divide_sections(std::span<const PageLink> sections, std::vector<BucketDirectory>& buckets) {
    if (sections.empty()) return;
    BucketDirectory bucket{{sections.begin(), sections.end()}};
    const auto gap = std::ranges::find(sections, PageId{}, &PageLink::page_id);
    if (sections.size() == 1 || (gap == sections.end() && sections.size() <= kMaxSectionCount &&
                                 bucket.get_encoded_size() <= kMaxSectionListSize)) {
      return buckets.push_back(std::move(bucket));
    }
    const size_t middle =
        gap == sections.end() ? sections.size() / 2 : std::max<size_t>(gap - sections.begin(), 1);
    divide_sections(sections.first(middle), buckets);
    divide_sections(sections.subspan(middle), buckets);
  }

  const RunContext& run_;
  TreeId tree_;
  ByteSpan key_;
  SortedRunStore store_;
  Bytes lower_fence_;
  PageId root_id_;  // Page 0 if the root directory has no page yet.
  BucketDirectory root_;
  SortedRows rows_;  // Those that are in no page of the bucket.
};

// Returns whether `directory` listed the page.
bool erase_row_page_link(BucketDirectory& directory, PageId page_id) {
  size_t erased_count = 0;
  for (SortedRun& sorted_run : directory.sorted_runs)
    erased_count +=
        std::erase_if(sorted_run.pages, [&](const PageLink& link) { return link.page_id == page_id; });
  std::erase_if(directory.sorted_runs, [](const SortedRun& sorted_run) { return sorted_run.pages.empty(); });
  return erased_count != 0;
}

}  // namespace

bool flush_leaf(const RunContext& run, const TreeId& tree, const NodeEditor& leaf, ByteSpan key,
                size_t index) {
  const bool is_head = leaf.is_bucket_head();
  if (!is_head && run.control.get_max_plain_leaf_count() == SIZE_MAX) return false;
  BucketDirectory root;
  if (is_head) {
    const std::optional<DirectoryPage> page = read_directory(run, tree, leaf.get_directory_id());
    if (!page) return true;
    root = page->decode_directory();
  }
  const bool is_appending = are_inserts_clustered(leaf, index);
  const std::optional<LeafGroup> group =
      is_appending ? std::nullopt : select_leaf_group(run, tree, leaf, root, key);
  if (group) {
    if (!run.control.is_incomplete()) BucketFlush(run, tree, key).combine_leaves(*group);
  } else if (is_head) {
    BucketFlush(run, tree, key).flush_head(leaf, std::move(root), is_appending);
  }
  return group || is_head;
}

void isolate_bucket_gap(const RunContext& run, const TreeId& tree, const Node& head, ByteSpan key) {
  if (const std::optional<DirectoryPage> root = read_directory(run, tree, head.get_directory_id()))
    BucketFlush(run, tree, key).isolate_gap(head, root->decode_directory());
}

void remove_empty_row_page(const RunContext& run, const TreeId& tree, PageId page_id, ByteSpan key) {
  const NodeLocation head = find_node(run, tree, {key});
  if (head.page == nullptr || !Node(*head.page).is_bucket_head()) return;
  const PageId root_id = Node(*head.page).get_directory_id();
  const std::optional<DirectoryPage> root_page = read_directory(run, tree, root_id);
  if (!root_page) return;
  SortedRunStore store(run, tree);
  store.release_page(page_id);
  BucketDirectory root = root_page->decode_directory();
  if (!erase_row_page_link(root, page_id)) {
    if (root.sections.empty()) return report_unexpected_page(run, *head.page, head.page_id, tree);
    const auto link =
        root.sections.begin() + static_cast<ptrdiff_t>(root_page->get_sections().find_index({key}));
    const std::optional<DirectoryPage> section_page = read_directory(run, tree, link->page_id);
    if (!section_page) return;
    BucketDirectory section = section_page->decode_directory();
    if (!erase_row_page_link(section, page_id))
      return report_unexpected_page(run, *head.page, head.page_id, tree);
    if (!section.sorted_runs.empty()) {
      store.store_directory(link->page_id, section);
      return store.free_released_pages();
    }
    store.release_page(link->page_id);
    root.sections.erase(link);
  }
  if (!root.sections.empty() || !root.sorted_runs.empty()) {
    store.store_directory(root_id, root);
    return store.free_released_pages();
  }
  const Page* head_page = run.pages.open_page_for_write(head.page_id);
  if (head_page == nullptr) return;
  NodeEditor editor(run.pages, head.page_id, *head_page);
  editor.remove_directory_id();
  store.release_page(root_id);
  store.free_released_pages();
  if (editor.get_entry_count() == 0) remove_empty_leaf(run, tree, key);
}

}  // namespace redoguard
