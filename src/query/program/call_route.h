#pragma once

#include "query/program/writer_calls.h"

namespace redoguard {

// Predicts the first rows of a stored call from its arguments, for placement. It learns from traced runs
// which argument starts the key in each tree. No result depends on it.
class CallRoute {
 public:
  // Counts a call, and returns whether its run should be traced.
  [[nodiscard]] bool should_trace_call();
  // `argument_keys` is from sql::PrecomputationOutput.
  void record_trace(std::span<const TracedRow> rows, ByteSpan argument_keys);
  void add_rows(ByteSpan argument_keys, ProgramPlacement& placement) const;

 private:
  static constexpr uint32_t kTraceInterval = 256;

  struct KeySource {
    uint64_t tree_stamp = 0;
    std::optional<size_t> argument_index;
  };

  std::vector<KeySource> sources_;
  uint32_t call_count_ = 0;
};

}  // namespace redoguard
