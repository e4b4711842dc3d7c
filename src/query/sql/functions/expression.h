#pragma once

// Typed expression trees and their evaluation.

#include <vector>

#include "query/sql/functions/execution_context.h"
#include "query/sql/types/arena.h"

namespace redoguard::sql {

enum class ExpressionKind : uint8_t {
  kNull,
  kIntegerConstant,  // `integer` is the value.
  kBytesConstant,    // `bytes` is the value.
  kColumn,           // `integer` is the index in the current row.
  kSlot,             // `integer` is the index of a parameter, or of a value computed once per statement.
  kCall,             // `function` of the arguments; NULL if one of them is NULL.
  kNullableCall,     // Like kCall, and `function` also gets NULLs.
  kComparison,       // `integer` is a Comparison.
  kIsDistinct,
  kIn,        // Whether the first argument equals one of the others.
  kAny,       // Whether the Comparison `integer` holds for the first argument and an element of the second.
  kArray,     // Of the arguments.
  kExternal,  // ExecutionContext::external_evaluator computes it.
  kAnd,
  kOr,
  kNot,
  kIsNull,
  kCase,  // Pairs of condition and result, then the default.
  kCoalesce,
  kExtremum,  // GREATEST or LEAST; `integer` is Comparison::kGreater or Comparison::kLess.
  kLet,       // The second argument, in which kLetOperand is the value of the first.
  kLetOperand,
  kAggregate,  // `integer` is an AggregateFunction. The planner replaces it by a column.
};

// The set of orderings for which a comparison is true.
enum Comparison : uint8_t { kLess = 1, kEqual = 2, kGreater = 4 };

struct Expression;

struct Call {
  [[nodiscard]] int64_t get_integer(size_t index) const { return arguments[index].get_integer(); }
  [[nodiscard]] ByteSpan get_bytes(size_t index) const { return arguments[index].get_bytes(); }
  // Only for a function of the registry.
  [[nodiscard]] TypeId get_type(size_t index) const;

  const Expression& expression;
  const ExecutionContext& context;
  Arena& arena;
  std::span<const Value> arguments;
};

using ScalarFunction = Value (*)(const Call& call);

struct Expression {
  ExpressionKind kind = ExpressionKind::kNull;
  // The type of the result. A cast that keeps the representation changes only this field, so evaluation must
  // not read it.
  Type type{TypeId::kUnknown};
  // The type in which an operator computes or compares, or the source type of a cast.
  TypeId operand_type = TypeId::kUnknown;
  bool is_invariant = true;  // It has one value for all rows of a statement.
  bool is_immutable = true;  // It is invariant and has no stable node.
  bool is_stable = false;    // This node itself depends on the time, the time zone or a random value.
  int64_t integer = 0;
  ScalarFunction function = nullptr;
  Bytes bytes;
  std::vector<Expression> arguments;
  bool is_volatile = false;  // This node itself may have another value each time.
};

inline TypeId Call::get_type(size_t index) const { return static_cast<TypeId>(expression.bytes[index]); }

[[nodiscard]] Expression make_constant(Type type, Value value);
[[nodiscard]] Expression make_reference(ExpressionKind kind, Type type, size_t index);
[[nodiscard]] Expression make_operation(ExpressionKind kind, Type type, std::vector<Expression> arguments,
                                        TypeId operand_type = TypeId::kUnknown, int64_t integer = 0);
[[nodiscard]] Expression make_call(ScalarFunction function, Type type, std::vector<Expression> arguments,
                                   TypeId operand_type = TypeId::kUnknown, int64_t integer = 0);

[[nodiscard]] Expression mark_stable_if(bool is_stable, Expression call);
[[nodiscard]] Expression mark_volatile(Expression call);
[[nodiscard]] bool has_stable_node(const Expression& expression);

// Moves its arguments into a vector; an initializer list would copy whole trees.
template <typename... Arguments>
[[nodiscard]] std::vector<Expression> make_list(Arguments... arguments) {
  std::vector<Expression> list;
  list.reserve(sizeof...(arguments));
  (list.push_back(std::move(arguments)), ...);
  return list;
}

// Whether both compute the same values.
[[nodiscard]] bool are_equivalent(const Expression& left, const Expression& right);
[[nodiscard]] bool contains_kind(const Expression& expression, ExpressionKind kind);
// The memory of the tree in bytes.
[[nodiscard]] size_t measure_expression(const Expression& expression);
// Sets is_used[index] for each column that `expression` reads.
void mark_used_columns(const Expression& expression, std::vector<bool>& is_used);

struct Evaluator {
  // The result borrows from `expression`, `row`, `slots` or `arena`. Throws SqlError.
  [[nodiscard]] Value evaluate_expression(const Expression& expression) const {
    if (expression.kind == ExpressionKind::kColumn) return row[expression.integer];
    if (expression.kind == ExpressionKind::kSlot) return slots[expression.integer];
    if (expression.kind == ExpressionKind::kIntegerConstant) return Value::make_integer(expression.integer);
    if (expression.kind == ExpressionKind::kNull) return {};
    return evaluate_operation(expression);
  }
  [[nodiscard]] Value evaluate_operation(const Expression& expression) const;

  const ExecutionContext& context;
  Arena& arena;
  std::span<const Value> slots;
  std::span<const Value> row;
  const Value* let_operand = nullptr;  // Of the innermost kLet.
};

}  // namespace redoguard::sql
