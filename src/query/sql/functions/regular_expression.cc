#include "query/sql/functions/regular_expression.h"

#include <map>

#include "common/base/bytes.h"
#include "query/sql/functions/regex_groups.h"
#include "query/sql/types/computation.h"
#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

struct CompiledRegex {
  RegexMatcher matcher;
  size_t group_count = 0;  // 0 if they are not needed.
  std::optional<GroupLocator> group_locator;
};

std::shared_ptr<const CompiledRegex> compile_regex(std::string_view pattern, RegexOptions options) {
  constexpr size_t kMaxCachedCount = 16;
  thread_local std::map<std::tuple<std::string, bool, bool, bool>, std::shared_ptr<const CompiledRegex>>
      cache;
  std::tuple key(std::string(pattern), options.ignores_case, options.is_newline_sensitive,
                 options.needs_groups);
  if (const auto found = cache.find(key); found != cache.end()) return found->second;
  const ParsedRegex parsed = parse_regex(pattern, options);
  CompiledRegex regex{{parsed.text, parsed.root.operand_traits.preference, 2 * kMebibyte},
                      options.needs_groups ? parsed.group_count : 0};
  if (regex.group_count != 0) regex.group_locator.emplace(parsed, regex.matcher.get_instruction_count());
  if (cache.size() == kMaxCachedCount) cache.clear();
  return cache[std::move(key)] = std::make_shared<const CompiledRegex>(std::move(regex));
}

RegexMatches compute_regex_matches(std::string_view text, std::string_view pattern, RegexOptions options) {
  add_current_cost(WorkMeter::kRowCost * pattern.size());
  const std::shared_ptr<const CompiledRegex> regex = compile_regex(pattern, options);
  const size_t cost = (text.size() + 1) * regex->matcher.get_instruction_count();
  if (cost > kMaxRegexSearchCost) {
    throw_error(sqlstate::kProgramLimitExceeded,
                "the regular expression is too complex for a text of {} bytes", text.size());
  }
  add_current_cost(cost * (1 + regex->group_count));
  RegexMatches matches{regex->group_count};
  for (size_t offset = 0; const auto match = regex->matcher.find_match(text, offset);) {
    matches.ranges.push_back(*match);
    matches.ranges.resize(matches.ranges.size() + matches.group_count);
    if (regex->group_locator)
      regex->group_locator->locate_groups(text, std::span(matches.ranges).last(1 + matches.group_count));
    if (!options.is_global) break;
    check_work_memory(matches.ranges.size() * sizeof(RegexMatches::Range), "a regular expression");
    offset = match->offset + match->size;
    if (match->size == 0) offset += std::max<size_t>(get_character_prefix(text.substr(offset), 1).size(), 1);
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
