#pragma once

// What a program offers to the statements that only the writer can evaluate, such as calls of functions, and
// what its run reports about them.

#include "query/program/program.h"
#include "query/sql/table/placement_stamps.h"

namespace redoguard {

// Unused values of one sequence, in the order in which a run takes them.
struct OfferedSequence {
  uint64_t id = 0;
  ByteSpan definition;  // The encoded sql::NamedSequence for which they were reserved.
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

// A statement has used fewer values of a sequence than it took on its snapshot.
struct PartialSequenceUse {
  uint32_t statement_index = 0;
  uint64_t sequence_id = 0;
  uint64_t used_count = 0;
};

struct ReportedRestart {
  uint32_t statement_index = 0;
  sql::SequenceRestart restart;
};

// It ends the output of a program with a CallRequest, and is followed by its 32-bit size.
struct CallReport {
  std::vector<uint32_t> used_value_counts;  // Per CallRequest::sequences.
  uint32_t last_sequence_index = 0;         // Of the last value that was used, if any.
  std::vector<TracedRow> rows;              // The first row of each of the first trees.
  std::vector<PartialSequenceUse> partial_uses;
  std::vector<ReportedRestart> restarts;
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
  // Whether the run has used an offered value of that sequence, or with 0 of any.
  [[nodiscard]] bool has_used_value(uint64_t sequence_id) const;
  // For the current statement.
  void record_partial_use(uint64_t sequence_id, uint64_t used_count) {
    report_.partial_uses.push_back({statement_index_, sequence_id, used_count});
  }
  [[nodiscard]] bool has_partial_use() const { return !report_.partial_uses.empty(); }

  int64_t take_next_value(uint64_t sequence_id, ByteSpan sequence) override;
  std::optional<int64_t> find_current_value(uint64_t sequence_id) override;
  uint64_t get_last_sequence_id() override;
  void record_restart(const sql::SequenceRestart& restart) override {
    report_.restarts.push_back({statement_index_, restart});
  }

 private:
  static constexpr size_t kMaxTracedTreeCount = 8;

  void record_row_access(uint64_t tree_stamp, ByteSpan key) override;
  void record_scanned_row(uint64_t tree_stamp, ByteSpan key) override;
  [[nodiscard]] int64_t get_last_value(size_t sequence_index) const;

  const sql::PlacementStamps& placement_stamps_;
  bool has_request_ = false;
  uint32_t statement_index_ = 0;  // These two are of the current statement.
  bool may_use_values_ = false;
  const RunControl* run_control_ = nullptr;
  CallRequest request_;
  CallReport report_;
  std::optional<MissingSequence> missing_sequence_;
  std::optional<RunContext> traced_run_;
  RowObserver* next_observer_ = nullptr;
};

}  // namespace redoguard
