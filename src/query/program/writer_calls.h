#pragma once

// What a program offers to the statements that only the writer can evaluate, such as calls of functions, and
// what its run reports about them.

#include "query/program/program.h"
#include "query/sql/table/placement_stamps.h"

namespace redoguard {

// Unused values of one sequence, in the order in which a run takes them.
struct OfferedSequence {
  uint64_t id = 0;
  ByteSpan definition;  // The encoded sql::SequenceDefinition for which they were reserved.
  ByteSpan values;      // An array of int64_t.
};

// The content of ProgramHeader::call_request.
struct CallRequest {
  static constexpr uint32_t kNoStatement = UINT32_MAX;

  uint32_t first_statement_index = kNoStatement;  // This statement and the later ones may use `sequences`.
  std::vector<OfferedSequence> sequences;
  uint32_t traced_statement_index = kNoStatement;  // The run reports the first rows of this statement.
};

struct TracedRow {
  uint64_t tree_stamp = 0;
  Bytes key;
};

// It ends the output of a program with a CallRequest, and is followed by its 32-bit size.
struct CallReport {
  std::vector<uint32_t> used_value_counts;  // Per CallRequest::sequences.
  uint32_t last_sequence_index = 0;         // Of the last value that was used, if any.
  std::vector<TracedRow> rows;              // The first row of each of the first trees.
};

// Removes the report from the end of `output`. nullopt if it has none.
[[nodiscard]] std::optional<CallReport> take_call_report(Bytes& output);

// Serves the CallRequest of one run, and builds its CallReport. As a source of sequence values it throws
// StatementStopped with kNeedsSession for an answer that the request lacks.
class CallServer final : public sql::SequenceSource, RowObserver {
 public:
  explicit CallServer(const sql::PlacementStamps& placement_stamps) : placement_stamps_(placement_stamps) {}

  void start_run(ByteSpan encoded_request);
  // The result is `run`, or wraps it until the next call.
  [[nodiscard]] const RunContext& start_statement(uint32_t statement_index, const RunContext& run);
  // Does nothing for a program without a CallRequest.
  void append_report(Bytes& output) const;
  // Set if the last statement has stopped for lack of a value.
  [[nodiscard]] const std::optional<MissingSequence>& get_missing_sequence() const {
    return missing_sequence_;
  }

  int64_t take_next_value(uint64_t sequence_id, ByteSpan sequence) override;
  std::optional<int64_t> find_current_value(uint64_t sequence_id) override;

 private:
  static constexpr size_t kMaxTracedTreeCount = 8;

  void record_row_access(uint64_t tree_stamp, ByteSpan key) override;
  void record_scanned_row(uint64_t tree_stamp, ByteSpan key) override;
  [[nodiscard]] int64_t get_last_value(size_t sequence_index) const;

  const sql::PlacementStamps& placement_stamps_;
  bool has_request_ = false;
  bool may_use_values_ = false;  // Of the current statement.
  const RunControl* run_control_ = nullptr;
  CallRequest request_;
  CallReport report_;
  std::optional<MissingSequence> missing_sequence_;
  std::optional<RunContext> traced_run_;
  RowObserver* next_observer_ = nullptr;
};

}  // namespace redoguard
