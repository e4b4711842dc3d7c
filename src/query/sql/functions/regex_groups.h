#pragma once

#include <span>

#include "query/sql/functions/regex_matcher.h"

namespace redoguard::sql {

// Divides a match among the capturing groups as PostgreSQL does: from left to right, each part takes its
// preferred length among those that let the remaining parts match. RE2 follows Perl's rules instead.
class GroupLocator {
 public:
  // `instruction_count` is that of the whole pattern. Throws SqlError.
  GroupLocator(const ParsedRegex& regex, size_t instruction_count);

  // `groups[0]` is a match in `text`. Sets the other elements.
  void locate_groups(std::string_view text, std::span<RegexMatches::Range> groups) const;

 private:
  struct Step {
    enum class Kind : uint8_t {
      kNone,          // The part has no group.
      kGroup,         // One child.
      kAlternatives,  // A matcher and a child for each branch.
      kSequence,      // A matcher and a child for the first part, and for the rest.
      kRepetition     // A matcher and a child for the operand, which may occur zero times.
    };

    Kind kind = Kind::kNone;
    size_t number = 0;  // The index of the group, or the maximum count of the repetition.
    std::vector<RegexMatcher> matchers;
    std::vector<Step> children;
  };
  class Planner;

  static void run_step(const Step& step, std::string_view text, size_t begin, size_t end,
                       std::span<RegexMatches::Range> groups);

  Step root_;
};

}  // namespace redoguard::sql
