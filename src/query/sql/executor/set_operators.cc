// DISTINCT, UNION, INTERSECT, EXCEPT and recursion.

#include "query/sql/executor/operators.h"
#include "query/sql/executor/set_filter.h"

namespace redoguard::sql {
namespace {

// Encodes the values of some expressions for the current row.
class RowKeyEncoder {
 public:
  RowKeyEncoder(Execution& execution, std::span<const SortKey> keys) : execution_(execution), keys_(keys) {}

  // Valid until the next call.
  ByteSpan encode_key() {
    key_.clear();
    append_sort_keys(execution_, keys_, key_);
    return key_;
  }

 private:
  Execution& execution_;
  std::span<const SortKey> keys_;
  Bytes key_;
};

// Yields the rows of the first input that `filter` selects.
template <typename Registers>
bool filter_left_rows(const OperatorRun& run, SetFilter& filter, RowKeyEncoder& encoder,
                      const Registers& registers) {
  const auto append_row = [&](Bytes& row) { append_registers(run.execution, registers, row); };
  return run.run_input(0, [&] {
    return !filter.add_left_row(encoder.encode_key(), append_row) || run.consume_row();
  }) && filter.visit_deferred_rows([&](ByteSpan row) { return run.yield_row(row, registers); });
}

}  // namespace

bool produce_rows(const OperatorRun& run, const DistinctNode& distinct) {
  SetFilter filter(run.execution, "DISTINCT or UNION", {});
  RowKeyEncoder encoder(run.execution, distinct.keys);
  return filter_left_rows(run, filter, encoder, distinct.registers);
}

bool produce_rows(const OperatorRun& run, const AppendNode& /*append*/) {
  for (size_t index = 0; index < run.node.inputs.size(); ++index) {
    if (!run.run_input(index, run.consume_row)) return false;
  }
  return true;
}

bool produce_rows(const OperatorRun& run, const SetOperationNode& operation) {
  SetFilter filter(run.execution, "INTERSECT or EXCEPT",
                   {operation.is_intersection, operation.keeps_duplicates});
  RowKeyEncoder encoder(run.execution, operation.keys);
  run.run_input(1, [&] {
    filter.add_right_key(encoder.encode_key());
    return true;
  });
  return filter_left_rows(run, filter, encoder, operation.columns);
}

bool produce_rows(const OperatorRun& run, const RecursiveUnionNode& recursion) {
  constexpr std::string_view kOperation = "a recursive query";
  Execution& execution = run.execution;
  KeyTable keys(kOperation);
  std::optional<RowKeyEncoder> encoder;
  if (recursion.distinct_keys) encoder.emplace(execution, *recursion.distinct_keys);
  auto new_rows = std::make_unique<RowBuffer>(kOperation);
  Bytes row;
  const auto add_row = [&] {
    if (encoder && !keys.add_key(encoder->encode_key()).second) return true;
    row.clear();
    append_registers(execution, recursion.columns, row);
    new_rows->add_row(row);
    return run.consume_row();
  };
  if (!run.run_input(0, add_row)) return false;
  // A missing page reads as no row, which could keep the recursion from ending.
  while (!new_rows->get_rows().empty() && !execution.is_incomplete()) {
    const auto working_table = std::exchange(new_rows, std::make_unique<RowBuffer>(kOperation));
    execution.query->working_tables[recursion.working_table_id] = working_table.get();
    if (!run.run_input(1, add_row)) return false;
  }
  return true;
}

}  // namespace redoguard::sql
