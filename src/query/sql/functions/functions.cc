#include "query/sql/functions/functions.h"

#include <algorithm>

#include "query/sql/functions/function_registry.h"
#include "query/sql/functions/operators.h"
#include "query/sql/functions/sequence_functions.h"

namespace redoguard::sql {

bool is_session_function(std::string_view name) { return has_function_flag(name, kNeedsSession); }

Expression make_function_call(TypeCoercer& coercer, std::string_view name,
                              std::vector<Expression> arguments) {
  if (std::optional<Expression> call = make_object_function_call(coercer, name, arguments))
    return std::move(*call);
  if (std::optional<Expression> call = make_registered_call(coercer, name, arguments))
    return std::move(*call);
  // The name of a type is also a cast, as in date(created_at).
  if (const std::optional<TypeId> type = find_type_by_internal_name(name);
      type && *type == get_base_type(*type) && arguments.size() == 1 &&
      is_castable(arguments[0].type.id, *type, CastContext::kExplicit)) {
    return coercer.coerce_expression(std::move(arguments[0]), {*type}, CastContext::kExplicit);
  }
  // PostgreSQL may have a function that is not registered, or another number of arguments.
  if (!has_registered_function(name, arguments.size()))
    throw_unsupported("the function " + describe_call(name, arguments));
  throw_error(sqlstate::kUndefinedFunction, "function {} does not exist", describe_call(name, arguments));
}

bool has_random_call(const Expression& expression) {
  return (expression.is_volatile && !expression.is_invariant) ||
         std::ranges::any_of(expression.arguments, has_random_call);
}

bool has_side_effects(const Expression& expression) {
  return expression.is_volatile || std::ranges::any_of(expression.arguments, has_side_effects);
}

void number_random_calls(Expression& expression, uint32_t& call_count) {
  if (expression.is_volatile && expression.kind != ExpressionKind::kExternal && !is_sequence_call(expression))
    expression.integer = call_count++;
  for (Expression& argument : expression.arguments) number_random_calls(argument, call_count);
}

}  // namespace redoguard::sql
