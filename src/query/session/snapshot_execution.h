#pragma once

#include "common/fiber/generator.h"
#include "query/program/result_digest.h"
#include "query/session/locked_row_tracker.h"
#include "query/session/transaction.h"
#include "query/sql/executor/lock_decisions.h"

namespace redoguard {

// Runs one planned statement on the transaction's snapshot, appends its confirmed responses to the output,
// and logs it with the digest of what the client was given. Methods may wait, and throw sql::SqlError.
class SnapshotExecution final : sql::RowSink, sql::SessionFunctions, sql::SequenceSource {
 public:
  // A logged result that is at the end of the output, and of which nothing has been sent.
  struct UnsentResult {
    size_t statement_index = 0;
    size_t output_offset = 0;
    uint64_t row_limit = 0;
  };

  // `request.plan` must be valid for the transaction's pages.
  SnapshotExecution(SessionContext& context, Transaction& transaction, LoggedStatement request);
  ~SnapshotExecution() override;

  // Runs the statement without any effect or output, for the rows that it locks up to its end or its first
  // data-dependent error. No other method may be called afterwards. Returns its sql::LockDecisions.
  [[nodiscard]] Bytes report_row_locks(sql::RowLockObserver& observer);
  // Fixes the result of a SELECT, so that fetch_rows does not see the later writes of the transaction.
  void start_without_fetch();
  // Appends up to `row_limit` rows (0 is all). Returns true after CommandComplete, false after
  // PortalSuspended.
  bool fetch_rows(uint64_t row_limit);
  // Throws 0A000 if PostgreSQL would compute the remaining rows with another role or time zone than this
  // execution has, which its commit could not repeat.
  void check_fetch_settings() const;
  // Like fetch_rows, but passes each DataRow to `consume_row`, and appends nothing but notices.
  bool fetch_cursor_rows(uint64_t row_limit, std::function<void(ByteSpan)> consume_row);
  // Runs COPY FROM STDIN. If its triggers may lock rows, it first receives all data and calls `lock_rows`.
  void copy_rows_from_client(absl::FunctionRef<void(LoggedStatement&)> lock_rows);
  // Receives the data of COPY FROM STDIN without running it, and returns the statement for a program.
  [[nodiscard]] LoggedStatement receive_copy_data();
  // Runs such a statement, which is logged at `log_index`, after all.
  void execute_received_copy(size_t log_index);
  // Of the last fetch or COPY FROM.
  [[nodiscard]] std::optional<UnsentResult> find_unsent_result() const;

 private:
  void start_execution();
  void start_result();
  bool fetch_buffered_rows();
  void transfer_copy_data(bool is_executed);
  void finish_copy();
  [[nodiscard]] sql::ExecutionContext make_execution_context();
  // Logs the error that it throws.
  uint64_t execute_plan(ByteSpan parameters, const RunContext& run);
  uint64_t run_executor(ByteSpan parameters, const RunContext& run, sql::RowLockObserver* observer);
  // Runs a write, and repeats it after each wait for a duplicate key.
  uint64_t execute_write();
  // Precedes each row of a result with `locked_rows_`.
  void check_locked_rows();
  // Throws 53200 if the work memory of the instance is exhausted.
  void charge_computed_values();
  // Accounts for the row at `row_offset` of the output.
  void finish_row(size_t row_offset);
  [[nodiscard]] bool is_fetch_complete() const { return row_limit_ != 0 && fetched_row_count_ == row_limit_; }
  // `row_limit` is 0 once the statement has ended.
  void log_result(StatementAction action, uint64_t row_limit);
  void log_error(const sql::SqlError& error);
  LoggedStatement& get_logged_statement();
  StatementInputs& get_answers();
  // Returns the result of `function`, and adds it to StatementInputs::calls.
  template <typename Function>
  auto record_call(Bytes request, Function&& function);
  // Throws 0A000 if a commit may run the statement again, because a writer has no access to sessions.
  void check_session_access();

  void write_row(std::span<const sql::Value> values) override;
  void check_for_interrupt() override;
  void report_notice(std::string_view code, std::string_view message) override;
  bool is_in_recovery() override;
  Scn get_current_scn() override;
  std::optional<Scn> get_last_commit_scn() override;
  Scn wait_for_scn(Scn scn) override;
  std::vector<sql::ReplicationRow> fetch_replication_rows() override;
  uint32_t get_process_id() override;
  std::vector<sql::InstanceSessions> fetch_site_sessions(const sql::ActingRole& role) override;
  bool signal_session(const sql::ActingRole& role, int32_t process_id, sql::SessionSignal signal) override;
  std::string get_user_name() override;
  std::string get_database_name() override;
  std::string get_setting(std::string_view name) override;
  void change_setting(std::string_view name, std::optional<std::string_view> value, bool is_local) override;
  std::optional<sql::TimeZone> resolve_time_zone(std::string_view name) override;
  int64_t take_next_value(uint64_t sequence_id, ByteSpan sequence) override;
  std::optional<int64_t> find_current_value(uint64_t sequence_id) override;
  uint64_t get_last_sequence_id() override;
  void record_restart(const sql::SequenceRestart& restart) override {
    context_.sequences.record_restart(restart);
  }

  SessionContext& context_;
  Transaction& transaction_;
  LoggedStatement request_;
  const sql::PlanPointer first_plan_ =
      request_.plan;  // A wait for a unique key can replace that of `request_`.
  const sql::Plan& plan_;
  const sql::TimeZone time_zone_;
  std::unique_ptr<sql::Executor> executor_;
  const SavepointPages* trial_pages_ = nullptr;  // During report_row_locks.
  std::optional<size_t> log_index_;
  size_t result_offset_ = 0;
  uint64_t result_flush_count_ = 0;
  ResultDigest digest_;
  sql::LockDecisions lock_decisions_;
  sql::RandomSource random_;
  StatementSequences sequences_{request_.sequence_values, this};
  std::optional<StatementInputs> answers_;
  bool has_read_session_ = false;  // The plan does not tell if a referential action fires a trigger.
  std::optional<sql::SqlError> start_error_;  // Of start_without_fetch; the first fetch reports it.
  bool is_started_ = false;
  bool may_need_replacement_ = false;  // The result depends on the snapshot's SCN, or lacks discarded rows.
  bool has_changed_setting_ = false;
  size_t recorded_calls_size_ = 0;
  SessionMemory::Reservation recorded_calls_memory_{context_.memory};
  bool is_accessing_setting_ = false;  // A writer cannot repeat an error about a variable or sessions.
  uint64_t row_limit_ = 0;             // Of the current fetch.
  uint64_t fetched_row_count_ = 0;     // Of the current fetch.
  uint64_t sent_row_count_ = 0;        // Of all fetches.
  uint64_t result_row_count_ = 0;      // Of the statement, once it has run to the end.
  // A result that is fetched in parts is either produced on demand or buffered.
  bool is_buffering_ = false;
  Bytes buffered_rows_;
  SessionMemory::Reservation buffer_memory_{context_.memory};
  size_t buffered_row_offset_ = 0;
  MemoryCharge stack_charge_{context_.environment.portal_stack_budget};
  std::function<void(ByteSpan)> consume_row_;      // Valid during fetch_cursor_rows.
  std::unique_ptr<LockedRowTracker> locked_rows_;  // For a query in parts, with locks or functions.
  SnapshotPageAccess* original_pages_ = nullptr;   // For `locked_rows_`, while `generator_` runs.
  SessionMemory::Reservation locked_rows_memory_{context_.memory};
  SessionMemory::Reservation suspended_memory_{context_.memory};   // The computed values of `generator_`.
  MemoryCharge computed_values_charge_{get_work_memory_budget()};  // While `executor_` runs.
  std::unique_ptr<Generator> generator_;
};

}  // namespace redoguard
