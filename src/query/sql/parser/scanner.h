#pragma once

// A fast tokenizer that agrees with PostgreSQL on where strings, identifiers and comments end. It leaves all
// syntax errors to the parser.

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <vector>

#include "query/sql/types/types.h"

namespace redoguard::sql {

inline constexpr size_t kMaxTokenCount = 500'000;
inline constexpr size_t kMaxNestingDepth = 1000;

enum class TokenKind : uint8_t {
  kWord,
  kNumber,
  kString,  // In single quotes, without a prefix or a continuation.
  kParameter,
  kQuotedIdentifier,
  kSymbol,  // One character.
  kOther,   // Another form of string, or unterminated text.
};

struct Token {
  [[nodiscard]] bool is_symbol(char symbol) const { return kind == TokenKind::kSymbol && text[0] == symbol; }
  // `word` is in lower case.
  [[nodiscard]] bool is_word(std::string_view word) const;
  [[nodiscard]] bool is_identifier() const {
    return kind == TokenKind::kWord || kind == TokenKind::kQuotedIdentifier;
  }
  // Unquoted or in lower case, and not truncated. Requires is_identifier().
  [[nodiscard]] std::string decode_identifier() const;

  TokenKind kind;
  std::string_view text;
};

using SeparatorVisitor = absl::FunctionRef<void(std::string_view)>;

// Throws 54000 past kMaxQuerySize or kMaxTokenCount. `visit_separator` gets the white space and comments
// between two parts of a continued string.
[[nodiscard]] std::vector<Token> scan_tokens(std::string_view query, SeparatorVisitor visit_separator);
[[nodiscard]] inline std::vector<Token> scan_tokens(std::string_view query) {
  return scan_tokens(query, [](std::string_view /*separator*/) {});
}
// Splits at semicolons and omits empty statements.
[[nodiscard]] std::vector<std::span<const Token>> split_statements(std::span<const Token> tokens);
[[nodiscard]] std::string_view get_source_text(std::span<const Token> tokens);
// Throws 54001 if an upper bound of the parse tree's depth exceeds kMaxNestingDepth. libpg_query and
// protobuf-c recurse without checking the stack.
void check_nesting_depth(std::span<const Token> tokens);

struct ParameterizedText {
  std::string text;
  std::vector<TypeId> types;
  Bytes parameters;
};

// Replaces literals of one statement by parameters of the literals' types. If the result parses, it has the
// meaning of the original. `types` is empty if nothing was replaced.
[[nodiscard]] ParameterizedText parameterize_literals(std::span<const Token> tokens);

}  // namespace redoguard::sql
