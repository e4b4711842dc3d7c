#pragma once

#include "query/sql/catalog/definition_editor.h"

namespace redoguard::sql {

// A writer repeats a statement until no page is missing. This scan finds those pages much faster than the
// statement's real work.
[[nodiscard]] bool has_all_pages(TreeStore& store, const TreeId& tree);

// Fills the empty tree of `target`, but not its indexes, from the rows of `source`. It enforces the key, NOT
// NULL and domains. Throws SqlError.
void copy_table_rows(TreeStore& store, const Table& source, const Table& target,
                     std::span<const TableChange::ColumnSource> columns, ExecutionContext& context);

}  // namespace redoguard::sql
