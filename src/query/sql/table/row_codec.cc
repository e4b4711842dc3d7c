#include "query/sql/table/row_codec.h"

#include "query/sql/types/byte_order.h"
#include "query/sql/types/key_codec.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

constexpr std::string_view kInternalError = "XX000";

bool is_padded(Type type) { return type.id == TypeId::kChar && type.modifier >= 0; }
size_t get_bitmap_column_count(const Table& table) { return table.columns.size() - table.added_column_count; }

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

// Whether `value`, which is not NULL, has the representation of `type`, which is stored as bytes. Loads none.
bool has_byte_representation(TypeId type, Value value) {
  if (value.is_integer()) return false;
  if (is_float_type(type)) return value.get_size() == sizeof(float) || value.get_size() == sizeof(double);
  return (type != TypeId::kUuid && type != TypeId::kInterval) ||
         std::cmp_equal(value.get_size(), get_type_length(type));
}

inline bool has_integer_representation(TypeId type, Value value) {
  const size_t unused_bit_count = 64 - 8 * get_integer_size(type);
  const int64_t integer = value.get_integer();
  return value.is_integer() &&
         (type == TypeId::kBoolean ? integer == 0 || integer == 1
                                   : integer << unused_bit_count >> unused_bit_count == integer);
}

[[noreturn]] void throw_wrong_representation(const Table& table, const Column& column, Value value) {
  throw_error(kInternalError,
              R"(the value for column "{}" of relation "{}" is not of type {}: is_integer={} size={})",
              column.name, table.get_local_name(), get_type_name(column.type.id), value.is_integer(),
              value.get_size());
}

// A wrong plan must fail its statement, because every site would store the malformed row.
[[gnu::always_inline]] inline void check_column_value(const Table& table, size_t index, Value value) {
  const Column& column = table.columns[index];
  if (value.is_null()) return;
  const bool is_valid = is_stored_as_integer(column.type.id)
                            ? has_integer_representation(column.type.id, value)
                            : has_byte_representation(column.type.id, value);
  if (!is_valid) [[unlikely]]
    throw_wrong_representation(table, column, value);
}

enum class ColumnState : uint8_t { kStored, kNull, kInitial };

// Tells for the columns of one row value, in order, whether they are stored.
class ColumnStates {
 public:
  // Removes the NULL bitmap from the front of `input`.
  ColumnStates(const Table& table, ByteSpan& input)
      : bitmap_column_count_(get_bitmap_column_count(table)),
        null_bitmap_(take_bytes(input, (bitmap_column_count_ + 7) / 8)) {}

  // For a column with is_in_value, at which `input` starts. Removes the NULL flag of an added column.
  ColumnState take_state(size_t index, ByteSpan& input) const {
    if (index < bitmap_column_count_) [[likely]]
      return (null_bitmap_[index / 8] >> index % 8 & 1) == 0 ? ColumnState::kStored : ColumnState::kNull;
    if (input.empty()) return ColumnState::kInitial;
    return take_bytes(input, 1)[0] == 0 ? ColumnState::kStored : ColumnState::kNull;
  }
  // The same for any column; true for kStored.
  bool seek_value(const Table& table, size_t index, ByteSpan& input) const {
    return table.columns[index].is_in_value && take_state(index, input) == ColumnState::kStored;
  }

 private:
  size_t bitmap_column_count_;
  ByteSpan null_bitmap_;
};

Value restore_padding(Type type, Value value, Arena& arena) {
  if (!is_padded(type)) return value;
  LazyBytes* lazy = value.find_lazy_bytes();
  if (lazy == nullptr) return pad_characters(value.get_bytes(), type.modifier, arena);
  const auto length = static_cast<uint32_t>(type.modifier - kModifierOffset);
  return Value::make_lazy(*lazy, value.get_size() + length - std::min(length, lazy->value.character_count));
}

void append_without_padding(Value value, Bytes& output, Bytes* request_values) {
  const LazyBytes* lazy = value.find_lazy_bytes();
  if (lazy != nullptr && lazy->value.is_reference()) return append_large_value(lazy->value, output);
  add_current_cost(value.get_size());
  append_stored_value(TypeId::kChar, Value::make_bytes(trim_trailing_spaces(value.get_bytes())), output,
                      request_values);
}

// Removes a stored column from the front of `input`, and returns it if it is a LargeValue.
std::optional<LargeValue> skip_column(TypeId type, ByteSpan& input) {
  if (is_stored_as_integer(type)) {
    std::ignore = take_bytes(input, get_integer_size(type));
  } else if (starts_with_large_value(input)) {
    return take_large_value(input);
  } else {
    std::ignore = take_byte_string(input);
  }
  return std::nullopt;
}

}  // namespace

void check_key_size(ByteSpan key, std::string_view index_name) {
  if (key.size() <= kMaxKeySize) return;
  throw_error(sqlstate::kProgramLimitExceeded, "index row size {} exceeds maximum {} for index \"{}\"",
              key.size(), kMaxKeySize, index_name);
}

void encode_row_key(const Table& table, const Value* row, Bytes& key) {
  key.clear();
  for (const size_t index : table.key_columns) {
    check_column_value(table, index, row[index]);
    append_key_value(table.columns[index].type.id, row[index], key);
  }
  check_key_size(key, table.key_name);
}

void encode_hidden_key(const ExecutionContext& context, Bytes& key) {
  key.clear();
  append_big_endian(uint64_t{context.origin} << 56 | context.transaction_time.time_since_epoch().count(),
                    key);
  append_big_endian(context.row_sequence, key);
}

void encode_row_value(const Table& table, const Value* row, Bytes& value, Bytes* request_values) {
  const size_t bitmap_column_count = get_bitmap_column_count(table);
  value.assign((bitmap_column_count + 7) / 8, '\0');
  size_t loaded_size = 0;
  for (size_t index = 0; index < table.columns.size(); ++index) {
    const Column& column = table.columns[index];
    if (!column.is_in_value) continue;
    check_column_value(table, index, row[index]);
    if (index >= bitmap_column_count) value.push_back(row[index].is_null() ? 1 : 0);
    if (row[index].is_null()) {
      if (index < bitmap_column_count)
        value[index / 8] = static_cast<char>(value[index / 8] | 1 << index % 8);
    } else if (is_stored_as_integer(column.type.id)) {
      const int64_t integer = row[index].get_integer();
      value.append(get_object_bytes(integer).data(), get_integer_size(column.type.id));
    } else if (is_padded(column.type)) {
      const size_t offset = value.size();
      append_without_padding(row[index], value, request_values);
      ByteSpan encoding = ByteSpan(value).substr(offset);
      loaded_size += starts_with_large_value(encoding) ? take_large_value(encoding).size : encoding.size();
    } else {
      loaded_size += row[index].get_size();
      append_stored_value(column.type.id, row[index], value, request_values);
    }
    check_work_memory(loaded_size, "a row");
  }
}

bool overwrite_integer_columns(const Table& table, std::span<const size_t> column_indexes, const Value* row,
                               Bytes& value) {
  ByteSpan input = value;
  const ColumnStates states(table, input);
  size_t next_index = 0;
  for (const size_t index : column_indexes) {
    for (; next_index < index; ++next_index) {
      if (states.seek_value(table, next_index, input)) skip_column(table.columns[next_index].type.id, input);
    }
    if (!states.seek_value(table, next_index++, input) || row[index].is_null()) return false;
    check_column_value(table, index, row[index]);
    const ByteSpan old_bytes = take_bytes(input, get_integer_size(table.columns[index].type.id));
    const int64_t integer = row[index].get_integer();
    std::memcpy(value.data() + (old_bytes.data() - value.data()), &integer, old_bytes.size());
  }
  return true;
}

void decode_row_key(const Table& table, ByteSpan key, Arena& arena, Value* row) {
  for (const size_t index : table.key_columns) {
    const Type type = table.columns[index].type;
    row[index] = restore_padding(type, take_key_value(type.id, key, arena), arena);
  }
}

void decode_row_value(const Table& table, ByteSpan value, Arena& arena, ValueLoader& loader, Value* row,
                      size_t max_column_count) {
  const ColumnStates states(table, value);
  const size_t column_count = std::min(table.columns.size(), max_column_count);
  // The callers count the size of `value`, to which NULL and initial values add almost nothing.
  if (WorkMeter* meter = column_count > value.size() ? WorkMeter::find_current() : nullptr)
    meter->add_deferred_cost((column_count - value.size()) * WorkMeter::kOperandCost);
  for (size_t index = 0; index < column_count; ++index) {
    const Column& column = table.columns[index];
    if (!column.is_in_value) continue;
    if (const ColumnState state = states.take_state(index, value); state != ColumnState::kStored) {
      row[index] = state == ColumnState::kNull ? Value() : column.get_initial_value();
    } else if (is_stored_as_integer(column.type.id)) {
      row[index] = Value::make_integer(load_integer(take_bytes(value, get_integer_size(column.type.id))));
    } else {
      row[index] =
          restore_padding(column.type, take_stored_value(column.type.id, value, arena, &loader), arena);
    }
  }
}

void list_large_values(const Table& table, ByteSpan value, std::vector<LargeValue>& large_values) {
  const ColumnStates states(table, value);
  for (size_t index = 0; index < table.columns.size(); ++index) {
    if (!states.seek_value(table, index, value)) continue;
    const std::optional<LargeValue> large = skip_column(table.columns[index].type.id, value);
    if (large && large->belongs_outside_row()) large_values.emplace_back(*large).column_index = index;
  }
}

void list_value_references(const Table& table, ByteSpan value, std::vector<ValueReference>& references) {
  std::vector<LargeValue> large_values;
  list_large_values(table, value, large_values);
  for (const LargeValue& large : large_values) {
    if (large.location == ValueLocation::kStream) references.push_back(large.get_reference());
  }
}

}  // namespace redoguard::sql
