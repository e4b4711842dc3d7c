// Groups stay in a hash table until it is full. The rows of all later groups are sorted by key, and then
// aggregated a few groups at a time. Either way a group gets its rows in input order, and the groups are
// yielded in the order of their keys.

#include <algorithm>

#include "query/sql/executor/group_table.h"
#include "query/sql/executor/operators.h"
#include "query/sql/types/byte_order.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

// A batch of sorted groups ends after rows of this size.
constexpr size_t kSortedGroupBatchSize = 16 * kKibibyte;

// Such an accumulator grows with its rows, so a table could overflow without a new group.
bool retains_all_values(const Aggregate& aggregate) {
  return get_aggregate_function(aggregate.call) >= AggregateFunction::kArray;
}

class Aggregator {
 public:
  Aggregator(Execution& execution, const AggregateNode& node)
      : execution_(execution),
        node_(node),
        grouping_(node.grouping),
        groups_(execution, node),
        key_values_(grouping_.keys.size()) {
    // A set without keys has a group even if there is no row.
    for (size_t set_index = 0; set_index < grouping_.sets.size(); ++set_index) {
      if (std::ranges::count(grouping_.sets[set_index], true) == 0)
        groups_.add_group(encode_group_key(set_index), encode_group_row(set_index));
    }
    if (!key_values_.empty() && std::ranges::any_of(grouping_.aggregates, retains_all_values))
      sorter_.emplace(execution_, kGroupingOperation);
  }

  void add_row() {
    for (size_t index = 0; index < key_values_.size(); ++index)
      key_values_[index] = execution_.evaluate_expression(grouping_.keys[index].value);
    group_indexes_.clear();
    sorted_set_indexes_.clear();
    for (size_t set_index = 0; set_index < grouping_.sets.size(); ++set_index) {
      if (const std::optional<size_t> group_index = provide_group(set_index)) {
        group_indexes_.push_back(*group_index);
      } else {
        sorted_set_indexes_.push_back(set_index);
      }
    }
    encoded_arguments_.clear();
    for (size_t index = 0; index < grouping_.aggregates.size(); ++index) add_aggregate_input(index);
    for (const size_t set_index : sorted_set_indexes_) {
      // `key_` is still that of the last set.
      sorter_->add_row(grouping_.sets.size() == 1 ? key_ : encode_group_key(set_index), [&](Bytes& row) {
        append_byte_string(encode_group_row(set_index), row);
        row.append(encoded_arguments_);
      });
    }
  }

  bool yield_groups(RowConsumer consume_row) {
    groups_.finish_groups();
    if (sorter_ && !yield_sorted_groups(consume_row)) return false;
    return yield_hashed_groups(std::nullopt, consume_row);
  }

 private:
  ByteSpan encode_group_key(size_t set_index) {
    const std::vector<bool>& has_key = grouping_.sets[set_index];
    key_.clear();
    append_big_endian(static_cast<uint16_t>(set_index), key_);
    for (size_t index = 0; index < has_key.size(); ++index) {
      if (has_key[index])
        append_sort_key(get_base_type(grouping_.keys[index].value.type.id), key_values_[index], {}, key_);
      check_work_memory(key_.size(), kGroupingOperation);
    }
    return key_;
  }

  // A group retains registers only if all sets have a key, so there is a current row then.
  ByteSpan encode_group_row(size_t set_index) {
    const std::vector<bool>& has_key = grouping_.sets[set_index];
    row_.clear();
    for (size_t index = 0; index < has_key.size(); ++index)
      append_row_value(execution_, has_key[index] ? key_values_[index] : Value(), row_);
    append_registers(execution_, node_.registers, row_);
    return row_;
  }

  // nullopt if the rows of the group go to the sorter.
  std::optional<size_t> provide_group(size_t set_index) {
    if (key_values_.empty()) return set_index;
    const ByteSpan key = encode_group_key(set_index);
    if (const std::optional<size_t> index = groups_.find_group(key); index || sorter_) return index;
    const size_t group_index = groups_.add_group(key, encode_group_row(set_index));
    if (groups_.should_spill()) sorter_.emplace(execution_, kGroupingOperation);
    return group_index;
  }

  // For the sorter, each aggregate that accepts the row encodes its index, any sort key and its arguments.
  void add_aggregate_input(size_t aggregate_index) {
    const Aggregate& aggregate = grouping_.aggregates[aggregate_index];
    if (!evaluate_aggregate_arguments(execution_, aggregate, arguments_)) return;
    sort_key_.clear();
    if (!aggregate.sort_keys.empty()) append_sort_keys(execution_, aggregate.sort_keys, sort_key_);
    for (const size_t group_index : group_indexes_)
      groups_.add_arguments(aggregate_index, group_index, arguments_, sort_key_);
    if (sorted_set_indexes_.empty()) return;
    append_varint(aggregate_index, encoded_arguments_);
    if (!aggregate.sort_keys.empty()) append_byte_string(sort_key_, encoded_arguments_);
    for (const Value value : arguments_) append_row_value(execution_, value, encoded_arguments_);
  }

  void add_encoded_arguments(GroupTable& batch, size_t group_index, ByteSpan input) {
    execution_.start_row();
    while (!input.empty()) {
      const size_t aggregate_index = take_varint(input);
      const Aggregate& aggregate = grouping_.aggregates[aggregate_index];
      const ByteSpan sort_key = aggregate.sort_keys.empty() ? ByteSpan() : take_byte_string(input);
      arguments_.resize(aggregate.call.arguments.size());
      for (Value& value : arguments_) {
        value = take_row_value(input, *execution_.row_arena);
        execution_.add_cost(WorkMeter::kOperandCost + value.get_size());
      }
      batch.add_arguments(aggregate_index, group_index, arguments_, sort_key);
    }
  }

  bool yield_sorted_groups(RowConsumer consume_row) {
    sorter_->sort_rows();
    for (std::optional<KeyedRow> next = sorter_->read_next_row(); next;) {
      GroupTable batch(execution_, node_);
      for (size_t size = 0; next && size < kSortedGroupBatchSize;) {
        key_ = next->key;
        ByteSpan first_row = next->row;
        const size_t group_index = batch.add_group(key_, take_byte_string(first_row));
        for (; next && next->key == key_; next = sorter_->read_next_row()) {
          size += next->key.size() + next->row.size();
          std::ignore = take_byte_string(next->row);
          add_encoded_arguments(batch, group_index, next->row);
        }
      }
      batch.finish_groups();
      while (const std::optional<ByteSpan> key = batch.get_next_key()) {
        if (!yield_hashed_groups(key, consume_row)) return false;
        batch.load_next_group();
        if (!consume_row()) return false;
      }
    }
    return true;
  }

  // Those before `end_key`, or all remaining ones.
  bool yield_hashed_groups(std::optional<ByteSpan> end_key, RowConsumer consume_row) {
    while (const std::optional<ByteSpan> key = groups_.get_next_key()) {
      if (end_key && *key > *end_key) break;
      groups_.load_next_group();
      if (!consume_row()) return false;
    }
    return true;
  }

  Execution& execution_;
  const AggregateNode& node_;
  const Grouping& grouping_;
  GroupTable groups_;
  std::optional<RowSorter> sorter_;  // Once `groups_` takes no further group.
  // Of the current row.
  std::vector<Value> key_values_;
  std::vector<size_t> group_indexes_;
  std::vector<size_t> sorted_set_indexes_;
  std::vector<Value> arguments_;
  Bytes encoded_arguments_;
  Bytes sort_key_;
  Bytes key_;
  Bytes row_;
};

}  // namespace

bool evaluate_aggregate_arguments(Execution& execution, const Aggregate& aggregate,
                                  std::vector<Value>& arguments) {
  if (!execution.satisfies_condition(aggregate.filter)) return false;
  arguments.clear();
  for (const Expression& argument : aggregate.call.arguments)
    execution.add_cost(WorkMeter::kOperandCost +
                       arguments.emplace_back(execution.evaluate_expression(argument)).get_size());
  return true;
}

bool produce_rows(const OperatorRun& run, const AggregateNode& aggregation) {
  Aggregator aggregator(run.execution, aggregation);
  run.run_input(0, [&] {
    aggregator.add_row();
    return !aggregation.needs_first_row_only;
  });
  return aggregator.yield_groups(run.consume_row);
}

}  // namespace redoguard::sql
