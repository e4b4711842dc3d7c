#pragma once

#include "query/sql/catalog/catalog.h"

namespace redoguard::sql {

// Converts a catalog row of format version 1, 2 or 3. The first two hold the statements that defined the
// table. Throws SqlError.
[[nodiscard]] TableRecord convert_legacy_table_record(ByteSpan value);

}  // namespace redoguard::sql
