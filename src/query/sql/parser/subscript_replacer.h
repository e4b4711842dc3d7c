#pragma once

#include <optional>
#include <string>

namespace redoguard::sql {

// Replaces the subscript that starts at the opening bracket with `bracket_index`, counted from 0, and its
// operand by a call of jsonb_extract_path. If that bracket is no subscript of jsonb, the result is invalid or
// unchanged. nullopt if `expression` has fewer brackets. Throws SqlError.
[[nodiscard]] std::optional<std::string> replace_subscript(std::string_view expression, size_t bracket_index);

}  // namespace redoguard::sql
