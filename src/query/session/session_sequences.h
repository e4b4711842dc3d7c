#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "query/program/sequence_offer.h"
#include "query/session/sequence_allocator.h"

namespace redoguard {

class SessionContext;

// The sequence values of one session. The values of statements that are repeated before the client has seen
// them are used again, so that neither nextval nor currval shows the repetition. Methods may wait, and throw
// sql::SqlError.
class SessionSequences final : public SequenceLender {
 public:
  explicit SessionSequences(SessionContext& context) : context_(context) {}

  int64_t take_next_value(uint64_t sequence_id, ByteSpan sequence) override;
  std::optional<int64_t> find_current_value(uint64_t sequence_id) override;
  uint64_t get_last_sequence_id() override { return last_id_; }
  void record_restart(const sql::SequenceRestart& restart) override;
  std::optional<BorrowedValue> borrow_value(uint64_t sequence_id, ByteSpan sequence,
                                            bool is_required) override;
  void record_used_value(uint64_t sequence_id, ByteSpan sequence, int64_t value) override;
  void return_unused_value(uint64_t sequence_id, ByteSpan sequence, BorrowedValue value) override;
  void correct_current_value(uint64_t sequence_id, std::optional<int64_t> value) override;
  [[nodiscard]] size_t mark_position() override { return position_ = history_.size(); }
  void return_values(size_t position) override;

  // Like take_next_value. If `check_value` throws, the value is a gap, and currval and lastval are unchanged.
  int64_t take_checked_value(uint64_t sequence_id, ByteSpan sequence, absl::FunctionRef<void()> check_value);
  // Gives the values that a rewind has returned, and that its repetition has not used, back to the instance.
  void release_returned_values();
  // The values that were taken before this call can no longer be returned. It is position 0.
  void end_round();
  void start_transaction() {
    restarts_.clear();
    savepoint_number_ = 0;
  }
  void start_savepoint(uint64_t number) { savepoint_number_ = number; }
  // Follows a rollback to the savepoint with that number, or with 0 of the transaction. No rollback undoes
  // setval in PostgreSQL, so this skips the values up to each one that was set since. A failure is a warning.
  void skip_rolled_back_values(uint64_t savepoint_number);
  // Like skip_rolled_back_values(0) for a session that ends inside a transaction. It neither waits nor
  // throws.
  void abandon_transaction();
  // For DISCARD.
  void forget_current_values();

  // Whether the current transaction may have altered a sequence.
  std::function<bool()> has_schema_change;

 private:
  using TakenValue = SequenceAllocator::TakenValue;
  struct TakenRange {
    sql::SequenceRange values;
    size_t sequence_hash = 0;               // See TakenValue.
    std::optional<int64_t> previous_value;  // Of that sequence.
    uint64_t previous_last_id = 0;
  };

  struct LoggedRestart {
    sql::SequenceRestart restart;
    uint64_t savepoint_number = 0;  // Of the last savepoint before it.
  };

  // Removes the restarts since that savepoint. The result has one for each numbering that survives.
  [[nodiscard]] std::vector<sql::SequenceRestart> take_rolled_back_restarts(uint64_t savepoint_number);
  [[nodiscard]] CommitRequest build_skip_request(const sql::SequenceRestart& restart,
                                                 bool may_be_uncommitted) const;
  void skip_values(const sql::SequenceRestart& restart, bool may_be_uncommitted);
  std::optional<TakenValue> take_returned_value(uint64_t sequence_id, ByteSpan sequence);
  TakenValue allocate_value(uint64_t sequence_id, ByteSpan sequence);
  void record_value(uint64_t sequence_id, TakenValue value);
  void extend_history(uint64_t sequence_id, TakenValue value);

  SessionContext& context_;
  absl::flat_hash_map<uint64_t, std::optional<int64_t>> current_values_;
  uint64_t last_id_ = 0;  // The sequence of lastval().
  std::vector<TakenRange> history_;
  size_t position_ = 0;                      // The earlier elements of `history_` do not grow.
  std::vector<TakenRange> returned_values_;  // The last one is used first.
  std::vector<LoggedRestart> restarts_;      // Of the current transaction.
  uint64_t savepoint_number_ = 0;
};

}  // namespace redoguard
