#pragma once

// PostgreSQL's regular expressions on RE2. Back references and lookaround give 0A000.

#include <string>
#include <vector>

namespace redoguard::sql {

inline constexpr size_t kMaxRegexSize = size_t{32} << 10;
// One search cannot be cancelled. In the worst case it takes a few nanoseconds per byte and instruction.
inline constexpr size_t kMaxRegexSearchCost = size_t{1} << 30;

struct RegexOptions {
  bool ignores_case = false;
  bool is_newline_sensitive = false;
  bool is_global = false;  // Find all matches.
  bool needs_groups = true;
};

struct RegexMatches {
  struct Range {
    size_t offset = std::string::npos;  // npos for a group that took no part.
    size_t size = 0;
  };

  size_t group_count = 0;
  std::vector<Range> ranges;  // For each match, its own and those of its groups.
};

// Throws SqlError.
[[nodiscard]] RegexMatches find_regex_matches(std::string_view text, std::string_view pattern,
                                              RegexOptions options);

}  // namespace redoguard::sql
