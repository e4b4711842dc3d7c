#include "query/sql/catalog/previous_meaning.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>

#include "common/base/cluster_version.h"
#include "query/sql/binder/binder.h"
#include "query/sql/parser/name_replacer.h"
#include "query/sql/types/qualified_name.h"

namespace redoguard::sql {
namespace {

// The index of the token that closes the innermost parenthesis around the token after `index`, if any.
size_t find_closing_parenthesis(std::span<const Token> tokens, size_t index) {
  const size_t first_index = index;
  for (int depth = 1; depth > 0 && ++index < tokens.size();)
    depth += tokens[index].is_symbol('(') ? 1 : tokens[index].is_symbol(')') ? -1 : 0;
  add_current_cost(index - first_index);
  return index;
}

struct QuotedPosition {
  const char* literal_begin = nullptr;
  int32_t value = 0;
};

// Removes the last argument and its separator from `tokens`, if it is an integer in a string literal.
std::optional<QuotedPosition> take_quoted_position(std::span<const Token>& tokens) {
  constexpr auto kKeywords = std::to_array<std::string_view>({"from", "for", "similar", "escape"});
  std::span<const Token> rest = tokens;
  const auto remove_last = [&rest] { rest = rest.first(rest.size() - 1); };
  size_t depth = 0;
  for (; !rest.empty() && rest.back().is_symbol(')'); remove_last()) ++depth;
  if (rest.size() < depth + 3) return std::nullopt;
  const std::string_view text = rest.back().text;
  QuotedPosition position{text.data()};
  remove_last();
  if (rest.back().is_word("e")) {
    position.literal_begin = rest.back().text.data();
    remove_last();
  }
  for (; depth > 0 && rest.back().is_symbol('('); remove_last()) --depth;
  const bool is_argument =
      rest.back().is_symbol(',') ||
      std::ranges::any_of(kKeywords, [&](std::string_view word) { return rest.back().is_word(word); });
  const size_t quote_size = text.starts_with('$') ? text.find('$', 1) + 1 : text.starts_with('\'') ? 1 : 0;
  if (depth > 0 || !is_argument || quote_size == 0 ||
      !absl::SimpleAtoi(std::string(text.substr(quote_size, text.size() - 2 * quote_size)), &position.value))
    return std::nullopt;
  remove_last();
  tokens = rest;
  return position;
}

struct RenamedSource {
  const PgQuery__RangeFunction* node = nullptr;
  std::vector<std::string> column_names;  // In 0.7.0, up to the last one that has changed.
};

// By the location of the call whose column is the last of `column_names`.
std::map<int32_t, RenamedSource, std::greater<>> list_renamed_sources(const ParseTree& tree) {
  std::map<int32_t, RenamedSource, std::greater<>> sources;
  visit_nodes(tree.get_root().base, [&sources](const Node& node) {
    if (node.node_case != PG_QUERY__NODE__NODE_RANGE_FUNCTION) return;
    const PgQuery__RangeFunction& source = *node.range_function;
    const PgQuery__Alias* alias = source.alias;
    std::vector<std::string> names;
    std::optional<int32_t> location;
    size_t name_count = alias != nullptr ? alias->n_colnames : 0;
    for (const Node* item : NodeList(source.functions, source.n_functions)) {
      const Node& call = *item->list->items[0];
      const std::string name = derive_column_name(call);
      const bool is_unnest = call.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && name == "unnest";
      names.insert(names.end(), is_unnest ? call.func_call->n_args : 1, name);
      if (!is_array_elements_call(call) || names.size() <= name_count) continue;
      name_count = names.size();
      location = call.func_call->location;
    }
    if (!location) return;
    if (names.size() == 1 && alias != nullptr) names[0] = alias->aliasname;
    names.resize(name_count);
    sources[*location] = {&source, std::move(names)};
  });
  return sources;
}

std::optional<std::vector<size_t>> try_list_references(ReferenceLister list_references,
                                                       const std::string& statement) try {
  return list_references(statement);
} catch (const SqlError& error) {
  if (!error.is_data_dependent()) throw;
  return std::nullopt;
}

}  // namespace

bool may_have_previous_meaning(std::string_view text) {
  std::string lower_text(text);
  absl::AsciiStrToLower(&lower_text);
  return lower_text.find("_array_elements") != std::string::npos ||
         lower_text.find("substring") != std::string::npos;
}

bool needs_current_rules_mark(std::string_view text) {
  return get_active_version() != kFirstClusterVersion && may_have_previous_meaning(text);
}

bool is_array_elements_call(const Node& node) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"json_array_elements", "json_array_elements_text",
                                       "jsonb_array_elements", "jsonb_array_elements_text"});
  return node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL &&
         std::ranges::count(kNames, derive_column_name(node)) > 0;
}

std::string restore_integer_positions(std::string_view text) {
  if (!may_have_previous_meaning(text)) return std::string(text);
  const std::vector<Token> tokens = scan_tokens(text);
  NameReplacer replacer(text);
  for (size_t index = 0; index + 1 < tokens.size(); ++index) {
    if (!tokens[index].is_identifier() || !tokens[index + 1].is_symbol('(') ||
        tokens[index].decode_identifier() != "substring")
      continue;
    const size_t end_index = find_closing_parenthesis(tokens, index + 1);
    if (end_index == tokens.size() || end_index < index + 7) continue;
    std::span<const Token> arguments = std::span(tokens).first(end_index).subspan(index + 2);
    const std::optional<QuotedPosition> second = take_quoted_position(arguments);
    const std::optional<QuotedPosition> first = second ? take_quoted_position(arguments) : std::nullopt;
    if (!first || !second) continue;
    for (const QuotedPosition& position : {*first, *second})
      replacer.replace_name(static_cast<int32_t>(position.literal_begin - text.data()),
                            fmt::format("({})", position.value));
  }
  return replacer.build_text();
}

std::string add_previous_column_names(std::string statement) {
  if (!may_have_previous_meaning(statement)) return statement;
  const ParseTree tree(statement);
  const std::string original = statement;
  std::map<size_t, std::string, std::greater<>> insertions;  // By their offsets.
  for (auto& [location, source] : list_renamed_sources(tree)) {
    const std::vector<Token> tokens = scan_tokens(std::string_view(original).substr(location));
    const auto is_opening = [](const Token& token) { return token.is_symbol('('); };
    size_t index =
        find_closing_parenthesis(tokens, std::ranges::find_if(tokens, is_opening) - tokens.begin());
    if (source.node->is_rowsfrom != 0) index = find_closing_parenthesis(tokens, index);
    if (source.node->ordinality != 0) index += 2;
    const PgQuery__Alias* alias = source.node->alias;
    if (alias != nullptr) index += tokens.at(index + 1).is_word("as") ? 2 : 1;
    const size_t written_count = alias != nullptr ? alias->n_colnames : 0;
    if (written_count > 0) index = find_closing_parenthesis(tokens, index + 1) - 1;
    std::vector<std::string>& names = source.column_names;
    std::ranges::transform(names, names.begin(), format_identifier);
    const std::string list = fmt::to_string(fmt::join(std::span(names).subspan(written_count), ", "));
    const std::string_view last_text = tokens.at(index).text;
    insertions[last_text.data() + last_text.size() - original.data()] =
        written_count > 0 ? ", " + list : fmt::format("{}({})", alias != nullptr ? "" : ' ' + names[0], list);
  }
  for (const auto& [offset, text] : insertions) statement.insert(offset, text);
  return statement;
}

StoredMeaning find_stored_meaning(std::string_view statement, bool prefers_previous_names,
                                  ReferenceLister list_references) {
  const std::string current = restore_integer_positions(statement);
  const std::string previous = add_previous_column_names(current);
  if (previous == current) return {current};
  const std::optional<std::vector<size_t>> previous_references =
      try_list_references(list_references, previous);
  if (!previous_references) return {current};
  const std::optional<std::vector<size_t>> references = try_list_references(list_references, current);
  if (references == previous_references) return {prefers_previous_names ? previous : current};
  return {previous, references.has_value()};
}

std::string describe_ambiguous_meaning(std::string_view kind, std::string_view name) {
  return fmt::format(
      "an unqualified name beside jsonb_array_elements in {0} \"{1}\" had another meaning in release 0.7.0; "
      "replace the {0} with one that is explicit",
      kind, name);
}

}  // namespace redoguard::sql
