#pragma once

// The encoding of values in parameter blocks, COPY batches and rows: that of append_encoded_value, or for a
// large value a Zstandard frame. A session compresses a value once, when it receives it. The frame is then
// copied into the row, and is decompressed only by a statement that reads the value. Thread-safe.

#include "query/sql/arena.h"

namespace redoguard::sql {

// A shorter value rarely repays the frame header and the entropy tables.
inline constexpr size_t kMinCompressedValueSize = 512;

// The bytes behind a compressed Value. It lives in an Arena and borrows `frame`.
struct CompressedBytes {
  ByteSpan frame;
  Arena* arena = nullptr;
  const char* decompressed_data = nullptr;  // In `arena`, from the first Value::get_bytes on.
};

// Appends `value`, compressed if it is a string or bytea and that saves at least a sixteenth of its size.
void compress_and_append_value(TypeId type, Value value, Bytes& output);
// Appends `value` without compressing or decompressing it.
void append_stored_value(TypeId type, Value value, Bytes& output);
// Removes one value from the front of `input`. The result borrows from `input` and `arena`. A malformed frame
// throws XX001, here or in Value::get_bytes.
[[nodiscard]] Value take_stored_value(TypeId type, ByteSpan& input, Arena& arena);

}  // namespace redoguard::sql
