#include "query/sql/planner/query_planner.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "query/sql/functions/aggregates.h"
#include "query/sql/functions/functions.h"

namespace redoguard::sql {
namespace {

// A chain of WITH items nests more deeply than its text.
constexpr size_t kMaxQueryDepth = 128;

// Plans the clauses of one query. The operators are built from the sources up, and each gets the registers
// that those above it read.
class ClausePlanner {
 public:
  ClausePlanner(Planner& planner, Query& query) : planner_(planner), query_(query) {}

  PlanNode plan_clauses(RegisterSet required) {
    prepare_clauses(required);
    RegisterSet lock_registers;
    for (const RowLock& lock : query_.locks) {
      lock_registers.insert(lock.row_key_register);
      planner_.body.tries_locks |= lock.wait_policy != LockWaitPolicy::kWait;
    }
    required.insert(lock_registers.begin(), lock_registers.end());
    const bool has_distinct_rows = query_.sources.size() == 1 &&
                                   query_.sources[0].kind == SourceKind::kTable &&
                                   query_.set_functions.empty();
    PlanNode node = plan_projection(std::move(lock_registers));
    const bool is_distinct = !query_.distinct_keys.empty();
    if (is_distinct && !query_.is_distinct_on) node = add_distinct(std::move(node), required);
    if (!query_.sort_keys.empty() && !is_ordered_) node = add_sort(std::move(node), required);
    if (is_distinct && query_.is_distinct_on) node = add_distinct(std::move(node), required);
    if (!query_.locks.empty())
      node = planner_.make_node(LockNode{std::move(query_.locks), has_distinct_rows}, std::move(node));
    if (query_.offset.kind == ExpressionKind::kNull && query_.limit.kind == ExpressionKind::kNull)
      return node;
    LimitNode limit{std::move(query_.offset), std::move(query_.limit)};
    if (query_.includes_ties) limit.tie_keys = std::move(query_.sort_keys);
    return planner_.make_node(std::move(limit), std::move(node));
  }

 private:
  void prepare_clauses(const RegisterSet& required) {
    RegisterSet used_outputs = required;
    for (const std::vector<SortKey>* keys : {&query_.sort_keys, &query_.distinct_keys}) {
      for (const SortKey& key : *keys) add_registers(key.value, used_outputs);
    }
    for (size_t index = 0; index < query_.targets.size(); ++index) {
      Expression& target = query_.targets[index];
      if (!used_outputs.contains(query_.outputs.begin + index) && !has_random_call(target))
        target = {.type = target.type};
    }
    const auto prepare = [this](Expression& expression) { planner_.prepare_expression(expression); };
    visit_group_expressions(query_, prepare);
    if (query_.grouping) {
      std::ranges::for_each(query_.grouping->keys, prepare, &GroupKey::value);
      for (Aggregate& aggregate : query_.grouping->aggregates) visit_expressions(aggregate, prepare);
    }
  }

  PlanNode plan_projection(RegisterSet required) {
    for (const Expression& target : query_.targets) add_registers(target, required);
    for (SetFunction& function : query_.set_functions)
      visit_expressions(function, [&](const Expression& expression) { add_registers(expression, required); });
    PlanNode node = plan_windows(required);
    planner_.prepare_expression(query_.offset);
    planner_.prepare_expression(query_.limit);
    if (!query_.set_functions.empty())
      node = planner_.make_node(ProjectSetNode{std::move(query_.set_functions)}, std::move(node));
    return planner_.make_node(ProjectNode{std::move(query_.targets), query_.outputs.begin}, std::move(node));
  }

  PlanNode plan_windows(RegisterSet& required) {
    // The registers that only later operators write have no value to save.
    for (const SetFunction& function : query_.set_functions) {
      required.erase(function.result_register);
      required.erase(function.result_register + 1);
    }
    std::vector<SavedRegisters> saved_registers;
    for (Window& window : query_.windows) {
      for (const WindowFunction& function : window.functions)
        required.erase(function.aggregate.result_register);
      visit_expressions(window, [&](const Expression& expression) { add_registers(expression, required); });
      saved_registers.push_back(select_registers(required, query_.registers));
    }
    PlanNode node = plan_grouping(required);
    for (size_t index = query_.windows.size(); index-- > 0;) {
      node = planner_.make_node(
          WindowNode{std::move(query_.windows[index]), std::move(saved_registers[index])}, std::move(node));
    }
    return node;
  }

  PlanNode plan_grouping(RegisterSet required) {
    if (!query_.grouping) {
      JoinPlan join = plan_from_clause(planner_, query_, std::move(required), get_sort_order());
      is_ordered_ = join.is_ordered;
      return std::move(join.root);
    }
    Grouping& grouping = *query_.grouping;
    if (query_.group_filter) add_registers(*query_.group_filter, required);
    for (const GroupKey& key : grouping.keys) required.erase(key.result_register);
    for (const Aggregate& aggregate : grouping.aggregates) required.erase(aggregate.result_register);
    if (grouping.set_register) required.erase(*grouping.set_register);
    AggregateNode aggregation{.registers = select_registers(required, query_.registers)};
    for (const GroupKey& key : grouping.keys) add_registers(key.value, required);
    for (Aggregate& aggregate : grouping.aggregates)
      visit_expressions(aggregate,
                        [&](const Expression& expression) { add_registers(expression, required); });
    JoinPlan join = plan_from_clause(planner_, query_, std::move(required), get_extremum_order());
    aggregation.needs_first_row_only = join.is_ordered;
    aggregation.grouping = std::move(grouping);
    PlanNode node = planner_.make_node(std::move(aggregation), std::move(join.root));
    if (!query_.group_filter) return node;
    return planner_.make_node(FilterNode{std::move(*query_.group_filter)}, std::move(node));
  }

  [[nodiscard]] RequestedOrder get_sort_order() const {
    RequestedOrder order;
    if (!query_.windows.empty()) return order;
    for (const SortKey& key : query_.sort_keys)
      order.keys.emplace_back(&query_.targets[key.value.integer - query_.outputs.begin], key.order);
    order.stops_early = query_.limit.kind != ExpressionKind::kNull;
    return order;
  }

  [[nodiscard]] RequestedOrder get_extremum_order() const {
    const Grouping& grouping = *query_.grouping;
    if (!grouping.keys.empty() || grouping.aggregates.size() != 1 || grouping.aggregates[0].filter) return {};
    const Expression& call = grouping.aggregates[0].call;
    const AggregateFunction function = get_aggregate_function(call);
    if (function != AggregateFunction::kMinimum && function != AggregateFunction::kMaximum) return {};
    return {{{call.arguments.data(), SortOrder{function == AggregateFunction::kMaximum}}}, true, true};
  }

  PlanNode add_distinct(PlanNode input, RegisterSet required) {
    for (const SortKey& key : query_.distinct_keys) add_registers(key.value, required);
    if (!query_.is_distinct_on || query_.includes_ties) {
      for (const SortKey& key : query_.sort_keys) add_registers(key.value, required);
    }
    return planner_.make_node(
        DistinctNode{query_.distinct_keys, select_registers(required, query_.registers)}, std::move(input));
  }

  PlanNode add_sort(PlanNode input, RegisterSet required) {
    for (const SortKey& key : query_.distinct_keys) add_registers(key.value, required);
    for (size_t index = 0; query_.includes_ties && index < query_.sort_keys.size(); ++index)
      add_registers(query_.sort_keys[index].value, required);
    SortNode sort{query_.sort_keys, select_registers(required, query_.registers)};
    const bool skips_rows =
        std::ranges::count(query_.locks, LockWaitPolicy::kSkipLocked, &RowLock::wait_policy) > 0;
    if (!query_.is_distinct_on && !query_.includes_ties && !skips_rows && query_.offset.is_invariant &&
        query_.limit.is_invariant) {
      sort.offset = query_.offset;
      sort.limit = query_.limit;
    }
    return planner_.make_node(std::move(sort), std::move(input));
  }

  Planner& planner_;
  Query& query_;
  bool is_ordered_ = false;  // The sources have the order of ORDER BY.
};

}  // namespace

PlanNode plan_query(Planner& planner, Query& query, const RegisterSet& required) {
  const absl::Cleanup restore_depth = [&planner] { --planner.query_depth; };
  if (++planner.query_depth > kMaxQueryDepth)
    throw_error(sqlstate::kStatementTooComplex, "a statement can nest at most {} queries", kMaxQueryDepth);
  return ClausePlanner(planner, query).plan_clauses(required);
}

QueryPlan plan_results(Planner& planner, Query& query) {
  const RegisterRange outputs{query.outputs.begin, query.outputs.begin + query.names.size()};
  RegisterSet required;
  for (size_t index = outputs.begin; index < outputs.end; ++index) required.insert(index);
  return {plan_query(planner, query, required), outputs};
}

PlanNode add_filter(Planner& planner, PlanNode input, std::vector<Expression> conjuncts) {
  if (conjuncts.empty()) return input;
  return planner.make_node(FilterNode{*join_conjuncts(std::move(conjuncts))}, std::move(input));
}

SavedRegisters select_registers(const RegisterSet& registers, RegisterRange range) {
  return {registers.lower_bound(range.begin), registers.lower_bound(range.end)};
}

}  // namespace redoguard::sql
