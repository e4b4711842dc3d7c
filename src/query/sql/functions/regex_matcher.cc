#include "query/sql/functions/regex_matcher.h"

#include <re2/re2.h>

#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

re2::StringPiece make_input(std::string_view text) { return {text.empty() ? "" : text.data(), text.size()}; }

bool is_character_boundary(std::string_view text, size_t offset) {
  return offset == text.size() || !is_continuation_byte(text[offset]);
}

}  // namespace

RegexMatcher::RegexMatcher(std::string_view pattern, RegexPreference preference, size_t max_memory_size)
    : prefers_shortest_(preference == RegexPreference::kShortest) {
  add_current_cost(WorkMeter::kUnitCost * pattern.size());
  RE2::Options settings(RE2::Quiet);
  settings.set_max_mem(static_cast<int64_t>(max_memory_size));
  settings.set_longest_match(!prefers_shortest_);
  regex_ = std::make_shared<const RE2>(make_input(pattern), settings);
  if (!regex_->ok()) throw_error(sqlstate::kProgramLimitExceeded, "the regular expression is too complex");
}

size_t RegexMatcher::get_instruction_count() const { return regex_->ProgramSize(); }

std::optional<RegexMatches::Range> RegexMatcher::find_match(std::string_view text, size_t begin) const {
  const re2::StringPiece input = make_input(text);
  for (re2::StringPiece match; begin <= text.size(); ++begin) {
    charge_search(text.size() - begin);
    if (!regex_->Match(input, begin, text.size(), RE2::UNANCHORED, &match, 1)) break;
    begin = match.data() - input.data();
    // RE2 also finds empty matches between the bytes of a character.
    if (is_character_boundary(text, begin))
      return RegexMatches::Range{begin, shorten_match(text, begin, begin + match.size()) - begin};
  }
  return std::nullopt;
}

bool RegexMatcher::matches_range(std::string_view text, size_t begin, size_t end) const {
  charge_search(end - begin);
  return regex_->Match(make_input(text), begin, end, RE2::ANCHOR_BOTH, nullptr, 0);
}

std::optional<size_t> RegexMatcher::find_next_end(std::string_view text, size_t begin, size_t max_end,
                                                  std::optional<size_t> previous_end) const {
  if (!previous_end) {
    const std::optional<size_t> end = find_end(text, begin, max_end);
    return end ? std::optional(shorten_match(text, begin, *end)) : std::nullopt;
  }
  if (!prefers_shortest_)
    return previous_end > begin ? find_end(text, begin, *previous_end - 1) : std::nullopt;
  for (size_t end = *previous_end + 1; end <= max_end; ++end) {
    if (is_character_boundary(text, end) && matches_range(text, begin, end)) return end;
  }
  return std::nullopt;
}

std::optional<size_t> RegexMatcher::find_end(std::string_view text, size_t begin, size_t max_end) const {
  charge_search(max_end - begin);
  re2::StringPiece match;
  if (!regex_->Match(make_input(text), begin, max_end, RE2::ANCHOR_START, &match, 1)) return std::nullopt;
  return begin + match.size();
}

// RE2 has no rule for the shortest match, so this bisects the limit. Its first match is usually the shortest.
size_t RegexMatcher::shorten_match(std::string_view text, size_t begin, size_t end) const {
  for (size_t min_end = begin, limit = end - 1; prefers_shortest_ && min_end < end;
       limit = (min_end + end) / 2) {
    if (const std::optional<size_t> shorter_end = find_end(text, begin, limit)) {
      end = *shorter_end;
    } else {
      min_end = limit + 1;
    }
  }
  return end;
}

// A search may read all `size` bytes, but most end early.
void RegexMatcher::charge_search(size_t size) { add_current_cost(WorkMeter::kUnitCost + size / 16); }

}  // namespace redoguard::sql
