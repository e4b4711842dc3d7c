#include "query/tree/bucket_policy.h"

#include <deque>

#include "query/tree/descent.h"
#include "query/tree/page_allocator.h"
#include "query/tree/sliced_state.h"

namespace redoguard {
namespace {

constexpr size_t kMaxExaminedInsertCount = 8;
// A bucket with at most this many sections takes in its neighbors, up to the second limit.
constexpr size_t kMaxSmallSectionCount = 4;
constexpr size_t kMaxCombinedSectionCount = 9;
// The pages that one combination reads and writes. Fewer plain leaves do not pay for two directories.
constexpr size_t kMinCombinedPageCount = 8;
constexpr size_t kMaxCombinedPageCount = 112;
// Keys that increase with some disorder, such as timestamps of concurrent sessions, arrive in the last
// leaves.
constexpr size_t kRightEdgeLeafCount = 32;
// The samples of are_splits_widespread: splits under one parent, and recent allocations of the tree.
constexpr size_t kMinInnerSplitCount = 24;
constexpr size_t kMinSampledPageCount = kExtentPageCount / 2;

// Extends a group in both directions for as long as the limits allow.
class LeafGroupBuilder {
 public:
  LeafGroupBuilder(const RunContext& run, const TreeId& tree, const NodeLocation& parent,
                   LeafGroup::Leaf leaf)
      : run_(run), tree_(tree), parent_(*parent.page), begin_(parent.position.index), end_(begin_ + 1) {
    add_cost(leaf.directory);
    leaves_.push_back(std::move(leaf));
  }

  std::optional<LeafGroup> build_group() {
    for (bool extends_left = true, extends_right = true; extends_left || extends_right;) {
      extends_right = extends_right && end_ < parent_.get_entry_count() && add_neighbor(true);
      extends_left = extends_left && begin_ > 0 && add_neighbor(false);
    }
    const bool is_worthwhile = leaves_.size() >= (section_count_ == 0 ? kMinCombinedPageCount : 2);
    if (!is_worthwhile && !has_missing_page_) return std::nullopt;
    return LeafGroup{begin_,
                     {std::make_move_iterator(leaves_.begin()), std::make_move_iterator(leaves_.end())}};
  }

 private:
  void add_cost(const BucketDirectory& directory) {
    page_count_ += 1 + directory.count_row_pages();
    section_count_ += directory.sections.size();
  }

  bool add_neighbor(bool is_right) {
    LeafGroup::Leaf leaf{parent_.get_child(is_right ? end_ : begin_ - 1)};
    if (page_count_ >= kMaxCombinedPageCount) return false;
    leaf.page =
        check_tree_page(run_, run_.pages.read_page(leaf.page_id), leaf.page_id, PageType::kNode, tree_);
    if (leaf.page != nullptr && Node(*leaf.page).is_bucket_head()) {
      const std::optional<DirectoryPage> root =
          read_directory(run_, tree_, Node(*leaf.page).get_directory_id());
      has_missing_page_ |= !root;
      if (!root) return false;
      leaf.directory = root->decode_directory();
      if (section_count_ + leaf.directory.sections.size() > kMaxCombinedSectionCount ||
          page_count_ + leaf.directory.count_row_pages() >= kMaxCombinedPageCount)
        return false;
    }
    has_missing_page_ |= leaf.page == nullptr;
    // A sliced run may have split off a leaf between the two, which the parent does not list yet.
    if (!has_missing_page_) {
      const Node left(is_right ? *leaves_.back().page : *leaf.page);
      const Node right(is_right ? *leaf.page : *leaves_.front().page);
      if (left.get_upper_fence() != right.get_lower_fence()) return false;
    }
    add_cost(leaf.directory);
    is_right ? ++end_ : --begin_;
    leaves_.insert(is_right ? leaves_.end() : leaves_.begin(), std::move(leaf));
    return true;
  }

  const RunContext& run_;
  TreeId tree_;
  Node parent_;
  size_t begin_;  // The children in `leaves_`.
  size_t end_;
  std::deque<LeafGroup::Leaf> leaves_;
  size_t page_count_ = 0;
  size_t section_count_ = 0;
  bool has_missing_page_ = false;
};

// A merge would rewrite the pages of a tree that a sliced run is filling, which then could not go into parts.
bool is_private_tree(const RunContext& run, const TreeId& tree) {
  const SlicedTreeState* state = find_sliced_state(run);
  return state != nullptr && std::ranges::count(state->private_tree_stamps, tree.stamp) != 0;
}

// The last parent has few children just after a split, so its left neighbor counts too.
bool is_near_right_edge(const RunContext& run, const TreeId& tree, const NodeLocation& parent_hint) {
  const Node parent(*parent_hint.page);
  const size_t distance = parent.get_entry_count() - parent_hint.position.index;
  if (distance > kRightEdgeLeafCount) return false;
  if (!parent.get_upper_fence()) return true;
  const Page* next = find_parent_hint(run, tree, {*parent.get_upper_fence()}).page;
  return next != nullptr && !Node(*next).get_upper_fence() &&
         distance + Node(*next).get_entry_count() <= kRightEdgeLeafCount;
}

// Many ascending ranges that start in one leaf look scattered until each has a leaf of its own. But all
// splits of the tree are then under a few parents, whose leaves stay cached.
bool are_splits_widespread(const RunContext& run, const TreeId& tree, const Node& parent) {
  const std::optional<PageAllocator> allocator = PageAllocator::open_state(run, tree, run.stream);
  if (!allocator) return false;
  const auto [start, end] = allocator->get_recent_pages();
  const size_t child_count = parent.get_entry_count();
  size_t inner_split_count = 0;  // Unlike an append, such a split puts a newer page before an older one.
  size_t recent_child_count = 0;
  for (size_t index = 0; index < child_count; ++index) {
    const PageId child = parent.get_child(index);
    if (index > 0 && child < parent.get_child(index - 1)) ++inner_split_count;
    if (child >= start && child < end) ++recent_child_count;
  }
  const size_t sample_size = end.value - start.value;
  if (inner_split_count < std::min(kMinInnerSplitCount, child_count / 4) ||
      sample_size < kMinSampledPageCount)
    return false;
  // The quotient estimates the leaves that get inserts.
  return recent_child_count == 0 ||
         child_count * sample_size / recent_child_count > run.control.get_max_plain_leaf_count() / 2;
}

}  // namespace

// The heap grows down, so the newest entries have the lowest offsets.
bool are_inserts_clustered(const Node& leaf, size_t index) {
  const size_t count = leaf.get_entry_count();
  std::vector<std::pair<size_t, size_t>> offsets_and_indexes(count);
  for (size_t position = 0; position < count; ++position)
    offsets_and_indexes[position] = {leaf.get_entry_offset(position), position};
  const size_t examined_count = std::min(kMaxExaminedInsertCount, (count + 1) / 2);
  const auto newest = std::span(offsets_and_indexes).first(examined_count);
  std::ranges::partial_sort(offsets_and_indexes, offsets_and_indexes.begin() + std::ssize(newest));
  const size_t max_distance = std::max(count / 8, examined_count);
  const auto is_cluster = [&](size_t before_count, size_t after_count) {
    const size_t near_count = std::ranges::count_if(newest, [&](const auto& entry) {
      return entry.second + before_count >= index && entry.second < index + after_count;
    });
    return 8 * near_count >= 7 * examined_count;
  };
  return is_cluster(max_distance, max_distance / 4) || is_cluster(max_distance / 4, max_distance);
}

std::optional<LeafGroup> select_leaf_group(const RunContext& run, const TreeId& tree, const NodeEditor& leaf,
                                           const BucketDirectory& root, ByteSpan key) {
  if (tree == kCatalogTree || leaf.get_page_id() == tree.root ||
      root.sections.size() > kMaxSmallSectionCount || is_private_tree(run, tree))
    return std::nullopt;
  const NodeLocation hint = find_parent_hint(run, tree, {key});
  if (hint.page == nullptr ||
      hint.estimated_leaf_count <= static_cast<double>(run.control.get_max_plain_leaf_count()))
    return std::nullopt;
  if (is_near_right_edge(run, tree, hint)) return std::nullopt;
  // A bulk load of scattered keys may fill one narrow range after another, and is followed by inserts into
  // all.
  if (!leaf.is_bucket_head() && !run.control.is_sliced() &&
      !are_splits_widespread(run, tree, Node(*hint.page)))
    return std::nullopt;
  const NodeLocation parent = find_node(run, tree, {key}, 1);
  if (parent.page == nullptr) return LeafGroup();
  if (Node(*parent.page).get_child(parent.position.index) != leaf.get_page_id()) return std::nullopt;
  return LeafGroupBuilder(run, tree, parent, {leaf.get_page_id(), &leaf.get_page(), root}).build_group();
}

}  // namespace redoguard
