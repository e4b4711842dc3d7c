#pragma once

// The arguments of RAISE DEBUG and RAISE LOG, whose values nobody sees.

#include "common/protocol/run_context.h"
#include "query/sql/routine/function_record.h"

namespace redoguard::sql {

// Whether PostgreSQL would neither write nor lock for `argument`, which belongs to `function`, and would
// find the names of all its functions. `error` is why it cannot be planned on the pages of `run`.
[[nodiscard]] bool can_skip_hidden_argument(const RoutineSql& argument, const SqlError& error,
                                            const StoredFunction& function, const RunContext& run);

}  // namespace redoguard::sql
