// Plans the items of FROM one by one.

#include <algorithm>
#include <functional>

#include "query/sql/functions/functions.h"
#include "query/sql/planner/query_planner.h"

namespace redoguard::sql {
namespace {

constexpr double kAssumedFunctionRowCount = 100;

// Applies `conjuncts`, which read `columns`, to one branch of a source.
PlanNode plan_branch(Planner& planner, Query& query, std::vector<Expression> row, RegisterRange columns,
                     std::span<const Expression> conjuncts, RegisterSet required) {
  std::vector<Expression> filters;
  for (const Expression& conjunct : conjuncts) {
    Expression pushed = conjunct;
    substitute_registers(pushed, [&](size_t index) {
      return columns.contains(index) ? &row[index - columns.begin] : nullptr;
    });
    if (!push_into_query(planner, std::move(pushed), query))
      add_registers(filters.emplace_back(conjunct), required);
  }
  RegisterSet required_outputs;
  for (size_t index = 0; index < row.size(); ++index) {
    if (!required.contains(columns.begin + index)) row[index] = {};
    planner.prepare_expression(row[index]);
    add_registers(row[index], required_outputs);
  }
  PlanNode node = plan_query(planner, query, required_outputs);
  return add_filter(planner, planner.make_node(ProjectNode{std::move(row), columns.begin}, std::move(node)),
                    std::move(filters));
}

PlanNode plan_queries(Planner& planner, Source& source, std::vector<Expression> conjuncts,
                      RegisterSet required) {
  const bool is_union = source.set_operator == SetOperator::kUnion;
  const bool is_concatenation = is_union && source.keeps_duplicates && !source.working_table_id;
  std::vector<SortKey> keys;
  for (size_t index = 0; !is_concatenation && index < source.columns.size(); ++index) {
    keys.push_back(
        {make_reference(ExpressionKind::kColumn, source.rows[0][index].type, source.columns.begin + index)});
    required.insert(source.columns.begin + index);
  }
  std::vector<Expression> branch_conjuncts;
  if (is_concatenation) {
    branch_conjuncts = std::exchange(conjuncts, {});
  } else if (source.is_volatile && source.set_operator != SetOperator::kExcept && !source.working_table_id) {
    // As in PostgreSQL, the functions of a branch do not run for the rows that the conditions reject.
    branch_conjuncts = take_conjuncts(conjuncts, std::not_fn(has_random_call));
  }
  std::vector<PlanNode> inputs;
  inputs.reserve(source.queries.size());
  for (size_t index = 0; index < source.queries.size(); ++index) {
    const RepetitionScope scope(planner, planner.is_repeated || (source.working_table_id && index > 0));
    inputs.push_back(plan_branch(planner, source.queries[index], std::move(source.rows[index]),
                                 source.columns, branch_conjuncts, required));
  }
  PlanNode node = inputs.size() == 1 ? std::move(inputs[0]) : planner.make_node(AppendNode{});
  if (inputs.size() > 1) node.inputs = std::move(inputs);
  if (is_concatenation) return node;
  if (source.working_table_id) {
    node.operation =
        RecursiveUnionNode{*source.working_table_id, source.columns,
                           source.keeps_duplicates ? std::nullopt : std::optional(std::move(keys))};
  } else if (is_union) {
    RegisterSet registers;
    for (const SortKey& key : keys) add_registers(key.value, registers);
    node = planner.make_node(DistinctNode{std::move(keys), select_registers(registers, source.columns)},
                             std::move(node));
  } else {
    node.operation = SetOperationNode{source.set_operator == SetOperator::kIntersect, source.keeps_duplicates,
                                      std::move(keys), source.columns};
  }
  return add_filter(planner, std::move(node), std::move(conjuncts));
}

PlanNode plan_with_item(Planner& planner, const Source& source, std::vector<Expression> conjuncts,
                        RegisterSet required) {
  WithItem& item = *source.with_item;
  if (item.query && item.reference_count == 1 && !item.requires_materialization && !item.query->is_volatile) {
    Query* query = &*item.query;
    std::vector<Expression> row;
    row.reserve(query->names.size());
    for (size_t index = 0; index < query->names.size(); ++index) row.push_back(query->make_output(index));
    return plan_branch(planner, *query, std::move(row), source.columns, conjuncts, std::move(required));
  }
  if (item.query && !item.plan_index) {
    const bool is_correlated = !item.query->outer_registers.empty();
    if (is_correlated && item.query->is_volatile && item.reference_count > 1)
      throw_unsupported("a correlated and volatile WITH query with several references");
    const bool is_streamed = item.reference_count == 1 && (is_correlated || !planner.is_repeated);
    const RepetitionScope scope(planner, is_correlated);
    QueryPlan plan = plan_results(planner, *item.query);
    item.plan_index = planner.body.shared_queries.size();
    planner.body.shared_queries.push_back({item.name, std::move(plan), is_correlated, is_streamed});
  }
  PlanNode node = planner.make_node(
      WithScanNode{!item.query, item.query ? *item.plan_index : *item.write_index, source.columns});
  node.relation_name = item.name;
  return add_filter(planner, std::move(node), std::move(conjuncts));
}

PlanNode plan_full_join(Planner& planner, Source& source, RegisterSet required) {
  const std::span sides(source.joined_sources);
  FullJoinNode join{.left_registers = sides[0].registers, .right_registers = sides[1].registers};
  std::vector<Expression> conjuncts;
  if (source.condition) {
    planner.prepare_expression(*source.condition);
    add_registers(*source.condition, required);
    append_conjuncts(std::move(*source.condition), conjuncts);
  }
  join.keys = take_hash_keys(conjuncts, join.right_registers);
  join.condition = join_conjuncts(std::move(conjuncts));
  join.right_saved_registers = select_registers(required, join.right_registers);
  PlanNode node = planner.make_node(std::move(join), plan_join(planner, {sides.first(1), {}, required}).root);
  node.inputs.push_back(plan_join(planner, {sides.last(1), {}, required}).root);
  return node;
}

PlanNode plan_functions(Planner& planner, Source& source) {
  PlanNode node = planner.make_node(ValuesNode{{{}}});
  for (SetFunction& function : source.functions)
    visit_expressions(function,
                      [&planner](Expression& expression) { planner.prepare_expression(expression); });
  if (!source.functions.empty())
    node = planner.make_node(ProjectSetNode{std::move(source.functions), source.ordinality_register},
                             std::move(node));
  return planner.make_node(ProjectNode{std::move(source.rows[0]), source.columns.begin}, std::move(node));
}

// For the kinds that cannot use a condition.
PlanNode plan_unfiltered_source(Planner& planner, Source& source, RegisterSet required) {
  for (std::vector<Expression>& row : source.rows) {
    for (Expression& value : row) planner.prepare_expression(value);
  }
  switch (source.kind) {
    case SourceKind::kSystemRelation:
      planner.plan.reads_table |= source.relation->reads_schema;
      return planner.make_node(
          SystemScanNode{source.relation, select_registers(required, source.columns), source.columns});
    case SourceKind::kTable:
      return planner.make_node(ReplicationScanNode{source.columns.begin});
    case SourceKind::kStoredFunction:
      planner.prepare_expression(*source.function_call);
      return planner.make_node(FunctionScanNode{std::move(*source.function_call), source.columns,
                                                source.ordinality_register.has_value()});
    case SourceKind::kValues:
      return planner.make_node(ValuesNode{std::move(source.rows), source.columns.begin});
    case SourceKind::kFunctions:
      return plan_functions(planner, source);
    case SourceKind::kWorkingTable:
      return planner.make_node(WorkingTableNode{*source.working_table_id, source.columns});
    default:
      return plan_full_join(planner, source, std::move(required));
  }
}

}  // namespace

std::string get_relation_label(const Source& source) {
  return source.alias.empty() ? source.name : source.name + " " + source.alias;
}

JoinPlan plan_source(Planner& planner, Source& source, std::vector<Expression> conjuncts,
                     RegisterSet required, const RequestedOrder& order) {
  if (source.kind == SourceKind::kQueries)
    return {plan_queries(planner, source, std::move(conjuncts), std::move(required))};
  if (source.kind == SourceKind::kWithItem)
    return {plan_with_item(planner, source, std::move(conjuncts), std::move(required))};
  if (source.kind == SourceKind::kTable && !source.table->is_replication_view)
    return plan_table(planner, source, std::move(conjuncts), std::move(required), order);
  for (const Expression& conjunct : conjuncts) add_registers(conjunct, required);
  PlanNode node = plan_unfiltered_source(planner, source, required);
  node.relation_name = get_relation_label(source);
  // A function is called again only for other arguments.
  if (planner.is_repeated && source.outer_registers.empty() &&
      (source.kind == SourceKind::kStoredFunction ||
       (source.kind == SourceKind::kFunctions && source.is_volatile)))
    node = planner.make_node(HashLookupNode{{}, select_registers(required, source.columns)}, std::move(node));
  return {add_filter(planner, std::move(node), std::move(conjuncts))};
}

double estimate_row_count(const Source& source) {
  double row_count = 0;
  switch (source.kind) {
    case SourceKind::kTable:
      return kAssumedRowCount;
    case SourceKind::kSystemRelation:
      return source.relation->add_rows == nullptr ? 0 : kAssumedFunctionRowCount;
    case SourceKind::kValues:
      return static_cast<double>(source.rows.size());
    case SourceKind::kFunctions:
      return source.functions.empty() ? 1 : kAssumedFunctionRowCount;
    case SourceKind::kQueries:
      for (const Query& query : source.queries) row_count += estimate_row_count(query);
      return source.working_table_id ? row_count + kAssumedFunctionRowCount : row_count;
    case SourceKind::kJoin:
      for (const Source& side : source.joined_sources) row_count += std::max(1.0, estimate_row_count(side));
      return row_count;
    case SourceKind::kWithItem:
      return source.with_item->estimated_row_count;
    default:
      return kAssumedFunctionRowCount;
  }
}

double estimate_row_count(const Query& query) {
  constexpr double kReduction = 10;
  double row_count = query.sources.empty() ? 1 : 0;
  for (const Source& source : query.sources) row_count += std::max(1.0, estimate_row_count(source));
  const double min_row_count = std::min(row_count, 2.0);
  if (query.filter) row_count /= kReduction;
  if (query.grouping || !query.distinct_keys.empty()) row_count /= kReduction * kReduction;
  row_count = std::max(row_count, min_row_count);
  if (query.grouping && (query.grouping->keys.empty() || query.grouping->sets.size() > 1))
    row_count =
        (query.grouping->keys.empty() ? 1 : row_count) * static_cast<double>(query.grouping->sets.size());
  if (!query.set_functions.empty()) row_count *= kReduction;
  return query.limit.kind == ExpressionKind::kNull ? row_count
                                                   : std::min(row_count, kAssumedFunctionRowCount);
}

}  // namespace redoguard::sql
