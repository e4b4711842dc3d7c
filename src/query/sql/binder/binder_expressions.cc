// The half of Binder that handles each kind of expression node.

#include <absl/strings/numbers.h>

#include <algorithm>

#include "query/sql/binder/binder.h"
#include "query/sql/binder/stored_expression.h"
#include "query/sql/functions/aggregates.h"
#include "query/sql/functions/function_registry.h"
#include "query/sql/functions/functions.h"
#include "query/sql/functions/operators.h"
#include "query/sql/functions/repeated_operand.h"
#include "query/sql/functions/sequence_functions.h"
#include "query/sql/types/array.h"
#include "query/sql/types/numeric.h"
#include "query/sql/types/record_codec.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

Expression make_integer_literal(int64_t integer) {
  return make_constant({is_in_range(TypeId::kInteger, integer) ? TypeId::kInteger : TypeId::kBigint},
                       Value::make_integer(integer));
}

Expression bind_literal(const PgQuery__AConst& node) {
  if (node.isnull != 0) return {};
  switch (node.val_case) {
    case PG_QUERY__A__CONST__VAL_IVAL:
      return make_integer_literal(node.ival->ival);
    case PG_QUERY__A__CONST__VAL_FVAL:
      if (int64_t integer = 0; absl::SimpleAtoi(node.fval->fval, &integer))
        return make_integer_literal(integer);
      return make_constant({TypeId::kNumeric}, Value::make_bytes(parse_numeric(node.fval->fval)));
    case PG_QUERY__A__CONST__VAL_BOOLVAL:
      return make_constant(kBooleanType, Value::make_boolean(node.boolval->boolval != 0));
    case PG_QUERY__A__CONST__VAL_SVAL:
      validate_utf8(node.sval->sval);  // Escapes can produce any byte.
      return make_constant({TypeId::kUnknown}, Value::make_bytes(node.sval->sval));
    default:
      throw_unsupported("a bit string");
  }
}

Expression negate_if(bool is_negated, Expression operand) {
  return is_negated ? make_negation(std::move(operand)) : std::move(operand);
}

bool is_null_literal(const Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_A_CONST && node.a_const->isnull != 0;
}

// Whether `subscript` is a string literal that cannot be the index of an array.
bool is_object_key(const Node& subscript) {
  return subscript.node_case == PG_QUERY__NODE__NODE_A_CONST &&
         subscript.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL &&
         std::string_view(subscript.a_const->sval->sval).find_first_not_of(" +-0123456789") !=
             std::string_view::npos;
}

Expression convert_to_path_key(TypeCoercer& coercer, Expression key) {
  const TypeId type = key.type.id;
  if (!is_untyped(type) && !is_string_type(type) &&
      !is_castable(type, TypeId::kInteger, CastContext::kImplicit))
    throw_error(sqlstate::kDatatypeMismatch, "subscript type {} is not supported", get_type_name(type));
  return coercer.coerce_expression(std::move(key), {TypeId::kText}, CastContext::kExplicit);
}

}  // namespace

// Constructs that repeat an operand, such as BETWEEN, may bind it again. Counting here bounds the total.
Expression Binder::bind_node(const Node& node) {
  add_bound_size(sizeof(Expression));
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_A_CONST: {
      Expression literal = bind_literal(*node.a_const);
      add_bound_size(literal.bytes.size());
      return literal;
    }
    case PG_QUERY__NODE__NODE_PARAM_REF: {
      Expression parameter = coercer_.make_parameter(node.param_ref->number);
      require_base_type(parameter.type.id);
      return parameter;
    }
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return bind_array(*node.a_array_expr, std::nullopt);
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return bind_column({node.column_ref->fields, node.column_ref->n_fields});
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return bind_cast(node);
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      check_collation({node.collate_clause->collname, node.collate_clause->n_collname});
      return bind_node(*node.collate_clause->arg);
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      return bind_subscripts(*node.a_indirection);
    case PG_QUERY__NODE__NODE_A_EXPR:
      return bind_operator(*node.a_expr);
    case PG_QUERY__NODE__NODE_BOOL_EXPR:
      return bind_logical_operator(*node.bool_expr);
    case PG_QUERY__NODE__NODE_NULL_TEST:
      return bind_null_test(*node.null_test);
    case PG_QUERY__NODE__NODE_BOOLEAN_TEST:
      return bind_boolean_test(*node.boolean_test);
    case PG_QUERY__NODE__NODE_CASE_EXPR:
      return bind_case(*node.case_expr);
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return bind_choice(ExpressionKind::kCoalesce, {node.coalesce_expr->args, node.coalesce_expr->n_args},
                         "COALESCE");
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR: {
      const bool is_greatest = node.min_max_expr->op == PG_QUERY__MIN_MAX_OP__IS_GREATEST;
      return bind_choice(ExpressionKind::kExtremum, {node.min_max_expr->args, node.min_max_expr->n_args},
                         is_greatest ? "GREATEST" : "LEAST", is_greatest ? kGreater : kLess);
    }
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return bind_function(*node.func_call);
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return bind_value_function(*node.sqlvalue_function);
    case PG_QUERY__NODE__NODE_SET_TO_DEFAULT:
      throw_error(sqlstate::kSyntaxError, "DEFAULT is not allowed in this context");
    default:
      throw_unsupported(describe_node(node));
  }
}

std::vector<Expression> Binder::bind_nodes(NodeList nodes) {
  std::vector<Expression> expressions;
  expressions.reserve(nodes.size());
  for (const Node* node : nodes) expressions.push_back(bind_node(*node));
  return expressions;
}

std::vector<Expression> Binder::bind_function_arguments(std::string_view function_name, NodeList nodes) {
  std::vector<Node*> arguments(nodes.begin(), nodes.end());
  // A sequence is identified by its name, so a cast to regclass is skipped.
  if (takes_sequence_name(function_name) && !arguments.empty() &&
      arguments[0]->node_case == PG_QUERY__NODE__NODE_TYPE_CAST &&
      resolve_any_type_name(*arguments[0]->type_cast->type_name).id == TypeId::kRegclass) {
    arguments[0] = arguments[0]->type_cast->arg;
  }
  return bind_nodes(arguments);
}

Expression Binder::bind_array(const PgQuery__AArrayExpr& node, std::optional<Type> element_type) {
  std::vector<Expression> elements = bind_nodes({node.elements, node.n_elements});
  for (Expression& element : elements) {
    if (is_array_type(element.type.id)) throw_multidimensional_array();
    if (element_type)
      element = coercer_.coerce_expression(std::move(element), *element_type, CastContext::kExplicit);
  }
  if (!element_type && elements.empty())
    throw_error(sqlstate::kIndeterminateDatatype, "cannot determine type of empty array");
  const Type type = element_type ? *element_type : unify_types(elements, "ARRAY");
  return make_operation(ExpressionKind::kArray, {get_array_type(type.id), type.modifier}, std::move(elements),
                        type.id);
}

Expression Binder::bind_cast(const Node& cast) {
  const PgQuery__TypeCast& node = *cast.type_cast;
  const auto [type, user_type] = resolve_type_name(*node.type_name, coercer_.objects);
  require_base_type(type.id);
  const bool is_domain = user_type && user_type->name.kind == ObjectKind::kDomain;
  if (user_type && !is_domain)
    coercer_.add_enum_types(std::array{decode_record<EnumType>(user_type->definition)});
  Expression result =
      is_array_type(type.id) && node.arg->node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR
          ? bind_array(*node.arg->a_array_expr, Type{get_element_type(type.id), type.modifier})
          : coercer_.coerce_expression(bind_node(*node.arg), type, CastContext::kExplicit);
  if (!is_domain) return result;
  node_domains_[&cast] = user_type->name.name;
  result = make_domain_cast(*user_type, std::move(result));
  add_bound_size(measure_expression(result));
  return result;
}

Expression Binder::bind_subscripts(const PgQuery__AIndirection& node) {
  Expression result = bind_node(*node.arg);
  for (const Node* selector : NodeList(node.indirection, node.n_indirection)) {
    if (selector->node_case != PG_QUERY__NODE__NODE_A_INDICES) throw_unsupported("a field selection");
    const PgQuery__AIndices& indices = *selector->a_indices;
    if (result.type.id == TypeId::kJsonb && indices.is_slice == 0) {
      if (const bool is_key = is_object_key(*indices.uidx);
          is_key || (!tables_.empty() && !has_query_subscripts)) {
        operator_subscript_count += is_key ? 0 : 1;
        result = bind_binary_operator("->", std::move(result), *indices.uidx);
      } else {
        Expression key = convert_to_path_key(coercer_, bind_node(*indices.uidx));
        result = make_function("jsonb_extract_path", make_list(std::move(result), std::move(key)));
      }
      continue;
    }
    const Type type = result.type;
    if (!is_array_type(type.id))
      throw_error(sqlstate::kDatatypeMismatch, "cannot subscript type {}", get_type_name(type.id));
    if (node.n_indirection > 1) throw_multidimensional_array();
    const auto bind_bound = [this](const Node* bound, int64_t default_value) {
      return bound == nullptr ? make_integer_literal(default_value)
                              : coerce_argument(bind_node(*bound), TypeId::kInteger, "a subscript");
    };
    std::vector<Expression> arguments = make_list(std::move(result));
    if (indices.is_slice != 0) arguments.push_back(bind_bound(indices.lidx, 1));
    arguments.push_back(bind_bound(indices.uidx, INT32_MAX));
    result = make_function("[]", std::move(arguments));
    result.type.modifier = type.modifier;
  }
  return result;
}

Expression Binder::bind_operator(const PgQuery__AExpr& node) {
  const std::string_view name = get_builtin_name({node.name, node.n_name});
  switch (node.kind) {
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP:
    case PG_QUERY__A__EXPR__KIND__AEXPR_LIKE:
    case PG_QUERY__A__EXPR__KIND__AEXPR_ILIKE:
    case PG_QUERY__A__EXPR__KIND__AEXPR_SIMILAR:
      if (node.lexpr == nullptr) return make_prefix_operator(coercer_, name, bind_node(*node.rexpr));
      return bind_binary_operator(name, bind_node(*node.lexpr), *node.rexpr);
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL: {
      Expression left = bind_node(*node.lexpr);
      return make_array_operator(name, node.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL, std::move(left),
                                 bind_node(*node.rexpr));
    }
    case PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT:
      return bind_distinct(*node.lexpr, *node.rexpr);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT:
      return make_negation(bind_distinct(*node.lexpr, *node.rexpr));
    case PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF:
      return bind_nullif(node);
    case PG_QUERY__A__EXPR__KIND__AEXPR_IN:
      return negate_if(name != "=", bind_in(node, name));
    case PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN:
      return bind_between(node);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN:
      return make_negation(bind_between(node));
    default:
      throw_unsupported(describe_enum_value(pg_query__a__expr__kind__descriptor, node.kind, "AEXPR_"));
  }
}

Expression Binder::make_operator(std::string_view name, Expression left, Expression right) {
  adapt_operand(name, left, right.type, false);
  adapt_operand(name, right, left.type, false);
  return make_binary_operator(coercer_, name, std::move(left), std::move(right));
}

Expression Binder::make_array_operator(std::string_view name, bool is_all, Expression left,
                                       Expression array) {
  adapt_operand(name, left, {get_element_type(array.type.id), array.type.modifier}, false);
  adapt_operand(name, array, left.type, true);
  return make_array_comparison(coercer_, name, is_all, std::move(left), std::move(array));
}

Expression Binder::bind_binary_operator(std::string_view name, Expression left, const Node& right) {
  return make_operator(name, std::move(left), bind_node(right));
}

Expression Binder::bind_distinct(const Node& left, const Node& right) {
  if (is_null_literal(left) || is_null_literal(right))
    return make_negation(make_null_test(bind_node(is_null_literal(right) ? left : right)));
  if (std::optional<Expression> difference = bind_distinct_rows(left, right)) return std::move(*difference);
  Expression comparison = bind_binary_operator("<>", bind_node(left), right);
  comparison.kind = ExpressionKind::kIsDistinct;
  return comparison;
}

Expression Binder::bind_nullif(const PgQuery__AExpr& node) {
  RepeatedOperand left([&] { return bind_node(*node.lexpr); });
  left.set_use_count(2, RepeatedOperand::VolatileEvaluation::kOnce);
  Expression comparison = bind_binary_operator("=", left.make_use(), *node.rexpr);
  Expression result = left.make_use();
  adapt_operand("=", result, comparison.arguments[1].type, false);
  // The result has the operator's left type, and PostgreSQL has operators across integer and datetime types.
  const TypeId type = comparison.operand_type;
  if (is_untyped(result.type.id) || !is_stored_as_integer(type))
    result = coercer_.coerce_expression(std::move(result), {type});
  const Type result_type = result.type;
  return left.finish_construct(make_operation(
      ExpressionKind::kCase, result_type, make_list(std::move(comparison), Expression{}, std::move(result))));
}

// Like PostgreSQL, gives the elements without columns one common type if there are several, and compares the
// others one by one.
Expression Binder::bind_in(const PgQuery__AExpr& node, std::string_view name) {
  RepeatedOperand left([&] { return bind_node(*node.lexpr); });
  std::vector<Expression> elements = bind_nodes({node.rexpr->list->items, node.rexpr->list->n_items});
  const auto has_no_column = [](const Expression& element) {
    return !contains_kind(element, ExpressionKind::kColumn);
  };
  std::vector<TypeId> types{left.get_type().id};
  for (const Expression& element : elements) {
    if (has_no_column(element)) types.push_back(element.type.id);
  }
  const std::optional<TypeId> common_type = select_common_type(types);
  const bool has_list = common_type && types.size() > 2;
  left.set_use_count(elements.size() - (has_list ? types.size() - 2 : 0),
                     RepeatedOperand::VolatileEvaluation::kPerUse);
  std::vector<Expression> alternatives;
  auto separate_begin = elements.begin();
  if (has_list) {
    separate_begin = std::stable_partition(elements.begin(), elements.end(), has_no_column);
    const TypeId type = resolve_comparison_type(name, types[0], *common_type);
    for (Expression& element : std::span(elements.begin(), separate_begin)) {
      if (!coercer_.adopt_enum_type(element, left.get_type(), is_array_type(type)))
        throw_undefined_operator(name, type, type);
    }
    adapt_elements({elements.begin(), separate_begin}, left.get_type());
    Expression operand = left.make_use();
    adapt_operand(name, operand, elements[0].type, false);
    std::vector<Expression> arguments = make_list(coerce_for_comparison(coercer_, std::move(operand), type));
    for (Expression& element : std::span(elements.begin(), separate_begin)) {
      adapt_operand(name, element, left.get_type(), false);
      arguments.push_back(coerce_for_comparison(
          coercer_, coercer_.coerce_expression(std::move(element), {*common_type}), type));
    }
    alternatives.push_back(make_operation(ExpressionKind::kIn, kBooleanType, std::move(arguments), type));
  }
  for (Expression& element : std::span(separate_begin, elements.end())) {
    alternatives.push_back(make_operator("=", left.make_use(), std::move(element)));
  }
  return left.finish_construct(
      alternatives.size() == 1 ? std::move(alternatives[0])
                               : make_operation(ExpressionKind::kOr, kBooleanType, std::move(alternatives)));
}

Expression Binder::bind_between(const PgQuery__AExpr& node) {
  RepeatedOperand left([&] { return bind_node(*node.lexpr); });
  left.set_use_count(2, RepeatedOperand::VolatileEvaluation::kPerUse);
  Expression lower = bind_binary_operator(">=", left.make_use(), *node.rexpr->list->items[0]);
  Expression upper = bind_binary_operator("<=", left.make_use(), *node.rexpr->list->items[1]);
  return left.finish_construct(
      make_operation(ExpressionKind::kAnd, kBooleanType, make_list(std::move(lower), std::move(upper))));
}

Expression Binder::bind_logical_operator(const PgQuery__BoolExpr& node) {
  const bool is_and = node.boolop == PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR;
  const bool is_or = node.boolop == PG_QUERY__BOOL_EXPR_TYPE__OR_EXPR;
  std::vector<Expression> arguments;
  for (const Node* argument : NodeList(node.args, node.n_args)) {
    arguments.push_back(coerce_argument(bind_node(*argument), TypeId::kBoolean,
                                        is_and  ? "AND"
                                        : is_or ? "OR"
                                                : "NOT"));
  }
  return make_operation(is_and  ? ExpressionKind::kAnd
                        : is_or ? ExpressionKind::kOr
                                : ExpressionKind::kNot,
                        kBooleanType, std::move(arguments));
}

Expression Binder::bind_boolean_test(const PgQuery__BooleanTest& node) {
  const std::string test = describe_enum_value(pg_query__bool_test_type__descriptor, node.booltesttype, "");
  Expression operand = coerce_argument(bind_node(*node.arg), TypeId::kBoolean, test);
  Expression expected = make_constant(
      kBooleanType, test.ends_with("UNKNOWN") ? Value() : Value::make_boolean(test.ends_with("TRUE")));
  return negate_if(
      !test.starts_with("IS NOT"),
      make_operation(ExpressionKind::kIsDistinct, kBooleanType,
                     make_list(std::move(operand), std::move(expected)), TypeId::kBoolean, kLess | kGreater));
}

Type Binder::unify_types(std::span<Expression> expressions, std::string_view construct) {
  adapt_elements(expressions, {});
  std::vector<TypeId> types;
  for (const Expression& expression : expressions) types.push_back(expression.type.id);
  const std::optional<TypeId> common_type = select_common_type(types);
  if (!common_type) {
    // bytea and uuid share a category in PostgreSQL, as do all arrays, which changes the error.
    const bool is_one_category =
        std::ranges::all_of(types,
                            [](TypeId type) {
                              return is_untyped(type) || type == TypeId::kBytea || type == TypeId::kUuid;
                            }) ||
        std::ranges::all_of(types, [](TypeId type) { return is_untyped(type) || is_array_type(type); });
    throw_error(is_one_category ? sqlstate::kCannotCoerce : sqlstate::kDatatypeMismatch,
                "{} types cannot be matched", construct);
  }
  // The modifier of an enum identifies it.
  Type target{*common_type};
  if (get_element_type(target.id) == TypeId::kEnum)
    target = expressions[std::ranges::find(types, target.id) - types.begin()].type;
  for (Expression& expression : expressions)
    expression = coercer_.coerce_expression(std::move(expression), target);
  const bool has_one_modifier =
      std::ranges::count(expressions, expressions[0].type, &Expression::type) == std::ssize(expressions);
  return has_one_modifier ? expressions[0].type : Type{*common_type};
}

Expression Binder::bind_case(const PgQuery__CaseExpr& node) {
  std::vector<Expression> conditions;
  std::vector<Expression> results(1);  // The default comes first in type resolution.
  std::optional<RepeatedOperand> subject;
  if (node.arg != nullptr) {
    subject.emplace([&] {
      Expression operand = bind_node(*node.arg);
      resolve_untyped(operand);
      return operand;
    });
    subject->set_use_count(node.n_args, RepeatedOperand::VolatileEvaluation::kOnce);
  }
  for (const Node* branch : NodeList(node.args, node.n_args)) {
    if (!subject) {
      conditions.push_back(
          coerce_argument(bind_node(*branch->case_when->expr), TypeId::kBoolean, "CASE/WHEN"));
    } else {
      conditions.push_back(bind_binary_operator("=", subject->make_use(), *branch->case_when->expr));
    }
    results.push_back(bind_node(*branch->case_when->result));
  }
  if (node.defresult != nullptr) results[0] = bind_node(*node.defresult);
  const Type type = unify_types(results, "CASE");
  std::vector<Expression> arguments;
  for (size_t index = 0; index < conditions.size(); ++index) {
    arguments.push_back(std::move(conditions[index]));
    arguments.push_back(std::move(results[index + 1]));
  }
  arguments.push_back(std::move(results[0]));
  Expression choice = make_operation(ExpressionKind::kCase, type, std::move(arguments));
  return subject ? subject->finish_construct(std::move(choice)) : std::move(choice);
}

Expression Binder::bind_choice(ExpressionKind kind, NodeList nodes, std::string_view construct,
                               int64_t comparison) {
  std::vector<Expression> arguments = bind_nodes(nodes);
  const Type type = unify_types(arguments, construct);
  return make_operation(kind, type, std::move(arguments), type.id, comparison);
}

Expression Binder::make_function(std::string_view name, std::vector<Expression> arguments) {
  uses_session_functions_ |= is_session_function(name);
  return make_function_call(coercer_, name, std::move(arguments));
}

Expression Binder::bind_function(const PgQuery__FuncCall& node) {
  require_only_fields(node.base, {"funcname", "args", "agg_star", "funcformat"});
  const std::string_view name = get_builtin_name({node.funcname, node.n_funcname});
  if (has_function_flag(name, kReturnsSet))
    throw_unsupported(fmt::format("the set-returning function {} in {}", name, clause_));
  if (std::optional<Expression> json = bind_row_conversion(name, {node.args, node.n_args}))
    return std::move(*json);
  std::vector<Expression> arguments = bind_function_arguments(name, {node.args, node.n_args});
  if (find_aggregate_function(name))
    throw_error(sqlstate::kGroupingError, "aggregate functions are not allowed in {}", clause_);
  if (node.agg_star != 0) throw_unsupported(fmt::format("the function {}(*)", name));
  return make_function(name, std::move(arguments));
}

Expression Binder::bind_value_function(const PgQuery__SQLValueFunction& node) {
  const auto make_time = [this](Type type) {
    return coercer_.coerce_expression(make_function("now", {}), type, CastContext::kExplicit);
  };
  const int32_t precision = std::min(node.typmod, 6);
  switch (node.op) {
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_DATE:
      return make_time({TypeId::kDate});
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP_N:
      return make_time({TypeId::kTimestampTz, precision});
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP_N:
      return make_time({TypeId::kTimestamp, precision});
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_ROLE:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_USER:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_USER:
      return make_function("current_user", {});
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_SESSION_USER:
      return make_function("session_user", {});
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_CATALOG:
      return make_function("current_database", {});
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_SCHEMA:
      return make_function("current_schema", {});
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIME:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIME_N:
      return make_time({TypeId::kTime, precision});
    default:
      throw_unsupported("the type time with time zone");
  }
}

}  // namespace redoguard::sql
