#pragma once

// The source text of the expressions in a table definition. Functions throw SqlError.

#include "query/sql/parser/parse_tree.h"
#include "query/sql/parser/scanner.h"

namespace redoguard::sql {

// Owns the tree of one expression.
class ParsedExpression {
 public:
  explicit ParsedExpression(std::string_view text);
  [[nodiscard]] const Node& get_root() const;

 private:
  ParseTree tree_;
};

// Finds expressions in the text of a statement that has been parsed. A parse tree has only the offsets at
// which its nodes start. The results borrow from that text.
class ExpressionLocator {
 public:
  explicit ExpressionLocator(std::string_view statement)
      : statement_(statement), tokens_(scan_tokens(statement)) {}

  // In the parentheses after the first `keyword` from `offset` on, as for CHECK.
  [[nodiscard]] std::string_view get_enclosed_text(std::string_view keyword, size_t offset) const;
  // After the first `keyword` from `offset` on, as for DEFAULT. It ends with its list element, or before
  // `end_offset`.
  [[nodiscard]] std::string_view get_text_after(std::string_view keyword, size_t offset,
                                                size_t end_offset = SIZE_MAX) const;
  // Of a key column of CREATE INDEX.
  [[nodiscard]] std::string_view get_index_expression(size_t position) const;
  // An offset from which only the ALTER TABLE command with `command_index` precedes the next comma.
  [[nodiscard]] size_t get_command_offset(size_t command_index) const;

 private:
  [[nodiscard]] size_t get_offset(const Token& token) const { return token.text.data() - statement_.data(); }
  [[nodiscard]] std::span<const Token> get_tokens_after(std::string_view keyword, size_t offset,
                                                        size_t end_offset) const;

  std::string_view statement_;
  std::vector<Token> tokens_;
};

// Replaces the column `old_name` by `new_name` in the expression `text`, and unless `keeps_table_names`
// removes the table name from all column references.
[[nodiscard]] std::string rewrite_column_references(std::string_view text, std::string_view old_name = {},
                                                    std::string_view new_name = {},
                                                    bool keeps_table_names = false);

[[nodiscard]] bool has_column_reference(std::string_view text, std::string_view name);

}  // namespace redoguard::sql
