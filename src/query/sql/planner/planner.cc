#include "query/sql/planner/planner.h"

#include <algorithm>

#include "query/sql/functions/constant_folding.h"
#include "query/sql/functions/function_registry.h"
#include "query/sql/functions/functions.h"
#include "query/sql/planner/query_planner.h"
#include "query/sql/routine/routine_cache.h"
#include "query/sql/table/partition_bounds.h"
#include "query/sql/table/placement_stamps.h"

namespace redoguard::sql {
namespace {

using enum ExpressionKind;

// Moves the largest subexpressions that satisfy `predicate` into slots.
void hoist_subexpressions(Planner& planner, Expression& expression, bool (*predicate)(const Expression&)) {
  if (predicate(expression)) {
    const size_t index = planner.plan.parameter_types.size() + planner.body.invariants.size();
    planner.body.invariants.push_back(
        std::exchange(expression, make_reference(kSlot, expression.type, index)));
  }
  for (Expression& argument : expression.arguments) hoist_subexpressions(planner, argument, predicate);
}

bool is_immutable_operation(const Expression& expression) {
  return expression.is_immutable && expression.kind >= kCall;
}

void list_references(const Expression& expression, bool (*predicate)(const Expression&),
                     std::set<size_t>& indexes) {
  if (predicate(expression)) indexes.insert(expression.integer);
  for (const Expression& argument : expression.arguments) list_references(argument, predicate, indexes);
}

bool has_timestamptz_node(const Expression& expression) {
  return get_element_type(expression.type.id) == TypeId::kTimestampTz ||
         std::ranges::any_of(expression.arguments, has_timestamptz_node);
}

bool has_timestamptz_conversion(const Expression& expression) {
  const auto has_zone = [](const Expression& node) {
    return get_element_type(node.type.id) == TypeId::kTimestampTz;
  };
  const std::vector<Expression>& arguments = expression.arguments;
  const bool is_comparison =
      expression.type.id == TypeId::kBoolean && std::ranges::all_of(arguments, has_zone);
  return (expression.is_stable && !arguments.empty() && !is_comparison &&
          !is_literal_conversion(expression) &&
          (has_zone(expression) || std::ranges::any_of(arguments, has_zone))) ||
         std::ranges::any_of(arguments, has_timestamptz_conversion);
}

// `source` scans a partitioned table.
bool has_partition_condition(const RowSource& source) {
  const RegisterSet registers = source.filter ? list_registers(*source.filter) : RegisterSet();
  return !source.key_values.empty() ||
         std::ranges::any_of(source.table->partition_key->columns, [&](size_t index) {
           return std::ranges::count(registers, source.first_register + index) > 0;
         });
}

bool is_slot(const Expression& expression) { return expression.kind == kSlot; }

// Whether the operator can be part of a plan with Plan::is_simple.
template <typename Operation>
constexpr bool kIsSimpleOperation =
    std::disjunction_v<std::is_same<Operation, ValuesNode>, std::is_same<Operation, TableScanNode>,
                       std::is_same<Operation, FilterNode>, std::is_same<Operation, ProjectNode>,
                       std::is_same<Operation, AggregateNode>, std::is_same<Operation, SortNode>,
                       std::is_same<Operation, DistinctNode>, std::is_same<Operation, LockNode>,
                       std::is_same<Operation, LimitNode>>;

}  // namespace

bool Planner::open_relation(const QualifiedName& name, Source& source) {
  if (!open_table(name, source)) return false;
  binder.access.add_table_read(*source.table);
  body.tables[source.table_index].is_read = true;
  return true;
}

bool Planner::open_table(const QualifiedName& name, Source& source) {
  const auto known = known_tables_.find(name);
  if (known == known_tables_.end()) throw TableRequired{name};
  if (known->second == nullptr) return false;
  source.table = known->second.get();
  source.table_index = std::ranges::find(body.tables, known->second, &PlanTable::table) - body.tables.begin();
  if (source.table_index == body.tables.size()) {
    body.tables.push_back({known->second});
    binder.add_enum_types(*source.table);
    table_use_counts.push_back(0);
    plan.memory_size += source.table->memory_size;
  }
  ++table_use_counts[source.table_index];
  for (size_t index = 0; index < body.tables.size(); ++index) {
    if (!are_parent_and_partition(*body.tables[index].table, *source.table)) continue;
    ++table_use_counts[index];
    ++table_use_counts[source.table_index];
  }
  // Planning visits the table's checks and copies its defaults.
  add_current_cost(source.table->memory_size / WorkMeter::kOperandCost);
  (source.table->is_replication_view ? plan.uses_session_functions : plan.reads_table) = true;
  return true;
}

void Planner::open_write_target(const PgQuery__RangeVar& relation, Source& source) {
  if (!open_table(get_relation_name(relation), source) || source.table->is_replication_view)
    throw_unsupported(fmt::format("a change of the view {}", relation.relname));
  if (relation.inh == 0 && source.table->partition_key) throw_unsupported("ONLY with a partitioned table");
  // Its bounds are in the catalog, which only such a plan can read while it holds a row.
  if (source.table->partition && source.table->partition->is_default) plan.is_simple = false;
  binder.access.add_write_target(*source.table);
  // The plan does not know the checks of the partitions, which can read the statement's time too.
  if (source.table->partition_key ||
      std::ranges::any_of(source.table->checks, reads_statement_time, &CheckConstraint::condition))
    plan.random_call_count = std::max<uint32_t>(plan.random_call_count, 1);
}

void Planner::bind_with_write(const Node& node, WithItem& item) {
  if (plan.kind == StatementKind::kCopyTo) throw_unsupported("COPY of a statement that writes");
  if (node.node_case == PG_QUERY__NODE__NODE_MERGE_STMT) throw_unsupported("MERGE in WITH");
  plan.kind = StatementKind::kUpdate;
  BoundWrite write = bind_write(*this, node);
  WriteTarget& target =
      std::visit([](auto& operation) -> WriteTarget& { return operation.target; }, write.operation);
  for (NamedExpression& column : write.returning) {
    binder.resolve_untyped(column.expression);
    item.column_names.push_back(column.name);
    item.column_types.push_back(column.expression.type);
    item.column_domains.push_back(column.domain);
    target.returning.push_back(std::move(column.expression));
  }
  item.returns_rows = target.returns_rows;
  item.write_index = with_writes.size();
  write.with_item = &item;
  with_writes.push_back(std::move(write));
}

void Planner::run_trial_binding(const Node& statement, absl::FunctionRef<void(QueryBinder&)> bind) {
  bind(std::make_unique<Planner>(std::span<const TypeId>(), statement, known_tables_)->binder);
}

std::vector<Expression> Planner::set_result_columns(std::vector<NamedExpression> targets) {
  plan.returns_rows = true;
  std::vector<Expression> expressions;
  for (NamedExpression& target : targets) {
    binder.convert_result(expressions.size(), target.expression, target.domain);
    plan.columns.push_back({std::move(target.name), target.expression.type});
    body.result_domains.push_back(std::move(target.domain));
    expressions.push_back(std::move(target.expression));
  }
  return expressions;
}

void Planner::finish_binding() {
  plan.parameter_types = binder.get_parameter_types();
  body.subqueries.resize(binder.subqueries.size());
  for (const BoundWrite& write : with_writes) mark_changed_table(*this, write);
  for (WithItem& item : binder.with_items) {
    if (item.query) item.estimated_row_count = estimate_row_count(*item.query);
  }
}

void Planner::hoist_invariants(Expression& expression) {
  // Hoisting and key conditions add up to one node per node.
  const size_t size = measure_expression(expression);
  add_current_cost(size / WorkMeter::kOperandCost);
  plan.memory_size += 2 * size;
  sequence_uses.add_expression(expression);
  body.computes_timestamptz = body.computes_timestamptz || has_timestamptz_node(expression);
  body.converts_timestamptz = body.converts_timestamptz || has_timestamptz_conversion(expression);
  number_random_calls(expression, plan.random_call_count);
  if (plan.random_call_count == 0 && reads_statement_time(expression)) plan.random_call_count = 1;
  hoist_subexpressions(*this, expression, is_literal_conversion);
  if (has_immutable_condition(expression)) {
    body.invariants.push_back(expression);
  } else {
    hoist_subexpressions(*this, expression, is_immutable_operation);
  }
  simplify_expression(expression);
}

void Planner::plan_subqueries(const Expression& expression) {
  if (binder.subqueries.empty()) return;
  std::set<size_t> indexes;
  list_references(expression, is_subquery, indexes);
  for (const size_t index : indexes) {
    Subquery& subquery = binder.subqueries[index];
    if (std::exchange(subquery.is_planned, true)) continue;
    RegisterSet required;
    for (Expression& value : subquery.test.values) {
      hoist_invariants(value);
      add_registers(value, required);
    }
    const RepetitionScope scope(*this, subquery.test.is_correlated);
    PlanNode root = plan_query(*this, subquery.query, required);
    body.subqueries[index] = {std::move(subquery.test), std::move(root)};
  }
}

void Planner::prepare_expression(Expression& expression) {
  hoist_invariants(expression);
  list_references(expression, is_slot, operator_slots);
  plan_subqueries(expression);
}

PlanNode Planner::make_node(PlanNode::Operation operation) {
  plan.memory_size += sizeof(PlanNode);
  plan.is_simple &= std::visit(
      []<typename Operation>(const Operation&) { return kIsSimpleOperation<Operation>; }, operation);
  plan.uses_session_functions |= std::holds_alternative<SystemScanNode>(operation);
  if (const auto* filter = std::get_if<FilterNode>(&operation))
    list_references(filter->condition, is_slot, operator_slots);
  return {body.node_count++, std::move(operation)};
}

PlanNode Planner::make_node(PlanNode::Operation operation, PlanNode input) {
  PlanNode node = make_node(std::move(operation));
  node.inputs.push_back(std::move(input));
  return node;
}

void Planner::record_scan(const RowSource& source) {
  body.has_range_scan |= !source.has_unique_keys;
  if (source.table->partition_key) {
    plan.is_simple = false;
    body.tables[source.table_index].opens_all_partitions |= !has_partition_condition(source);
  }
  plan.key_tree_stamp =
      source.index != nullptr && !source.table->partition_key ? source.index->tree.stamp : 0;
}

void Planner::add_plan_size(size_t size) {
  add_current_cost(size);
  plan.memory_size += size;
  check_work_memory(added_size_ += size, "planning");
}

void Planner::finish_planning() {
  std::vector<SequenceUses> uses{std::exchange(sequence_uses, {})};
  for (BoundWrite& write : with_writes) {
    const WithItem& item = *write.with_item;
    body.writes.push_back({item.name, plan_write(*this, std::move(write)), item.reference_count > 0});
    uses.push_back(std::exchange(sequence_uses, {}));
  }
  // lastval reads the catalog for its privileges.
  if (std::ranges::any_of(uses, [](const SequenceUses& used) { return used.read_ids.contains(0); })) {
    plan.is_simple = false;
    plan.reads_table = true;
  }
  for (size_t index = 0; index < body.writes.size(); ++index) {
    const SequenceUses& own_uses = uses[index + 1];
    add_current_cost(uses.size());
    body.writes[index].precedes_currval = std::ranges::any_of(uses, [&](const SequenceUses& other) {
      return &other != &own_uses && other.reads_values_of(own_uses);
    });
  }
  body.system_operations = binder.take_operations();
  body.register_count = binder.get_register_count();
  plan.is_simple &= binder.subqueries.empty() && binder.with_items.empty() &&
                    body.system_operations.empty() && body.explain_mode == ExplainMode::kNone;
  plan.reads_table |= binder.reads_schema();
  if (binder.takes_advisory_locks) {
    plan.is_simple = false;
    plan.reads_table = body.tries_locks = true;
  }
  if (!binder.functions.empty() || binder.is_in_routine()) body.enum_types = binder.get_enum_types();
  if (!binder.functions.empty() || fires_triggers) {
    for (const StoredFunction& function : binder.functions) {
      plan.memory_size += 64 * function.record.body.size();
      body.has_stable_reader |= !function.record.is_volatile && function.routine.may_read_table;
    }
    body.functions = std::move(binder.functions);
    plan.is_simple = false;
    plan.calls_stored_function = plan.reads_table = true;
    plan.may_lock_in_routine = binder.has_trigger_with_effect || binder.call_effect != CallEffect::kNone;
  }
  if (plan.calls_stored_function || plan.may_cascade) {
    body.routine_cache = std::make_shared<RoutineCache>();
    body.search_path_prefix = binder.search_path_prefix;
    plan.random_call_count = std::max<uint32_t>(plan.random_call_count, 1);
  }
  const bool reads_system_catalog = plan.uses_session_functions || !body.system_operations.empty();
  plan.uses_session_functions = reads_system_catalog || binder.uses_session_functions();
  // The answers for a routine belong to the outermost statement, which logs them whether or not it writes.
  if ((binder.is_in_routine() ? reads_system_catalog : plan.uses_session_functions) &&
      plan.kind != StatementKind::kSelect && plan.kind != StatementKind::kCopyTo)
    throw_unsupported("a session function or the system catalog in a statement that writes");
  for (const PlanTable& used : body.tables) {
    if (plan.tree != TreeId{}) break;
    plan.tree = used.table->tree;
    plan.definition_stamp = used.table->definition_stamp;
    if (plan.key_tree_stamp == 0) plan.key_tree_stamp = get_placement_stamp(*used.table);
  }
}

}  // namespace redoguard::sql
