#pragma once

#include <absl/container/flat_hash_map.h>

#include "query/program/sequence_offer.h"

namespace redoguard {

class SessionContext;

// The sequence values of one session. The values of statements that are repeated before the client has seen
// them are used again, so that neither nextval nor currval shows the repetition. Methods may wait, and throw
// sql::SqlError.
class SessionSequences final : public sql::SequenceSource, public SequenceLender {
 public:
  explicit SessionSequences(SessionContext& context) : context_(context) {}

  int64_t take_next_value(uint64_t sequence_id, ByteSpan sequence) override;
  std::optional<int64_t> find_current_value(uint64_t sequence_id) override;
  std::optional<BorrowedValue> borrow_value(uint64_t sequence_id, ByteSpan sequence,
                                            bool is_required) override;
  void record_used_value(uint64_t sequence_id, int64_t value) override;
  void return_unused_value(uint64_t sequence_id, ByteSpan sequence, BorrowedValue value) override;

  // The values that were taken before this call can no longer be returned.
  void end_round();
  [[nodiscard]] size_t mark_position() { return position_ = history_.size(); }
  // Undoes the calls since mark_position gave `position`, or with 0 since end_round. Nothing that contains
  // their values may have been sent or committed.
  void return_values(size_t position = 0);
  // For DISCARD.
  void forget_current_values();

 private:
  struct TakenRange {
    sql::SequenceRange values;
    std::optional<int64_t> previous_value;       // Of that sequence.
    std::optional<int64_t> previous_last_value;  // Of any.
  };

  std::optional<int64_t> take_returned_value(uint64_t sequence_id);
  int64_t allocate_value(uint64_t sequence_id, ByteSpan sequence);
  void record_value(uint64_t sequence_id, int64_t value);

  SessionContext& context_;
  absl::flat_hash_map<uint64_t, std::optional<int64_t>> current_values_;  // The key 0 has lastval().
  std::vector<TakenRange> history_;
  size_t position_ = 0;                              // The earlier elements of `history_` do not grow.
  std::vector<sql::SequenceRange> returned_values_;  // The last one is used first.
};

}  // namespace redoguard
