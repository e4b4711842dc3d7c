#include <algorithm>

#include "query/sql/executor/operators.h"
#include "query/sql/executor/row_sorter.h"
#include "query/sql/functions/aggregates.h"
#include "query/sql/functions/functions.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

constexpr std::string_view kWindowOperation = "a window function";

// The indexes of some rows of a partition.
struct RowRange {
  [[nodiscard]] bool contains(size_t index) const { return index >= begin && index < end; }

  size_t begin = 0;
  size_t end = 0;
};

// Computes the functions of one window for the rows of one partition.
class PartitionEvaluator {
 public:
  PartitionEvaluator(Execution& execution, const WindowNode& node, std::span<const KeyedRow> rows)
      : execution_(execution),
        node_(node),
        rows_(rows),
        partition_{0, rows.size()},
        states_(node.window.functions.size()) {
    for (size_t index = 0; index < rows.size(); ++index) {
      execution.add_cost(WorkMeter::kOperandCost + rows[index].key.size() / 16);
      if (index == 0 || rows[index].key != rows[index - 1].key) group_starts_.push_back(index);
      memory_.enforce_limits();
    }
    group_starts_.push_back(rows.size());
  }

  bool yield_rows(RowConsumer consume_row) {
    const std::vector<WindowFunction>& functions = node_.window.functions;
    for (row_index_ = partition_.begin; row_index_ < partition_.end; ++row_index_) {
      execution_.start_row();
      if (row_index_ == group_starts_[group_index_ + 1]) ++group_index_;
      for (size_t index = 0; index < functions.size(); ++index) {
        const Value result = compute_function(functions[index], states_[index]);
        execution_.buffers.row[functions[index].aggregate.result_register] = result;
      }
      load_row(row_index_);
      if (!consume_row()) return false;
    }
    return true;
  }

 private:
  struct FunctionState {
    std::unique_ptr<WorkMemory> memory;
    Accumulator* accumulator = nullptr;
    RowRange rows;  // Those that `accumulator` has seen.
  };

  void load_row(size_t index) {
    ByteSpan row = rows_[index].row;
    load_registers(execution_, node_.registers, row);
  }

  Value evaluate_at_row(const Expression& expression, size_t index) {
    execution_.add_cost(WorkMeter::kOperandCost);
    if (!expression.is_invariant) load_row(index);
    return execution_.evaluate_expression(expression);
  }

  [[nodiscard]] RowRange get_peers() const {
    return {group_starts_[group_index_], group_starts_[group_index_ + 1]};
  }

  // For RANGE with an offset. NULL keys are encoded in their order, so the frame of one is its peers.
  size_t search_range_limit(const FrameBound& bound, bool is_end) {
    const auto encode_value = [&](const Expression& expression, size_t index) {
      Bytes key;
      append_sort_key(bound.key.type.id, evaluate_at_row(expression, index), node_.window.sort_keys[0].order,
                      key);
      return key;
    };
    const Bytes limit = encode_value(bound.limit, row_index_);
    RowRange candidates = partition_;
    while (candidates.begin < candidates.end) {
      const size_t middle = (candidates.begin + candidates.end) / 2;
      const int order = encode_value(bound.key, middle).compare(limit);
      if (order < 0 || (order == 0 && is_end)) {
        candidates.begin = middle + 1;
      } else {
        candidates.end = middle;
      }
    }
    return candidates.begin;
  }

  // The index of the first row of the frame, or of the one after it.
  size_t locate_bound(const WindowFrame& frame, bool is_end) {
    const FrameBound& bound = is_end ? frame.end : frame.start;
    if (bound.kind == FrameBound::Kind::kUnbounded) return is_end ? partition_.end : partition_.begin;
    int64_t distance = 0;
    if (bound.kind != FrameBound::Kind::kCurrentRow) {
      const Value offset = execution_.evaluate_expression(bound.offset);
      const bool is_range = frame.unit == WindowFrame::Unit::kRange;
      const std::string_view name = is_end ? "ending" : "starting";
      if (offset.is_null())
        throw_error(sqlstate::kNullValueNotAllowed, "frame {} offset must not be null", name);
      if (is_range ? execution_.evaluate_expression(bound.is_negative).is_true() : offset.get_integer() < 0)
        throw_error(sqlstate::kInvalidFrameOffset, "frame {} offset must not be negative", name);
      if (is_range) return search_range_limit(bound, is_end);
      distance = std::min(offset.get_integer(), static_cast<int64_t>(partition_.end));
      if (bound.kind == FrameBound::Kind::kPreceding) distance = -distance;
    }
    const auto move_index = [&](size_t index, size_t min_index, size_t max_index) {
      return static_cast<size_t>(std::clamp(static_cast<int64_t>(index) + distance + (is_end ? 1 : 0),
                                            static_cast<int64_t>(min_index),
                                            static_cast<int64_t>(max_index)));
    };
    if (frame.unit == WindowFrame::Unit::kRows)
      return move_index(row_index_, partition_.begin, partition_.end);
    return group_starts_[move_index(group_index_, 0, group_starts_.size() - 1)];
  }

  RowRange locate_frame(const WindowFrame& frame) {
    const size_t begin = locate_bound(frame, false);
    return {begin, std::max(begin, locate_bound(frame, true))};
  }

  [[nodiscard]] bool is_excluded(const WindowFrame& frame, size_t index) const {
    execution_.add_cost(1);
    if (frame.exclusion == WindowFrame::Exclusion::kNone) return false;
    if (index == row_index_) return frame.exclusion != WindowFrame::Exclusion::kTies;
    return frame.exclusion != WindowFrame::Exclusion::kCurrentRow && get_peers().contains(index);
  }

  // Removes the rows before `rows` from the accumulator. Returns false if it must start again instead.
  bool advance_frame_start(const WindowFunction& function, RowRange rows, FunctionState& state) {
    if (state.accumulator == nullptr || rows.begin < state.rows.begin || rows.end < state.rows.end ||
        function.frame.exclusion != WindowFrame::Exclusion::kNone)
      return false;
    if (rows.begin == state.rows.begin) return true;
    const Aggregate& aggregate = function.aggregate;
    if (rows.begin >= state.rows.end || has_random_call(aggregate.call) ||
        (aggregate.filter && has_random_call(*aggregate.filter)))
      return false;
    for (; state.rows.begin < rows.begin; ++state.rows.begin) {
      const NestedFrame frame(execution_);
      execution_.start_row();
      load_row(state.rows.begin);
      if (evaluate_aggregate_arguments(execution_, aggregate, arguments_) &&
          !state.accumulator->remove_values(arguments_))
        return false;
    }
    return true;
  }

  Value compute_aggregate(const WindowFunction& function, FunctionState& state) {
    const RowRange rows = locate_frame(function.frame);
    const AggregateCall call{function.aggregate.call, execution_.context};
    if (!advance_frame_start(function, rows, state)) {
      state.memory = std::make_unique<WorkMemory>(kWindowOperation);
      state.accumulator = create_accumulator(call.expression, *state.memory);
      state.rows = {rows.begin, rows.begin};
    }
    for (; state.rows.end < rows.end; ++state.rows.end) {
      if (is_excluded(function.frame, state.rows.end)) continue;
      const NestedFrame frame(execution_);
      execution_.start_row();
      load_row(state.rows.end);
      if (evaluate_aggregate_arguments(execution_, function.aggregate, arguments_))
        state.accumulator->add_values(call, arguments_);
      state.memory->enforce_limits();
    }
    return state.accumulator->compute_result(call, *execution_.row_arena);
  }

  Value compute_bucket_number(const Expression& argument) {
    const Value count = evaluate_at_row(argument, partition_.begin);
    if (count.is_null()) return {};
    if (count.get_integer() <= 0)
      throw_error(sqlstate::kInvalidNtileArgument, "argument of ntile must be greater than zero");
    const auto row_count = static_cast<int64_t>(partition_.end - partition_.begin);
    const auto position = static_cast<int64_t>(row_index_ - partition_.begin);
    // The first buckets have one more row.
    const int64_t size = row_count / count.get_integer();
    const int64_t large_count = row_count % count.get_integer();
    return Value::make_integer(
        1 + (position < large_count * (size + 1) ? position / (size + 1) : (position - large_count) / size));
  }

  // lag and lead.
  Value compute_neighbor(const std::vector<Expression>& arguments, int64_t direction) {
    const Value distance =
        arguments.size() > 1 ? evaluate_at_row(arguments[1], row_index_) : Value::make_integer(1);
    if (distance.is_null()) return {};
    const size_t index = row_index_ + direction * distance.get_integer();
    if (partition_.contains(index)) return evaluate_at_row(arguments[0], index);
    return arguments.size() > 2 ? evaluate_at_row(arguments[2], row_index_) : Value();
  }

  // first_value, last_value and nth_value.
  Value compute_frame_value(const WindowFunction& function) {
    const std::vector<Expression>& arguments = function.aggregate.call.arguments;
    const Value position =
        arguments.size() > 1 ? evaluate_at_row(arguments[1], row_index_) : Value::make_integer(1);
    if (position.is_null()) return {};
    int64_t remaining_count = position.get_integer();
    if (remaining_count <= 0)
      throw_error(sqlstate::kInvalidNthValueArgument, "argument of nth_value must be greater than zero");
    const RowRange rows = locate_frame(function.frame);
    for (size_t distance = 0; distance < rows.end - rows.begin; ++distance) {
      const size_t index =
          function.kind == WindowFunctionKind::kLastValue ? rows.end - 1 - distance : rows.begin + distance;
      if (!is_excluded(function.frame, index) && --remaining_count == 0)
        return evaluate_at_row(arguments[0], index);
    }
    return {};
  }

  Value compute_function(const WindowFunction& function, FunctionState& state) {
    const auto make_position = [](size_t index) {
      return Value::make_integer(static_cast<int64_t>(index + 1));
    };
    const std::vector<Expression>& arguments = function.aggregate.call.arguments;
    execution_.add_cost(WorkMeter::kOperandCost);
    switch (function.kind) {
      case WindowFunctionKind::kAggregate:
        return compute_aggregate(function, state);
      case WindowFunctionKind::kRowNumber:
        return make_position(row_index_ - partition_.begin);
      case WindowFunctionKind::kRank:
        return make_position(get_peers().begin - partition_.begin);
      case WindowFunctionKind::kDenseRank:
        return make_position(group_index_);
      case WindowFunctionKind::kBucketNumber:
        return compute_bucket_number(arguments[0]);
      case WindowFunctionKind::kLag:
        return compute_neighbor(arguments, -1);
      case WindowFunctionKind::kLead:
        return compute_neighbor(arguments, 1);
      default:
        return compute_frame_value(function);
    }
  }

  Execution& execution_;
  const WindowNode& node_;
  std::span<const KeyedRow> rows_;  // Their keys lack the partition key.
  RowRange partition_;
  std::vector<FunctionState> states_;
  WorkMemory memory_{kWindowOperation};
  std::pmr::vector<size_t> group_starts_{&memory_};  // Of the groups of peers, and then the end.
  size_t row_index_ = 0;
  size_t group_index_ = 0;
  std::vector<Value> arguments_;
};

}  // namespace

bool produce_rows(const OperatorRun& run, const WindowNode& window) {
  Execution& execution = run.execution;
  // Each row starts with the size of its partition key.
  RowSorter sorter(execution, kWindowOperation);
  Bytes key;
  run.run_input(0, [&] {
    key.clear();
    append_sort_keys(execution, window.window.partition_keys, key);
    const size_t partition_key_size = key.size();
    append_sort_keys(execution, window.window.sort_keys, key);
    sorter.add_row(key, [&](Bytes& row) {
      append_varint(partition_key_size, row);
      append_registers(execution, window.registers, row);
    });
    return true;
  });
  sorter.sort_rows();
  // A frame can reach every row of its partition, so that must fit into memory.
  for (std::optional<KeyedRow> next = sorter.read_next_row(); next;) {
    WorkMemory memory("a partition of a window function");
    std::pmr::vector<KeyedRow> rows(&memory);
    ByteSpan first_row = next->row;
    key = next->key.substr(0, take_varint(first_row));
    for (; next && next->key.starts_with(key); next = sorter.read_next_row()) {
      std::ignore = take_varint(next->row);
      rows.push_back({memory.copy_bytes(next->key.substr(key.size())), memory.copy_bytes(next->row)});
      memory.enforce_limits();
    }
    if (!PartitionEvaluator(execution, window, rows).yield_rows(run.consume_row)) return false;
  }
  return true;
}

}  // namespace redoguard::sql
