#pragma once

// PostgreSQL's casts between the supported types, and the inference of parameter types.

#include <functional>
#include <span>

#include "query/sql/access/securable.h"
#include "query/sql/functions/expression.h"

namespace redoguard::sql {

// Each context allows the casts of those before it.
enum class CastContext : uint8_t { kImplicit, kAssignment, kExplicit };

[[nodiscard]] constexpr bool is_untyped(TypeId type) { return type <= TypeId::kUnknown; }
// Whether values of both types can have a common type.
[[nodiscard]] bool are_in_same_category(TypeId left, TypeId right);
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

  // Each enum type that an expression can have must be added before a coercion to it.
  void add_enum_types(std::span<const EnumType> types);
  [[nodiscard]] const std::vector<EnumType>& get_enum_types() const { return enum_types_; }
  // Gives `operand` the enum type of `other_type` or of its elements, if there is one and `operand` is
  // untyped. Returns false if they have different enum types.
  bool adopt_enum_type(Expression& operand, Type other_type, bool is_array);

  ObjectResolver* objects = nullptr;  // Without it, only built-in objects exist.
  bool reads_sequences = false;
  bool assigns_sequences = false;
  // Called for each sequence that a call names, with the privileges of which the call needs one.
  std::function<void(const Securable&, PrivilegeSet)> report_object_use;

 private:
  Expression convert_type(Expression expression, TypeId target);
  Expression convert_to_enum(Expression expression, Type target);

  std::vector<EnumType> enum_types_;
  std::vector<TypeId> parameter_types_;
  size_t untyped_reference_count_ = 0;
};

}  // namespace redoguard::sql
