#pragma once

#include "common/base/serialization.h"
#include "query/program/accessed_rows.h"
#include "query/session/errors.h"
#include "query/session/gap_stream.h"
#include "query/session/portal.h"
#include "query/session/program_submitter.h"
#include "query/session/transaction_group.h"

namespace redoguard {

// Decides where the statements of a transaction run, and ends the transaction.
//
// A *round* is the part of one transaction that arrives before the client can see a response. A round starts
// out deferring: statements are only logged, and the output has a gap for each result. If the round commits a
// write, one program fills the gaps. If it locks rows, or an earlier round has, a *locking read* fills
// them: a program that runs the transaction so far on the current pages and rolls back. If anything else
// happens, the coordinator undoes the round's effects and asks the caller to repeat its steps, which then run
// on the snapshot.
//
// If the client has already sent its next transaction, a commit is *postponed*: the round continues, and one
// program commits the whole group. If any transaction of a group fails or cannot be deferred, the round is
// repeated in smaller groups. Methods throw sql::SqlError.
class TransactionCoordinator {
 public:
  explicit TransactionCoordinator(SessionContext& context)
      : transaction(context), context_(context), lock_owner_(context), submitter_(context, lock_owner_) {
    transaction.wait_for_unique_key = std::bind_front(&TransactionCoordinator::wait_for_unique_key, this);
    context.sequences.has_schema_change = [this] { return transaction.state.has_schema_change; };
  }

  // A step is one message, or one statement of a Query message; `position` identifies it to the caller.
  void begin_step(uint64_t position);
  void end_step();
  // The earliest step that the caller may have to repeat.
  [[nodiscard]] std::optional<uint64_t> get_retained_position() const {
    return can_rewind() ? std::optional(rewind_point_->position) : std::nullopt;
  }
  // The memory that release_input would free, unless it is charged to the budget of all sessions.
  [[nodiscard]] size_t get_retained_state_size() const;
  // If set, the last step had no effect and the caller continues with the step at this position.
  [[nodiscard]] std::optional<uint64_t> take_rewind_position() {
    return std::exchange(is_rewind_pending_, false) ? std::optional(rewind_point_->position) : std::nullopt;
  }
  [[nodiscard]] bool is_rewind_pending() const { return is_rewind_pending_; }

  [[nodiscard]] bool is_deferring() const { return mode_ == Mode::kDeferring; }
  [[nodiscard]] bool is_output_incomplete() const { return is_deferring() || context_.has_discarded_rows; }
  [[nodiscard]] uint64_t get_deferral_id() const { return deferral_id_; }
  // Logs `statement` and leaves a gap at the end of the output.
  void defer_statement(LoggedStatement statement);
  // Also rewinds a round that has discarded rows. Returns false if the round was rewound; the caller must
  // then end its step.
  [[nodiscard]] bool stop_deferring();
  // Like stop_deferring, for a step that the commit may follow in the same round. If the round is the whole
  // transaction, its results then stay unsent as long as deferred ones would, so that no conflict gives
  // 40001.
  [[nodiscard]] bool stop_deferring_and_hold_output();
  // Rewinds a round that has discarded rows and has then failed with `error`. The repetition sends its rows
  // before the commit, so it could get 40001 if the error did not recur.
  void repeat_failed_round(const sql::SqlError& error);
  // Called after a statement has run on the snapshot. If its result is still unsent when the commit finds
  // that it has changed, the client gets the current result instead of 40001.
  void record_unsent_result(const SnapshotExecution& execution);
  // The same for an Execute of `portal`. Either all results of a portal are replaceable, or none.
  void record_unsent_fetch(Portal& portal, const std::optional<SnapshotExecution::UnsentResult>& result,
                           bool was_started);
  // For DISCARD ALL: the next transaction is no retry.
  void clear_conflicts() { lock_owner_.clear_conflicts(); }
  // Like stop_deferring, and ends the round if it returns true.
  [[nodiscard]] bool release_input();

  // Whether a round that ends with `statement` and without a commit would try a locking read.
  [[nodiscard]] bool needs_locking_read(const sql::Statement& statement) const;
  // Called when the client awaits the responses inside a block. Returns false if the round was rewound.
  [[nodiscard]] bool run_locking_read();
  // Called before a statement runs on the snapshot. After a locking read it opens a new snapshot and repeats
  // the earlier statements on it; it throws 40001 if one of them has another result. With
  // `checks_deferred_keys` that repetition ends with the deferred checks of foreign keys, and may throw
  // 23503.
  void prepare_snapshot(bool checks_deferred_keys = false);
  // The replay of prepare_snapshot. After a conflict it returns false, and the transaction is unchanged.
  [[nodiscard]] bool try_replay_statements();
  // Called before `statement` runs on the snapshot. Takes its row locks, if any. If one of those rows has
  // changed, it moves to a new snapshot and plans `statement` again, or throws 40001.
  void lock_rows(LoggedStatement& statement);
  // Throws 40001 if the transaction has lost its row locks.
  void confirm_row_locks();
  // Called after a serialization failure. If the client has seen nothing of the transaction, it rewinds the
  // round and returns true.
  [[nodiscard]] bool retry_transaction();

  // Called for the last statement of a round. Returns true if it is a lookup by unique keys, alone in its
  // transaction. It must then be deferred, and the commit runs it on cached or current pages.
  [[nodiscard]] bool choose_point_lookup(const sql::Statement& statement, const sql::Plan& plan);

  // Called before a statement runs or is deferred; only the first one of a retry can wait. BEGIN must not,
  // because the statements that are pipelined behind a failed BEGIN would commit one by one.
  void begin_statement(const sql::Statement& statement);
  // Ends a transaction of one round trip whose deferred steps have used up their statement_timeout.
  // Invalidates the current message.
  void check_shared_timeout();
  // Returns false if the round was rewound.
  [[nodiscard]] bool commit_transaction();
  // The client must not see the output yet.
  [[nodiscard]] bool has_postponed_commits() const { return !group_.is_empty(); }
  // With kFailed, a transaction that has a savepoint is kept for ROLLBACK TO.
  void roll_back_transaction(TransactionBlock next_block);
  // The round must not be deferring.
  void roll_back_to_savepoint(std::string_view name);
  // Called before the client sees the output.
  void end_round();
  // Removes the output that must not be sent before a FATAL response.
  void discard_unconfirmed_output();
  // Prefetches the buffers that every round uses.
  void prefetch_round_state() const;

  Transaction transaction;
  UndoableMap<PreparedStatement> prepared_statements;
  UndoableMap<Portal> portals;  // Destroyed before `transaction`, whose pages they use.
  // A statement that changes them sends its output, so that no rewind repeats it.
  std::map<std::string, std::shared_ptr<Portal>, std::less<>> held_cursors;

 private:
  enum class Mode : uint8_t { kBetweenRounds, kDeferring, kOnSnapshot };

  struct RewindPoint {
    uint64_t position = 0;
    size_t output_size = 0;
    uint64_t flush_count = 0;
    TransactionState state;
    ProgramBuilder::Position program_position;
    SessionVariables variables;
  };
  // The error of a locking read, which the repetition of the round reports at its statement.
  struct PendingFailure {
    uint64_t step_position = 0;
    sql::SqlError error;
  };

  [[nodiscard]] bool can_rewind() const {
    return rewind_point_ && rewind_point_->flush_count == context_.flush_count;
  }
  [[nodiscard]] bool has_unsent_results() const {
    return !unsent_results_.empty() && unsent_flush_count_ == context_.flush_count;
  }
  // Whether the client has seen nothing of the transaction.
  [[nodiscard]] bool is_whole_transaction() const {
    return can_rewind() && rewind_point_->state.block == TransactionBlock::kIdle;
  }
  void forget_unsent_results();
  void add_unsent_result(const SnapshotExecution::UnsentResult& result, bool is_from_started_portal);
  // Commits with a program that reports the unsent results.
  bool replace_unsent_results(ResultMode result_mode);
  bool commit_with_discarded_rows();
  void begin_round(uint64_t position);
  void reset_deferral();
  void restart_command_batch(Mode next_mode);
  [[nodiscard]] bool should_postpone_commit();
  void postpone_commit();
  [[nodiscard]] CommitResult submit_commit();
  // Rewinds the round and returns true unless `result` holds for each transaction of the group.
  bool split_group(const CommitResult& result);
  bool handle_program_output(ByteSpan program_output);
  bool handle_large_output();
  // Fills the first `result_count` gaps. `read_scn` is set for ResultMode::kDigests.
  void insert_results(size_t result_count, Decoder& results, std::optional<Scn> read_scn);
  [[nodiscard]] bool can_replace_all_results() const;
  bool commit_without_write();
  bool commit_copy_from_snapshot();
  [[nodiscard]] bool run_point_lookup();
  [[nodiscard]] bool can_run_locking_read();
  [[nodiscard]] bool has_snapshot_portal();
  // Whether the statement of `gap` locks or reserves rows.
  [[nodiscard]] bool may_wait_for_rows(const ResponseSlot& gap) const;
  [[nodiscard]] bool has_deferred_locking_statement() const;
  // The shortest one of the deferred statements that lock or reserve rows.
  [[nodiscard]] Duration get_deferred_lock_timeout() const;
  // Counts a serialization failure of the current statement, and throws `error`.
  [[noreturn]] void fail_statement(sql::SqlError error);
  // For a commit. Returns false after a rewind, or throws.
  bool handle_lock_loss();
  // Whether the transaction has neither a write nor a locking clause, so that it must not get 40001.
  [[nodiscard]] bool has_only_plain_reads() const;
  // Runs the logged statements on the snapshot; returns the first one that has another result.
  [[nodiscard]] std::optional<StatementConflict> replay_statements(ResultStream* stream = nullptr,
                                                                   bool checks_deferred_keys = false);
  // Gives `statement` a plan for the replaced snapshot. Throws 40001 unless its parameters and columns stay.
  void replan_statement(LoggedStatement& statement);
  // Implements Transaction::wait_for_unique_key.
  bool wait_for_unique_key(LoggedStatement& statement, const sql::Table& table,
                           const LockRowsArguments::Row& key);
  // Moves to a new snapshot and repeats the earlier statements on it, or throws 40001.
  void replace_snapshot();
  [[nodiscard]] bool can_replace_snapshot() {
    return !transaction.snapshot.is_scn_revealed() && !has_snapshot_portal();
  }
  // Moves to a new snapshot unless a logged result differs on it.
  void advance_snapshot();
  void postpone_failure(uint64_t step_position, sql::SqlError error);
  [[nodiscard]] ResponseSlot make_gap(size_t statement_index, size_t output_offset, uint64_t row_limit) const;
  // Rewinds a round that arrived with its commit. Its results stay replaceable as long as deferred ones
  // would.
  void repeat_on_snapshot();
  bool handle_conflict(ProgramStatus status, const StatementConflict& conflict);
  [[nodiscard]] sql::SqlError explain_copy_conflict(const sql::Statement& statement);
  void withdraw_prepared_statements(size_t kept_change_count);
  [[nodiscard]] std::shared_ptr<const sql::Statement> find_conflicting_statement(
      const StatementConflict& conflict) const;
  void record_conflict(const StatementConflict& conflict);
  [[noreturn]] void fail_commit(std::atomic<uint64_t>& counter, sql::SqlError error);
  // Ends the transaction, with its savepoints.
  [[noreturn]] void fail_round(sql::SqlError error, TransactionBlock next_block);
  void commit_variables();
  void end_transaction(TransactionBlock next_block);

  SessionContext& context_;
  LockOwner lock_owner_;
  ProgramSubmitter submitter_;
  Mode mode_ = Mode::kBetweenRounds;
  std::optional<RewindPoint> rewind_point_;
  uint64_t step_position_ = 0;
  // Set if the step counts towards the statement_timeout that a transaction of one round trip shares.
  std::optional<TimePoint> step_start_time_;
  Duration deferral_duration_{};  // Of the completed such steps.
  std::optional<PendingFailure> pending_failure_;
  bool is_rewind_pending_ = false;
  bool is_committed_ = false;  // From the reply to the commit until the round ends.
  bool has_deferred_statement_ = false;
  bool has_deferred_schema_change_ = false;
  uint64_t point_lookup_deferral_id_ = 0;
  bool is_key_lookup_ = false;          // That lookup is one that a writer may run.
  bool has_mixed_timeouts_ = false;     // `gaps_` differ in statement_timeout.
  bool has_separate_timeouts_ = false;  // SessionClient::has_pipelined_commit has returned false.
  bool should_advance_snapshot_ = false;
  bool is_snapshot_outdated_ =
      false;  // The round's locking read has found that an earlier result has changed.
  bool is_output_over_budget_ = false;              // At the end of the last step.
  ResultMode result_mode_ = ResultMode::kMessages;  // Of the next commit.
  std::vector<ResponseSlot> gaps_;
  std::vector<ReplaceableResult> unsent_results_;
  uint64_t unsent_flush_count_ =
      0;  // `unsent_results_` are valid while SessionContext::flush_count equals it.
  uint64_t unsent_generation_ = 1;    // Increases whenever `unsent_results_` are forgotten.
  bool has_divided_results_ = false;  // `gaps_` need divide_results.
  TransactionGroup group_;
  std::vector<AccessedRow> accessed_rows_;  // Valid while TransactionState::needs_replay.
  uint64_t deferral_id_ = 1;
  size_t step_portal_change_count_ = 0;  // When the current step began.
  uint32_t retry_count_ = 0;
  uint32_t added_time_zone_count_ = 0;
};

}  // namespace redoguard
