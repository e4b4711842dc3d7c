#pragma once

// A bound query. All queries of a statement share one file of registers, which kColumn reads, so a correlated
// subquery needs no parameters. Registers are numbered in the order of the text: those of a construct form a
// range, and the outer ones that it reads precede that range.

#include <memory>
#include <set>

#include "query/sql/catalog/system_relation.h"
#include "query/sql/table/table.h"

namespace redoguard::sql {

using RegisterSet = std::set<size_t>;

struct RegisterRange {
  [[nodiscard]] bool contains(size_t index) const { return index >= begin && index < end; }
  [[nodiscard]] size_t size() const { return end - begin; }

  size_t begin = 0;
  size_t end = 0;
};

struct SortKey {
  Expression value;
  SortOrder order;
};

struct Aggregate {
  Expression call;
  std::optional<Expression> filter;
  std::vector<SortKey> sort_keys;
  bool is_distinct = false;
  size_t result_register = 0;
};

struct GroupKey {
  Expression value;
  size_t target_index = 0;
  size_t result_register = 0;  // For a plain column, that column's register.
};

struct Grouping {
  std::vector<GroupKey> keys;
  // For each grouping set, which of `keys` it has. A plain GROUP BY is one set.
  std::vector<std::vector<bool>> sets;
  std::optional<size_t> set_register;  // For GROUPING(): the index of the current set.
  std::vector<Aggregate> aggregates;
};

struct FrameBound {
  enum class Kind : uint8_t { kUnbounded, kCurrentRow, kPreceding, kFollowing };

  Kind kind = Kind::kUnbounded;
  Expression offset;
  // Only for RANGE with an offset. `key` and `limit` have one type; `limit` is `key` moved by the offset.
  Expression is_negative;
  Expression key;
  Expression limit;
};

struct WindowFrame {
  enum class Unit : uint8_t { kRange, kRows, kGroups };
  enum class Exclusion : uint8_t { kNone, kCurrentRow, kGroup, kTies };

  Unit unit = Unit::kRange;
  FrameBound start;
  FrameBound end{FrameBound::Kind::kCurrentRow};
  Exclusion exclusion = Exclusion::kNone;
};

enum class WindowFunctionKind : uint8_t {
  kAggregate,
  kRowNumber,
  kRank,
  kDenseRank,
  kBucketNumber,
  kLag,
  kLead,
  kFirstValue,
  kLastValue,
  kNthValue,
};

struct WindowFunction {
  WindowFunctionKind kind = WindowFunctionKind::kAggregate;
  Aggregate aggregate;  // Every kind has its arguments in `call`, and its result in `result_register`.
  WindowFrame frame;
};

struct Window {
  std::vector<SortKey> partition_keys;
  std::vector<SortKey> sort_keys;
  std::vector<WindowFunction> functions;
};

// Yields the elements of its only argument, or else a series from its start, stop and step.
struct SetFunction {
  std::vector<Expression> arguments;
  size_t result_register = 0;
  // For a series of another type than an integer: the value in `result_register` plus the step, which is in
  // the next register.
  std::optional<Expression> next_value;
};

enum class JoinKind : uint8_t { kInner, kLeft, kFull };
enum class SetOperator : uint8_t { kUnion, kIntersect, kExcept };

struct Query;
struct WithItem;

enum class SourceKind : uint8_t {
  kTable,
  kSystemRelation,
  kValues,
  kFunctions,
  kQueries,  // A subquery, or the branches of a set operation.
  kStoredFunction,
  kWithItem,
  kWorkingTable,
  kJoin,
};

// An item of FROM.
struct Source {
  SourceKind kind = SourceKind::kValues;
  std::string name;   // Of the relation, if it is one.
  std::string alias;  // Empty if the text has none.
  RegisterRange registers;
  RegisterRange columns;  // Part of `registers`. Empty for kJoin.
  RegisterSet outer_registers;
  bool is_volatile = false;
  std::vector<size_t> key_registers;  // Of the primary key, if there is one.

  const Table* table = nullptr;
  size_t table_index = 0;                  // In PlanBody::tables.
  std::optional<size_t> row_key_register;  // Gets the stored key of each row.

  const SystemRelation* relation = nullptr;

  // The values of `columns`: for each row of kValues, for each of `queries`, or once for kFunctions.
  std::vector<std::vector<Expression>> rows;
  std::vector<SetFunction> functions;
  std::optional<Expression> function_call;  // Of kStoredFunction.
  std::optional<size_t> ordinality_register;
  std::vector<Query> queries;
  SetOperator set_operator = SetOperator::kUnion;
  bool keeps_duplicates = true;
  // For a recursive UNION, whose last query is repeated, and for the source that reads its last rows. It is
  // also a register that no operator writes, so that everything that reads those rows counts as correlated.
  std::optional<size_t> working_table_id;

  WithItem* with_item = nullptr;

  JoinKind join_kind = JoinKind::kInner;
  std::vector<Source> joined_sources;  // Of a RIGHT JOIN, in reverse order.
  std::optional<Expression> condition;
};

struct RowLock {
  const Table* table = nullptr;
  size_t row_key_register = 0;
  LockStrength strength = LockStrength::kUpdate;
  LockWaitPolicy wait_policy = LockWaitPolicy::kWait;
};

// The clauses are in the order of evaluation.
struct Query {
  [[nodiscard]] Expression make_output(size_t index) const {
    return make_reference(ExpressionKind::kColumn, targets[index].type, outputs.begin + index);
  }

  RegisterRange registers;
  RegisterSet outer_registers;
  bool is_volatile = false;

  std::vector<Source> sources;
  std::optional<Expression> filter;
  std::optional<Grouping> grouping;
  std::optional<Expression> group_filter;
  std::vector<Window> windows;
  std::vector<SetFunction> set_functions;
  std::vector<Expression> targets;  // The result columns, then the values that only the next keys need.
  std::vector<std::string> names;   // Of the result columns.
  std::vector<DomainName> domains;  // Likewise.
  RegisterRange outputs;            // Gets `targets`.
  std::vector<SortKey> sort_keys;   // These two are references to `outputs`.
  std::vector<SortKey> distinct_keys;
  bool is_distinct_on = false;
  std::vector<RowLock> locks;
  RegisterSet outer_lock_registers;  // The row keys of its tables that an enclosing query locks.
  Expression offset;
  Expression limit;
  bool includes_ties = false;
};

struct WithItem {
  std::string name;
  std::vector<std::string> aliases;  // They replace the first of `column_names`.
  std::vector<std::string> column_names;
  std::vector<Type> column_types;
  std::vector<DomainName> column_domains;
  std::optional<Query> query;
  std::optional<size_t> write_index;  // Instead of `query`, in PlanBody::writes.
  bool returns_rows = true;
  bool requires_materialization = false;
  size_t reference_count = 0;
  double estimated_row_count = 10;
  std::optional<size_t> plan_index;  // In PlanBody::shared_queries, once it is planned.
};

enum class SubqueryKind : uint8_t { kExists, kScalar, kArray, kAny };

// What a subquery in an expression computes from its rows. That expression is a kExternal without a name,
// whose arguments are the left operands of kAny, and then the outer registers that the subquery reads.
struct SubqueryTest {
  SubqueryKind kind = SubqueryKind::kExists;
  std::vector<Expression> values;  // Of each row. For kAny, in the types of the comparisons.
  int64_t comparison = kEqual;
  bool is_correlated = false;
};

struct Subquery {
  SubqueryTest test;
  Query query;
  bool is_planned = false;
};

[[nodiscard]] inline bool is_subquery(const Expression& expression) {
  return expression.kind == ExpressionKind::kExternal && expression.bytes.empty();
}
// The name of the kExternal expression that calls a stored function.
inline constexpr std::string_view kStoredCallMarker = "CALL";
// Likewise for an advisory lock. The `integer` of the expression indexes kAdvisoryLockFunctions.
inline constexpr std::string_view kAdvisoryLockMarker = "LOCK";

// Whether reading `source` can call a volatile function, also in an item of WITH.
[[nodiscard]] bool has_volatile_rows(const Source& source);
[[nodiscard]] bool has_subquery(const Expression& expression);

void add_registers(const Expression& expression, RegisterSet& registers);
[[nodiscard]] RegisterSet list_registers(const Expression& expression);
// Replaces each reference for which `find_replacement` has a result, and keeps its type.
void substitute_registers(Expression& expression,
                          absl::FunctionRef<const Expression*(size_t index)> find_replacement);
// Corrects the flags of `expression` after one of its arguments has been replaced.
void inherit_variance(Expression& expression);

void append_conjuncts(Expression condition, std::vector<Expression>& conjuncts);
// nullopt if there is none. A volatile conjunct comes last, so it runs only for the rows that the others
// select.
[[nodiscard]] std::optional<Expression> join_conjuncts(std::vector<Expression> conjuncts);
void add_conjunct(Expression conjunct, std::optional<Expression>& condition);

using ExpressionVisitor = absl::FunctionRef<void(Expression&)>;
void visit_expressions(Aggregate& aggregate, ExpressionVisitor visit_expression);
void visit_expressions(Window& window, ExpressionVisitor visit_expression);
void visit_expressions(SetFunction& function, ExpressionVisitor visit_expression);
// The expressions that follow the grouping, up to the targets.
void visit_group_expressions(Query& query, ExpressionVisitor visit_expression);

}  // namespace redoguard::sql
