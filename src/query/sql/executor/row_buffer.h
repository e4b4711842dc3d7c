#pragma once

// The containers in which operators keep rows. A buffered row is a byte string that needs no types to be
// decoded. Every container has its own WorkMemory, and meters its work.

#include "query/sql/executor/execution.h"
#include "query/sql/executor/work_memory.h"

namespace redoguard::sql {

// Replaces a reference by its stored bytes, which then belong to no table. They stay compressed.
[[nodiscard]] Value detach_value(Value value, Arena& arena);

// The result is not lazy, so it needs no loader.
[[nodiscard]] inline Value load_value_bytes(Value value) {
  return value.get_size() == 0 ? value : Value::make_bytes(value.get_bytes());
}

// A statement that writes detaches the value, because it may free the referenced bytes. Any other keeps the
// reference, and loads nothing.
void append_row_value(Execution& execution, Value value, Bytes& row);
// The result borrows from `row` and `arena`.
[[nodiscard]] Value take_row_value(ByteSpan& row, Arena& arena);

void append_registers(Execution& execution, std::span<const size_t> registers, Bytes& row);
void append_registers(Execution& execution, RegisterRange registers, Bytes& row);
// These remove the values from the front of `row`.
void load_registers(Execution& execution, std::span<const size_t> registers, ByteSpan& row);
void load_registers(Execution& execution, RegisterRange registers, ByteSpan& row);

// Returns false if a value is NULL.
bool append_sort_keys(Execution& execution, std::span<const SortKey> keys, Bytes& key);

// Rows in the order of their addition.
class RowBuffer {
 public:
  explicit RowBuffer(std::string_view operation) : memory_(operation) {}

  void add_row(ByteSpan row);
  [[nodiscard]] std::span<const ByteSpan> get_rows() const { return rows_; }
  [[nodiscard]] bool should_spill() const { return memory_.should_spill(); }

 private:
  WorkMemory memory_;
  std::pmr::vector<ByteSpan> rows_{&memory_};
};

// Numbers distinct keys in the order of their addition, so no result depends on a hash value.
class KeyTable {
 public:
  // For WorkMemory::should_spill. Spilling slows a lookup much more than a sort.
  static constexpr size_t kSpillFactor = 2;

  explicit KeyTable(std::string_view operation) : memory(operation) {}

  // The index of `key`, and whether it is new.
  std::pair<size_t, bool> add_key(ByteSpan key);
  [[nodiscard]] std::optional<size_t> find_key(ByteSpan key) const;
  [[nodiscard]] std::span<const ByteSpan> get_keys() const { return keys_; }

  WorkMemory memory;  // Also for what the owner keeps per key.

 private:
  struct Slot {
    uint32_t hash = 0;
    uint32_t key_number = 0;  // The index plus 1, or 0 for an empty slot.
  };

  // The slot of `key`, or the empty one that it would get.
  [[nodiscard]] size_t find_slot(ByteSpan key, uint32_t hash) const;
  void grow_slots();

  std::pmr::vector<ByteSpan> keys_{&memory};
  std::pmr::vector<Slot> slots_{&memory};
};

}  // namespace redoguard::sql
