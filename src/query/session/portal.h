#pragma once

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
};

}  // namespace redoguard
