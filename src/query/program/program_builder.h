#pragma once

#include <absl/functional/function_ref.h>

#include "query/program/program.h"
#include "query/program/statement_sequences.h"
#include "query/sql/types/time_zone.h"

namespace redoguard {

// One statement of a transaction; the fields are those of ProgramStatement.
struct LoggedStatement {
  [[nodiscard]] ByteSpan get_constraint_modes() const {
    return constraint_modes ? ByteSpan(*constraint_modes) : ByteSpan();
  }
  // Whether it has a result that no execution has produced yet.
  [[nodiscard]] bool is_deferred() const { return action == StatementAction::kReport && !is_result_replaced; }
  [[nodiscard]] bool reads_current_value() const {
    return std::ranges::any_of(sequence_values, is_current_value);
  }
  [[nodiscard]] std::optional<sql::TimeZone> find_literal_time_zone() const {
    return literal_time_zone ? std::optional(literal_time_zone->zone) : std::nullopt;
  }

  StatementAction action = StatementAction::kReport;
  bool reserves_rows = false;
  std::shared_ptr<const sql::Statement> statement;
  Bytes parameter_types;
  sql::PlanPointer plan;  // Gives the signature. nullptr for a deferred statement of a Query message.
  ParameterRange parameters;
  Bytes result_formats;
  sql::NamedTimeZone time_zone;
  uint64_t row_limit = 0;
  WallTime::duration time_offset{};
  Bytes digest;
  Bytes statement_inputs;
  RollbackMarks rollbacks;
  sql::RandomBlock random_seed{};
  bool allows_pending_change = false;
  std::shared_ptr<const sql::NamedTimeZone> literal_time_zone;
  bool awaits_fetch = false;  // Logged as kDescribe, and keeps the index for its result.
  uint64_t savepoint_number = 0;
  SequenceValues sequence_values;
  std::optional<sql::RoleId> assumed_role_id;
  std::shared_ptr<const Bytes> constraint_modes;  // See TransactionState.
  sql::PlanPointer call_plan;  // Without `plan`, a recent one with has_call_arguments to precompute with.
  Bytes lock_decisions;
  uint32_t transaction_index = 0;
  bool verifies_deferred_keys = false;
  bool is_result_replaced = false;  // It has run on a snapshot, and has become kReport again.
  StatementTime time;
};

// A loop over the statements of a transaction checks for an interrupt after this many.
inline constexpr size_t kInterruptCheckInterval = 64;

// An encoded StatementDefinition.
[[nodiscard]] Bytes encode_definition(const LoggedStatement& logged);
// The result borrows from `logged`, and has no identifier or definition yet.
[[nodiscard]] ProgramStatement make_program_statement(const LoggedStatement& logged);

// The statements and parameters of one transaction. Methods that add throw 54000 past `max_program_size`.
class ProgramBuilder {
 public:
  struct Position {
    size_t statement_count = 0;
    size_t parameter_size = 0;
    size_t statement_size = 0;
  };

  // `random_seed` determines those of all statements.
  explicit ProgramBuilder(uint64_t max_program_size, sql::RandomBlock random_seed = {}, ProgramUser user = {})
      : max_program_size_(max_program_size), seed_source_(random_seed), user_(user) {}

  [[nodiscard]] const ProgramUser& get_user() const { return user_; }
  [[nodiscard]] sql::RoleId get_role_id(const LoggedStatement& logged) const {
    return logged.assumed_role_id.value_or(user_.role_id);
  }

  // Calls `append_block(buffer)` and returns the range that it appended.
  template <typename AppendBlock>
  ParameterRange append_parameters(AppendBlock&& append_block) {
    const size_t offset = buffer_.size();
    append_block(buffer_);
    check_size();
    return {static_cast<uint32_t>(offset), static_cast<uint32_t>(buffer_.size() - offset)};
  }
  // Enlarges a large buffer before an append would. It calls `yield` while it copies, so that the other
  // sessions of the thread do not wait for that.
  void reserve_parameters(absl::FunctionRef<void()> yield);
  // Valid until the next change.
  [[nodiscard]] ByteSpan get_parameters(ParameterRange range) const {
    return ByteSpan(buffer_).substr(range.offset, range.size);
  }

  // Returns the index of `statement`.
  size_t add_statement(LoggedStatement statement);
  // Removes the last statement if it only checks the signature that `next_statement` checks too.
  void remove_last_description(const LoggedStatement& next_statement);
  // Returns the index of the next statement. remove_last_description then keeps all earlier ones.
  size_t start_savepoint() { return savepoint_index_ = statements_.size(); }
  // The statements from `first_index` on will be verified, and their changes discarded.
  void mark_rolled_back(size_t first_index);
  // Also assigns its time. Keeps those that `statement` already has, so that all its executions get the same
  // values.
  void assign_random_seed(LoggedStatement& statement);
  void set_statement_inputs(LoggedStatement& statement, Bytes answers);
  void set_sequence_values(LoggedStatement& statement, const SequenceValues& values);
  void set_lock_decisions(LoggedStatement& statement, ByteSpan decisions);
  // Adds the zone `name` to the StatementInputs of all verified statements. Returns false if it is unknown.
  [[nodiscard]] bool add_time_zone(std::string_view name);
  [[nodiscard]] LoggedStatement& get_statement(size_t index) { return statements_[index]; }
  [[nodiscard]] std::span<const LoggedStatement> get_statements() const { return statements_; }
  // An upper bound for the size of the program.
  [[nodiscard]] size_t get_size() const { return buffer_.size() + statement_size_; }
  [[nodiscard]] size_t get_statement_count() const { return statements_.size(); }

  [[nodiscard]] Position get_position() const {
    return {statements_.size(), buffer_.size(), statement_size_};
  }
  void truncate_to(const Position& position);
  void clear_program();
  // These prefetch as much of the buffers as the current or the previous transaction has used.
  void prefetch_statements() const;
  void prefetch_parameters() const;
  void set_branch(const HistoryBranch& branch) { branch_ = branch; }
  [[nodiscard]] const HistoryBranch& get_branch() const { return branch_; }

  // Builds a program without identifiers or precomputed blocks; see ProgramSubmission for those. It moves the
  // parameters into the result, and the statements stay.
  [[nodiscard]] SharedBytes build_program(
      WallTime transaction_time, uint8_t origin, LockRequest lock_request,
      absl::FunctionRef<void()> check_for_interrupt = [] {});
  // Takes the parameters back if build_program has moved them.
  void restore_parameters();

  // The source of StatementTime. Without a clock, every statement has the time of its transaction.
  WallTime (*read_clock)() = nullptr;
  bool is_after_first_round = false;

 private:
  void check_size() const;

  uint64_t max_program_size_;
  Bytes buffer_;
  std::vector<LoggedStatement> statements_;
  size_t statement_size_ = 0;  // An upper bound for `statements_`, in memory and encoded.
  SharedBytes moved_parameters_;
  size_t savepoint_index_ = 0;
  Position previous_position_;  // At the last clear_program.
  sql::RandomSource seed_source_;
  HistoryBranch branch_;
  ProgramUser user_;
};

}  // namespace redoguard
