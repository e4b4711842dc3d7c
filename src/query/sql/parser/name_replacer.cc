#include "query/sql/parser/name_replacer.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

namespace redoguard::sql {
namespace {

// The number of tokens of the name or the literal that starts `tokens`.
size_t count_name_tokens(std::span<const Token> tokens) {
  const auto is_prefixed_string = [tokens](size_t index) {
    return index < tokens.size() && tokens[index].kind == TokenKind::kOther &&
           tokens[index].text.starts_with('\'') && tokens[index].text.data() == tokens[0].text.data() + index;
  };
  if (tokens[0].is_word("e") && is_prefixed_string(1)) return 2;
  if (tokens[0].is_word("u") && is_prefixed_string(2))
    return tokens.size() > 4 && tokens[3].is_word("uescape") ? 5 : 3;
  size_t count = 1;
  while (count + 1 < tokens.size() && tokens[count].is_symbol('.')) count += 2;
  return count;
}

}  // namespace

std::optional<int32_t> NameReplacer::find_preceding_keyword(int32_t location,
                                                            std::string_view keyword) const {
  const auto token = std::ranges::partition_point(
      tokens_, [&](const Token& other) { return other.text.data() - text_.data() < location; });
  if (token == tokens_.begin() || !token[-1].is_word(keyword)) return std::nullopt;
  return static_cast<int32_t>(token[-1].text.data() - text_.data());
}

std::string NameReplacer::build_text() const {
  std::string result;
  const char* copied_end = text_.data();
  for (size_t index = 0; index < tokens_.size(); ++index) {
    const auto found = replacements_.find(tokens_[index].text.data() - text_.data());
    if (found == replacements_.end()) continue;
    result.append(copied_end, tokens_[index].text.data()).append(found->second);
    index += count_name_tokens(std::span(tokens_).subspan(index)) - 1;
    copied_end = tokens_[index].text.data() + tokens_[index].text.size();
  }
  return result.append(copied_end, text_.data() + text_.size());
}

std::string quote_string_constant(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'";
}

}  // namespace redoguard::sql
