#include "query/tree/leaf_request.h"

#include "common/base/prefetch.h"
#include "query/tree/descent.h"

namespace redoguard {
namespace {

// Whether two more entries of the average size would not fit. A leaf reserves up to one for a fence.
bool is_nearly_full(const Node& leaf) {
  return leaf.get_free_size() * leaf.get_entry_count() < 2 * (kPageBodySize - leaf.get_free_size()) &&
         leaf.get_entry_count() > 0;
}

// Descents that take each step together. A finished one is removed.
class DescentGroup {
 public:
  DescentGroup(PageAccess& pages, std::span<RowAddress> rows) : pages_(pages) {
    for (RowAddress& row : rows) {
      row.leaf = {};
      if (row.tree == kMissingTree) continue;
      page_ids_[count_] = row.tree.root;
      descents_[count_++] = {&row, nullptr, kMaxTreeHeight};
    }
  }

  // Returns whether it expects no split.
  bool find_leaves() {
    while (count_ != 0) {
      read_nodes();
      start_searches();
      finish_searches();
      select_children();
    }
    return !expects_split_;
  }

 private:
  struct Descent {
    RowAddress* row;
    const Page* page;  // nullptr if the descent has failed.
    size_t parent_level;
    SlotSearch search;
  };

  std::span<Descent> get_descents() { return std::span(descents_).first(count_); }

  void read_nodes() {
    pages_.prefetch_pages(std::span(page_ids_).first(count_));
    for (size_t index = 0; index < count_; ++index) {
      Descent& descent = descents_[index];
      const bool is_leaf = descent.parent_level == 1;
      descent.page = is_leaf ? pages_.read_page(page_ids_[index]) : pages_.read_hint(page_ids_[index]);
    }
    // A prefetch that misses the TLB retires only after the page walk. In a short loop many walks overlap.
    for (const Descent& descent : get_descents()) {
      if (descent.page == nullptr) continue;
      prefetch_address(descent.page->body);
      prefetch_address(descent.page->body + sizeof(NodeHeader) - 1);
    }
  }

  void start_searches() {
    for (size_t index = 0; index < count_; ++index) {
      Descent& descent = descents_[index];
      // An outdated hint can lead to any page.
      if (descent.page == nullptr ||
          !is_page_of_tree(*descent.page, page_ids_[index], PageType::kNode, descent.row->tree) ||
          Node(*descent.page).get_level() >= descent.parent_level) {
        descent.page = nullptr;
        descent.search = {};
      } else {
        descent.search = Node(*descent.page).start_search(descent.row->key);
        // A root is in the processor's cache, so taking turns would only cost instructions.
        if (descent.parent_level == kMaxTreeHeight) descent.search.compare_all_slots();
        if (!descent.search.is_finished()) prefetch_address(descent.search.get_next_slot());
      }
    }
  }

  void finish_searches() {
    for (bool is_searching = true; std::exchange(is_searching, false);) {
      for (Descent& descent : get_descents()) {
        if (descent.search.is_finished()) continue;
        descent.search.compare_next_slot();
        if (descent.search.is_finished()) continue;
        prefetch_address(descent.search.get_next_slot());
        is_searching = true;
      }
    }
    for (const Descent& descent : get_descents()) {
      if (descent.page == nullptr) continue;
      const Node node(*descent.page);
      node.prefetch_entries(descent.search, descent.row->is_insert && node.get_level() == 0);
    }
  }

  void select_children() {
    const size_t count = std::exchange(count_, 0);
    for (size_t index = 0; index < count; ++index) {
      const Descent& descent = descents_[index];
      if (descent.page == nullptr) continue;
      const Node node(*descent.page);
      RowAddress& row = *descent.row;
      if (node.get_level() != 0) {
        page_ids_[count_] = node.select_child(row.key, descent.search);
        descents_[count_].row = &row;
        descents_[count_++].parent_level = node.get_level();
        continue;
      }
      expects_split_ |= row.is_insert && is_nearly_full(node);
      // A root that is a leaf has been read only as a hint.
      if (descent.parent_level == 1 || pages_.read_page(page_ids_[index]) != nullptr)
        row.leaf = {page_ids_[index], row.is_insert ? SIZE_MAX : descent.search.index};
    }
  }

  PageAccess& pages_;
  std::array<Descent, kLeafRequestGroupSize> descents_;
  std::array<PageId, kLeafRequestGroupSize> page_ids_;  // The current node of each descent.
  size_t count_ = 0;
  bool expects_split_ = false;
};

}  // namespace

bool request_leaves(PageAccess& pages, std::span<RowAddress> rows) {
  bool expects_no_split = true;
  for (size_t index = 0; index < rows.size(); index += kLeafRequestGroupSize) {
    const size_t count = std::min(kLeafRequestGroupSize, rows.size() - index);
    expects_no_split &= DescentGroup(pages, rows.subspan(index, count)).find_leaves();
  }
  return expects_no_split;
}

}  // namespace redoguard
