// Runs the parts of a statement in their order.

#include "query/sql/catalog/schema_statement.h"
#include "query/sql/executor/shared_rows.h"
#include "query/sql/executor/trigger_executor.h"
#include "query/sql/routine/routine_frame.h"

namespace redoguard::sql {
namespace {

// Keeps the rows of RETURNING for the scans of an item of WITH.
class BufferingSink final : public RowSink {
 public:
  // Without `rows` it discards them.
  BufferingSink(Execution& execution, RowBuffer* rows) : execution_(execution), rows_(rows) {}

  void write_row(std::span<const Value> values) override {
    if (rows_ == nullptr) return;
    Bytes row;
    for (const Value value : values) append_row_value(execution_, value, row);
    rows_->add_row(row);
  }

 private:
  Execution& execution_;
  RowBuffer* rows_;
};

void execute_with_write(Execution& execution, const WithWrite& write, RowBuffer* rows) {
  BufferingSink sink(execution, rows);
  if (const auto* insert = std::get_if<InsertPlan>(&write.operation)) {
    execute_insert(execution, *insert, {}, sink);
  } else {
    execute_modification(execution, std::get<ModifyPlan>(write.operation), sink);
  }
}

// As in PostgreSQL, the writes whose rows nothing reads run after the statement, in reverse order.
uint64_t execute_with_writes(Execution& execution, ByteSpan copy_batch, RowSink& sink) {
  const std::vector<WithWrite>& writes = execution.body.writes;
  for (size_t index = 0; index < writes.size(); ++index) {
    if (!writes[index].is_read) continue;
    std::unique_ptr<RowBuffer>& rows = execution.query->write_rows[index];
    rows = std::make_unique<RowBuffer>("a WITH query");
    execute_with_write(execution, writes[index], rows.get());
    // PostgreSQL writes each row when it is read, so currval would be that row's value.
    if (writes[index].precedes_currval && rows->get_rows().size() > 1)
      throw_unsupported(
          fmt::format("currval or lastval beside the rows of the WITH query {}", writes[index].name));
  }
  const uint64_t row_count = execute_operation(execution, copy_batch, sink);
  for (size_t index = writes.size(); index-- > 0;) {
    if (!writes[index].is_read) execute_with_write(execution, writes[index], nullptr);
  }
  for (const std::unique_ptr<SharedRows>& rows : execution.query->shared_rows) {
    if (rows != nullptr) rows->check_unread_rows();
  }
  return row_count;
}

uint64_t execute_query(Execution& execution, const QueryPlan& query, RowSink& sink) {
  std::optional<NestedFrame> frame;
  if (execution.query != nullptr) frame.emplace(execution);
  uint64_t row_count = 0;
  run_operator(execution, query.root, [&] {
    sink.write_row(execution.get_registers(query.outputs));
    ++row_count;
    return sink.needs_rows;
  });
  return row_count;
}

}  // namespace

uint64_t execute_operation(Execution& execution, ByteSpan copy_batch, RowSink& sink) {
  const auto& operation = execution.body.operation;
  if (const auto* modify = std::get_if<ModifyPlan>(&operation))
    return execute_modification(execution, *modify, sink);
  if (const auto* query = std::get_if<QueryPlan>(&operation)) return execute_query(execution, *query, sink);
  if (const auto* insert = std::get_if<InsertPlan>(&operation))
    return execute_insert(execution, *insert, copy_batch, sink);
  const std::string& text = std::get<SchemaPlan>(operation).text;
  if (execution.plan.kind == StatementKind::kTruncate) return execute_truncation(execution, text);
  return execute_schema_statement(execution.buffers.store, text, execution.context);
}

uint64_t execute_compound_statement(Execution& execution, ByteSpan copy_batch, RowSink& sink) {
  QueryState state(execution);
  const ExplainMode mode = execution.body.explain_mode;
  if (execution.body.has_unexpected_effect) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "a function of this statement has started to write or to lock rows; prepare it again", {},
                   {.routine = "RevalidateCachedQuery"});
  }
  if (execution.body.is_anonymous_block) {
    run_function(execution, execution.body.functions[0], {}, [](std::span<const Value> /*values*/) {});
    return 0;
  }
  if (execution.body.created_table) {
    const Table* table = create_result_table(execution);
    if (table == nullptr) return 0;
    return insert_result_rows(execution, *table,
                              [&](RowSink& table_sink) { execute_with_writes(execution, {}, table_sink); });
  }
  if (mode == ExplainMode::kNone) {
    const uint64_t row_count = execute_with_writes(execution, copy_batch, sink);
    // The row count of a schema change would identify a pending change.
    return execution.context.pending_change_id != 0 ? 0 : row_count;
  }
  BufferingSink discarding_sink(execution, nullptr);
  if (mode == ExplainMode::kAnalyze) execute_with_writes(execution, copy_batch, discarding_sink);
  return explain_plan(execution, sink);
}

}  // namespace redoguard::sql
