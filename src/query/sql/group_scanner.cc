#include <absl/container/btree_map.h>

#include "query/sql/column_codec.h"
#include "query/sql/execution.h"
#include "query/sql/interval.h"
#include "query/sql/numeric.h"
#include "query/sql/value_codec.h"
#include "query/sql/work_memory.h"

namespace redoguard::sql {
namespace {

// Lives in a WorkMemory, and is never destroyed.
class Accumulator {
 public:
  explicit Accumulator(WorkMemory& memory) : bytes_(&memory) {}

  // `value` is not NULL.
  void add_value(const Expression& aggregate, Value value) {
    const auto function = static_cast<AggregateFunction>(aggregate.integer);
    const TypeId type = aggregate.operand_type;
    const bool is_first = count_++ == 0;
    if (function == AggregateFunction::kCount) return;
    if (function == AggregateFunction::kSum || function == AggregateFunction::kAverage) {
      if (type == TypeId::kNumeric || type == TypeId::kInterval)
        return add_to_encoded_sum(type, value, is_first);
      integer_ += value.get_integer();
      return;
    }
    const int direction = function == AggregateFunction::kMaximum ? 1 : -1;
    // Of equal values, PostgreSQL keeps the first char and the last numeric or interval.
    const int min_order = type == TypeId::kNumeric || type == TypeId::kInterval ? 0 : 1;
    if (!is_first && compare_values(type, value, get_value(type)) * direction < min_order) return;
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
    if (type == TypeId::kInterval) {
      if (function == AggregateFunction::kSum) return get_value(type);
      return arena.copy_bytes(
          encode_interval(divide_interval(decode_interval(bytes_), static_cast<double>(count_))));
    }
    if (function == AggregateFunction::kSum && type < TypeId::kBigint) {
      if (integer_ != static_cast<int64_t>(integer_)) throw_out_of_range(TypeId::kBigint);
      return get_value(type);
    }
    const Bytes sum = type == TypeId::kNumeric ? Bytes(bytes_) : make_numeric(integer_);
    return arena.copy_bytes(function == AggregateFunction::kSum ? sum
                                                                : divide_numerics(sum, make_numeric(count_)));
  }

 private:
  // Not inlined, so that sums of integers do not pay for its temporaries.
  [[gnu::noinline]] void add_to_encoded_sum(TypeId type, Value value, bool is_first) {
    if (type == TypeId::kNumeric) {
      bytes_.assign(is_first ? Bytes(value.get_bytes()) : add_numerics(bytes_, value.get_bytes()));
    } else {
      bytes_.assign(encode_interval(add_intervals(is_first ? Interval() : decode_interval(bytes_),
                                                  decode_interval(value.get_bytes()))));
    }
  }

  [[nodiscard]] Value get_value(TypeId type) const {
    return is_stored_as_integer(type) ? Value::make_integer(static_cast<int64_t>(integer_))
                                      : Value::make_bytes(bytes_);
  }

  __int128_t integer_ = 0;
  int64_t count_ = 0;
  std::pmr::string bytes_;
};

struct Group {
  ByteSpan retained_values;
  Accumulator* accumulators = nullptr;
};

class GroupTable {
 public:
  GroupTable(Execution& execution, const Grouping& grouping) : execution_(execution), grouping_(grouping) {
    // Without GROUP BY there is one group even if there is no row.
    if (grouping.keys.empty()) only_group_ = create_group();
  }

  void add_row() {
    const Group group = only_group_ ? *only_group_ : get_group();
    for (size_t index = 0; index < grouping_.aggregates.size(); ++index) {
      const Expression& aggregate = grouping_.aggregates[index];
      const Value value = execution_.evaluate_expression(aggregate.arguments[0]);
      if (value.is_null()) continue;
      group.accumulators[index].add_value(aggregate, value);
      execution_.add_cost(WorkMeter::kOperandCost + value.get_size());
      if (value.get_size() != 0) check_memory();
    }
  }

  void visit_groups(absl::FunctionRef<bool()> visit_group) {
    std::vector<Value>& row = execution_.buffers.row;
    const size_t column_count = execution_.body.table ? execution_.body.table->columns.size() : 0;
    const size_t aggregate_offset = column_count + grouping_.retained_keys.size();
    row.resize(std::max(row.size(), aggregate_offset + grouping_.aggregates.size()));
    for (const auto& [key, group] : groups_) {
      execution_.start_row();
      ByteSpan values = group.retained_values;
      const auto take_value = [&](TypeId type) {
        return take_stored_value(type, values, execution_.buffers.row_arena,
                                 &execution_.buffers.large_values);
      };
      for (size_t index = 0; index < grouping_.retained_keys.size(); ++index)
        row[column_count + index] = take_value(grouping_.keys[grouping_.retained_keys[index]].type.id);
      for (const size_t index : grouping_.retained_columns) row[index] = take_value(get_column_type(index));
      for (size_t index = 0; index < grouping_.aggregates.size(); ++index) {
        row[aggregate_offset + index] = group.accumulators[index].compute_result(
            grouping_.aggregates[index], execution_.buffers.row_arena);
      }
      if (execution_.satisfies_condition(grouping_.having) && !visit_group()) return;
    }
  }

 private:
  [[nodiscard]] TypeId get_column_type(size_t index) const {
    return execution_.body.table->columns[index].type.id;
  }

  Group get_group() {
    key_.clear();
    retained_values_.clear();
    for (size_t index = 0; index < grouping_.keys.size(); ++index) {
      const Expression& key = grouping_.keys[index];
      const Value value = execution_.evaluate_expression(key);
      append_sort_key(key.type.id, value, {}, key_);
      if (std::ranges::binary_search(grouping_.retained_keys, index))
        append_stored_value(key.type.id, value, retained_values_);
      check_work_memory(key_.size() + retained_values_.size(), "GROUP BY");
    }
    execution_.add_cost(WorkMeter::kRowCost + key_.size());
    const auto found = groups_.find(key_);
    return found != groups_.end() ? found->second : create_group();
  }

  // For `key_`, `retained_values_` and the current row.
  Group create_group() {
    const ByteSpan key = memory_.copy_bytes(key_);
    for (const size_t index : grouping_.retained_columns)
      append_stored_value(get_column_type(index), execution_.buffers.row[index], retained_values_);
    const size_t aggregate_count = grouping_.aggregates.size();
    const Group group{memory_.copy_bytes(retained_values_),
                      std::pmr::polymorphic_allocator<Accumulator>(&memory_).allocate(aggregate_count)};
    for (size_t index = 0; index < aggregate_count; ++index)
      std::construct_at(group.accumulators + index, memory_);
    groups_.emplace(key, group);
    check_memory();
    return group;
  }

  void check_memory() {
    check_work_memory(memory_.get_size(), "GROUP BY");
    memory_.charge_budget();
  }

  Execution& execution_;
  const Grouping& grouping_;
  WorkMemory memory_;
  // Ordered, because every execution of a transaction must return the same sequence of rows.
  absl::btree_map<ByteSpan, Group, std::less<>,
                  std::pmr::polymorphic_allocator<std::pair<const ByteSpan, Group>>>
      groups_{std::less<>(), &memory_};
  Bytes key_;
  Bytes retained_values_;
  std::optional<Group> only_group_;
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
