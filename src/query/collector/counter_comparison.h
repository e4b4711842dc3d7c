#pragma once

#include "query/collector/reference_scan.h"
#include "query/tree/value_usage.h"

namespace redoguard {

// Recounts the live bytes of tables from their rows, and compares them with the value counters. The rows must
// be those of the SCN at which the counters were read.
class CounterComparison {
 public:
  struct Mismatch {
    ValuePosition granule_start;
    int64_t excess_size =
        0;  // Of the counter. If it is negative, the collector can delete referenced values.
  };

  explicit CounterComparison(const ValueUsage& usage);

  // Returns the first counter that is too low for all references of `tree` that have been added.
  [[nodiscard]] std::optional<Mismatch> add_references(const TreeId& tree,
                                                       std::span<const RowReference> references);
  // Requires that all references of `tree` have been added.
  [[nodiscard]] std::optional<Mismatch> find_excess(const TreeId& tree) const;

 private:
  // The counters minus the added references, by tree stamp.
  std::map<uint64_t, ValueUsage> unmatched_usages_;
};

}  // namespace redoguard
