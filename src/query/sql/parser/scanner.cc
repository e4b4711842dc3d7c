#include "query/sql/parser/scanner.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <charconv>

#include "query/sql/parser/statement.h"
#include "query/sql/types/column_codec.h"
#include "query/sql/types/numeric.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

bool is_space(char byte) {
  return byte == ' ' || byte == '\t' || byte == '\n' || byte == '\r' || byte == '\f';
}
bool is_digit(char byte) { return byte >= '0' && byte <= '9'; }
bool is_word_start(char byte) {
  return absl::ascii_isalpha(byte) || byte == '_' || static_cast<uint8_t>(byte) >= 0x80;
}
bool is_tag_character(char byte) { return is_word_start(byte) || is_digit(byte); }
bool is_word_character(char byte) { return is_tag_character(byte) || byte == '$'; }

// The skip_ methods return the offset after the construct at `offset`, or kNotFound if it is unterminated.
class Scanner {
 public:
  Scanner(std::string_view query, SeparatorVisitor visit_separator)
      : query_(query), visit_separator_(visit_separator) {}

  std::vector<Token> scan_query() {
    tokens_.reserve(64);
    for (size_t offset = 0; offset < query_.size();) offset = scan_token(offset);
    return std::move(tokens_);
  }

 private:
  [[nodiscard]] char get_byte(size_t offset) const { return offset < query_.size() ? query_[offset] : '\0'; }
  [[nodiscard]] bool has_pair(size_t offset, char first, char second) const {
    return get_byte(offset) == first && get_byte(offset + 1) == second;
  }

  template <typename Predicate>
  size_t skip_while(size_t offset, Predicate predicate) const {
    while (predicate(get_byte(offset))) ++offset;
    return offset;
  }

  size_t add_token(TokenKind kind, size_t offset, size_t end) {
    if (tokens_.size() == kMaxTokenCount) {
      throw_error(sqlstate::kProgramLimitExceeded, "query exceeds the limit of {} tokens", kMaxTokenCount);
    }
    tokens_.push_back({end == kNotFound ? TokenKind::kOther : kind, query_.substr(offset, end - offset)});
    return end;
  }

  size_t scan_token(size_t offset) {
    const char byte = query_[offset];
    if (is_space(byte)) return offset + 1;
    if (has_pair(offset, '-', '-')) return skip_line_comment(offset);
    if (has_pair(offset, '/', '*')) {
      const size_t end = skip_block_comment(offset);
      return end == kNotFound ? add_token(TokenKind::kOther, offset, end) : end;
    }
    if (byte == '\'') return scan_string(offset);
    if (byte == '"') return add_token(TokenKind::kQuotedIdentifier, offset, skip_quoted(offset, false));
    if (is_word_start(byte))
      return add_token(TokenKind::kWord, offset, skip_while(offset, is_word_character));
    if (is_digit(byte) || (byte == '.' && is_digit(get_byte(offset + 1)))) {
      return add_token(TokenKind::kNumber, offset, skip_number(offset));
    }
    if (byte == '$') {
      if (is_digit(get_byte(offset + 1)))
        return add_token(TokenKind::kParameter, offset, skip_while(offset + 1, is_digit));
      if (const size_t tag_end = skip_while(offset + 1, is_tag_character); get_byte(tag_end) == '$') {
        const std::string_view delimiter = query_.substr(offset, tag_end + 1 - offset);
        const size_t end = query_.find(delimiter, tag_end + 1);
        return add_token(TokenKind::kOther, offset, end == kNotFound ? end : end + delimiter.size());
      }
    }
    return add_token(TokenKind::kSymbol, offset, offset + 1);
  }

  [[nodiscard]] size_t skip_number(size_t offset) const {
    offset = skip_while(offset, is_digit);
    if (get_byte(offset) == '.') offset = skip_while(offset + 1, is_digit);
    if (absl::ascii_tolower(get_byte(offset)) != 'e') return offset;
    const size_t exponent = offset + (get_byte(offset + 1) == '+' || get_byte(offset + 1) == '-' ? 2 : 1);
    return is_digit(get_byte(exponent)) ? skip_while(exponent, is_digit) : offset;
  }

  [[nodiscard]] size_t skip_line_comment(size_t offset) const { return query_.find_first_of("\r\n", offset); }

  [[nodiscard]] size_t skip_block_comment(size_t offset) const {
    for (size_t depth = 0; offset < query_.size();) {
      const bool is_start = has_pair(offset, '/', '*');
      const bool is_end = has_pair(offset, '*', '/');
      offset += is_start || is_end ? 2 : 1;
      if (is_start) ++depth;
      if (is_end && --depth == 0) return offset;
    }
    return kNotFound;
  }

  [[nodiscard]] size_t skip_quoted(size_t offset, bool has_backslash_escapes) const {
    const char quote = query_[offset++];
    while (true) {
      offset = has_backslash_escapes ? query_.find_first_of("'\\", offset) : query_.find(quote, offset);
      if (offset == kNotFound) return kNotFound;
      if (query_[offset] == quote && get_byte(offset + 1) != quote) return offset + 1;
      offset += 2;
    }
  }

  // A string continues if only line comments and white space with a newline precede the next quote.
  [[nodiscard]] size_t find_continuation(size_t offset) const {
    bool has_newline = false;
    while (is_space(get_byte(offset)) || has_pair(offset, '-', '-')) {
      has_newline |= query_[offset] == '\n' || query_[offset] == '\r';
      offset = query_[offset] == '-' ? skip_line_comment(offset) : offset + 1;
    }
    return has_newline && get_byte(offset) == '\'' ? offset : kNotFound;
  }

  size_t scan_string(size_t offset) {
    // The prefixes are E, B, X, N and U&.
    const bool has_prefix = !tokens_.empty() && tokens_.back().text.data() + 1 == query_.data() + offset &&
                            (tokens_.back().kind == TokenKind::kWord || tokens_.back().is_symbol('&'));
    const bool has_backslash_escapes = has_prefix && tokens_.back().is_word("e");
    TokenKind kind = has_prefix ? TokenKind::kOther : TokenKind::kString;
    size_t end = skip_quoted(offset, has_backslash_escapes);
    for (size_t next = find_continuation(end); next != kNotFound; next = find_continuation(end)) {
      kind = TokenKind::kOther;
      visit_separator_(query_.substr(end, next - end));
      end = skip_quoted(next, has_backslash_escapes);
    }
    return add_token(kind, offset, end);
  }

  std::string_view query_;
  SeparatorVisitor visit_separator_;
  std::vector<Token> tokens_;
};

bool is_any_word(const Token& token, std::initializer_list<std::string_view> words) {
  return token.kind == TokenKind::kWord &&
         std::ranges::any_of(words, [&](auto word) { return token.is_word(word); });
}

// One level of parentheses, brackets or CASE. Its items are list elements and operands of AND and OR.
struct NestingLevel {
  [[nodiscard]] size_t get_depth() const {
    return chain_length + std::max(item_depth, token_count + inner_depth);
  }
  void finish_item() {
    item_depth = std::max(item_depth, token_count + inner_depth);
    token_count = inner_depth = 0;
  }

  bool is_case = false;
  bool is_in_between = false;
  size_t chain_length = 0;  // Keywords that nest across items.
  size_t item_depth = 0;    // The maximum of the finished items.
  size_t token_count = 0;   // Of the current item.
  size_t inner_depth = 0;   // The maximum of the current item's inner levels.
};

// Returns false, and appends nothing, if a parameter might behave differently from the literal.
bool append_literal(const Token& token, ParameterizedText& result) {
  std::string_view text = token.text;
  TypeId type = TypeId::kUnknown;
  Bytes buffer;
  Value value;
  if (token.kind == TokenKind::kString) {
    text = text.substr(1, text.size() - 2);
    if (text.size() > kMaxValueSize) return false;
    for (size_t quote = text.find('\''); quote != kNotFound; quote = text.find('\'')) {
      buffer.append(text.substr(0, quote + 1));
      text.remove_prefix(quote + 2);
    }
    value = Value::make_bytes(buffer.empty() ? text : buffer.append(text));
  } else if (token.kind == TokenKind::kNumber && text.size() < 100 && text.find_first_of("eE") == kNotFound) {
    uint64_t integer = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), integer);
    const bool is_integer = error == std::errc() && end == text.data() + text.size();
    // With a minus sign, these two have a narrower type.
    if (is_integer && (integer == uint64_t{1} << 31 || integer == uint64_t{1} << 63)) return false;
    type = !is_integer || integer > INT64_MAX ? TypeId::kNumeric
           : integer > INT32_MAX              ? TypeId::kBigint
                                              : TypeId::kInteger;
    if (type == TypeId::kNumeric) buffer = parse_numeric(text);
    value = type == TypeId::kNumeric ? Value::make_bytes(buffer)
                                     : Value::make_integer(static_cast<int64_t>(integer));
  } else {
    return false;
  }
  result.types.push_back(type);
  compress_and_append_value(type, value, result.parameters);
  return true;
}

// `tokens` follow ON CONFLICT.
bool has_inferred_literal(std::span<const Token> tokens) {
  const auto end = std::ranges::find_if(tokens, [](const Token& token) {
    return token.is_word("do") || token.is_word("conflict") || token.kind == TokenKind::kNumber ||
           token.kind == TokenKind::kString;
  });
  return end != tokens.end() && end->kind != TokenKind::kWord;
}

}  // namespace

bool Token::is_word(std::string_view word) const {
  return kind == TokenKind::kWord && text.size() == word.size() &&
         absl::EqualsIgnoreCase({text.data(), text.size()}, {word.data(), word.size()});
}

std::string Token::decode_identifier() const {
  if (kind == TokenKind::kWord) return absl::AsciiStrToLower({text.data(), text.size()});
  return absl::StrReplaceAll({text.data() + 1, text.size() - 2}, {{"\"\"", "\""}});
}

std::vector<Token> scan_tokens(std::string_view query, SeparatorVisitor visit_separator) {
  if (query.size() > kMaxQuerySize) {
    throw_error(sqlstate::kProgramLimitExceeded, "query size {} exceeds the limit of {} bytes", query.size(),
                kMaxQuerySize);
  }
  return Scanner(query, visit_separator).scan_query();
}

std::vector<std::span<const Token>> split_statements(std::span<const Token> tokens) {
  std::vector<std::span<const Token>> statements;
  size_t start = 0;
  int depth = 0;
  for (size_t index = 0; index <= tokens.size(); ++index) {
    if (index < tokens.size()) {
      depth += tokens[index].is_symbol('(') ? 1 : tokens[index].is_symbol(')') ? -1 : 0;
      if (depth > 0 || !tokens[index].is_symbol(';')) continue;
    }
    if (index > start) statements.push_back(tokens.subspan(start, index - start));
    start = index + 1;
  }
  return statements;
}

std::string_view get_source_text(std::span<const Token> tokens) {
  return {tokens.front().text.begin(), tokens.back().text.end()};
}

void check_nesting_depth(std::span<const Token> tokens) {
  std::vector<NestingLevel> levels(1);
  const auto close_level = [&levels] {
    const size_t depth = levels.back().get_depth();
    levels.pop_back();
    levels.back().inner_depth = std::max(levels.back().inner_depth, depth);
  };
  for (size_t index = 0; index < tokens.size(); ++index) {
    const Token& token = tokens[index];
    NestingLevel& level = levels.back();
    // After a period, a keyword is a column name.
    const bool is_name = index > 0 && tokens[index - 1].is_symbol('.');
    if (token.is_symbol('(') || token.is_symbol('[') || (!is_name && token.is_word("case"))) {
      level.token_count += 2;
      levels.push_back({.is_case = token.kind == TokenKind::kWord});
    } else if (token.is_symbol(')') || token.is_symbol(']')) {
      while (levels.back().is_case) close_level();
      if (levels.size() > 1) close_level();
    } else if (!is_name && level.is_case && token.is_word("end")) {
      close_level();
    } else if (!is_name && level.is_in_between && token.is_word("and")) {
      level.is_in_between = false;
    } else if (token.is_symbol(',') || (!is_name && is_any_word(token, {"and", "or", "when"}))) {
      level.finish_item();
    } else if (is_any_word(token, {"union", "intersect", "except", "join", "atomic"})) {
      level.chain_length += 2;
    } else {
      level.is_in_between |= token.is_word("between");
      ++level.token_count;
    }
  }
  while (levels.size() > 1) close_level();
  if (levels[0].get_depth() > kMaxNestingDepth) {
    throw_error(sqlstate::kStatementTooComplex, "statement is too deeply nested: depth={} limit={}",
                levels[0].get_depth(), kMaxNestingDepth);
  }
}

ParameterizedText parameterize_literals(std::span<const Token> tokens) {
  constexpr size_t kMaxLiteralCount = 65535;
  if (!is_any_word(tokens[0], {"select", "insert", "update", "delete", "merge", "with"})) return {};
  bool has_ordering = false;
  for (size_t index = 1; index < tokens.size(); ++index) {
    const Token& previous = tokens[index - 1];
    const bool is_type_modifier =
        tokens[index].is_symbol('(') &&
        (is_any_word(previous,
                     {"numeric", "decimal", "dec", "bpchar", "varchar", "timestamp", "timestamptz"}) ||
         (previous.kind == TokenKind::kQuotedIdentifier && !(tokens[0].is_word("insert") && index <= 5)));
    // The planner needs the names of sequences, and compares ON CONFLICT with the expressions of indexes.
    const bool needs_literals =
        is_any_word(previous, {"nextval", "currval", "setval", "pg_get_serial_sequence"}) ||
        (previous.is_word("conflict") && has_inferred_literal(tokens.subspan(index)));
    if (is_type_modifier || needs_literals || tokens[index].kind == TokenKind::kParameter) return {};
    has_ordering |= is_any_word(tokens[index], {"group", "order"}) ||
                    (tokens[index].is_word("on") && previous.is_word("distinct"));
  }
  // GROUP BY, ORDER BY and DISTINCT ON refer to the select list by position and by equal expressions, so with
  // them only the outermost WHERE, LIMIT and OFFSET are parameterized, up to their first subquery.
  bool is_enabled = !has_ordering;
  int depth = 0;
  ParameterizedText result;
  const char* copied_end = tokens[0].text.data();
  for (size_t index = 1; index < tokens.size() && result.types.size() < kMaxLiteralCount; ++index) {
    const Token& token = tokens[index];
    if (has_ordering) {
      depth += token.is_symbol('(') ? 1 : token.is_symbol(')') ? -1 : 0;
      const bool is_name = tokens[index - 1].is_symbol('.') || tokens[index - 1].is_word("as");
      is_enabled |= depth == 0 && !is_name && is_any_word(token, {"where", "limit", "offset"});
      is_enabled &= !is_any_word(token, {"select", "group", "having", "order"});
    }
    // "$1a" would be another token, and "$1.a" and "$1[1]" parse although the originals do not.
    const Token* next = index + 1 < tokens.size() ? &tokens[index + 1] : nullptr;
    const bool has_suffix =
        next != nullptr && (next->is_symbol('.') || next->is_symbol('[') ||
                            (next->text.begin() == token.text.end() && next->kind != TokenKind::kSymbol));
    if (!is_enabled || has_suffix || !append_literal(token, result)) continue;
    result.text.append(copied_end, token.text.data())
        .append(" $")
        .append(fmt::format_int(result.types.size()).c_str());
    copied_end = token.text.end();
  }
  if (!result.types.empty()) result.text.append(copied_end, tokens.back().text.end());
  return result;
}

}  // namespace redoguard::sql
