#pragma once

// Parses PostgreSQL's advanced regular expressions, and spells each part in RE2's syntax with explicit
// character sets, so that no class, escape or case rule of RE2 applies.
//
// Definitions that 0.7.0 stored can have forms that PostgreSQL rejects, so these stay valid: `[\w-.]`, counts
// up to 1,000, `a{1`, `^*`, `\x{41}` and `[[:^digit:]]`.

#include <optional>

#include "query/sql/functions/regular_expression.h"

namespace redoguard::sql {

// Whether a part of a pattern matches as much or as little as it can. Without a preference its length is
// fixed.
enum class RegexPreference : uint8_t { kNone, kLongest, kShortest };

struct RegexTraits {
  RegexPreference preference = RegexPreference::kNone;  // The first one.
  bool has_both_preferences = false;
  bool has_group = false;  // A capturing one.

  void append_traits(const RegexTraits& later);
};

struct RegexAtom;
using RegexBranch = std::vector<RegexAtom>;

// An operand and its quantifier. The offsets refer to ParsedRegex::text.
struct RegexAtom {
  size_t begin = 0;
  size_t operand_end = 0;
  size_t end = 0;
  size_t min_count = 1;
  std::optional<size_t> max_count = 1;
  RegexPreference quantifier_preference = RegexPreference::kNone;
  RegexTraits operand_traits;
  size_t group_index = 0;             // 0 unless the operand is a capturing group.
  std::vector<RegexBranch> branches;  // Of an operand in parentheses.

  [[nodiscard]] RegexTraits get_traits() const;
};

struct ParsedRegex {
  std::string text;  // It has no capturing groups.
  RegexAtom root;
  size_t group_count = 0;
};

// In the syntax of RE2.
[[nodiscard]] std::string format_quantifier(size_t min_count, std::optional<size_t> max_count);
// Throws SqlError.
[[nodiscard]] ParsedRegex parse_regex(std::string_view pattern, RegexOptions options);

}  // namespace redoguard::sql
