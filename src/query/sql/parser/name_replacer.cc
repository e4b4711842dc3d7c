#include "query/sql/parser/name_replacer.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

namespace redoguard::sql {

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
    while (index + 2 < tokens_.size() && tokens_[index + 1].is_symbol('.')) index += 2;
    copied_end = tokens_[index].text.data() + tokens_[index].text.size();
  }
  return result.append(copied_end, text_.data() + text_.size());
}

std::string quote_string_constant(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'";
}

}  // namespace redoguard::sql
