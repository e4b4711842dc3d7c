// The part of SystemPlanner that handles FROM and WHERE.

#include <algorithm>

#include "query/sql/operators.h"
#include "query/sql/system_planner.h"

namespace redoguard::sql {
namespace {

void add_join_condition(Expression condition, SystemSource& source) {
  const auto is_own_column = [&source](const Expression& operand) {
    return operand.kind == ExpressionKind::kColumn &&
           std::cmp_greater_equal(operand.integer, source.first_register) &&
           std::cmp_less(operand.integer, source.end_register);
  };
  if (!source.lookup && condition.kind == ExpressionKind::kComparison && condition.integer == kEqual) {
    std::vector<Expression>& operands = condition.arguments;
    if (is_own_column(operands[1])) std::swap(operands[0], operands[1]);
    const bool is_known = operands[1].is_invariant ||
                          (operands[1].kind == ExpressionKind::kColumn && !is_own_column(operands[1]));
    if (is_own_column(operands[0]) && is_known) source.lookup = condition;
  }
  source.join_conditions.push_back(std::move(condition));
}

}  // namespace

void SystemPlanner::plan_source(const Node& node, std::vector<SystemSource>& sources) {
  count_construct();
  if (node.node_case == PG_QUERY__NODE__NODE_JOIN_EXPR) return plan_join(*node.join_expr, sources);
  const Position start = get_position();
  SystemSource& source = sources.emplace_back();
  const PgQuery__Alias* alias = nullptr;
  if (node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR) {
    alias = node.range_var->alias;
    plan_relation(*node.range_var, source);
  } else if (node.node_case == PG_QUERY__NODE__NODE_RANGE_SUBSELECT) {
    const PgQuery__RangeSubselect& subquery = *node.range_subselect;
    alias = subquery.alias;
    source.queries.push_back(
        plan_query(*subquery.subquery->select_stmt, subquery.lateral != 0 ? scope_ : scope_->parent));
    add_query_columns(source.queries[0], "", source);
  } else if (node.node_case == PG_QUERY__NODE__NODE_RANGE_FUNCTION) {
    alias = node.range_function->alias;
    plan_function_source(*node.range_function, source);
  } else {
    throw_unsupported(describe_node(node));
  }
  if (alias != nullptr) rename_columns(source, alias->aliasname, {alias->colnames, alias->n_colnames});
  source.is_correlated = find_last_dependency(start).has_value();
}

void SystemPlanner::plan_relation(const PgQuery__RangeVar& node, SystemSource& source) {
  require_only_fields(node.base, {"schemaname", "relname", "inh", "relpersistence", "alias"});
  const std::string_view schema = node.schemaname;
  const std::string name = node.relname;
  for (Scope* scope = scope_->parent; scope != nullptr && schema.empty(); scope = scope->parent) {
    const PgQuery__CommonTableExpr* item = scope->with_item;
    if (item == nullptr || item->ctename != name) continue;
    if (scope->recursive_union != nullptr) {
      source.working_table_id = scope->recursive_union->working_table_id = scope->working_table_id;
      references_.push_back(scope->working_table_id);
      add_query_columns(scope->recursive_union->queries[0], name, source);
    } else {
      source.queries.push_back(
          plan_query(*item->ctequery->select_stmt, scope->parent, scope->is_recursive ? scope : nullptr));
      add_query_columns(source.queries[0], name, source);
    }
    return rename_columns(source, name, {item->aliascolnames, item->n_aliascolnames});
  }
  source.relation = find_system_relation(schema, name);
  if (source.relation == nullptr)
    throw_unsupported(fmt::format("the relation {}{}{}", schema, schema.empty() ? "" : ".", name));
  reads_schema_ |= source.relation->reads_schema;
  source.first_register = plan_.register_count;
  for (const SystemColumn& column : list_columns(*source.relation))
    scope_->columns.push_back({name, std::string(column.name), column.type, plan_.register_count++});
  source.end_register = plan_.register_count;
}

// It is planned as a subquery that selects the function.
void SystemPlanner::plan_function_source(const PgQuery__RangeFunction& node, SystemSource& source) {
  require_only_fields(node.base, {"lateral", "ordinality", "functions", "alias"});
  const Node& call = *node.functions[0]->list->items[0];
  const std::string name = node.alias != nullptr ? node.alias->aliasname : derive_column_name(call);
  const Position start = get_position();
  SystemQuery& query = source.queries.emplace_back();
  scope_->query = &query;
  query.targets.push_back(bind_typed_node(call));
  query.target_names.push_back(name);
  if (node.ordinality != 0) {
    if (query.set_functions.size() != 1) throw_unsupported("WITH ORDINALITY on a scalar function");
    Expression count = call_function("cardinality", make_list(copy_expression(query.set_functions[0].array)));
    query.targets.push_back(coerce_argument(
        bind_set_function(
            "generate_series",
            make_list(make_constant({TypeId::kInteger}, Value::make_integer(1)), std::move(count)), query),
        TypeId::kBigint, "WITH ORDINALITY"));
    query.target_names.emplace_back("ordinality");
  }
  scope_->query = nullptr;
  finish_query(start, query);
  add_query_columns(query, name, source);
}

void SystemPlanner::plan_join(const PgQuery__JoinExpr& node, std::vector<SystemSource>& sources) {
  require_only_fields(node.base, {"jointype", "larg", "rarg", "quals", "using_clause"});
  const bool is_outer = node.jointype == PG_QUERY__JOIN_TYPE__JOIN_LEFT;
  if (!is_outer && node.jointype != PG_QUERY__JOIN_TYPE__JOIN_INNER)
    throw_unsupported("RIGHT JOIN or FULL JOIN");
  const size_t left_index = scope_->columns.size();
  plan_source(*node.larg, sources);
  const size_t right_index = scope_->columns.size();
  SystemSource right{.first_register = plan_.register_count};
  plan_source(*node.rarg, right.joined_sources);
  right.end_register = plan_.register_count;
  sources.push_back(right.joined_sources.size() == 1 ? std::move(right.joined_sources[0]) : std::move(right));
  sources.back().is_outer = is_outer;
  plan_using(node, left_index, right_index, sources.back());
  if (node.quals != nullptr)
    plan_conditions(*node.quals, std::span(sources).last(is_outer ? 1 : sources.size()), is_outer);
}

void SystemPlanner::plan_using(const PgQuery__JoinExpr& node, size_t left_index, size_t right_index,
                               SystemSource& source) {
  VisibleColumn* const columns = scope_->columns.data();
  const auto make_operand = [this](const VisibleColumn& column) {
    return reference_register({get_base_type(column.type.id)}, column.register_index);
  };
  for (const std::string& name : get_strings({node.using_clause, node.n_using_clause})) {
    const VisibleColumn* left = find_column({columns + left_index, columns + right_index}, "", name);
    const VisibleColumn* right = find_column(std::span(scope_->columns).subspan(right_index), "", name);
    if (left == nullptr || right == nullptr)
      throw_error(sqlstate::kUndefinedColumn,
                  "column \"{}\" specified in USING clause does not exist in both tables", name);
    add_join_condition(make_binary_operator(coercer_, "=", make_operand(*left), make_operand(*right)),
                       source);
    columns[right - columns].needs_qualifier = true;
    // A star lists the common columns first.
    std::rotate(columns + left_index++, columns + (left - columns), columns + (left - columns) + 1);
  }
}

void SystemPlanner::add_query_columns(SystemQuery& query, std::string_view table_name, SystemSource& source) {
  source.first_register = plan_.register_count;
  for (size_t index = 0; index < query.targets.size(); ++index) {
    resolve_untyped(query.targets[index]);
    scope_->columns.push_back({std::string(table_name), query.target_names[index], query.targets[index].type,
                               plan_.register_count++});
  }
  source.end_register = plan_.register_count;
}

void SystemPlanner::rename_columns(const SystemSource& source, std::string_view table_name,
                                   NodeList column_names) {
  const std::span columns = std::span(scope_->columns).last(source.end_register - source.first_register);
  if (column_names.size() > columns.size()) {
    throw_error(sqlstate::kInvalidColumnReference,
                "table \"{}\" has {} columns available but {} columns specified", table_name, columns.size(),
                column_names.size());
  }
  for (VisibleColumn& column : columns) column.table_name = table_name;
  for (size_t index = 0; index < column_names.size(); ++index)
    columns[index].name = get_string(*column_names[index]);
}

void SystemPlanner::plan_conditions(const Node& node, std::span<SystemSource> sources, bool is_outer_join) {
  if (node.node_case == PG_QUERY__NODE__NODE_BOOL_EXPR &&
      node.bool_expr->boolop == PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR) {
    ++expression_depth_;
    for (const Node* conjunct : NodeList(node.bool_expr->args, node.bool_expr->n_args))
      plan_conditions(*conjunct, sources, is_outer_join);
    --expression_depth_;
    return;
  }
  const Position start = get_position();
  Expression condition = bind_condition(node, "WHERE");
  const size_t last_register = find_last_dependency(start).value_or(0);
  while (sources.size() > 1 && sources.front().end_register <= last_register) sources = sources.subspan(1);
  SystemSource& source = sources.front();
  const auto is_own_register = [&source](size_t index) { return index >= source.first_register; };
  if (source.is_outer && !is_outer_join) {
    source.filters.push_back(std::move(condition));
  } else if (source.relation != nullptr &&
             std::ranges::all_of(std::span(references_).subspan(start.reference_count), is_own_register)) {
    source.own_conditions.push_back(std::move(condition));
  } else {
    add_join_condition(std::move(condition), source);
  }
}

}  // namespace redoguard::sql
