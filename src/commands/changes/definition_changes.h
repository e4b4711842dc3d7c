#pragma once

// What a transaction has done to tables, derived from their changed catalog rows.

#include <map>
#include <nlohmann/json.hpp>

#include "query/tree/annotation.h"

namespace redoguard {

// The elements are from describe_definition.
struct DefinitionChange {
  nlohmann::ordered_json old_definition;
  nlohmann::ordered_json new_definition;
};

// Explains a created or dropped tree.
struct TreeChange {
  // "truncate" or "rewrite" if a table that remains gets another tree for its rows.
  std::string_view cause;
  nlohmann::ordered_json definition;  // Of the table or index at the end of the transaction, or null.
};

struct TableChanges {
  // One for each table whose definition differs after the transaction in more than its created and dropped
  // trees, by the index of its first catalog change.
  std::map<size_t, DefinitionChange> definitions;
  std::map<size_t, TreeChange> trees;  // By the index of the change that creates or drops the tree.
};

// Fails with kCorruption if a catalog row cannot be decoded.
[[nodiscard]] Result<TableChanges> derive_table_changes(const std::vector<RowChange>& changes);

}  // namespace redoguard
