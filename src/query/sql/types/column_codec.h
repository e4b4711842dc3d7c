#pragma once

// The encoding of values in parameter blocks, COPY batches and rows: that of append_encoded_value, or that of
// a LargeValue. A session compresses a value once, when it receives it. Code that only passes the value on
// copies its encoding, and neither reads nor decompresses it. Malformed input throws XX001. Thread-safe.

#include "common/redo/value_reference.h"
#include "query/sql/types/arena.h"

namespace redoguard::sql {

// A row holds only a reference to a string or bytea of this size, after compression.
inline constexpr size_t kMinLargeValueSize = 256;

// The numeric values are part of the row format.
enum class ValueLocation : uint8_t {
  kInline = 0x81,    // The payload is the stored bytes.
  kRequest = 0x82,   // The payload is a reference whose offset is relative to CommitRequest::values.
  kStream = 0x83,    // The payload is a reference.
  kOverflow = 0x84,  // The payload is the CRC32C of the stored bytes, and a stored value of the row's tree.
};

// A string or bytea of at least kMinLargeValueSize bytes. It borrows from its encoding.
struct LargeValue {
  [[nodiscard]] bool is_compressed() const { return stored_size != size; }
  [[nodiscard]] bool is_reference() const { return location != ValueLocation::kInline; }
  [[nodiscard]] bool belongs_outside_row() const {
    return is_reference() || stored_size >= kMinLargeValueSize;
  }
  // For kRequest and kStream.
  [[nodiscard]] ValueReference get_reference() const;
  // For kOverflow.
  [[nodiscard]] uint32_t get_overflow_checksum() const { return load_unaligned<uint32_t>(payload.data()); }
  [[nodiscard]] ByteSpan get_overflow_value() const { return payload.substr(sizeof(uint32_t)); }

  ValueLocation location = ValueLocation::kInline;
  uint32_t size = 0;
  uint32_t character_count = 0;  // Only an upper bound for a value that row format 1 had compressed.
  uint32_t stored_size = 0;
  ByteSpan payload;
  ByteSpan encoding;        // Empty unless the value was decoded.
  size_t column_index = 0;  // Set only by list_large_values.
};

class ValueLoader {
 public:
  virtual ~ValueLoader() = default;
  // The stored bytes of `value`, valid until the next call. Empty if they are missing.
  virtual std::optional<ByteSpan> load_stored_bytes(const LargeValue& value) = 0;
};

// The state behind a lazy Value and all its copies. It lives in `arena`.
struct LazyBytes {
  LargeValue value;
  Arena* arena = nullptr;
  ValueLoader* loader = nullptr;  // May be nullptr for an inline value.
  const char* data = nullptr;     // From the first successful Value::get_bytes on.
  bool is_preloaded = false;      // `data` was set at its creation, and is valid for the whole statement.
};

[[nodiscard]] constexpr bool can_be_large(TypeId type) {
  return is_string_type(type) || type == TypeId::kUnknown || type == TypeId::kBytea || is_json_type(type) ||
         is_array_type(type);
}

// Appends `value`, compressed if it is large and that saves space.
void compress_and_append_value(TypeId type, Value value, Bytes& output,
                               std::optional<size_t> character_count = {});
// Appends `value` without compressing or decompressing it. Bytes that belong outside a row go to
// `request_values`, unless that is nullptr.
void append_stored_value(TypeId type, Value value, Bytes& output, Bytes* request_values = nullptr);
void append_large_value(const LargeValue& value, Bytes& output);
// Appends a value with the sizes of `value` that refers to `reference`.
void append_referenced_value(LargeValue value, ValueLocation location, const ValueReference& reference,
                             Bytes& output);

// The encoding of a LargeValue starts with an overlong varint, which append_encoded_value never writes.
[[nodiscard]] inline bool starts_with_large_value(ByteSpan input) {
  return input.size() >= 2 && static_cast<uint8_t>(input[0]) >= 0x80 && input[1] == 0;
}
// These remove one value from the front of `input`, and borrow from all their arguments.
[[nodiscard]] LargeValue take_large_value(ByteSpan& input);
[[nodiscard]] Value take_stored_value(TypeId type, ByteSpan& input, Arena& arena,
                                      ValueLoader* loader = nullptr);

}  // namespace redoguard::sql
