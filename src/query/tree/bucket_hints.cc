#include "query/tree/bucket_hints.h"

#include "query/tree/descent.h"
#include "query/tree/sliced_state.h"

namespace redoguard {
namespace {

// A run copies each hint and keeps it, which is wasted on a plain leaf. So it reads this many leaves of a
// tree as hints, and one more for each head among them.
constexpr size_t kMaxWastedLeafHintCount = 32;

using RowPageCandidates = absl::InlinedVector<PageId, 4>;

// nullptr if the page is missing or has another use.
const Page* read_typed_hint(const RunContext& run, const TreeId& tree, PageId page_id, PageType type) {
  const Page* page = run.pages.read_hint(page_id);
  return page != nullptr && is_page_of_tree(*page, page_id, type, tree) ? page : nullptr;
}

void append_matching_pages(const DirectoryPage& directory, ByteSpan key, RowPageCandidates& page_ids) {
  const uint64_t key_hash = hash_filter_key(key);
  for (size_t index = 0; index < directory.get_run_count(); ++index) {
    if (!directory.get_filter(index).may_contain(key_hash)) continue;
    const PageList pages = directory.get_row_pages(index);
    page_ids.push_back(pages.get_page_id(pages.find_index({key})));
  }
}

// The row pages whose filters match, or nullopt if the hints lead to no bucket. The oldest run comes first,
// so that false positives rarely lock the young ones, which inserts merge most often.
std::optional<RowPageCandidates> list_hinted_row_pages(const RunContext& run, const TreeId& tree,
                                                       ByteSpan key) {
  if (!run.control.is_sliced() || tree == kMissingTree || tree == kCatalogTree) return std::nullopt;
  const auto get_wasted_count = [&]() -> size_t& {
    return provide_sliced_state(run).wasted_leaf_hint_counts[tree.stamp];
  };
  if (get_wasted_count() >= kMaxWastedLeafHintCount) return std::nullopt;
  const NodeLocation parent = find_parent_hint(run, tree, {key});
  const Page* head =
      parent.page == nullptr
          ? nullptr
          : read_typed_hint(run, tree, Node(*parent.page).get_child(parent.position.index), PageType::kNode);
  if (head == nullptr || Node(*head).get_level() != 0 || !Node(*head).is_bucket_head()) {
    ++get_wasted_count();
    return std::nullopt;
  }
  if (get_wasted_count() > 0) --get_wasted_count();
  RowPageCandidates page_ids;
  const Page* root_page = read_typed_hint(run, tree, Node(*head).get_directory_id(), PageType::kDirectory);
  if (root_page == nullptr) return page_ids;
  const DirectoryPage root(*root_page);
  if (const PageList sections = root.get_sections(); sections.get_count() != 0) {
    const Page* section =
        read_typed_hint(run, tree, sections.get_page_id(sections.find_index({key})), PageType::kDirectory);
    if (section != nullptr) append_matching_pages(DirectoryPage(*section), key, page_ids);
  }
  append_matching_pages(root, key, page_ids);
  return page_ids;
}

// Consecutive keys, such as those of a queue, need only the descents for their first and last ones. Returns
// false unless both lead to the same leaf.
bool request_common_leaf(PageAccess& pages, std::span<RowAddress> rows) {
  constexpr size_t kMinRowCount = 8;
  constexpr size_t kMaxDifferingSize = 2;
  if (rows.size() < kMinRowCount) return false;
  std::array ends{rows.front(), rows.back()};
  if (get_common_prefix_size(ends[0].key, ends[1].key) + kMaxDifferingSize < ends[0].key.size() ||
      !std::ranges::all_of(rows, [&ends](const RowAddress& row) {
        return row.tree == ends[0].tree && ends[0].key <= row.key && row.key <= ends[1].key;
      }))
    return false;
  request_leaves(pages, ends);
  if (ends[0].leaf.page_id == PageId{} || ends[0].leaf.page_id != ends[1].leaf.page_id) return false;
  for (RowAddress& row : rows) row.leaf = ends[0].leaf;
  return true;
}

}  // namespace

BucketRow find_bucket_row_by_hints(const RunContext& run, const TreeId& tree, ByteSpan key) {
  const std::optional<RowPageCandidates> page_ids = list_hinted_row_pages(run, tree, key);
  if (!page_ids) return {};
  for (const PageId page_id : *page_ids) {
    const Page* page = run.pages.read_page(page_id);
    if (page == nullptr) return {BucketRow::Outcome::kPageMissing};
    if (!is_page_of_tree(*page, page_id, PageType::kRows, tree)) continue;
    if (const SearchResult position = Node(*page).search_key({key}); position.is_found)
      return {BucketRow::Outcome::kFound, page_id, page, position.index};
  }
  return {};
}

void request_existing_rows(const RunContext& run, std::span<RowAddress> rows) {
  std::vector<PageId> prefetched_ids;
  size_t bucket_row_count = 0;
  for (; bucket_row_count < rows.size(); ++bucket_row_count) {
    RowAddress& row = rows[bucket_row_count];
    const std::optional<RowPageCandidates> page_ids = list_hinted_row_pages(run, row.tree, row.key);
    if (!page_ids) break;
    row.leaf = {};
    if (!page_ids->empty()) prefetched_ids.push_back(page_ids->front());
  }
  if (bucket_row_count == 0) {
    if (!request_common_leaf(run.pages, rows)) request_leaves(run.pages, rows);
    return;
  }
  run.pages.prefetch_pages(prefetched_ids);
  for (RowAddress& row : rows.subspan(bucket_row_count)) row.leaf = {};
}

}  // namespace redoguard
