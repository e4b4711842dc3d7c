// Regular expressions, SIMILAR TO, and the ESCAPE clause of LIKE.

#include <absl/strings/numbers.h>

#include "query/sql/functions/function_registry.h"
#include "query/sql/functions/pattern_comparison.h"
#include "query/sql/functions/previous_regex.h"
#include "query/sql/types/array.h"
#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

// The flags are the argument with `flags_index`, if there is one.
RegexOptions read_regex_flags(const Call& call, size_t flags_index, bool allows_global = false) {
  RegexOptions options;
  for (const char flag : flags_index < call.arguments.size() ? call.get_bytes(flags_index) : "") {
    if (flag == 'i' || flag == 'c') {
      options.ignores_case = flag == 'i';
    } else if (flag == 'n' || flag == 'm' || flag == 's') {
      options.is_newline_sensitive = flag != 's';
    } else if (flag == 'g' && allows_global) {
      options.is_global = true;
    } else if (std::string_view("bepqtwx").find(flag) != std::string_view::npos) {
      throw_unsupported(fmt::format("the regular expression option {}", flag));
    } else {
      throw_error(sqlstate::kInvalidParameterValue, "invalid regular expression options: \"{}\"",
                  abbreviate_text(call.get_bytes(flags_index)));
    }
  }
  return options;
}

Value get_matched_text(const Call& call, RegexMatches::Range range) {
  return range.offset == std::string::npos
             ? Value()
             : Value::make_bytes(call.get_bytes(0).substr(range.offset, range.size));
}

bool uses_previous_rules(const Call& call) { return call.expression.integer == kUsesPreviousPatternRules; }

RegexMatches match_arguments(const Call& call, RegexOptions options) {
  if (uses_previous_rules(call)) {
    if (auto matches = find_previous_regex_matches(call.get_bytes(0), call.get_bytes(1), options))
      return std::move(*matches);
  }
  return find_regex_matches(call.get_bytes(0), call.get_bytes(1), options);
}

template <bool kIgnoresCase>
Value call_regex_test(const Call& call) {
  RegexOptions options = read_regex_flags(call, 2);
  options.ignores_case |= kIgnoresCase;
  options.needs_groups = false;
  return Value::make_boolean(!match_arguments(call, options).ranges.empty());
}

// The whole match if the pattern has no group.
Value get_first_group(const Call& call, const RegexMatches& matches) {
  return matches.ranges.empty() ? Value()
                                : get_matched_text(call, matches.ranges[matches.group_count > 0 ? 1 : 0]);
}

template <bool kPrefersGroup>
Value call_regex_substring(const Call& call) {
  return get_first_group(call, match_arguments(call, {.needs_groups = kPrefersGroup}));
}

Value call_regex_match(const Call& call) {
  const RegexMatches matches = match_arguments(call, read_regex_flags(call, 2));
  if (matches.ranges.empty()) return {};
  std::vector<Value> elements;
  for (const RegexMatches::Range range : std::span(matches.ranges).subspan(matches.group_count > 0 ? 1 : 0))
    elements.push_back(get_matched_text(call, range));
  return make_array(TypeId::kText, elements, call.arena);
}

Value call_regex_count(const Call& call) {
  return Value::make_integer(
      std::ssize(match_arguments(call, {.is_global = true, .needs_groups = false}).ranges));
}

void append_replacement(const Call& call, std::span<const RegexMatches::Range> groups, Bytes& result) {
  std::string_view rest = call.get_bytes(2);
  call.context.add_cost(WorkMeter::kOperandCost * rest.size());
  while (!rest.empty()) {
    const char escaped = rest.size() > 1 && rest[0] == '\\' ? rest[1] : '\0';
    const bool is_group = escaped == '&' || (escaped >= '1' && escaped <= '9');
    if (const size_t index = escaped == '&' ? 0 : escaped - '0'; !is_group) {
      result += rest[0];
    } else if (index < groups.size()) {
      check_value_size(result.append(get_matched_text(call, groups[index]).get_bytes()).size());
    }
    rest.remove_prefix(is_group || escaped == '\\' ? 2 : 1);
  }
}

Value call_regex_replace(const Call& call) {
  RegexOptions options = read_regex_flags(call, 3, true);
  options.needs_groups = call.get_bytes(2).find('\\') != ByteSpan::npos;
  const RegexMatches matches = match_arguments(call, options);
  const ByteSpan text = call.get_bytes(0);
  Bytes result;
  size_t offset = 0;
  for (size_t index = 0; index < matches.ranges.size(); index += 1 + matches.group_count) {
    const std::span groups = std::span(matches.ranges).subspan(index, 1 + matches.group_count);
    append_replacement(call, groups, result.append(text.substr(offset, groups[0].offset - offset)));
    check_value_size(result.size());
    offset = groups[0].offset + groups[0].size;
  }
  return call.arena.copy_bytes(result, text.substr(offset));
}

Value call_regex_split(const Call& call) {
  RegexOptions options = read_regex_flags(call, 2);
  options.is_global = true;
  options.needs_groups = false;
  const ByteSpan text = call.get_bytes(0);
  std::vector<Value> parts;
  size_t offset = 0;
  for (const RegexMatches::Range match : match_arguments(call, options).ranges) {
    if (match.size == 0 && (match.offset == offset || match.offset == text.size())) continue;
    parts.push_back(Value::make_bytes(text.substr(offset, match.offset - offset)));
    offset = match.offset + match.size;
  }
  parts.push_back(Value::make_bytes(text.substr(offset)));
  return make_array(TypeId::kText, parts, call.arena);
}

// Calls `append_character` for each character of the argument with `pattern_index`. The next argument is its
// ESCAPE clause.
void visit_pattern(const Call& call, size_t pattern_index,
                   absl::FunctionRef<void(std::string_view character, bool is_escaped)> append_character) {
  const std::string_view escape =
      call.arguments.size() > pattern_index + 1 ? call.get_bytes(pattern_index + 1) : "\\";
  if (count_characters(escape) > 1) throw_error(sqlstate::kInvalidEscapeSequence, "invalid escape string");
  for (std::string_view rest = call.get_bytes(pattern_index); !rest.empty();) {
    call.context.add_cost(WorkMeter::kOperandCost);
    const bool is_escaped = !escape.empty() && rest.starts_with(escape);
    if (is_escaped) rest.remove_prefix(escape.size());
    append_character(take_bytes(rest, get_character_prefix(rest, 1).size()), is_escaped);
  }
}

Value call_like_escape(const Call& call) {
  Bytes pattern;
  visit_pattern(call, 0, [&](std::string_view character, bool is_escaped) {
    pattern.append(is_escaped || character == "\\" ? "\\" : "").append(character);
  });
  return call.arena.copy_bytes(pattern);
}

// Translates a pattern of SIMILAR TO into a regular expression.
class SimilarPatternTranslator {
 public:
  explicit SimilarPatternTranslator(bool ends_set_at_first_bracket)
      : ends_set_at_first_bracket_(ends_set_at_first_bracket) {}

  void append_character(std::string_view character, bool is_escaped) {
    if (character.empty()) return;
    if (is_escaped && character == "\"" && bracket_depth_ == 0) return append_separator();
    if (is_escaped || character == "\\" || (bracket_depth_ == 0 && character.find_first_of(".^$") == 0)) {
      pattern_.append("\\").append(character);
      bracket_position_ = kBracketInterior;
    } else if (bracket_depth_ > 0) {
      append_in_bracket(character);
    } else {
      pattern_.append(character == "%"   ? ".*"
                      : character == "_" ? "."
                      : character == "(" ? "(?:"
                                         : character);
      bracket_depth_ = character == "[" ? 1 : 0;
      bracket_position_ = 0;
    }
  }

  [[nodiscard]] Bytes get_pattern() const { return pattern_ + ")$"; }

 private:
  // Before this position, which `^` advances by one, a `]` is a member of the set.
  static constexpr size_t kBracketInterior = 2;

  // The part between two separators is the group that `substring` returns. The one before it is shortest.
  void append_separator() {
    constexpr std::string_view kInvalidUseOfEscapeCharacter = "2200C";
    if (++separator_count_ > 2) {
      throw_error(kInvalidUseOfEscapeCharacter,
                  "SQL regular expression may not contain more than two escape-double-quote separators");
    }
    pattern_.append(separator_count_ == 1 ? "){1,1}?(" : "){1,1}(?:");
  }

  void append_in_bracket(std::string_view character) {
    pattern_.append(character);
    if (character == "[") ++bracket_depth_;
    if (character == "]" && bracket_position_ >= kBracketInterior) --bracket_depth_;
    if (character == "]" && ends_set_at_first_bracket_) bracket_depth_ = 0;
    bracket_position_ = character == "^" ? bracket_position_ + 1 : kBracketInterior;
  }

  bool ends_set_at_first_bracket_;
  Bytes pattern_ = "^(?:";
  size_t bracket_depth_ = 0;
  size_t bracket_position_ = 0;
  size_t separator_count_ = 0;
};

Bytes translate_similar_pattern(const Call& call, size_t pattern_index) {
  SimilarPatternTranslator translator(uses_previous_rules(call));
  visit_pattern(call, pattern_index, [&](std::string_view character, bool is_escaped) {
    translator.append_character(character, is_escaped);
  });
  return translator.get_pattern();
}

Value call_similar_escape(const Call& call) {
  return call.arena.copy_bytes(translate_similar_pattern(call, 0));
}

Value call_similar_substring(const Call& call) {
  // Release 0.7.0 had only the positional form, to which it converted string literals.
  size_t position = 0;
  size_t count = 0;
  if (uses_previous_rules(call) && absl::SimpleAtoi(std::string(call.get_bytes(1)), &position) &&
      absl::SimpleAtoi(std::string(call.get_bytes(2)), &count) && position > 0) {
    const ByteSpan text = call.get_bytes(0);
    return Value::make_bytes(
        get_character_prefix(text.substr(get_character_prefix(text, position - 1).size()), count));
  }
  return get_first_group(call, find_regex_matches(call.get_bytes(0), translate_similar_pattern(call, 1), {}));
}

constexpr auto kPatternFunctions = std::to_array<FunctionDefinition>({
    {"~(text, text) bool", call_regex_test<false>},
    {"~(bpchar, text) bool", call_regex_test<false>},
    {"~*(text, text) bool", call_regex_test<true>},
    {"~*(bpchar, text) bool", call_regex_test<true>},
    {"regexp_like(text, text, text?) bool", call_regex_test<false>},
    {"substring(text, text) text", call_regex_substring<true>},
    {"substring(text, text, text) text", call_similar_substring},
    {"regexp_substr(text, text) text", call_regex_substring<false>},
    {"regexp_match(text, text, text?) text[]", call_regex_match},
    {"regexp_count(text, text) int4", call_regex_count},
    {"regexp_replace(text, text, text, text?) text", call_regex_replace},
    {"regexp_split_to_array(text, text, text?) text[]", call_regex_split},
    {"like_escape(text, text) text", call_like_escape},
    {"similar_to_escape(text, text?) text", call_similar_escape},
});

}  // namespace

std::span<const FunctionDefinition> get_pattern_functions() { return kPatternFunctions; }

}  // namespace redoguard::sql
