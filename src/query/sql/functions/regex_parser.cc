#include "query/sql/functions/regex_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <variant>

#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

constexpr uint32_t kMaxCodePoint = 0x10FFFF;
constexpr uint32_t kMaxEscapedCodePoint = 0x7FFFFFFE;
constexpr size_t kMaxHexadecimalDigitCount = 255;
constexpr size_t kMaxRepetitionCount = 1000;
constexpr size_t kMaxGroupDepth = 100;

[[noreturn]] void throw_unsupported_regex(std::string_view part) {
  throw_unsupported(fmt::format("\"{}\" in a regular expression", part));
}

[[noreturn]] void throw_invalid_regex(std::string_view reason) {
  throw_error(sqlstate::kInvalidRegularExpression, "invalid regular expression: {}", reason);
}

class CharacterSet {
 public:
  void add_range(uint32_t first, uint32_t last) {
    if (first <= kMaxCodePoint) ranges_.emplace_back(first, std::min(last, kMaxCodePoint));
  }
  void add_set(const CharacterSet& other) { std::ranges::copy(other.ranges_, std::back_inserter(ranges_)); }

  // The C collation folds only ASCII.
  void add_other_cases() {
    for (const auto& [first, last] : std::vector(ranges_)) {
      for (const auto& [from, to] : {std::pair<uint32_t, uint32_t>('a', 'A'), {'A', 'a'}}) {
        const uint32_t low = std::max(first, from);
        const uint32_t high = std::min(last, from + ('z' - 'a'));
        if (low <= high) add_range(low - from + to, high - from + to);
      }
    }
  }

  [[nodiscard]] CharacterSet make_complement() const {
    auto ranges = ranges_;
    std::ranges::sort(ranges);
    CharacterSet complement;
    uint32_t next = 0;
    for (const auto& [first, last] : ranges) {
      if (first > next) complement.add_range(next, first - 1);
      next = std::max(next, last + 1);
    }
    complement.add_range(next, kMaxCodePoint);
    return complement;
  }

  void append_text(std::string& text) const {
    text += ranges_.empty() ? R"([^\x{0}-\x{10FFFF})" : "[";
    for (const auto& [first, last] : ranges_) text += fmt::format(R"(\x{{{:X}}}-\x{{{:X}}})", first, last);
    text += ']';
  }

 private:
  std::vector<std::pair<uint32_t, uint32_t>> ranges_;
};

CharacterSet make_named_class(std::string_view name) {
  using namespace std::string_view_literals;
  // The first and the last character of each range, as Latin-1.
  constexpr auto kClasses =
      std::to_array<std::pair<std::string_view, std::string_view>>({{"alnum", "09AZaz"},
                                                                    {"alpha", "AZaz"},
                                                                    {"ascii", "\0\x7F"sv},
                                                                    {"blank", "\t\t  "},
                                                                    {"cntrl", "\0\x1F\x7F\x9F"sv},
                                                                    {"digit", "09"},
                                                                    {"graph", "!~"},
                                                                    {"lower", "az"},
                                                                    {"print", " ~"},
                                                                    {"punct", "!/:@[`{~"},
                                                                    {"space", "\t\r  "},
                                                                    {"upper", "AZ"},
                                                                    {"word", "09AZ__az"},
                                                                    {"xdigit", "09AFaf"}});
  const auto* found = std::ranges::find(kClasses, name, &decltype(kClasses)::value_type::first);
  if (found == kClasses.end()) throw_invalid_regex("invalid character class");
  CharacterSet set;
  for (size_t index = 0; index < found->second.size(); index += 2)
    set.add_range(static_cast<uint8_t>(found->second[index]), static_cast<uint8_t>(found->second[index + 1]));
  return set;
}

class RegexParser {
 public:
  RegexParser(std::string_view pattern, RegexOptions options) : rest_(pattern), options_(options) {}

  ParsedRegex parse_pattern() && {
    if (rest_.starts_with("***")) throw_unsupported_regex("***");
    options_.ignores_case |= take_prefix("(?i)");
    parse_alternatives(result_.root, 0);
    if (!rest_.empty()) throw_invalid_regex("parentheses () not balanced");
    result_.root.operand_end = result_.root.end = result_.text.size();
    return std::move(result_);
  }

 private:
  // A code point or a class.
  using Element = std::variant<uint32_t, CharacterSet>;

  bool take_prefix(std::string_view prefix) {
    if (!rest_.starts_with(prefix)) return false;
    rest_.remove_prefix(prefix.size());
    return true;
  }

  uint32_t take_code_point() {
    return get_code_point(take_bytes(rest_, get_character_prefix(rest_, 1).size()));
  }

  [[nodiscard]] bool is_at_quantifier() const {
    if (rest_.empty() || rest_[0] != '{') return rest_.substr(0, 1).find_first_of("*+?") == 0;
    std::string_view bound = rest_.substr(1);
    if (take_characters(bound, kDigits).empty()) return false;
    if (bound.starts_with(',')) take_characters(bound = bound.substr(1), kDigits);
    return bound.starts_with('}');
  }

  [[nodiscard]] bool is_at_branch_end() const { return rest_.empty() || rest_[0] == '|' || rest_[0] == ')'; }

  // Up to the closing parenthesis.
  void parse_alternatives(RegexAtom& atom, size_t depth) {
    if (depth > kMaxGroupDepth) {
      throw_error(sqlstate::kProgramLimitExceeded, "a regular expression can nest at most {} groups",
                  kMaxGroupDepth);
    }
    RegexTraits traits;
    result_.text += "(?:";
    do {
      if (!atom.branches.empty()) result_.text += '|';
      RegexBranch& branch = atom.branches.emplace_back();
      while (!is_at_branch_end()) traits.append_traits(branch.emplace_back(parse_atom(depth)).get_traits());
    } while (take_prefix("|"));
    result_.text += ')';
    if (atom.branches.size() > 1) atom.operand_traits.preference = RegexPreference::kLongest;
    atom.operand_traits.append_traits(traits);
  }

  RegexAtom parse_atom(size_t depth) {
    if (is_at_quantifier()) throw_invalid_regex("quantifier operand invalid");
    RegexAtom atom{.begin = result_.text.size()};
    if (!parse_constraint()) parse_operand(atom, depth);
    atom.operand_end = result_.text.size();
    if (is_at_quantifier()) parse_quantifier(atom);
    atom.end = result_.text.size();
    return atom;
  }

  bool parse_constraint() {
    const bool is_multiline = options_.is_newline_sensitive;
    for (const auto& [prefix, text] :
         std::to_array<std::pair<std::string_view, std::string_view>>({{"^", is_multiline ? "(?m:^)" : "\\A"},
                                                                       {"$", is_multiline ? "(?m:$)" : "\\z"},
                                                                       {"\\A", "\\A"},
                                                                       {"\\Z", "\\z"},
                                                                       {"\\y", "\\b"},
                                                                       {"\\Y", "\\B"}})) {
      if (!take_prefix(prefix)) continue;
      result_.text += text;
      return true;
    }
    return false;
  }

  void parse_operand(RegexAtom& atom, size_t depth) {
    if (take_prefix("(")) {
      if (!take_prefix("?:")) {
        if (rest_.starts_with('?'))
          throw_unsupported_regex(fmt::format("({}", get_character_prefix(rest_, 2)));
        atom.group_index = ++result_.group_count;
        atom.operand_traits.has_group = true;
      }
      parse_alternatives(atom, depth + 1);
      if (!take_prefix(")")) throw_invalid_regex("parentheses () not balanced");
      return;
    }
    CharacterSet set;
    const bool is_bracket = take_prefix("[");
    const bool is_negated = take_prefix(is_bracket ? "^" : ".");
    if (is_bracket) {
      parse_bracket(set);
    } else if (!is_negated) {
      add_element(take_prefix("\\") ? parse_escape() : take_code_point(), set);
    }
    if (options_.ignores_case) set.add_other_cases();
    if (is_negated && options_.is_newline_sensitive) set.add_range('\n', '\n');
    (is_negated ? set.make_complement() : set).append_text(result_.text);
  }

  static void add_element(const Element& element, CharacterSet& set) {
    if (const auto* code_point = std::get_if<uint32_t>(&element))
      return set.add_range(*code_point, *code_point);
    set.add_set(std::get<CharacterSet>(element));
  }

  void parse_bracket(CharacterSet& set) {
    const auto is_at_range = [this] { return rest_.starts_with('-') && !rest_.starts_with("-]"); };
    for (bool is_first = true; is_first || !take_prefix("]"); is_first = false) {
      const Element first = parse_bracket_element();
      if (!is_at_range() || !std::holds_alternative<uint32_t>(first)) {
        add_element(first, set);
        continue;
      }
      rest_.remove_prefix(1);
      const Element last = parse_bracket_element();
      if (!std::holds_alternative<uint32_t>(last) || std::get<uint32_t>(last) < std::get<uint32_t>(first))
        throw_invalid_regex("invalid character range");
      set.add_range(std::get<uint32_t>(first), std::get<uint32_t>(last));
    }
  }

  Element parse_bracket_element() {
    if (rest_.empty()) throw_invalid_regex("brackets [] not balanced");
    for (const std::string_view prefix : {"[.", "[=", "[:<:]", "[:>:]"}) {
      if (rest_.starts_with(prefix)) throw_unsupported_regex(prefix);
    }
    if (take_prefix("\\")) return parse_escape();
    if (!take_prefix("[:")) return take_code_point();
    const size_t size = rest_.find(":]");
    if (size == std::string_view::npos) throw_invalid_regex("brackets [] not balanced");
    const std::string_view name = take_bytes(rest_, size + 2).substr(0, size);
    return name.starts_with('^') ? make_named_class(name.substr(1)).make_complement()
                                 : make_named_class(name);
  }

  // After the backslash.
  Element parse_escape() {
    if (rest_.empty()) throw_invalid_regex("invalid escape \\ sequence");
    if (!absl::ascii_isalnum(rest_[0])) return take_code_point();
    const char letter = take_bytes(rest_, 1)[0];
    if (const size_t index = std::string_view("abBefnrtv").find(letter); index != std::string_view::npos)
      return static_cast<uint32_t>(std::string_view("\a\b\\\x1B\f\n\r\t\v")[index]);
    if (const size_t index = std::string_view("dswDSW").find(letter); index != std::string_view::npos) {
      const CharacterSet set = make_named_class(std::array{"digit", "space", "word"}.at(index % 3));
      return index < 3 ? set : set.make_complement();
    }
    if (letter == 'x' && take_prefix("{")) {
      const uint32_t code_point = parse_hexadecimal(1, kMaxHexadecimalDigitCount);
      if (!take_prefix("}")) throw_invalid_regex("invalid escape \\ sequence");
      return code_point;
    }
    if (letter == 'x') return parse_hexadecimal(1, kMaxHexadecimalDigitCount);
    if (letter == 'u') return parse_hexadecimal(4, 4);
    if (letter == 'U') return parse_hexadecimal(8, 8);
    if (absl::ascii_isdigit(letter) || letter == 'c' || letter == 'm' || letter == 'M')
      throw_unsupported_regex(fmt::format("\\{}", letter));
    throw_invalid_regex("invalid escape \\ sequence");
  }

  uint32_t parse_hexadecimal(size_t min_digit_count, size_t max_digit_count) {
    std::string_view candidates = rest_.substr(0, max_digit_count);
    const std::string_view digits = take_characters(candidates, "0123456789abcdefABCDEF");
    rest_.remove_prefix(digits.size());
    uint32_t code_point = 0;
    if (digits.size() < min_digit_count || !absl::SimpleHexAtoi(std::string(digits), &code_point) ||
        code_point > kMaxEscapedCodePoint)
      throw_invalid_regex("invalid escape \\ sequence");
    return code_point;
  }

  size_t parse_count() {
    size_t count = 0;
    if (!absl::SimpleAtoi(std::string(take_characters(rest_, kDigits)), &count) ||
        count > kMaxRepetitionCount)
      throw_invalid_regex("invalid repetition count(s)");
    return count;
  }

  void parse_quantifier(RegexAtom& atom) {
    const char symbol = take_bytes(rest_, 1)[0];
    bool has_preference = true;
    atom.min_count = symbol == '{' ? parse_count() : static_cast<size_t>(symbol == '+');
    if (symbol == '{') {
      has_preference = take_prefix(",");
      atom.max_count = atom.min_count;
      if (has_preference)
        atom.max_count = rest_.starts_with('}') ? std::nullopt : std::optional(parse_count());
      if (!take_prefix("}") || atom.max_count.value_or(SIZE_MAX) < atom.min_count)
        throw_invalid_regex("invalid repetition count(s)");
    } else if (symbol != '?') {
      atom.max_count.reset();
    }
    const bool is_lazy = take_prefix("?");
    // PostgreSQL ignores {1,1} after a last group of a fixed length.
    const bool is_ignored = atom.min_count == 1 && atom.max_count == 1 && atom.operand_traits.has_group &&
                            atom.operand_traits.preference == RegexPreference::kNone && is_at_branch_end();
    if (has_preference && !is_ignored)
      atom.quantifier_preference = is_lazy ? RegexPreference::kShortest : RegexPreference::kLongest;
    result_.text += format_quantifier(atom.min_count, atom.max_count) + (is_lazy ? "?" : "");
  }

  std::string_view rest_;
  RegexOptions options_;
  ParsedRegex result_;
};

}  // namespace

void RegexTraits::append_traits(const RegexTraits& later) {
  if (preference == RegexPreference::kNone) preference = later.preference;
  has_both_preferences |= later.has_both_preferences ||
                          (later.preference != RegexPreference::kNone && later.preference != preference);
  has_group |= later.has_group;
}

RegexTraits RegexAtom::get_traits() const {
  if (max_count == 0) return {};
  RegexTraits traits{quantifier_preference};
  traits.append_traits(operand_traits);
  return traits;
}

std::string format_quantifier(size_t min_count, std::optional<size_t> max_count) {
  return max_count ? fmt::format("{{{},{}}}", min_count, *max_count) : fmt::format("{{{},}}", min_count);
}

ParsedRegex parse_regex(std::string_view pattern, RegexOptions options) {
  return RegexParser(pattern, options).parse_pattern();
}

}  // namespace redoguard::sql
