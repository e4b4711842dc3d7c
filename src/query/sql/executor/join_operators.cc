#include <algorithm>

#include "query/sql/executor/operators.h"
#include "query/sql/executor/row_hash_table.h"
#include "query/sql/types/byte_order.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

struct HashLookupState final : OperatorState {
  bool has_run = false;
  std::optional<RowHashTable> table;
  Bytes key;
};

void set_registers_null(Execution& execution, RegisterRange registers) {
  execution.add_cost(registers.size());
  std::ranges::fill(execution.get_registers(registers), Value());
}

// A row with a NULL key matches none.
void build_lookup_table(const OperatorRun& run, const HashLookupNode& lookup, RowHashTable& table) {
  Bytes key;
  Bytes row;
  run.run_input(0, [&] {
    key.clear();
    row.clear();
    if (!append_sort_keys(run.execution, lookup.keys.build_keys, key)) return true;
    append_registers(run.execution, lookup.registers, row);
    table.add_row(key, row);
    return true;
  });
  table.finish_build();
}

// Each row starts with its index as a varint. Returns their number.
size_t build_full_join_table(const OperatorRun& run, const FullJoinNode& join, RowHashTable& table) {
  Bytes key;
  Bytes row;
  size_t row_count = 0;
  run.run_input(1, [&] {
    key.clear();
    row.clear();
    append_sort_keys(run.execution, join.keys.build_keys, key);
    append_varint(row_count++, row);
    append_registers(run.execution, join.right_saved_registers, row);
    table.add_row(key, row);
    return true;
  });
  table.finish_build();
  return row_count;
}

// The first run of a lookup with defers_build.
bool filter_lookup_input(const OperatorRun& run, const HashKeys& keys) {
  Bytes probe_key;
  Bytes key;
  return run.run_input(0, [&] {
    key.clear();
    if (probe_key.empty()) append_sort_keys(run.execution, keys.probe_keys, probe_key);
    return !append_sort_keys(run.execution, keys.build_keys, key) || key != probe_key || run.consume_row();
  });
}

}  // namespace

bool produce_rows(const OperatorRun& run, const JoinNode& join) {
  Execution& execution = run.execution;
  if (join.correlated_lookup_id) execution.query->reset_state(*join.correlated_lookup_id);
  return run.run_input(0, [&] {
    const NestedFrame frame(execution);
    if (!join.nullable_registers) return run.run_input(1, run.consume_row);
    bool has_match = false;
    const bool needs_more_rows = run.run_input(1, [&] {
      has_match = true;
      return run.consume_row();
    });
    if (has_match) return needs_more_rows;
    set_registers_null(execution, *join.nullable_registers);
    return run.consume_row();
  });
}

bool produce_rows(const OperatorRun& run, const HashLookupNode& lookup) {
  auto& state = run.execution.query->get_state<HashLookupState>(run.node.id);
  if (!std::exchange(state.has_run, true) && lookup.defers_build)
    return filter_lookup_input(run, lookup.keys);
  if (!state.table) build_lookup_table(run, lookup, state.table.emplace("a hash join"));
  state.key.clear();
  if (state.table->is_empty() || !append_sort_keys(run.execution, lookup.keys.probe_keys, state.key))
    return true;
  return state.table->visit_matches(state.key,
                                    [&](ByteSpan row) { return run.yield_row(row, lookup.registers); });
}

bool produce_rows(const OperatorRun& run, const FullJoinNode& join) {
  constexpr std::string_view kOperation = "a full join";
  Execution& execution = run.execution;
  std::optional<RowHashTable> table(std::in_place, kOperation);
  WorkMemory memory(kOperation);
  std::pmr::vector<bool> is_matched(build_full_join_table(run, join, *table), false, &memory);
  memory.enforce_limits();
  Bytes key;
  const auto join_left_row = [&] {
    key.clear();
    const bool has_key = append_sort_keys(execution, join.keys.probe_keys, key);
    const NestedFrame frame(execution);
    bool has_match = false;
    const auto join_right_row = [&](ByteSpan row) {
      execution.start_row();
      const size_t index = take_varint(row);
      load_registers(execution, join.right_saved_registers, row);
      if (!execution.satisfies_condition(join.condition)) return true;
      has_match = is_matched[index] = true;
      return run.consume_row();
    };
    if (has_key && !table->visit_matches(key, join_right_row)) return false;
    if (has_match) return true;
    set_registers_null(execution, join.right_registers);
    return run.consume_row();
  };
  if (!run.run_input(0, join_left_row)) return false;
  RowSorter unmatched_rows(execution, kOperation);
  table->visit_all_rows([&](KeyedRow right) {
    execution.add_cost(WorkMeter::kOperandCost);
    if (const uint64_t index = take_varint(right.row); !is_matched[index])
      unmatched_rows.add_row(get_object_bytes(boost::endian::native_to_big(index)), right.row);
    return true;
  });
  table.reset();
  unmatched_rows.sort_rows();
  set_registers_null(execution, join.left_registers);
  while (const std::optional<KeyedRow> right = unmatched_rows.read_next_row()) {
    if (!run.yield_row(right->row, join.right_saved_registers)) return false;
  }
  return true;
}

}  // namespace redoguard::sql
