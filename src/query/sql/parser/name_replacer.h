#pragma once

#include <map>
#include <optional>

#include "query/sql/parser/scanner.h"

namespace redoguard::sql {

// Makes a statement of an expression.
inline constexpr std::string_view kExpressionQueryPrefix = "SELECT ";

// Replaces the possibly qualified names, or the literals, that start at the locations of parse nodes. It
// borrows its text.
class NameReplacer {
 public:
  explicit NameReplacer(std::string_view text) : text_(text), tokens_(scan_tokens(text)) {}

  void replace_name(int32_t location, std::string replacement) {
    if (location >= 0) replacements_[location] = std::move(replacement);
  }
  // The location of the token before the one at `location`, if that is `keyword`.
  [[nodiscard]] std::optional<int32_t> find_preceding_keyword(int32_t location,
                                                              std::string_view keyword) const;
  [[nodiscard]] std::string build_text() const;

 private:
  std::string_view text_;
  std::vector<Token> tokens_;
  std::map<ptrdiff_t, std::string> replacements_;
};

[[nodiscard]] std::string quote_string_constant(const std::string& text);

}  // namespace redoguard::sql
