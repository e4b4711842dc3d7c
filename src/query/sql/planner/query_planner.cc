#include "query/sql/planner/query_planner.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "query/sql/functions/aggregates.h"
#include "query/sql/functions/functions.h"

namespace redoguard::sql {
namespace {

// A chain of WITH items nests more deeply than its text.
constexpr size_t kMaxQueryDepth = 128;

bool reads_any_register(const Expression& expression, const RegisterSet& registers) {
  return !registers.empty() && std::ranges::any_of(list_registers(expression),
                                                   [&](size_t index) { return registers.contains(index); });
}

RegisterSet list_set_results(std::span<const SetFunction> functions) {
  RegisterSet registers;
  for (const SetFunction& function : functions)
    registers.insert({function.result_register, function.result_register + 1});
  return registers;
}

// The part of the select list that is evaluated after ORDER BY and DISTINCT ON.
struct LateProjection {
  std::vector<SetFunction> set_functions;
  std::vector<Expression> targets;  // Empty, or one for each output.
  RegisterSet inputs;
};

// Plans the clauses of one query. The operators are built from the sources up, and each gets the registers
// that those above it read.
class ClausePlanner {
 public:
  ClausePlanner(Planner& planner, Query& query) : planner_(planner), query_(query) {}

  PlanNode plan_clauses(RegisterSet required) {
    reuse_sort_keys();
    prepare_clauses(required);
    // Those below the select list that the operators above it read.
    RegisterSet early_registers = query_.outer_lock_registers;
    for (const RowLock& lock : query_.locks) {
      early_registers.insert(lock.row_key_register);
      planner_.body.tries_locks |= lock.wait_policy != LockWaitPolicy::kWait;
    }
    required.insert(early_registers.begin(), early_registers.end());
    const bool has_distinct_rows = query_.sources.size() == 1 &&
                                   query_.sources[0].kind == SourceKind::kTable &&
                                   query_.set_functions.empty();
    const auto may_raise_notice = [this](const Expression& expression) {
      return !planner_.binder.functions.empty() && contains_kind(expression, ExpressionKind::kExternal);
    };
    const bool has_volatile_filter =
        query_.filter && (has_side_effects(*query_.filter) || may_raise_notice(*query_.filter));
    const bool projects_after_locks = can_project_after_locks();
    LateProjection late = postpone_targets(required, projects_after_locks);
    early_registers.insert(late.inputs.begin(), late.inputs.end());
    PlanNode node = plan_projection(std::move(early_registers));
    const bool is_distinct = !query_.distinct_keys.empty();
    if (is_distinct && !query_.is_distinct_on) node = add_distinct(std::move(node), required);
    if (!query_.sort_keys.empty() && !is_ordered_)
      node = add_sort(std::move(node), required, late.set_functions.empty());
    if (is_distinct && query_.is_distinct_on) node = add_distinct(std::move(node), required);
    const auto add_late_projection = [&] {
      if (!late.targets.empty())
        node = add_projection(std::move(node), std::move(late.set_functions), std::move(late.targets));
    };
    if (!projects_after_locks) add_late_projection();
    if (!query_.locks.empty()) {
      const bool has_effect = mark_skipped_rows(planner_, query_, has_distinct_rows, node);
      node = planner_.make_node(
          LockNode{std::move(query_.locks), has_distinct_rows && !has_volatile_filter && !has_effect},
          std::move(node));
    }
    if (projects_after_locks) add_late_projection();
    if (query_.offset.kind == ExpressionKind::kNull && query_.limit.kind == ExpressionKind::kNull)
      return node;
    LimitNode limit{std::move(query_.offset), std::move(query_.limit)};
    if (query_.includes_ties) limit.tie_keys = std::move(query_.sort_keys);
    return planner_.make_node(std::move(limit), std::move(node));
  }

 private:
  [[nodiscard]] RegisterSet list_key_outputs() const {
    RegisterSet outputs;
    for (const std::vector<SortKey>* keys : {&query_.sort_keys, &query_.distinct_keys}) {
      for (const SortKey& key : *keys) add_registers(key.value, outputs);
    }
    return outputs;
  }

  // As in PostgreSQL, a target that follows the sort reads the value of an equal key instead of repeating its
  // side effects.
  void reuse_sort_keys() {
    if (query_.sort_keys.empty()) return;
    const RegisterSet key_outputs = list_key_outputs();
    for (size_t index = 0; index < query_.targets.size(); ++index) {
      if (!key_outputs.contains(query_.outputs.begin + index))
        replace_key_values(query_.targets[index], key_outputs);
    }
  }

  void replace_key_values(Expression& expression, const RegisterSet& key_outputs) const {
    if (!has_side_effects(expression)) return;
    for (const size_t output : key_outputs) {
      if (!are_equivalent(query_.targets[output - query_.outputs.begin], expression)) continue;
      expression = make_reference(ExpressionKind::kColumn, expression.type, output);
      return;
    }
    for (Expression& argument : expression.arguments) replace_key_values(argument, key_outputs);
    inherit_variance(expression);
  }

  void prepare_clauses(const RegisterSet& required) {
    RegisterSet used_outputs = list_key_outputs();
    used_outputs.insert(required.begin(), required.end());
    for (size_t index = 0; index < query_.targets.size(); ++index) {
      Expression& target = query_.targets[index];
      if (!used_outputs.contains(query_.outputs.begin + index) && !has_side_effects(target))
        target = {.type = target.type};
    }
    const auto prepare = [this](Expression& expression) { planner_.prepare_expression(expression); };
    visit_group_expressions(query_, prepare);
    if (query_.grouping) {
      std::ranges::for_each(query_.grouping->keys, prepare, &GroupKey::value);
      for (Aggregate& aggregate : query_.grouping->aggregates) {
        visit_expressions(aggregate, prepare);
        record_timestamptz_conversion(aggregate.call);
      }
    }
    for (const Window& window : query_.windows) {
      for (const WindowFunction& function : window.functions)
        record_timestamptz_conversion(function.aggregate.call);
    }
  }

  // A JSON aggregate formats its timestamptz arguments in the session's time zone.
  void record_timestamptz_conversion(const Expression& call) {
    const auto has_zone = [](const Expression& argument) {
      return get_element_type(argument.type.id) == TypeId::kTimestampTz;
    };
    if (is_json_type(call.type.id) && std::ranges::any_of(call.arguments, has_zone))
      planner_.body.converts_timestamptz = true;
  }

  [[nodiscard]] bool skips_locked_rows() const {
    return std::ranges::count(query_.locks, LockWaitPolicy::kSkipLocked, &RowLock::wait_policy) > 0;
  }

  // Random and sequence values for the rows that SKIP LOCKED skips would shift those of the returned rows,
  // once another worker has deleted them. Nobody can miss these calls, unlike those of a stored function.
  [[nodiscard]] bool can_project_after_locks() const {
    const auto is_external = [](const Expression& target) {
      return contains_kind(target, ExpressionKind::kExternal);
    };
    return skips_locked_rows() && query_.set_functions.empty() &&
           std::ranges::any_of(query_.targets, has_side_effects) &&
           std::ranges::none_of(query_.targets, is_external);
  }

  // As in PostgreSQL, a target that no key needs follows the sort if it has side effects or yields a set, or
  // if it is expensive and LIMIT may skip it. Changes `required` to the registers that the sort must then
  // keep.
  LateProjection postpone_targets(RegisterSet& required, bool projects_after_locks) {
    LateProjection late;
    if (query_.sort_keys.empty() && !projects_after_locks) return late;
    const RegisterSet key_outputs = list_key_outputs();
    RegisterSet set_results = list_set_results(query_.set_functions);
    if (std::ranges::any_of(key_outputs, [&](size_t index) {
          return reads_any_register(query_.targets[index - query_.outputs.begin], set_results);
        })) {
      set_results.clear();
    } else {
      late.set_functions = std::exchange(query_.set_functions, {});
    }
    bool has_late_part = !late.set_functions.empty();
    for (size_t index = 0; index < query_.targets.size(); ++index) {
      Expression& target = query_.targets[index];
      const bool is_late =
          !key_outputs.contains(query_.outputs.begin + index) &&
          (has_side_effects(target) || reads_any_register(target, set_results) ||
           reads_any_register(target, key_outputs) ||
           (query_.limit.kind != ExpressionKind::kNull && contains_kind(target, ExpressionKind::kExternal)));
      late.targets.push_back(is_late ? std::exchange(target, {.type = target.type})
                                     : query_.make_output(index));
      if (!is_late) continue;
      has_late_part = true;
      required.erase(query_.outputs.begin + index);
      add_registers(late.targets.back(), late.inputs);
    }
    if (!has_late_part) return {};
    for (SetFunction& function : late.set_functions)
      visit_expressions(function, [&](const Expression& value) { add_registers(value, late.inputs); });
    for (const size_t index : set_results) late.inputs.erase(index);
    required.insert(late.inputs.begin(), late.inputs.end());
    for (const size_t index : key_outputs) late.inputs.erase(index);
    return late;
  }

  PlanNode add_projection(PlanNode input, std::vector<SetFunction> set_functions,
                          std::vector<Expression> targets) {
    if (!set_functions.empty())
      input = planner_.make_node(ProjectSetNode{std::move(set_functions)}, std::move(input));
    return planner_.make_node(ProjectNode{std::move(targets), query_.outputs.begin}, std::move(input));
  }

  PlanNode plan_projection(RegisterSet required) {
    for (const Expression& target : query_.targets) add_registers(target, required);
    for (SetFunction& function : query_.set_functions)
      visit_expressions(function, [&](const Expression& expression) { add_registers(expression, required); });
    PlanNode node = plan_windows(required);
    planner_.prepare_expression(query_.offset);
    planner_.prepare_expression(query_.limit);
    return add_projection(std::move(node), std::move(query_.set_functions), std::move(query_.targets));
  }

  PlanNode plan_windows(RegisterSet& required) {
    // The registers that only later operators write have no value to save.
    for (const size_t index : list_set_results(query_.set_functions)) required.erase(index);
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
    std::vector<Expression> conjuncts;
    if (query_.group_filter) append_conjuncts(std::move(*query_.group_filter), conjuncts);
    return add_filter(planner_, std::move(node), std::move(conjuncts));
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

  // `keeps_row_count` is false if a set-returning function follows.
  PlanNode add_sort(PlanNode input, RegisterSet required, bool keeps_row_count) {
    for (const SortKey& key : query_.distinct_keys) add_registers(key.value, required);
    for (size_t index = 0; query_.includes_ties && index < query_.sort_keys.size(); ++index)
      add_registers(query_.sort_keys[index].value, required);
    SortNode sort{query_.sort_keys, select_registers(required, query_.registers)};
    if (keeps_row_count && !query_.is_distinct_on && !query_.includes_ties && !skips_locked_rows() &&
        query_.offset.is_invariant && query_.limit.is_invariant) {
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

std::vector<Expression> take_conjuncts(std::vector<Expression>& conjuncts,
                                       absl::FunctionRef<bool(const Expression&)> predicate) {
  std::vector<Expression> taken;
  for (Expression& conjunct : std::exchange(conjuncts, {}))
    (predicate(conjunct) ? taken : conjuncts).push_back(std::move(conjunct));
  return taken;
}

PlanNode add_filter(Planner& planner, PlanNode input, std::vector<Expression> conjuncts) {
  if (conjuncts.empty()) return input;
  return planner.make_node(FilterNode{*join_conjuncts(std::move(conjuncts))}, std::move(input));
}

SavedRegisters select_registers(const RegisterSet& registers, RegisterRange range) {
  return {registers.lower_bound(range.begin), registers.lower_bound(range.end)};
}

}  // namespace redoguard::sql
