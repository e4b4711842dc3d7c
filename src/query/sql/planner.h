#pragma once

// The state that the planners of all statement kinds share. Functions throw SqlError.

#include "query/sql/binder.h"
#include "query/sql/key_planner.h"

namespace redoguard::sql {

// Ends a planning attempt that lacks the statement's table.
struct TableRequired {
  std::string name;
};

// It reads no page, so that it can run in a computation.
struct Planner {
  // `table` is nullptr, or the one that an earlier attempt has required.
  Planner(std::span<const TypeId> parameter_types, std::shared_ptr<const Table> table)
      : declared_parameter_types(parameter_types), binder(parameter_types) {
    body.table = std::move(table);
  }

  // May throw TableRequired.
  const Table& open_table(const PgQuery__RangeVar& relation);
  const Table& open_table_for_write(const PgQuery__RangeVar& relation);
  // Makes `targets` the result columns and returns their expressions.
  std::vector<Expression> set_result_columns(std::vector<NamedExpression> targets);
  // Called once, after the last expression is bound.
  void finish_binding();
  // Moves the immutable subexpressions into PlanBody::invariants. As in PostgreSQL, their
  // errors then occur even if no row qualifies. Requires finish_binding.
  void hoist_invariants(Expression& expression);
  // Hoists the invariants of `source.filter` and returns the result of choose_access_path.
  bool plan_row_source(RowSource& source, const RequestedOrder& order = {});

  std::span<const TypeId> declared_parameter_types;
  Binder binder;
  Plan plan;
  PlanBody body;
};

void plan_select(Planner& planner, const PgQuery__SelectStmt& node);
// Whether `node` names a relation of the system catalog or, without any relation, one of its functions or
// types.
[[nodiscard]] bool is_system_query(const PgQuery__SelectStmt& node);
void plan_system_query(Planner& planner, const PgQuery__SelectStmt& node);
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

}  // namespace redoguard::sql
