#pragma once

// The built-in aggregate functions. DISTINCT, FILTER, ORDER BY and OVER belong to the executor. Throws
// SqlError.

#include <memory_resource>

#include "query/sql/functions/coercion.h"

namespace redoguard::sql {

// The `integer` of a kAggregate expression.
enum class AggregateFunction : uint8_t {
  kCount,
  kSum,
  kAverage,
  kMinimum,
  kMaximum,
  kSampleVariance,
  kPopulationVariance,
  kSampleDeviation,
  kPopulationDeviation,
  // The results of the later functions depend on the order of their rows.
  kArray,
  kString,
  kJsonArray,
  kJsonObject,
  // The first argument of these is the sort key of WITHIN GROUP.
  kDiscretePercentile,
  kContinuousPercentile,
  kMode,
};

[[nodiscard]] inline AggregateFunction get_aggregate_function(const Expression& call) {
  return static_cast<AggregateFunction>(call.integer);
}

// The type of a function that returns one of its arguments: it has no length, precision or scale.
[[nodiscard]] Type remove_type_limit(Type type);

[[nodiscard]] std::optional<AggregateFunction> find_aggregate_function(std::string_view name);
// `name` is known to find_aggregate_function.
[[nodiscard]] Expression make_aggregate_call(TypeCoercer& coercer, std::string_view name,
                                             std::vector<Expression> arguments);

struct AggregateCall {
  const Expression& expression;
  const ExecutionContext& context;
};

// The state of one aggregate for one group. It allocates only from its memory resource, and is never
// destroyed.
class Accumulator {
 public:
  // `arguments` are valid during the call, and may be NULL.
  virtual void add_values(const AggregateCall& call, std::span<const Value> arguments) = 0;
  // Undoes an earlier add_values. Returns false if the result would not be exact; the object is then
  // unusable.
  [[nodiscard]] virtual bool remove_values(std::span<const Value> /*arguments*/) { return false; }
  // The result borrows from `arena` or, until the next add_values, from this object.
  [[nodiscard]] virtual Value compute_result(const AggregateCall& call, Arena& arena) const = 0;

 protected:
  ~Accumulator() = default;
};

[[nodiscard]] Accumulator* create_accumulator(const Expression& call, std::pmr::memory_resource& memory);

}  // namespace redoguard::sql
