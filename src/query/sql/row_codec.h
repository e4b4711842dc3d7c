#pragma once

// Rows as tree keys and values; README.md has the format. `row` has one value per column of the table.

#include "query/sql/table.h"

namespace redoguard::sql {

// These replace the content of their last argument.
void encode_row_key(const Table& table, const Value* row, Bytes& key);
void encode_hidden_key(const ExecutionContext& context, Bytes& key);
void encode_row_value(const Table& table, const Value* row, Bytes& value);

// The decoded values borrow from the input or `arena`. The value is decoded second: it has the exact form of
// some key columns. Malformed input throws XX001.
void decode_row_key(const Table& table, ByteSpan key, Arena& arena, Value* row);
void decode_row_value(const Table& table, ByteSpan value, Arena& arena, Value* row);

}  // namespace redoguard::sql
