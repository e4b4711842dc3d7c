#pragma once

// PostgreSQL's casts between the supported types, and the inference of parameter types.

#include <span>

#include "query/sql/expression.h"

namespace redoguard::sql {

// Each context allows the casts of those before it.
enum class CastContext : uint8_t { kImplicit, kAssignment, kExplicit };

[[nodiscard]] constexpr bool is_untyped(TypeId type) { return type <= TypeId::kUnknown; }
[[nodiscard]] bool is_castable(TypeId source, TypeId target, CastContext context);
// The type of the branches of CASE and the like: text if all are untyped, nullopt if they do not match.
[[nodiscard]] std::optional<TypeId> select_common_type(std::span<const TypeId> types);
// Enforces the length, precision or scale of `type` on the non-null `value`.
[[nodiscard]] Value apply_modifier(Type type, Value value, CastContext context, Arena& arena);
// Whether `expression` converts a string literal, which PostgreSQL does even in a branch that is not taken.
[[nodiscard]] bool is_literal_conversion(const Expression& expression);

// Holds the parameter types of one statement. A parameter gets the type of its first coercion.
class TypeCoercer {
 public:
  explicit TypeCoercer(std::span<const TypeId> parameter_types)
      : parameter_types_(parameter_types.begin(), parameter_types.end()) {}

  [[nodiscard]] Expression make_parameter(int32_t number);
  // Throws 42846 if there is no cast. The modifier -1 keeps a value's length and scale.
  [[nodiscard]] Expression coerce_expression(Expression expression, Type target,
                                             CastContext context = CastContext::kImplicit);
  // Throws if a type is still unspecified.
  [[nodiscard]] std::vector<TypeId> get_parameter_types() const;

 private:
  Expression convert_type(Expression expression, TypeId target);

  std::vector<TypeId> parameter_types_;
  size_t untyped_reference_count_ = 0;
};

}  // namespace redoguard::sql
