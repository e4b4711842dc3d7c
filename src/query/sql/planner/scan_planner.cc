// Plans the scans of one table.

#include <algorithm>

#include "query/sql/functions/functions.h"
#include "query/sql/functions/implication.h"
#include "query/sql/planner/query_planner.h"

namespace redoguard::sql {
namespace {

void shift_registers(Expression& expression, int64_t distance) {
  if (expression.kind == ExpressionKind::kColumn) expression.integer += distance;
  for (Expression& argument : expression.arguments) shift_registers(argument, distance);
}

void shift_key_conditions(RowSource& source, int64_t distance) {
  for (std::vector<Expression>& values : source.key_values) {
    for (Expression& value : values) shift_registers(value, distance);
  }
  for (KeyBound& bound : source.bounds) shift_registers(bound.value, distance);
}

// Marks the subexpressions that have one value during a scan of `columns`.
void mark_scan_invariants(Expression& expression, RegisterRange columns) {
  if (expression.is_invariant) return;
  for (Expression& argument : expression.arguments) mark_scan_invariants(argument, columns);
  expression.is_invariant = expression.kind == ExpressionKind::kColumn
                                ? !columns.contains(expression.integer)
                                : expression.kind != ExpressionKind::kLetOperand &&
                                      std::ranges::all_of(expression.arguments, &Expression::is_invariant) &&
                                      !has_random_call(expression);
}

void choose_decoded_columns(const RegisterSet& required, RegisterRange columns, RowSource& source) {
  source.reads_key = false;
  source.value_column_count = 0;
  for (const size_t index : select_registers(required, columns)) {
    if (source.table->columns[index - columns.begin].is_in_value) {
      source.value_column_count = index - columns.begin + 1;
    } else {
      source.reads_key = true;
    }
  }
}

// Undoes Planner::hoist_invariants, so that only the parameters remain as slots.
void restore_invariants(Planner& planner, Expression& expression) {
  const size_t parameter_count = planner.plan.parameter_types.size();
  while (expression.kind == ExpressionKind::kSlot &&
         std::cmp_greater_equal(expression.integer, parameter_count)) {
    expression = planner.body.invariants[expression.integer - parameter_count];
    planner.add_plan_size(measure_expression(expression));
  }
  for (Expression& argument : expression.arguments) restore_invariants(planner, argument);
}

// With `includes_all` also those that are not volatile.
void list_volatile_subqueries(const Expression& expression, bool includes_all, std::set<int64_t>& indexes) {
  if (is_subquery(expression) && (includes_all || expression.is_volatile)) indexes.insert(expression.integer);
  for (const Expression& argument : expression.arguments)
    list_volatile_subqueries(argument, includes_all, indexes);
}

// Removes the conjuncts that could run a function during the scan. A subquery that gives a key runs before
// it. Returns whether such a subquery remains.
bool take_volatile_conjuncts(const Planner& planner, const Source& source, const RequestedOrder& order,
                             std::vector<Expression>& conjuncts, std::vector<Expression>& taken) {
  // Any subquery may be the first that reads an item of WITH.
  const bool has_volatile_item = std::ranges::any_of(
      planner.binder.with_items, [](const WithItem& item) { return item.query && item.query->is_volatile; });
  taken = take_conjuncts(conjuncts, has_random_call);
  if (std::ranges::none_of(conjuncts, has_subquery)) return false;
  const RowSource rows = choose_table_path(source, conjuncts, order).source;
  std::set<int64_t> key_subqueries;
  for (const std::vector<Expression>& values : rows.key_values) {
    for (const Expression& value : values) list_volatile_subqueries(value, has_volatile_item, key_subqueries);
  }
  for (const KeyBound& bound : rows.bounds)
    list_volatile_subqueries(bound.value, has_volatile_item, key_subqueries);
  std::ranges::move(take_conjuncts(conjuncts,
                                   [&](const Expression& conjunct) {
                                     std::set<int64_t> subqueries;
                                     list_volatile_subqueries(conjunct, has_volatile_item, subqueries);
                                     return !conjunct.is_invariant &&
                                            !std::ranges::includes(key_subqueries, subqueries);
                                   }),
                    std::back_inserter(taken));
  return !key_subqueries.empty();
}

JoinPlan plan_scan(Planner& planner, const Source& source, std::vector<Expression> conjuncts,
                   RegisterSet required, const RequestedOrder& order) {
  TableScanNode scan;
  PlanTable& used = planner.body.tables[source.table_index];
  const bool has_writing_function = planner.binder.call_effect >= CallEffect::kWrites;
  if (has_writing_function && used.scan_count != SIZE_MAX)
    used.scan_count = planner.is_repeated ? SIZE_MAX : used.scan_count + 1;
  if (used.retains_changed_rows || has_writing_function || planner.binder.is_in_routine())
    scan.complete_filter = join_conjuncts(conjuncts);
  TablePath path = choose_table_path(source, std::move(conjuncts), order);
  scan.source = std::move(path.source);
  scan.is_ordered = path.is_ordered;
  if (scan.source.filter) add_registers(*scan.source.filter, required);
  choose_decoded_columns(required, source.columns, scan.source);
  if (required.contains(*source.row_key_register)) scan.row_key_register = source.row_key_register;
  planner.record_scan(scan.source);
  PlanNode node = planner.make_node(std::move(scan));
  node.relation_name = get_relation_label(source);
  return {std::move(node), path.is_ordered};
}

// Appends two scans, of which one ends at once: a scan first tests its conjuncts that read no row.
JoinPlan plan_guarded_scans(Planner& planner, const Source& source, std::vector<Expression> conjuncts,
                            PartialIndexUse use, RegisterSet required, RequestedOrder order) {
  if (std::ranges::any_of(order.keys,
                          [](const auto& key) { return key.first->kind != ExpressionKind::kColumn; }))
    order = {};
  std::vector<SortKey> keys;
  RegisterSet sorted_registers = required;
  for (const auto& [value, sort_order] : order.keys)
    add_registers(keys.emplace_back(SortKey{*value, sort_order}).value, sorted_registers);
  planner.prepare_expression(*use.guard);
  // The guard can be NULL.
  const Expression is_usable =
      make_operation(ExpressionKind::kCoalesce, kBooleanType,
                     {*use.guard, make_constant(kBooleanType, Value::make_boolean(false))});
  std::vector<Expression> index_conjuncts = conjuncts;
  index_conjuncts.insert(index_conjuncts.begin(), is_usable);
  index_conjuncts.push_back(std::move(use.condition));
  conjuncts.insert(conjuncts.begin(), make_operation(ExpressionKind::kNot, kBooleanType, {is_usable}));
  std::array scans{plan_scan(planner, source, std::move(index_conjuncts), sorted_registers, order),
                   plan_scan(planner, source, std::move(conjuncts), sorted_registers, order)};
  JoinPlan plan{planner.make_node(AppendNode{}), scans[0].is_ordered || scans[1].is_ordered};
  for (JoinPlan& scan : scans) {
    if (plan.is_ordered && !scan.is_ordered)
      scan.root = planner.make_node(SortNode{keys, select_registers(required, source.registers)},
                                    std::move(scan.root));
    plan.root.inputs.push_back(std::move(scan.root));
  }
  return plan;
}

}  // namespace

// The key planner sees the columns of the table from index 0.
TablePath choose_table_path(const Source& source, std::vector<Expression> conjuncts,
                            const RequestedOrder& order) {
  const auto first_register = static_cast<int64_t>(source.columns.begin);
  TablePath path{{.filter = join_conjuncts(std::move(conjuncts))}};
  RowSource& rows = path.source;
  if (rows.filter) {
    mark_scan_invariants(*rows.filter, source.columns);
    shift_registers(*rows.filter, -first_register);
  }
  std::deque<Expression> order_values;
  RequestedOrder shifted_order = order;
  // The key planner ignores the keys after a unique one, which is wrong if other sources multiply the rows.
  if (std::ranges::any_of(order.keys, [&source](const auto& key) {
        const RegisterSet registers = list_registers(*key.first);
        return select_registers(registers, source.columns).size() < registers.size();
      }))
    shifted_order = {};
  for (auto& [value, sort_order] : shifted_order.keys) {
    shift_registers(order_values.emplace_back(*value), -first_register);
    value = &order_values.back();
  }
  path.is_ordered = choose_access_path(*source.table, shifted_order, rows);
  if (rows.filter) shift_registers(*rows.filter, first_register);
  shift_key_conditions(rows, first_register);
  if (rows.partition_conditions) shift_key_conditions(*rows.partition_conditions, first_register);
  rows.table = source.table;
  rows.table_index = source.table_index;
  rows.first_register = source.columns.begin;
  return path;
}

std::optional<PartialIndexUse> find_partial_index(Planner& planner, const Source& source,
                                                  const std::vector<Expression>& conjuncts,
                                                  const RequestedOrder& order) {
  const auto is_partial = [](const Index& index) { return index.condition && !index.is_pending; };
  if (conjuncts.empty() || std::ranges::none_of(source.table->indexes, is_partial)) return std::nullopt;
  const RowSource plain_path = choose_table_path(source, conjuncts, order).source;
  if (plain_path.has_unique_keys) return std::nullopt;
  Expression premise = *join_conjuncts(conjuncts);
  restore_invariants(planner, premise);
  std::vector<Expression> candidates = conjuncts;
  std::map<const Index*, PartialIndexUse> uses;
  for (const Index& index : source.table->indexes) {
    if (!is_partial(index)) continue;
    Expression condition = *index.condition;
    shift_registers(condition, static_cast<int64_t>(source.columns.begin));
    std::optional<std::vector<Expression>> guards = find_implication_guards(premise, condition);
    if (!guards) continue;
    candidates.push_back(condition);
    uses[&index] = {std::move(condition), join_conjuncts(std::move(*guards))};
  }
  const auto chosen = uses.find(choose_table_path(source, std::move(candidates), order).source.index);
  if (chosen == uses.end() || chosen->first == plain_path.index) return std::nullopt;
  return std::move(chosen->second);
}

JoinPlan plan_table(Planner& planner, const Source& source, std::vector<Expression> conjuncts,
                    RegisterSet required, RequestedOrder order) {
  // The previous versions of changed rows follow the other rows.
  if (planner.body.tables[source.table_index].retains_changed_rows) order = {};
  // The scan must not see what the functions of the statement write, so it ends before any of them runs.
  const bool is_materialized = planner.binder.call_effect >= CallEffect::kWrites;
  std::vector<Expression> late_conjuncts;
  const bool has_volatile_key =
      is_materialized && take_volatile_conjuncts(planner, source, order, conjuncts, late_conjuncts);
  for (const Expression& conjunct : late_conjuncts) add_registers(conjunct, required);
  std::optional<PartialIndexUse> use;
  if (!has_volatile_key) use = find_partial_index(planner, source, conjuncts, order);
  if (use && !use->guard) conjuncts.push_back(std::move(use->condition));
  JoinPlan plan = use && use->guard ? plan_guarded_scans(planner, source, std::move(conjuncts),
                                                         std::move(*use), required, order)
                                    : plan_scan(planner, source, std::move(conjuncts), required, order);
  if (is_materialized)
    plan.root = planner.make_node(MaterializeNode{select_registers(required, source.registers)},
                                  std::move(plan.root));
  return {add_filter(planner, std::move(plan.root), std::move(late_conjuncts)), plan.is_ordered};
}

}  // namespace redoguard::sql
