#include "query/sql/executor/key_combinations.h"

#include <algorithm>

#include "query/sql/types/arena.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

int compare_values(ByteSpan left, ByteSpan right) {
  add_current_cost(2 * WorkMeter::kOperandCost + std::min(left.size(), right.size()) / 64);
  return left.compare(right);
}

}  // namespace

void KeyCombinations::add_value(size_t column_index, ByteSpan encoding) {
  memory_size_ += encoding.size() + 2 * sizeof(ByteSpan);
  check_work_memory(memory_size_, "a key lookup");
  add_current_cost(encoding.size());
  auto* data = static_cast<char*>(resource_.allocate(encoding.size(), 1));
  std::ranges::copy(encoding, data);
  columns_[column_index].values.emplace_back(data, encoding.size());
}

bool KeyCombinations::take_next_key(Bytes& key) {
  is_exhausted_ = is_exhausted_ || !(std::exchange(is_started_, true) ? advance_indexes() : sort_values());
  if (is_exhausted_) return false;
  key.clear();
  for (const Column& column : columns_) key += column.values[column.value_index];
  add_current_cost(WorkMeter::kOperandCost + key.size());
  return true;
}

bool KeyCombinations::sort_values() {
  for (Column& column : columns_) {
    if (column.values.empty()) return false;
    std::ranges::sort(column.values, [this](ByteSpan left, ByteSpan right) {
      return (is_reverse_ ? compare_values(right, left) : compare_values(left, right)) < 0;
    });
    const auto is_equal = [](ByteSpan left, ByteSpan right) { return compare_values(left, right) == 0; };
    column.values.erase(std::ranges::unique(column.values, is_equal).begin(), column.values.end());
  }
  return true;
}

bool KeyCombinations::advance_indexes() {
  for (size_t index = columns_.size(); index-- > 0;) {
    Column& column = columns_[index];
    if (++column.value_index < column.values.size()) return true;
    column.value_index = 0;
  }
  return false;
}

}  // namespace redoguard::sql
