#pragma once

#include "query/program/program_runner.h"
#include "query/session/output_gap.h"

namespace redoguard {

// Fills gaps whose results are too large for the output of a program. The program has returned only their
// digests, and the session sends the rows while it verifies them on a snapshot.
class GapStream final : public ResultStream {
 public:
  // Takes one StatementResult of `digests` for each of `gaps`, and makes `program` verify it.
  GapStream(std::span<const OutputGap> gaps, Decoder& digests, ProgramBuilder& program,
            SessionContext& context);

  // Call it after all statements have been verified.
  void finish_output();

  void start_statement(size_t statement_index) override;
  void reserve_row(size_t row_size) override { row_memory_.set_size(row_size); }
  void write_messages(ByteSpan messages) override;
  void check_for_interrupt() override { context_.yield_to_other_sessions(); }

 private:
  void close_gap();
  void copy_responses(size_t end_offset);

  std::span<const OutputGap> gaps_;
  const ProgramBuilder& program_;
  SessionContext& context_;
  std::vector<uint64_t> row_counts_;  // One for each gap.
  Bytes responses_;                   // The output with its gaps.
  size_t copied_size_ = 0;
  size_t gap_index_ = 0;
  bool is_gap_open_ = false;
  SessionMemory::Reservation row_memory_{context_.memory};
};

}  // namespace redoguard
