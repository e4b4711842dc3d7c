#pragma once

// An advisory lock is the row lock of a key that the catalog tree never has. Whoever owns the leaf of that
// key knows its locks, so they hold across instances like those of any row.

#include "query/sql/executor/execution.h"

namespace redoguard::sql {

// `call` has kAdvisoryLockMarker, and `arguments` are its evaluated arguments.
[[nodiscard]] Value take_advisory_lock(const Execution& execution, const Expression& call,
                                       std::span<const Value> arguments);

}  // namespace redoguard::sql
