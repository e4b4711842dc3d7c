#pragma once

#include "query/tree/bucket_reader.h"
#include "query/tree/tree_store.h"

namespace redoguard {

struct NodeLocation;

// The keys with lower <= key < upper. The successor of a key is that key followed by a zero byte.
struct KeyRange {
  Bytes lower;
  std::optional<Bytes> upper;
};

enum class ScanDirection : uint8_t { kForward, kReverse };

// Iterates over a key range: `while (cursor.advance_row()) { ... }`. The tree may change between calls, and
// the store may be attached to another run; the cursor then continues after its current key. Rows of missing
// leaves are skipped, and the scan may end early once the execution is incomplete.
class TreeCursor {
 public:
  TreeCursor(TreeStore& store, const TreeId& tree, KeyRange range = {},
             ScanDirection direction = ScanDirection::kForward);

  // Moves to the first or next row. Returns false at the end.
  [[nodiscard]] bool advance_row();
  // Valid until the next advance_row.
  [[nodiscard]] ByteSpan get_key() const { return key_; }
  // Reads overflow pages on demand. Empty if one is missing or the row was erased. Valid as in TreeStore.
  [[nodiscard]] std::optional<ByteSpan> read_value();

 private:
  [[nodiscard]] bool is_forward() const { return direction_ == ScanDirection::kForward; }
  [[nodiscard]] bool is_leaf_current() const { return leaf_ != nullptr && store_version_ == store_.version_; }
  void set_current_row(const Entry& entry);
  void seek_leaf();
  void open_bucket_window(const SearchKey& search);
  // Ends the scan if too many pages are missing.
  void count_missing_node();
  void exclude_visited_range(ByteSpan lower_fence, std::optional<ByteSpan> upper_fence);
  void skip_missing_node(const NodeLocation& location);
  void prefetch_leaves(const Node& leaf);
  // Requests up to `max_count` leaves of one parent, from `prefetch_fence_` on. Returns their number.
  size_t prefetch_leaf_batch(size_t max_count);
  void prefetch_overflow_pages();

  TreeStore& store_;
  TreeId tree_;
  KeyRange range_;  // Shrinks whenever the cursor leaves `leaf_`.
  ScanDirection direction_;
  Bytes key_;
  bool is_key_in_range_ = false;  // `range_` does not yet exclude `key_`.
  bool is_finished_ = false;
  const Page* leaf_ = nullptr;
  bool is_in_bucket_ = false;  // `leaf_` is a head, and `window_` has the rows. A window counts as a leaf.
  BucketWindow window_;
  uint64_t store_version_ = 0;
  // The slots of `leaf_` that are in the range and not yet returned.
  size_t begin_index_ = 0;
  size_t end_index_ = 0;
  size_t row_index_ = 0;
  ByteSpan stored_value_;  // Of that row.
  std::vector<uint16_t>
      entry_offsets_;  // Of `leaf_`, if the scan has finished the previous one. Otherwise empty.
  size_t finished_leaf_count_ = 0;
  size_t missing_node_count_ = 0;
  size_t overflow_read_count_ = 0;
  size_t prefetched_leaf_count_ = 0;     // Includes the finished ones.
  std::optional<Bytes> prefetch_fence_;  // Where those end; empty at the end of the range.
  size_t next_leaf_prefetch_ = 1;        // The finished_leaf_count_ at which the next prefetch is due.
  size_t next_window_prefetch_ = 2;      // The same for the row pages of a bucket.
  size_t next_overflow_prefetch_ = 2;    // The same for overflow_read_count_.
};

}  // namespace redoguard
