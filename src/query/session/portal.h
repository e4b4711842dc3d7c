#pragma once

#include "query/program/backend_messages.h"
#include "query/session/snapshot_execution.h"
#include "query/session/undoable_map.h"

namespace redoguard {

inline constexpr size_t kMaxPreparedStatementCount = 10000;

struct PreparedStatement {
  std::shared_ptr<const sql::Statement> statement;  // nullptr for an empty query.
  std::vector<sql::TypeId> parameter_types;         // As described to the client.
  Bytes planning_types;                             // The types to plan with, which may be the declared ones.
  sql::PlanPointer plan;                            // Gives the description. nullptr unless sql::is_planned.
  sql::NamedTimeZone time_zone;                     // At Parse; it determines the values of literals.
  bool is_replaceable = false;  // The client may consider it absent, so a Parse of its name is no error.
  bool needs_planning = false;  // No program has confirmed `plan`, and the client has not seen it.
  std::shared_ptr<SessionMemory::Reservation> memory;
  std::vector<size_t> void_parameter_indexes;  // They are described as void, and bound as text.
};

// The result of a cursor WITH HOLD.
struct HeldRows {
  HeldRows(SessionMemory& session_memory, TimePoint start_time)
      : memory(session_memory), transaction_start_time(start_time) {}

  // Returns whether fewer than `row_count` rows were left.
  bool take_rows(uint64_t row_count, absl::FunctionRef<void(ByteSpan)> consume_row) {
    for (; row_count > 0 && offset < messages.size(); --row_count) {
      const ByteSpan rest = ByteSpan(messages).substr(offset);
      offset += get_message_size(rest);
      consume_row(rest.substr(0, get_message_size(rest)));
    }
    return row_count > 0;
  }

  Bytes messages;
  std::string time_zone_name;                        // That of the timestamptz values in `messages`.
  std::optional<std::string> commit_time_zone_name;  // Set when the transaction of its DECLARE commits.
  size_t offset = 0;
  SessionMemory::Reservation memory;
  TimePoint transaction_start_time;  // Identifies the transaction whose rollback closes the cursor.
};

struct Portal {
  [[nodiscard]] bool is_started(uint64_t current_deferral_id) const {
    return is_finished || has_failed || suspended_execution || deferral_id == current_deferral_id;
  }
  // Such a portal must return the rows as of its Bind.
  [[nodiscard]] bool is_unstarted_select(uint64_t current_deferral_id) const {
    const sql::Plan* plan = prepared->plan.get();
    return plan != nullptr && plan->kind == sql::StatementKind::kSelect && plan->reads_table &&
           !is_started(current_deferral_id);
  }
  [[nodiscard]] bool needs_snapshot() const {
    return suspended_execution || (has_pinned_snapshot && !is_finished);
  }

  std::shared_ptr<PreparedStatement> prepared;
  ParameterRange parameters;
  Bytes result_formats;
  // The responses to its Bind and to directly following Describe messages, in the output of
  // `bind_flush_count`.
  uint64_t bind_flush_count = 0;
  size_t bind_output_begin = 0;
  size_t bind_output_end = 0;
  // The deferral in which the portal was executed. Rewinding ends that deferral and so undoes the execution.
  uint64_t deferral_id = 0;
  uint64_t last_savepoint_number = 0;  // At Bind.
  bool has_pinned_snapshot = false;    // The client has seen BindComplete before the first Execute.
  // From the first fetch on: the generation of the unsent results that has all its fetches, or 0.
  std::optional<uint64_t> unsent_generation;
  std::optional<size_t> statement_index;  // In the log, if a fetch was replaceable.
  bool is_finished = false;
  bool has_failed = false;
  std::unique_ptr<SnapshotExecution> suspended_execution;
  bool is_cursor = false;
  bool is_binary = false;  // DECLARE BINARY.
  uint64_t position = 0;   // The rows that FETCH and MOVE have passed.
  std::unique_ptr<HeldRows> held_rows;
};

}  // namespace redoguard
