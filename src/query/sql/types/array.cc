#include "query/sql/types/array.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "query/sql/types/byte_order.h"
#include "query/sql/types/text.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

// Of make_array. Aggregates can build longer arrays, so input and conversions limit only the size.
constexpr size_t kMaxElementCount = 250'000;

bool is_null_word(std::string_view text) {
  return absl::EqualsIgnoreCase({text.data(), text.size()}, "NULL");
}

class ArraySplitter {
 public:
  explicit ArraySplitter(std::string_view text) : text_(text), rest_(text) {}

  // Visits the elements as text, without quotes and escapes. nullopt is NULL.
  void visit_elements(absl::FunctionRef<void(const std::optional<std::string>&)> visit_element) {
    if (skip_symbol('[')) throw_unsupported("an array with explicit bounds");
    require_syntax(skip_symbol('{'));
    if (skip_symbol('{')) throw_multidimensional_array();
    for (bool is_first = true; !skip_symbol('}'); is_first = false) {
      require_syntax(is_first || skip_symbol(','));
      visit_element(skip_symbol('"') ? take_quoted_element() : take_unquoted_element());
      add_current_cost(WorkMeter::kOperandCost);
    }
    skip_whitespace();
    require_syntax(rest_.empty());
  }

 private:
  void require_syntax(bool is_valid) const {
    if (!is_valid)
      throw_error(sqlstate::kInvalidTextRepresentation, "malformed array literal: \"{}\"",
                  abbreviate_text(text_));
  }

  void skip_whitespace() {
    while (!rest_.empty() && absl::ascii_isspace(rest_[0])) rest_.remove_prefix(1);
  }

  bool skip_symbol(char symbol) {
    skip_whitespace();
    return rest_.starts_with(symbol) && take_character() == symbol;
  }

  char take_character() {
    require_syntax(!rest_.empty());
    return take_bytes(rest_, 1)[0];
  }

  std::optional<std::string> take_quoted_element() {
    std::string element;
    for (char character = take_character(); character != '"'; character = take_character())
      element.push_back(character == '\\' ? take_character() : character);
    return element;
  }

  std::optional<std::string> take_unquoted_element() {
    std::string element;
    size_t trimmed_size = 0;
    bool has_escape = false;
    while (!rest_.starts_with(',') && !rest_.starts_with('}')) {
      const char character = take_character();
      require_syntax(character != '"' && character != '{');
      has_escape |= character == '\\';
      element.push_back(character == '\\' ? take_character() : character);
      if (!absl::ascii_isspace(character)) trimmed_size = element.size();
    }
    require_syntax(trimmed_size > 0);
    element.resize(trimmed_size);
    return !has_escape && is_null_word(element) ? std::nullopt : std::optional(std::move(element));
  }

  std::string_view text_;
  std::string_view rest_;
};

int32_t take_int32(ByteSpan& input) {
  if (input.size() < sizeof(int32_t))
    throw_error(sqlstate::kProtocolViolation, "truncated binary array: remaining_size={}", input.size());
  return load_big_endian<int32_t>(take_bytes(input, sizeof(int32_t)).data());
}

void require_binary_field(bool is_valid, std::string_view name, int64_t value) {
  if (!is_valid)
    throw_error(sqlstate::kInvalidBinaryRepresentation, "invalid binary array: {}={}", name, value);
}

void append_element(TypeId element_type, Value element, Bytes& array) {
  append_encoded_value(element_type, element, array);
  check_value_size(array.size());
}

// For an element that a conversion has computed.
void append_converted_element(TypeId element_type, Value element, Bytes& array) {
  add_current_cost(WorkMeter::kRowCost + element.get_size());
  append_element(element_type, element, array);
}

}  // namespace

Value make_array(TypeId element_type, std::span<const Value> elements, Arena& arena) {
  if (elements.size() > kMaxElementCount)
    throw_error(sqlstate::kProgramLimitExceeded, "an array can have at most {} elements", kMaxElementCount);
  Bytes bytes;
  for (const Value element : elements) append_element(element_type, element, bytes);
  return arena.copy_bytes(bytes);
}

std::vector<Value> list_elements(TypeId element_type, Value array) {
  std::vector<Value> elements;
  for (ByteSpan bytes = array.get_bytes(); !bytes.empty();)
    elements.push_back(take_encoded_value(element_type, bytes));
  return elements;
}

Value convert_elements(TypeId element_type, TypeId result_element_type, Value array, Arena& arena,
                       absl::FunctionRef<Value(Value)> convert_element) {
  Bytes result;
  for (ByteSpan bytes = array.get_bytes(); !bytes.empty();) {
    const Value element = take_encoded_value(element_type, bytes);
    append_converted_element(result_element_type, element.is_null() ? element : convert_element(element),
                             result);
  }
  return arena.copy_bytes(result);
}

Value parse_text_array(TypeId element_type, std::string_view text, TimeZone time_zone, Arena& arena,
                       TimeZoneResolver* resolver) {
  // As in PostgreSQL, a syntax error precedes the error of any element.
  ArraySplitter(text).visit_elements([](const std::optional<std::string>& /*element*/) {});
  Bytes result;
  Arena element_arena;
  ArraySplitter(text).visit_elements([&](const std::optional<std::string>& element) {
    append_converted_element(
        element_type,
        element ? parse_text_value(element_type, *element, time_zone, element_arena, resolver) : Value(),
        result);
    element_arena.release_memory();
  });
  return arena.copy_bytes(result);
}

Value parse_binary_array(TypeId element_type, ByteSpan input, Arena& arena) {
  const int32_t dimension_count = take_int32(input);
  require_binary_field(dimension_count >= 0, "dimension_count", dimension_count);
  if (dimension_count > 1) throw_multidimensional_array();
  const int32_t flags = take_int32(input);
  require_binary_field(flags == 0 || flags == 1, "flags", flags);
  if (const auto oid = static_cast<uint32_t>(take_int32(input)); oid != get_type_oid(element_type)) {
    throw_error(sqlstate::kDatatypeMismatch, "binary data has array element type {} instead of expected {}",
                oid, get_type_oid(element_type));
  }
  uint32_t element_count = 0;
  if (dimension_count == 1) {
    element_count = static_cast<uint32_t>(take_int32(input));
    take_int32(input);
    check_value_size(element_count);  // Each element takes at least a byte.
  }
  Bytes result;
  for (; element_count > 0; --element_count) {
    const int32_t size = take_int32(input);
    require_binary_field(size >= -1 && size <= std::ssize(input), "element_size", size);
    append_converted_element(
        element_type, size >= 0 ? parse_binary_value(element_type, take_bytes(input, size), arena) : Value(),
        result);
  }
  require_binary_field(input.empty(), "remaining_size", std::ssize(input));
  return arena.copy_bytes(result);
}

void append_text_array(TypeId element_type, Value array, TimeZone time_zone, Bytes& output) {
  output.push_back('{');
  const char* separator = "";
  for (const Value element : list_elements(element_type, array)) {
    add_current_cost(WorkMeter::kRowCost + element.get_size());
    output.append(std::exchange(separator, ","));
    const std::string text = element.is_null() ? "NULL" : format_value(element_type, element, time_zone);
    if (element.is_null() || (!text.empty() && !is_null_word(text) &&
                              text.find_first_of("{},\"\\ \t\n\r\v\f") == std::string::npos)) {
      output.append(text);
      continue;
    }
    output.push_back('"');
    for (const char character : text) {
      if (character == '"' || character == '\\') output.push_back('\\');
      output.push_back(character);
    }
    output.push_back('"');
  }
  output.push_back('}');
}

void append_binary_array(TypeId element_type, Value array, Bytes& output) {
  if (element_type == TypeId::kEnum) throw_unsupported("the binary format of an array of an enum");
  const std::vector<Value> elements = list_elements(element_type, array);
  append_big_endian<int32_t>(elements.empty() ? 0 : 1, output);
  append_big_endian<int32_t>(std::ranges::any_of(elements, &Value::is_null) ? 1 : 0, output);
  append_big_endian(get_type_oid(element_type), output);
  if (elements.empty()) return;
  append_big_endian<uint32_t>(elements.size(), output);
  append_big_endian<int32_t>(1, output);  // The lower bound.
  for (const Value element : elements) {
    add_current_cost(WorkMeter::kRowCost + element.get_size());
    Bytes bytes;
    if (!element.is_null()) append_wire_value(element_type, WireFormat::kBinary, element, {}, bytes);
    append_big_endian(element.is_null() ? -1 : static_cast<int32_t>(bytes.size()), output);
    output.append(bytes);
  }
}

void throw_multidimensional_array() { throw_unsupported("a multidimensional array"); }

}  // namespace redoguard::sql
