#include "query/sql/executor/group_table.h"

#include "query/sql/types/byte_order.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {

GroupTable::GroupTable(Execution& execution, const AggregateNode& node)
    : execution_(execution), node_(node), grouping_(node.grouping) {
  inputs_.reserve(grouping_.aggregates.size());
  for (const Aggregate& aggregate : grouping_.aggregates) {
    AggregateInput& input = inputs_.emplace_back();
    if (aggregate.is_distinct)
      input.distinct_filter =
          std::make_unique<SetFilter>(execution, "an aggregate with DISTINCT", SetFilter::Kind{});
    if (!aggregate.sort_keys.empty())
      input.sorter = std::make_unique<RowSorter>(execution, "an aggregate with ORDER BY");
  }
}

size_t GroupTable::add_group(ByteSpan key, ByteSpan row) {
  const size_t group_index = keys_.add_key(key).first;
  rows_.push_back(keys_.memory.copy_bytes(row));
  for (const Aggregate& aggregate : grouping_.aggregates) {
    execution_.add_cost(WorkMeter::kRowCost);
    accumulators_.push_back(create_accumulator(aggregate.call, keys_.memory));
  }
  keys_.memory.enforce_limits();
  return group_index;
}

void GroupTable::add_arguments(size_t aggregate_index, size_t group_index, std::span<const Value> arguments,
                               ByteSpan sort_key) {
  if (SetFilter* filter = inputs_[aggregate_index].distinct_filter.get()) {
    const std::vector<Expression>& expressions = grouping_.aggregates[aggregate_index].call.arguments;
    key_.clear();
    append_big_endian(static_cast<uint32_t>(group_index), key_);
    for (size_t index = 0; index < arguments.size(); ++index)
      append_sort_key(get_base_type(expressions[index].type.id), arguments[index], {}, key_);
    const auto append_row = [&](Bytes& row) {
      append_varint(group_index, row);
      append_byte_string(sort_key, row);
      for (const Value value : arguments) append_row_value(execution_, value, row);
    };
    if (!filter->add_left_row(key_, append_row)) return;
  }
  add_distinct_arguments(aggregate_index, group_index, arguments, sort_key);
}

void GroupTable::add_distinct_arguments(size_t aggregate_index, size_t group_index,
                                        std::span<const Value> arguments, ByteSpan sort_key) {
  RowSorter* sorter = inputs_[aggregate_index].sorter.get();
  if (sorter == nullptr) return accumulate_arguments(aggregate_index, group_index, arguments);
  key_.clear();
  append_big_endian(static_cast<uint32_t>(group_index), key_);
  sorter->add_row(key_.append(sort_key), [&](Bytes& row) {
    for (const Value value : arguments) append_row_value(execution_, value, row);
  });
}

void GroupTable::accumulate_arguments(size_t aggregate_index, size_t group_index,
                                      std::span<const Value> arguments) {
  get_accumulator(aggregate_index, group_index)
      .add_values({grouping_.aggregates[aggregate_index].call, execution_.context}, arguments);
  keys_.memory.enforce_limits();
}

void GroupTable::accumulate_buffered_rows(size_t aggregate_index) {
  AggregateInput& input = inputs_[aggregate_index];
  if (input.distinct_filter == nullptr && input.sorter == nullptr) return;
  const Expression& call = grouping_.aggregates[aggregate_index].call;
  std::vector<Value> arguments(call.arguments.size());
  const auto load_arguments = [&](ByteSpan row) {
    execution_.start_row();
    execution_.add_cost(row.size());
    for (Value& value : arguments) value = take_row_value(row, *execution_.row_arena);
  };
  if (const std::unique_ptr<SetFilter> filter = std::move(input.distinct_filter)) {
    const auto add_row = [&](ByteSpan row) {
      const size_t group_index = take_varint(row);
      const ByteSpan sort_key = take_byte_string(row);
      load_arguments(row);
      add_distinct_arguments(aggregate_index, group_index, arguments, sort_key);
      return true;
    };
    filter->visit_deferred_rows(add_row, get_aggregate_function(call) != AggregateFunction::kCount);
  }
  if (const std::unique_ptr<RowSorter> sorter = std::move(input.sorter)) {
    sorter->sort_rows();
    while (const std::optional<KeyedRow> sorted = sorter->read_next_row()) {
      load_arguments(sorted->row);
      accumulate_arguments(aggregate_index, load_big_endian<uint32_t>(sorted->key.data()), arguments);
    }
  }
}

void GroupTable::finish_groups() {
  for (size_t index = 0; index < inputs_.size(); ++index) accumulate_buffered_rows(index);
  sorted_keys_.reserve(rows_.size());
  bool is_sorted = true;
  for (const ByteSpan key : keys_.get_keys()) {
    execution_.add_cost(WorkMeter::kOperandCost + key.size() / 16);
    is_sorted = is_sorted && (sorted_keys_.empty() || sorted_keys_.back().get_key() < key);
    sorted_keys_.push_back(
        {key.data(), static_cast<uint32_t>(key.size()), static_cast<uint32_t>(sorted_keys_.size())});
  }
  if (!is_sorted) sort_entries(sorted_keys_, keys_.memory, execution_);
}

std::optional<ByteSpan> GroupTable::get_next_key() const {
  if (loaded_count_ == sorted_keys_.size()) return std::nullopt;
  return sorted_keys_[loaded_count_].get_key();
}

void GroupTable::load_next_group() {
  constexpr size_t kPrefetchDistance = 4;
  if (loaded_count_ + kPrefetchDistance < sorted_keys_.size()) {
    // The row and the accumulators of a group follow its key.
    const SortEntry& later = sorted_keys_[loaded_count_ + kPrefetchDistance];
    __builtin_prefetch(later.key_data);
    __builtin_prefetch(&rows_[later.payload]);
    __builtin_prefetch(static_cast<const void*>(accumulators_.data() + later.payload * inputs_.size()));
  }
  const SortEntry& group = sorted_keys_[loaded_count_++];
  execution_.start_row();
  std::vector<Value>& registers = execution_.buffers.row;
  ByteSpan row = rows_[group.payload];
  for (const GroupKey& key : grouping_.keys)
    registers[key.result_register] = take_row_value(row, *execution_.row_arena);
  load_registers(execution_, node_.registers, row);
  if (grouping_.set_register)
    registers[*grouping_.set_register] = Value::make_integer(load_big_endian<uint16_t>(group.key_data));
  for (size_t index = 0; index < inputs_.size(); ++index) {
    const Aggregate& aggregate = grouping_.aggregates[index];
    execution_.add_cost(WorkMeter::kRowCost);
    registers[aggregate.result_register] =
        get_accumulator(index, group.payload)
            .compute_result({aggregate.call, execution_.context}, *execution_.row_arena);
  }
}

}  // namespace redoguard::sql
