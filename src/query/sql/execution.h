#pragma once

// The state of one running statement, and the executors of the statement kinds.

#include <absl/functional/function_ref.h>

#include "query/sql/plan_body.h"
#include "query/tree/tree_store.h"

namespace redoguard::sql {

struct ExecutionBuffers {
  TreeStore store;
  Arena statement_arena;
  Arena row_arena;  // Released before each row.
  std::vector<Value> slots;
  std::vector<Value> row;  // What kColumn reads.
  std::vector<Value> new_row;
  std::vector<Value> results;
  Bytes key;  // Of the row that is looked up or inserted.
  Bytes new_key;
  Bytes new_value;
};

struct Execution {
  // Releases the values of the previous row and periodically checks for cancellation.
  void start_row() {
    buffers.row_arena.release_memory();
    if (++started_row_count % 1024 == 0 && context.session != nullptr) context.session->check_for_interrupt();
  }
  [[nodiscard]] Value evaluate_expression(const Expression& expression) const {
    return Evaluator{context, buffers.row_arena, buffers.slots, buffers.row}.evaluate_expression(expression);
  }
  [[nodiscard]] bool satisfies_condition(const std::optional<Expression>& condition) const {
    return !condition || evaluate_expression(*condition).is_true();
  }
  // The result is valid until the next call or start_row.
  std::span<const Value> evaluate_targets(const std::vector<Expression>& targets) const;
  // Decodes into `buffers.row`.
  void load_row(const Table& table, ByteSpan key, ByteSpan value) const;

  const Plan& plan;
  const PlanBody& body;
  ExecutionBuffers& buffers;
  ExecutionContext& context;
  RowSink& sink;
  size_t started_row_count = 0;
};

// Loads each qualifying row into `buffers.row` and calls `visit_row` with its key, until that returns false.
// The visitor may replace or erase the row; the loaded values are invalid after its first call on the store.
void scan_rows(Execution& execution, const RowSource& source,
               absl::FunctionRef<bool(ByteSpan key)> visit_row);
// Loads each group that satisfies HAVING into `buffers.row` and calls `visit_group`, until that returns
// false.
void scan_groups(Execution& execution, const RowSource& source, const Grouping& grouping,
                 absl::FunctionRef<bool()> visit_group);

// These return the row count of the command tag.
uint64_t execute_select(Execution& execution, const SelectPlan& select);
uint64_t execute_insert(Execution& execution, const InsertPlan& insert);
uint64_t execute_copy_batch(Execution& execution, const InsertPlan& insert, ByteSpan batch);
uint64_t execute_modification(Execution& execution, const ModifyPlan& modify);
void execute_schema_change(Execution& execution, const SchemaPlan& change);

[[nodiscard]] SqlError make_duplicate_key_error(const Table& table, ByteSpan key, TimeZone time_zone);

}  // namespace redoguard::sql
