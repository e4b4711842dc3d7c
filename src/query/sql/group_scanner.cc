#include <absl/container/btree_map.h>

#include "query/sql/execution.h"
#include "query/sql/numeric.h"
#include "query/sql/value_codec.h"

namespace redoguard::sql {
namespace {

class Accumulator {
 public:
  // `value` is not NULL.
  void add_value(const Expression& aggregate, Value value) {
    const auto function = static_cast<AggregateFunction>(aggregate.integer);
    const TypeId type = aggregate.operand_type;
    const bool is_first = count_++ == 0;
    if (function == AggregateFunction::kCount) return;
    if (function == AggregateFunction::kSum || function == AggregateFunction::kAverage) {
      if (type == TypeId::kNumeric) {
        bytes_ = is_first ? Bytes(value.get_bytes()) : add_numerics(bytes_, value.get_bytes());
      } else {
        integer_ += value.get_integer();
      }
      return;
    }
    const int direction = function == AggregateFunction::kMaximum ? 1 : -1;
    if (!is_first && compare_values(type, value, get_value(type)) * direction <= 0) return;
    if (is_stored_as_integer(type)) {
      integer_ = value.get_integer();
    } else {
      bytes_ = value.get_bytes();
    }
  }

  [[nodiscard]] Value compute_result(const Expression& aggregate, Arena& arena) const {
    const auto function = static_cast<AggregateFunction>(aggregate.integer);
    const TypeId type = aggregate.operand_type;
    if (function == AggregateFunction::kCount) return Value::make_integer(count_);
    if (count_ == 0) return {};
    if (function >= AggregateFunction::kMinimum) return get_value(type);
    if (function == AggregateFunction::kSum && type < TypeId::kBigint) {
      if (integer_ != static_cast<int64_t>(integer_)) throw_out_of_range(TypeId::kBigint);
      return get_value(type);
    }
    const Bytes sum = type == TypeId::kNumeric ? bytes_ : make_numeric(integer_);
    return arena.copy_bytes(function == AggregateFunction::kSum ? sum
                                                                : divide_numerics(sum, make_numeric(count_)));
  }

  [[nodiscard]] size_t get_heap_size() const { return bytes_.size(); }

 private:
  [[nodiscard]] Value get_value(TypeId type) const {
    return is_stored_as_integer(type) ? Value::make_integer(static_cast<int64_t>(integer_))
                                      : Value::make_bytes(bytes_);
  }

  __int128_t integer_ = 0;
  int64_t count_ = 0;
  Bytes bytes_;
};

struct Group {
  Bytes retained_values;
  std::vector<Accumulator> accumulators;
};

class GroupTable {
 public:
  GroupTable(Execution& execution, const Grouping& grouping) : execution_(execution), grouping_(grouping) {
    // Without GROUP BY there is one group even if there is no row.
    if (grouping.keys.empty()) groups_[{}].accumulators.resize(grouping.aggregates.size());
  }

  void add_row() {
    Group& group = grouping_.keys.empty() ? groups_.begin()->second : get_group();
    for (size_t index = 0; index < grouping_.aggregates.size(); ++index) {
      const Expression& aggregate = grouping_.aggregates[index];
      const Value value = execution_.evaluate_expression(aggregate.arguments[0]);
      if (value.is_null()) continue;
      Accumulator& accumulator = group.accumulators[index];
      memory_size_ -= accumulator.get_heap_size();
      accumulator.add_value(aggregate, value);
      memory_size_ += accumulator.get_heap_size();
      check_work_memory(memory_size_, "GROUP BY");
    }
  }

  void visit_groups(absl::FunctionRef<bool()> visit_group) {
    std::vector<Value>& row = execution_.buffers.row;
    const size_t column_count = execution_.body.table ? execution_.body.table->columns.size() : 0;
    row.resize(std::max(row.size(), column_count + grouping_.aggregates.size()));
    for (const auto& [key, group] : groups_) {
      execution_.start_row();
      ByteSpan values = group.retained_values;
      for (const size_t index : grouping_.retained_columns)
        row[index] = take_encoded_value(get_column_type(index), values);
      for (size_t index = 0; index < grouping_.aggregates.size(); ++index) {
        row[column_count + index] = group.accumulators[index].compute_result(grouping_.aggregates[index],
                                                                             execution_.buffers.row_arena);
      }
      if (execution_.satisfies_condition(grouping_.having) && !visit_group()) return;
    }
  }

 private:
  [[nodiscard]] TypeId get_column_type(size_t index) const {
    return execution_.body.table->columns[index].type.id;
  }

  Group& get_group() {
    key_.clear();
    for (const Expression& key : grouping_.keys) {
      append_sort_key(key.type.id, execution_.evaluate_expression(key), {}, key_);
      check_work_memory(key_.size(), "GROUP BY");
    }
    const auto [entry, is_new] = groups_.try_emplace(key_);
    Group& group = entry->second;
    if (!is_new) return group;
    for (const size_t index : grouping_.retained_columns) {
      append_encoded_value(get_column_type(index), execution_.buffers.row[index], group.retained_values);
    }
    group.accumulators.resize(grouping_.aggregates.size());
    memory_size_ += sizeof(*entry) + key_.size() + group.retained_values.size() +
                    group.accumulators.size() * sizeof(Accumulator);
    check_work_memory(memory_size_, "GROUP BY");
    return group;
  }

  Execution& execution_;
  const Grouping& grouping_;
  // Ordered, because every execution of a transaction must return the same sequence of rows.
  absl::btree_map<Bytes, Group> groups_;
  Bytes key_;
  size_t memory_size_ = 0;
};

}  // namespace

void scan_groups(Execution& execution, const RowSource& source, const Grouping& grouping,
                 absl::FunctionRef<bool()> visit_group) {
  GroupTable groups(execution, grouping);
  scan_rows(execution, source, [&](ByteSpan /*key*/) {
    groups.add_row();
    return !grouping.needs_first_row_only;
  });
  groups.visit_groups(visit_group);
}

}  // namespace redoguard::sql
