#pragma once

// The state that the planners of all statement kinds share. Functions throw SqlError.

#include "query/sql/binder.h"
#include "query/sql/plan_body.h"

namespace redoguard::sql {

struct Planner {
  // Without `run_context` it knows only the tables in `table_cache`, and must not get a schema change.
  Planner(std::span<const TypeId> parameter_types, const RunContext* run_context,
          BoundedCache<Table>& table_cache, absl::FunctionRef<void()> interrupt_check)
      : binder(parameter_types),
        run(run_context),
        tables(table_cache),
        check_for_interrupt(interrupt_check) {}

  // Loads the statement's table into `body`.
  const Table& open_table(const PgQuery__RangeVar& relation);
  const Table& open_table_for_write(const PgQuery__RangeVar& relation);
  // Makes `targets` the result columns and returns their expressions.
  std::vector<Expression> set_result_columns(std::vector<NamedExpression> targets);
  // Called once, after the last expression is bound.
  void finish_binding();
  // Moves the immutable subexpressions into PlanBody::invariants. As in PostgreSQL, their
  // errors then occur even if no row qualifies. Requires finish_binding.
  void hoist_invariants(Expression& expression);
  // Hoists the invariants of `source.filter` and derives the key conditions from it.
  void plan_row_source(RowSource& source);

  Binder binder;
  const RunContext* run;
  BoundedCache<Table>& tables;
  absl::FunctionRef<void()> check_for_interrupt;

  std::string table_name;
  Plan plan;
  PlanBody body;
};

void plan_select(Planner& planner, const PgQuery__SelectStmt& node);
// Selects the given columns of the open table.
void plan_table_scan(Planner& planner, std::span<const size_t> columns);
void plan_insert(Planner& planner, const PgQuery__InsertStmt& node);
// Inserts rows that have the given columns of the open table.
void plan_row_load(Planner& planner, std::vector<size_t> columns);
void plan_update(Planner& planner, const PgQuery__UpdateStmt& node);
void plan_delete(Planner& planner, const PgQuery__DeleteStmt& node);
void plan_copy(Planner& planner, const PgQuery__CopyStmt& node);
// Called last.
void plan_transferred_slots(Planner& planner);

// Whether `expression` is the key column at `key_position`, compared as the key compares it.
[[nodiscard]] bool is_key_column(const Table& table, size_t key_position, const Expression& expression);

}  // namespace redoguard::sql
