// The clause-level part of SystemPlanner.

#include "query/sql/system_planner.h"

#include <algorithm>
#include <deque>
#include <set>

#include "query/sql/planner.h"
#include "query/sql/system_functions.h"
#include "query/sql/system_schema.h"

namespace redoguard::sql {
namespace {

// Of queries and items of FROM. It bounds the stack, and the expansion of WITH at each reference.
constexpr size_t kMaxConstructCount = 250;

bool is_system_relation(const PgQuery__RangeVar& relation) {
  const std::string_view schema = relation.schemaname;
  return schema == kCatalogNamespace.name || schema == kInformationNamespace.name ||
         (schema.empty() && std::string_view(relation.relname).starts_with("pg_"));
}

bool is_system_expression(const Node& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL) {
    const PgQuery__FuncCall& call = *node.func_call;
    const std::string_view name = get_string(*call.funcname[call.n_funcname - 1]);
    return (name.starts_with("pg_") || name.starts_with("to_reg") || name == "format_type" ||
            name == "current_schemas") &&
           find_system_function(name, call.n_args) != nullptr;
  }
  if (node.node_case != PG_QUERY__NODE__NODE_TYPE_CAST) return false;
  const PgQuery__TypeName& name = *node.type_cast->type_name;
  const std::optional<TypeId> type = find_type_by_internal_name(get_string(*name.names[name.n_names - 1]));
  return type && get_base_type(*type) != *type;
}

// Throws 42803 if `expression` reads a column of `query` that has several values in a group.
void check_grouping(const SystemQuery& query, const Expression& expression) {
  if (std::ranges::any_of(query.group_keys,
                          [&](const SystemSortKey& key) { return are_equivalent(key.value, expression); }))
    return;
  for (const Expression& argument : expression.arguments) check_grouping(query, argument);
  if (expression.kind != ExpressionKind::kColumn) return;
  for (const SystemSource& source : query.sources) {
    if (std::cmp_less(expression.integer, source.first_register) ||
        std::cmp_greater_equal(expression.integer, source.end_register))
      continue;
    // The OID determines the other columns of its relation.
    if (source.relation != nullptr && source.relation->columns.starts_with("oid:") &&
        std::cmp_not_equal(expression.integer, source.first_register))
      return check_grouping(query, make_reference(ExpressionKind::kColumn, {}, source.first_register));
    throw_error(sqlstate::kGroupingError,
                "a column of a system catalog query must appear in the GROUP BY clause or be used in an "
                "aggregate function");
  }
}

}  // namespace

bool is_system_query(const PgQuery__SelectStmt& node) {
  bool has_system_relation = false;
  bool has_other_relation = false;
  bool has_system_expression = false;
  visit_nodes(node.base, [&](const Node& inner) {
    if (inner.node_case == PG_QUERY__NODE__NODE_RANGE_VAR)
      (is_system_relation(*inner.range_var) ? has_system_relation : has_other_relation) = true;
    has_system_expression |= is_system_expression(inner);
  });
  return has_system_relation || (has_system_expression && !has_other_relation);
}

void plan_system_query(Planner& planner, const PgQuery__SelectStmt& node) try {
  SystemPlanner system_planner(planner.declared_parameter_types);
  auto plan = std::make_shared<const SystemPlan>(system_planner.plan_statement(node));
  for (size_t index = 0; index < plan->query.targets.size(); ++index)
    planner.plan.columns.push_back({plan->query.target_names[index], plan->query.targets[index].type});
  planner.plan.parameter_types = system_planner.get_parameter_types();
  planner.plan.returns_rows = planner.plan.uses_session_functions = true;
  planner.plan.reads_table = system_planner.reads_schema();
  planner.plan.memory_size += 2 * system_planner.get_bound_size();
  planner.body.operation = SelectPlan{.system_plan = std::move(plan)};
} catch (const UnsupportedError& error) {
  throw_unsupported(error.construct + " in a system catalog query");
}

SystemPlan SystemPlanner::plan_statement(const PgQuery__SelectStmt& node) {
  plan_.query = plan_query(node, nullptr);
  for (Expression& target : plan_.query.targets) {
    resolve_untyped(target);
    // These types have no wire format.
    if (get_element_type(target.type.id) >= TypeId::kRegclass)
      target = convert_expression(std::move(target), {TypeId::kText}, CastContext::kExplicit);
    target.type.modifier = std::max(target.type.modifier, -1);
  }
  return std::move(plan_);
}

std::optional<size_t> SystemPlanner::find_last_dependency(Position start) const {
  std::optional<size_t> last_register;
  for (const size_t index : std::span(references_).subspan(start.reference_count)) {
    if (index < start.register_count) last_register = std::max(last_register.value_or(0), index);
  }
  return last_register;
}

void SystemPlanner::count_construct() {
  if (++construct_count_ <= kMaxConstructCount) return;
  throw_error(sqlstate::kStatementTooComplex,
              "a system catalog query can have at most {} subqueries and relations", kMaxConstructCount);
}

SystemQuery SystemPlanner::plan_query(const PgQuery__SelectStmt& node, Scope* parent, Scope* with_scope) {
  require_only_fields(node.base,
                      {"with_clause", "op", "all", "larg", "rarg", "values_lists", "distinct_clause",
                       "target_list", "from_clause", "where_clause", "group_clause", "having_clause",
                       "sort_clause", "limit_offset", "limit_count", "limit_option"});
  if (node.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES) throw_unsupported("WITH TIES");
  count_construct();
  std::deque<Scope> with_scopes;
  for (size_t index = 0; node.with_clause != nullptr && index < node.with_clause->n_ctes; ++index) {
    const PgQuery__CommonTableExpr& item = *node.with_clause->ctes[index]->common_table_expr;
    require_only_fields(item.base, {"ctename", "aliascolnames", "ctematerialized", "ctequery"});
    if (item.ctequery->node_case != PG_QUERY__NODE__NODE_SELECT_STMT)
      throw_unsupported(describe_node(*item.ctequery));
    parent = &with_scopes.emplace_back(
        Scope{.parent = parent, .with_item = &item, .is_recursive = node.with_clause->recursive != 0});
  }
  Scope scope{parent};
  Scope* const outer_scope = std::exchange(scope_, &scope);
  const Position start = get_position();
  SystemQuery query;
  if (node.larg != nullptr || node.n_values_lists > 0) plan_branches(node, with_scope, query);
  for (const Node* item : NodeList(node.from_clause, node.n_from_clause)) plan_source(*item, query.sources);
  if (node.where_clause != nullptr) {
    if (query.sources.empty())
      query.sources.emplace_back().queries.emplace_back();  // One row without columns.
    plan_conditions(*node.where_clause, query.sources, false);
  }
  scope.query = &query;
  plan_targets({node.target_list, node.n_target_list}, query);
  plan_later_clauses(node, query);
  finish_query(start, query);
  scope_ = outer_scope;
  return query;
}

void SystemPlanner::finish_query(Position start, SystemQuery& query) {
  const std::span references = std::span(references_).subspan(start.reference_count);
  const std::set<size_t> registers(references.begin(), references.end());
  query.used_registers.assign(registers.lower_bound(start.register_count), registers.end());
  query.is_grouped = !query.group_keys.empty() || !query.aggregates.empty() || !query.group_filters.empty();
  if (!query.is_grouped) return;
  for (const Expression& target : query.targets) check_grouping(query, target);
  for (const Expression& filter : query.group_filters) check_grouping(query, filter);
}

void SystemPlanner::plan_branches(const PgQuery__SelectStmt& node, Scope* with_scope, SystemQuery& query) {
  const Position start = get_position();
  SystemSource& source = query.sources.emplace_back();
  for (const Node* list : NodeList(node.values_lists, node.n_values_lists)) {
    SystemQuery& row = source.queries.emplace_back();
    for (const Node* item : NodeList(list->list->items, list->list->n_items)) {
      row.targets.push_back(bind_typed_node(*item));
      row.target_names.push_back(fmt::format("column{}", row.targets.size()));
    }
  }
  if (node.larg != nullptr) {
    if (node.op != PG_QUERY__SET_OPERATION__SETOP_UNION) throw_unsupported("INTERSECT or EXCEPT");
    source.queries.push_back(plan_query(*node.larg, scope_));
    Scope branch_scope{scope_};
    if (with_scope != nullptr && node.all != 0) {
      // The identifier is a register, so that the sources that depend on the working table count as
      // correlated.
      branch_scope = {.parent = scope_,
                      .with_item = with_scope->with_item,
                      .recursive_union = &source,
                      .working_table_id = plan_.register_count++};
    }
    source.queries.push_back(plan_query(*node.rarg, &branch_scope));
  }
  unify_branches(source);
  source.is_correlated = find_last_dependency(start).has_value();
  add_query_columns(source.queries[0], "", source);
  add_all_columns("", query);
}

void SystemPlanner::unify_branches(SystemSource& source) {
  const size_t column_count = source.queries[0].targets.size();
  for (const SystemQuery& branch : source.queries) {
    if (branch.targets.size() != column_count)
      throw_error(sqlstate::kSyntaxError, "each branch of UNION or VALUES must have {} columns",
                  column_count);
  }
  for (size_t index = 0; index < column_count; ++index) {
    std::vector<TypeId> types;
    for (const SystemQuery& branch : source.queries) {
      if (!is_untyped(branch.targets[index].type.id)) types.push_back(branch.targets[index].type.id);
    }
    if (!select_common_type(types)) std::ranges::transform(types, types.begin(), get_base_type);
    const std::optional<TypeId> type = select_common_type(types);
    if (!type || (source.working_table_id && get_base_type(*type) != get_base_type(types[0])))
      throw_error(sqlstate::kDatatypeMismatch, "the types of column {} of UNION or VALUES cannot be matched",
                  index + 1);
    for (SystemQuery& branch : source.queries)
      branch.targets[index] =
          convert_expression(std::move(branch.targets[index]), {*type}, CastContext::kExplicit);
  }
}

void SystemPlanner::add_all_columns(std::string_view table_name, SystemQuery& query) {
  const size_t target_count = query.targets.size();
  for (const VisibleColumn& column : scope_->columns) {
    if (table_name.empty() ? column.needs_qualifier : column.table_name != table_name) continue;
    query.targets.push_back(reference_register(column.type, column.register_index));
    query.target_names.push_back(column.name);
  }
  if (query.targets.size() == target_count)
    throw_error(sqlstate::kUndefinedTable, "missing FROM-clause entry for table \"{}\"", table_name);
  check_target_count(query.targets.size());
}

void SystemPlanner::plan_targets(NodeList targets, SystemQuery& query) {
  for (const Node* node : targets) {
    const PgQuery__ResTarget& target = *node->res_target;
    require_only_fields(target.base, {"name", "val"});
    if (is_star(*target.val)) {
      const PgQuery__ColumnRef& star = *target.val->column_ref;
      add_all_columns(star.n_fields == 1 ? "" : get_string(*star.fields[star.n_fields - 2]), query);
    } else {
      query.targets.push_back(bind_typed_node(*target.val));
      query.target_names.push_back(*target.name != '\0' ? target.name : derive_column_name(*target.val));
      check_target_count(query.targets.size());
    }
  }
}

void SystemPlanner::plan_later_clauses(const PgQuery__SelectStmt& node, SystemQuery& query) {
  if (node.having_clause != nullptr)
    query.group_filters.push_back(bind_condition(*node.having_clause, "HAVING"));
  query.sort_keys = plan_keys({node.sort_clause, node.n_sort_clause}, &query);
  if (node.n_distinct_clause > 0 && node.distinct_clause[0]->node_case != PG_QUERY__NODE__NODE__NOT_SET) {
    query.distinct_keys = plan_keys({node.distinct_clause, node.n_distinct_clause}, &query);
  } else if (node.n_distinct_clause > 0 || (node.larg != nullptr && node.all == 0)) {
    for (Expression& target : query.targets) {
      resolve_untyped(target);
      query.distinct_keys.push_back({copy_expression(target)});
    }
  }
  scope_->query = nullptr;
  query.group_keys = plan_keys({node.group_clause, node.n_group_clause}, &query, true);
  if (!query.group_keys.empty() && !query.set_functions.empty())
    throw_unsupported("a set-returning function with GROUP BY");
  scope_->columns.clear();
  if (node.limit_offset != nullptr)
    query.offset = coerce_argument(bind_node(*node.limit_offset), TypeId::kBigint, "OFFSET");
  if (node.limit_count != nullptr)
    query.limit = coerce_argument(bind_node(*node.limit_count), TypeId::kBigint, "LIMIT");
}

std::vector<SystemSortKey> SystemPlanner::plan_keys(NodeList items, SystemQuery* query,
                                                    bool prefers_columns) {
  std::vector<SystemSortKey> keys;
  for (const Node* item : items) {
    const bool has_order = item->node_case == PG_QUERY__NODE__NODE_SORT_BY;
    const Node& node = has_order ? *item->sort_by->node : *item;
    if (has_order && item->sort_by->n_use_op > 0) throw_unsupported("ORDER BY USING");
    Expression* target = nullptr;
    if (const PgQuery__Integer* position = find_integer_literal(node);
        position != nullptr && query != nullptr) {
      if (position->ival < 1 || position->ival > std::ssize(query->targets))
        throw_error(sqlstate::kInvalidColumnReference, "position {} is not in select list", position->ival);
      target = &query->targets[position->ival - 1];
    } else if (query != nullptr && node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF &&
               node.column_ref->n_fields == 1) {
      const std::string_view name = get_string(*node.column_ref->fields[0]);
      const auto found = std::ranges::find(query->target_names, name);
      if (found != query->target_names.end() &&
          (!prefers_columns || find_column(scope_->columns, "", name) == nullptr))
        target = &query->targets[found - query->target_names.begin()];
    }
    if (target != nullptr) resolve_untyped(*target);
    keys.push_back(
        {target != nullptr ? copy_expression(*target) : bind_node(node),
         has_order ? get_sort_order(item->sort_by->sortby_dir, item->sort_by->sortby_nulls) : SortOrder()});
    resolve_untyped(keys.back().value);
  }
  return keys;
}

}  // namespace redoguard::sql
