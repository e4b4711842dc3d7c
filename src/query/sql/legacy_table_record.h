#pragma once

#include "query/sql/catalog.h"

namespace redoguard::sql {

// Converts a catalog row of format version 1 or 2, which holds the statements that defined the table. Throws
// SqlError.
[[nodiscard]] TableRecord convert_legacy_table_record(ByteSpan value);

}  // namespace redoguard::sql
