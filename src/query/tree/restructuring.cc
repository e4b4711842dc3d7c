#include "query/tree/restructuring.h"

#include "query/tree/descent.h"
#include "query/tree/page_allocator.h"

namespace redoguard {
namespace {

constexpr size_t kMaxReservedFenceSize = 64;
// A compaction logs the whole node, so it must free this much more than the next entry needs.
constexpr size_t kMinCompactionGain = kPageBodySize / 8;
constexpr size_t kAscendingRunLength = 5;

struct OpenNode {
  NodeEditor editor;
  size_t index;  // SearchResult::index of the key.
};

// The entries from `index` on move to the new right node, whose lower fence is `separator`.
struct SplitPoint {
  size_t index;
  Bytes separator;
};

// The shortest key with lower_key < key <= upper_key.
Bytes make_separator(ByteSpan lower_key, ByteSpan upper_key) {
  return Bytes(upper_key.substr(0, get_common_prefix_size(lower_key, upper_key) + 1));
}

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
                   {content.entries.begin(), middle}};
  NodeContent right{content.tree_stamp,
                    content.level,
                    point.separator,
                    content.upper_fence,
                    {middle, content.entries.end()}};
  if (content.level != 0) right.entries.front().key = {};
  return {std::move(left), std::move(right)};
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
    const auto [left, right] = divide_content(content, point);
    if (std::max(left.get_size(), right.get_size()) <= kPageBodySize) return point;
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

// Compacts `node` if that is what it takes to get `required_size` free bytes. Returns whether it has them.
bool make_room(NodeEditor& node, size_t required_size) {
  if (required_size <= node.get_free_size()) return true;
  const NodeContent content = node.get_content();
  const bool can_split = content.entries.size() > (content.level == 0 ? 0 : 2);
  if (can_split && content.get_size() + required_size + kMinCompactionGain > kPageBodySize) return false;
  node.write_content(content);
  return true;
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
    std::optional<OpenNode> parent = open_parent(node);
    if (!parent) return false;
    const NodeContent content = node.editor.get_content();
    const SplitPoint point = content.level == 0 ? choose_leaf_split(node.editor, content, key_, node.index)
                                                : choose_inner_split(content, node.index);
    if (!make_room(parent->editor, Entry{point.separator}.get_total_size() + sizeof(PageId))) {
      return split_node(*parent);
    }
    std::optional<NodeEditor> sibling = allocate_node();
    if (!sibling) return false;

    const auto [left, right] = divide_content(content, point);
    sibling->write_content(right);
    if (!right.entries.empty() || !node.editor.replace_upper_fence(point.separator)) {
      node.editor.write_content(left);
    }
    const PageId sibling_id = sibling->get_page_id();
    parent->editor.insert_entry(parent->index + 1, {point.separator, get_object_bytes(sibling_id)});
    run_.changes.report_split(node.editor.get_page_id(), sibling_id);
    run_.changes.report_changed_hint(parent->editor.get_page_id());
    if (content.level != 0) {
      run_.changes.report_changed_hint(node.editor.get_page_id());
      run_.changes.report_changed_hint(sibling_id);
    }
    return true;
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
    if (merged.get_size() > kPageBodySize) return false;
    left->write_content(merged);
    parent->editor.erase_entry(right_index);
    free_node(run_, tree_, right_id);
    run_.changes.report_changed_hint(parent->editor.get_page_id());
    if (merged.level != 0) run_.changes.report_changed_hint(left->get_page_id());
    return true;
  }

 private:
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
    const std::optional<PageId> page_id = allocator ? allocator->allocate_page() : std::nullopt;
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
    run_.changes.report_split(tree_.root, child_id);
    run_.changes.report_changed_hint(tree_.root);
    return true;
  }

  const RunContext& run_;
  TreeId tree_;
  ByteSpan key_;
};

}  // namespace

size_t get_required_free_size(const Node& leaf, const Entry& entry) {
  if (leaf.get_entry_count() == 0) return entry.get_total_size();
  return entry.get_total_size() + std::min(Entry{entry.key}.get_heap_size() + 1, kMaxReservedFenceSize);
}

void insert_with_splits(const RunContext& run, const TreeId& tree, const Entry& entry) {
  PathEditor path(run, tree, entry.key);
  while (std::optional<OpenNode> leaf = path.open_node(0)) {
    if (make_room(leaf->editor, get_required_free_size(leaf->editor, entry))) {
      return leaf->editor.insert_entry(leaf->index, entry);
    }
    if (!path.split_node(*leaf)) return;
  }
}

void remove_empty_leaf(const RunContext& run, const TreeId& tree, ByteSpan key) {
  PathEditor path(run, tree, key);
  while (const std::optional<OpenNode> leaf = path.open_node(0)) {
    if (leaf->editor.get_entry_count() != 0 || !path.merge_node(*leaf)) return;
  }
}

}  // namespace redoguard
