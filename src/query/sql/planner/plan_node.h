#pragma once

// The operators of a plan. Each produces a row by writing registers; executor/operators.h runs them.

#include <variant>

#include "query/sql/binder/query_tree.h"
#include "query/sql/planner/row_source.h"

namespace redoguard::sql {

// The registers that an operator keeps of each row that it buffers.
using SavedRegisters = std::vector<size_t>;

struct TableScanNode {
  RowSource source;
  std::optional<size_t> row_key_register;
  // Only if it can follow a change that it must not see: the filter with its key conditions, for the
  // previous versions of the changed rows.
  std::optional<Expression> complete_filter;
  bool is_ordered = false;  // The plan relies on the order of its rows.
};

struct ReplicationScanNode {
  size_t first_register = 0;
};

struct SystemScanNode {
  const SystemRelation* relation = nullptr;
  SavedRegisters registers;  // Of the used columns.
  RegisterRange columns;
};

struct ValuesNode {
  std::vector<std::vector<Expression>> rows;
  size_t first_register = 0;
};

// Calls a stored function, and yields its rows once it has ended.
struct FunctionScanNode {
  Expression call;
  RegisterRange columns;
  bool has_ordinality = false;  // In the last column.
};

// Reads the rows of an item of WITH, which are computed once.
struct WithScanNode {
  bool is_write = false;
  size_t index = 0;  // In PlanBody::writes or PlanBody::shared_queries.
  RegisterRange columns;
};

struct WorkingTableNode {
  size_t working_table_id = 0;
  RegisterRange columns;
};

struct FilterNode {
  Expression condition;
};

struct ProjectNode {
  std::vector<Expression> values;  // Each may read the results of the earlier ones.
  size_t first_register = 0;
};

// For each input row the functions advance together, and one that has ended yields NULL.
struct ProjectSetNode {
  std::vector<SetFunction> functions;
  std::optional<size_t> ordinality_register;
};

// Runs its second input for each row of the first. That input has the join conditions: it is an index scan or
// a HashLookupNode whose keys read the registers of the first.
struct JoinNode {
  std::optional<RegisterRange> nullable_registers;  // For a left join.
  std::optional<size_t> correlated_lookup_id;       // Its hash table is valid only for one run of the join.
};

// The conditions `build_keys[i] = probe_keys[i]`.
struct HashKeys {
  std::vector<SortKey> build_keys;
  std::vector<SortKey> probe_keys;
};

// Keeps the rows of its input in a hash table, and yields those that match the probe keys, in input order.
struct HashLookupNode {
  HashKeys keys;
  SavedRegisters registers;
  bool defers_build = false;  // It may run only once, so its first run just filters the input.
};

struct FullJoinNode {
  HashKeys keys;
  std::optional<Expression> condition;
  SavedRegisters right_saved_registers;
  RegisterRange left_registers;
  RegisterRange right_registers;
};

// Yields the groups in the order of their sets and keys.
struct AggregateNode {
  Grouping grouping;
  SavedRegisters registers;           // Taken from the first row of each group.
  bool needs_first_row_only = false;  // min or max of the column in whose order the rows arrive.
};

// Stable.
struct SortNode {
  std::vector<SortKey> keys;
  SavedRegisters registers;
  Expression offset;  // It keeps only the rows that these two select or skip.
  Expression limit;
};

struct WindowNode {
  Window window;
  SavedRegisters registers;
};

// Yields the first row with each key.
struct DistinctNode {
  std::vector<SortKey> keys;
  SavedRegisters registers;
};

struct LockNode {
  std::vector<RowLock> locks;
  // Each input row is another row of one table, and a row that SKIP LOCKED skips has no effect.
  bool can_stop_early = false;
};

struct LimitNode {
  Expression offset;
  Expression limit;
  std::vector<SortKey> tie_keys;  // For WITH TIES.
};

// All inputs write the same registers.
struct AppendNode {};

// INTERSECT or EXCEPT of two inputs that write the registers of `keys`.
struct SetOperationNode {
  bool is_intersection = false;
  bool keeps_duplicates = false;
  std::vector<SortKey> keys;
  RegisterRange columns;
};

struct RecursiveUnionNode {
  size_t working_table_id = 0;
  RegisterRange columns;
  std::optional<std::vector<SortKey>> distinct_keys;
};

// Reads all of its input before it yields a row.
struct MaterializeNode {
  SavedRegisters registers;
};

struct PlanNode {
  using Operation =
      std::variant<ValuesNode, TableScanNode, ReplicationScanNode, SystemScanNode, FunctionScanNode,
                   WithScanNode, WorkingTableNode, FilterNode, ProjectNode, ProjectSetNode, JoinNode,
                   HashLookupNode, FullJoinNode, AggregateNode, SortNode, WindowNode, DistinctNode, LockNode,
                   LimitNode, AppendNode, SetOperationNode, RecursiveUnionNode, MaterializeNode>;

  size_t id = 0;  // Less than PlanBody::node_count.
  Operation operation;
  std::vector<PlanNode> inputs;
  std::string relation_name;  // With its alias, for EXPLAIN.
  // For each SKIP LOCKED clause for which its rows pass LockDecisions::visit_row, the consuming operator.
  std::vector<std::pair<RowLock, EffectSite>> effect_sites;
};

// A query whose rows are in `outputs`.
struct QueryPlan {
  PlanNode root;
  RegisterRange outputs;
};

struct SubqueryPlan {
  SubqueryTest test;
  PlanNode root;
};

}  // namespace redoguard::sql
