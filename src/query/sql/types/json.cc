#include "query/sql/types/json.h"

#include <algorithm>
#include <charconv>
#include <deque>

#include "query/sql/types/byte_order.h"
#include "query/sql/types/numeric.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMaxJsonDepth = 500;
constexpr std::string_view kJsonSpaces = " \t\n\r";
constexpr std::string_view kEscapeLetters = "\"\\bfnrt/";
constexpr std::string_view kEscapedCharacters = "\"\\\b\f\n\r\t/";

class JsonScanner {
 public:
  explicit JsonScanner(std::string_view text) : text_(text), rest_(text) {}

  // Removes one value, and returns its text.
  std::string_view skip_value(size_t depth = 0) {
    const JsonKind kind = start_value(depth);
    const char* start = rest_.data();
    if (kind >= JsonKind::kArray) {
      visit_members([&](std::string_view /*key*/) { skip_value(depth + 1); });
    } else if (kind == JsonKind::kString) {
      take_string();
    } else if (kind == JsonKind::kNumber) {
      skip_number();
    } else {
      require_syntax(skip_text("null") || skip_text("true") || skip_text("false"));
    }
    return {start, rest_.data()};
  }

  Bytes take_jsonb(size_t depth = 0) {
    const JsonKind kind = start_value(depth);
    if (kind < JsonKind::kArray) {
      const std::string_view token = skip_value();
      if (kind == JsonKind::kNumber)
        return format_value(TypeId::kNumeric, Value::make_bytes(parse_numeric(token)), {});
      const bool has_escape = token.find('\\') != std::string_view::npos;
      return has_escape ? encode_json_string(decode_json_scalar(token)) : Bytes(token);
    }
    std::vector<JsonMember> members;
    std::deque<Bytes> values;
    size_t size = 0;
    visit_members([&](std::string_view key) {
      members.push_back({decode_json_scalar(key), values.emplace_back(take_jsonb(depth + 1))});
      check_value_size(size += values.back().size() + 2);
      check_work_memory(members.size() * (sizeof(JsonMember) + sizeof(Bytes)), "a jsonb value");
    });
    return make_jsonb_container(kind, std::move(members));
  }

  // The next character opens an array or an object. `take_value` gets the quoted key, and removes the value.
  void visit_members(absl::FunctionRef<void(std::string_view key)> take_value) {
    const bool is_object = skip_symbol('{');
    require_syntax(is_object || skip_symbol('['));
    const char closing_symbol = is_object ? '}' : ']';
    if (skip_symbol(closing_symbol)) return;
    do {
      take_characters(rest_, kJsonSpaces);
      const std::string_view key = is_object ? take_string() : "";
      require_syntax(!is_object || skip_symbol(':'));
      take_value(key);
    } while (skip_symbol(','));
    require_syntax(skip_symbol(closing_symbol));
  }

  void require_end() {
    take_characters(rest_, kJsonSpaces);
    require_syntax(rest_.empty());
  }

 private:
  void require_syntax(bool is_valid) const {
    if (is_valid) return;
    throw SqlError(sqlstate::kInvalidTextRepresentation, "invalid input syntax for type json",
                   fmt::format("The error is at byte {}.", text_.size() - rest_.size()));
  }

  JsonKind start_value(size_t depth) {
    if (depth > kMaxJsonDepth)
      throw_error(sqlstate::kStatementTooComplex, "a JSON value can have at most {} levels", kMaxJsonDepth);
    add_current_cost(WorkMeter::kRowCost);
    take_characters(rest_, kJsonSpaces);
    return get_json_kind(rest_);
  }

  bool skip_text(std::string_view text) {
    const bool is_present = rest_.starts_with(text);
    if (is_present) rest_.remove_prefix(text.size());
    return is_present;
  }

  bool skip_symbol(char symbol) {
    take_characters(rest_, kJsonSpaces);
    return skip_text({&symbol, 1});
  }

  void skip_number() {
    skip_text("-");
    require_syntax(skip_text("0") || !take_characters(rest_, kDigits).empty());
    if (skip_text(".")) require_syntax(!take_characters(rest_, kDigits).empty());
    if (!skip_text("e") && !skip_text("E")) return;
    if (!skip_text("+")) skip_text("-");
    require_syntax(!take_characters(rest_, kDigits).empty());
  }

  std::string_view take_string() {
    const char* start = rest_.data();
    require_syntax(skip_text("\""));
    for (;;) {
      rest_ = {
          std::ranges::find_if(rest_, [](uint8_t byte) { return byte < ' ' || byte == '"' || byte == '\\'; }),
          rest_.end()};
      if (skip_text("\"")) break;
      require_syntax(skip_text("\\") && !rest_.empty());
      const bool is_unicode = rest_[0] == 'u';
      require_syntax(is_unicode ? rest_.size() > 4 && rest_.substr(1, 4).find_first_not_of(
                                                          "0123456789abcdefABCDEF") == std::string_view::npos
                                : kEscapeLetters.find(rest_[0]) != std::string_view::npos);
      rest_.remove_prefix(is_unicode ? 5 : 1);
    }
    add_current_cost(rest_.data() - start);
    return {start, rest_.data()};
  }

  std::string_view text_;
  std::string_view rest_;
};

// `text` starts with "\u".
uint32_t take_code_unit(std::string_view& text) {
  uint32_t unit = 0;
  const ByteSpan escape = take_bytes(text, 6);
  std::from_chars(escape.data() + 2, escape.data() + 6, unit, 16);
  return unit;
}

uint32_t take_code_point(std::string_view& text) {
  const uint32_t unit = take_code_unit(text);
  if (unit == 0) throw_error(sqlstate::kUntranslatableCharacter, "unsupported Unicode escape sequence");
  if (unit < 0xD800 || unit > 0xDFFF) return unit;
  const uint32_t low_unit = unit < 0xDC00 && text.starts_with("\\u") ? take_code_unit(text) : 0;
  if (low_unit < 0xDC00 || low_unit > 0xDFFF)
    throw_error(sqlstate::kInvalidTextRepresentation, "invalid Unicode surrogate pair in type json");
  return 0x10000 + ((unit - 0xD800) << 10) + (low_unit - 0xDC00);
}

void append_member_key(std::string_view jsonb, Bytes& key, size_t depth) {
  const JsonKind kind = get_json_kind(jsonb);
  // PostgreSQL sorts an empty array before every scalar, but only at the top level.
  if (depth == 0 && jsonb == "[]") return key.push_back(0);
  key.push_back(static_cast<char>(static_cast<int>(kind) + 1));
  if (kind == JsonKind::kString) key.append(decode_json_scalar(jsonb)).push_back(0);
  if (kind == JsonKind::kNumber) append_numeric_key(parse_numeric(jsonb), key);
  if (kind == JsonKind::kBoolean) key.push_back(jsonb[0]);
  if (kind < JsonKind::kArray) return;
  const std::vector<JsonMember> members = list_json_members(jsonb);
  append_big_endian<uint32_t>(members.size(), key);
  for (const JsonMember& member : members) {
    if (kind == JsonKind::kObject) key.append(member.key).push_back(0);
    append_member_key(member.value, key, depth + 1);
  }
}

std::string_view take_key_text(ByteSpan& key) {
  const ByteSpan text = take_bytes(key, key.find('\0'));
  key.remove_prefix(1);
  return text;
}

}  // namespace

void validate_json(std::string_view text) {
  JsonScanner scanner(text);
  scanner.skip_value();
  scanner.require_end();
}

Bytes parse_jsonb(std::string_view text) {
  JsonScanner scanner(text);
  Bytes jsonb = scanner.take_jsonb();
  scanner.require_end();
  return jsonb;
}

JsonKind get_json_kind(std::string_view json) {
  take_characters(json, kJsonSpaces);
  switch (json.empty() ? 'n' : json[0]) {
    case 'n':
      return JsonKind::kNull;
    case '"':
      return JsonKind::kString;
    case 't':
    case 'f':
      return JsonKind::kBoolean;
    case '[':
      return JsonKind::kArray;
    case '{':
      return JsonKind::kObject;
    default:
      return JsonKind::kNumber;
  }
}

std::vector<JsonMember> list_json_members(std::string_view json) {
  std::vector<JsonMember> members;
  if (get_json_kind(json) < JsonKind::kArray) return members;
  JsonScanner scanner(json);
  scanner.visit_members([&](std::string_view key) {
    members.push_back({decode_json_scalar(key), scanner.skip_value(1)});
    check_work_memory(members.size() * sizeof(JsonMember), "a JSON value");
  });
  return members;
}

std::string decode_json_scalar(std::string_view json) {
  json = strip_whitespace(json);
  if (!json.starts_with('"')) return std::string(json);
  std::string text;
  for (std::string_view rest = json.substr(1, json.size() - 2); !rest.empty();) {
    text.append(take_bytes(rest, std::min(rest.find('\\'), rest.size())));
    if (rest.starts_with("\\u")) {
      append_code_point(take_code_point(rest), text);
    } else if (!rest.empty()) {
      text.push_back(kEscapedCharacters.at(kEscapeLetters.find(take_bytes(rest, 2)[1])));
    }
  }
  return text;
}

std::string encode_json_string(std::string_view text) {
  add_current_cost(text.size());
  std::string json = "\"";
  for (const char character : text) {
    if (static_cast<uint8_t>(character) >= ' ' && character != '"' && character != '\\') {
      json.push_back(character);
    } else if (const size_t index = kEscapedCharacters.find(character); index != std::string_view::npos) {
      json.append({'\\', kEscapeLetters[index]});
    } else {
      fmt::format_to(std::back_inserter(json), "\\u{:04x}", static_cast<int>(character));
    }
  }
  return json += '"';
}

Bytes make_jsonb_container(JsonKind kind, std::vector<JsonMember> members) {
  const bool is_object = kind == JsonKind::kObject;
  if (is_object) {
    std::ranges::stable_sort(members, [](const JsonMember& left, const JsonMember& right) {
      add_current_cost(WorkMeter::kOperandCost);
      return left.key.size() != right.key.size() ? left.key.size() < right.key.size() : left.key < right.key;
    });
  }
  Bytes jsonb(1, is_object ? '{' : '[');
  for (size_t index = 0; index < members.size(); ++index) {
    if (is_object && index + 1 < members.size() && members[index].key == members[index + 1].key) continue;
    if (jsonb.size() > 1) jsonb += ", ";
    if (is_object) jsonb.append(encode_json_string(members[index].key)).append(": ");
    check_value_size(jsonb.append(members[index].value).size());
  }
  add_current_cost(jsonb.size() / 4);
  return jsonb += is_object ? '}' : ']';
}

void append_jsonb_key(std::string_view jsonb, Bytes& key) { append_member_key(jsonb, key, 0); }

Bytes take_jsonb_key(ByteSpan& key) {
  const char tag = take_bytes(key, 1)[0];
  if (tag == 0) return "[]";
  const auto kind = static_cast<JsonKind>(tag - 1);
  if (kind == JsonKind::kNull) return "null";
  if (kind == JsonKind::kString) return encode_json_string(take_key_text(key));
  if (kind == JsonKind::kNumber)
    return format_value(TypeId::kNumeric, Value::make_bytes(take_numeric_key(key)), {});
  if (kind == JsonKind::kBoolean) return take_bytes(key, 1) == "t" ? "true" : "false";
  std::vector<JsonMember> members;
  std::deque<Bytes> values;
  for (auto count = load_big_endian<uint32_t>(take_bytes(key, 4).data()); count > 0; --count) {
    members.push_back({std::string(kind == JsonKind::kObject ? take_key_text(key) : "")});
    members.back().value = values.emplace_back(take_jsonb_key(key));
  }
  return make_jsonb_container(kind, std::move(members));
}

}  // namespace redoguard::sql
