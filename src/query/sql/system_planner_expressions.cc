// The part of SystemPlanner that handles the expressions which Binder lacks.

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>

#include "query/sql/array.h"
#include "query/sql/operators.h"
#include "query/sql/system_execution.h"
#include "query/sql/system_functions.h"
#include "query/sql/system_planner.h"

namespace redoguard::sql {
namespace {

using enum TypeId;
using Arguments = std::span<const Value>;

// The expansion of WITH can nest expressions more deeply than the text does.
constexpr size_t kMaxExpressionDepth = 200;

constexpr std::array<std::string_view, 5> kSetFunctions{"unnest", "generate_series", "generate_subscripts",
                                                        "_pg_expandarray", "pg_partition_ancestors"};

std::optional<SystemAggregateKind> find_aggregate_kind(std::string_view name) {
  if (name == "count") return SystemAggregateKind::kCount;
  if (name == "sum") return SystemAggregateKind::kSum;
  if (name == "min" || name == "bool_and") return SystemAggregateKind::kMinimum;
  if (name == "max" || name == "bool_or") return SystemAggregateKind::kMaximum;
  if (name == "array_agg") return SystemAggregateKind::kArray;
  if (name == "string_agg") return SystemAggregateKind::kString;
  return std::nullopt;
}

bool is_vector_type(TypeId type) { return type == kInt2Vector || type == kOidVector; }
int64_t get_lower_bound(TypeId array_type) { return is_vector_type(array_type) ? 0 : 1; }
Expression make_integer(int64_t integer) { return make_constant({kInteger}, Value::make_integer(integer)); }

// Of an array or a vector; throws 42804 for another type.
TypeId require_element_type(TypeId type) {
  if (is_vector_type(type)) return type == kOidVector ? kOid : kSmallint;
  if (!is_array_type(type))
    throw_error(sqlstate::kDatatypeMismatch, "type {} is not an array type", get_type_name(type));
  return get_element_type(type);
}

TypeId require_array_type(TypeId element_type) {
  if (is_array_type(get_base_type(element_type))) throw_multidimensional_array();
  return get_array_type(element_type);
}

// Binder ignores negative modifiers, so one of them records the original type.
Expression lower_type(Expression expression) {
  const TypeId type = expression.type.id;
  if (get_base_type(type) != type) expression.type = {get_base_type(type), -static_cast<int32_t>(type)};
  return expression;
}

// Gives an expression that selects or lists its operands the type that they all had before lower_type.
Expression restore_type(Expression choice) {
  constexpr std::array kKinds{ExpressionKind::kCase, ExpressionKind::kCoalesce, ExpressionKind::kExtremum,
                              ExpressionKind::kArray};
  if (choice.kind == ExpressionKind::kLet) {
    Expression& construct = choice.arguments[1];
    construct = restore_type(std::move(construct));
    choice.type = construct.type;
  }
  if (std::ranges::count(kKinds, choice.kind) == 0) return choice;
  std::optional<int32_t> modifier;
  for (size_t index = 0; index < choice.arguments.size(); ++index) {
    const Expression& result = choice.arguments[index];
    const bool is_condition =
        choice.kind == ExpressionKind::kCase && index % 2 == 0 && index + 1 < choice.arguments.size();
    if (is_condition || result.kind == ExpressionKind::kNull ||
        (is_literal_conversion(result) && result.type.id == kText))
      continue;
    modifier = modifier.value_or(result.type.modifier) == result.type.modifier ? result.type.modifier : -1;
  }
  if (modifier.value_or(-1) >= -1) return choice;
  const auto type = static_cast<TypeId>(-*modifier);
  choice.type = {choice.kind == ExpressionKind::kArray ? get_array_type(type) : type};
  return choice;
}

Value evaluate_subquery(SystemExecution& execution, const SystemQuery& query, PgQuery__SubLinkType kind) {
  const SystemRows rows = execution.run_query(query);
  if (kind == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) return Value::make_boolean(!rows.empty());
  if (kind == PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) {
    if (rows.size() > 1)
      throw_error(sqlstate::kCardinalityViolation,
                  "more than one row returned by a subquery used as an expression");
    return rows.empty() ? Value() : rows[0][0];
  }
  std::vector<Value> elements(rows.size());
  std::ranges::transform(rows, elements.begin(), &SystemRow::front);
  return make_array(get_base_type(query.targets[0].type.id), elements, execution.arena);
}

}  // namespace

Expression SystemPlanner::bind_node(const Node& node) { return lower_type(bind_typed_node(node)); }

Expression SystemPlanner::bind_typed_node(const Node& node) {
  add_bound_size(sizeof(Expression));
  if (++expression_depth_ > kMaxExpressionDepth)
    throw_error(sqlstate::kStatementTooComplex, "a system catalog query can nest at most {} expressions",
                kMaxExpressionDepth);
  const absl::Cleanup restore_depth = [this] { --expression_depth_; };
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_PARAM_REF:
      return coercer_.make_parameter(node.param_ref->number);
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return bind_scoped_column({node.column_ref->fields, node.column_ref->n_fields});
    case PG_QUERY__NODE__NODE_TYPE_CAST: {
      const Type type = resolve_any_type_name(*node.type_cast->type_name);
      if (node.type_cast->arg->node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR &&
          type.id == get_base_type(type.id))
        return Binder::bind_node(node);
      return convert_expression(bind_typed_node(*node.type_cast->arg), type, CastContext::kExplicit);
    }
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE: {
      const std::string_view name =
          get_builtin_name({node.collate_clause->collname, node.collate_clause->n_collname});
      if (name != "default" && name != "C" && name != "POSIX")
        throw_unsupported(fmt::format("the collation {}", name));
      return bind_typed_node(*node.collate_clause->arg);
    }
    case PG_QUERY__NODE__NODE_A_INDIRECTION: {
      if (node.a_indirection->n_indirection != 1) throw_multidimensional_array();
      return bind_selection(bind_typed_node(*node.a_indirection->arg), *node.a_indirection->indirection[0]);
    }
    case PG_QUERY__NODE__NODE_A_EXPR:
      return bind_system_operator(node);
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return bind_subquery(*node.sub_link);
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return bind_system_function(*node.func_call);
    default:
      return restore_type(Binder::bind_node(node));
  }
}

Expression SystemPlanner::reference_register(Type type, size_t register_index) {
  add_bound_size(sizeof(Expression));
  references_.push_back(register_index);
  return make_reference(ExpressionKind::kColumn, type, register_index);
}

const SystemPlanner::VisibleColumn* SystemPlanner::find_column(std::span<const VisibleColumn> columns,
                                                               std::string_view table_name,
                                                               std::string_view name) {
  const VisibleColumn* found = nullptr;
  for (const VisibleColumn& column : columns) {
    if (column.name != name ||
        (table_name.empty() ? column.needs_qualifier : column.table_name != table_name))
      continue;
    if (found != nullptr)
      throw_error(sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name);
    found = &column;
  }
  return found;
}

Expression SystemPlanner::bind_scoped_column(NodeList fields) {
  if (fields.back()->node_case == PG_QUERY__NODE__NODE_A_STAR) throw_unsupported("a whole-row reference");
  const std::string_view table_name = fields.size() == 1 ? "" : get_string(*fields[fields.size() - 2]);
  for (const Scope* scope = scope_; scope != nullptr; scope = scope->parent) {
    if (const VisibleColumn* column = find_column(scope->columns, table_name, get_string(*fields.back())))
      return reference_register(column->type, column->register_index);
  }
  throw_error(sqlstate::kUndefinedColumn, "column \"{}\" does not exist in this system catalog query",
              fmt::join(get_strings(fields), "."));
}

Expression SystemPlanner::convert_expression(Expression expression, Type target, CastContext context) {
  const TypeId source = expression.type.id;
  const TypeId base_type = get_base_type(target.id);
  if (source != target.id) {
    const bool is_from_text = is_untyped(source) || is_string_type(get_base_type(source));
    if (is_from_text && get_element_type(target.id) >= kRegclass)
      return call_function(get_internal_type_name(target.id) + "in", make_list(std::move(expression)));
    if (source == kUnspecified) return coercer_.coerce_expression(std::move(expression), target, context);
    if (is_vector_type(source)) {
      if (target.id == get_base_type(source) && context == CastContext::kExplicit)
        return expression;  // Its subscripts still start at 0.
      if (is_string_type(base_type))
        expression =
            call_function("array_to_string",
                          make_list(std::move(expression), make_constant({kText}, Value::make_bytes(" "))));
    } else if (get_element_type(source) >= kRegclass && source != kRegproc &&
               is_string_type(get_element_type(base_type))) {
      expression = call_function(get_internal_type_name(source) + "out", make_list(std::move(expression)));
    }
  }
  expression =
      coercer_.coerce_expression(lower_type(std::move(expression)), {base_type, target.modifier}, context);
  expression.type = target;
  return expression;
}

Expression SystemPlanner::make_external(SystemOperation operation, TypeId type,
                                        std::vector<Expression> arguments) {
  plan_.operations.push_back(std::move(operation));
  return make_operation(ExpressionKind::kExternal, {type}, std::move(arguments), kUnknown,
                        std::ssize(plan_.operations) - 1);
}

Expression SystemPlanner::call_function(std::string_view name, std::vector<Expression> arguments) {
  const SystemFunction* function = find_system_function(name, arguments.size());
  for (size_t index = 0; index < arguments.size(); ++index) {
    Expression& argument = arguments[index];
    argument = function == nullptr ? lower_type(std::move(argument))
                                   : convert_expression(std::move(argument), {function->parameters[index]},
                                                        CastContext::kAssignment);
  }
  if (function == nullptr) return make_function(name, std::move(arguments));
  reads_schema_ |= function->reads_schema;
  const auto call_if_not_null = [function](SystemExecution& execution, Arguments values) {
    return std::ranges::any_of(values, &Value::is_null) ? Value() : function->function(execution, values);
  };
  // Calls of one function share their operation, so that GROUP BY finds them equivalent.
  const auto [operation, is_new] = operation_indexes_.emplace(function->name, std::ssize(plan_.operations));
  if (is_new) plan_.operations.emplace_back(call_if_not_null);
  return make_operation(ExpressionKind::kExternal, {function->result}, std::move(arguments), kUnknown,
                        operation->second);
}

Expression SystemPlanner::bind_system_operator(const Node& node) {
  constexpr std::array<std::string_view, 6> kOperators{"||", "&", "~", "~*", "!~", "!~*"};
  const PgQuery__AExpr& operation = *node.a_expr;
  const std::string_view name = get_builtin_name({operation.name, operation.n_name});
  if (operation.kind != PG_QUERY__A__EXPR__KIND__AEXPR_OP || operation.lexpr == nullptr ||
      std::ranges::count(kOperators, name) == 0)
    return restore_type(Binder::bind_node(node));
  Expression left = bind_typed_node(*operation.lexpr);
  Expression right = bind_typed_node(*operation.rexpr);
  if (name[0] == '!')
    return make_negation(call_function(name.substr(1), make_list(std::move(left), std::move(right))));
  if (name != "||") return call_function(name, make_list(std::move(left), std::move(right)));
  if (is_array_type(left.type.id) && is_array_type(right.type.id))
    return concatenate_arrays(std::move(left), std::move(right));
  for (Expression* operand : {&left, &right}) {
    if (operand->type.id >= kOid && !is_array_type(operand->type.id))
      *operand = convert_expression(std::move(*operand), {kText}, CastContext::kAssignment);
  }
  return make_binary_operator(coercer_, name, std::move(left), std::move(right));
}

Expression SystemPlanner::concatenate_arrays(Expression left, Expression right) {
  const TypeId type = left.type.id;
  const auto concatenate_values = [element_type = get_element_type(get_base_type(type))](
                                      SystemExecution& execution, Arguments arrays) {
    if (arrays[0].is_null()) return arrays[1];
    std::vector<Value> elements = list_elements(element_type, arrays[0]);
    std::ranges::copy(list_elements(element_type, arrays[1]), std::back_inserter(elements));
    return make_array(element_type, elements, execution.arena);
  };
  return make_external(
      concatenate_values, type,
      make_list(std::move(left), convert_expression(std::move(right), {type}, CastContext::kImplicit)));
}

Expression SystemPlanner::bind_subquery(const PgQuery__SubLink& node) {
  const PgQuery__SubLinkType kind = node.sub_link_type;
  const Position start = get_position();
  const auto query = std::make_shared<SystemQuery>(plan_query(*node.subselect->select_stmt, scope_));
  for (Expression& target : query->targets) resolve_untyped(target);
  TypeId type = kBoolean;
  if (kind != PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) {
    if (query->targets.size() != 1)
      throw_error(sqlstate::kSyntaxError, "subquery must return only one column");
    type = query->targets[0].type.id;
    if (kind != PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) type = require_array_type(type);
  }
  const auto run_subquery = [query, kind](SystemExecution& execution, Arguments /*arguments*/) {
    return evaluate_subquery(execution, *query, kind);
  };
  // The outer columns that the subquery reads are its arguments, so that the check of GROUP BY sees them.
  const std::span references = std::span(references_).subspan(start.reference_count);
  std::vector<Expression> outer_columns;
  for (const size_t register_index : std::set(references.begin(), references.end())) {
    if (register_index < start.register_count)
      outer_columns.push_back(make_reference(ExpressionKind::kColumn, {}, register_index));
  }
  Expression result = make_external(run_subquery, type, std::move(outer_columns));
  result.is_invariant = result.is_immutable = false;
  if (node.testexpr == nullptr) return result;
  return make_array_comparison(
      coercer_, node.n_oper_name == 0 ? "=" : get_builtin_name({node.oper_name, node.n_oper_name}),
      kind == PG_QUERY__SUB_LINK_TYPE__ALL_SUBLINK, bind_node(*node.testexpr), lower_type(std::move(result)));
}

Expression SystemPlanner::bind_selection(Expression operand, const Node& selector) {
  const TypeId type = operand.type.id;
  if (selector.node_case != PG_QUERY__NODE__NODE_A_INDICES) {
    const std::string_view field = get_string(selector);
    if (type != kIndexedElement || (field != "x" && field != "n"))
      throw_unsupported(fmt::format("the field {}", field));
    const auto select_field = [shift = field == "x" ? 32 : 0](SystemExecution& /*execution*/,
                                                              Arguments values) {
      return values[0].is_null()
                 ? Value()
                 : Value::make_integer(static_cast<int32_t>(values[0].get_integer() >> shift));
    };
    return make_external(select_field, kInteger, make_list(std::move(operand)));
  }
  if (selector.a_indices->is_slice != 0) throw_unsupported("an array slice");
  const TypeId element_type = require_element_type(type);
  const auto select_element = [element_type, lower_bound = get_lower_bound(type)](
                                  SystemExecution& /*execution*/, Arguments values) {
    const std::vector<Value> elements = list_elements(get_base_type(element_type), values[0]);
    const int64_t index = values[1].get_integer() - lower_bound;
    return values[1].is_null() || index < 0 || index >= std::ssize(elements) ? Value() : elements[index];
  };
  return make_external(select_element, element_type,
                       make_list(std::move(operand), coerce_argument(bind_node(*selector.a_indices->uidx),
                                                                     kInteger, "a subscript")));
}

Expression SystemPlanner::bind_system_function(const PgQuery__FuncCall& node) {
  const std::string_view name = get_string(*node.funcname[node.n_funcname - 1]);
  const std::optional<SystemAggregateKind> aggregate_kind = find_aggregate_kind(name);
  const bool is_set_function = std::ranges::count(kSetFunctions, name) > 0;
  if (!aggregate_kind) require_only_fields(node.base, {"funcname", "args", "funcformat", "over"});
  if (node.over != nullptr && (name != "row_number" || node.n_args > 0))
    throw_unsupported(fmt::format("the window function {}", name));
  SystemQuery* const query = scope_->query;
  const absl::Cleanup restore_query = [scope = scope_, query] { scope->query = query; };
  if (aggregate_kind || is_set_function || node.over != nullptr) {
    if (query == nullptr) throw_unsupported(fmt::format("the function {} at this position", name));
    scope_->query = nullptr;
  }
  const Position start = get_position();
  std::vector<Expression> arguments;
  for (const Node* argument : NodeList(node.args, node.n_args))
    arguments.push_back(bind_typed_node(*argument));
  // Such an aggregate belongs to the outer query.
  if (const std::optional<size_t> dependency = aggregate_kind ? find_last_dependency(start) : std::nullopt;
      dependency && std::ranges::count(scope_->columns, *dependency, &VisibleColumn::register_index) == 0) {
    throw_unsupported("an aggregate of only outer columns");
  }
  if (aggregate_kind) return bind_aggregate(node, name, {*aggregate_kind, std::move(arguments)}, *query);
  if (is_set_function) return bind_set_function(name, std::move(arguments), *query);
  if (node.over != nullptr) return bind_window(*node.over, *query);
  if (name == "array_lower" || name == "array_upper")
    return make_array_bound(name == "array_upper", std::move(arguments));
  if (name == "json_build_object") {
    // SQLAlchemy calls it only for identity columns and collations, which no table has.
    for (Expression& argument : arguments) resolve_untyped(argument);
    return make_external(
        [](SystemExecution&, Arguments) -> Value { throw_unsupported("JSON in a system catalog query"); },
        kText, {});
  }
  Expression call = call_function(name, std::move(arguments));
  if (name != "format_type") return call;
  // Its modifier may be NULL.
  Expression plain_name = call_function("regtypeout", make_list(copy_expression(call.arguments[0])));
  return make_operation(ExpressionKind::kCoalesce, {kText},
                        make_list(std::move(call), std::move(plain_name)));
}

Expression SystemPlanner::make_array_bound(bool is_upper, std::vector<Expression> arguments) {
  const int64_t lower_bound = arguments.empty() ? 1 : get_lower_bound(arguments[0].type.id);
  const auto compute_bound = [is_upper, lower_bound](SystemExecution& /*execution*/, Arguments length) {
    return length[0].is_null()
               ? Value()
               : Value::make_integer(lower_bound + (is_upper ? length[0].get_integer() - 1 : 0));
  };
  return make_external(compute_bound, kInteger,
                       make_list(call_function("array_length", std::move(arguments))));
}

Expression SystemPlanner::bind_set_function(std::string_view name, std::vector<Expression> arguments,
                                            SystemQuery& query) {
  Expression array;
  if (name == "unnest" && arguments.size() == 1) {
    array = std::move(arguments[0]);
  } else if (name == "generate_subscripts" && arguments.size() == 2) {
    arguments[1] = convert_expression(std::move(arguments[1]), {kInteger}, CastContext::kImplicit);
    Expression lower_bound =
        make_array_bound(false, make_list(copy_expression(arguments[0]), copy_expression(arguments[1])));
    array = call_function("generate_series",
                          make_list(std::move(lower_bound), make_array_bound(true, std::move(arguments))));
  } else {
    array = call_function(name, std::move(arguments));
  }
  const TypeId type = require_element_type(array.type.id);
  query.set_functions.push_back({std::move(array), plan_.register_count});
  return reference_register({type}, plan_.register_count++);
}

Expression SystemPlanner::bind_aggregate(const PgQuery__FuncCall& node, std::string_view name,
                                         SystemAggregate aggregate, SystemQuery& query) {
  require_only_fields(
      node.base, {"funcname", "args", "funcformat", "agg_star", "agg_distinct", "agg_order", "agg_filter"});
  const SystemAggregateKind kind = aggregate.kind;
  if (node.agg_star != 0 && kind == SystemAggregateKind::kCount)
    aggregate.arguments.push_back(make_integer(1));
  if (aggregate.arguments.size() != (kind == SystemAggregateKind::kString ? 2 : 1))
    throw_error(sqlstate::kUndefinedFunction, "function {} with {} arguments does not exist", name,
                aggregate.arguments.size());
  const TypeId parameter_type = kind == SystemAggregateKind::kString ? kText
                                : kind == SystemAggregateKind::kSum  ? kBigint
                                : name.starts_with("bool_")          ? kBoolean
                                                                     : kUnspecified;
  for (Expression& argument : aggregate.arguments) {
    if (parameter_type != kUnspecified)
      argument = convert_expression(std::move(argument), {parameter_type}, CastContext::kImplicit);
    resolve_untyped(argument);
  }
  TypeId type = kind == SystemAggregateKind::kCount ? kBigint : aggregate.arguments[0].type.id;
  if (kind == SystemAggregateKind::kArray) type = require_array_type(type);
  if (type == kName || type == kVarchar) type = kText;
  if (node.agg_filter != nullptr) aggregate.filters.push_back(bind_condition(*node.agg_filter, "FILTER"));
  aggregate.sort_keys = plan_keys({node.agg_order, node.n_agg_order}, nullptr);
  aggregate.is_distinct = node.agg_distinct != 0;
  aggregate.result_register = plan_.register_count;
  query.aggregates.push_back(std::move(aggregate));
  return reference_register({type}, plan_.register_count++);
}

Expression SystemPlanner::bind_window(const PgQuery__WindowDef& node, SystemQuery& query) {
  require_only_fields(node.base, {"partition_clause", "order_clause", "frame_options"});
  query.windows.push_back({plan_keys({node.partition_clause, node.n_partition_clause}, nullptr),
                           plan_keys({node.order_clause, node.n_order_clause}, nullptr),
                           plan_.register_count});
  return reference_register({kBigint}, plan_.register_count++);
}

}  // namespace redoguard::sql
