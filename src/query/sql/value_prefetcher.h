#pragma once

#include "query/sql/execution.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {

// Learns which large columns a scan reads, and fetches them in batches for the next rows that can qualify.
// It changes no result.
class ValuePrefetcher {
 public:
  ValuePrefetcher(Execution& execution, const RowSource& source) : execution_(execution), source_(source) {}

  // `range` must outlive the calls for its rows.
  void start_range(const KeyRange& range) {
    range_ = &range;
    covered_row_count_ = 0;
  }
  // Called before the row with `key` is loaded. Invalidates the pointers of the store.
  void prepare_row(ByteSpan key) {
    // The next batch is requested when the last one starts to be used.
    if (has_new_loads_ && covered_row_count_ <= batch_row_count_) prefetch_batch(key);
    if (covered_row_count_ != 0) --covered_row_count_;
  }
  // Called after the visitor of that row.
  void finish_row() {
    if (execution_.buffers.large_values.get_load_count() != load_count_) record_loaded_columns();
  }

 private:
  void record_loaded_columns();
  void open_cursor(ByteSpan key);
  void prefetch_batch(ByteSpan key);

  Execution& execution_;
  const RowSource& source_;
  uint64_t load_count_ = 0;
  bool has_new_loads_ = false;
  std::vector<size_t> loaded_columns_;
  const KeyRange* range_ = nullptr;
  std::optional<TreeCursor> cursor_;
  size_t covered_row_count_ = 0;  // By how many rows `cursor_` is ahead of the scan.
  size_t batch_row_count_ = 0;    // Of the last batch.
};

}  // namespace redoguard::sql
