#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace redoguard::sql {

enum class SubscriptForm : uint8_t {
  kExtractPath,  // A call of jsonb_extract_path, which is its meaning in a query.
  kOperator,     // The operator ->, which is its meaning in a stored expression.
};

// Replaces the subscript that starts at the opening bracket with `bracket_index`, counted from 0, and its
// operand. If that bracket is no subscript of jsonb, the result is invalid or unchanged. nullopt if
// `expression` has fewer brackets. Throws SqlError.
[[nodiscard]] std::optional<std::string> replace_subscript(std::string_view expression, size_t bracket_index,
                                                           SubscriptForm form);

}  // namespace redoguard::sql
