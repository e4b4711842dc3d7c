#pragma once

// Conversion between values and PostgreSQL's text and binary wire formats. Thread-safe. Throws SqlError.

#include <optional>

#include "query/sql/arena.h"
#include "query/sql/time_zone.h"
#include "query/sql/types.h"

namespace redoguard::sql {

enum class WireFormat : uint8_t { kText = 0, kBinary = 1 };

// Throws 22021 unless `text` is valid UTF-8 without a zero byte.
void validate_utf8(std::string_view text);

// Validates one Bind parameter (nullopt is NULL) and appends it to `parameters`, the self-contained block
// that Executor::execute_plan takes. `type` is the corresponding element of Plan::parameter_types.
void append_parameter(TypeId type, WireFormat format, std::optional<ByteSpan> input, TimeZone time_zone,
                      Bytes& parameters);

// Converts the text form, which is valid UTF-8. The result borrows from `text` or `arena`.
// Without `resolver`, a zone that `text` names has the rules of this machine.
[[nodiscard]] Value parse_text_value(TypeId type, std::string_view text, TimeZone time_zone, Arena& arena,
                                     TimeZoneResolver* resolver = nullptr);

// Appends the wire form of the non-null `value`, without a length prefix.
void append_wire_value(TypeId type, WireFormat format, Value value, TimeZone time_zone, Bytes& output);

[[nodiscard]] std::string format_value(TypeId type, Value value, TimeZone time_zone);

// Appends a self-delimiting encoding of `value`, which may be NULL. It is never compressed.
void append_encoded_value(TypeId type, Value value, Bytes& output);
// Removes one encoded value from the front of `input`. The result borrows from `input`.
[[nodiscard]] Value take_encoded_value(TypeId type, ByteSpan& input);
// Removes `size` bytes from the front of `input`; throws XX001 if it is shorter.
[[nodiscard]] ByteSpan take_bytes(ByteSpan& input, size_t size);

}  // namespace redoguard::sql
