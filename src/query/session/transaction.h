#pragma once

#include "query/program/lock_rows_program.h"
#include "query/program/program_builder.h"
#include "query/session/numbering_check.h"
#include "query/session/transaction_snapshot.h"
#include "query/session/write_set.h"
#include "query/sql/catalog/constraint_modes.h"

namespace redoguard {

// Every requested level runs, and is reported, as this one.
inline constexpr std::string_view kProvidedIsolationLevel = "serializable";

enum class TransactionBlock : uint8_t {
  kIdle,
  kImplicit,  // Commits at the next Sync or at the end of the Query message.
  kExplicit,
  kFailed,  // Only COMMIT, ROLLBACK and ROLLBACK TO are accepted.
};

// A timeout of 0 is no limit.
[[nodiscard]] inline Duration get_shorter_timeout(Duration left, Duration right) {
  return left == 0s || right == 0s ? std::max(left, right) : std::min(left, right);
}

struct TransactionState {
  TransactionBlock block = TransactionBlock::kIdle;
  bool is_read_only = false;
  bool is_on_standby = false;
  bool has_statement = false;
  bool has_write = false;
  bool has_schema_change = false;
  bool has_locking_statement = false;
  bool is_ending = false;  // The current statement is the last one of an implicit transaction.
  bool needs_replay =
      false;  // The statements last ran in a locking read, so the snapshot lacks their changes.
  std::string_view isolation_level;  // The requested one; empty for the default.
  WallTime start_time{};
  TimePoint monotonic_start_time{};
  uint32_t row_sequence = 0;
  Duration commit_lock_timeout{};  // The shortest lock_timeout of the writes that wait at the commit, or 0.
  SavepointPointer savepoint;      // The innermost one.
  std::shared_ptr<const Bytes> constraint_modes;  // An encoded sql::ConstraintModes, after SET CONSTRAINTS.
};

// The current transaction of a session. Methods throw sql::SqlError.
class Transaction {
 public:
  explicit Transaction(SessionContext& context);

  // Starts an implicit transaction if there is none.
  void ensure_started();
  // Throws 25P02 in a failed block, unless `statement` ends it or is ROLLBACK TO.
  void check_not_failed(const sql::Statement* statement) const;
  // Called before a planned statement runs or is deferred; throws 25006 or 42501 for a write that is not
  // allowed.
  void admit_statement(const sql::Statement& statement);
  void set_read_only(bool is_read_only);
  void set_isolation_level(std::string_view level);
  [[nodiscard]] sql::ConstraintModes get_constraint_modes() const;
  void set_constraint_modes(const sql::ConstraintModes& modes);
  // Whether a commit may have to run the next statement again.
  [[nodiscard]] bool may_commit_writes() const {
    return state.has_write || !(state.is_read_only || state.is_ending) ||
           (state.savepoint && state.savepoint->restores_read_write_mode);
  }
  // Whether a commit, a locking read or a new snapshot may have to verify the logged statements.
  [[nodiscard]] bool needs_statement_log() const {
    return may_commit_writes() || state.needs_replay || state.has_locking_statement;
  }
  // Whether the transaction may commit writes although the next statement fails.
  [[nodiscard]] bool may_commit_after_error() const { return state.savepoint && may_commit_writes(); }
  // As SHOW; also knows the variables that describe the transaction.
  [[nodiscard]] std::string get_setting(std::string_view name);
  // On a primary without its write lease, waits or throws like a read: another site may have been promoted.
  void confirm_primary_role();

  // Of the innermost savepoint, or 0.
  [[nodiscard]] uint64_t get_savepoint_number() const {
    return state.savepoint ? state.savepoint->number : 0;
  }
  void create_savepoint(std::string_view name);
  // These throw 3B001 for an unknown `name`.
  [[nodiscard]] SavepointPointer get_savepoint(std::string_view name) const;
  void release_savepoint(std::string_view name);
  // Undoes the writes and SET statements since `savepoint`, and keeps the statements for verification.
  void roll_back_to_savepoint(const SavepointPointer& savepoint);

  // The result collects the writes from now on, until its last owner releases it.
  [[nodiscard]] std::shared_ptr<const WriteSet> start_write_set(bool tracks_rows);
  template <typename Visitor>
  void visit_write_sets(Visitor&& visit) {
    for (const std::weak_ptr<WriteSet>& entry : write_sets_) {
      if (const std::shared_ptr<WriteSet> writes = entry.lock()) visit(*writes);
    }
  }

  // Accounts for the program and the changed pages; throws 53200 if all transactions together are too large.
  void charge_memory(size_t additional_size = 0);
  // Discards the statements, snapshot and private pages.
  void reset_transaction(TransactionBlock next_block);

  TransactionState state;
  TransactionSnapshot snapshot;
  NumberingCheck numbering_check;
  ProgramBuilder program;
  uint64_t last_savepoint_number = 0;
  size_t replayed_statement_count = 0;  // These have changed the snapshot without prepare_undo.
  // Called when a statement fails on the snapshot because of a duplicate key. Returns true if it has waited
  // for that key, and the statement must run again on the new snapshot, for which it may get another plan.
  std::function<bool(LoggedStatement&, const sql::Table&, const LockRowsArguments::Row&)> wait_for_unique_key;

 private:
  SessionContext& context_;
  MemoryCharge charge_;
  std::vector<std::weak_ptr<WriteSet>> write_sets_;
};

}  // namespace redoguard
