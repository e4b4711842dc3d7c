#include "query/sql/types/enum_type.h"

#include <algorithm>

#include "query/sql/types/array.h"
#include "query/sql/types/byte_order.h"
#include "query/sql/types/name.h"

namespace redoguard::sql {

namespace {

[[noreturn]] void throw_invalid_label(std::string_view enum_name, std::string_view text) {
  throw_error(sqlstate::kInvalidTextRepresentation, "invalid input value for enum {}: \"{}\"", enum_name,
              abbreviate_text(text));
}

Bytes encode_label(const EnumType::Label& label) {
  Bytes value;
  append_big_endian(label.position, value);
  return value.append(label.text);
}

}  // namespace

Bytes EnumType::encode_values() const {
  Bytes values;
  append_byte_string(name, values);
  for (const Label& label : labels) append_byte_string(encode_label(label), values);
  add_current_cost(values.size());
  return values;
}

Value parse_enum_value(TypeId type, ByteSpan values, std::string_view text, Arena& arena) {
  if (is_array_type(type)) {
    return convert_elements(
        TypeId::kText, TypeId::kEnum, parse_text_array(TypeId::kText, text, {}, arena, nullptr), arena,
        [&](Value label) { return parse_enum_value(TypeId::kEnum, values, label.get_bytes(), arena); });
  }
  add_current_cost(values.size() / 2);
  const ByteSpan name = take_byte_string(values);
  while (!values.empty()) {
    if (const ByteSpan value = take_byte_string(values); value.substr(kEnumPositionSize) == text)
      return arena.copy_bytes(value);
  }
  throw_invalid_label(name, text);
}

Value EnumType::convert_value(TypeId type, Value value, Arena& arena) const {
  if (is_array_type(type)) {
    return convert_elements(TypeId::kEnum, TypeId::kEnum, value, arena,
                            [&](Value element) { return convert_value(TypeId::kEnum, element, arena); });
  }
  add_current_cost(labels.size());
  const auto label = std::ranges::find(labels, get_enum_label(value), &Label::text);
  if (label == labels.end()) throw_invalid_label(name, get_enum_label(value));
  return arena.copy_bytes(encode_label(*label));
}

void EnumType::insert_label(size_t index, std::string_view text) {
  // Leaves room for 19 successive bisections, and for about 8,000 labels.
  constexpr uint64_t kPositionStep = 1 << 19;
  if (text.size() > kMaxNameSize)
    throw_error(sqlstate::kInvalidName, "invalid enum label \"{}\"", abbreviate_text(text));
  const uint64_t lower = index == 0 ? 0 : labels[index - 1].position;
  const uint64_t position =
      index == labels.size() ? lower + kPositionStep : (lower + labels[index].position) / 2;
  if (position == lower || position > UINT32_MAX)
    throw_error(sqlstate::kProgramLimitExceeded, "enum {} has no free position for label \"{}\"", name, text);
  labels.insert(labels.begin() + static_cast<ptrdiff_t>(index),
                {std::string(text), static_cast<uint32_t>(position)});
}

}  // namespace redoguard::sql
