#pragma once

// Finds the catalog rows that decode the rows in redo, without a running instance.

#include "commands/changes/object_descriptions.h"
#include "commands/changes/redo_reader.h"

namespace redoguard {

// From the data files alone. Their pages are of different ages, so the result can be incomplete.
[[nodiscard]] std::vector<Bytes> read_stored_definitions(const RedoSource& source);
[[nodiscard]] RoleNameHistory::Names read_stored_role_names(const RedoSource& source);

// The definition at the start of `ranges` of each table that existed then, unless pages or redo are damaged.
// `ranges` start at or before the checkpoint. Of several elements for one tree, the last one applies.
[[nodiscard]] Result<std::vector<Bytes>> recover_definitions(const RedoSource& source,
                                                             std::vector<StreamExtent> ranges);

}  // namespace redoguard
