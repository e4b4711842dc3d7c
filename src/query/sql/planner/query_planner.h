#pragma once

// Turns bound queries into operators. There are no statistics, so a plan follows from the text and the
// catalog alone. The functions consume their queries and sources, require Planner::finish_binding, and throw
// SqlError.

#include "query/sql/planner/planner.h"

namespace redoguard::sql {

// The assumed size of every table.
inline constexpr double kAssumedRowCount = 1e6;

// In query_planner.cc. `required` has the outputs that the consumer reads.
[[nodiscard]] PlanNode plan_query(Planner& planner, Query& query, const RegisterSet& required);
[[nodiscard]] QueryPlan plan_results(Planner& planner, Query& query);
// A row count of at most 1 is certain, and any other a guess.
[[nodiscard]] double estimate_row_count(const Query& query);

// In join_planner.cc.
struct JoinRequest {
  std::span<Source> sources;
  std::vector<Expression> conjuncts;  // Prepared.
  RegisterSet required;
  RequestedOrder order;
};

struct JoinPlan {
  PlanNode root;
  bool is_ordered = false;
};

// Plans FROM and WHERE.
[[nodiscard]] JoinPlan plan_from_clause(Planner& planner, Query& query, RegisterSet required,
                                        const RequestedOrder& order = {});
[[nodiscard]] JoinPlan plan_join(Planner& planner, JoinRequest request);
// Moves each conjunct that equates registers inside `build_registers` with others.
[[nodiscard]] HashKeys take_hash_keys(std::vector<Expression>& conjuncts, RegisterRange build_registers);

// In scan_planner.cc.
struct TablePath {
  RowSource source;
  bool is_ordered = false;
};

// Only the columns of `source` may change during the scan. The filter has all `conjuncts`.
[[nodiscard]] TablePath choose_table_path(const Source& source, std::vector<Expression> conjuncts,
                                          const RequestedOrder& order = {});

// A partial index that choose_table_path takes once it has `condition` as a further conjunct.
struct PartialIndexUse {
  Expression condition;
  std::optional<Expression>
      guard;  // On parameters. If there is one, the other conjuncts imply `condition` only under it.
};

// nullopt if the path for the prepared `conjuncts` alone is as good.
[[nodiscard]] std::optional<PartialIndexUse> find_partial_index(Planner& planner, const Source& source,
                                                                const std::vector<Expression>& conjuncts,
                                                                const RequestedOrder& order = {});
[[nodiscard]] JoinPlan plan_table(Planner& planner, const Source& source, std::vector<Expression> conjuncts,
                                  RegisterSet required, RequestedOrder order);

// In skip_locked_planner.cc. `input` has the rows that the locks of `query` get. Returns whether evaluating a
// row that SKIP LOCKED then skips can have an effect other than an error.
[[nodiscard]] bool mark_skipped_rows(const Planner& planner, const Query& query, bool has_distinct_rows,
                                     PlanNode& input);

// In source_planner.cc.
[[nodiscard]] std::string get_relation_label(const Source& source);
// Plans one source that is not an inner or left join, and applies `conjuncts`.
[[nodiscard]] JoinPlan plan_source(Planner& planner, Source& source, std::vector<Expression> conjuncts,
                                   RegisterSet required, const RequestedOrder& order = {});
[[nodiscard]] double estimate_row_count(const Source& source);

// In condition_pushdown.cc. Adds a condition on the outputs of `query` to its WHERE or HAVING, if that gives
// the same rows. Returns whether it has.
[[nodiscard]] bool push_into_query(Planner& planner, Expression conjunct, Query& query);

// Removes and returns the conjuncts that satisfy `predicate`. Both lists keep their order.
[[nodiscard]] std::vector<Expression> take_conjuncts(std::vector<Expression>& conjuncts,
                                                     absl::FunctionRef<bool(const Expression&)> predicate);
// Returns `input` itself without a conjunct.
[[nodiscard]] PlanNode add_filter(Planner& planner, PlanNode input, std::vector<Expression> conjuncts);
[[nodiscard]] SavedRegisters select_registers(const RegisterSet& registers, RegisterRange range);

}  // namespace redoguard::sql
