#include <algorithm>

#include "query/sql/byte_order.h"
#include "query/sql/execution.h"
#include "query/sql/work_memory.h"

namespace redoguard::sql {
namespace {

// Applies OFFSET and LIMIT, and passes the remaining rows to the sink.
class RowWindow {
 public:
  RowWindow(const Execution& execution, const SelectPlan& select) : sink_(*execution.sink) {
    std::tie(begin_, end_) = compute_row_range(execution.evaluate_expression(select.offset),
                                               execution.evaluate_expression(select.limit));
  }

  // Returns whether more rows are needed.
  bool add_row(std::span<const Value> values) {
    if (position_++ >= begin_) sink_.write_row(values);
    return position_ < end_;
  }

  [[nodiscard]] bool is_empty() const { return begin_ == end_; }
  [[nodiscard]] uint64_t get_begin() const { return begin_; }
  [[nodiscard]] uint64_t get_end() const { return end_; }
  [[nodiscard]] uint64_t get_row_count() const { return position_ - std::min(position_, begin_); }

 private:
  RowSink& sink_;
  uint64_t begin_ = 0;
  uint64_t end_ = UINT64_MAX;
  uint64_t position_ = 0;
};

// Keeps the first `retained_count` rows of the sort order. It keeps references, and loads none.
class RowSorter {
 public:
  RowSorter(Execution& execution, const SelectPlan& select, uint64_t retained_count)
      : execution_(execution),
        select_(select),
        retained_count_(retained_count),
        values_(execution.plan.columns.size()) {}

  void add_row(std::span<const Value> values) {
    record_.clear();
    for (const SortKey& key : select_.sort_keys) {
      append_sort_key(select_.targets[key.target_index].type.id, values[key.target_index], key.order,
                      record_);
      check_work_memory(record_.size(), "ORDER BY");
    }
    append_big_endian(added_count_++, record_);  // Makes the sort stable.
    if (is_full() && record_ > storage_->records.front()) return;
    const auto key_size = static_cast<uint32_t>(record_.size());
    for (size_t index = 0; index < values_.size(); ++index) {
      has_lazy_values_ |= values[index].find_lazy_bytes() != nullptr;
      append_stored_value(execution_.plan.columns[index].type.id, values[index], record_);
      check_work_memory(record_.size(), "ORDER BY");
    }
    store_record(record_.append(get_object_bytes(key_size)));
  }

  void emit_rows(RowWindow& window) {
    const std::span<ByteSpan> records = storage_->records;
    std::ranges::sort(records, [this](ByteSpan left, ByteSpan right) {
      execution_.add_cost(2 * WorkMeter::kOperandCost + std::min(left.size(), right.size()) / 64);
      return left < right;
    });
    // The next batch is requested when the last one starts to be used.
    size_t batch_begin = window.get_begin();
    size_t batch_end = batch_begin;
    for (size_t index = 0; index < records.size(); ++index) {
      if (has_lazy_values_ && index >= batch_begin) {
        batch_begin = batch_end;
        batch_end += prefetch_values(records.subspan(batch_end));
      }
      if (!window.add_row(decode_record(records[index]))) return;
    }
  }

 private:
  static constexpr size_t kMaxPrefetchedRowCount = 4096;
  static constexpr size_t kRecordOverhead = 2 * sizeof(ByteSpan);

  struct Storage {
    WorkMemory memory;
    // Each is the sort key, the values and the size of the sort key. They form a max-heap once is_full.
    std::pmr::vector<ByteSpan> records{&memory};
  };

  [[nodiscard]] bool is_full() const { return storage_->records.size() == retained_count_; }

  void store_record(ByteSpan record) {
    std::pmr::vector<ByteSpan>& records = storage_->records;
    const bool was_full = is_full();
    if (was_full) {
      std::ranges::pop_heap(records);
      retained_size_ -= kRecordOverhead + records.back().size();
      discarded_size_ += records.back().size();
      records.pop_back();
    }
    retained_size_ += kRecordOverhead + record.size();
    check_work_memory(retained_size_, "ORDER BY");
    execution_.add_cost(record.size());
    records.push_back(storage_->memory.copy_bytes(record));
    storage_->memory.charge_budget();
    if (was_full) {
      std::ranges::push_heap(records);
    } else if (is_full()) {
      std::ranges::make_heap(records);
    }
    if (discarded_size_ > retained_size_ + 64 * kKibibyte) compact_storage();
  }

  void compact_storage() {
    auto storage = std::make_unique<Storage>();
    storage->records.reserve(storage_->records.size());
    for (const ByteSpan record : storage_->records) {
      execution_.add_cost(record.size());
      storage->records.push_back(storage->memory.copy_bytes(record));
      storage->memory.charge_budget();
    }
    storage_ = std::move(storage);
    discarded_size_ = 0;
  }

  std::span<const Value> decode_record(ByteSpan record) {
    execution_.start_row();
    ExecutionBuffers& buffers = execution_.buffers;
    record.remove_prefix(load_unaligned<uint32_t>(&record[record.size() - sizeof(uint32_t)]));
    for (size_t index = 0; index < values_.size(); ++index) {
      values_[index] = take_stored_value(execution_.plan.columns[index].type.id, record, buffers.row_arena,
                                         &buffers.large_values);
    }
    return values_;
  }

  // Returns the number of records that it has covered.
  size_t prefetch_values(std::span<const ByteSpan> records) {
    LargeValueStore& large_values = execution_.buffers.large_values;
    size_t count = 0;
    for (; count < std::min(records.size(), kMaxPrefetchedRowCount) && !large_values.is_prefetch_full();
         ++count) {
      for (const Value value : decode_record(records[count])) large_values.add_prefetched_value(value);
    }
    large_values.prefetch_values();
    return count;
  }

  Execution& execution_;
  const SelectPlan& select_;
  uint64_t retained_count_;
  std::unique_ptr<Storage> storage_ = std::make_unique<Storage>();
  std::vector<Value> values_;
  Bytes record_;
  uint64_t added_count_ = 0;
  size_t retained_size_ = 0;
  size_t discarded_size_ = 0;
  bool has_lazy_values_ = false;
};

void produce_rows(Execution& execution, const SelectPlan& select,
                  absl::FunctionRef<bool(std::span<const Value>)> consume_row) {
  const auto project_row = [&] { return consume_row(execution.evaluate_targets(select.targets)); };
  if (select.grouping) {
    scan_groups(execution, select.source, *select.grouping, project_row);
  } else {
    scan_rows(execution, select.source, [&](ByteSpan /*key*/) { return project_row(); });
  }
}

}  // namespace

std::pair<uint64_t, uint64_t> compute_row_range(Value offset, Value limit) {
  if (!offset.is_null() && offset.get_integer() < 0)
    throw_error(sqlstate::kInvalidRowCountInOffset, "OFFSET must not be negative");
  if (!limit.is_null() && limit.get_integer() < 0)
    throw_error(sqlstate::kInvalidRowCountInLimit, "LIMIT must not be negative");
  const uint64_t begin = offset.is_null() ? 0 : offset.get_integer();
  return {begin, limit.is_null() ? UINT64_MAX : begin + limit.get_integer()};
}

uint64_t execute_select(Execution& execution, const SelectPlan& select) {
  if (select.system_plan != nullptr) return execute_system_query(execution, *select.system_plan);
  RowWindow window(execution, select);
  if (window.is_empty()) return 0;
  if (select.sort_keys.empty()) {
    produce_rows(execution, select, [&](std::span<const Value> values) {
      return window.add_row(values.first(execution.plan.columns.size()));
    });
  } else {
    RowSorter sorter(execution, select, window.get_end());
    produce_rows(execution, select, [&sorter](std::span<const Value> values) {
      sorter.add_row(values);
      return true;
    });
    sorter.emit_rows(window);
  }
  return window.get_row_count();
}

}  // namespace redoguard::sql
