#include "query/sql/row_codec.h"

#include "query/sql/byte_order.h"
#include "query/sql/compression.h"
#include "query/sql/key_codec.h"
#include "query/sql/text.h"
#include "query/sql/value_codec.h"

namespace redoguard::sql {
namespace {

bool is_padded(Type type) { return type.id == TypeId::kChar && type.modifier >= 0; }
size_t get_bitmap_size(const Table& table) { return (table.columns.size() + 7) / 8; }

// Integers have a fixed width, so that an update keeps the size of the row.
size_t get_integer_size(TypeId type) {
  if (type == TypeId::kBoolean) return 1;
  if (type == TypeId::kSmallint) return 2;
  return type == TypeId::kInteger || type == TypeId::kDate ? 4 : 8;
}

int64_t load_integer(ByteSpan bytes) {
  if (bytes.size() == 8) return load_unaligned<int64_t>(bytes.data());
  if (bytes.size() == 4) return load_unaligned<int32_t>(bytes.data());
  return bytes.size() == 2 ? load_unaligned<int16_t>(bytes.data()) : static_cast<uint8_t>(bytes[0]);
}

Value restore_padding(Type type, Value value, Arena& arena) {
  return is_padded(type) ? pad_characters(value.get_bytes(), type.modifier, arena) : value;
}

}  // namespace

void encode_row_key(const Table& table, const Value* row, Bytes& key) {
  key.clear();
  for (const size_t index : table.key_columns)
    append_key_value(table.columns[index].type.id, row[index], key);
  if (key.size() > kMaxKeySize) {
    throw_error(sqlstate::kProgramLimitExceeded, "index row size {} exceeds maximum {} for index \"{}\"",
                key.size(), kMaxKeySize, table.key_name);
  }
}

void encode_hidden_key(const ExecutionContext& context, Bytes& key) {
  key.clear();
  append_big_endian(uint64_t{context.origin} << 56 | context.transaction_time.time_since_epoch().count(),
                    key);
  append_big_endian(context.row_sequence, key);
}

void encode_row_value(const Table& table, const Value* row, Bytes& value) {
  value.assign(get_bitmap_size(table), '\0');
  size_t decompressed_size = 0;
  for (size_t index = 0; index < table.columns.size(); ++index) {
    const Column& column = table.columns[index];
    if (!column.is_in_value) continue;
    if (row[index].is_null()) {
      value[index / 8] = static_cast<char>(value[index / 8] | 1 << index % 8);
    } else if (is_stored_as_integer(column.type.id)) {
      const int64_t integer = row[index].get_integer();
      value.append(get_object_bytes(integer).data(), get_integer_size(column.type.id));
    } else {
      const Value stored = is_padded(column.type)
                               ? Value::make_bytes(trim_trailing_spaces(row[index].get_bytes()))
                               : row[index];
      decompressed_size += stored.get_size();
      check_work_memory(decompressed_size, "a row");
      append_stored_value(column.type.id, stored, value);
    }
  }
}

void decode_row_key(const Table& table, ByteSpan key, Arena& arena, Value* row) {
  for (const size_t index : table.key_columns) {
    const Type type = table.columns[index].type;
    row[index] = restore_padding(type, take_key_value(type.id, key, arena), arena);
  }
}

void decode_row_value(const Table& table, ByteSpan value, Arena& arena, Value* row) {
  const ByteSpan null_bitmap = take_bytes(value, get_bitmap_size(table));
  for (size_t index = 0; index < table.columns.size(); ++index) {
    const Column& column = table.columns[index];
    if (!column.is_in_value) continue;
    if ((null_bitmap[index / 8] >> index % 8 & 1) != 0) {
      row[index] = {};
    } else if (is_stored_as_integer(column.type.id)) {
      row[index] = Value::make_integer(load_integer(take_bytes(value, get_integer_size(column.type.id))));
    } else {
      row[index] = restore_padding(column.type, take_stored_value(column.type.id, value, arena), arena);
    }
  }
}

}  // namespace redoguard::sql
