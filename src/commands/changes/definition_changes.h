#pragma once

#include <map>

#include "query/sql/catalog/table_definition.h"
#include "query/tree/annotation.h"

namespace redoguard {

struct DefinitionChange {
  sql::TableDefinition old_definition;
  sql::TableDefinition new_definition;
};

// One element for each table whose definition differs after the transaction with these `changes`, by the
// index of its first catalog change. A new or dropped tree has an operation of its own.
[[nodiscard]] std::map<size_t, DefinitionChange> list_definition_changes(
    const std::vector<RowChange>& changes);

}  // namespace redoguard
