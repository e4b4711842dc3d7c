#pragma once

// An operator pushes its rows: it writes the registers of one, and calls its consumer. The values stay valid
// during that call. An operator that reads further rows meanwhile does so in a NestedFrame. Each source of
// rows calls Execution::start_row, which meters it.

#include <algorithm>

#include "query/sql/executor/query_state.h"

namespace redoguard::sql {

// Returns whether it needs more rows.
using RowConsumer = absl::FunctionRef<bool()>;

// Returns false if `consume_row` has.
bool run_operator(Execution& execution, const PlanNode& node, RowConsumer consume_row);

// One run of an operator.
struct OperatorRun {
  bool run_input(size_t index, RowConsumer consume_input_row) const {
    return run_operator(execution, node.inputs[index], consume_input_row);
  }

  // These yield rows that append_registers has encoded.
  template <typename Registers>
  [[nodiscard]] bool yield_row(ByteSpan row, const Registers& registers) const {
    execution.start_row();
    load_registers(execution, registers, row);
    return consume_row();
  }
  template <typename Registers>
  [[nodiscard]] bool yield_rows(std::span<const ByteSpan> rows, const Registers& registers) const {
    return std::ranges::all_of(rows, [&](ByteSpan row) { return yield_row(row, registers); });
  }
  template <typename Registers>
  [[nodiscard]] bool yield_rows(RowSpool& rows, const Registers& registers) const {
    return rows.visit_rows([&](ByteSpan row) { return yield_row(row, registers); });
  }

  Execution& execution;
  const PlanNode& node;
  RowConsumer consume_row;
};

// In source_operators.cc.
bool produce_rows(const OperatorRun& run, const ValuesNode& values);
bool produce_rows(const OperatorRun& run, const TableScanNode& scan);
bool produce_table_rows(const OperatorRun& run, const TableScanNode& scan);  // It has no partitions.
bool produce_rows(const OperatorRun& run, const ReplicationScanNode& scan);
bool produce_rows(const OperatorRun& run, const SystemScanNode& scan);
bool produce_rows(const OperatorRun& run, const FunctionScanNode& scan);
bool produce_rows(const OperatorRun& run, const WorkingTableNode& scan);
bool produce_rows(const OperatorRun& run, const ProjectSetNode& projection);

// In shared_rows.cc.
bool produce_rows(const OperatorRun& run, const WithScanNode& scan);

// In join_operators.cc.
bool produce_rows(const OperatorRun& run, const JoinNode& join);
bool produce_rows(const OperatorRun& run, const HashLookupNode& lookup);
bool produce_rows(const OperatorRun& run, const FullJoinNode& join);

// In set_operators.cc.
bool produce_rows(const OperatorRun& run, const DistinctNode& distinct);
bool produce_rows(const OperatorRun& run, const AppendNode& append);
bool produce_rows(const OperatorRun& run, const SetOperationNode& operation);
bool produce_rows(const OperatorRun& run, const RecursiveUnionNode& recursion);

// In aggregate_operator.cc and window_operator.cc.
bool produce_rows(const OperatorRun& run, const AggregateNode& aggregation);
bool produce_rows(const OperatorRun& run, const WindowNode& window);

// Sets `arguments` to the values of those of `aggregate` for the current row. Returns false if FILTER rejects
// it.
[[nodiscard]] bool evaluate_aggregate_arguments(Execution& execution, const Aggregate& aggregate,
                                                std::vector<Value>& arguments);

// In explain.cc. Passes the lines of the plan to the sink, and returns their number.
uint64_t explain_plan(Execution& execution, RowSink& sink);

}  // namespace redoguard::sql
