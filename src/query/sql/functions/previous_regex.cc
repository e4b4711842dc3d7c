#include "query/sql/functions/previous_regex.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <algorithm>
#include <map>

#include "query/sql/types/computation.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

struct PreviousPattern {
  std::string text;
  std::optional<bool> is_greedy;  // Of the first quantifier.
};

// `pattern` follows a backslash. Returns false for an unsupported escape.
bool translate_previous_escape(std::string_view& pattern, std::string& text) {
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
    return false;
  } else {
    text.append(absl::ascii_isascii(letter) ? "\\" : "").append(character);
  }
  return true;
}

std::optional<PreviousPattern> translate_previous_pattern(std::string_view pattern) {
  PreviousPattern result;
  bool is_in_bracket = false;
  while (!pattern.empty()) {
    if (pattern.starts_with('\\')) {
      const bool needs_bracket = pattern.starts_with("\\s") && !is_in_bracket;
      pattern.remove_prefix(1);
      if (!translate_previous_escape(pattern, result.text.append(needs_bracket ? "[" : "")))
        return std::nullopt;
      result.text.append(needs_bracket ? "]" : "");
      continue;
    }
    size_t size = 1;
    if (is_in_bracket) {
      if (pattern.starts_with("[.") || pattern.starts_with("[=") || pattern.starts_with("[:<") ||
          pattern.starts_with("[:>"))
        return std::nullopt;
      if (pattern.starts_with("[:")) size = std::min(pattern.find(":]"), pattern.size() - 2) + 2;
      is_in_bracket = pattern[0] != ']';
    } else if (pattern[0] == '[') {
      is_in_bracket = true;
      size = pattern.starts_with("[^]") ? 3 : pattern.starts_with("[]") ? 2 : 1;
    } else if (pattern.starts_with("(?")) {
      if (!pattern.starts_with("(?:") && !(result.text.empty() && pattern.starts_with("(?i)")))
        return std::nullopt;
      size = 3;
    } else if (!result.is_greedy && std::string_view("*+?}").find(pattern[0]) != std::string_view::npos) {
      result.is_greedy = !pattern.substr(1).starts_with('?');
    }
    result.text.append(take_bytes(pattern, size));
  }
  return result;
}

// nullptr for a pattern that 0.7.0 refused.
std::shared_ptr<const RE2> compile_previous_regex(std::string_view pattern, RegexOptions options) {
  constexpr size_t kMaxCachedCount = 16;
  thread_local std::map<std::tuple<std::string, bool, bool>, std::shared_ptr<const RE2>> cache;
  std::tuple key(std::string(pattern), options.ignores_case, options.is_newline_sensitive);
  if (const auto found = cache.find(key); found != cache.end()) return found->second;
  const std::optional<PreviousPattern> translated = translate_previous_pattern(pattern);
  if (!translated) return nullptr;
  RE2::Options settings(RE2::Quiet);
  settings.set_max_mem(2 * kMebibyte);
  settings.set_longest_match(translated->is_greedy.value_or(true));
  settings.set_case_sensitive(!options.ignores_case);
  settings.set_dot_nl(!options.is_newline_sensitive);
  auto regex =
      std::make_shared<const RE2>((options.is_newline_sensitive ? "(?m)" : "") + translated->text, settings);
  if (cache.size() == kMaxCachedCount) cache.clear();
  return cache[std::move(key)] = regex->ok() ? regex : nullptr;
}

std::optional<RegexMatches> compute_previous_matches(std::string_view text, std::string_view pattern,
                                                     RegexOptions options) {
  add_current_cost(WorkMeter::kRowCost * pattern.size());
  const std::shared_ptr<const RE2> regex = compile_previous_regex(pattern, options);
  if (!regex) return std::nullopt;
  RegexMatches matches{options.needs_groups ? static_cast<size_t>(regex->NumberOfCapturingGroups()) : 0};
  const size_t cost = (text.size() + 1) * regex->ProgramSize() * (1 + matches.group_count / 8);
  if (cost > kMaxRegexSearchCost) return std::nullopt;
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

std::optional<RegexMatches> find_previous_regex_matches(std::string_view text, std::string_view pattern,
                                                        RegexOptions options) {
  if (pattern.size() > kMaxRegexSize) return std::nullopt;
  return run_computation([](const auto&... arguments) { return compute_previous_matches(arguments...); },
                         text, pattern, options);
}

bool may_regex_results_differ(std::string_view pattern, RegexOptions options, RegexResultKind kind) {
  // RE2 folds the case of all of Unicode, and has other sets, hexadecimal escapes and counts with a leading
  // 0. It also matches \Y between the bytes of a character.
  static const RE2 other_characters(R"(\(\?i\)|\\[xUSY]|cntrl|[{,]0\d)");
  static const RE2 non_greedy_quantifier(R"([*+?}]\?)");
  // Otherwise a pattern is a sequence of repeated characters, in whose preferred match each one ends last.
  static const RE2 ambiguous_group(R"(\||\)[*+?{])");
  const auto contains_part = [input = re2::StringPiece(pattern.data(), pattern.size())](const RE2& part) {
    return RE2::PartialMatch(input, part);
  };
  add_current_cost(pattern.size());
  return options.ignores_case || options.is_newline_sensitive || contains_part(other_characters) ||
         (kind >= RegexResultKind::kMatches && contains_part(non_greedy_quantifier)) ||
         (kind == RegexResultKind::kGroups && pattern.find('(') != std::string_view::npos &&
          contains_part(ambiguous_group));
}

}  // namespace redoguard::sql
