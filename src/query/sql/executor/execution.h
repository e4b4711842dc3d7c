#pragma once

// The state of one running statement, and the executors of the statement kinds.

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <set>

#include "query/sql/executor/executor.h"
#include "query/sql/executor/reference_queue.h"
#include "query/sql/planner/plan_body.h"
#include "query/sql/table/large_value_store.h"
#include "query/sql/table/placement_stamps.h"
#include "query/tree/leaf_request.h"
#include "query/tree/node.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {

class QueryState;
struct TriggerQueue;

// What the current row of one level of nesting owns, in a plan without is_simple.
struct RowFrame {
  Arena arena;
  Bytes key;
  Bytes value;  // A copy, because the next call on the store invalidates the bytes of a page.
  std::vector<RowAddress> addresses;
};

struct ExecutionBuffers {
  [[nodiscard]] size_t get_arena_size() const;

  TreeStore store;
  LargeValueStore large_values;
  Arena statement_arena;
  Arena row_arena;  // Released before each row.
  std::vector<Value> slots;
  std::vector<Value> row;  // The registers, which kColumn reads.
  ByteSpan row_value;      // The encoding of the row that a write changes.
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
  Bytes old_value;
  Bytes new_key;
  Bytes new_value;
  ReferenceQueue references;
  std::unique_ptr<TriggerQueue> triggers;      // Only during a statement that has used it.
  std::unique_ptr<PlanCache> reference_plans;  // These two are for ReferenceEnforcer.
  // They own the tables to which events and a RowLockObserver point.
  std::set<PlanPointer> used_reference_plans;
  absl::flat_hash_set<std::shared_ptr<const Table>> used_partitions;  // Likewise.
  std::unique_ptr<Executor> nested_executor;                          // See QueryState::get_nested_executor.
  std::vector<std::unique_ptr<RowFrame>> frames;                      // See NestedFrame.
};

// Prepares the buffers for a statement, and shrinks them at its end.
class Execution : public WorkMeter {
 public:
  // `run` is nullptr for a precomputation, which reads no page.
  Execution(const Plan& executed_plan, ExecutionBuffers& reused_buffers, ExecutionContext& execution_context,
            const RunContext* run);
  Execution(const Execution&) = delete;
  Execution& operator=(const Execution&) = delete;
  ~Execution() override;

  // Releases the values of the previous row, and counts the next one as work.
  void start_row() {
    row_arena->release_memory();
    add_cost(kRowCost);
    if (std::exchange(load_count_, buffers.large_values.get_load_count()) !=
        buffers.large_values.get_load_count())
      buffers.store.release_memory();
  }
  [[nodiscard]] Value evaluate_expression(const Expression& expression) const {
    return Evaluator{context, *row_arena, buffers.slots, buffers.row}.evaluate_expression(expression);
  }
  [[nodiscard]] bool satisfies_condition(const std::optional<Expression>& condition) const {
    return !condition || evaluate_expression(*condition).is_true();
  }
  // The result is valid until the next call or start_row.
  std::span<const Value> evaluate_targets(const std::vector<Expression>& targets) const;
  [[nodiscard]] std::span<Value> get_registers(RegisterRange range) const {
    return std::span(buffers.row).subspan(range.begin, range.size());
  }
  // Decodes into the first registers.
  void load_row(const Table& table, ByteSpan key, ByteSpan value) const;
  // For the large values of an element of PlanBody::tables.
  [[nodiscard]] ValueLoader& get_loader(size_t table_index) const {
    return query == nullptr ? buffers.large_values : get_table_loader(table_index);
  }
  [[nodiscard]] Bytes& get_key_buffer() const { return frame != nullptr ? frame->key : buffers.key; }
  void record_row_lock(const Table& table, ByteSpan key, LockStrength strength) const {
    if (context.lock_observer == nullptr) return;
    if (caller != nullptr && body.returns_modified_rows)
      return context.lock_observer->record_returned_row_lock(table, key, strength);
    context.lock_observer->record_row_lock(table, key, strength);
  }
  void record_requested_lock(const Table& table, ByteSpan key, LockStrength strength) const {
    if (context.lock_observer != nullptr) context.lock_observer->record_requested_lock(table, key, strength);
  }
  void record_table_use(const Table& table) const {
    if (context.placement_stamps != nullptr) context.placement_stamps->add_table(table);
  }
  [[nodiscard]] bool is_writing() const {
    return plan.kind != StatementKind::kSelect && plan.kind != StatementKind::kCopyTo;
  }
  [[nodiscard]] bool is_incomplete() const { return buffers.store.get_run().control.is_incomplete(); }
  void record_unique_key(const Table& table, const TreeId& tree, ByteSpan key, UniqueKeyAccess access) const {
    if (context.lock_observer != nullptr) context.lock_observer->record_unique_key(table, tree, key, access);
  }
  [[nodiscard]] bool reads_csv() const { return plan.kind == StatementKind::kCopyFrom && body.copy.is_csv; }

  const Plan& plan;
  const PlanBody& body;
  ExecutionBuffers& buffers;
  ExecutionContext& context;
  const Execution* caller = nullptr;  // For a statement of a routine: the one that has called it.
  RoleId role_id = context.role_id;   // Inside a function with SECURITY DEFINER, its owner.
  bool is_firing_trigger = false;
  bool is_calling_stable_function = false;  // Valid while a statement of a routine runs for it.
  bool has_finished_writes = false;         // It only fires the AFTER triggers of its plan.
  // While it calls a routine: the values and variables of that call and of all enclosing ones.
  size_t call_memory_size = 0;
  QueryState* query = nullptr;  // These two are nullptr in a simple plan.
  RowFrame* frame = nullptr;
  Arena* row_arena = &buffers.row_arena;        // That of `frame`, while there is one.
  std::optional<ByteSpan> precomputed_key;      // From encode_first_key.
  std::span<const RowAddress> index_addresses;  // Hints for the first index entries that it inserts.
  // Of the current CSV row, in decimal. Empty before the first quoted line break: the row count gives it.
  ByteSpan csv_line_number;

 private:
  void report_work(size_t unit_count) override;
  [[nodiscard]] ValueLoader& get_table_loader(size_t table_index) const;

  uint64_t load_count_ = 0;
};

// Encodes into the key buffer the key of a source with is_single_key, or else where one of its ranges starts.
// Returns false if a part of that is NULL.
[[nodiscard]] bool encode_first_key(Execution& execution, const RowSource& source);
// Whether the conjuncts of `condition` that read no row hold. They may guard the expressions of the keys.
[[nodiscard]] bool satisfies_invariant_conjuncts(const Execution& execution, const Expression& condition);
// Calls `visit_range` for each range that the key conditions of `source` select, in its direction, until that
// returns false. Returns false then.
bool visit_key_ranges(Execution& execution, const RowSource& source,
                      absl::FunctionRef<bool(const KeyRange&)> visit_range);
// Loads each qualifying row into its registers and calls `visit_row` with its key, until that returns false.
// The visitor may replace or erase the row; the loaded values are invalid after its first call on the store.
void scan_rows(Execution& execution, const RowSource& source,
               absl::FunctionRef<bool(ByteSpan key)> visit_row);
struct ProposedRow {
  ByteSpan key;  // Empty for a table without a primary key.
  ByteSpan value;
  ByteSpan index_entries;  // One for each index of the table, from append_index_entry with `key`.
};

// Evaluates, checks and encodes each row of an INSERT or of `copy_batch`, without reading a page.
// See append_stored_value for `request_values`.
void encode_proposed_rows(Execution& execution, const InsertPlan& insert, ByteSpan copy_batch,
                          Bytes* request_values, absl::FunctionRef<void(const ProposedRow&)> consume_row);

// These return the row count of the command tag. The first is for a plan without is_simple, and the second
// runs only PlanBody::operation.
uint64_t execute_compound_statement(Execution& execution, ByteSpan copy_batch, RowSink& sink);
uint64_t execute_operation(Execution& execution, ByteSpan copy_batch, RowSink& sink);
uint64_t execute_insert(Execution& execution, const InsertPlan& insert, ByteSpan copy_batch, RowSink& sink);
// `rows` holds the fields of each ProposedRow as byte strings, the last only if the table has an index.
uint64_t execute_precomputed_insert(Execution& execution, const InsertPlan& insert, ByteSpan rows,
                                    RowSink& sink);
uint64_t execute_modification(Execution& execution, const ModifyPlan& modify, RowSink& sink);
// For PlanBody::created_table. Returns nullptr if the table gets no rows.
[[nodiscard]] const Table* create_result_table(Execution& execution);
// Inserts the rows that `run_query` passes to its sink into `table`, which is not one of the plan.
uint64_t insert_result_rows(Execution& execution, const Table& table,
                            absl::FunctionRef<void(RowSink&)> run_query);

}  // namespace redoguard::sql
