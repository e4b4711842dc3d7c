#pragma once

#include "query/program/program_builder.h"
#include "query/session/transaction_snapshot.h"

namespace redoguard {

enum class TransactionBlock : uint8_t {
  kIdle,
  kImplicit,  // Commits at the next Sync or at the end of the Query message.
  kExplicit,
  kFailed,  // Only COMMIT and ROLLBACK are accepted.
};

struct TransactionState {
  TransactionBlock block = TransactionBlock::kIdle;
  bool is_read_only = false;
  bool is_on_standby = false;
  bool has_statement = false;
  bool has_write = false;
  bool is_ending = false;            // The current statement is the last one of an implicit transaction.
  bool is_previewed = false;         // The statements last ran in a preview, and the snapshot is closed.
  std::string_view isolation_level;  // Empty for the default. Every level runs as serializable.
  WallTime start_time{};
  uint32_t row_sequence = 0;
};

// The current transaction of a session. Methods throw sql::SqlError.
class Transaction {
 public:
  explicit Transaction(SessionContext& context);

  // Starts an implicit transaction if there is none.
  void ensure_started();
  // Throws 25P02 in a failed block, unless `statement` ends it.
  void check_not_failed(const sql::Statement* statement) const;
  // Called before a planned statement runs or is deferred; throws 25006 for a write that is not allowed.
  void admit_statement(const sql::Statement& statement);
  void set_read_only(bool is_read_only);
  void set_isolation_level(std::string_view level);
  // Whether a commit may have to run the next statement again.
  [[nodiscard]] bool may_commit_writes() const {
    return state.has_write || !(state.is_read_only || state.is_ending);
  }
  // As SHOW; also knows the variables that describe the transaction.
  [[nodiscard]] std::string get_setting(std::string_view name) const;

  // Accounts for the program and the changed pages; throws 53200 if all transactions together are too large.
  void charge_memory();
  // Discards the statements, snapshot and private pages.
  void reset_transaction(TransactionBlock next_block);

  TransactionState state;
  TransactionSnapshot snapshot;
  ProgramBuilder program;

 private:
  SessionContext& context_;
  MemoryCharge charge_;
};

}  // namespace redoguard
