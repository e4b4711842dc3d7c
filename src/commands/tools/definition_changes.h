#pragma once

#include <map>

#include "query/tree/annotation.h"

namespace redoguard {

// The JSON text of one `alter` operation for each table whose definition differs after the transaction with
// these `changes`, by the index of its first catalog change. A new or dropped tree has an operation of its
// own.
[[nodiscard]] std::map<size_t, std::string> describe_definition_changes(
    const std::vector<RowChange>& changes);

}  // namespace redoguard
