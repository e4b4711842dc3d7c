#pragma once

// The encoding of stored definitions. It is that of serialization.h, except that each aggregate follows its
// 32-bit size. So any aggregate can gain fields at its end, and an older encoding leaves them at their
// defaults. Fields are never removed or reordered.
//
// An earlier release refuses a field that it does not know. So Since fields, which must be the last ones,
// are omitted while they have their defaults, and may get other values only once their version is active.

#include "common/base/serialization.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace record_internal {

using serialization_internal::FixedWidth;
using serialization_internal::kIsSpecialization;

template <typename T>
void append_field(const T& value, Bytes& output) {
  if constexpr (FixedWidth<T> || std::is_same_v<T, Bytes>) {
    Encoder(output).write_value(value);
  } else if constexpr (kIsSpecialization<T, std::optional>) {
    append_field(value.has_value(), output);
    if (value) append_field(*value, output);
  } else if constexpr (kIsSpecialization<T, std::vector>) {
    append_field(static_cast<uint32_t>(value.size()), output);
    for (const auto& element : value) append_field(element, output);
  } else if constexpr (requires { T::kFirstVersion; }) {
    append_field(value.value, output);
  } else {
    const size_t offset = output.size();
    append_field(uint32_t{0}, output);
    size_t required_size = output.size();
    boost::pfr::for_each_field(value, [&]<typename Field>(const Field& field) {
      append_field(field, output);
      if constexpr (requires { Field::kFirstVersion; }) {
        if (field.value == Field().value) return;
      }
      required_size = output.size();
    });
    output.resize(required_size);
    store_unaligned(output.data() + offset, static_cast<uint32_t>(output.size() - offset - sizeof(uint32_t)));
  }
}

inline uint32_t take_count(ByteSpan& input) {
  return load_unaligned<uint32_t>(take_bytes(input, sizeof(uint32_t)).data());
}

template <typename T>
void take_field(ByteSpan& input, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    value = take_bytes(input, 1)[0] != 0;
  } else if constexpr (FixedWidth<T>) {
    value = load_unaligned<T>(take_bytes(input, sizeof(T)).data());
  } else if constexpr (std::is_same_v<T, Bytes>) {
    value = take_bytes(input, take_count(input));
  } else if constexpr (kIsSpecialization<T, std::optional>) {
    if (take_bytes(input, 1)[0] != 0) take_field(input, value.emplace());
  } else if constexpr (kIsSpecialization<T, std::vector>) {
    for (uint32_t count = take_count(input); count > 0; --count) take_field(input, value.emplace_back());
  } else if constexpr (requires { T::kFirstVersion; }) {
    take_field(input, value.value);
  } else {
    ByteSpan fields = take_bytes(input, take_count(input));
    boost::pfr::for_each_field(value, [&fields](auto& field) {
      if (!fields.empty()) take_field(fields, field);
    });
    // An unknown field could be a constraint, so it cannot be ignored.
    if (!fields.empty())
      throw_error(sqlstate::kDataCorrupted, "a catalog row has unknown fields: size={}", fields.size());
  }
}

}  // namespace record_internal

template <typename T>
[[nodiscard]] Bytes encode_record(const T& value) {
  Bytes output;
  record_internal::append_field(value, output);
  return output;
}

// Throws XX001.
template <typename T>
[[nodiscard]] T decode_record(ByteSpan input) {
  T value{};
  record_internal::take_field(input, value);
  if (!input.empty())
    throw_error(sqlstate::kDataCorrupted, "malformed catalog row: remaining_size={}", input.size());
  return value;
}

}  // namespace redoguard::sql
