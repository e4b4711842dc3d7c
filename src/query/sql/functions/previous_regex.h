#pragma once

// Regular expressions as release 0.7.0 matched them, by the rules of RE2. See pattern_comparison.h.

#include <optional>

#include "query/sql/functions/regular_expression.h"

namespace redoguard::sql {

// What a function returns of its matches.
enum class RegexResultKind : uint8_t { kExistence, kMatches, kGroups };

// nullopt if 0.7.0 refused `pattern`. Throws SqlError.
[[nodiscard]] std::optional<RegexMatches> find_previous_regex_matches(std::string_view text,
                                                                      std::string_view pattern,
                                                                      RegexOptions options);
// False only if find_previous_regex_matches and find_regex_matches agree on every text.
[[nodiscard]] bool may_regex_results_differ(std::string_view pattern, RegexOptions options,
                                            RegexResultKind kind);

}  // namespace redoguard::sql
