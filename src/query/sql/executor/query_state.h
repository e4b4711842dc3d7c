#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "query/sql/executor/executor.h"
#include "query/sql/executor/row_spool.h"

namespace redoguard::sql {

class HiddenChanges;
class SharedRows;

// What an operator or a subquery keeps between its runs.
struct OperatorState {
  virtual ~OperatorState() = default;
};

struct OperatorStatistics {
  uint64_t run_count = 0;
  uint64_t row_count = 0;
};

// The versions of a table's rows from before the statement, for the keys that it has changed.
class ChangedRows {
 public:
  // `row` is empty if the key was absent. Only the first call for a key counts.
  void record_row(Execution& execution, ByteSpan key, std::span<const Value> row);
  [[nodiscard]] const auto& get_rows() const { return rows_; }
  // Visits at least the rows whose keys `source` selects, until `visit_row` returns false. Returns false
  // then.
  bool visit_rows(Execution& execution, const RowSource& source,
                  absl::FunctionRef<bool(ByteSpan key, ByteSpan row)> visit_row) const;

 private:
  WorkMemory memory_{"a statement that reads the table that it changes"};
  // An absent row is empty.
  absl::btree_map<ByteSpan, ByteSpan, std::less<>,
                  std::pmr::polymorphic_allocator<std::pair<const ByteSpan, ByteSpan>>>
      rows_{std::less<>(), &memory_};
};

// The part of an Execution that only a plan without is_simple has. It is attached while it exists.
class QueryState final : ExternalEvaluator {
 public:
  explicit QueryState(Execution& execution);
  QueryState(const QueryState&) = delete;
  QueryState& operator=(const QueryState&) = delete;
  ~QueryState() override;

  // The partitions that the statement has opened follow PlanBody::tables. Returns the index of `partition`,
  // which must outlive this object. `parent_index` is SIZE_MAX for a table that the statement has created.
  size_t add_partition(const Table& partition, size_t parent_index);
  [[nodiscard]] const Table& get_table(size_t table_index) const {
    return table_index < loaders_.size() ? *execution_.body.tables[table_index].table
                                         : *partitions_[table_index - loaders_.size()]->table;
  }
  [[nodiscard]] ValueLoader& get_loader(size_t table_index) {
    return table_index < loaders_.size() ? loaders_[table_index]
                                         : partitions_[table_index - loaders_.size()]->loader;
  }
  // nullptr unless the table has PlanTable::retains_changed_rows.
  [[nodiscard]] ChangedRows* find_changed_rows(size_t table_index) {
    return changed_rows_[table_index].get();
  }
  [[nodiscard]] SystemExecution make_system_execution(Arena& arena);

  // For the statements of the routines that this statement calls.
  [[nodiscard]] Executor& get_nested_executor() {
    std::unique_ptr<Executor>& executor = execution_.buffers.nested_executor;
    if (executor == nullptr) executor = std::make_unique<Executor>();
    return *executor;
  }

  // Creates the state with `index` at its first use. The operators are followed by the subqueries.
  template <typename State>
  [[nodiscard]] State& get_state(size_t index) {
    if (states_[index] == nullptr) states_[index] = std::make_unique<State>();
    return static_cast<State&>(*states_[index]);
  }
  void reset_state(size_t index) { states_[index].reset(); }

  std::vector<std::unique_ptr<RowBuffer>> write_rows;    // Per PlanBody::writes.
  std::vector<std::unique_ptr<SharedRows>> shared_rows;  // Per PlanBody::shared_queries.
  // Of the statements that write and that its routines have started, at any depth.
  uint64_t nested_write_count = 0;
  std::map<uint64_t, std::unique_ptr<HiddenChanges>> hidden_changes;  // By the stamp of the tree.
  absl::InlinedVector<size_t, 2> finished_scan_counts;                // Per PlanBody::tables.
  std::map<size_t, const RowBuffer*> working_tables;
  std::vector<OperatorStatistics> statistics;  // Per operator, for EXPLAIN ANALYZE.

 private:
  friend class NestedFrame;

  // Overflow pages are read through the tree of their table.
  class TableValueLoader final : public ValueLoader {
   public:
    TableValueLoader(LargeValueStore& store, const TreeId& tree) : store_(store), tree_(tree) {}

    std::optional<ByteSpan> load_stored_bytes(const LargeValue& value) override {
      store_.set_tree(tree_);
      return store_.load_stored_bytes(value);
    }

   private:
    LargeValueStore& store_;
    TreeId tree_;
  };

  struct OpenPartition {
    const Table* table;
    TableValueLoader loader;
  };

  Value evaluate_external(const Expression& expression, const Evaluator& evaluator) override;
  void authorize_last_value() override;

  Execution& execution_;
  std::vector<std::unique_ptr<OpenPartition>> partitions_;
  absl::flat_hash_map<uint64_t, size_t> partition_indexes_;  // By the stamp of the tree.
  absl::InlinedVector<TableValueLoader, 2> loaders_;
  absl::InlinedVector<std::unique_ptr<ChangedRows>, 2> changed_rows_;
  absl::InlinedVector<std::unique_ptr<OperatorState>, 8> states_;
  size_t frame_count_ = 0;  // Of the ExecutionBuffers::frames in use.
  uint64_t authorized_sequence_id_ = 0;
  std::optional<WorkMemory> schema_memory_;
  std::optional<SystemSchema> schema_;
};

// For a query that is computed completely, although PostgreSQL computes only the rows that are read.
class RowEffectTracker {
 public:
  explicit RowEffectTracker(const QueryState& query)
      : query_(query), write_count_(query.nested_write_count) {}

  // Called after each row of the query, and once more after its end, which counts as a row.
  void finish_row() {
    ++row_count_;
    if (std::exchange(write_count_, query_.nested_write_count) != query_.nested_write_count)
      writing_row_count_ = row_count_;
  }
  // Whether a function has written for a row after the first `row_count`.
  [[nodiscard]] bool has_write_after(uint64_t row_count) const { return writing_row_count_ > row_count; }

 private:
  const QueryState& query_;
  uint64_t write_count_;
  uint64_t row_count_ = 0;
  uint64_t writing_row_count_ = 0;
};

// While it exists, rows use another frame, so the values of the current row stay valid. Requires a
// QueryState.
class NestedFrame {
 public:
  explicit NestedFrame(Execution& execution);
  NestedFrame(const NestedFrame&) = delete;
  NestedFrame& operator=(const NestedFrame&) = delete;
  ~NestedFrame();

 private:
  Execution& execution_;
  Arena* outer_arena_;
  RowFrame* outer_frame_;
};

// Calls `add_row` with each encoded row of the stored function that `call` names.
void run_stored_call(Execution& execution, const Expression& call, const Evaluator& evaluator,
                     absl::FunctionRef<void(ByteSpan row)> add_row);
// The result borrows from `arena`.
[[nodiscard]] Value copy_row_value(ByteSpan row, Arena& arena);

// In subquery_evaluator.cc.
[[nodiscard]] Value evaluate_subquery(Execution& execution, const Expression& expression,
                                      const Evaluator& evaluator);

}  // namespace redoguard::sql
