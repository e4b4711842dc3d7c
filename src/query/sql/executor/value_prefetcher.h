#pragma once

#include <algorithm>

#include "query/sql/executor/execution.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {

// Learns which large columns a scan reads, and fetches them in batches for the next rows that can qualify.
// It changes no result.
class ValuePrefetcher {
 public:
  ValuePrefetcher(Execution& execution, const RowSource& source) : execution_(execution), source_(source) {}

  void start_range(const KeyRange& range) {
    range_ = range;
    covered_row_count_ = 0;
  }
  // For a scan that looks up `keys` in this order instead of reading ranges. They must outlive the calls.
  void start_keys(std::span<const Bytes> keys) { keys_ = keys; }
  // Called before the row with `key` is loaded. Invalidates the pointers of the store.
  void prepare_row(ByteSpan key) {
    if (has_new_loads_ && is_batch_due()) prefetch_batch(key);
    if (covered_row_count_ != 0) --covered_row_count_;
    ++visited_row_count_;
  }
  // Called after the visitor of that row, if the row exists.
  void finish_row() {
    if (execution_.buffers.large_values.get_load_count() != load_count_) record_loaded_columns();
  }

 private:
  // A scan can stop at any row, so it is more than one batch ahead only after it has visited as many rows.
  [[nodiscard]] bool is_batch_due() const {
    return covered_row_count_ <=
           std::clamp(visited_row_count_, batch_row_count_, max_batch_count_ * batch_row_count_);
  }
  void record_loaded_columns();
  void open_cursor(ByteSpan key);
  // Covers one more row and returns its key; nullopt at the end of the range or of `keys_`.
  std::optional<ByteSpan> cover_next_row();
  void prefetch_batch(ByteSpan key);

  Execution& execution_;
  const RowSource& source_;
  uint64_t load_count_ = 0;
  bool has_new_loads_ = false;
  std::vector<size_t> loaded_columns_;
  std::span<const Bytes> keys_;
  std::optional<KeyRange> range_;
  std::optional<TreeCursor> cursor_;
  size_t visited_row_count_ = 0;
  size_t covered_row_count_ = 0;  // By how many rows the prefetcher is ahead of the scan.
  size_t batch_row_count_ = 0;    // Of the last batch.
  size_t max_batch_count_ = 1;    // No batch is requested while more than this many are unused.
};

}  // namespace redoguard::sql
