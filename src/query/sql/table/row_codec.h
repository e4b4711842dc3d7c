#pragma once

// Rows as tree keys and values; README.md has the format. `row` has one value per column of the table.
// The encoding functions throw XX000 for a value that does not have the representation of its column's type.

#include "query/sql/table/table.h"
#include "query/sql/types/column_codec.h"

namespace redoguard::sql {

// Throws 54000 if `key` is too long for a tree.
void check_key_size(ByteSpan key, std::string_view index_name);

// These replace the content of `key` or `value`.
void encode_row_key(const Table& table, const Value* row, Bytes& key);
void encode_hidden_key(const ExecutionContext& context, Bytes& key);
// LargeValueStore::replace_values must see the result before it is stored. See append_stored_value for
// `request_values`.
void encode_row_value(const Table& table, const Value* row, Bytes& value, Bytes* request_values = nullptr);
// Changes integer columns, given in ascending order, within an encoded value. Returns false if one of them is
// or becomes NULL or is not stored yet, which changes the layout.
[[nodiscard]] bool overwrite_integer_columns(const Table& table, std::span<const size_t> column_indexes,
                                             const Value* row, Bytes& value);

// The decoded values borrow from the input or `arena`. The value is decoded second: it has the exact form of
// some key columns. Malformed input throws XX001.
void decode_row_key(const Table& table, ByteSpan key, Arena& arena, Value* row);
void decode_row_value(const Table& table, ByteSpan value, Arena& arena, ValueLoader& loader, Value* row,
                      size_t max_column_count = SIZE_MAX);

// Appends the values of a row that are or belong outside it.
void list_large_values(const Table& table, ByteSpan value, std::vector<LargeValue>& large_values);
// Appends the row's references into the streams.
void list_value_references(const Table& table, ByteSpan value, std::vector<ValueReference>& references);

}  // namespace redoguard::sql
