#pragma once

#include <deque>

#include "query/sql/access/plan_access.h"
#include "query/sql/binder/catalog_binder.h"
#include "query/sql/binder/query_tree.h"
#include "query/sql/catalog/previous_meaning.h"
#include "query/sql/routine/function_record.h"

namespace redoguard::sql {

class QueryBinder;
struct ViewRecord;

// The parts of a statement that QueryBinder does not bind itself.
class BindingHost {
 public:
  // Sets the `table` and `table_index` of `source`. Returns false for a view.
  virtual bool open_relation(const QualifiedName& name, Source& source) = 0;
  // Sets the `write_index` and the columns of `item`, whose statement `node` writes.
  virtual void bind_with_write(const Node& node, WithItem& item) = 0;
  // Calls `bind` with a new binder for `statement`, which adds nothing to the plan.
  virtual void run_trial_binding(const Node& statement, absl::FunctionRef<void(QueryBinder&)> bind) = 0;

 protected:
  ~BindingHost() = default;
};

// Binds the queries of one statement. To the expressions of its base classes it adds columns, subqueries,
// aggregates, windows and set-returning functions. Methods throw SqlError, after which it is unusable.
class QueryBinder final : public CatalogBinder {
  struct VisibleRelation {
    std::string name;  // Empty for the merged columns of a join.
    std::vector<NamedExpression> columns;
    bool needs_qualifier = false;  // A join has merged its columns.
    std::string schema;            // Only of a table or a view without an alias.
    bool is_scalar = false;        // Of a function with one column, which is also its whole row.
  };

  struct VisibleWithItem {
    WithItem* item = nullptr;
    bool is_complete = true;
    std::optional<size_t> working_table_id;  // While the recursive term of `item` is bound.
  };

  // Where the binding of a construct started.
  struct Position {
    size_t register_count = 0;
    size_t reference_count = 0;
    size_t volatile_count = 0;
  };

  struct AllowedFunctions {
    bool has_aggregates;
    bool has_windows;
    bool has_set_functions;
  };

 public:
  // The names of one query or write. It is the current scope of its binder while it exists.
  class Scope {
   public:
    Scope(QueryBinder& binder, Query& query);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

    void remove_last_relation() { relations_.pop_back(); }

   private:
    friend QueryBinder;

    QueryBinder& binder_;
    Query& query_;
    Scope* parent_;
    std::string_view outer_clause_;
    Position start_;
    std::vector<VisibleRelation> relations_;
    size_t hidden_relation_count_ = 0;  // The first ones, which the current item of FROM cannot refer to.
    std::vector<VisibleWithItem> with_items_;
    AllowedFunctions allowed_{};
    NodeList window_clause_;
    // Those of the clauses that refer to each other by equal expressions.
    std::vector<std::pair<const PgQuery__SubLink*, Expression>> subqueries_;
  };

  QueryBinder(std::span<const TypeId> parameter_types, bool uses_catalog, BindingHost& host)
      : CatalogBinder(parameter_types, uses_catalog), host_(host) {
    coercer_.report_object_use = std::bind_front(&AccessCollector::add_object_use, &access);
  }

  // In query_binder.cc. Untyped results stay untyped.
  [[nodiscard]] Query bind_query(const PgQuery__SelectStmt& node, VisibleWithItem* recursive_item = nullptr);
  // Expands stars.
  [[nodiscard]] std::vector<NamedExpression> bind_targets(NodeList targets, std::string_view clause);
  // Gives the query of the current scope its outputs and its ranges.
  void finish_query();
  [[nodiscard]] RegisterRange allocate_registers(size_t count);
  [[nodiscard]] size_t get_register_count() const { return register_count_; }
  // Applies `convert` to a result of `query`, and returns the converted value. An untyped result is converted
  // inside the query, which gives a parameter its type.
  [[nodiscard]] Expression convert_output(Query& query, size_t index,
                                          absl::FunctionRef<Expression(Expression)> convert);

  // In query_binder_sources.cc. These add to the current scope.
  void bind_with_clause(const PgQuery__WithClause* clause);
  void bind_from_clause(NodeList items);
  // `source` has its `table`. It becomes visible as `name`.
  void add_table_source(Source& source, std::string name);
  // Joins the source of `node` with `target`, which has its `table` and becomes the last relation.
  void bind_merge_join(const PgQuery__MergeStmt& node, Source target, std::string target_name, JoinKind kind);

  // In query_binder_expressions.cc. The value of one column in `SET (a, b) = ...`; nullopt for DEFAULT.
  [[nodiscard]] std::optional<Expression> bind_row_element(const PgQuery__MultiAssignRef& node);

  // In query_binder_stored.cc. For a statement of a routine; `bindings` must outlive the binder.
  void set_routine_bindings(const RoutineBindings& bindings);
  [[nodiscard]] bool is_in_routine() const { return routine_bindings_ != nullptr; }
  // Gives the result column with `index`, which has `domain`, the type that its consumer needs.
  void convert_result(size_t index, Expression& result, const DomainName& domain);
  // Returns its index in `functions`.
  size_t add_function(std::string name, FunctionRecord record);
  [[nodiscard]] StoredFunction compile_trigger(const Trigger& trigger);
  [[nodiscard]] const std::vector<EnumType>& get_enum_types() const { return coercer_.get_enum_types(); }

  [[nodiscard]] std::span<const size_t> get_references() const { return references_; }

  AccessCollector access;
  std::string search_path_prefix;
  std::deque<StoredFunction> functions;  // Indexed by the `integer` of their calls.
  CallEffect call_effect = CallEffect::kNone;
  bool has_trigger_with_effect = false;
  bool takes_advisory_locks = false;
  std::deque<Subquery> subqueries;  // Indexed by the `integer` of their expressions.
  std::deque<WithItem> with_items;

 private:
  struct RegisterOrigin {
    TypeId type = TypeId::kUnspecified;
    std::string name;  // With its relation.
  };

  // In query_binder.cc.
  [[nodiscard]] Position get_position() const {
    return {register_count_, references_.size(), volatile_count_};
  }
  [[nodiscard]] RegisterSet list_outer_registers(Position start) const;
  void enter_construct(size_t depth);
  [[nodiscard]] Expression bind_in_clause(const Node& node, std::string_view clause,
                                          AllowedFunctions allowed);
  void append_star(const PgQuery__ColumnRef& star, std::vector<NamedExpression>& targets);
  void set_targets(std::vector<NamedExpression> targets);
  // The index of the target that an item of ORDER BY, GROUP BY or DISTINCT ON stands for. It may add one.
  size_t resolve_target(const Node& node, std::string_view clause);
  void bind_order_clause(const PgQuery__SelectStmt& node);
  void bind_distinct_clause(NodeList items);
  Expression bind_row_count(const Node* node, std::string_view clause);
  void bind_locking_clause(const PgQuery__LockingClause& node);
  void lock_source(Source& source, LockStrength strength, LockWaitPolicy wait_policy, Query& query);

  // In query_binder_grouping.cc.
  using GroupingSets = std::vector<std::set<size_t>>;
  void bind_group_clause(NodeList items);
  GroupingSets bind_grouping_item(const Node& node);
  Expression bind_grouping_function(const PgQuery__GroupingFunc& node);
  void finish_grouping();
  void replace_group_keys(Expression& expression, const RegisterSet& grouped_registers);

  // In query_binder_sources.cc.
  void bind_with_item(const PgQuery__CommonTableExpr& node, bool is_recursive);
  Source bind_source(const Node& node);
  void finish_source(Source& source, Position start);
  // `domains` may be shorter.
  void add_columns(Source& source, std::span<const std::string> names, std::span<const Type> types,
                   std::span<const DomainName> domains = {});
  void apply_alias(const PgQuery__Alias& alias, size_t first_relation_index);
  void check_relation_names() const;
  [[gnu::noinline]] void bind_relation(const PgQuery__RangeVar& node, Source& source);
  void bind_with_reference(VisibleWithItem& visible, Source& source);
  void bind_system_relation(const PgQuery__RangeVar& node, Source& source);
  [[gnu::noinline]] void bind_derived_table(const PgQuery__RangeSubselect& node, Source& source);
  void add_query_columns(Source& source);
  [[gnu::noinline]] void bind_function_source(const PgQuery__RangeFunction& node, Source& source);
  void bind_join(const PgQuery__JoinExpr& node, Source& source);
  [[gnu::noinline]] void merge_join_columns(const PgQuery__JoinExpr& node, size_t left_index,
                                            size_t right_index, Source& source);
  void bind_values(NodeList rows, Source& source);
  void bind_set_operation(const PgQuery__SelectStmt& node, VisibleWithItem* recursive_item, Source& source);
  Type unify_column(std::span<Expression> values, std::string_view construct);

  // In query_binder_expressions.cc.
  Expression bind_typed_node(const Node& node) override;
  Expression use_column(const Expression& column);
  // An empty `schema` matches any.
  [[nodiscard]] const VisibleRelation* find_relation(std::string_view name,
                                                     std::string_view schema = {}) const;
  // `qualifier` is the name of the relation, optionally after its schema.
  [[nodiscard]] const VisibleRelation* find_relation(NodeList qualifier) const;
  [[nodiscard]] static const NamedExpression* find_column(std::span<const VisibleRelation> relations,
                                                          std::string_view name, bool is_qualified = false);
  [[gnu::noinline]] Expression bind_column_reference(const Node& node);
  [[gnu::noinline]] Expression bind_subquery(const Node& link);
  Expression make_subquery(Subquery subquery, Type type, std::vector<Expression> operands);
  Expression make_quantified_comparison(const PgQuery__SubLink& node, Query query);
  [[gnu::noinline]] Expression bind_row_operator(const PgQuery__AExpr& node);
  Expression compare_rows(std::string_view name, const Node& left, const Node& right);

  // In query_binder_functions.cc.
  [[gnu::noinline]] Expression bind_call(const Node& node);
  std::vector<Expression> bind_arguments(NodeList nodes);
  std::vector<SortKey> bind_sort_keys(NodeList items);
  Aggregate bind_aggregate_call(const PgQuery__FuncCall& node, std::string_view name);
  [[gnu::noinline]] Expression bind_aggregate(const PgQuery__FuncCall& node, std::string_view name);
  [[gnu::noinline]] Expression bind_window_call(const PgQuery__FuncCall& node, std::string_view name);
  WindowFunction bind_window_function(const PgQuery__FuncCall& node, std::string_view name);
  // Returns the definition that has the frame.
  const PgQuery__WindowDef& bind_window(const PgQuery__WindowDef& node, NodeList definitions, Window& window);
  WindowFrame bind_frame(const PgQuery__WindowDef& node, const Window& window);
  void bind_frame_offset(const Node& node, const WindowFrame& frame, const Window& window, FrameBound& bound);
  [[gnu::noinline]] Expression bind_set_function(const PgQuery__FuncCall& node, std::string_view name);
  Expression add_set_function(std::string_view name, std::vector<Expression> arguments);
  Type resolve_series(std::vector<Expression>& arguments);
  Expression reference_register(Type type, size_t index);

  // In query_binder_stored.cc.
  void bind_stored_relation(const PgQuery__RangeVar& node, Source& source);
  [[gnu::noinline]] void bind_view(const QualifiedName& name, Source& source);
  // Of the query of `view_`.
  [[gnu::noinline]] StoredMeaning find_view_meaning();
  // `node` is its reference, if there is one.
  Expression bind_routine_parameter(size_t index, const Node* node = nullptr);
  [[nodiscard]] static DomainName find_result_domain(const FunctionRecord& record, size_t index);
  std::optional<WholeRow> find_whole_row(std::string_view name) override;
  [[nodiscard]] std::optional<size_t> find_routine_parameter(NodeList fields) const;
  void convert_routine_result(Type type, Expression& result);
  // If `parameter` has a domain, gives it the modifier of that domain, which it returns.
  std::optional<CatalogObject> use_parameter_type(FunctionParameter& parameter);
  // Adds the constraints of the domain of `parameter`, if any, to `value`, which is still evaluated once.
  // A value of that domain, which is then `source_domain`, can be NULL after an outer join.
  Expression check_domain(FunctionParameter parameter, Expression value, const DomainName& source_domain);
  // These two return nothing, and bind nothing, unless the function is stored.
  [[gnu::noinline]] std::optional<Expression> bind_stored_call(const PgQuery__FuncCall& node);
  [[gnu::noinline]] Expression bind_advisory_lock(const PgQuery__FuncCall& node, size_t function_index);
  bool bind_stored_source(const PgQuery__RangeFunction& node, Source& source);

  BindingHost& host_;
  const RoutineBindings* routine_bindings_ = nullptr;
  const ViewRecord* view_ = nullptr;  // Whose query is being bound.
  Scope* scope_ = nullptr;
  size_t register_count_ = 0;
  std::map<size_t, RegisterOrigin> origins_;  // Of the columns of sources.
  std::vector<size_t> references_;            // The register of each column reference so far.
  size_t volatile_count_ = 0;                 // Of the calls of volatile functions so far.
  size_t construct_count_ = 0;
  size_t construct_depth_ = 0;
};

}  // namespace redoguard::sql
