#include "query/sql/executor/shared_rows.h"

namespace redoguard::sql {
namespace {

bool stream_rows(const OperatorRun& run, const QueryPlan& query, RegisterRange columns) {
  Execution& execution = run.execution;
  return run_operator(execution, query.root, [&] {
    execution.add_cost(columns.size() * WorkMeter::kOperandCost);
    std::ranges::copy(execution.get_registers(query.outputs), execution.get_registers(columns).begin());
    return run.consume_row();
  });
}

}  // namespace

SharedRows::SharedRows(Execution& execution, const SharedQuery& query)
    : query_(query), effects_(*execution.query) {
  Bytes row;
  try {
    run_operator(execution, query.plan.root, [&] {
      row.clear();
      append_registers(execution, query.plan.outputs, row);
      rows_.add_row(row);
      effects_.finish_row();
      return true;
    });
  } catch (SqlError& error) {
    effects_.finish_row();
    // After an error, neither the writes nor the state of the query's operators can be used again.
    if (!error.is_data_dependent() || query.is_correlated || effects_.has_write_after(0)) throw;
    error_ = std::move(error);
  }
  effects_.finish_row();
}

bool SharedRows::yield_rows(const OperatorRun& run, RegisterRange columns) {
  uint64_t row_count = 0;
  if (!rows_.visit_rows([&](ByteSpan row) {
        read_row_count_ = std::max(read_row_count_, ++row_count);
        return run.yield_row(row, columns);
      }))
    return false;
  if (error_) throw SqlError(*error_);
  read_row_count_ = row_count + 1;
  return true;
}

void SharedRows::check_unread_rows() const {
  if (!effects_.has_write_after(read_row_count_)) return;
  throw_unsupported(
      fmt::format("a function that writes for unread rows of the shared WITH query {}", query_.name));
}

bool produce_rows(const OperatorRun& run, const WithScanNode& scan) {
  Execution& execution = run.execution;
  if (scan.is_write) return run.yield_rows(execution.query->write_rows[scan.index]->get_rows(), scan.columns);
  const SharedQuery& query = execution.body.shared_queries[scan.index];
  if (query.is_streamed) return stream_rows(run, query.plan, scan.columns);
  std::unique_ptr<SharedRows> own_rows;
  std::unique_ptr<SharedRows>& rows =
      query.is_correlated ? own_rows : execution.query->shared_rows[scan.index];
  if (rows == nullptr) rows = std::make_unique<SharedRows>(execution, query);
  return rows->yield_rows(run, scan.columns);
}

}  // namespace redoguard::sql
