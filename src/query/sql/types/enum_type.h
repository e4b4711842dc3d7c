#pragma once

// A value of an enum type is the position of its label (4 bytes, big-endian) and the label. So it is compared
// and printed without the catalog. Functions throw SqlError.

#include <string>
#include <vector>

#include "query/sql/types/arena.h"

namespace redoguard::sql {

inline constexpr size_t kEnumPositionSize = 4;

// The fields are part of the catalog format.
struct EnumType {
  struct Label {
    std::string text;
    uint32_t position = 0;  // Never changes.
  };

  [[nodiscard]] Type get_type() const { return {TypeId::kEnum, static_cast<int32_t>(oid)}; }
  // The name and all values, for parse_enum_value.
  [[nodiscard]] Bytes encode_values() const;
  // `value` has `type`, which is an enum or an array of one. The result has its labels, with the positions of
  // this enum.
  [[nodiscard]] Value convert_value(TypeId type, Value value, Arena& arena) const;
  // The label gets the index `index`.
  void insert_label(size_t index, std::string_view text);

  uint32_t oid = 0;
  std::string name;           // Without the schema.
  std::vector<Label> labels;  // Ordered by position.
};

// `type` is an enum, or an array of one.
[[nodiscard]] Value parse_enum_value(TypeId type, ByteSpan values, std::string_view text, Arena& arena);

// Empty for a value that an incomplete run lacks.
[[nodiscard]] inline std::string_view get_enum_label(Value value) {
  const ByteSpan bytes = value.get_bytes();
  return bytes.substr(std::min(kEnumPositionSize, bytes.size()));
}

}  // namespace redoguard::sql
