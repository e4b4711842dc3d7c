#include "query/sql/functions/expression.h"

#include <absl/container/fixed_array.h>

#include <algorithm>

#include "common/base/check.h"
#include "query/sql/types/array.h"
#include "query/sql/types/column_codec.h"
#include "query/sql/types/key_codec.h"

namespace redoguard::sql {
namespace {

int compare_operands(const Evaluator& evaluator, const Expression& expression, Value left, Value right) {
  if (is_stored_as_integer(expression.operand_type)) return compare_integers(left, right);
  // char values are trimmed first, so the longer one counts.
  evaluator.context.add_cost((left.get_size() + right.get_size()) / 16);
  return compare_values(expression.operand_type, left, right);
}

bool test_comparison(const Evaluator& evaluator, const Expression& expression, Value left, Value right) {
  const int order = compare_operands(evaluator, expression, left, right);
  return (expression.integer & (order < 0 ? kLess : order == 0 ? kEqual : kGreater)) != 0;
}

// Loading a value counts as work when it happens, and some functions need only its size.
size_t get_loaded_size(Value value) {
  const LazyBytes* lazy = value.find_lazy_bytes();
  return lazy != nullptr && lazy->data == nullptr ? 0 : value.get_size();
}

// The larger operations are not inlined, so that the others do not pay for their stack frames.
[[gnu::noinline]] Value evaluate_call(const Evaluator& evaluator, const Expression& expression) {
  absl::FixedArray<Value, 4> arguments(expression.arguments.size());
  bool has_null = false;
  size_t argument_size = 0;
  for (size_t index = 0; index < arguments.size(); ++index) {
    arguments[index] = evaluator.evaluate_expression(expression.arguments[index]);
    has_null |= arguments[index].is_null();
    argument_size += get_loaded_size(arguments[index]);
  }
  if (has_null && expression.kind == ExpressionKind::kCall) return {};
  evaluator.context.add_cost(argument_size);
  const Value result = expression.function({expression, evaluator.context, evaluator.arena, arguments});
  evaluator.context.add_cost(get_loaded_size(result));
  return result;
}

Value evaluate_comparison(const Evaluator& evaluator, const Expression& expression) {
  const Value left = evaluator.evaluate_expression(expression.arguments[0]);
  const Value right = evaluator.evaluate_expression(expression.arguments[1]);
  if (!left.is_null() && !right.is_null()) {
    return Value::make_boolean(test_comparison(evaluator, expression, left, right));
  }
  if (expression.kind == ExpressionKind::kComparison) return {};
  return Value::make_boolean(left.is_null() != right.is_null());
}

[[gnu::noinline]] Value evaluate_in(const Evaluator& evaluator, const Expression& expression) {
  const Value left = evaluator.evaluate_expression(expression.arguments[0]);
  // As in PostgreSQL, an element can fail although the result is known without it.
  Value result = Value::make_boolean(false);
  for (const Expression& element : std::span(expression.arguments).subspan(1)) {
    const Value right = evaluator.evaluate_expression(element);
    if (result.is_true()) continue;
    if (left.is_null() || right.is_null()) {
      result = {};
    } else if (compare_operands(evaluator, expression, left, right) == 0) {
      result = Value::make_boolean(true);
    }
  }
  return result;
}

[[gnu::noinline]] Value evaluate_any(const Evaluator& evaluator, const Expression& expression) {
  const Value left = evaluator.evaluate_expression(expression.arguments[0]);
  const Value array = evaluator.evaluate_expression(expression.arguments[1]);
  Value result = array.is_null() ? Value() : Value::make_boolean(false);
  for (ByteSpan elements = array.get_bytes(); !elements.empty();) {
    evaluator.context.add_cost(WorkMeter::kOperandCost);
    const Value right = take_encoded_value(expression.operand_type, elements);
    if (left.is_null() || right.is_null()) {
      result = {};
    } else if (test_comparison(evaluator, expression, left, right)) {
      return Value::make_boolean(true);
    }
  }
  return result;
}

[[gnu::noinline]] Value evaluate_array(const Evaluator& evaluator, const Expression& expression) {
  std::vector<Value> elements;
  elements.reserve(expression.arguments.size());
  for (const Expression& argument : expression.arguments)
    elements.push_back(evaluator.evaluate_expression(argument));
  const Value array = make_array(expression.operand_type, elements, evaluator.arena);
  evaluator.context.add_cost(array.get_size());
  return array;
}

[[gnu::noinline]] Value evaluate_junction(const Evaluator& evaluator, const Expression& expression) {
  const bool deciding_value = expression.kind == ExpressionKind::kOr;
  Value result = Value::make_boolean(!deciding_value);
  for (const Expression& argument : expression.arguments) {
    const Value value = evaluator.evaluate_expression(argument);
    if (value.is_null()) {
      result = {};
    } else if (value.is_true() == deciding_value) {
      return value;
    }
  }
  return result;
}

[[gnu::noinline]] Value evaluate_case(const Evaluator& evaluator, const std::vector<Expression>& arguments) {
  for (size_t index = 0; index + 1 < arguments.size(); index += 2) {
    if (evaluator.evaluate_expression(arguments[index]).is_true())
      return evaluator.evaluate_expression(arguments[index + 1]);
  }
  return evaluator.evaluate_expression(arguments.back());
}

[[gnu::noinline]] Value evaluate_extremum(const Evaluator& evaluator, const Expression& expression) {
  Value result;
  for (const Expression& argument : expression.arguments) {
    const Value value = evaluator.evaluate_expression(argument);
    if (value.is_null()) continue;
    if (result.is_null() || test_comparison(evaluator, expression, value, result)) result = value;
  }
  return result;
}

[[gnu::noinline]] Value evaluate_let(Evaluator evaluator, const std::vector<Expression>& arguments) {
  const Value operand = evaluator.evaluate_expression(arguments[0]);
  evaluator.let_operand = &operand;
  return evaluator.evaluate_expression(arguments[1]);
}

}  // namespace

Expression make_constant(Type type, Value value) {
  if (value.is_null()) return {.type = type};
  if (is_stored_as_integer(type.id)) {
    return {.kind = ExpressionKind::kIntegerConstant, .type = type, .integer = value.get_integer()};
  }
  return {.kind = ExpressionKind::kBytesConstant, .type = type, .bytes = Bytes(value.get_bytes())};
}

Expression make_reference(ExpressionKind kind, Type type, size_t index) {
  return {.kind = kind,
          .type = type,
          .is_invariant = kind == ExpressionKind::kSlot,
          .is_immutable = kind == ExpressionKind::kSlot,
          .integer = static_cast<int64_t>(index)};
}

Expression make_operation(ExpressionKind kind, Type type, std::vector<Expression> arguments,
                          TypeId operand_type, int64_t integer) {
  const bool is_invariant =
      kind != ExpressionKind::kAggregate && std::ranges::all_of(arguments, &Expression::is_invariant);
  const bool is_immutable = is_invariant && std::ranges::all_of(arguments, &Expression::is_immutable);
  return {kind,  type,    operand_type, is_invariant, is_immutable,
          false, integer, nullptr,      {},           std::move(arguments)};
}

Expression make_call(ScalarFunction function, Type type, std::vector<Expression> arguments,
                     TypeId operand_type, int64_t integer) {
  Expression call = make_operation(ExpressionKind::kCall, type, std::move(arguments), operand_type, integer);
  call.function = function;
  return call;
}

Expression mark_stable_if(bool is_stable, Expression call) {
  call.is_stable = is_stable;
  call.is_immutable &= !is_stable;
  return call;
}

Expression mark_volatile(Expression call) {
  call.is_volatile = true;
  call.is_invariant = false;
  return mark_stable_if(true, std::move(call));
}

bool has_stable_node(const Expression& expression) {
  return expression.is_stable || std::ranges::any_of(expression.arguments, has_stable_node);
}

bool are_equivalent(const Expression& left, const Expression& right) {
  add_current_cost(1);
  return left.kind == right.kind && left.operand_type == right.operand_type &&
         left.integer == right.integer && left.function == right.function && left.bytes == right.bytes &&
         std::ranges::equal(left.arguments, right.arguments, are_equivalent);
}

bool contains_kind(const Expression& expression, ExpressionKind kind) {
  return expression.kind == kind ||
         std::ranges::any_of(expression.arguments,
                             [kind](const Expression& argument) { return contains_kind(argument, kind); });
}

size_t measure_expression(const Expression& expression) {
  size_t size = sizeof(Expression) + expression.bytes.size();
  for (const Expression& argument : expression.arguments) size += measure_expression(argument);
  return size;
}

void mark_used_columns(const Expression& expression, std::vector<bool>& is_used) {
  if (expression.kind == ExpressionKind::kColumn && expression.integer < std::ssize(is_used)) {
    is_used[expression.integer] = true;
  }
  for (const Expression& argument : expression.arguments) mark_used_columns(argument, is_used);
}

Value Evaluator::evaluate_operation(const Expression& expression) const {
  context.add_cost(WorkMeter::kOperandCost * expression.arguments.size());
  switch (expression.kind) {
    case ExpressionKind::kBytesConstant:
      return Value::make_bytes(expression.bytes);
    case ExpressionKind::kCall:
    case ExpressionKind::kNullableCall:
      return evaluate_call(*this, expression);
    case ExpressionKind::kComparison:
    case ExpressionKind::kIsDistinct:
      return evaluate_comparison(*this, expression);
    case ExpressionKind::kIn:
      return evaluate_in(*this, expression);
    case ExpressionKind::kAny:
      return evaluate_any(*this, expression);
    case ExpressionKind::kArray:
      return evaluate_array(*this, expression);
    case ExpressionKind::kExternal:
      return context.external_evaluator->evaluate_external(expression, *this);
    case ExpressionKind::kAnd:
    case ExpressionKind::kOr:
      return evaluate_junction(*this, expression);
    case ExpressionKind::kNot: {
      const Value value = evaluate_expression(expression.arguments[0]);
      return value.is_null() ? value : Value::make_boolean(value.is_false());
    }
    case ExpressionKind::kIsNull:
      return Value::make_boolean(evaluate_expression(expression.arguments[0]).is_null());
    case ExpressionKind::kCase:
      return evaluate_case(*this, expression.arguments);
    case ExpressionKind::kCoalesce:
      for (const Expression& argument : expression.arguments) {
        if (const Value value = evaluate_expression(argument); !value.is_null()) return value;
      }
      return {};
    case ExpressionKind::kExtremum:
      return evaluate_extremum(*this, expression);
    case ExpressionKind::kLet:
      return evaluate_let(*this, expression.arguments);
    case ExpressionKind::kLetOperand:
      return *let_operand;
    default:
      REDOGUARD_CHECK(false, "kind={} is not an operation", static_cast<int>(expression.kind));
  }
}

}  // namespace redoguard::sql
