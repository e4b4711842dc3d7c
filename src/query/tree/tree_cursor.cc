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
// A scan waits for whole batches, so several are on their way while it reads one.
constexpr size_t kMaxLeafBatchSize = kMaxPrefetchCount / 4;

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

inline void TreeCursor::set_current_row(const Entry& entry) {
  if (key_.size() != entry.key.size()) key_.resize(entry.key.size());
  std::memcpy(key_.data(), entry.key.data(), entry.key.size());
  stored_value_ = entry.value;
  is_key_in_range_ = true;
  if (RowObserver* observer = store_.get_run().row_observer) observer->record_scanned_row(tree_.stamp, key_);
}

bool TreeCursor::advance_row() {
  while (!is_finished_) {
    if (!is_leaf_current()) {
      seek_leaf();
      continue;
    }
    if (is_in_bucket_) {
      if (const std::optional<Entry> entry = window_.take_entry()) {
        set_current_row(*entry);
        return true;
      }
      ++finished_leaf_count_;
      if (window_.is_section_end())
        next_window_prefetch_ = std::min(next_window_prefetch_, finished_leaf_count_);
      exclude_visited_range(window_.get_bounds().lower, window_.get_bounds().upper);
      continue;
    }
    const Node leaf(*leaf_);
    if (begin_index_ < end_index_) {
      row_index_ = is_forward() ? begin_index_++ : --end_index_;
      set_current_row(leaf.load_entry(entry_offsets_.empty() ? leaf.get_entry_offset(row_index_)
                                                             : entry_offsets_[row_index_]));
      return true;
    }
    ++finished_leaf_count_;
    exclude_visited_range(leaf.get_lower_fence(), leaf.get_upper_fence());
  }
  return false;
}

std::optional<ByteSpan> TreeCursor::read_value() {
  if (is_leaf_current()) {
    if (is_inline_value(stored_value_)) return stored_value_.substr(1);
    if (++overflow_read_count_ >= next_overflow_prefetch_) prefetch_overflow_pages();
  }
  return store_.find_value(tree_, key_);
}

void TreeCursor::seek_leaf() {
  const bool has_left_leaf = leaf_ == nullptr && finished_leaf_count_ > 0;
  leaf_ = nullptr;
  if (std::exchange(is_key_in_range_, false)) {
    // If the caller erased the last row, the leaf is gone and advance_row never sees its end.
    if (is_in_bucket_ ? window_.is_empty() : begin_index_ == end_index_) ++finished_leaf_count_;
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
  if (store_.leaf_.is_writable && store_.leaf_.tree == tree_ && !is_prefetch_due &&
      !Node(*store_.leaf_.page).is_row_page()) {
    position = Node(*store_.leaf_.page).search_key(search);
  }
  if (!position.is_within_fences) {
    const NodeLocation location = find_node(store_.get_run(), tree_, search);
    if (location.page == nullptr) return skip_missing_node(location);
    if (const Node leaf(*location.page); !leaf.is_bucket_head()) {
      if (has_left_leaf) leaf.prefetch_heap();
      if (is_prefetch_due) prefetch_leaves(leaf);
    }
    store_.leaf_ = {tree_, location.page_id, location.page};
    position = location.position;
  }

  leaf_ = store_.leaf_.page;
  store_version_ = store_.version_;
  is_in_bucket_ = Node(*leaf_).is_bucket_head();
  if (is_in_bucket_) return open_bucket_window(search);
  entry_offsets_.clear();
  if (has_left_leaf) Node(*leaf_).list_entry_offsets(entry_offsets_);
  begin_index_ = is_forward() ? position.index : Node(*leaf_).search_key({range_.lower}).index;
  end_index_ = is_forward() ? Node(*leaf_).search_key({upper}).index : position.index;
}

void TreeCursor::open_bucket_window(const SearchKey& search) {
  // A bucket is one child of its parent but has many windows, so the next plain leaf starts the count anew.
  prefetched_leaf_count_ = next_leaf_prefetch_ = 0;
  size_t read_ahead_count = 0;
  if (finished_leaf_count_ >= next_window_prefetch_) {
    read_ahead_count = std::min(finished_leaf_count_, kMaxPrefetchCount);
    next_window_prefetch_ = finished_leaf_count_ + (read_ahead_count + 1) / 2;
  }
  if (window_.open_window(store_.get_run(), tree_, *leaf_, {range_.lower, range_.upper}, search,
                          read_ahead_count))
    return;
  count_missing_node();
  exclude_visited_range(window_.get_bounds().lower, window_.get_bounds().upper);
}

void TreeCursor::count_missing_node() {
  is_finished_ = ++missing_node_count_ >= kMinMissingNodeLimit + finished_leaf_count_ * kReadAheadFactor;
}

void TreeCursor::exclude_visited_range(ByteSpan lower_fence, std::optional<ByteSpan> upper_fence) {
  leaf_ = nullptr;
  is_key_in_range_ = false;
  if (!is_forward()) {
    range_.upper = Bytes(lower_fence);
  } else if (upper_fence) {
    range_.lower = *upper_fence;
  } else {
    is_finished_ = true;
  }
}

void TreeCursor::skip_missing_node(const NodeLocation& location) {
  count_missing_node();
  is_finished_ |= location.parent == nullptr;
  if (is_finished_) return;
  const auto [lower_fence, upper_fence] = get_child_fences(Node(*location.parent), location.child_index);
  exclude_visited_range(lower_fence, upper_fence);
}

void TreeCursor::prefetch_leaves(const Node& leaf) {
  if (prefetched_leaf_count_ <= finished_leaf_count_) {
    prefetched_leaf_count_ = finished_leaf_count_;
    prefetch_fence_ = is_forward() ? leaf.get_upper_fence() : leaf.get_lower_fence();
  }
  const size_t distance = get_prefetch_count(finished_leaf_count_);
  while (prefetched_leaf_count_ < finished_leaf_count_ + distance) {
    const size_t count = prefetch_leaf_batch(
        std::min(finished_leaf_count_ + distance - prefetched_leaf_count_, kMaxLeafBatchSize));
    if (count == 0) break;
    prefetched_leaf_count_ += count;
  }
  next_leaf_prefetch_ = finished_leaf_count_ + std::min(distance / 2, kMaxLeafBatchSize);
}

size_t TreeCursor::prefetch_leaf_batch(size_t max_count) {
  const auto has_leaves_beyond = [this](std::optional<ByteSpan> fence) {
    return fence && (is_forward() ? !range_.upper || *fence < *range_.upper : *fence > range_.lower);
  };
  std::optional<ByteSpan> fence = prefetch_fence_;
  if (!has_leaves_beyond(fence)) return 0;
  const NodeLocation location = find_parent_hint(store_.get_run(), tree_, {*fence, !is_forward()});
  if (location.page == nullptr) return 0;
  const Node parent(*location.page);
  std::vector<PageId> page_ids;
  // Before the first child, the index wraps around.
  for (size_t index = location.position.index;
       index < parent.get_entry_count() && page_ids.size() < max_count && has_leaves_beyond(fence);
       is_forward() ? ++index : --index) {
    page_ids.push_back(parent.get_child(index));
    const auto [lower_fence, upper_fence] = get_child_fences(parent, index);
    fence = is_forward() ? upper_fence : lower_fence;
  }
  prefetch_fence_ = fence;
  store_.get_run().pages.prefetch_pages(page_ids);
  return page_ids.size();
}

void TreeCursor::prefetch_overflow_pages() {
  const size_t max_count = get_prefetch_count(overflow_read_count_) - 1;
  std::vector<ByteSpan> values{stored_value_};
  if (is_in_bucket_) {
    window_.append_next_values(max_count, values);
  } else {
    for (size_t distance = 1; distance <= std::min(end_index_ - begin_index_, max_count); ++distance)
      values.push_back(
          Node(*leaf_).get_entry(is_forward() ? row_index_ + distance : row_index_ - distance).value);
  }
  std::vector<PageId> page_ids;
  next_overflow_prefetch_ = overflow_read_count_;
  for (const ByteSpan value : values) {
    if (is_inline_value(value)) continue;
    append_first_overflow_pages(value, page_ids);
    ++next_overflow_prefetch_;
  }
  store_.get_run().pages.prefetch_pages(page_ids);
}

}  // namespace redoguard
