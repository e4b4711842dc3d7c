#pragma once

// Until the upgrade is finalized, a site may run release 0.7.0, which must be able to use every definition.
// While cluster version 6 is active, require_previous_syntax throws 0A000 for SQL that only later releases
// accept.

#include "query/sql/routine/function_record.h"

namespace redoguard::sql {

void require_previous_syntax(const Node& root);
void require_previous_syntax(const StoredFunction& function);

}  // namespace redoguard::sql
