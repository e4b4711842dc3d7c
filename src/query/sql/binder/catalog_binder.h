#pragma once

#include <map>

#include "query/sql/binder/binder.h"
#include "query/sql/catalog/system_execution.h"

namespace redoguard::sql {

// Whether `statement` names a relation of the system catalog, or one of its functions or types.
[[nodiscard]] bool uses_system_catalog(const Node& statement);
[[nodiscard]] bool is_system_relation(const PgQuery__RangeVar& relation);

// Adds the types, functions and casts of the system catalog to Binder, which sees those types as their base
// types. In a statement that does not use the catalog it adds nothing.
class CatalogBinder : public Binder {
 public:
  CatalogBinder(std::span<const TypeId> parameter_types, bool uses_catalog)
      : Binder(parameter_types), uses_catalog_(uses_catalog) {}

  // Converts a result to a type that has a wire format.
  void resolve_result_type(Expression& result);
  // Gives an expression the base type of its type, as bind_node does.
  [[nodiscard]] Expression lower_expression(Expression expression) const;
  // Whether an operation reads the definitions of the tables.
  [[nodiscard]] bool reads_schema() const { return reads_schema_; }
  // Indexed by the `integer` of their kExternal expressions.
  [[nodiscard]] std::vector<SystemOperation> take_operations() { return std::move(operations_); }

 protected:
  Expression bind_node(const Node& node) final;
  // Unlike bind_node, it may return a type of the catalog.
  virtual Expression bind_typed_node(const Node& node);
  Expression convert_expression(Expression expression, Type target, CastContext context);
  // Replaces a regclass, regtype or regnamespace, also a lowered one, by the name of its object.
  void adapt_for_output(Expression& value);
  // For the function or aggregate `name`, which may use the text form of any argument.
  void adapt_output_arguments(std::string_view name, std::span<Expression> arguments);
  // The type of a column of UNION or VALUES, if one of `types` belongs to the catalog and they have one.
  [[nodiscard]] std::optional<TypeId> select_catalog_type(std::vector<TypeId> types) const;
  // Falls back to the functions of Binder.
  Expression call_function(std::string_view name, std::vector<Expression> arguments);
  Expression make_array_bound(bool is_upper, std::vector<Expression> arguments);
  // It throws 0A000 only when evaluated, because clients have such expressions in branches that no row takes.
  Expression make_unsupported(const std::string& construct, TypeId type, std::vector<Expression> arguments);

 private:
  void adapt_operand(std::string_view name, Expression& operand, Type other_type, bool is_array) final;
  void adapt_elements(std::span<Expression> elements, Type leading_type) final;
  [[gnu::noinline]] Expression bind_catalog_node(const Node& node);
  // Converts `operand` of Binder to `type`, which is name, "char" or an array of them.
  void truncate_operand(Expression& operand, TypeId type);
  // Applies the size limit of name and "char". Expressions of other types are returned unchanged.
  Expression truncate_string(Expression expression);
  // Calls with the same `name` share the first `operation`, so that are_equivalent recognizes a repetition.
  Expression make_external(const std::string& name, SystemOperation operation, TypeId type,
                           std::vector<Expression> arguments);
  Expression bind_system_operator(const Node& node);
  Expression concatenate_arrays(Expression left, Expression right);
  Expression bind_selection(Expression operand, const Node& selector);
  Expression bind_system_function(const PgQuery__FuncCall& node);

  bool uses_catalog_;
  bool reads_schema_ = false;
  std::vector<SystemOperation> operations_;
  std::map<std::string, int64_t> operation_indexes_;  // By name.
};

// Of an array or a vector of the catalog; throws 42804 for another type.
[[nodiscard]] TypeId require_element_type(TypeId type);

}  // namespace redoguard::sql
