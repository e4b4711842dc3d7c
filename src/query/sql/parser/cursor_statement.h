#pragma once

// Classifies the statements on cursors and prepared statements, and LOCK TABLE. Throws SqlError.

#include "query/sql/parser/parse_tree.h"
#include "query/sql/parser/statement.h"

namespace redoguard::sql {

// nullopt for another kind of statement. `text` is the source of `node`.
[[nodiscard]] std::optional<Statement> classify_cursor_statement(const Node& node, std::string_view text);

}  // namespace redoguard::sql
