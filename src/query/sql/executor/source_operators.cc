// The operators that read no other operator's rows, and set-returning functions.

#include <algorithm>

#include "query/sql/executor/hidden_changes.h"
#include "query/sql/executor/operators.h"
#include "query/sql/executor/partition_scan.h"
#include "query/sql/types/numeric.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

// The rows of a relation of the system catalog are generated once per statement.
struct SystemScanState final : OperatorState {
  std::optional<RowBuffer> rows;
};

bool yield_loaded_row(const OperatorRun& run, const TableScanNode& scan, ByteSpan key) {
  if (scan.row_key_register) run.execution.buffers.row[*scan.row_key_register] = Value::make_bytes(key);
  return run.consume_row();
}

// Yields the previous versions of the rows that the scan has skipped.
bool yield_changed_rows(const OperatorRun& run, const TableScanNode& scan) {
  Execution& execution = run.execution;
  const RowSource& source = scan.source;
  const ChangedRows* changes =
      execution.query != nullptr ? execution.query->find_changed_rows(source.table_index) : nullptr;
  const auto yield_own_row = [&](ByteSpan key, ByteSpan row) {
    if (row.empty()) return true;
    load_registers(execution,
                   RegisterRange{source.first_register, source.first_register + source.table->columns.size()},
                   row);
    return !execution.satisfies_condition(scan.complete_filter) || yield_loaded_row(run, scan, key);
  };
  if (changes != nullptr && !changes->visit_rows(execution, source, yield_own_row)) return false;
  const HiddenChanges* hidden = find_hidden_changes(execution, *source.table);
  return hidden == nullptr || hidden->visit_moved_rows(execution, source, [&](ByteSpan key) {
    return !execution.satisfies_condition(scan.complete_filter) || yield_loaded_row(run, scan, key);
  });
}

// The rows that the scan can no longer find follow the others, so they would be out of order.
void check_scan_order(Execution& execution, const TableScanNode& scan) {
  const HiddenChanges* hidden = find_hidden_changes(execution, *scan.source.table);
  const auto is_rejected = [&](ByteSpan /*key*/) {
    return !execution.satisfies_condition(scan.complete_filter);
  };
  if (hidden == nullptr || hidden->visit_moved_rows(execution, scan.source, is_rejected)) return;
  throw_unsupported(fmt::format(
      "reading \"{}\" in the order of a key after a function of the statement has changed that key",
      scan.source.table->get_local_name()));
}

// The state of one set-returning function for one input row. Its arguments outlive it.
class SetGenerator {
 public:
  SetGenerator(Execution& execution, const SetFunction& function)
      : execution_(execution), function_(function) {
    for (size_t index = 0; index < function.arguments.size(); ++index) {
      arguments_.at(index) = execution.evaluate_expression(function.arguments[index]);
      is_finished_ |= arguments_.at(index).is_null();
    }
    if (is_finished_) return;
    if (function.arguments.size() == 1) {
      elements_ = arguments_[0].get_bytes();
      return;
    }
    const TypeId step_type = function.arguments[2].type.id;
    Arena& arena = *execution.row_arena;
    direction_ = compare_values(step_type, arguments_[2], parse_text_value(step_type, "0", {}, arena));
    if (direction_ == 0) throw_error(sqlstate::kInvalidParameterValue, "step size cannot equal zero");
  }

  // Writes the next value, or NULL at the end. Returns false then.
  bool advance_value() {
    Value& result = execution_.buffers.row[function_.result_register];
    const TypeId type = get_base_type(function_.arguments[0].type.id);
    if (function_.arguments.size() == 1) {
      is_finished_ = elements_.empty();
      result = is_finished_ ? Value() : take_encoded_value(get_element_type(type), elements_);
      return !is_finished_;
    }
    if (!is_finished_ && std::exchange(is_started_, true)) advance_series(result);
    is_finished_ =
        is_finished_ || compare_values(type, arguments_[0], arguments_[1]) * (direction_ < 0 ? -1 : 1) > 0;
    result = is_finished_ ? Value() : arguments_[0];
    return !is_finished_;
  }

 private:
  void advance_series(Value& result) {
    Value& current = arguments_[0];
    if (!function_.next_value) {
      int64_t next = 0;
      is_finished_ = __builtin_add_overflow(current.get_integer(), arguments_[2].get_integer(), &next);
      current = Value::make_integer(next);
      return;
    }
    result = current;
    execution_.buffers.row[function_.result_register + 1] = arguments_[2];
    current = execution_.evaluate_expression(*function_.next_value);
    if (current.get_size() != 0) current = Value::make_bytes(current_bytes_.assign(current.get_bytes()));
  }

  Execution& execution_;
  const SetFunction& function_;
  std::array<Value, 3> arguments_;  // The first of a series is its current value.
  Bytes current_bytes_;
  ByteSpan elements_;
  int direction_ = 0;
  bool is_started_ = false;
  bool is_finished_ = false;
};

}  // namespace

bool produce_rows(const OperatorRun& run, const ValuesNode& values) {
  Execution& execution = run.execution;
  return std::ranges::all_of(values.rows, [&](const std::vector<Expression>& row) {
    execution.start_row();
    execution.add_cost(row.size() * WorkMeter::kOperandCost);
    Value* result = execution.buffers.row.data() + values.first_register;
    for (const Expression& value : row) *result++ = execution.evaluate_expression(value);
    return run.consume_row();
  });
}

bool produce_rows(const OperatorRun& run, const TableScanNode& scan) {
  const bool needs_more_rows =
      scan.source.table->partition_key ? produce_partition_rows(run, scan) : produce_table_rows(run, scan);
  if (run.execution.query != nullptr) ++run.execution.query->finished_scan_counts[scan.source.table_index];
  return needs_more_rows;
}

bool produce_table_rows(const OperatorRun& run, const TableScanNode& scan) {
  bool needs_more_rows = true;
  scan_rows(run.execution, scan.source,
            [&](ByteSpan key) { return needs_more_rows = yield_loaded_row(run, scan, key); });
  if (scan.is_ordered) check_scan_order(run.execution, scan);
  return needs_more_rows && yield_changed_rows(run, scan);
}

bool produce_rows(const OperatorRun& run, const ReplicationScanNode& scan) {
  Execution& execution = run.execution;
  if (execution.context.session == nullptr)
    throw_unsupported("redoguard_replication in a transaction that writes");
  const auto make_scn = [](std::optional<Scn> scn) {
    return scn ? Value::make_integer(static_cast<int64_t>(scn->value)) : Value();
  };
  const auto make_milliseconds = [&execution](std::optional<Duration> lag) {
    return lag ? execution.row_arena->copy_bytes(make_numeric(*lag / 1us, 3)) : Value();
  };
  return std::ranges::all_of(
      execution.context.session->fetch_replication_rows(), [&](const ReplicationRow& row) {
        execution.start_row();
        const std::array values{Value::make_bytes(row.site),
                                Value::make_bytes(row.role),
                                Value::make_integer(row.stream),
                                row.shipper ? Value::make_integer(*row.shipper) : Value(),
                                make_scn(row.durable_scn),
                                make_scn(row.published_scn),
                                make_milliseconds(row.transport_lag),
                                make_milliseconds(row.apply_lag)};
        std::ranges::copy(values, execution.buffers.row.data() + scan.first_register);
        return run.consume_row();
      });
}

bool produce_rows(const OperatorRun& run, const SystemScanNode& scan) {
  Execution& execution = run.execution;
  if (scan.relation->add_rows == nullptr) return true;
  std::optional<RowBuffer>& rows = execution.query->get_state<SystemScanState>(run.node.id).rows;
  if (!rows) {
    rows.emplace("a system catalog query");
    std::vector<bool> is_used(scan.columns.size());
    for (const size_t index : scan.registers) is_used[index - scan.columns.begin] = true;
    const auto add_row = [&](std::span<const Value> values) {
      execution.add_cost(values.size() * WorkMeter::kOperandCost);
      Bytes row;
      for (const size_t index : scan.registers)
        append_row_value(execution, values[index - scan.columns.begin], row);
      rows->add_row(row);
    };
    SystemExecution system_execution = execution.query->make_system_execution(*execution.row_arena);
    SystemRowWriter writer(*scan.relation, system_execution, std::move(is_used), add_row);
    scan.relation->add_rows(writer);
    writer.finish_row();
  }
  return run.yield_rows(rows->get_rows(), scan.registers);
}

bool produce_rows(const OperatorRun& run, const FunctionScanNode& scan) {
  Execution& execution = run.execution;
  RowBuffer rows("the result of a function");
  const Evaluator evaluator{execution.context, *execution.row_arena, execution.buffers.slots,
                            execution.buffers.row};
  run_stored_call(execution, scan.call, evaluator, [&](ByteSpan row) {
    if (!scan.has_ordinality) return rows.add_row(row);
    Bytes numbered_row(row);
    append_row_value(execution, Value::make_integer(std::ssize(rows.get_rows()) + 1), numbered_row);
    rows.add_row(numbered_row);
  });
  return run.yield_rows(rows.get_rows(), scan.columns);
}

bool produce_rows(const OperatorRun& run, const WorkingTableNode& scan) {
  return run.yield_rows(run.execution.query->working_tables.at(scan.working_table_id)->get_rows(),
                        scan.columns);
}

bool produce_rows(const OperatorRun& run, const ProjectSetNode& projection) {
  Execution& execution = run.execution;
  return run.run_input(0, [&] {
    std::deque<SetGenerator> generators;
    for (const SetFunction& function : projection.functions) generators.emplace_back(execution, function);
    const NestedFrame frame(execution);
    for (int64_t row_number = 1;; ++row_number) {
      execution.start_row();
      execution.add_cost(generators.size() * WorkMeter::kOperandCost);
      bool has_value = false;
      for (SetGenerator& generator : generators) has_value |= generator.advance_value();
      if (!has_value) return true;
      if (projection.ordinality_register)
        execution.buffers.row[*projection.ordinality_register] = Value::make_integer(row_number);
      if (!run.consume_row()) return false;
    }
  });
}

}  // namespace redoguard::sql
