#pragma once

// Release 0.7.0 bound two constructs differently: it named the column of jsonb_array_elements after its alias
// or its function, and took the string literals in substring(x, '1', '4') for positions. A view or function
// without the mark `uses_current_rules` does not show which release has stored it. Functions throw SqlError.

#include <absl/functional/function_ref.h>

#include "query/sql/parser/parse_tree.h"

namespace redoguard::sql {

// Whether the releases may bind `text` differently, or SQL in its string literals.
[[nodiscard]] bool may_have_previous_meaning(std::string_view text);
// Whether a definition with `text` that is stored now gets the mark.
[[nodiscard]] bool needs_current_rules_mark(std::string_view text);
// Whether `node` calls jsonb_array_elements or one of its variants.
[[nodiscard]] bool is_array_elements_call(const Node& node);

// Replaces the quoted positions of each substring by integers. `text` need not be a whole statement.
[[nodiscard]] std::string restore_integer_positions(std::string_view text);
// Spells out the names that 0.7.0 gave to the columns of jsonb_array_elements and its variants in FROM.
[[nodiscard]] std::string add_previous_column_names(std::string statement);

struct StoredMeaning {
  std::string statement;  // It has that meaning under the current rules.
  // It is valid with the column names of both releases, and they select different columns. `statement` then
  // has the meaning of 0.7.0, and must not run.
  bool is_ambiguous = false;
};

// Binds a statement, and returns QueryBinder::get_references.
using ReferenceLister = absl::FunctionRef<std::vector<size_t>(const std::string& statement)>;

// For a `statement` without the mark. `prefers_previous_names` decides only the names of result columns.
[[nodiscard]] StoredMeaning find_stored_meaning(std::string_view statement, bool prefers_previous_names,
                                                ReferenceLister list_references);
// `kind` is "view" or "function".
[[nodiscard]] std::string describe_ambiguous_meaning(std::string_view kind, std::string_view name);

}  // namespace redoguard::sql
