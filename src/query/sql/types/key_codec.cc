#include "query/sql/types/key_codec.h"

#include "query/sql/types/array.h"
#include "query/sql/types/byte_order.h"
#include "query/sql/types/enum_type.h"
#include "query/sql/types/floating_point.h"
#include "query/sql/types/interval.h"
#include "query/sql/types/json.h"
#include "query/sql/types/numeric.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

constexpr uint64_t kSignBit = uint64_t{1} << 63;

ByteSpan get_significant_bytes(TypeId type, Value value) {
  return type == TypeId::kChar ? trim_trailing_spaces(value.get_bytes()) : value.get_bytes();
}

// Removes the bytes before the next zero byte, and that byte.
ByteSpan take_terminated_bytes(ByteSpan& key) {
  const ByteSpan bytes = take_bytes(key, key.find('\0'));
  key.remove_prefix(1);
  return bytes;
}

[[gnu::noinline]] void append_interval_key(Value value, Bytes& key) {
  const __int128_t length = get_interval_length(decode_interval(value.get_bytes()));
  append_big_endian(static_cast<uint64_t>(length >> 64) ^ kSignBit, key);
  append_big_endian(static_cast<uint64_t>(length), key);
}

[[gnu::noinline]] Value take_interval_key(ByteSpan& key, Arena& arena) {
  const char* data = take_bytes(key, 16).data();
  const __uint128_t high_bits = load_big_endian<uint64_t>(data) ^ kSignBit;
  const auto length = static_cast<__int128_t>(high_bits << 64 | load_big_endian<uint64_t>(data + 8));
  return arena.copy_bytes(encode_interval(make_interval_of_length(length)));
}

[[gnu::noinline]] void append_array_key(TypeId element_type, Value array, Bytes& key) {
  for (const Value element : list_elements(element_type, array)) {
    add_current_cost(WorkMeter::kRowCost);
    append_sort_key(element_type, element, {}, key += '\1');
  }
  key.push_back('\0');
}

// For the types that are rare in keys.
[[gnu::noinline]] void append_other_key(TypeId type, Value value, Bytes& key) {
  if (is_array_type(type)) return append_array_key(get_element_type(type), value, key);
  if (type == TypeId::kInterval) return append_interval_key(value, key);
  if (is_float_type(type)) return append_big_endian(encode_float_key(get_float(value)), key);
  if (type == TypeId::kJsonb) return append_jsonb_key(value.get_bytes(), key);
  if (type == TypeId::kJson)
    throw_error(sqlstate::kUndefinedFunction, "could not identify an equality operator for type json");
  key.append(value.get_bytes()).push_back('\0');
}

[[gnu::noinline]] Value take_other_key(TypeId type, ByteSpan& key, Arena& arena) {
  if (type == TypeId::kInterval) return take_interval_key(key, arena);
  if (type == TypeId::kJsonb) return arena.copy_bytes(take_jsonb_key(key));
  if (is_float_type(type))
    return make_float(type, decode_float_key(load_big_endian<uint64_t>(take_bytes(key, 8).data())), arena);
  if (type == TypeId::kEnum) {
    const ByteSpan position = take_bytes(key, kEnumPositionSize);
    return arena.copy_bytes(position, take_terminated_bytes(key));
  }
  std::vector<Value> elements;
  while (take_bytes(key, 1)[0] != 0) {
    const bool is_null = take_bytes(key, 1)[0] == get_null_marker(true, {});
    elements.push_back(is_null ? Value() : take_key_value(get_element_type(type), key, arena));
  }
  return make_array(get_element_type(type), elements, arena);
}

bool has_other_key(TypeId type) {
  return is_float_type(type) || is_array_type(type) || (type >= TypeId::kInterval && type <= TypeId::kEnum);
}

[[gnu::noinline]] int compare_keys(TypeId type, Value left, Value right) {
  Bytes left_key;
  Bytes right_key;
  append_key_value(type, left, left_key);
  append_key_value(type, right, right_key);
  return left_key.compare(right_key);
}

}  // namespace

int compare_values(TypeId type, Value left, Value right) {
  if (is_stored_as_integer(type)) return compare_integers(left, right);
  if (type == TypeId::kNumeric) return compare_numerics(left.get_bytes(), right.get_bytes());
  if (has_other_key(type) && type != TypeId::kEnum) return compare_keys(type, left, right);
  return get_significant_bytes(type, left).compare(get_significant_bytes(type, right));
}

void append_key_value(TypeId type, Value value, Bytes& key) {
  if (is_stored_as_integer(type)) {
    // All widths take 8 bytes, so a bigint can be looked up in a smallint column.
    return append_big_endian(static_cast<uint64_t>(value.get_integer()) ^ kSignBit, key);
  }
  add_current_cost(value.get_size());
  if (type == TypeId::kNumeric) {
    append_numeric_key(value.get_bytes(), key);
  } else if (type == TypeId::kUuid) {
    key.append(value.get_bytes());
  } else if (type == TypeId::kBytea) {
    for (const char byte : value.get_bytes()) {
      key.push_back(byte);
      if (byte == 0) key.push_back(1);
    }
    key.append(2, '\0');
  } else if (has_other_key(type)) {
    append_other_key(type, value, key);
  } else {
    key.append(get_significant_bytes(type, value)).push_back('\0');
  }
}

bool is_determined_by_key(Type type) {
  if (is_stored_as_integer(type.id) || type.id == TypeId::kEnum) return true;
  return !has_other_key(type.id) && type.id != TypeId::kNumeric && type != Type{TypeId::kChar};
}

Value take_key_value(TypeId type, ByteSpan& key, Arena& arena) {
  if (is_stored_as_integer(type)) {
    return Value::make_integer(
        static_cast<int64_t>(load_big_endian<uint64_t>(take_bytes(key, 8).data()) ^ kSignBit));
  }
  if (type == TypeId::kNumeric) return arena.copy_bytes(take_numeric_key(key));
  if (type == TypeId::kUuid) return Value::make_bytes(take_bytes(key, 16));
  if (has_other_key(type)) return take_other_key(type, key, arena);
  if (type != TypeId::kBytea) return Value::make_bytes(take_terminated_bytes(key));
  Bytes bytes(take_terminated_bytes(key));
  while (take_bytes(key, 1)[0] != 0) bytes.append(1, '\0').append(take_terminated_bytes(key));
  return arena.copy_bytes(bytes);
}

void append_sort_key(TypeId type, Value value, SortOrder order, Bytes& key) {
  key.push_back(get_null_marker(value.is_null(), order));
  if (value.is_null()) return;
  const size_t offset = key.size();
  append_key_value(type, value, key);
  if (order.is_descending) invert_bytes(key, offset);
}

std::optional<Bytes> get_prefix_end(Bytes prefix) {
  while (prefix.ends_with('\xFF')) prefix.pop_back();
  if (prefix.empty()) return std::nullopt;
  prefix.back() = static_cast<char>(prefix.back() + 1);
  return prefix;
}

}  // namespace redoguard::sql
