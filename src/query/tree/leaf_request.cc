#include "query/tree/leaf_request.h"

#include "common/base/check.h"
#include "query/tree/descent.h"

namespace redoguard {
namespace {

struct Descent {
  PageId page_id;
  const Page* page = nullptr;
  size_t parent_level = kMaxTreeHeight;
  bool is_finished = false;
  bool expects_split = false;
};

// An outdated hint can lead to any page.
bool is_expected_node(const Descent& descent, const TreeId& tree) {
  return descent.page != nullptr && is_page_of_tree(*descent.page, descent.page_id, PageType::kNode, tree) &&
         Node(*descent.page).get_level() < descent.parent_level;
}

// Whether two more entries of the average size would not fit. A leaf reserves up to one for a fence.
bool is_nearly_full(const Node& leaf) {
  return leaf.get_free_size() * leaf.get_entry_count() < 2 * (kPageBodySize - leaf.get_free_size()) &&
         leaf.get_entry_count() > 0;
}

void read_nodes(PageAccess& pages, std::span<Descent> descents) {
  std::array<PageId, kMaxRequestedRowCount> page_ids;
  size_t page_count = 0;
  for (const Descent& descent : descents) {
    if (!descent.is_finished) page_ids[page_count++] = descent.page_id;
  }
  pages.prefetch_pages(std::span(page_ids).first(page_count));
  for (Descent& descent : descents) {
    if (descent.is_finished) continue;
    const bool is_leaf = descent.parent_level == 1;
    descent.page = is_leaf ? pages.read_page(descent.page_id) : pages.read_hint(descent.page_id);
    descent.is_finished = descent.page == nullptr;
    if (!descent.is_finished) Node(*descent.page).prefetch_slots();
  }
}

void search_node(PageAccess& pages, const RowAddress& row, Descent& descent) {
  descent.is_finished = true;
  if (!is_expected_node(descent, row.tree)) return;
  const Node node(*descent.page);
  // A root that is a leaf has been read only as a hint.
  if (node.get_level() == 0 && descent.page_id == row.tree.root) pages.read_page(descent.page_id);
  node.prefetch_entries(row.key);
  descent.is_finished = node.get_level() == 0;
  descent.expects_split = descent.is_finished && row.is_insert && is_nearly_full(node);
}

void select_child(const RowAddress& row, Descent& descent) {
  const Node node(*descent.page);
  const SearchResult position = node.search_key({row.key});
  descent.is_finished = !position.is_within_fences;
  descent.parent_level = node.get_level();
  if (!descent.is_finished) descent.page_id = node.get_child(position.index);
}

}  // namespace

bool request_leaves(PageAccess& pages, std::span<const RowAddress> rows) {
  REDOGUARD_CHECK(rows.size() <= kMaxRequestedRowCount, "row_count={}", rows.size());
  std::array<Descent, kMaxRequestedRowCount> all_descents;
  const std::span<Descent> descents = std::span(all_descents).first(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) descents[index].page_id = rows[index].tree.root;
  while (!std::ranges::all_of(descents, &Descent::is_finished)) {
    read_nodes(pages, descents);
    for (size_t index = 0; index < rows.size(); ++index) {
      if (!descents[index].is_finished) search_node(pages, rows[index], descents[index]);
    }
    for (size_t index = 0; index < rows.size(); ++index) {
      if (!descents[index].is_finished) select_child(rows[index], descents[index]);
    }
  }
  return std::ranges::none_of(descents, &Descent::expects_split);
}

}  // namespace redoguard
