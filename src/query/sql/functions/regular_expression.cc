#include "query/sql/functions/regular_expression.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <algorithm>
#include <map>

#include "query/sql/types/computation.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMaxRegexSize = 32 * kKibibyte;

struct TranslatedPattern {
  std::string text;
  // In PostgreSQL the first quantifier decides whether the whole match is the longest or the shortest one.
  std::optional<bool> is_greedy;
};

[[noreturn]] void throw_unsupported_regex(std::string_view part) {
  throw_unsupported(fmt::format("\"{}\" in a regular expression", part));
}

// `pattern` follows a backslash.
void translate_escape(std::string_view& pattern, std::string& text) {
  const std::string_view character = take_bytes(pattern, get_character_prefix(pattern, 1).size());
  constexpr std::string_view kLetters = "yYZbBe";
  constexpr std::array<std::string_view, 6> kReplacements{"\\b", "\\B", "\\z", "\\x08", "\\\\", "\\x1B"};
  const char letter = character.empty() ? '\\' : character[0];
  if (const size_t index = kLetters.find(letter); index != std::string_view::npos) {
    text += kReplacements.at(index);
  } else if (letter == 'u' && pattern.size() >= 4) {
    text += fmt::format("\\x{{{}}}", take_bytes(pattern, 4));
  } else if (letter == 's') {
    text += "[:space:]";
  } else if (absl::ascii_isalnum(letter) &&
             std::string_view("dDwWSAafnrtvx").find(letter) == std::string_view::npos) {
    throw_unsupported_regex(fmt::format("\\{}", letter));
  } else {
    text.append(absl::ascii_isascii(letter) ? "\\" : "").append(character);
  }
}

TranslatedPattern translate_pattern(std::string_view pattern) {
  TranslatedPattern result;
  bool is_in_bracket = false;
  while (!pattern.empty()) {
    if (pattern.starts_with('\\')) {
      const bool needs_bracket = pattern.starts_with("\\s") && !is_in_bracket;
      pattern.remove_prefix(1);
      translate_escape(pattern, result.text.append(needs_bracket ? "[" : ""));
      result.text.append(needs_bracket ? "]" : "");
      continue;
    }
    size_t size = 1;
    if (is_in_bracket) {
      if (pattern.starts_with("[.") || pattern.starts_with("[=") || pattern.starts_with("[:<") ||
          pattern.starts_with("[:>"))
        throw_unsupported_regex(pattern.substr(0, 2));
      if (pattern.starts_with("[:")) size = std::min(pattern.find(":]"), pattern.size() - 2) + 2;
      is_in_bracket = pattern[0] != ']';
    } else if (pattern[0] == '[') {
      is_in_bracket = true;
      size = pattern.starts_with("[^]") ? 3 : pattern.starts_with("[]") ? 2 : 1;
    } else if (pattern.starts_with("(?")) {
      if (!pattern.starts_with("(?:") && !(result.text.empty() && pattern.starts_with("(?i)")))
        throw_unsupported_regex(get_character_prefix(pattern, 3));
      size = 3;
    } else if (!result.is_greedy && std::string_view("*+?}").find(pattern[0]) != std::string_view::npos) {
      result.is_greedy = !pattern.substr(1).starts_with('?');
    }
    result.text.append(take_bytes(pattern, size));
  }
  return result;
}

std::shared_ptr<const RE2> compile_regex(std::string_view pattern, RegexOptions options) {
  constexpr size_t kMaxCachedCount = 16;
  thread_local std::map<std::tuple<std::string, bool, bool>, std::shared_ptr<const RE2>> cache;
  std::tuple key(std::string(pattern), options.ignores_case, options.is_newline_sensitive);
  if (const auto found = cache.find(key); found != cache.end()) return found->second;
  const TranslatedPattern translated = translate_pattern(pattern);
  RE2::Options settings(RE2::Quiet);
  settings.set_max_mem(2 * kMebibyte);
  settings.set_longest_match(translated.is_greedy.value_or(true));
  settings.set_case_sensitive(!options.ignores_case);
  settings.set_dot_nl(!options.is_newline_sensitive);
  auto regex =
      std::make_shared<const RE2>((options.is_newline_sensitive ? "(?m)" : "") + translated.text, settings);
  if (!regex->ok())
    throw_error(sqlstate::kInvalidRegularExpression, "invalid regular expression: {}",
                abbreviate_text(regex->error()));
  if (cache.size() == kMaxCachedCount) cache.clear();
  return cache[std::move(key)] = regex;
}

RegexMatches compute_regex_matches(std::string_view text, std::string_view pattern, RegexOptions options) {
  // One search cannot be cancelled. In the worst case it takes a few nanoseconds per byte and instruction.
  constexpr size_t kMaxSearchCost = size_t{1} << 30;
  add_current_cost(WorkMeter::kRowCost * pattern.size());
  const std::shared_ptr<const RE2> regex = compile_regex(pattern, options);
  RegexMatches matches{options.needs_groups ? static_cast<size_t>(regex->NumberOfCapturingGroups()) : 0};
  const size_t cost = (text.size() + 1) * regex->ProgramSize() * (1 + matches.group_count / 8);
  if (cost > kMaxSearchCost) {
    throw_error(sqlstate::kProgramLimitExceeded,
                "the regular expression is too complex for a text of {} bytes", text.size());
  }
  add_current_cost(cost);
  std::vector<re2::StringPiece> groups(1 + matches.group_count);
  const re2::StringPiece input(text.empty() ? "" : text.data(), text.size());
  for (size_t offset = 0;
       offset <= text.size() && regex->Match(input, offset, text.size(), RE2::UNANCHORED, groups.data(),
                                             static_cast<int>(groups.size()));) {
    for (const re2::StringPiece& group : groups)
      matches.ranges.push_back(
          {group.data() == nullptr ? std::string::npos : group.data() - input.data(), group.size()});
    if (!options.is_global) break;
    check_work_memory(matches.ranges.size() * sizeof(RegexMatches::Range), "a regular expression");
    // A search may read the whole remaining text.
    add_current_cost(WorkMeter::kUnitCost + (text.size() - offset) / 16);
    offset = groups[0].data() + groups[0].size() - input.data();
    if (groups[0].empty()) offset += std::max<size_t>(get_character_prefix(text.substr(offset), 1).size(), 1);
  }
  return matches;
}

}  // namespace

RegexMatches find_regex_matches(std::string_view text, std::string_view pattern, RegexOptions options) {
  if (pattern.size() > kMaxRegexSize)
    throw_error(sqlstate::kProgramLimitExceeded, "a regular expression can have at most {} bytes",
                kMaxRegexSize);
  return run_computation([](const auto&... arguments) { return compute_regex_matches(arguments...); }, text,
                         pattern, options);
}

}  // namespace redoguard::sql
