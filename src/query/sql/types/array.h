#pragma once

// One-dimensional arrays. The bytes of an array are its elements in the encoding of append_encoded_value.
// Each `element_type` is a scalar type. Functions throw SqlError.

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "query/sql/types/value_codec.h"

namespace redoguard::sql {

[[nodiscard]] Value make_array(TypeId element_type, std::span<const Value> elements, Arena& arena);
// The results borrow from `array`. A NULL array has no elements.
[[nodiscard]] std::vector<Value> list_elements(TypeId element_type, Value array);
// Applies `convert_element` to each element that is not NULL.
[[nodiscard]] Value convert_elements(TypeId element_type, TypeId result_element_type, Value array,
                                     Arena& arena, absl::FunctionRef<Value(Value)> convert_element);

[[nodiscard]] Value parse_text_array(TypeId element_type, std::string_view text, TimeZone time_zone,
                                     Arena& arena, TimeZoneResolver* resolver);
// Ignores the lower bound.
[[nodiscard]] Value parse_binary_array(TypeId element_type, ByteSpan input, Arena& arena);
void append_text_array(TypeId element_type, Value array, TimeZone time_zone, Bytes& output);
void append_binary_array(TypeId element_type, Value array, Bytes& output);

[[noreturn]] void throw_multidimensional_array();

}  // namespace redoguard::sql
