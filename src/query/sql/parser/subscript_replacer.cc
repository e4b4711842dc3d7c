#include "query/sql/parser/subscript_replacer.h"

#include <fmt/format.h>

#include "query/sql/parser/scanner.h"

namespace redoguard::sql {
namespace {

// For each parenthesis and bracket, the index of its counterpart. Any other token has its own index.
std::vector<size_t> match_brackets(std::span<const Token> tokens) {
  std::vector<size_t> counterparts;
  std::vector<size_t> open_indexes;
  for (const Token& token : tokens) {
    const size_t index = counterparts.emplace_back(counterparts.size());
    if (token.is_symbol('(') || token.is_symbol('[')) open_indexes.push_back(index);
    if ((!token.is_symbol(')') && !token.is_symbol(']')) || open_indexes.empty()) continue;
    std::swap(counterparts[index], counterparts[open_indexes.back()]);
    open_indexes.pop_back();
  }
  return counterparts;
}

}  // namespace

std::optional<std::string> replace_subscript(std::string_view expression, size_t bracket_index,
                                             SubscriptForm form) {
  const std::vector<Token> tokens = scan_tokens(expression);
  size_t open_index = 0;
  while (open_index < tokens.size() && (!tokens[open_index].is_symbol('[') || bracket_index-- > 0))
    ++open_index;
  if (open_index == tokens.size()) return std::nullopt;
  const std::vector<size_t> counterparts = match_brackets(tokens);
  const size_t close_index = counterparts[open_index];
  // The operand is a name or is in parentheses, and may have other subscripts.
  size_t first_index = open_index;
  while (first_index > 0 && tokens[first_index - 1].is_symbol(']'))
    first_index = counterparts[first_index - 1];
  if (first_index == 0 || close_index <= open_index + 1) return std::string(expression);
  first_index = counterparts[first_index - 1];
  while (first_index >= 2 && tokens[first_index - 1].is_symbol('.')) first_index -= 2;
  const std::span<const Token> all_tokens = tokens;
  return fmt::format(
      fmt::runtime(form == SubscriptForm::kOperator ? "{}({} -> ({})){}"
                                                    : "{}(jsonb_extract_path({}, ({})::text)){}"),
      expression.substr(0, tokens[first_index].text.data() - expression.data()),
      get_source_text(all_tokens.subspan(first_index, open_index - first_index)),
      get_source_text(all_tokens.subspan(open_index + 1, close_index - open_index - 1)),
      expression.substr(tokens[close_index].text.data() + 1 - expression.data()));
}

}  // namespace redoguard::sql
