#pragma once

// The plan of a query on the system catalog. All its subqueries share one row of registers, which kColumn
// reads, so a correlated subquery needs no parameters.

#include <functional>

#include "query/sql/expression.h"
#include "query/sql/key_codec.h"
#include "query/sql/system_relation.h"

namespace redoguard::sql {

struct SystemQuery;

struct SystemSortKey {
  Expression value;
  SortOrder order;
};

// One item of FROM. Its rows come from the first of `relation`, `queries`, `working_table_id` and
// `joined_sources` that is set.
struct SystemSource {
  size_t first_register = 0;
  size_t end_register = 0;
  const SystemRelation* relation = nullptr;
  std::vector<SystemQuery> queries;  // Their rows are concatenated.
  // With `queries`, the last one is repeated with the previous rows in this working table until it has none.
  std::optional<size_t> working_table_id;
  std::vector<SystemSource> joined_sources;
  bool is_correlated = false;              // Its rows depend on other registers or on a working table.
  bool is_outer = false;                   // The right side of a LEFT JOIN.
  std::vector<Expression> own_conditions;  // They read only `relation`, so each row is tested once.
  std::vector<Expression> join_conditions;
  std::vector<Expression> filters;  // Also tested on the NULL row of an outer join.
  // A join condition of the form `own column = value that is known before the scan`.
  std::optional<Expression> lookup;
};

enum class SystemAggregateKind : uint8_t { kCount, kSum, kMinimum, kMaximum, kArray, kString };

struct SystemAggregate {
  SystemAggregateKind kind = SystemAggregateKind::kCount;
  std::vector<Expression> arguments;
  std::vector<Expression> filters;
  std::vector<SystemSortKey> sort_keys;
  bool is_distinct = false;
  size_t result_register = 0;
};

// row_number() OVER (...).
struct SystemWindow {
  std::vector<SystemSortKey> partition_keys;
  std::vector<SystemSortKey> sort_keys;
  size_t result_register = 0;
};

// A set-returning function yields the elements of an array.
struct SystemSetFunction {
  Expression array;
  size_t result_register = 0;
};

// The fields are in the order of evaluation.
struct SystemQuery {
  std::vector<SystemSource> sources;
  std::vector<size_t> used_registers;  // What an intermediate row keeps.
  bool is_grouped = false;
  std::vector<SystemSortKey> group_keys;
  std::vector<SystemAggregate> aggregates;
  std::vector<Expression> group_filters;
  std::vector<SystemWindow> windows;
  std::vector<SystemSetFunction> set_functions;
  std::vector<SystemSortKey> sort_keys;
  std::vector<SystemSortKey> distinct_keys;
  Expression offset;
  Expression limit;
  std::vector<Expression> targets;
  std::vector<std::string> target_names;
};

// Computes a kExternal expression from the values of its arguments.
using SystemOperation = std::function<Value(SystemExecution& execution, std::span<const Value> arguments)>;

struct SystemPlan {
  SystemQuery query;
  std::vector<SystemOperation> operations;  // Indexed by Expression::integer.
  size_t register_count = 0;
};

}  // namespace redoguard::sql
