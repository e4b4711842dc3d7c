#pragma once

#include "query/sql/parser/parse_tree.h"
#include "query/sql/parser/statement.h"

namespace redoguard::sql {

// For a statement that changes the catalog. Throws 0A000 for any other.
[[nodiscard]] Statement classify_schema_statement(const Node& node);

}  // namespace redoguard::sql
