#include <algorithm>

#include "query/sql/byte_order.h"
#include "query/sql/execution.h"
#include "query/sql/value_codec.h"

namespace redoguard::sql {
namespace {

// Applies OFFSET and LIMIT, and passes the remaining rows to the sink.
class RowWindow {
 public:
  RowWindow(const Execution& execution, const SelectPlan& select) : sink_(execution.sink) {
    const Value offset = execution.evaluate_expression(select.offset);
    const Value limit = execution.evaluate_expression(select.limit);
    if (!offset.is_null()) {
      if (offset.get_integer() < 0)
        throw_error(sqlstate::kInvalidRowCountInOffset, "OFFSET must not be negative");
      begin_ = offset.get_integer();
    }
    if (!limit.is_null()) {
      if (limit.get_integer() < 0)
        throw_error(sqlstate::kInvalidRowCountInLimit, "LIMIT must not be negative");
      end_ = begin_ + limit.get_integer();
    }
  }

  // Returns whether more rows are needed.
  bool add_row(std::span<const Value> values) {
    if (position_++ >= begin_) sink_.write_row(values);
    return position_ < end_;
  }

  [[nodiscard]] bool is_empty() const { return begin_ == end_; }
  [[nodiscard]] uint64_t get_end() const { return end_; }
  [[nodiscard]] uint64_t get_row_count() const { return position_ - std::min(position_, begin_); }

 private:
  RowSink& sink_;
  uint64_t begin_ = 0;
  uint64_t end_ = UINT64_MAX;
  uint64_t position_ = 0;
};

// Keeps the first `retained_count` rows of the sort order.
class RowSorter {
 public:
  RowSorter(Execution& execution, const SelectPlan& select, uint64_t retained_count)
      : execution_(execution), select_(select), retained_count_(retained_count) {}

  void add_row(std::span<const Value> values) {
    record_.clear();
    for (const SortKey& key : select_.sort_keys) {
      append_sort_key(select_.targets[key.target_index].type.id, values[key.target_index], key.order,
                      record_);
      check_work_memory(record_.size(), "ORDER BY");
    }
    append_big_endian(added_count_++, record_);  // Makes the sort stable.
    if (is_full() && record_ > records_.front()) return;
    const auto key_size = static_cast<uint32_t>(record_.size());
    for (size_t index = 0; index < execution_.plan.columns.size(); ++index) {
      append_encoded_value(execution_.plan.columns[index].type.id, values[index], record_);
      check_work_memory(record_.size(), "ORDER BY");
    }
    store_record(record_.append(get_object_bytes(key_size)));
  }

  void emit_rows(RowWindow& window) {
    std::ranges::sort(records_);
    std::vector<Value> values(execution_.plan.columns.size());
    for (const Bytes& record : records_) {
      execution_.start_row();
      ByteSpan encoded_values =
          ByteSpan(record).substr(load_unaligned<uint32_t>(&record[record.size() - sizeof(uint32_t)]));
      for (size_t index = 0; index < values.size(); ++index)
        values[index] = take_encoded_value(execution_.plan.columns[index].type.id, encoded_values);
      if (!window.add_row(values)) return;
    }
  }

 private:
  [[nodiscard]] bool is_full() const { return records_.size() == retained_count_; }

  void store_record(const Bytes& record) {
    const bool was_full = is_full();
    if (was_full) {
      std::ranges::pop_heap(records_);
      memory_size_ -= sizeof(Bytes) + records_.back().size();
      records_.pop_back();
    }
    memory_size_ += sizeof(Bytes) + record.size();
    check_work_memory(memory_size_, "ORDER BY");
    records_.push_back(record);
    if (was_full) {
      std::ranges::push_heap(records_);
    } else if (is_full()) {
      std::ranges::make_heap(records_);
    }
  }

  Execution& execution_;
  const SelectPlan& select_;
  uint64_t retained_count_;
  // Each is the sort key, the values and the size of the sort key. They form a max-heap once is_full.
  std::vector<Bytes> records_;
  Bytes record_;
  uint64_t added_count_ = 0;
  size_t memory_size_ = 0;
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

uint64_t execute_select(Execution& execution, const SelectPlan& select) {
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
