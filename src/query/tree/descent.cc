#include "query/tree/descent.h"

#include "query/tree/sliced_state.h"

namespace redoguard {
namespace {

struct PathElement {
  const Page* page;
  uint64_t page_number;
  size_t child_index;
  bool is_exact;
};

// The parents lead to the leaf from which an unlinked one was split, so the unlinked leaves come first.
std::optional<NodeLocation> find_unlinked_leaf(const RunContext& run, const SlicedTreeState& state,
                                               const TreeId& tree, const SearchKey& search) {
  const auto restructuring = state.restructurings.find(tree.stamp);
  if (restructuring == state.restructurings.end()) return std::nullopt;
  const auto& leaves = restructuring->second.unlinked_leaves;
  const auto next = search.is_before ? leaves.lower_bound(search.key) : leaves.upper_bound(search.key);
  if (next == leaves.begin()) return std::nullopt;
  NodeLocation location{std::prev(next)->second};
  location.page = run.pages.read_page(location.page_id);
  if (location.page == nullptr) return location;
  location.position = Node(*location.page).search_key(search);
  return location.position.is_within_fences ? std::optional(location) : std::nullopt;
}

}  // namespace

// An exact node that matches names the right child, so each retreat ends at a lower exact node than the one
// before it, and the loop terminates.
NodeLocation find_node(const RunContext& run, const TreeId& tree, const SearchKey& search, uint8_t level) {
  if (tree == kMissingTree && run.control.is_incomplete()) return {};
  if (const SlicedTreeState* state = find_sliced_state(run); state != nullptr && level == 0) {
    if (const std::optional<NodeLocation> location = find_unlinked_leaf(run, *state, tree, search))
      return *location;
  }
  std::array<PathElement, kMaxTreeHeight> path;
  size_t depth = 0;
  PageId page_id = tree.root;
  bool is_exact = false;
  while (true) {
    const PathElement* parent = depth == 0 ? nullptr : &path[depth - 1];
    NodeLocation location{page_id};
    int expected_level = -1;
    if (parent != nullptr) {
      location.parent = parent->page;
      location.child_index = parent->child_index;
      expected_level = Node(*parent->page).get_level() - 1;
      is_exact |= expected_level == level;
    }
    const Page* page = is_exact ? run.pages.read_page(page_id) : run.pages.read_hint(page_id);
    if (page == nullptr) return location;

    const Node node(*page);
    if (parent != nullptr) node.prefetch_slots();  // A root is in the processor's cache.
    const size_t node_level = node.get_level();
    if (is_page_of_tree(*page, page_id, PageType::kNode, tree) && node_level < kMaxTreeHeight &&
        (parent == nullptr || static_cast<int>(node_level) == expected_level) &&
        (node_level > level || (node_level == level && is_exact))) {
      location.position = node.search_key(search);
    }
    if (location.position.is_within_fences) {
      if (node_level == level) {
        location.page = page;
        return location;
      }
      path[depth++] = {page, page_id.value, location.position.index, is_exact};
      page_id = node.get_child(location.position.index);
      is_exact = false;
    } else if (!is_exact) {
      is_exact = true;
    } else if (parent != nullptr && !parent->is_exact) {
      page_id = {parent->page_number};
      --depth;
    } else {
      report_unexpected_page(run, *page, page_id, tree);
      return location;
    }
  }
}

NodeLocation find_parent_hint(const RunContext& run, const TreeId& tree, const SearchKey& search) {
  PageId page_id = tree.root;
  double leaf_count = 1;
  for (size_t parent_level = kMaxTreeHeight;;) {
    const Page* page = run.pages.read_hint(page_id);
    if (page == nullptr || !is_page_of_tree(*page, page_id, PageType::kNode, tree)) return {};
    const Node node(*page);
    if (node.get_level() == 0 || node.get_level() >= parent_level) return {};
    const SearchResult position = node.search_key(search);
    if (!position.is_within_fences) return {};
    leaf_count *= static_cast<double>(node.get_entry_count());
    if (node.get_level() == 1) return {page_id, page, position, nullptr, 0, leaf_count};
    parent_level = node.get_level();
    page_id = node.get_child(position.index);
  }
}

}  // namespace redoguard
