#pragma once

#include <memory>

#include "query/sql/functions/regex_parser.h"

namespace re2 {
class RE2;
}

namespace redoguard::sql {

// One compiled part of a pattern. Its constraints see the whole `text`, also outside of `begin` and `end`.
// The methods call add_current_cost, and throw SqlError.
class RegexMatcher {
 public:
  // `pattern` has the syntax of RE2.
  RegexMatcher(std::string_view pattern, RegexPreference preference, size_t max_memory_size);

  [[nodiscard]] size_t get_instruction_count() const;
  [[nodiscard]] bool prefers_shortest() const { return prefers_shortest_; }
  // The leftmost match from `begin` on, with the preferred length.
  [[nodiscard]] std::optional<RegexMatches::Range> find_match(std::string_view text, size_t begin) const;
  [[nodiscard]] bool matches_range(std::string_view text, size_t begin, size_t end) const;
  // The most preferred end of a match at `begin` that is at most `max_end` and less preferred than
  // `previous_end`.
  [[nodiscard]] std::optional<size_t> find_next_end(std::string_view text, size_t begin, size_t max_end,
                                                    std::optional<size_t> previous_end) const;

 private:
  // The longest end, or with `prefers_shortest_` any end.
  [[nodiscard]] std::optional<size_t> find_end(std::string_view text, size_t begin, size_t max_end) const;
  [[nodiscard]] size_t shorten_match(std::string_view text, size_t begin, size_t end) const;
  static void charge_search(size_t size);

  std::shared_ptr<const re2::RE2> regex_;
  bool prefers_shortest_;
};

}  // namespace redoguard::sql
