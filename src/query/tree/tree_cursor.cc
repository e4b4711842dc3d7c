#include "query/tree/tree_cursor.h"

#include "query/tree/descent.h"
#include "query/tree/stored_value.h"

namespace redoguard {
namespace {

// A scan may be stopped by its caller at any row, so it asks for pages only in proportion to those it has
// used.
constexpr size_t kMinMissingNodeLimit = 8;
constexpr size_t kReadAheadFactor = 8;
constexpr size_t kMaxPrefetchCount = 256;

// Greater than every key and separator.
constexpr auto kEndKey = [] {
  std::array<char, kMaxKeySize + 2> key{};
  key.fill('\xFF');
  return key;
}();

size_t get_prefetch_count(size_t used_count) {
  return std::min(used_count * kReadAheadFactor, kMaxPrefetchCount);
}

// The keys that `parent` assigns to one child.
std::pair<ByteSpan, std::optional<ByteSpan>> get_child_fences(const Node& parent, size_t index) {
  return {index == 0 ? parent.get_lower_fence() : parent.get_entry(index).key,
          index + 1 == parent.get_entry_count() ? parent.get_upper_fence() : parent.get_entry(index + 1).key};
}

}  // namespace

TreeCursor::TreeCursor(TreeStore& store, const TreeId& tree, KeyRange range, ScanDirection direction)
    : store_(store), tree_(tree), range_(std::move(range)), direction_(direction) {}

bool TreeCursor::advance_row() {
  while (!is_finished_) {
    if (!is_leaf_current()) {
      seek_leaf();
      continue;
    }
    const Node leaf(*leaf_);
    if (begin_index_ < end_index_) {
      row_index_ = is_forward() ? begin_index_++ : --end_index_;
      key_.assign(leaf.get_entry(row_index_).key);
      is_key_in_range_ = true;
      return true;
    }
    ++finished_leaf_count_;
    exclude_visited_range(leaf.get_lower_fence(), leaf.get_upper_fence());
  }
  return false;
}

std::optional<ByteSpan> TreeCursor::read_value() {
  if (is_leaf_current()) {
    const ByteSpan stored_value = Node(*leaf_).get_entry(row_index_).value;
    if (is_inline_value(stored_value)) return stored_value.substr(1);
    if (++overflow_read_count_ >= next_overflow_prefetch_) prefetch_overflow_pages();
  }
  return store_.find_value(tree_, key_);
}

void TreeCursor::seek_leaf() {
  leaf_ = nullptr;
  if (std::exchange(is_key_in_range_, false)) {
    // If the caller erased the last row, the leaf is gone and advance_row never sees its end.
    if (begin_index_ == end_index_) ++finished_leaf_count_;
    if (is_forward()) {
      range_.lower.assign(key_).push_back('\0');
    } else {
      range_.upper = key_;
    }
  }
  is_finished_ = range_.upper && range_.lower >= *range_.upper;
  if (is_finished_) return;

  store_.start_row_operation();
  const ByteSpan upper = range_.upper ? ByteSpan(*range_.upper) : ByteSpan(kEndKey.data(), kEndKey.size());
  const SearchKey search = is_forward() ? SearchKey{range_.lower} : SearchKey{upper, true};
  const bool is_prefetch_due = finished_leaf_count_ >= next_leaf_prefetch_;
  // After the caller has changed a row, the next one is usually in the same leaf.
  SearchResult position;
  if (store_.leaf_.is_writable && store_.leaf_.tree == tree_ && !is_prefetch_due) {
    position = Node(*store_.leaf_.page).search_key(search);
  }
  if (!position.is_within_fences) {
    const NodeLocation location = find_node(store_.get_run(), tree_, search);
    if (location.page == nullptr) return skip_missing_node(location);
    if (location.parent != nullptr && is_prefetch_due) prefetch_leaves(location);
    store_.leaf_ = {tree_, location.page_id, location.page};
    position = location.position;
  }

  leaf_ = store_.leaf_.page;
  store_version_ = store_.version_;
  begin_index_ = is_forward() ? position.index : Node(*leaf_).search_key({range_.lower}).index;
  end_index_ = is_forward() ? Node(*leaf_).search_key({upper}).index : position.index;
}

void TreeCursor::exclude_visited_range(ByteSpan lower_fence, std::optional<ByteSpan> upper_fence) {
  leaf_ = nullptr;
  is_key_in_range_ = false;
  if (!is_forward()) {
    range_.upper = lower_fence;
  } else if (upper_fence) {
    range_.lower = *upper_fence;
  } else {
    is_finished_ = true;
  }
}

void TreeCursor::skip_missing_node(const NodeLocation& location) {
  is_finished_ = location.parent == nullptr ||
                 ++missing_node_count_ >= kMinMissingNodeLimit + finished_leaf_count_ * kReadAheadFactor;
  if (is_finished_) return;
  const auto [lower_fence, upper_fence] = get_child_fences(Node(*location.parent), location.child_index);
  exclude_visited_range(lower_fence, upper_fence);
}

void TreeCursor::prefetch_leaves(const NodeLocation& location) {
  const Node parent(*location.parent);
  std::vector<PageId> page_ids;
  for (size_t index = location.child_index; page_ids.size() < get_prefetch_count(finished_leaf_count_);) {
    if (is_forward() ? ++index == parent.get_entry_count() : index-- == 0) break;
    const auto [lower_fence, upper_fence] = get_child_fences(parent, index);
    if ((range_.upper && lower_fence >= *range_.upper) || (upper_fence && *upper_fence <= range_.lower))
      break;
    page_ids.push_back(parent.get_child(index));
  }
  // The next pages are requested while half of these are still unused.
  next_leaf_prefetch_ = finished_leaf_count_ + std::max<size_t>(page_ids.size() / 2, 1);
  store_.get_run().pages.prefetch_pages(page_ids);
}

void TreeCursor::prefetch_overflow_pages() {
  const Node leaf(*leaf_);
  std::vector<PageId> page_ids;
  const size_t row_count = std::min(end_index_ - begin_index_ + 1, get_prefetch_count(overflow_read_count_));
  next_overflow_prefetch_ = overflow_read_count_;
  for (size_t distance = 0; distance < row_count; ++distance) {
    const ByteSpan value = leaf.get_entry(is_forward() ? row_index_ + distance : row_index_ - distance).value;
    if (is_inline_value(value)) continue;
    append_first_overflow_pages(value, page_ids);
    ++next_overflow_prefetch_;
  }
  store_.get_run().pages.prefetch_pages(page_ids);
}

}  // namespace redoguard
