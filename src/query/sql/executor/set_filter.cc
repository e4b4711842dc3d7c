#include "query/sql/executor/set_filter.h"

#include "query/sql/types/byte_order.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {

SetFilter::SetFilter(WorkMeter& meter, std::string_view operation, Kind kind)
    : meter_(meter), operation_(operation), kind_(kind), table_(std::in_place, operation) {}

void SetFilter::add_right_count(uint64_t& count, uint64_t added_count) const {
  count = kind_.keeps_duplicates ? count + added_count : 1;
}

bool SetFilter::select_left_row(uint64_t& count) const {
  if (!needs_counts()) return std::exchange(count, 1) == 0;
  const bool has_match = count > 0;
  if (has_match) --count;
  return has_match == kind_.is_intersection;
}

void SetFilter::add_right_key(ByteSpan key) {
  if (sorter_) return defer_right_key(key, 1);
  const auto [index, is_new] = table_->keys.add_key(key);
  if (needs_counts()) add_right_count(is_new ? table_->counts.emplace_back() : table_->counts[index], 1);
  if (is_new) spill_large_table();
}

bool SetFilter::add_left_row(ByteSpan key, absl::FunctionRef<void(Bytes&)> append_row) {
  if (sorter_) {
    sorter_->add_row(key, [&](Bytes& row) {
      append_big_endian(kLeftRowFlag | deferred_count_++, row);
      append_row(row);
    });
    return false;
  }
  if (needs_counts()) {
    const std::optional<size_t> index = table_->keys.find_key(key);
    return index ? select_left_row(table_->counts[*index]) : !kind_.is_intersection;
  }
  if (!table_->keys.add_key(key).second) return false;
  spill_large_table();
  return true;
}

void SetFilter::defer_right_key(ByteSpan key, uint64_t count) {
  sorter_->add_row(key, [count](Bytes& row) { append_big_endian(count, row); });
}

// A left row that DISTINCT has selected acts like a right one.
void SetFilter::spill_large_table() {
  if (!table_->keys.memory.should_spill(KeyTable::kSpillFactor)) return;
  sorter_.emplace(meter_, operation_);
  const std::span<const ByteSpan> keys = table_->keys.get_keys();
  for (size_t index = 0; index < keys.size(); ++index)
    defer_right_key(keys[index], needs_counts() ? table_->counts[index] : 1);
  table_.reset();
}

bool SetFilter::visit_deferred_rows(absl::FunctionRef<bool(ByteSpan)> visit_row, bool needs_order) {
  table_.reset();
  if (deferred_count_ == 0) return true;
  sorter_->sort_rows();
  RowSorter selected_rows(meter_, operation_);
  Bytes current_key;
  uint64_t count = 0;
  while (std::optional<KeyedRow> sorted = sorter_->read_next_row()) {
    if (sorted->key != current_key) {
      current_key = sorted->key;
      count = 0;
    }
    const ByteSpan header = take_bytes(sorted->row, sizeof(uint64_t));
    if (const auto number = load_big_endian<uint64_t>(header.data()); number < kLeftRowFlag) {
      add_right_count(count, number);
    } else if (select_left_row(count)) {
      if (needs_order) {
        selected_rows.add_row(header, sorted->row);
      } else if (!visit_row(sorted->row)) {
        return false;
      }
    }
  }
  sorter_.reset();
  selected_rows.sort_rows();
  while (const std::optional<KeyedRow> selected = selected_rows.read_next_row()) {
    if (!visit_row(selected->row)) return false;
  }
  return true;
}

}  // namespace redoguard::sql
