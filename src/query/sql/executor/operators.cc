// The dispatch of all operators, and those that have no file of their own.

#include "query/sql/executor/operators.h"

#include <absl/cleanup/cleanup.h>

#include "query/sql/executor/lock_decisions.h"
#include "query/sql/executor/partition_scan.h"
#include "query/sql/executor/row_sorter.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMaxPrefetchedRowCount = 4096;
constexpr size_t kMaxPrefetchedRowsSize = kMebibyte;

// The indexes of the first row and after the last one that OFFSET and LIMIT select.
std::pair<uint64_t, uint64_t> compute_row_range(Execution& execution, const Expression& offset_expression,
                                                const Expression& limit_expression) {
  const Value offset = execution.evaluate_expression(offset_expression);
  const Value limit = execution.evaluate_expression(limit_expression);
  if (!offset.is_null() && offset.get_integer() < 0)
    throw_error(sqlstate::kInvalidRowCountInOffset, "OFFSET must not be negative");
  if (!limit.is_null() && limit.get_integer() < 0)
    throw_error(sqlstate::kInvalidRowCountInLimit, "LIMIT must not be negative");
  const uint64_t begin = offset.is_null() ? 0 : offset.get_integer();
  return {begin, limit.is_null() ? UINT64_MAX : begin + limit.get_integer()};
}

bool produce_rows(const OperatorRun& run, const FilterNode& filter) {
  return run.run_input(
      0, [&] { return !run.execution.evaluate_expression(filter.condition).is_true() || run.consume_row(); });
}

bool produce_rows(const OperatorRun& run, const ProjectNode& projection) {
  Execution& execution = run.execution;
  return run.run_input(0, [&] {
    execution.add_cost(projection.values.size() * WorkMeter::kOperandCost);
    Value* result = execution.buffers.row.data() + projection.first_register;
    for (const Expression& value : projection.values) *result++ = execution.evaluate_expression(value);
    return run.consume_row();
  });
}

// Copies the next rows of `sorter`, and requests their large values. The result is empty at the end.
std::vector<Bytes> prefetch_sorted_rows(Execution& execution, RowSorter& sorter, size_t value_count) {
  LargeValueStore& large_values = execution.buffers.large_values;
  std::vector<Bytes> rows;
  for (size_t size = 0; rows.size() < kMaxPrefetchedRowCount && size < kMaxPrefetchedRowsSize &&
                        (rows.empty() || !large_values.is_prefetch_full());) {
    const std::optional<KeyedRow> sorted = sorter.read_next_row();
    if (!sorted) break;
    execution.start_row();
    size += sorted->row.size();
    ByteSpan row = rows.emplace_back(sorted->row);
    for (size_t count = 0; count < value_count; ++count)
      large_values.add_prefetched_value(take_row_value(row, *execution.row_arena));
  }
  large_values.prefetch_values();
  return rows;
}

bool produce_rows(const OperatorRun& run, const SortNode& sort) {
  Execution& execution = run.execution;
  const auto [begin, end] = compute_row_range(execution, sort.offset, sort.limit);
  RowSorter sorter(execution, "ORDER BY", end);
  Bytes key;
  bool has_lazy_values = false;
  run.run_input(0, [&] {
    key.clear();
    append_sort_keys(execution, sort.keys, key);
    sorter.add_row(key, [&](Bytes& row) {
      for (const size_t index : sort.registers)
        has_lazy_values |= execution.buffers.row[index].find_lazy_bytes() != nullptr;
      append_registers(execution, sort.registers, row);
    });
    return true;
  });
  sorter.sort_rows();
  // The values of the rows that OFFSET skips are not needed.
  for (uint64_t index = 0; !has_lazy_values || index < begin; ++index) {
    const std::optional<KeyedRow> sorted = sorter.read_next_row();
    if (!sorted) return true;
    if (!run.yield_row(sorted->row, sort.registers)) return false;
  }
  // The next batch is requested when the last one starts to be used.
  const auto prefetch_rows = [&] { return prefetch_sorted_rows(execution, sorter, sort.registers.size()); };
  for (std::vector<Bytes> next_rows = prefetch_rows(); !next_rows.empty();) {
    for (const Bytes& row : std::exchange(next_rows, prefetch_rows())) {
      if (!run.yield_row(row, sort.registers)) return false;
    }
  }
  return true;
}

StoredRowKey get_locked_row(const Execution& execution, const RowLock& lock, Value key) {
  return lock.table->partition_key ? split_partition_row_key(execution, key.get_bytes())
                                   : StoredRowKey{*lock.table, 0, key.get_bytes()};
}

// Returns false if SKIP LOCKED skips the current row.
bool lock_current_row(const Execution& execution, const RowLock& lock) {
  const Value key = execution.buffers.row[lock.row_key_register];
  if (key.is_null()) return true;
  const StoredRowKey row = get_locked_row(execution, lock, key);
  const ExecutionContext& context = execution.context;
  if (lock.wait_policy == LockWaitPolicy::kWait || context.lock_decisions == nullptr) {
    execution.record_requested_lock(row.table, row.key, lock.strength);
    return true;
  }
  if (context.lock_decisions->try_lock_row(context.lock_observer, row.table, row.key, lock.strength,
                                           lock.wait_policy))
    return true;
  if (lock.wait_policy == LockWaitPolicy::kSkipLocked) return false;
  throw_error(sqlstate::kLockNotAvailable, R"(could not obtain lock on row in relation "{}")",
              row.table.get_local_name());
}

bool produce_rows(const OperatorRun& run, const LockNode& locking) {
  // A repetition of SKIP LOCKED stops at its last row, so its cost does not grow with the rows added since.
  size_t remaining_count = SIZE_MAX;
  LockDecisions* decisions = run.execution.context.lock_decisions;
  for (const RowLock& lock : locking.locks) {
    if (lock.wait_policy == LockWaitPolicy::kWait || decisions == nullptr) continue;
    const size_t max_row_count = decisions->start_clause();
    if (lock.wait_policy == LockWaitPolicy::kSkipLocked && locking.can_stop_early)
      remaining_count = max_row_count;
  }
  if (remaining_count == 0) return true;
  bool needs_more_rows = true;
  bool is_running_input = true;
  // This query may itself be evaluated for a row of another SKIP LOCKED clause.
  const std::optional<uint64_t> outer_visit = decisions != nullptr ? decisions->current_visit : std::nullopt;
  const auto end_visit = [&] {
    if (decisions != nullptr) decisions->current_visit = outer_visit;
  };
  // A repetition must also reach an error of a row that this run has not locked.
  const absl::Cleanup record_scan_extent = [&] {
    end_visit();
    if (decisions != nullptr && is_running_input) decisions->require_full_scan();
  };
  run.run_input(0, [&] {
    is_running_input = false;
    end_visit();
    const bool is_skipped = !std::ranges::all_of(
        locking.locks, [&](const RowLock& lock) { return lock_current_row(run.execution, lock); });
    if (!is_skipped) needs_more_rows = run.consume_row();
    is_running_input = true;
    return is_skipped || (needs_more_rows && --remaining_count > 0);
  });
  is_running_input = false;
  return needs_more_rows;
}

bool produce_rows(const OperatorRun& run, const LimitNode& limit) {
  const auto range = compute_row_range(run.execution, limit.offset, limit.limit);
  if (range.first == range.second) return true;
  uint64_t row_count = 0;
  bool needs_more_rows = true;
  Bytes last_key;
  run.run_input(0, [&] {
    if (row_count++ < range.first) return true;
    if (!limit.tie_keys.empty() && row_count >= range.second) {
      Bytes key;
      append_sort_keys(run.execution, limit.tie_keys, key);
      if (row_count > range.second && key != last_key) return false;
      last_key = std::move(key);
    }
    needs_more_rows = run.consume_row();
    return needs_more_rows && (row_count < range.second || !limit.tie_keys.empty());
  });
  return needs_more_rows;
}

bool produce_rows(const OperatorRun& run, const MaterializeNode& materialization) {
  RowSpool rows("the input of a statement that writes");
  Bytes row;
  run.run_input(0, [&] {
    row.clear();
    append_registers(run.execution, materialization.registers, row);
    rows.add_row(row);
    return true;
  });
  return run.yield_rows(rows, materialization.registers);
}

// Not inlined into the dispatch, whose stack frame would otherwise hold the variables of every operator.
template <typename Operation>
[[gnu::noinline]] bool run_operation(const OperatorRun& run, const Operation& operation) {
  return produce_rows(run, operation);
}

bool dispatch_operation(const OperatorRun& run) {
  return std::visit([&run](const auto& operation) { return run_operation(run, operation); },
                    run.node.operation);
}

// For a node with PlanNode::effect_sites.
[[gnu::noinline]] bool produce_visited_rows(const OperatorRun& run) {
  Execution& execution = run.execution;
  const auto visit_row = [&execution](const std::pair<RowLock, EffectSite>& entry) {
    const auto& [lock, site] = entry;
    const Value key = execution.buffers.row[lock.row_key_register];
    if (key.is_null()) return true;
    const StoredRowKey row = get_locked_row(execution, lock, key);
    return execution.context.lock_decisions->visit_row(execution, site, row.table, row.key, lock.strength);
  };
  const auto consume_row = [&] {
    return !std::ranges::all_of(run.node.effect_sites, visit_row) || run.consume_row();
  };
  return dispatch_operation({execution, run.node, consume_row});
}

bool dispatch_operator(const OperatorRun& run) {
  return !run.node.effect_sites.empty() && run.execution.context.lock_decisions != nullptr
             ? produce_visited_rows(run)
             : dispatch_operation(run);
}

}  // namespace

bool run_operator(Execution& execution, const PlanNode& node, RowConsumer consume_row) {
  execution.add_cost(WorkMeter::kOperandCost);
  execution.check_stack_depth();
  if (execution.query == nullptr || execution.body.explain_mode != ExplainMode::kAnalyze)
    return dispatch_operator({execution, node, consume_row});
  OperatorStatistics& statistics = execution.query->statistics[node.id];
  ++statistics.run_count;
  return dispatch_operator({execution, node, [&] {
                              ++statistics.row_count;
                              return consume_row();
                            }});
}

}  // namespace redoguard::sql
