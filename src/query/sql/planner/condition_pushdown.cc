// Moves a condition on the rows of a subquery into that subquery.

#include <algorithm>

#include "query/sql/functions/functions.h"
#include "query/sql/planner/query_planner.h"

namespace redoguard::sql {
namespace {

// Any other subquery runs once, so it can be copied like a parameter.
bool has_subquery_with_operands(const Expression& expression) {
  return (is_subquery(expression) && !expression.arguments.empty()) ||
         std::ranges::any_of(expression.arguments, has_subquery_with_operands);
}

// Substitution multiplies the sizes at each level of nesting.
bool is_small_after_substitution(size_t conjunct_size, const Query& query) {
  constexpr size_t kMaxPushedSize = 64 * kKibibyte;
  size_t target_size = 0;
  for (const Expression& target : query.targets) {
    const size_t size = measure_expression(target);
    add_current_cost(size / WorkMeter::kOperandCost);
    target_size = std::max(target_size, size);
  }
  return target_size == sizeof(Expression) ||
         conjunct_size / sizeof(Expression) * target_size <= kMaxPushedSize;
}

// Whether the output in `output_register` can be computed before the windows, the set-returning functions and
// DISTINCT, and is equal for all rows that they combine.
bool is_available_early(const Query& query, size_t output_register) {
  const Expression& target = query.targets[output_register - query.outputs.begin];
  const RegisterSet registers = list_registers(target);
  const auto is_target = [&target](const SortKey& key) { return are_equivalent(key.value, target); };
  const auto is_output = [output_register](const SortKey& key) {
    return std::cmp_equal(key.value.integer, output_register);
  };
  const auto is_partition_key = [&](const Window& window) {
    return std::ranges::any_of(window.partition_keys, is_target);
  };
  const auto is_read = [&](const SetFunction& function) {
    return registers.contains(function.result_register);
  };
  return !has_side_effects(target) &&
         (query.distinct_keys.empty() || std::ranges::any_of(query.distinct_keys, is_output)) &&
         std::ranges::all_of(query.windows, is_partition_key) &&
         std::ranges::none_of(query.set_functions, is_read);
}

// Whether `conjunct`, which reads the results of the grouping, has the same value for each row of a group.
bool can_precede_grouping(const Expression& conjunct, const Query& query) {
  const Grouping& grouping = *query.grouping;
  if (grouping.keys.empty() || grouping.sets.size() > 1 || has_random_call(conjunct)) return false;
  return std::ranges::all_of(select_registers(list_registers(conjunct), query.registers), [&](size_t index) {
    // Equal numerics and intervals can have different text forms.
    return std::ranges::any_of(grouping.keys, [index](const GroupKey& key) {
      return key.result_register == index && key.value.kind == ExpressionKind::kColumn &&
             std::cmp_equal(key.value.integer, index) && key.value.type.id != TypeId::kNumeric &&
             key.value.type.id != TypeId::kInterval;
    });
  });
}

}  // namespace

bool push_into_query(Planner& planner, Expression conjunct, Query& query) {
  const size_t size = measure_expression(conjunct);
  planner.add_plan_size(size);
  if (query.offset.kind != ExpressionKind::kNull || query.limit.kind != ExpressionKind::kNull ||
      !is_small_after_substitution(size, query))
    return false;
  // A condition passes these clauses only to call the functions of `query` for the rows that PostgreSQL does.
  if ((!query.windows.empty() || !query.set_functions.empty() || !query.distinct_keys.empty()) &&
      (!query.is_volatile || has_random_call(conjunct)))
    return false;
  if (!std::ranges::all_of(select_registers(list_registers(conjunct), query.outputs),
                           [&query](size_t index) { return is_available_early(query, index); }))
    return false;
  substitute_registers(conjunct, [&query](size_t index) {
    return query.outputs.contains(index) ? &query.targets[index - query.outputs.begin] : nullptr;
  });
  if (has_subquery_with_operands(conjunct) || contains_kind(conjunct, ExpressionKind::kLet)) return false;
  const bool filters_groups = query.grouping && !can_precede_grouping(conjunct, query);
  add_conjunct(std::move(conjunct), filters_groups ? query.group_filter : query.filter);
  return true;
}

}  // namespace redoguard::sql
