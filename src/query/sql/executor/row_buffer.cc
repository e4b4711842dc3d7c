#include "query/sql/executor/row_buffer.h"

#include <algorithm>

#include "query/sql/types/byte_order.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

enum class ValueTag : char { kNull, kShortInteger, kInteger, kBytes, kLazy };

template <typename T>
void append_tagged(ValueTag tag, T field, Bytes& row) {
  row.push_back(static_cast<char>(tag));
  row.append(get_object_bytes(field));
}

template <typename T>
T take_field(ByteSpan& row) {
  return load_unaligned<T>(take_bytes(row, sizeof(T)).data());
}

uint32_t hash_key(ByteSpan key) {
  add_current_cost(WorkMeter::kRowCost + key.size());
  return static_cast<uint32_t>(std::hash<ByteSpan>()(key));
}

}  // namespace

Value detach_value(Value value, Arena& arena) {
  const LazyBytes* lazy = value.find_lazy_bytes();
  if (lazy == nullptr || !lazy->value.is_reference()) return value;
  if (lazy->is_preloaded) return Value::make_bytes(value.get_bytes());
  const std::optional<ByteSpan> stored_bytes = lazy->loader->load_stored_bytes(lazy->value);
  if (!stored_bytes) return Value::make_bytes("");
  char* data = arena.allocate_uncounted_bytes(stored_bytes->size());
  const LargeValue large{ValueLocation::kInline,
                         lazy->value.size,
                         lazy->value.character_count,
                         lazy->value.stored_size,
                         {data, stored_bytes->copy(data, stored_bytes->size())}};
  return Value::make_lazy(*arena.create_object(LazyBytes{large, &arena, lazy->loader}), value.get_size());
}

void append_row_value(Execution& execution, Value value, Bytes& row) {
  if (value.is_null()) return row.push_back(static_cast<char>(ValueTag::kNull));
  if (value.is_integer()) {
    const int64_t integer = value.get_integer();
    if (integer != static_cast<int32_t>(integer)) return append_tagged(ValueTag::kInteger, integer, row);
    return append_tagged(ValueTag::kShortInteger, static_cast<int32_t>(integer), row);
  }
  if (execution.is_writing()) value = detach_value(value, *execution.row_arena);
  if (const LazyBytes* lazy = value.find_lazy_bytes()) {
    append_tagged(ValueTag::kLazy, static_cast<void*>(lazy->loader), row);
    append_varint(value.get_size(), row);
    append_large_value(lazy->value, row);
    execution.add_cost(lazy->value.payload.size());
  } else {
    row.push_back(static_cast<char>(ValueTag::kBytes));
    append_byte_string(value.get_bytes(), row);
    execution.add_cost(value.get_size());
  }
  check_work_memory(row.size(), "a buffered row");
}

Value take_row_value(ByteSpan& row, Arena& arena) {
  switch (take_field<ValueTag>(row)) {
    case ValueTag::kNull:
      return {};
    case ValueTag::kShortInteger:
      return Value::make_integer(take_field<int32_t>(row));
    case ValueTag::kInteger:
      return Value::make_integer(take_field<int64_t>(row));
    case ValueTag::kBytes:
      return Value::make_bytes(take_byte_string(row));
    default: {
      auto* loader = static_cast<ValueLoader*>(take_field<void*>(row));
      const size_t size = take_varint(row);
      return Value::make_lazy(*arena.create_object(LazyBytes{take_large_value(row), &arena, loader}), size);
    }
  }
}

void append_registers(Execution& execution, std::span<const size_t> registers, Bytes& row) {
  execution.add_cost(registers.size() * WorkMeter::kOperandCost);
  for (const size_t index : registers) append_row_value(execution, execution.buffers.row[index], row);
}

void append_registers(Execution& execution, RegisterRange registers, Bytes& row) {
  execution.add_cost(registers.size() * WorkMeter::kOperandCost);
  for (const Value value : execution.get_registers(registers)) append_row_value(execution, value, row);
}

void load_registers(Execution& execution, std::span<const size_t> registers, ByteSpan& row) {
  execution.add_cost(registers.size() * WorkMeter::kOperandCost);
  for (const size_t index : registers)
    execution.buffers.row[index] = take_row_value(row, *execution.row_arena);
}

void load_registers(Execution& execution, RegisterRange registers, ByteSpan& row) {
  execution.add_cost(registers.size() * WorkMeter::kOperandCost);
  for (Value& value : execution.get_registers(registers)) value = take_row_value(row, *execution.row_arena);
}

bool append_sort_keys(Execution& execution, std::span<const SortKey> keys, Bytes& key) {
  bool has_null = false;
  execution.add_cost(keys.size() * WorkMeter::kOperandCost);
  for (const auto& [expression, order] : keys) {
    const Value value = execution.evaluate_expression(expression);
    has_null |= value.is_null();
    append_sort_key(get_base_type(expression.type.id), value, order, key);
    check_work_memory(key.size(), "a sort key");
  }
  return !has_null;
}

void RowBuffer::add_row(ByteSpan row) {
  rows_.push_back(memory_.copy_bytes(row));
  memory_.enforce_limits();
}

size_t KeyTable::find_slot(ByteSpan key, uint32_t hash) const {
  for (size_t index = hash;; ++index) {
    index &= slots_.size() - 1;
    const Slot slot = slots_[index];
    if (slot.key_number == 0 || (slot.hash == hash && keys_[slot.key_number - 1] == key)) return index;
  }
}

void KeyTable::grow_slots() {
  constexpr size_t kMinSlotCount = 16;
  std::pmr::vector<Slot> slots(std::max(kMinSlotCount, 2 * slots_.size()), &memory);
  memory.enforce_limits();
  for (const Slot slot : slots_) {
    add_current_cost(WorkMeter::kOperandCost);
    if (slot.key_number == 0) continue;
    size_t index = slot.hash & (slots.size() - 1);
    while (slots[index].key_number != 0) index = (index + 1) & (slots.size() - 1);
    slots[index] = slot;
  }
  slots_ = std::move(slots);
}

std::pair<size_t, bool> KeyTable::add_key(ByteSpan key) {
  if (2 * keys_.size() >= slots_.size()) grow_slots();
  const uint32_t hash = hash_key(key);
  Slot& slot = slots_[find_slot(key, hash)];
  if (slot.key_number != 0) return {slot.key_number - 1, false};
  keys_.push_back(memory.copy_bytes(key));
  slot = {hash, static_cast<uint32_t>(keys_.size())};
  memory.enforce_limits();
  return {keys_.size() - 1, true};
}

std::optional<size_t> KeyTable::find_key(ByteSpan key) const {
  const uint32_t key_number = slots_.empty() ? 0 : slots_[find_slot(key, hash_key(key))].key_number;
  return key_number == 0 ? std::nullopt : std::optional<size_t>(key_number - 1);
}

}  // namespace redoguard::sql
