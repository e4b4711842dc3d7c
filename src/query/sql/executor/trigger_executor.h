#pragma once

// Fires the triggers of a write. BEFORE triggers run inside it. AFTER triggers run once it has ended, in one
// order with the checks and actions of foreign keys. Functions throw SqlError.

#include <map>

#include "query/sql/executor/row_spool.h"

namespace redoguard::sql {

class ReferenceEnforcer;

// What the writes of one statement, including its referential actions, know of each other's triggers.
struct TriggerQueue {
  // The names of a table and a trigger, and the event.
  using StatementKey = std::tuple<std::string, std::string, TriggerEvent>;

  std::unique_ptr<RowSpool> calls;  // Those that fire_queued_triggers has not taken, or nullptr.
  uint64_t call_count = 0;
  uint64_t fired_count = 0;
  uint64_t first_event_count = 0;  // Of the events of the ReferenceQueue that precede `calls`.
  // A statement-level trigger fires once: BEFORE at the first write, and AFTER as the call with this index.
  std::map<StatementKey, uint64_t> statement_calls;
  std::deque<std::pair<Table, WriteTarget>> truncated_tables;  // A TRUNCATE has no plan that owns them.
};

// These require a QueryState. `old_row` is nullptr for an insert, and `new_row` for a delete.
// The triggers may change `new_row`, which then borrows from the row arena. Returns false to skip the row.
[[nodiscard]] bool fire_before_row_triggers(Execution& execution, const WriteTarget& target,
                                            const Value* old_row, Value* new_row);
// The ReferenceQueue has the events of the row, which follow its first `earlier_event_count`.
void queue_after_row_triggers(Execution& execution, const WriteTarget& target, const Value* old_row,
                              const Value* new_row, uint64_t earlier_event_count);
uint64_t write_with_statement_triggers(Execution& execution, const WriteTarget& target,
                                       absl::FunctionRef<uint64_t()> write_rows);
// Precedes an UPDATE of `table` by a referential action. As in PostgreSQL, its AFTER STATEMENT triggers
// replace all queued ones, also those whose columns or condition it does not satisfy.
void cancel_update_statement_triggers(TriggerQueue& queue, const Table& table);
// `text` is a TRUNCATE.
uint64_t execute_truncation(Execution& execution, std::string_view text);
// Fires the triggers that are queued now, each after the events of `enforcer` that precede it. `plan` is that
// of the statement, and `prepare_execution` gets each new execution for it.
void fire_queued_triggers(const Plan& plan, ExecutionBuffers& buffers, ExecutionContext& context,
                          const RunContext& run, ReferenceEnforcer& enforcer,
                          absl::FunctionRef<void(Execution&)> prepare_execution);

}  // namespace redoguard::sql
