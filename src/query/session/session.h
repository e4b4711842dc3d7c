#pragma once

#include <set>

#include "query/program/backend_messages.h"
#include "query/session/errors.h"
#include "query/session/recent_statements.h"
#include "query/session/transaction_coordinator.h"
#include "query/sql/types/value_codec.h"

namespace redoguard {

struct BindRequest {
  struct Parameter {
    sql::WireFormat format = sql::WireFormat::kText;
    std::optional<ByteSpan> value;
  };

  std::string_view portal_name;
  std::string_view statement_name;
  std::vector<Parameter> parameters;
  Bytes result_formats;  // FormatCodes.
};

// The SQL session of one connection; it runs on that connection's fiber. The request methods are called
// inside run_step, append their responses to the output, and throw sql::SqlError.
class Session {
 public:
  static constexpr size_t kMaxPortalCount = 100;

  Session(SessionEnvironment& environment, SessionClient& client, SessionIdentity identity);

  [[nodiscard]] SessionContext& get_context() { return context_; }
  [[nodiscard]] TransactionCoordinator& get_coordinator() { return coordinator_; }

  // Runs one step and returns false if it has answered with an error. The caller then checks
  // TransactionCoordinator::take_rewind_position.
  template <typename Request>
  bool run_step(uint64_t position, Request&& request) {
    Fiber::get_current().yield_after_time_slice();
    coordinator_.begin_step(position);
    std::optional<sql::SqlError> error = capture_statement_error([&] {
      SessionMeter meter(context_);
      request();
      transaction_.charge_memory();
    });
    const bool has_failed = error && report_error(std::move(*error));
    coordinator_.end_step();
    return !has_failed;
  }

  [[nodiscard]] std::vector<sql::ParsedStatement> parse_query(std::string_view query);
  // The last statement of a Query message also ends the round trip.
  void execute_query_statement(const sql::ParsedStatement& parsed, bool is_last);
  void parse_statement(std::string_view name, std::string_view query, std::span<const uint32_t> type_oids);
  void bind_portal(const BindRequest& request);
  void describe_statement(std::string_view name);
  void describe_portal(std::string_view name);
  // `is_before_sync` may be false if the next message has not arrived; it only saves a rewind.
  void execute_portal(std::string_view name, uint64_t row_limit, bool is_before_sync);
  void close_statement(std::string_view name);
  void close_portal(std::string_view name);
  // For Sync: commits an implicit transaction. Returns false if the round was rewound.
  bool end_round_trip();
  // For Flush: produces the deferred results without a commit. Returns false if the round was rewound.
  bool complete_responses();

  // Called between steps, once nothing is deferred.
  void send_output();
  // Only appends the response while commits are postponed.
  void send_ready_for_query();

  // These prefetch the memory that the session probably uses for its next request, and for the response to
  // the result of a program.
  void prefetch_request_state() const;
  void prefetch_response_state() const;

 private:
  // Returns false if the round was rewound instead.
  bool report_error(sql::SqlError error);
  const std::shared_ptr<PreparedStatement>& get_prepared_statement(std::string_view name);
  void reserve_memory(PreparedStatement& prepared, const sql::Plan* plan);
  // Classifies a statement by what its stored functions may do.
  [[nodiscard]] std::shared_ptr<const sql::Statement> apply_call_effect(
      const std::shared_ptr<const sql::Statement>& statement, ByteSpan parameter_types);
  void plan_prepared_statement(PreparedStatement& prepared);
  const std::shared_ptr<Portal>& get_portal(std::string_view name) const;
  [[nodiscard]] bool is_bind_last_in_output(const Portal& portal) const;
  void append_result_description(const PreparedStatement& prepared, FormatCodes formats);
  // Logs an error that the commit may have to verify.
  sql::PlanPointer plan_on_snapshot(const std::shared_ptr<const sql::Statement>& statement,
                                    ByteSpan parameter_types);
  sql::PlanPointer plan_for_description(const std::shared_ptr<const sql::Statement>& statement,
                                        ByteSpan parameter_types);
  // Whether a round trip that ends after `last_statement` submits a commit or a locking read.
  [[nodiscard]] bool ends_with_program(const sql::Statement& last_statement) const;
  [[nodiscard]] bool choose_short_query(const sql::Statement& statement);
  // `prepared` is only for EXECUTE.
  void run_query_statement(const sql::ParsedStatement& parsed, bool is_last,
                           const PreparedStatement* prepared = nullptr);
  // Precedes a fetch from Portal::suspended_execution.
  void prepare_next_fetch(const Portal& portal);
  void run_command_portal(std::string_view name, uint64_t row_limit);
  void start_portal(Portal& portal, uint64_t row_limit);
  // If true, start_bound_portals must precede `statement`, on the snapshot.
  [[nodiscard]] bool may_change_portal_rows(const sql::Statement& statement);
  void start_bound_portals();
  void add_prepared_statement(std::string_view name, std::string_view query,
                              std::span<const uint32_t> type_oids);
  void check_new_portal(std::string_view name) const;

  // In session_cursors.cc. `portal` is that of the statement, and nullptr in a Query message.
  void run_command(const sql::Statement& statement, const Portal* portal, uint64_t row_limit);
  // For SHOW and FETCH. A Query message has no `formats`.
  void describe_command(const sql::Statement& statement, std::optional<FormatCodes> formats);
  void run_prepared_statement(const sql::Statement& command, bool is_last);
  [[nodiscard]] std::shared_ptr<PreparedStatement> plan_cursor_query(
      const sql::Statement& declaration, std::span<const sql::TypeId> parameter_types);
  void declare_cursor(const sql::Statement& statement, const Portal* portal);
  void hold_cursor(Portal& cursor);
  // The tables of the open cursors, if `statement` may drop or truncate a table.
  // The values are PlanTable::opens_all_partitions.
  [[nodiscard]] std::map<std::string, bool> list_cursor_tables(const sql::Statement& statement);
  // Calls `execute`, which runs `statement` on the snapshot. Throws 55006 if that has dropped or truncated a
  // table of an open cursor.
  void run_with_cursor_check(const sql::Statement& statement, absl::FunctionRef<void()> execute);
  void fetch_from_cursor(const sql::Statement& statement, const Portal* portal);
  // Returns the number of rows, which is below `row_count` only at the end of the cursor. Without `formats`
  // it sends none.
  uint64_t advance_cursor(Portal& cursor, uint64_t row_count, std::optional<FormatCodes> formats);
  // The commit can then neither replace the results nor repeat the round, which would move a cursor again.
  void send_cursor_output();
  // Returns false if the round was rewound.
  [[nodiscard]] bool prepare_cursor_step();
  void finish_cursor_step(const Portal& cursor);

  SessionContext context_;
  TransactionCoordinator coordinator_;
  Transaction& transaction_ = coordinator_.transaction;
  std::optional<bool> reported_hot_standby_;
  RecentStatements recent_statements_;
};

}  // namespace redoguard
