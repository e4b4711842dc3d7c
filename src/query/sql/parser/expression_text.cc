#include "query/sql/parser/expression_text.h"

#include <algorithm>
#include <map>

#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

constexpr std::string_view kStatementPrefix = "SELECT (";

// The tokens before the first comma, closing parenthesis or semicolon that is not nested.
std::span<const Token> get_list_element(std::span<const Token> tokens) {
  size_t depth = 0;
  const auto end = std::ranges::find_if(tokens, [&depth](const Token& token) {
    if (token.is_symbol('(') || token.is_symbol('[')) ++depth;
    if (token.is_symbol(')') || token.is_symbol(']')) return depth-- == 0;
    return depth == 0 && (token.is_symbol(',') || token.is_symbol(';'));
  });
  return {tokens.begin(), end};
}

// Empty for a star.
std::string_view get_referenced_column(const PgQuery__ColumnRef& reference) {
  const Node& field = *reference.fields[reference.n_fields - 1];
  return field.node_case == PG_QUERY__NODE__NODE_A_STAR ? std::string_view() : get_string(field);
}

}  // namespace

ParsedExpression::ParsedExpression(std::string_view text)
    : tree_(fmt::format("{}{})", kStatementPrefix, text)) {}

const Node& ParsedExpression::get_root() const {
  return *tree_.get_root().select_stmt->target_list[0]->res_target->val;
}

std::span<const Token> ExpressionLocator::get_tokens_after(std::string_view keyword, size_t offset,
                                                           size_t end_offset) const {
  const auto find_token = [this](size_t token_offset) {
    return std::ranges::partition_point(tokens_,
                                        [&](const Token& token) { return get_offset(token) < token_offset; });
  };
  const auto end = find_token(end_offset);
  const auto found =
      std::find_if(find_token(offset), end, [keyword](const Token& token) { return token.is_word(keyword); });
  if (end - found < 2) throw_error(sqlstate::kSyntaxError, "expected {} after offset={}", keyword, offset);
  return {found + 1, end};
}

std::string_view ExpressionLocator::get_enclosed_text(std::string_view keyword, size_t offset) const {
  return get_source_text(get_list_element(get_tokens_after(keyword, offset, SIZE_MAX).subspan(1)));
}

std::string_view ExpressionLocator::get_text_after(std::string_view keyword, size_t offset,
                                                   size_t end_offset) const {
  return get_source_text(get_list_element(get_tokens_after(keyword, offset, end_offset)));
}

std::string_view ExpressionLocator::get_index_expression(size_t position) const {
  const auto is_opening = [](const Token& token) { return token.is_symbol('('); };
  std::span<const Token> tokens(std::ranges::find_if(tokens_, is_opening) + 1, tokens_.end());
  for (; position > 0; --position) tokens = tokens.subspan(get_list_element(tokens).size() + 1);
  tokens = get_list_element(tokens);
  if (is_opening(tokens[0])) return get_source_text(get_list_element(tokens.subspan(1)));
  // A function call, which options may follow.
  const auto end = std::find_if(tokens.rbegin(), tokens.rend() - 1,
                                [](const Token& token) { return token.is_symbol(')'); });
  return get_source_text({tokens.begin(), end.base()});
}

size_t ExpressionLocator::get_command_offset(size_t command_index) const {
  std::span<const Token> tokens = tokens_;
  for (size_t index = 0; index < command_index; ++index)
    tokens = tokens.subspan(get_list_element(tokens).size() + 1);
  return get_offset(tokens.front());
}

std::string rewrite_column_references(std::string_view text, std::string_view old_name,
                                      std::string_view new_name, bool keeps_table_names) {
  const ParsedExpression parsed(text);
  std::map<size_t, const PgQuery__ColumnRef*> references;  // By offset in the parsed statement.
  visit_nodes(parsed.get_root().base, [&references](const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF)
      references[node.column_ref->location] = node.column_ref;
  });
  const std::vector<Token> tokens = scan_tokens(text);
  std::string result;
  const char* copied_end = text.data();
  for (size_t index = 0; index < tokens.size(); ++index) {
    const auto found = references.find(kStatementPrefix.size() + (tokens[index].text.data() - text.data()));
    if (found == references.end()) continue;
    const NodeList fields(found->second->fields, found->second->n_fields);
    const std::string_view name = get_referenced_column(*found->second);
    if ((fields.size() == 1 || keeps_table_names) && name != old_name) continue;
    const size_t end_index = index + 2 * fields.size() - 1;  // Dots separate the fields.
    if (keeps_table_names) index = end_index - 1;
    result.append(copied_end, tokens[index].text.data());
    copied_end = tokens[end_index - 1].text.end();
    // A quoted name needs no space before or after a keyword, but its replacement may.
    const auto is_adjacent_to_word = [&](size_t word_index, size_t left_index) {
      return word_index < tokens.size() && tokens[word_index].kind == TokenKind::kWord &&
             tokens[left_index].text.end() == tokens[left_index + 1].text.begin();
    };
    if (index > 0 && is_adjacent_to_word(index - 1, index - 1)) result += ' ';
    result += format_identifier(name == old_name ? new_name : name);
    if (is_adjacent_to_word(end_index, end_index - 1)) result += ' ';
  }
  return result.append(copied_end, text.end());
}

bool has_column_reference(std::string_view text, std::string_view name) {
  bool is_found = false;
  visit_nodes(ParsedExpression(text).get_root().base, [&](const Node& node) {
    is_found |=
        node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF && get_referenced_column(*node.column_ref) == name;
  });
  return is_found;
}

}  // namespace redoguard::sql
