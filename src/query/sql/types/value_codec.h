#pragma once

// Conversion between values and PostgreSQL's text and binary wire formats. Thread-safe. Throws SqlError.

#include <optional>

#include "query/sql/types/arena.h"
#include "query/sql/types/time_zone.h"
#include "query/sql/types/types.h"

namespace redoguard::sql {

enum class WireFormat : uint8_t { kText = 0, kBinary = 1 };

// Throws 22021 unless `text` is valid UTF-8 without a zero byte. Returns its number of characters.
size_t validate_utf8(std::string_view text);

// Validates one Bind parameter (nullopt is NULL) and appends it to `parameters`, the self-contained block
// that Executor::execute_plan takes. `type` is the corresponding element of Plan::parameter_types.
void append_parameter(TypeId type, WireFormat format, std::optional<ByteSpan> input, TimeZone time_zone,
                      Bytes& parameters, bool compresses = true);

// Converts the text form, which is valid UTF-8. The result borrows from `text` or `arena`.
// Without `resolver`, a zone that `text` names has the rules of this machine.
[[nodiscard]] Value parse_text_value(TypeId type, std::string_view text, TimeZone time_zone, Arena& arena,
                                     TimeZoneResolver* resolver = nullptr);

// The result borrows from `input` or `arena`.
[[nodiscard]] Value parse_binary_value(TypeId type, ByteSpan input, Arena& arena);

// Appends the wire form of the non-null `value`, without a length prefix.
void append_wire_value(TypeId type, WireFormat format, Value value, TimeZone time_zone, Bytes& output);

[[nodiscard]] std::string format_value(TypeId type, Value value, TimeZone time_zone);

// Appends a self-delimiting encoding of `value`, which may be NULL. It is never compressed.
void append_encoded_value(TypeId type, Value value, Bytes& output);
// Removes one encoded value from the front of `input`. The result borrows from `input`.
[[nodiscard]] Value take_encoded_value(TypeId type, ByteSpan& input);

[[noreturn]] void throw_truncated_value(size_t expected_size, size_t remaining_size);

// Removes `size` bytes from the front of `input`; throws XX001 if it is shorter.
[[nodiscard]] inline ByteSpan take_bytes(ByteSpan& input, size_t size) {
  if (size > input.size()) throw_truncated_value(size, input.size());
  const ByteSpan bytes(input.data(), size);
  input.remove_prefix(size);
  return bytes;
}

// A varint has base 128, and its least significant digit first.
inline void append_varint(uint32_t number, Bytes& output) {
  for (; number >= 0x80; number >>= 7) output.push_back(static_cast<char>(number | 0x80));
  output.push_back(static_cast<char>(number));
}

[[nodiscard]] inline uint32_t take_varint(ByteSpan& input) {
  uint32_t number = 0;
  for (size_t shift = 0; shift < 35; shift += 7) {
    const auto byte = static_cast<uint8_t>(take_bytes(input, 1)[0]);
    number |= static_cast<uint32_t>(byte & 0x7F) << shift;
    if (byte < 0x80) break;
  }
  return number;
}

// A byte string has the encoding of a bytea. NULL reads as empty.
inline void append_byte_string(ByteSpan bytes, Bytes& output) {
  append_varint(bytes.size() + 1, output);
  output.append(bytes);
}

[[nodiscard]] inline ByteSpan take_byte_string(ByteSpan& input) {
  const uint32_t header = take_varint(input);
  return take_bytes(input, header == 0 ? 0 : header - 1);
}

}  // namespace redoguard::sql
