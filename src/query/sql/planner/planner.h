#pragma once

// The state that the planners of all statement kinds share. A statement is first bound as a whole, which
// decides the types of its parameters, and then planned. Functions throw SqlError.

#include "query/sql/binder/query_binder.h"
#include "query/sql/catalog/object_store.h"
#include "query/sql/functions/sequence_functions.h"
#include "query/sql/planner/key_planner.h"
#include "query/sql/planner/plan_body.h"

namespace redoguard::sql {

// Ends a planning attempt that lacks one of the statement's tables.
struct TableRequired {
  QualifiedName name;
};

// nullptr for a view.
using TableMap = std::map<QualifiedName, std::shared_ptr<const Table>>;

// An INSERT, UPDATE, DELETE or MERGE between binding and planning.
struct BoundWrite {
  std::variant<InsertPlan, ModifyPlan> operation;
  // The rows of INSERT ... SELECT, or the target, FROM and WHERE of an UPDATE or DELETE, or the join of
  // MERGE.
  std::optional<Query> query;
  std::vector<NamedExpression> returning;
  std::optional<Expression> arbiter_guard;  // Each execution evaluates it first, for its error.
  const WithItem* with_item = nullptr;
};

// It reads no page, so that it can run in a computation.
struct Planner final : BindingHost {
  // `known_tables` has those that earlier attempts have required.
  Planner(std::span<const TypeId> parameter_types, const Node& statement, const TableMap& known_tables)
      : binder(parameter_types, uses_system_catalog(statement), *this), known_tables_(known_tables) {}

  // These may throw TableRequired.
  bool open_relation(const QualifiedName& name, Source& source) override;
  // Throws 0A000 for a view.
  void open_write_target(const PgQuery__RangeVar& relation, Source& source);
  void bind_with_write(const Node& node, WithItem& item) override;
  void run_trial_binding(const Node& statement, absl::FunctionRef<void(QueryBinder&)> bind) override;
  // Makes `targets` the result columns and returns their expressions.
  std::vector<Expression> set_result_columns(std::vector<NamedExpression> targets);
  // Called once, after the last expression is bound. The remaining methods require it.
  void finish_binding();

  // Moves the immutable subexpressions into PlanBody::invariants. As in PostgreSQL, their errors then occur
  // even if no row qualifies.
  void hoist_invariants(Expression& expression);
  void plan_subqueries(const Expression& expression);
  // Both of the above, for an expression that an operator evaluates.
  void prepare_expression(Expression& expression);
  [[nodiscard]] PlanNode make_node(PlanNode::Operation operation);
  [[nodiscard]] PlanNode make_node(PlanNode::Operation operation, PlanNode input);
  void record_scan(const RowSource& source);
  // Throws 54000 once the plan is too large.
  void add_plan_size(size_t size);
  // Plans the items of WITH that write, and completes `plan` and `body`.
  void finish_planning();

  QueryBinder binder;
  Plan plan;
  PlanBody body;
  std::vector<size_t> table_use_counts;  // Per PlanBody::tables.
  std::deque<BoundWrite> with_writes;
  std::set<size_t> operator_slots;  // Those that the operators other than scans read.
  SequenceUses sequence_uses;  // Of the hoisted expressions of the statement, or of the current item of WITH.
  size_t query_depth = 0;
  uint64_t statement_hash = 0;  // Of the text.
  bool is_repeated = false;     // The operators that are being planned can run several times per statement.
  bool fires_triggers = false;

 private:
  // Requires no privilege.
  bool open_table(const QualifiedName& name, Source& source);

  const TableMap& known_tables_;
  size_t added_size_ = 0;
};

// Sets Planner::is_repeated while it exists.
class RepetitionScope {
 public:
  RepetitionScope(Planner& planner, bool is_repeated)
      : planner_(planner), was_repeated_(std::exchange(planner.is_repeated, is_repeated)) {}
  RepetitionScope(const RepetitionScope&) = delete;
  RepetitionScope& operator=(const RepetitionScope&) = delete;
  ~RepetitionScope() { planner_.is_repeated = was_repeated_; }

 private:
  Planner& planner_;
  bool was_repeated_;
};

// In select_planner.cc.
void plan_select(Planner& planner, const PgQuery__SelectStmt& node);
// Selects the given columns of `source`, which has its table.
void plan_table_scan(Planner& planner, Source source, std::span<const size_t> columns);

// In write_binder.cc. `node` is an INSERT, UPDATE, DELETE or MERGE.
[[nodiscard]] BoundWrite bind_write(Planner& planner, const Node& node);

// In write_privileges.cc. These record the privileges that a write needs on its target.
void describe_write_privileges(AccessCollector& access, const InsertPlan& insert);
void describe_write_privileges(AccessCollector& access, const ModifyPlan& modify);

// In creation_planner.cc. `node` is a CREATE TABLE AS or a SELECT INTO.
void plan_table_creation(Planner& planner, const Node& node);

// In trigger_planner.cc. These set WriteTarget::triggers, before finish_binding.
void plan_triggers(Planner& planner, InsertPlan& insert);
void plan_triggers(Planner& planner, ModifyPlan& modify);

// In write_planner.cc.
void plan_write_statement(Planner& planner, const Node& node);
// Decides PlanTable::retains_changed_rows for the target of `write`, before anything is planned.
void mark_changed_table(Planner& planner, const BoundWrite& write);
[[nodiscard]] std::variant<InsertPlan, ModifyPlan> plan_write(Planner& planner, BoundWrite write);
// Inserts rows that have the given columns into the table of `source`.
void plan_row_load(Planner& planner, const Source& source, std::vector<size_t> columns);

void plan_copy(Planner& planner, const PgQuery__CopyStmt& node);
// Called last.
void plan_transferred_slots(Planner& planner);
// Called last. Fills PlanBody::call_arguments if the statement is a query that calls a function exactly once.
void plan_call_arguments(Planner& planner);

}  // namespace redoguard::sql
