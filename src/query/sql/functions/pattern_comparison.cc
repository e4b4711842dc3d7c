#include "query/sql/functions/pattern_comparison.h"

#include <algorithm>

#include "query/sql/functions/function_registry.h"
#include "query/sql/functions/functions.h"
#include "query/sql/functions/previous_regex.h"

namespace redoguard::sql {
namespace {

// Empty unless `call` is of a pattern function.
std::string_view get_pattern_function_name(const Expression& call) {
  const std::span<const FunctionDefinition> definitions = get_pattern_functions();
  const auto found = std::ranges::find(definitions, call.function, &FunctionDefinition::body);
  return found == definitions.end() ? "" : found->signature.substr(0, found->signature.find('('));
}

Expression apply_previous_rules(Expression expression) {
  if (!get_pattern_function_name(expression).empty()) expression.integer = kUsesPreviousPatternRules;
  for (Expression& argument : expression.arguments) argument = apply_previous_rules(std::move(argument));
  return expression;
}

// nullopt unless `argument` has one value, which is the same in both releases.
std::optional<Bytes> find_fixed_text(const Expression& argument) try {
  if (!argument.is_immutable || contains_kind(argument, ExpressionKind::kLetOperand)) return std::nullopt;
  Arena arena;
  const ExecutionContext context;
  const auto evaluate_text = [evaluator = Evaluator{context, arena}](const Expression& expression) {
    const Value value = evaluator.evaluate_expression(expression);
    return value.is_null() ? std::nullopt : std::optional(Bytes(value.get_bytes()));
  };
  std::optional<Bytes> text = evaluate_text(argument);
  return text == evaluate_text(apply_previous_rules(argument)) ? text : std::nullopt;
} catch (const SqlError& error) {
  if (!error.is_data_dependent()) throw;
  return std::nullopt;
}

bool is_changed_pattern_call(const Expression& call) {
  const std::string_view name = get_pattern_function_name(call);
  if (name.empty() || name.ends_with("_escape") || has_side_effects(call)) return false;
  const std::vector<Expression>& arguments = call.arguments;
  if (name == "substring" && arguments.size() == 3) return true;
  const bool is_replacement = name == "regexp_replace";
  const size_t flags_index = is_replacement ? 3 : 2;
  const std::optional<Bytes> pattern = find_fixed_text(arguments[1]);
  const std::optional<Bytes> flags =
      flags_index < arguments.size() ? find_fixed_text(arguments[flags_index]) : Bytes();
  if (!pattern || !flags) return true;
  const bool uses_groups =
      name == "substring" || name == "regexp_match" ||
      (is_replacement && find_fixed_text(arguments[2]).value_or("\\").find('\\') != Bytes::npos);
  const RegexOptions options{.ignores_case = name == "~*" || flags->find('i') != Bytes::npos,
                             .is_newline_sensitive = flags->find_first_of("nm") != Bytes::npos};
  return may_regex_results_differ(*pattern, options,
                                  name == "~" || name == "regexp_like" ? RegexResultKind::kExistence
                                  : uses_groups                        ? RegexResultKind::kGroups
                                                                       : RegexResultKind::kMatches);
}

// The arguments are the results of both releases, and `bytes` describes the object.
Value call_pattern_comparison(const Call& call) {
  const TypeId type = call.expression.operand_type;
  const auto& [result, previous_result] = std::pair(call.arguments[0], call.arguments[1]);
  bool are_equal = result.is_null() == previous_result.is_null();
  if (are_equal && !result.is_null()) {
    are_equal = type == TypeId::kBoolean || type == TypeId::kInteger
                    ? result.get_integer() == previous_result.get_integer()
                    : result.get_bytes() == previous_result.get_bytes();
  }
  if (are_equal) return result;
  throw_error(sqlstate::kFeatureNotSupported,
              "{} may depend on results of release 0.7.0, in which its pattern has another result for this "
              "row; drop it and create it again after `redoguard upgrade finalize`",
              call.expression.bytes);
}

}  // namespace

bool has_changed_pattern(const Expression& expression) {
  return is_changed_pattern_call(expression) ||
         std::ranges::any_of(expression.arguments, has_changed_pattern);
}

void add_pattern_comparisons(Expression& expression, std::string_view object_description) {
  if (!is_changed_pattern_call(expression)) {
    for (Expression& argument : expression.arguments) add_pattern_comparisons(argument, object_description);
    return;
  }
  const Type type = expression.type;
  Expression previous_call = apply_previous_rules(expression);
  expression = make_operation(ExpressionKind::kNullableCall, type,
                              make_list(std::move(expression), std::move(previous_call)), type.id);
  expression.function = call_pattern_comparison;
  expression.bytes = object_description;
}

Expression remove_pattern_comparisons(Expression expression) {
  if (expression.function == call_pattern_comparison) return std::move(expression.arguments[0]);
  for (Expression& argument : expression.arguments)
    argument = remove_pattern_comparisons(std::move(argument));
  return expression;
}

}  // namespace redoguard::sql
