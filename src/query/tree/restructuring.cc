#include "query/tree/restructuring.h"

#include "common/base/check.h"
#include "query/tree/bucket_editor.h"
#include "query/tree/descent.h"
#include "query/tree/page_allocator.h"
#include "query/tree/sliced_state.h"

namespace redoguard {
namespace {

constexpr size_t kMaxReservedFenceSize = 64;
// A compaction logs the whole node, so it must free this much more than the next entry needs.
constexpr size_t kMinCompactionGain = kPageBodySize / 8;
constexpr size_t kAscendingRunLength = 5;
constexpr size_t kMergeWorkCount = 8;

struct OpenNode {
  NodeEditor editor;
  size_t index;  // SearchResult::index of the key.
};

// The entries from `index` on move to the new right node, whose lower fence is `separator`.
struct SplitPoint {
  size_t index;
  Bytes separator;
};

// Whether the entries before `index` were inserted in key order, which the heap offsets show.
bool is_ascending_run(const Node& leaf, size_t index) {
  if (index == 0 || (index < kAscendingRunLength && index < leaf.get_entry_count())) return false;
  for (size_t later = index - 1; later > 0 && index - later < kAscendingRunLength; --later) {
    if (leaf.get_entry_offset(later) > leaf.get_entry_offset(later - 1)) return false;
  }
  return true;
}

// Both results borrow `point.separator`.
std::pair<NodeContent, NodeContent> divide_content(const NodeContent& content, const SplitPoint& point) {
  const auto middle = content.entries.begin() + static_cast<ptrdiff_t>(point.index);
  NodeContent left{content.tree_stamp,
                   content.level,
                   content.lower_fence,
                   point.separator,
                   {content.entries.begin(), middle},
                   content.directory_id};
  NodeContent right{content.tree_stamp,
                    content.level,
                    point.separator,
                    content.upper_fence,
                    {middle, content.entries.end()}};
  if (content.level != 0) right.entries.front().key = {};
  return {std::move(left), std::move(right)};
}

bool do_halves_fit(const NodeContent& content, const SplitPoint& point) {
  const auto [left, right] = divide_content(content, point);
  return std::max(left.get_size(), right.get_size()) <= kPageBodySize;
}

size_t find_middle_index(const NodeContent& content) {
  size_t total_size = 0;
  for (const Entry& entry : content.entries) total_size += entry.get_total_size();
  size_t index = 1;
  for (size_t size = content.entries[0].get_total_size(); index + 1 < content.entries.size(); ++index) {
    size += content.entries[index].get_total_size();
    if (size > total_size / 2) break;
  }
  return index;
}

// `index` is where `key` would be inserted.
SplitPoint choose_leaf_split(const Node& leaf, const NodeContent& content, ByteSpan key, size_t index) {
  const std::vector<Entry>& entries = content.entries;
  if (entries.size() == 1 || is_ascending_run(leaf, index)) {
    // At the end of the leaf, all greater keys go to an empty leaf. Elsewhere, the run gets the end of the
    // leaf.
    SplitPoint point{index, index == entries.size() ? Bytes(entries.back().key) + '\0'
                                                    : make_separator(key, entries[index].key)};
    if (do_halves_fit(content, point)) return point;
  }
  // A separator between two entries is no larger than either, so both halves fit.
  const size_t middle = find_middle_index(content);
  return {middle, make_separator(entries[middle - 1].key, entries[middle].key)};
}

SplitPoint choose_inner_split(const NodeContent& content, size_t child_index) {
  size_t index = find_middle_index(content);
  // With three children, which huge keys allow, the child that is being split must end up alone if it can.
  if (content.entries.size() == 3 && child_index == 0) index = 1;
  if (child_index + 1 == content.entries.size()) index = child_index;
  return {index, Bytes(content.entries[index].key)};
}

struct SplitPlan {
  NodeContent content;  // Without entries if all of them stay where they are.
  SplitPoint point;
};

SplitPlan plan_split(const OpenNode& node, ByteSpan key) {
  const NodeEditor& editor = node.editor;
  if (editor.get_level() == 0 && node.index == editor.get_entry_count() &&
      is_ascending_run(editor, node.index)) {
    Bytes separator = Bytes(editor.get_entry(node.index - 1).key) + '\0';
    if (Entry{separator}.get_heap_size() <= editor.get_free_size())
      return {editor.get_content_without_entries(), {0, std::move(separator)}};
  }
  SplitPlan plan{editor.get_content()};
  plan.point = editor.get_level() == 0 ? choose_leaf_split(editor, plan.content, key, node.index)
                                       : choose_inner_split(plan.content, node.index);
  return plan;
}

// Compacts `node` if that is what it takes to get `required_size` free bytes. Returns whether it has them.
bool make_room(NodeEditor& node, size_t required_size) {
  if (required_size <= node.get_free_size()) return true;
  const bool can_split = node.get_entry_count() > (node.get_level() == 0 ? 0 : 2);
  if (can_split && node.get_content_size() + required_size + kMinCompactionGain > kPageBodySize) return false;
  node.write_content(node.get_content());
  return true;
}

void finish_tree_restructuring(const RunContext& run, uint64_t tree_stamp);

bool should_defer_restructuring(const RunContext& run, const TreeId& tree) {
  return run.control.is_sliced() &&
         std::ranges::count(provide_sliced_state(run).private_tree_stamps, tree.stamp) == 0;
}

DeferredRestructuring& provide_deferred_restructuring(const RunContext& run, const TreeId& tree) {
  const auto [entry, is_new] =
      provide_sliced_state(run).restructurings.try_emplace(tree.stamp, DeferredRestructuring{tree});
  if (is_new) {
    run.control.defer_action(
        std::nullopt, [tree](const RunContext& current) { finish_tree_restructuring(current, tree.stamp); });
  }
  return entry->second;
}

// The nodes on the path to one key. Methods return false or nothing if a page is missing.
class PathEditor {
 public:
  PathEditor(const RunContext& run, const TreeId& tree, ByteSpan key) : run_(run), tree_(tree), key_(key) {}

  std::optional<OpenNode> open_node(uint8_t level) {
    const NodeLocation location = find_node(run_, tree_, {key_}, level);
    const Page* page = location.page == nullptr ? nullptr : run_.pages.open_page_for_write(location.page_id);
    if (page == nullptr) return std::nullopt;
    return OpenNode{NodeEditor(run_.pages, location.page_id, *page), location.position.index};
  }

  // Splits `node`, or first an ancestor that has no room for the separator.
  bool split_node(OpenNode& node) {
    if (node.editor.get_page_id() == tree_.root) return grow_root(node.editor);
    return split_child(node, plan_split(node, key_));
  }

  // The same for a node other than the root.
  bool split_child(OpenNode& node, const SplitPlan& plan) {
    std::optional<OpenNode> parent = open_parent(node);
    if (!parent) return false;
    const auto& [content, point] = plan;
    if (!make_room_for_child(*parent, point.separator)) return split_node(*parent);
    const std::optional<PageId> sibling_id = move_to_new_sibling(node.editor, content, point);
    if (!sibling_id) return false;
    insert_child(*parent, point.separator, *sibling_id);
    if (content.level != 0) {
      run_.changes.report_changed_hint(node.editor.get_page_id());
      run_.changes.report_changed_hint(*sibling_id);
    }
    return true;
  }

  bool split_leaf(OpenNode& leaf) {
    if (leaf.editor.get_page_id() == tree_.root) return grow_root(leaf.editor);
    return split_leaf_at(leaf, plan_split(leaf, key_));
  }

  // The same for a leaf other than the root.
  bool split_leaf_at(OpenNode& leaf, SplitPlan plan) {
    if (!should_defer_restructuring(run_, tree_)) return split_child(leaf, plan);
    auto& [content, point] = plan;
    const std::optional<PageId> sibling_id = move_to_new_sibling(leaf.editor, content, point);
    if (!sibling_id) return false;
    const bool is_new = provide_deferred_restructuring(run_, tree_)
                            .unlinked_leaves.emplace(std::move(point.separator), *sibling_id)
                            .second;
    REDOGUARD_CHECK(is_new, "page_id={}", *sibling_id);
    return true;
  }

  // Adds the leaf whose lower fence is the key to the parent of its left neighbor.
  void link_leaf(PageId leaf_id) {
    while (std::optional<OpenNode> parent = open_node(1)) {
      if (make_room_for_child(*parent, key_)) return insert_child(*parent, key_, leaf_id);
      if (!split_node(*parent)) return;
    }
  }

  void merge_empty_leaf() {
    while (const std::optional<OpenNode> leaf = open_node(0)) {
      if (leaf->editor.get_entry_count() != 0 || leaf->editor.is_bucket_head() || !merge_node(*leaf)) return;
      if (run_.control.is_sliced()) run_.control.count_work(kMergeWorkCount);
    }
  }

  // Merges `node` with a sibling, or first its parent if it has none. Also returns false if they do not fit.
  bool merge_node(const OpenNode& node) {
    if (node.editor.get_page_id() == tree_.root) return false;
    std::optional<OpenNode> parent = open_parent(node);
    if (!parent) return false;
    if (parent->editor.get_entry_count() == 1) return merge_node(*parent);

    const size_t right_index = std::max<size_t>(parent->index, 1);
    const PageId right_id = parent->editor.get_child(right_index);
    std::optional<NodeEditor> left = open_child(parent->editor.get_child(right_index - 1));
    std::optional<NodeEditor> right = open_child(right_id);
    if (!left || !right) return false;

    NodeContent merged = left->get_content();
    NodeContent appended = right->get_content();
    if (merged.level != appended.level || merged.upper_fence != appended.lower_fence) {
      report_unexpected_page(run_, right->get_page(), right_id, tree_);
      return false;
    }
    if (appended.level != 0) appended.entries.front().key = appended.lower_fence;
    merged.entries.insert(merged.entries.end(), appended.entries.begin(), appended.entries.end());
    merged.upper_fence = appended.upper_fence;
    // One of two leaves is empty and plain.
    if (appended.directory_id != PageId{}) merged.directory_id = appended.directory_id;
    if (merged.get_size() > kPageBodySize) return false;
    left->write_content(merged);
    parent->editor.erase_entry(right_index);
    free_node(run_, tree_, right_id);
    run_.changes.report_changed_hint(parent->editor.get_page_id());
    if (merged.level != 0) run_.changes.report_changed_hint(left->get_page_id());
    return true;
  }

  bool join_children(size_t first_index, size_t count) {
    std::optional<OpenNode> parent = open_node(1);
    if (!parent) return false;
    std::vector<NodeEditor> leaves;
    for (size_t index = first_index; index < first_index + count; ++index) {
      if (const std::optional<NodeEditor> leaf = open_child(parent->editor.get_child(index)))
        leaves.push_back(*leaf);
    }
    if (leaves.size() != count) return false;
    leaves.front().write_content(
        {tree_.stamp, 0, leaves.front().get_lower_fence(), leaves.back().get_upper_fence()});
    for (size_t index = count - 1; index > 0; --index) {
      write_field(run_.pages, leaves[index].get_page_id(), 0, PageType::kUnused);
      parent->editor.erase_entry(first_index + index);
    }
    run_.changes.report_changed_hint(parent->editor.get_page_id());
    return true;
  }

 private:
  static bool make_room_for_child(OpenNode& parent, ByteSpan separator) {
    return make_room(parent.editor, Entry{separator}.get_total_size() + sizeof(PageId));
  }

  void insert_child(OpenNode& parent, ByteSpan separator, PageId child_id) {
    parent.editor.insert_entry(parent.index + 1, {separator, get_object_bytes(child_id)});
    run_.changes.report_changed_hint(parent.editor.get_page_id());
  }

  // `content` is that of `node`.
  std::optional<PageId> move_to_new_sibling(NodeEditor& node, const NodeContent& content,
                                            const SplitPoint& point) {
    std::optional<NodeEditor> sibling = allocate_node();
    if (!sibling) return std::nullopt;
    const auto [left, right] = divide_content(content, point);
    sibling->write_content(right);
    if (!right.entries.empty() || !node.replace_upper_fence(point.separator)) node.write_content(left);
    return sibling->get_page_id();
  }

  std::optional<OpenNode> open_parent(const OpenNode& node) {
    std::optional<OpenNode> parent = open_node(node.editor.get_level() + 1);
    if (!parent || parent->editor.get_child(parent->index) == node.editor.get_page_id()) return parent;
    report_unexpected_page(run_, node.editor.get_page(), node.editor.get_page_id(), tree_);
    return std::nullopt;
  }

  std::optional<NodeEditor> open_child(PageId page_id) {
    const Page* page =
        check_tree_page(run_, run_.pages.open_page_for_write(page_id), page_id, PageType::kNode, tree_);
    if (page == nullptr) return std::nullopt;
    return NodeEditor(run_.pages, page_id, *page);
  }

  std::optional<NodeEditor> allocate_node() {
    auto allocator = PageAllocator::open_state(run_, tree_, run_.stream);
    const std::optional<PageId> page_id = allocator ? allocator->allocate_page(true) : std::nullopt;
    const Page* page = page_id ? run_.pages.format_page(*page_id) : nullptr;
    if (page == nullptr) return std::nullopt;
    return NodeEditor(run_.pages, *page_id, *page);
  }

  // Moves the content of the root to its new, only child. A copy keeps the heap order, which splits consult.
  bool grow_root(NodeEditor& root) {
    const uint8_t level = root.get_level() + 1;
    if (level == kMaxTreeHeight) {
      throw TreeError(ErrorCode::kLimitExceeded,
                      fmt::format("tree height exceeds {}: tree_root={}", kMaxTreeHeight, tree_.root));
    }
    const std::optional<NodeEditor> child = allocate_node();
    if (!child) return false;
    const PageId child_id = child->get_page_id();
    run_.pages.write_bytes(child_id, 0, {root.get_page().body, kPageBodySize});
    write_field(run_.pages, child_id, 0, PageType::kNode);
    root.write_content({tree_.stamp, level, {}, std::nullopt, {{{}, get_object_bytes(child_id)}}});
    if (level == 1 && run_.control.is_sliced())
      provide_sliced_state(run_).private_tree_stamps.push_back(tree_.stamp);
    run_.changes.report_changed_hint(tree_.root);
    return true;
  }

  const RunContext& run_;
  TreeId tree_;
  ByteSpan key_;
};

void finish_tree_restructuring(const RunContext& run, uint64_t tree_stamp) {
  const auto entry = provide_sliced_state(run).restructurings.extract(tree_stamp);
  if (entry.empty()) return;
  const auto& [tree, unlinked_leaves, empty_leaf_keys] = entry.mapped();
  for (const auto& [lower_fence, leaf_id] : unlinked_leaves) {
    PathEditor(run, tree, lower_fence).link_leaf(leaf_id);
    run.control.count_work(1);
  }
  for (const Bytes& key : empty_leaf_keys) PathEditor(run, tree, key).merge_empty_leaf();
}

}  // namespace

size_t get_required_free_size(const Node& leaf, const Entry& entry) {
  if (leaf.get_entry_count() == 0) return entry.get_total_size();
  return entry.get_total_size() + std::min(Entry{entry.key}.get_heap_size() + 1, kMaxReservedFenceSize);
}

void insert_with_splits(const RunContext& run, const TreeId& tree, const Entry& entry, bool forms_buckets) {
  PathEditor path(run, tree, entry.key);
  while (std::optional<OpenNode> leaf = path.open_node(0)) {
    if (make_room(leaf->editor, get_required_free_size(leaf->editor, entry))) {
      return leaf->editor.insert_entry(leaf->index, entry);
    }
    if ((forms_buckets || leaf->editor.is_bucket_head()) &&
        flush_leaf(run, tree, leaf->editor, entry.key, leaf->index)) {
      if (run.control.is_incomplete()) return;
    } else if (!path.split_leaf(*leaf)) {
      return;
    }
  }
}

bool join_leaves(const RunContext& run, const TreeId& tree, ByteSpan key, size_t first_index, size_t count) {
  return PathEditor(run, tree, key).join_children(first_index, count);
}

bool reset_leaf(const RunContext& run, const TreeId& tree, ByteSpan key, PageId directory_id) {
  std::optional<OpenNode> leaf = PathEditor(run, tree, key).open_node(0);
  if (!leaf) return false;
  NodeContent content = leaf->editor.get_content_without_entries();
  content.directory_id = directory_id;
  leaf->editor.write_content(content);
  return true;
}

bool split_empty_leaf(const RunContext& run, const TreeId& tree, ByteSpan separator) {
  PathEditor path(run, tree, separator);
  while (std::optional<OpenNode> leaf = path.open_node(0)) {
    if (leaf->editor.get_lower_fence() == separator) return true;
    if (!path.split_leaf_at(*leaf, {leaf->editor.get_content_without_entries(), {0, Bytes(separator)}}))
      break;
  }
  return false;
}

void isolate_key_gap(const RunContext& run, const TreeId& tree, ByteSpan key) {
  PathEditor path(run, tree, key);
  while (std::optional<OpenNode> leaf = path.open_node(0)) {
    const size_t entry_count = leaf->editor.get_entry_count();
    if (entry_count == 0 || leaf->editor.get_page_id() == tree.root || leaf->editor.is_bucket_head()) return;
    // The rows after the gap move out first, and then the gap itself.
    const bool has_later_row = leaf->index < entry_count;
    const ByteSpan separator = has_later_row ? leaf->editor.get_entry(leaf->index).key : key;
    if (has_later_row && separator == key) return;
    const SplitPlan plan{leaf->editor.get_content(), {leaf->index, Bytes(separator)}};
    if (!do_halves_fit(plan.content, plan.point) || !path.split_child(*leaf, plan)) return;
  }
}

void remove_empty_leaf(const RunContext& run, const TreeId& tree, ByteSpan key) {
  if (!should_defer_restructuring(run, tree)) return PathEditor(run, tree, key).merge_empty_leaf();
  provide_deferred_restructuring(run, tree).empty_leaf_keys.emplace_back(key);
}

void finish_restructuring(const RunContext& run) {
  const SlicedTreeState* state = find_sliced_state(run);
  while (state != nullptr && !state->restructurings.empty())
    finish_tree_restructuring(run, state->restructurings.begin()->first);
}

void cancel_restructuring(const RunContext& run, const TreeId& tree) {
  if (SlicedTreeState* state = find_sliced_state(run)) state->restructurings.erase(tree.stamp);
}

}  // namespace redoguard
