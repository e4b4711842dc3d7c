#pragma once

#include <map>

#include "query/sql/binder.h"
#include "query/sql/system_plan.h"

namespace redoguard::sql {

// Plans one query on the system catalog. To the expressions of Binder it adds joins, subqueries and the
// catalog's types and functions. Methods throw SqlError, after which the object is unusable.
class SystemPlanner final : public Binder {
 public:
  using Binder::Binder;

  [[nodiscard]] SystemPlan plan_statement(const PgQuery__SelectStmt& node);
  [[nodiscard]] bool reads_schema() const { return reads_schema_; }

 private:
  struct VisibleColumn {
    std::string table_name;
    std::string name;
    Type type;
    size_t register_index = 0;
    bool needs_qualifier = false;  // The right column of USING.
  };
  // Either the columns of one query, or one item of WITH.
  struct Scope {
    Scope* parent = nullptr;
    SystemQuery* query = nullptr;  // nullptr while the clause allows no aggregate, window or set function.
    std::vector<VisibleColumn> columns;
    const PgQuery__CommonTableExpr* with_item = nullptr;
    bool is_recursive = false;
    SystemSource* recursive_union = nullptr;  // While the second branch of `with_item` is planned.
    size_t working_table_id = 0;
  };
  // Where the planning of a construct started.
  struct Position {
    size_t register_count;
    size_t reference_count;
  };

  // In system_planner.cc.
  [[nodiscard]] Position get_position() const { return {plan_.register_count, references_.size()}; }
  // The highest register from before `start` that has been referenced since.
  [[nodiscard]] std::optional<size_t> find_last_dependency(Position start) const;
  void count_construct();
  // `with_scope` is set for the query of a recursive item of WITH.
  SystemQuery plan_query(const PgQuery__SelectStmt& node, Scope* parent, Scope* with_scope = nullptr);
  void plan_branches(const PgQuery__SelectStmt& node, Scope* with_scope, SystemQuery& query);
  void unify_branches(SystemSource& source);
  void plan_targets(NodeList targets, SystemQuery& query);
  void add_all_columns(std::string_view table_name, SystemQuery& query);
  void plan_later_clauses(const PgQuery__SelectStmt& node, SystemQuery& query);
  // With `query`, an item may be the name or position of a target.
  std::vector<SystemSortKey> plan_keys(NodeList items, SystemQuery* query, bool prefers_columns = false);
  void finish_query(Position start, SystemQuery& query);

  // In system_planner_sources.cc.
  void plan_source(const Node& node, std::vector<SystemSource>& sources);
  void plan_relation(const PgQuery__RangeVar& node, SystemSource& source);
  void plan_function_source(const PgQuery__RangeFunction& node, SystemSource& source);
  void plan_join(const PgQuery__JoinExpr& node, std::vector<SystemSource>& sources);
  void plan_using(const PgQuery__JoinExpr& node, size_t left_index, size_t right_index, SystemSource& source);
  // Gives the results of `query` registers and names.
  void add_query_columns(SystemQuery& query, std::string_view table_name, SystemSource& source);
  void rename_columns(const SystemSource& source, std::string_view table_name, NodeList column_names);
  // Adds each conjunct to the first of `sources` that completes its columns.
  void plan_conditions(const Node& node, std::span<SystemSource> sources, bool is_outer_join);

  // In system_planner_expressions.cc. Unlike bind_node, bind_typed_node may return a type of the catalog.
  Expression bind_node(const Node& node) override;
  Expression bind_typed_node(const Node& node);
  Expression reference_register(Type type, size_t register_index);
  [[nodiscard]] static const VisibleColumn* find_column(std::span<const VisibleColumn> columns,
                                                        std::string_view table_name, std::string_view name);
  Expression bind_scoped_column(NodeList fields);
  Expression convert_expression(Expression expression, Type target, CastContext context);
  Expression make_external(SystemOperation operation, TypeId type, std::vector<Expression> arguments);
  // Falls back to the functions of Binder.
  Expression call_function(std::string_view name, std::vector<Expression> arguments);
  Expression bind_system_operator(const Node& node);
  Expression concatenate_arrays(Expression left, Expression right);
  Expression bind_subquery(const PgQuery__SubLink& node);
  Expression bind_selection(Expression operand, const Node& selector);
  Expression bind_system_function(const PgQuery__FuncCall& node);
  Expression make_array_bound(bool is_upper, std::vector<Expression> arguments);
  Expression bind_set_function(std::string_view name, std::vector<Expression> arguments, SystemQuery& query);
  Expression bind_aggregate(const PgQuery__FuncCall& node, std::string_view name, SystemAggregate aggregate,
                            SystemQuery& query);
  Expression bind_window(const PgQuery__WindowDef& node, SystemQuery& query);

  SystemPlan plan_;
  Scope* scope_ = nullptr;
  std::vector<size_t> references_;                         // The register of each column reference so far.
  std::map<std::string_view, int64_t> operation_indexes_;  // By function name.
  size_t construct_count_ = 0;
  size_t expression_depth_ = 0;
  bool reads_schema_ = false;
};

}  // namespace redoguard::sql
