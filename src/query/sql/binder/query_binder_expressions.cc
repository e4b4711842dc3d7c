// The part of QueryBinder that handles columns, subqueries and row comparisons.

#include <algorithm>

#include "query/sql/binder/query_binder.h"
#include "query/sql/functions/operators.h"
#include "query/sql/types/array.h"

namespace redoguard::sql {
namespace {

constexpr std::string_view kAmbiguousAlias = "42P09";

bool is_row(const Node* node) { return node != nullptr && node->node_case == PG_QUERY__NODE__NODE_ROW_EXPR; }

NodeList get_row_elements(const Node& node) { return {node.row_expr->args, node.row_expr->n_args}; }

Expression make_junction(ExpressionKind kind, std::vector<Expression> operands) {
  return make_operation(kind, {TypeId::kBoolean}, std::move(operands));
}

// As in PostgreSQL, EXISTS evaluates no target of a query whose row count they cannot change.
void discard_unused_targets(Query& query) {
  const bool has_simple_limit = query.limit.kind == ExpressionKind::kNull || query.limit.is_immutable;
  if (query.grouping || !query.windows.empty() || !query.set_functions.empty() || !query.locks.empty() ||
      query.offset.kind != ExpressionKind::kNull || !has_simple_limit || query.includes_ties)
    return;
  for (Expression& target : query.targets) target = make_constant(target.type, Value());
  query.sort_keys.clear();
  query.distinct_keys.clear();
  query.is_distinct_on = false;
}

}  // namespace

Expression QueryBinder::bind_typed_node(const Node& node) {
  node_domains_.erase(&node);  // A node of an earlier view can have had its address.
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return bind_column_reference(node);
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return bind_subquery(node);
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return bind_call(node);
    case PG_QUERY__NODE__NODE_GROUPING_FUNC:
      return bind_grouping_function(*node.grouping_func);
    case PG_QUERY__NODE__NODE_A_EXPR:
      if (is_row(node.a_expr->lexpr)) return bind_row_operator(*node.a_expr);
      break;
    case PG_QUERY__NODE__NODE_PARAM_REF:
      if (const size_t index = node.param_ref->number - 1;
          is_in_routine() && index < routine_bindings_->parameters.size())
        return bind_routine_parameter(index, &node);
      break;
    default:
      break;
  }
  return CatalogBinder::bind_typed_node(node);
}

Expression QueryBinder::reference_register(Type type, size_t index) {
  return use_column(make_reference(ExpressionKind::kColumn, type, index));
}

Expression QueryBinder::use_column(const Expression& column) {
  const RegisterSet registers = list_registers(column);
  references_.insert(references_.end(), registers.begin(), registers.end());
  return copy_expression(column);
}

const QueryBinder::VisibleRelation* QueryBinder::find_relation(NodeList qualifier) const {
  if (qualifier.size() > 2) throw_unsupported("a column name qualified with a database");
  return find_relation(get_string(*qualifier.back()), qualifier.size() == 2 ? get_string(*qualifier[0]) : "");
}

const QueryBinder::VisibleRelation* QueryBinder::find_relation(std::string_view name,
                                                               std::string_view schema) const {
  const auto is_named = [&](const VisibleRelation& relation) {
    return relation.name == name && (schema.empty() || relation.schema == schema);
  };
  for (const Scope* scope = scope_; scope != nullptr; scope = scope->parent_) {
    const std::span relations = std::span(scope->relations_).subspan(scope->hidden_relation_count_);
    add_current_cost(relations.size());
    const auto found = std::ranges::find_if(relations, is_named);
    if (found == relations.end()) continue;
    if (std::any_of(found + 1, relations.end(), is_named))
      throw_error(kAmbiguousAlias, "table reference \"{}\" is ambiguous", name);
    return &*found;
  }
  return nullptr;
}

const NamedExpression* QueryBinder::find_column(std::span<const VisibleRelation> relations,
                                                std::string_view name, bool is_qualified) {
  const NamedExpression* found = nullptr;
  for (const VisibleRelation& relation : relations) {
    if (relation.needs_qualifier && !is_qualified) continue;
    add_current_cost(relation.columns.size());
    for (const NamedExpression& column : relation.columns) {
      if (column.name != name) continue;
      if (found != nullptr)
        throw_error(sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name);
      found = &column;
    }
  }
  return found;
}

Expression QueryBinder::bind_column_reference(const Node& node) {
  const NodeList fields(node.column_ref->fields, node.column_ref->n_fields);
  if (fields.back()->node_case == PG_QUERY__NODE__NODE_A_STAR) throw_unsupported("a whole-row reference");
  const std::string_view name = get_string(*fields.back());
  const NamedExpression* column = nullptr;
  const std::optional<size_t> parameter_index = find_routine_parameter(fields);
  bool has_relation = fields.size() > 1;
  if (has_relation) {
    const std::string_view relation_name = get_string(*fields[fields.size() - 2]);
    const VisibleRelation* relation = find_relation(fields.first(fields.size() - 1));
    if (relation == nullptr && parameter_index) return bind_routine_parameter(*parameter_index, &node);
    if (relation == nullptr)
      throw_error(sqlstate::kUndefinedTable, "missing FROM-clause entry for table \"{}\"", relation_name);
    column = find_column({relation, 1}, name, true);
  }
  for (const Scope* scope = scope_; fields.size() == 1 && scope != nullptr && column == nullptr;
       scope = scope->parent_) {
    column = find_column(std::span(scope->relations_).subspan(scope->hidden_relation_count_), name);
    has_relation |= !scope->relations_.empty();
  }
  // The whole row of a scalar function is its column.
  if (column == nullptr && fields.size() == 1) {
    const VisibleRelation* relation = find_relation(name);
    if (relation != nullptr && relation->is_scalar) column = relation->columns.data();
  }
  if (parameter_index && column == nullptr) return bind_routine_parameter(*parameter_index, &node);
  if (parameter_index && !routine_bindings_->prefers_columns &&
      routine_bindings_->parameters[*parameter_index].type.id != TypeId::kUnknown)
    throw_error(sqlstate::kAmbiguousColumn,
                "column reference \"{}\" is ambiguous: it is also a PL/pgSQL variable", name);
  if (column == nullptr) {
    if (fields.size() == 1 && find_relation(name) != nullptr) throw_unsupported("a whole-row reference");
    if (has_relation && is_system_column(name)) throw_unsupported(fmt::format("the system column {}", name));
    throw_error(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", name);
  }
  if (column->domain) node_domains_[&node] = *column->domain;
  return use_column(column->expression);
}

Expression QueryBinder::make_subquery(Subquery subquery, Type type, std::vector<Expression> operands) {
  // The outer columns are arguments, so that GROUP BY and the planner see them.
  for (const size_t index : subquery.query.outer_registers)
    operands.push_back(make_reference(ExpressionKind::kColumn, {origins_[index].type}, index));
  add_bound_size(operands.size() * sizeof(Expression));
  subquery.test.is_correlated = !subquery.query.outer_registers.empty();
  Expression result =
      mark_stable_if(true, make_operation(ExpressionKind::kExternal, type, std::move(operands),
                                          TypeId::kUnknown, std::ssize(subqueries)));
  // One without an outer column stays invariant, because it runs only once.
  result.is_volatile = subquery.query.is_volatile;
  subqueries.push_back(std::move(subquery));
  return result;
}

Expression QueryBinder::bind_subquery(const Node& link) {
  const PgQuery__SubLink& node = *link.sub_link;
  const auto record_domain = [&](const Expression& result) {
    const bool is_array = node.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK;
    if (!is_array && node.sub_link_type != PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) return;
    const DomainName& column_domain = subqueries[result.integer].query.domains[0];
    if (const DomainName domain = is_array ? find_array_domain(column_domain) : column_domain)
      node_domains_[&link] = *domain;
  };
  const bool can_be_repeated =
      scope_->allowed_.has_aggregates || clause_ == "GROUP BY" || clause_ == "an aggregate";
  for (const auto& [earlier_node, result] : scope_->subqueries_) {
    if (!can_be_repeated || !are_same_trees(earlier_node->base, node.base)) continue;
    record_domain(result);
    return use_column(result);
  }
  const size_t volatile_count = volatile_count_;
  Subquery subquery{.query = bind_query(*node.subselect->select_stmt)};
  Query& query = subquery.query;
  for (Expression& target : query.targets) resolve_untyped(target);
  Expression result;
  if (node.testexpr != nullptr) {
    result = make_quantified_comparison(node, std::move(query));
  } else if (node.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) {
    discard_unused_targets(query);
    result = make_subquery(std::move(subquery), {TypeId::kBoolean}, {});
  } else {
    if (query.names.size() != 1) throw_error(sqlstate::kSyntaxError, "subquery must return only one column");
    const bool is_array = node.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK;
    subquery.test = {is_array ? SubqueryKind::kArray : SubqueryKind::kScalar,
                     make_list(query.make_output(0))};
    Type type = query.targets[0].type;
    if (is_array && is_array_type(get_base_type(type.id))) throw_multidimensional_array();
    if (is_array) type.id = get_array_type(type.id);
    result = make_subquery(std::move(subquery), type, {});
  }
  record_domain(result);
  if (can_be_repeated && volatile_count == volatile_count_) scope_->subqueries_.emplace_back(&node, result);
  return result;
}

Expression QueryBinder::make_quantified_comparison(const PgQuery__SubLink& node, Query query) {
  const std::string_view name =
      node.n_oper_name == 0 ? "=" : get_builtin_name({node.oper_name, node.n_oper_name});
  const NodeList left_nodes =
      is_row(node.testexpr) ? get_row_elements(*node.testexpr) : NodeList(&node.testexpr, 1);
  if (left_nodes.size() != query.names.size())
    throw_error(sqlstate::kSyntaxError, "subquery has too {} columns",
                left_nodes.size() < query.names.size() ? "many" : "few");
  const bool is_all = node.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ALL_SUBLINK;
  SubqueryTest test{SubqueryKind::kAny};
  std::vector<Expression> operands;
  for (size_t index = 0; index < left_nodes.size(); ++index) {
    Expression comparison =
        make_operator(name, bind_node(*left_nodes[index]), lower_expression(query.make_output(index)));
    // ALL holds unless the opposite comparison holds for a row.
    test.comparison = is_all ? comparison.integer ^ (kLess | kEqual | kGreater) : comparison.integer;
    if (comparison.kind != ExpressionKind::kComparison ||
        (left_nodes.size() > 1 && test.comparison != kEqual))
      throw_unsupported(fmt::format("the operator {} with this subquery", name));
    operands.push_back(std::move(comparison.arguments[0]));
    test.values.emplace_back(std::move(comparison.arguments[1])).type.id = comparison.operand_type;
  }
  Expression any =
      make_subquery({std::move(test), std::move(query)}, {TypeId::kBoolean}, std::move(operands));
  return is_all ? make_negation(std::move(any)) : std::move(any);
}

std::optional<Expression> QueryBinder::bind_row_element(const PgQuery__MultiAssignRef& node) {
  const size_t index = node.colno - 1;
  const auto check_column_count = [&node](size_t count) {
    if (std::cmp_not_equal(count, node.ncolumns))
      throw_error(sqlstate::kSyntaxError, "number of columns does not match number of values");
  };
  if (is_row(node.source)) {
    check_column_count(node.source->row_expr->n_args);
    const Node& element = *node.source->row_expr->args[index];
    if (element.node_case == PG_QUERY__NODE__NODE_SET_TO_DEFAULT) return std::nullopt;
    return bind_expression(element, "UPDATE");
  }
  if (node.source->node_case != PG_QUERY__NODE__NODE_SUB_LINK ||
      node.source->sub_link->sub_link_type != PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK)
    throw_unsupported("assigning a column list from anything but a row or a subquery");
  // Each column has its own copy of the subquery.
  Query query = bind_query(*node.source->sub_link->subselect->select_stmt);
  if (query.is_volatile) throw_unsupported("assigning a column list from a volatile subquery");
  check_column_count(query.names.size());
  for (Expression& target : query.targets) resolve_untyped(target);
  const Type type = query.targets[index].type;
  SubqueryTest test{SubqueryKind::kScalar, make_list(query.make_output(index))};
  return lower_expression(make_subquery({std::move(test), std::move(query)}, type, {}));
}

Expression QueryBinder::bind_row_operator(const PgQuery__AExpr& node) {
  const std::string_view name = get_builtin_name({node.name, node.n_name});
  switch (node.kind) {
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP:
      return compare_rows(name, *node.lexpr, *node.rexpr);
    case PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT:
      return compare_rows("IS DISTINCT FROM", *node.lexpr, *node.rexpr);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT:
      return make_negation(compare_rows("IS DISTINCT FROM", *node.lexpr, *node.rexpr));
    case PG_QUERY__A__EXPR__KIND__AEXPR_IN: {
      std::vector<Expression> comparisons;
      for (const Node* row : NodeList(node.rexpr->list->items, node.rexpr->list->n_items))
        comparisons.push_back(compare_rows(name, *node.lexpr, *row));
      return make_junction(name == "=" ? ExpressionKind::kOr : ExpressionKind::kAnd, std::move(comparisons));
    }
    default:
      throw_unsupported("this operator on a row constructor");
  }
}

Expression QueryBinder::compare_rows(std::string_view name, const Node& left, const Node& right) {
  constexpr size_t kMaxOrderedColumnCount = 32;
  if (!is_row(&right)) throw_unsupported("comparing a row constructor with anything but a row constructor");
  const NodeList left_nodes = get_row_elements(left);
  const NodeList right_nodes = get_row_elements(right);
  if (left_nodes.size() != right_nodes.size())
    throw_error(sqlstate::kSyntaxError, "unequal number of entries in row expressions");
  if (left_nodes.empty()) throw_unsupported("comparing rows of zero length");
  const bool is_distinct = name == "IS DISTINCT FROM";
  const size_t volatile_count = volatile_count_;
  std::vector<Expression> comparisons;
  for (size_t index = 0; index < left_nodes.size(); ++index) {
    Expression operand = bind_node(*left_nodes[index]);
    Expression& comparison = comparisons.emplace_back(
        make_operator(is_distinct ? "<>" : name, std::move(operand), bind_node(*right_nodes[index])));
    if (comparison.kind != ExpressionKind::kComparison)
      throw_unsupported(fmt::format("the operator {} on rows", name));
    if (is_distinct) comparison.kind = ExpressionKind::kIsDistinct;
  }
  const int64_t direction = comparisons[0].integer & ~kEqual;
  if (direction == 0) return make_junction(ExpressionKind::kAnd, std::move(comparisons));
  if (direction == (kLess | kGreater)) return make_junction(ExpressionKind::kOr, std::move(comparisons));
  if (volatile_count != volatile_count_ || comparisons.size() > kMaxOrderedColumnCount)
    throw_unsupported("an ordering of rows with a volatile function or more than 32 columns");
  // The first pair that is not equal decides. The redundant bound on the first column can narrow a scan.
  const auto copy_comparison = [this](const Expression& comparison, int64_t orderings) {
    Expression copy = copy_expression(comparison);
    copy.integer = orderings;
    return copy;
  };
  Expression result = copy_expression(comparisons.back());
  for (size_t index = comparisons.size() - 1; index-- > 0;) {
    result = make_operation(ExpressionKind::kCase, {TypeId::kBoolean},
                            make_list(copy_comparison(comparisons[index], kEqual), std::move(result),
                                      copy_comparison(comparisons[index], direction)));
  }
  return make_junction(ExpressionKind::kAnd,
                       make_list(copy_comparison(comparisons[0], direction | kEqual), std::move(result)));
}

}  // namespace redoguard::sql
