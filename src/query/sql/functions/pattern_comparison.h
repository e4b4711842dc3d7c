#pragma once

// Release 0.7.0 gave some patterns other results, and the rows, index entries and constraints of a definition
// depend on those. A definition from before cluster version 7 does not show which release has evaluated it.
// So it runs by the rules of both, and fails for a row on which they disagree.

#include "query/sql/functions/expression.h"

namespace redoguard::sql {

// The Expression::integer of a call of a pattern function that follows release 0.7.0.
inline constexpr int64_t kUsesPreviousPatternRules = 1;

// Whether the two releases may disagree on a call in `expression`.
[[nodiscard]] bool has_changed_pattern(const Expression& expression);
// Makes each such call raise 0A000, naming `object_description`, where they do. The result is not equivalent
// to an expression of a query, so no plan reads an index whose entries may have the other result.
void add_pattern_comparisons(Expression& expression, std::string_view object_description);
[[nodiscard]] Expression remove_pattern_comparisons(Expression expression);

}  // namespace redoguard::sql
