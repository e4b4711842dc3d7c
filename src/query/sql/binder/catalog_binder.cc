#include "query/sql/binder/catalog_binder.h"

#include <algorithm>

#include "query/sql/catalog/system_functions.h"
#include "query/sql/catalog/system_types.h"
#include "query/sql/functions/operators.h"
#include "query/sql/functions/sequence_functions.h"
#include "query/sql/types/array.h"

namespace redoguard::sql {
namespace {

using enum TypeId;
using Arguments = std::span<const Value>;

bool is_system_expression(const Node& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL) {
    const PgQuery__FuncCall& call = *node.func_call;
    const std::string_view name = get_string(*call.funcname[call.n_funcname - 1]);
    return (name.starts_with("pg_") || name.starts_with("to_reg") || name.starts_with("has_") ||
            name == "format_type" || name == "current_schemas" || name.ends_with("_description")) &&
           find_system_function(name, call.n_args) != nullptr;
  }
  if (node.node_case != PG_QUERY__NODE__NODE_TYPE_CAST) return false;
  const PgQuery__TypeName& name = *node.type_cast->type_name;
  const std::optional<TypeId> type = find_type_by_internal_name(get_string(*name.names[name.n_names - 1]));
  return type && get_base_type(*type) != *type;
}

bool has_sequence_argument(const PgQuery__FuncCall& call) {
  return call.n_args > 0 && takes_sequence_name(get_string(*call.funcname[call.n_funcname - 1]));
}

bool is_vector_type(TypeId type) { return type == kInt2Vector || type == kOidVector; }
// Whether the input of `type`, or of its elements, is truncated to a fixed size.
bool is_truncating_type(TypeId type) {
  return get_element_type(type) == kName || get_element_type(type) == kInternalChar;
}
int64_t get_lower_bound(TypeId array_type) { return is_vector_type(array_type) ? 0 : 1; }
// Binder ignores negative modifiers, so one of them records the original type.
Expression lower_type(Expression expression) {
  const TypeId type = expression.type.id;
  if (get_base_type(type) != type) expression.type = {get_base_type(type), -static_cast<int32_t>(type)};
  return expression;
}

// The type from before lower_type. An array and its elements have the same modifier.
TypeId get_original_type(Type type) {
  if (type.modifier >= -1) return type.id;
  const auto original_type = static_cast<TypeId>(-type.modifier);
  if (get_base_type(original_type) == type.id) return original_type;
  return is_array_type(type.id) ? get_array_type(original_type) : get_element_type(original_type);
}

// For current_user and the like, which return text outside the system catalog.
Expression mark_text_as_name(Expression call) {
  if (call.type.id == kText) call.type = {kName};
  return call;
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
    if (is_condition || result.kind == ExpressionKind::kNull) continue;
    modifier = modifier.value_or(result.type.modifier) == result.type.modifier ? result.type.modifier : -1;
  }
  if (modifier.value_or(-1) >= -1) return choice;
  choice.type = {get_original_type({choice.type.id, *modifier})};
  return choice;
}

// Throws 0A000 for the casts of name, "char" and regproc that differ from those of their base type.
void check_catalog_cast(TypeId source, TypeId target) {
  const TypeId source_element = get_element_type(source);
  const TypeId target_element = get_element_type(target);
  if (is_untyped(source) || source_element == target_element) return;
  const auto is_text = [](TypeId type) { return type == kText || type == kVarchar || type == kName; };
  if ((source_element == kInternalChar && !is_text(target_element) && target_element != kChar) ||
      (target_element == kInternalChar && !is_text(source_element)) ||
      (target_element == kName && source_element == kBoolean) ||
      (source_element == kRegproc && !is_text(target_element)) || target_element == kRegproc) {
    throw_unsupported(fmt::format("the cast from {} to {}", get_type_name(source), get_type_name(target)));
  }
}

}  // namespace

TypeId require_element_type(TypeId type) {
  if (is_vector_type(type)) return type == kOidVector ? kOid : kSmallint;
  if (!is_array_type(type))
    throw_error(sqlstate::kDatatypeMismatch, "type {} is not an array type", get_type_name(type));
  return get_element_type(type);
}

bool is_system_relation(const PgQuery__RangeVar& relation) {
  const std::string_view schema = relation.schemaname;
  return schema == kCatalogNamespace.name || schema == kInformationNamespace.name ||
         (schema.empty() && std::string_view(relation.relname).starts_with("pg_"));
}

bool uses_system_catalog(const Node& statement) {
  int64_t use_count = 0;
  visit_nodes(statement.base, [&use_count](const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR ? is_system_relation(*node.range_var)
                                                         : is_system_expression(node))
      ++use_count;
    // Binder resolves the name of a sequence itself.
    if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && has_sequence_argument(*node.func_call) &&
        is_system_expression(*node.func_call->args[0]))
      --use_count;
  });
  return use_count > 0;
}

Expression CatalogBinder::bind_node(const Node& node) { return lower_expression(bind_typed_node(node)); }

Expression CatalogBinder::lower_expression(Expression expression) const {
  return uses_catalog_ ? lower_type(std::move(expression)) : std::move(expression);
}

void CatalogBinder::resolve_result_type(Expression& result) {
  resolve_untyped(result);
  if (!uses_catalog_) return;
  const TypeId element_type = get_element_type(result.type.id);
  if (element_type >= kRegclass && element_type <= kIndexedElement)
    result = convert_expression(std::move(result), {kText}, CastContext::kExplicit);
  result.type.modifier = std::max(result.type.modifier, -1);
}

std::optional<TypeId> CatalogBinder::select_catalog_type(std::vector<TypeId> types) const {
  if (!uses_catalog_ || std::ranges::all_of(types, [](TypeId type) { return get_base_type(type) == type; }))
    return std::nullopt;
  std::erase_if(types, is_untyped);
  check_internal_char_operands(types);
  if (const std::optional<TypeId> type = select_truncating_type(types)) return type;
  if (!select_common_type(types)) std::ranges::transform(types, types.begin(), get_base_type);
  return select_common_type(types);
}

void CatalogBinder::adapt_operand(std::string_view name, Expression& operand, Type other_type,
                                  bool is_array) {
  const TypeId type = get_original_type(other_type);
  // A regproc holds a name instead of an OID.
  if (type == kRegproc &&
      (get_element_type(get_original_type(operand.type)) != kRegproc || (name != "=" && name != "<>")))
    throw_unsupported(
        fmt::format("the operator regproc {} {}", name, get_type_name(get_original_type(operand.type))));
  // LIKE and ILIKE take text.
  if (is_untyped(operand.type.id) && is_truncating_type(type) && name.find('~') == std::string_view::npos)
    truncate_operand(operand, is_array ? get_array_type(type) : type);
}

void CatalogBinder::adapt_elements(std::span<Expression> elements, Type leading_type) {
  std::vector<TypeId> types{get_original_type(leading_type)};
  for (const Expression& element : elements) types.push_back(get_original_type(element.type));
  // Without a common type, IN compares each element separately.
  if (is_untyped(leading_type.id)) check_internal_char_operands(types);
  if (const std::optional<TypeId> type = select_truncating_type(types)) {
    for (Expression& element : elements) truncate_operand(element, *type);
  }
}

void CatalogBinder::adapt_for_output(Expression& value) {
  const TypeId type = get_original_type(value.type);
  if (get_element_type(type) < kRegclass || get_element_type(type) > kRegnamespace) return;
  if (is_array_type(type)) throw_unsupported(fmt::format("the text form of {}", get_type_name(type)));
  value.type = {type};
  value = convert_expression(std::move(value), {kText}, CastContext::kExplicit);
}

void CatalogBinder::adapt_output_arguments(std::string_view name, std::span<Expression> arguments) {
  constexpr auto kTextFunctions = std::to_array<std::string_view>(
      {"concat", "concat_ws", "format", "quote_literal", "quote_nullable", "array_to_string"});
  const bool makes_json = name.find("to_json") != std::string_view::npos ||
                          (name.starts_with("json") &&
                           (name.ends_with("_agg") || name.find("_build_") != std::string_view::npos));
  if (!uses_catalog_ || (!makes_json && std::ranges::count(kTextFunctions, name) == 0)) return;
  for (Expression& argument : arguments) {
    // In JSON an OID is a string.
    if ((makes_json && argument.type.id == kOid) ||
        (!makes_json && name != "array_to_string" && is_vector_type(argument.type.id)))
      argument = convert_expression(std::move(argument), {kText}, CastContext::kExplicit);
    adapt_for_output(argument);
  }
}

void CatalogBinder::truncate_operand(Expression& operand, TypeId type) {
  if (get_original_type(operand.type) == type) return;
  // A parameter keeps the base type.
  operand = convert_expression(std::move(operand), {get_base_type(type)}, CastContext::kImplicit);
  operand = lower_type(convert_expression(std::move(operand), {type}, CastContext::kImplicit));
}

Expression CatalogBinder::truncate_string(Expression expression) {
  if (!is_truncating_type(expression.type.id)) return expression;
  const std::string function_name = get_internal_type_name(expression.type.id) + "in";
  return call_function(function_name, make_list(std::move(expression)));
}

Expression CatalogBinder::bind_typed_node(const Node& node) {
  return uses_catalog_ ? bind_catalog_node(node) : Binder::bind_node(node);
}

Expression CatalogBinder::bind_catalog_node(const Node& node) {
  add_bound_size(sizeof(Expression));
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_PARAM_REF:
      return truncate_string(coercer_.make_parameter(node.param_ref->number));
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
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return has_sequence_argument(*node.func_call) ? Binder::bind_node(node)
                                                    : bind_system_function(*node.func_call);
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return mark_text_as_name(Binder::bind_node(node));
    default:
      return restore_type(Binder::bind_node(node));
  }
}

Expression CatalogBinder::make_unsupported(const std::string& construct, TypeId type,
                                           std::vector<Expression> arguments) {
  const auto reject_call = [construct](SystemExecution& /*execution*/, Arguments /*arguments*/) -> Value {
    throw_unsupported(construct + " in a system catalog query");
  };
  return make_external(construct, reject_call, type, std::move(arguments));
}

Expression CatalogBinder::convert_expression(Expression expression, Type target, CastContext context) {
  if (!uses_catalog_) return coercer_.coerce_expression(std::move(expression), target, context);
  const TypeId source = expression.type.id;
  const TypeId base_type = get_base_type(target.id);
  if (source != target.id) {
    const bool is_from_text = is_untyped(source) || is_string_type(get_base_type(source));
    if (is_from_text && get_element_type(target.id) >= kRegclass)
      return call_function(get_internal_type_name(target.id) + "in", make_list(std::move(expression)));
    if (source == kUnspecified)
      return truncate_string(coercer_.coerce_expression(std::move(expression), target, context));
    if (source == kOid && target.id == kRegproc)
      return call_function("_pg_regproc", make_list(std::move(expression)));
    check_catalog_cast(source, target.id);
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
  if (source == target.id) return expression;
  return truncate_string(std::move(expression));
}

Expression CatalogBinder::make_external(const std::string& name, SystemOperation operation, TypeId type,
                                        std::vector<Expression> arguments) {
  const auto [entry, is_new] = operation_indexes_.emplace(name, std::ssize(operations_));
  if (is_new) operations_.push_back(std::move(operation));
  Expression call =
      make_operation(ExpressionKind::kExternal, {type}, std::move(arguments), kUnknown, entry->second);
  call.bytes = name;
  return mark_stable_if(true, std::move(call));
}

Expression CatalogBinder::call_function(std::string_view name, std::vector<Expression> arguments) {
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
  return make_external(std::string(name), call_if_not_null, function->result, std::move(arguments));
}

Expression CatalogBinder::bind_system_operator(const Node& node) {
  constexpr std::array<std::string_view, 2> kOperators{"||", "&"};
  const PgQuery__AExpr& operation = *node.a_expr;
  const std::string_view name = get_builtin_name({operation.name, operation.n_name});
  if (operation.kind != PG_QUERY__A__EXPR__KIND__AEXPR_OP || operation.lexpr == nullptr ||
      std::ranges::count(kOperators, name) == 0) {
    return restore_type(Binder::bind_node(node));
  }
  Expression left = bind_typed_node(*operation.lexpr);
  Expression right = bind_typed_node(*operation.rexpr);
  if (name != "||") return call_function(name, make_list(std::move(left), std::move(right)));
  if (is_array_type(left.type.id) && is_array_type(right.type.id))
    return concatenate_arrays(std::move(left), std::move(right));
  for (Expression* operand : {&left, &right}) {
    if (operand->type.id >= kOid && !is_array_type(operand->type.id))
      *operand = convert_expression(std::move(*operand), {kText}, CastContext::kAssignment);
  }
  return make_binary_operator(coercer_, name, std::move(left), std::move(right));
}

Expression CatalogBinder::concatenate_arrays(Expression left, Expression right) {
  const std::array base_types{get_base_type(left.type.id), get_base_type(right.type.id)};
  const std::optional<TypeId> common_type = select_common_type(base_types);
  if (!common_type) throw_undefined_operator("||", left.type.id, right.type.id);
  // PostgreSQL prefers oid to bigint, and name to all string types but text.
  const bool prefers_catalog_type = get_element_type(right.type.id) >= kOid &&
                                    get_element_type(left.type.id) < kOid &&
                                    get_element_type(left.type.id) != kText;
  const TypeId type = *common_type != base_types[0] || prefers_catalog_type ? right.type.id : left.type.id;
  const auto concatenate_values = [element_type = get_element_type(get_base_type(type))](
                                      SystemExecution& execution, Arguments arrays) {
    if (arrays[0].is_null()) return arrays[1];
    std::vector<Value> elements = list_elements(element_type, arrays[0]);
    std::ranges::copy(list_elements(element_type, arrays[1]), std::back_inserter(elements));
    return make_array(element_type, elements, execution.arena);
  };
  for (Expression* operand : {&left, &right})
    *operand = convert_expression(std::move(*operand), {type}, CastContext::kImplicit);
  return make_external("array_cat" + get_internal_type_name(type), concatenate_values, type,
                       make_list(std::move(left), std::move(right)));
}

Expression CatalogBinder::bind_selection(Expression operand, const Node& selector) {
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
    return make_external(fmt::format("field_{}", field), select_field, kInteger,
                         make_list(std::move(operand)));
  }
  if (selector.a_indices->is_slice != 0) throw_unsupported("an array slice");
  if (type == kName) {
    return call_function("_pg_name_byte",
                         make_list(std::move(operand), bind_node(*selector.a_indices->uidx)));
  }
  const TypeId element_type = require_element_type(type);
  const auto select_element = [element_type, lower_bound = get_lower_bound(type)](
                                  SystemExecution& /*execution*/, Arguments values) {
    const std::vector<Value> elements = list_elements(get_base_type(element_type), values[0]);
    const int64_t index = values[1].get_integer() - lower_bound;
    return values[1].is_null() || index < 0 || index >= std::ssize(elements) ? Value() : elements[index];
  };
  return make_external("subscript_" + get_internal_type_name(type), select_element, element_type,
                       make_list(std::move(operand), coerce_argument(bind_node(*selector.a_indices->uidx),
                                                                     kInteger, "a subscript")));
}

Expression CatalogBinder::bind_system_function(const PgQuery__FuncCall& node) {
  const std::string_view name = get_string(*node.funcname[node.n_funcname - 1]);
  require_only_fields(node.base, {"funcname", "args", "funcformat"});
  std::vector<Expression> arguments;
  for (const Node* argument : NodeList(node.args, node.n_args))
    arguments.push_back(bind_typed_node(*argument));
  if (name == "array_lower" || name == "array_upper")
    return make_array_bound(name == "array_upper", std::move(arguments));
  adapt_output_arguments(name, arguments);
  Expression call = call_function(name, std::move(arguments));
  if (name == "current_schema" || name == "current_database") return mark_text_as_name(std::move(call));
  if (name != "format_type") return call;
  // Its modifier may be NULL.
  Expression plain_name = call_function("regtypeout", make_list(copy_expression(call.arguments[0])));
  return make_operation(ExpressionKind::kCoalesce, {kText},
                        make_list(std::move(call), std::move(plain_name)));
}

Expression CatalogBinder::make_array_bound(bool is_upper, std::vector<Expression> arguments) {
  const int64_t lower_bound = arguments.empty() ? 1 : get_lower_bound(arguments[0].type.id);
  const auto compute_bound = [is_upper, lower_bound](SystemExecution& /*execution*/, Arguments length) {
    return length[0].is_null()
               ? Value()
               : Value::make_integer(lower_bound + (is_upper ? length[0].get_integer() - 1 : 0));
  };
  return make_external(fmt::format("{}_bound_{}", is_upper ? "upper" : "lower", lower_bound), compute_bound,
                       kInteger, make_list(call_function("array_length", std::move(arguments))));
}

}  // namespace redoguard::sql
