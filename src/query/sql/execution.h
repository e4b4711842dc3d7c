#pragma once

// The state of one running statement, and the executors of the statement kinds.

#include <absl/functional/function_ref.h>

#include "query/sql/large_value_store.h"
#include "query/sql/plan_body.h"
#include "query/tree/leaf_request.h"
#include "query/tree/node.h"
#include "query/tree/tree_store.h"

namespace redoguard::sql {

struct ExecutionBuffers {
  TreeStore store;
  LargeValueStore large_values;
  Arena statement_arena;
  Arena row_arena;  // Released before each row.
  std::vector<Value> slots;
  std::vector<Value> row;  // What kColumn reads.
  ByteSpan row_value;      // The encoding of `row`.
  std::vector<Value> new_row;
  std::vector<Value> results;
  std::vector<RowAddress> row_addresses;
  std::vector<Entry> row_entries;  // These two have the rest of each inserted row of `row_addresses`.
  std::vector<ByteSpan> row_index_entries;
  Bytes key;  // Of the row that is looked up or inserted.
  Bytes proposed_value;
  Bytes proposed_entries;  // These buffers hold encoded index entries.
  Bytes old_entries;
  Bytes new_entries;
  Bytes entry_key;
  Bytes entry_value;
  Bytes new_key;
  Bytes new_value;
};

// Prepares the buffers for a statement, and shrinks them at its end.
class Execution : public WorkMeter {
 public:
  // `run` is nullptr for a precomputation, which reads no page.
  Execution(const Plan& executed_plan, ExecutionBuffers& reused_buffers, ExecutionContext& execution_context,
            const RunContext* run, RowSink* row_sink);
  Execution(const Execution&) = delete;
  Execution& operator=(const Execution&) = delete;
  ~Execution() override;

  // Releases the values of the previous row, and counts the next one as work.
  void start_row() {
    buffers.row_arena.release_memory();
    add_cost(kRowCost);
    if (std::exchange(load_count_, buffers.large_values.get_load_count()) !=
        buffers.large_values.get_load_count())
      buffers.store.release_memory();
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
  [[nodiscard]] bool reads_csv() const { return plan.kind == StatementKind::kCopyFrom && body.copy.is_csv; }

  const Plan& plan;
  const PlanBody& body;
  ExecutionBuffers& buffers;
  ExecutionContext& context;
  RowSink* const sink;
  std::optional<ByteSpan> precomputed_key;      // From encode_first_key.
  std::span<const RowAddress> index_addresses;  // Hints for the first index entries that it inserts.
  // Of the current CSV row, in decimal. Empty before the first quoted line break: the row count gives it.
  ByteSpan csv_line_number;

 private:
  void report_work(size_t unit_count) override;

  uint64_t load_count_ = 0;
};

// Encodes into `buffers.key` the key of a source with is_single_key, or else where one of its ranges starts.
// Returns false if a part of that is NULL.
[[nodiscard]] bool encode_first_key(Execution& execution, const RowSource& source);
// Loads each qualifying row into `buffers.row` and calls `visit_row` with its key, until that returns false.
// The visitor may replace or erase the row; the loaded values are invalid after its first call on the store.
void scan_rows(Execution& execution, const RowSource& source,
               absl::FunctionRef<bool(ByteSpan key)> visit_row);
// Loads each group that satisfies HAVING into `buffers.row` and calls `visit_group`, until that returns
// false.
void scan_groups(Execution& execution, const RowSource& source, const Grouping& grouping,
                 absl::FunctionRef<bool()> visit_group);

struct ProposedRow {
  ByteSpan key;  // Empty for a table without a primary key.
  ByteSpan value;
  ByteSpan index_entries;  // One for each index of the table, from append_index_entry with `key`.
};

// Evaluates, checks and encodes each row of an INSERT or of `copy_batch`, without reading a page.
// See append_stored_value for `request_values`.
void encode_proposed_rows(Execution& execution, const InsertPlan& insert, ByteSpan copy_batch,
                          Bytes* request_values, absl::FunctionRef<void(const ProposedRow&)> consume_row);

// The indexes of the first row and after the last one that OFFSET and LIMIT select.
[[nodiscard]] std::pair<uint64_t, uint64_t> compute_row_range(Value offset, Value limit);

// These return the row count of the command tag.
uint64_t execute_system_query(Execution& execution, const SystemPlan& plan);
uint64_t execute_select(Execution& execution, const SelectPlan& select);
uint64_t execute_insert(Execution& execution, const InsertPlan& insert, ByteSpan copy_batch);
// `rows` holds the fields of each ProposedRow as byte strings, the last only if the table has an index.
uint64_t execute_precomputed_insert(Execution& execution, const InsertPlan& insert, ByteSpan rows);
uint64_t execute_modification(Execution& execution, const ModifyPlan& modify);
// See ExecutionContext::allows_pending_change.
uint64_t execute_schema_change(Execution& execution, const SchemaPlan& change);

[[nodiscard]] SqlError make_duplicate_key_error(const Table& table, ByteSpan key, TimeZone time_zone);

}  // namespace redoguard::sql
