#include "query/sql/catalog/implicit_casts.h"

#include <set>

#include "query/sql/binder/stored_expression.h"
#include "query/sql/catalog/system_schema.h"
#include "query/sql/functions/coercion.h"
#include "query/sql/parser/name_replacer.h"
#include "query/sql/parser/parse_tree.h"

namespace redoguard::sql {
namespace {

using Literals = std::span<const PgQuery__AConst* const>;

bool is_text_or_varchar(TypeId type) {
  return get_element_type(type) == TypeId::kText || get_element_type(type) == TypeId::kVarchar;
}

// Applies `edit_text` to `stored` as a query.
void edit_expression_text(StoredExpression& stored, absl::FunctionRef<void(NameReplacer&)> edit_text) {
  const std::string query = std::string(kExpressionQueryPrefix) + stored.text;
  NameReplacer replacer(query);
  edit_text(replacer);
  stored.text = replacer.build_text().substr(kExpressionQueryPrefix.size());
}

// Calls `visit_operand` with each node that is not the operand of an explicit cast.
void visit_uncast_nodes(const ParseTree& tree, absl::FunctionRef<void(const Node&)> visit_operand) {
  std::set<const Node*> cast_operands;
  visit_nodes(tree.get_root().base, [&](const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST) cast_operands.insert(node.type_cast->arg);
    if (!cast_operands.contains(&node)) visit_operand(node);
  });
}

void cast_column_to_text(StoredExpression& stored, const std::string& column) {
  const ParseTree tree(std::string(kExpressionQueryPrefix) + stored.text);
  edit_expression_text(stored, [&](NameReplacer& replacer) {
    visit_uncast_nodes(tree, [&](const Node& node) {
      if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF) return;
      const Node& field = *node.column_ref->fields[node.column_ref->n_fields - 1];
      if (field.node_case == PG_QUERY__NODE__NODE_STRING && get_string(field) == column)
        replacer.replace_name(node.column_ref->location,
                              fmt::format("({}::text)", format_identifier(column)));
    });
  });
}

// A literal has the type that a parameter would get in its position, or kUnspecified if none can be there.
std::vector<TypeId> infer_literal_types(const StoredExpression& stored, Literals literals,
                                        const Table& columns, const Column* assigned_column) {
  StoredExpression trial = stored;
  edit_expression_text(trial, [literals](NameReplacer& replacer) {
    for (size_t index = 0; index < literals.size(); ++index)
      replacer.replace_name(literals[index]->location, fmt::format(" ${} ", index + 1));
  });
  try {
    std::vector<TypeId> types = infer_parameter_types(columns, trial, assigned_column);
    if (types.size() == literals.size()) return types;
  } catch (const SqlError& error) {
    if (!error.is_data_dependent()) throw;
  }
  if (literals.size() == 1) return {TypeId::kUnspecified};
  std::vector<TypeId> types =
      infer_literal_types(stored, literals.first(literals.size() / 2), columns, assigned_column);
  for (const TypeId type :
       infer_literal_types(stored, literals.subspan(types.size()), columns, assigned_column))
    types.push_back(type);
  return types;
}

// A number has its own type, and is converted only where it meets a wider one.
bool needs_cast(const PgQuery__AConst& literal, TypeId old_type, TypeId new_type) {
  if (old_type == TypeId::kUnspecified || old_type == new_type) return false;
  if (literal.val_case == PG_QUERY__A__CONST__VAL_SVAL)
    return !is_text_or_varchar(old_type) || !is_text_or_varchar(new_type);
  return old_type == TypeId::kDouble || old_type == TypeId::kReal ||
         (old_type == TypeId::kNumeric && literal.val_case == PG_QUERY__A__CONST__VAL_IVAL);
}

std::string format_cast_literal(const PgQuery__AConst& literal, TypeId type, const ColumnTypeChange& change) {
  if (literal.val_case != PG_QUERY__A__CONST__VAL_SVAL) {
    return fmt::format("({}::{})",
                       literal.val_case == PG_QUERY__A__CONST__VAL_IVAL ? std::to_string(literal.ival->ival)
                                                                        : std::string(literal.fval->fval),
                       format_type({type == TypeId::kReal ? TypeId::kDouble : type}));
  }
  const std::string text = literal.sval->sval;
  // A parameter in the position of an enum stays untyped.
  const std::string type_name =
      is_untyped(type) && change.old_user_type
          ? format_qualified_name(*change.old_user_type) + (text.starts_with('{') ? "[]" : "")
          : format_type({type});
  return fmt::format("({}::{})", quote_string_constant(text), type_name);
}

}  // namespace

void add_implicit_casts(StoredExpression& stored, const ColumnTypeChange& change, bool is_default) {
  const Column& old_column = change.old_columns.columns[change.column_index];
  const Column& new_column = change.new_columns.columns[change.column_index];
  if (old_column.type.id == new_column.type.id ||
      (is_text_or_varchar(old_column.type.id) && is_text_or_varchar(new_column.type.id)))
    return;
  if (old_column.type.id == TypeId::kVarchar) cast_column_to_text(stored, old_column.name);
  const std::string query = std::string(kExpressionQueryPrefix) + stored.text;
  const ParseTree tree(query);
  const auto is_number = [&query](const PgQuery__AConst& literal) {
    return (literal.val_case == PG_QUERY__A__CONST__VAL_IVAL ||
            literal.val_case == PG_QUERY__A__CONST__VAL_FVAL) &&
           query[literal.location] != '-';
  };
  // The types of strings depend on those of numbers, so each kind is inferred with the other in place.
  std::vector<const PgQuery__AConst*> strings;
  std::vector<const PgQuery__AConst*> numbers;
  visit_uncast_nodes(tree, [&](const Node& node) {
    if (node.node_case != PG_QUERY__NODE__NODE_A_CONST || node.a_const->location < 0) return;
    if (node.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL) strings.push_back(node.a_const);
    if (!is_default && !is_integer_type(old_column.type.id) && is_number(*node.a_const))
      numbers.push_back(node.a_const);
  });
  edit_expression_text(stored, [&](NameReplacer& replacer) {
    for (const Literals literals : {Literals(strings), Literals(numbers)}) {
      if (literals.empty()) continue;
      const std::vector<TypeId> old_types =
          infer_literal_types(stored, literals, change.old_columns, is_default ? &old_column : nullptr);
      const std::vector<TypeId> new_types =
          infer_literal_types(stored, literals, change.new_columns, is_default ? &new_column : nullptr);
      for (size_t index = 0; index < literals.size(); ++index) {
        const PgQuery__AConst& literal = *literals[index];
        if (needs_cast(literal, old_types[index], new_types[index]))
          replacer.replace_name(literal.location, format_cast_literal(literal, old_types[index], change));
      }
    }
  });
}

}  // namespace redoguard::sql
