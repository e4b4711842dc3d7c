#pragma once

// Turns the expressions of one statement's parse tree into typed expressions. Throws SqlError.

#include <map>

#include "query/sql/functions/coercion.h"
#include "query/sql/parser/parse_tree.h"
#include "query/sql/table/table.h"

namespace redoguard::sql {

struct NamedExpression {
  std::string name;
  Expression expression;
  bool is_hidden = false;  // Only a reference by name finds it.
  DomainName domain;
};

// The domain of a construct that returns one of two values. One without a name stands for a value that may
// have any domain, such as a field of a record.
[[nodiscard]] DomainName merge_domains(const DomainName& first, const DomainName& second);
// Stands for an array of a domain, which no column can have as its type.
[[nodiscard]] inline QualifiedName make_domain_array_name() { return {"", "[]"}; }
// That name if `element` is a known domain.
[[nodiscard]] DomainName find_array_domain(const DomainName& element);

// OLD or NEW of a trigger, or a record variable.
struct WholeRow {
  Expression is_present;  // Otherwise the row is NULL, and so are its fields.
  std::vector<NamedExpression> fields;
};

class Binder {
 public:
  explicit Binder(std::span<const TypeId> parameter_types) : coercer_(parameter_types) {}
  virtual ~Binder() = default;

  // Makes the columns of `table` visible; they follow those of earlier tables in the row.
  void add_table(const Table& table, std::string name);
  // `objects` must outlive the binding.
  void set_object_resolver(ObjectResolver* objects) { coercer_.objects = objects; }
  void add_enum_types(const Table& table) { coercer_.add_enum_types(table.enum_types); }

  // `clause` names the clause in errors.
  [[nodiscard]] Expression bind_expression(const Node& node, std::string_view clause);
  [[nodiscard]] Expression bind_condition(const Node& node, std::string_view clause);
  void resolve_untyped(Expression& expression);
  [[nodiscard]] Expression coerce_for_assignment(Expression expression, const Column& column);
  // For the argument of `construct`; throws 42804 without an assignment cast.
  [[nodiscard]] Expression coerce_argument(Expression expression, TypeId type, std::string_view construct);

  [[nodiscard]] std::vector<TypeId> get_parameter_types() const { return coercer_.get_parameter_types(); }
  [[nodiscard]] bool uses_session_functions() const { return uses_session_functions_; }
  [[nodiscard]] bool assigns_sequences() const { return coercer_.assigns_sequences; }
  [[nodiscard]] size_t get_bound_size() const { return bound_size_; }

  // With tables, a subscript of jsonb means `->`, on which the definitions of earlier releases depend. This
  // gives it the meaning that it has in a query.
  bool has_query_subscripts = false;
  size_t operator_subscript_count = 0;  // Of those for which that makes a difference.

 protected:
  virtual Expression bind_node(const Node& node);
  // These two add the conversions of the catalog's types, which Binder sees as their base types.
  // `other_type` belongs to the other operand of the operator `name`; `is_array` is set for the array of ANY.
  virtual void adapt_operand(std::string_view /*name*/, Expression& /*operand*/, Type /*other_type*/,
                             bool /*is_array*/) {}
  // `elements` will get a common type. `leading_type` is that of the left operand of IN, or else untyped.
  virtual void adapt_elements(std::span<Expression> /*elements*/, Type /*leading_type*/) {}
  virtual std::optional<WholeRow> find_whole_row(std::string_view name);
  // `left name ANY (array)`, or ALL.
  Expression make_array_operator(std::string_view name, bool is_all, Expression left, Expression array);
  std::vector<Expression> bind_function_arguments(std::string_view function_name, NodeList nodes);
  Expression make_function(std::string_view name, std::vector<Expression> arguments);
  Expression make_operator(std::string_view name, Expression left, Expression right);
  Type unify_types(std::span<Expression> expressions, std::string_view construct);
  // These throw 54000 once all expressions together are too large.
  void add_bound_size(size_t size);
  [[nodiscard]] Expression copy_expression(const Expression& expression);

  // Of a node that has just been bound.
  [[nodiscard]] DomainName find_domain(const Node& node) const;

  TypeCoercer coercer_;
  std::map<const Node*, QualifiedName> node_domains_;  // Of the nodes that do not get theirs from an operand.
  std::string_view clause_;

 private:
  struct VisibleTable {
    std::string name;
    const Table* table;
    size_t first_index;
  };

  std::vector<Expression> bind_nodes(NodeList nodes);
  const VisibleTable& get_visible_table(std::string_view name) const;
  Expression bind_column(NodeList fields);
  Expression bind_subscripts(const PgQuery__AIndirection& node);
  Expression bind_cast(const Node& cast);
  // A cast of the whole constructor gives `element_type`.
  Expression bind_array(const PgQuery__AArrayExpr& node, std::optional<Type> element_type);
  Expression bind_operator(const PgQuery__AExpr& node);

  Expression bind_binary_operator(std::string_view name, Expression left, const Node& right);
  Expression bind_distinct(const Node& left, const Node& right);
  Expression bind_nullif(const PgQuery__AExpr& node);
  Expression bind_in(const PgQuery__AExpr& node, std::string_view name);
  Expression bind_between(const PgQuery__AExpr& node);
  Expression bind_logical_operator(const PgQuery__BoolExpr& node);
  Expression bind_boolean_test(const PgQuery__BooleanTest& node);
  Expression bind_case(const PgQuery__CaseExpr& node);
  Expression bind_choice(ExpressionKind kind, NodeList nodes, std::string_view construct,
                         int64_t comparison = 0);
  Expression bind_function(const PgQuery__FuncCall& node);
  Expression bind_value_function(const PgQuery__SQLValueFunction& node);

  // In binder_rows.cc. The optional results are nullopt unless the operands are whole rows.
  std::optional<WholeRow> bind_whole_row(const Node& node);
  [[gnu::noinline]] std::optional<Expression> bind_distinct_rows(const Node& left, const Node& right);
  [[gnu::noinline]] std::optional<Expression> bind_row_conversion(std::string_view name, NodeList arguments);
  [[gnu::noinline]] Expression bind_null_test(const PgQuery__NullTest& node);

  std::vector<VisibleTable> tables_;

  size_t bound_size_ = 0;
  bool uses_session_functions_ = false;
};

[[nodiscard]] bool is_star(const Node& node);
// The name of a result column without AS.
[[nodiscard]] std::string derive_column_name(const Node& node);
// Throws 54011 past PostgreSQL's limit.
void check_target_count(size_t count);

}  // namespace redoguard::sql
