#include "query/sql/functions/previous_regex.h"

#include <gtest/gtest.h>

#include <random>

#include "query/sql/types/sql_error.h"

namespace redoguard::sql {
namespace {

std::vector<std::pair<size_t, size_t>> list_compared_ranges(const RegexMatches& matches,
                                                            RegexResultKind kind) {
  std::vector<std::pair<size_t, size_t>> ranges;
  ranges.reserve(matches.ranges.size());
  for (const RegexMatches::Range& range : matches.ranges)
    ranges.push_back(kind == RegexResultKind::kExistence ? std::pair<size_t, size_t>()
                                                         : std::pair(range.offset, range.size));
  return ranges;
}

TEST(PreviousRegexTest, PatternsThatCountAsUnchangedHaveEqualResults) {
  const std::vector<std::string_view> pattern_parts{
      "a",      "b",    "k",    "-",      ".",           "(",           "(",     ")",     ")",
      "(?:",    "|",    "*",    "+",      "?",           "{2}",         "{1,2}", "{01}",  "{",
      "}",      "^",    "$",    "[ab]",   "[^a]",        "[]a]",        "\\d",   "\\w",   "\\s",
      "\\S",    "\\W",  "\\y",  "[\\w-]", "[[:alpha:]]", "[[:cntrl:]]", "é",     "\\x61", "\\.",
      "(a*b?)", "(.*)", "(b+)", "(?i)",   "\\u0061"};
  const std::vector<std::string_view> characters{"a",  "a",  "b", "b",      "1",     "-",
                                                 "\n", "\v", "é", "\u212A", "\u0085"};
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto make_text = [&](const std::vector<std::string_view>& parts) {
    std::string text;
    for (size_t count = random() % 7; count > 0; --count) text += parts[random() % parts.size()];
    return text;
  };
  size_t equal_count = 0;
  size_t different_count = 0;
  for (size_t round = 0; round < 20'000; ++round) {
    const std::string pattern = make_text(pattern_parts);
    const auto kind = static_cast<RegexResultKind>(round % 3);
    const RegexOptions options{.is_global = kind != RegexResultKind::kExistence,
                               .needs_groups = kind == RegexResultKind::kGroups};
    try {
      for (size_t index = 0; index < 10; ++index) {
        const std::string text = make_text(characters);
        const std::optional<RegexMatches> previous = find_previous_regex_matches(text, pattern, options);
        if (!previous) break;
        const bool are_equal = list_compared_ranges(*previous, kind) ==
                               list_compared_ranges(find_regex_matches(text, pattern, options), kind);
        ++(are_equal ? equal_count : different_count);
        ASSERT_TRUE(are_equal || may_regex_results_differ(pattern, options, kind))
            << "pattern=" << pattern << " text=" << text << " kind=" << round % 3;
      }
    } catch (const SqlError& error) {
      EXPECT_TRUE(error.is_data_dependent()) << error.what();
    }
  }
  EXPECT_GT(equal_count, 50'000);
  EXPECT_GT(different_count, 100);
}

TEST(PreviousRegexTest, NonBoundaryCountsAsChanged) {
  ASSERT_FALSE(find_previous_regex_matches("a中b", "\\Y", {}).value_or(RegexMatches{}).ranges.empty());
  ASSERT_TRUE(find_regex_matches("a中b", "\\Y", {}).ranges.empty());
  EXPECT_TRUE(may_regex_results_differ("\\Y", {}, RegexResultKind::kExistence));
}

}  // namespace
}  // namespace redoguard::sql
