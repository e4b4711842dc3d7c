#pragma once

#include "query/sql/executor/execution.h"
#include "query/sql/executor/set_filter.h"
#include "query/sql/functions/aggregates.h"

namespace redoguard::sql {

inline constexpr std::string_view kGroupingOperation = "GROUP BY";

// The accumulators of some groups of an AggregateNode. A key starts with the index of its grouping set, in 2
// big-endian bytes.
class GroupTable {
 public:
  GroupTable(Execution& execution, const AggregateNode& node);

  [[nodiscard]] std::optional<size_t> find_group(ByteSpan key) const { return keys_.find_key(key); }
  // `key` is new. `row` encodes the values of the keys and then AggregateNode::registers. Returns the index.
  size_t add_group(ByteSpan key, ByteSpan row);
  // `sort_key` is from the ORDER BY of the aggregate.
  void add_arguments(size_t aggregate_index, size_t group_index, std::span<const Value> arguments,
                     ByteSpan sort_key);
  [[nodiscard]] bool should_spill() const { return keys_.memory.should_spill(); }

  // Precedes the remaining methods, which visit the groups in the order of their keys.
  void finish_groups();
  // nullopt after the last group.
  [[nodiscard]] std::optional<ByteSpan> get_next_key() const;
  // Writes its registers.
  void load_next_group();

 private:
  // The keys of these two start with the index of the group.
  struct AggregateInput {
    std::unique_ptr<SetFilter> distinct_filter;
    std::unique_ptr<RowSorter> sorter;
  };

  [[nodiscard]] Accumulator& get_accumulator(size_t aggregate_index, size_t group_index) {
    return *accumulators_[group_index * inputs_.size() + aggregate_index];
  }
  void add_distinct_arguments(size_t aggregate_index, size_t group_index, std::span<const Value> arguments,
                              ByteSpan sort_key);
  void accumulate_arguments(size_t aggregate_index, size_t group_index, std::span<const Value> arguments);
  void accumulate_buffered_rows(size_t aggregate_index);

  Execution& execution_;
  const AggregateNode& node_;
  const Grouping& grouping_;
  KeyTable keys_{kGroupingOperation};
  std::pmr::vector<ByteSpan> rows_{&keys_.memory};
  std::pmr::vector<Accumulator*> accumulators_{&keys_.memory};
  std::vector<AggregateInput> inputs_;
  std::pmr::vector<SortEntry> sorted_keys_{&keys_.memory};  // The payload is the index of the group.
  size_t loaded_count_ = 0;
  Bytes key_;
};

}  // namespace redoguard::sql
