#include "query/sql/parser/void_arguments.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "query/sql/parser/scanner.h"

namespace redoguard::sql {
namespace {

// The index of the first argument in `SELECT * FROM name (`, or nullopt.
std::optional<size_t> find_call_arguments(std::span<const Token> tokens) {
  if (tokens.size() < 3 || !tokens[0].is_word("select") || !tokens[1].is_symbol('*') ||
      !tokens[2].is_word("from"))
    return std::nullopt;
  for (size_t index = 3; index + 1 < tokens.size() && tokens[index].is_identifier(); index += 2) {
    if (tokens[index + 1].is_symbol('(')) return index + 2;
    if (!tokens[index + 1].is_symbol('.')) break;
  }
  return std::nullopt;
}

// The index of the parameter that `argument` consists of, or SIZE_MAX.
size_t find_parameter_index(std::span<const Token> argument) {
  size_t number = 0;
  const bool is_parameter = argument.size() == 1 && argument[0].kind == TokenKind::kParameter &&
                            absl::SimpleAtoi(std::string(argument[0].text.substr(1)), &number);
  return is_parameter ? number - 1 : SIZE_MAX;
}

}  // namespace

std::optional<CallWithoutVoid> remove_void_arguments(std::string_view query,
                                                     std::span<const uint32_t> type_oids) {
  if (std::ranges::find(type_oids, kVoidOid) == type_oids.end()) return std::nullopt;
  const std::vector<Token> tokens = scan_tokens(query);
  const std::optional<size_t> first_index = find_call_arguments(tokens);
  if (!first_index) return std::nullopt;
  CallWithoutVoid call{.type_oids = {type_oids.begin(), type_oids.end()}};
  std::vector<std::string> arguments;
  int depth = 0;
  for (size_t start_index = *first_index, index = start_index; index < tokens.size(); ++index) {
    const Token& token = tokens[index];
    if (token.is_symbol('(') || token.is_symbol('[')) ++depth;
    if (token.is_symbol(')') || token.is_symbol(']')) --depth;
    if (depth > 0 || (depth == 0 && !token.is_symbol(','))) continue;
    const std::span argument = std::span(tokens).subspan(start_index, index - start_index);
    if (argument.empty()) break;
    if (const size_t parameter = find_parameter_index(argument);
        parameter < type_oids.size() && type_oids[parameter] == kVoidOid) {
      call.type_oids[parameter] = get_type_oid(TypeId::kText);
      call.void_parameter_indexes.push_back(parameter);
    } else {
      arguments.emplace_back(get_source_text(argument));
    }
    start_index = index + 1;
    if (depth == 0) continue;
    call.text =
        std::string(get_source_text(std::span(tokens).first(*first_index))) + absl::StrJoin(arguments, ", ");
    call.text += get_source_text(std::span(tokens).subspan(index));
    return call;
  }
  return std::nullopt;
}

}  // namespace redoguard::sql
