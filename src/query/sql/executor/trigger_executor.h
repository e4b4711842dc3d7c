#pragma once

// Fires the triggers of a write. BEFORE triggers run inside it, and AFTER triggers once the statement and its
// referential actions have ended. Functions throw SqlError.

#include <map>

#include "query/sql/executor/row_spool.h"

namespace redoguard::sql {

// What the writes of one statement, including its referential actions, know of each other's triggers.
struct TriggerQueue {
  // The names of a table and a trigger, and the event.
  using StatementKey = std::tuple<std::string, std::string, TriggerEvent>;

  RowSpool calls{"the AFTER triggers of a statement"};
  uint64_t call_count = 0;
  // A statement-level trigger fires once: BEFORE at the first write, and AFTER as the call with this index.
  std::map<StatementKey, uint64_t> statement_calls;
  std::deque<std::pair<Table, WriteTarget>> truncated_tables;  // A TRUNCATE has no plan that owns them.
};

// These require a QueryState. `old_row` is nullptr for an insert, and `new_row` for a delete.
// The triggers may change `new_row`, which then borrows from the row arena. Returns false to skip the row.
[[nodiscard]] bool fire_before_row_triggers(Execution& execution, const WriteTarget& target,
                                            const Value* old_row, Value* new_row);
void queue_after_row_triggers(Execution& execution, const WriteTarget& target, const Value* old_row,
                              const Value* new_row);
uint64_t write_with_statement_triggers(Execution& execution, const WriteTarget& target,
                                       absl::FunctionRef<uint64_t()> write_rows);
// `text` is a TRUNCATE.
uint64_t execute_truncation(Execution& execution, std::string_view text);
// `execution` is a new one for the plan of the statement.
void fire_queued_triggers(Execution& execution);

}  // namespace redoguard::sql
