#pragma once

#include <map>

#include "query/program/program_runner.h"
#include "query/session/response_slot.h"

namespace redoguard {

// Fills gaps whose results are too large for the output of a program. The program has returned only their
// digests, and the session sends the rows while it verifies them on a snapshot.
//
// A portal can be fetched after a later statement. Rows that precede their turn are buffered; if they do not
// fit, the caller runs the statements in another *pass*.
class GapStream final : public ResultStream {
 public:
  // Takes one StatementResult of `digests` for each of `gaps`, and makes `program` verify it. A portal has
  // one gap for each fetch.
  GapStream(std::span<const ResponseSlot> gaps, Decoder& digests, ProgramBuilder& program,
            SessionContext& context);

  // Call it after all statements have been verified. Each pass fills at least one gap.
  void finish_pass();
  [[nodiscard]] bool is_complete() const { return filled_gap_count_ == gaps_.size(); }

  void start_statement(size_t statement_index) override;
  void reserve_row(size_t row_size) override;
  void write_messages(ByteSpan messages) override;
  void check_for_interrupt() override { context_.yield_to_other_sessions(); }

 private:
  [[nodiscard]] bool has_unopened_gap(size_t statement_index) const;
  void close_gap();
  void finish_first_unfilled_gap();
  [[nodiscard]] Bytes take_buffer(size_t gap_index);
  // Drops buffers, the last one first, until `memory_` can be set to the others plus `additional_size`.
  void evict_buffers(size_t additional_size);
  // Also releases the reservation of the rows that have moved to the output.
  void send_full_output();
  void copy_responses(size_t end_offset);

  std::span<const ResponseSlot> gaps_;
  const ProgramBuilder& program_;
  SessionContext& context_;
  std::vector<uint64_t> row_counts_;  // One for each gap.
  std::vector<size_t> gap_order_;     // The indexes of `gaps_`, in the order of their statements.
  Bytes responses_;                   // The output with its gaps.
  size_t copied_size_ = 0;
  size_t filled_gap_count_ = 0;
  size_t opened_gap_count_ = 0;  // Of `gap_order_`, in this pass.
  std::optional<size_t> open_gap_index_;
  uint64_t written_row_count_ = 0;   // Of the open gap.
  std::map<size_t, Bytes> buffers_;  // By gap index, which is above `filled_gap_count_`.
  size_t buffered_size_ = 0;
  SessionMemory::Reservation memory_{context_.memory};  // For `buffers_` and the current row.
};

}  // namespace redoguard
