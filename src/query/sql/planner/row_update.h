#pragma once

#include "query/sql/planner/plan_body.h"

namespace redoguard::sql {

// Derives what an update of `table` must check and maintain. `assignments` are in column order, and include
// the generated columns. `may_change_any_column` is for a BEFORE trigger.
[[nodiscard]] RowUpdate plan_row_update(const Table& table,
                                        std::vector<std::pair<size_t, Expression>> assignments,
                                        bool may_change_any_column = false);
// The ON CONFLICT clause of `insert`, for one partition of its target. The result has no values to insert.
[[nodiscard]] InsertPlan plan_partition_conflicts(const InsertPlan& insert, const Table& partition);

}  // namespace redoguard::sql
