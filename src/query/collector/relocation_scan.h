#pragma once

#include "query/collector/collector_site.h"

namespace redoguard {

// One pass over the rows of some tables, which relocates their values in some ranges of the streams.
class RelocationScan {
 public:
  struct Progress {
    uint64_t row_count = 0;  // Rows that got a new reference.
    uint64_t size = 0;       // Bytes that were appended.
  };

  // `ranges` is ascending and disjoint.
  RelocationScan(CollectorSite& site, const CollectorSettings& settings, std::vector<StreamRange> ranges,
                 std::vector<sql::TableRecord> tables);

  [[nodiscard]] bool is_finished() const { return tables_.empty() && selected_.empty(); }
  [[nodiscard]] const std::vector<StreamRange>& get_ranges() const { return ranges_; }
  // The bytes of the values that were found and are not copied yet.
  [[nodiscard]] uint64_t get_selected_size() const { return selected_size_; }
  // Reads some rows or commits batches, and then waits as the throttle requires. After an exception the next
  // call repeats the step. `has_space` is false below `min_free_disk_size`.
  Progress run_step(const SiteView& view, bool has_space);
  // A lower bound of the copies' share of the redo that this scan has written.
  [[nodiscard]] double estimate_copy_utilization() const;

 private:
  [[nodiscard]] size_t compute_batch_count() const;
  void select_references(const SiteView& view);
  Progress relocate_batches(size_t batch_count);

  CollectorSite& site_;
  const CollectorSettings& settings_;
  std::vector<StreamRange> ranges_;
  std::vector<sql::TableRecord> tables_;  // Those that are not finished. The scan is in the last.
  std::optional<sql::Table> table_;
  Bytes next_key_;
  std::vector<RowReference> selected_;
  uint64_t selected_size_ = 0;
  uint64_t copied_size_ = 0;
  uint64_t max_overhead_size_ = 0;  // Of the records and the padding of the copies.
};

}  // namespace redoguard
