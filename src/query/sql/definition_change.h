#pragma once

#include "query/sql/table_definition.h"

namespace redoguard::sql {

// Whether a table, or an index of another table, has this name.
using RelationLookup = absl::FunctionRef<bool(std::string_view name)>;

// Applies `statement` to a copy of `current` with a DefinitionEditor, as a computation. Throws SqlError, also
// 54000 if the definition grows beyond the memory limit of planning.
[[nodiscard]] TableDefinition change_definition(const TableDefinition& current, std::string_view statement,
                                                const ExecutionContext& context,
                                                RelationLookup is_other_relation);

}  // namespace redoguard::sql
