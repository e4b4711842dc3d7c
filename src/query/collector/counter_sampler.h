#pragma once

#include <map>

#include "query/collector/reference_scan.h"
#include "query/tree/value_usage.h"

namespace redoguard {

// Looks for value counters that are too low, because a release would then delete referenced values. A scan of
// all rows before each release is too slow, so successive calls read successive rows of all tables.
class CounterSampler {
 public:
  // Returns a description of a counter of `window` that is negative, or lower than the references of up to
  // `max_row_count` rows. `window` begins at `start`, and is as of the snapshot of `run`. After such a result
  // the next call reads the same rows.
  [[nodiscard]] std::optional<std::string> find_inconsistency(const RunContext& run,
                                                              const UsageWindow& window,
                                                              const ValuePosition& start,
                                                              size_t max_row_count);

 private:
  std::optional<std::string> check_next_rows(const RunContext& run, const sql::Table& table,
                                             const UsageWindow& window, const ValuePosition& start,
                                             size_t max_row_count);

  uint64_t next_tree_stamp_ = 0;
  std::map<uint64_t, Bytes> next_keys_;  // By tree stamp, for the tables that are partly read.
  size_t repeated_row_count_ = 0;        // Of the rows that contradicted a counter; otherwise 0.
};

}  // namespace redoguard
