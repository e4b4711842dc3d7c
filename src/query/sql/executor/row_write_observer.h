#pragma once

#include "query/sql/functions/row_lock_observer.h"

namespace redoguard::sql {

// The Table::name for record_volatile_read if a new table could hide one that the statement reads, because
// its search path has several schemas.
inline constexpr std::string_view kTableListName;
// The Table::name for record_volatile_read if a stored function runs, whose definition can be replaced.
inline constexpr std::string_view kFunctionListName{"\0", 1};

// An observer whose record_row_lock gets only changed rows. It does not get the row that a write locks and
// then skips because of a trigger or the condition of ON CONFLICT.
class RowWriteObserver : public RowLockObserver {};

}  // namespace redoguard::sql
