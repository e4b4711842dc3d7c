// The clause-level and name-resolution half of Binder.

#include "query/sql/binder/binder.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace redoguard::sql {
namespace {

struct DerivedName {
  std::string name;
  bool is_strong = true;  // A cast keeps a strong name and replaces a weak one.
};

DerivedName derive_subquery_name(const PgQuery__SubLink& node) {
  if (node.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) return {"exists"};
  if (node.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK) return {"array"};
  if (node.testexpr != nullptr) return {"?column?", false};
  const PgQuery__SelectStmt* select = node.subselect->select_stmt;
  while (select->larg != nullptr) select = select->larg;
  if (select->n_values_lists > 0) return {"column1"};
  if (select->n_target_list == 0 || is_star(*select->target_list[0]->res_target->val))
    return {"?column?", false};
  const PgQuery__ResTarget& target = *select->target_list[0]->res_target;
  return {*target.name != '\0' ? target.name : derive_column_name(*target.val)};
}

DerivedName derive_name(const Node* node) {
  switch (node == nullptr ? PG_QUERY__NODE__NODE__NOT_SET : node->node_case) {
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return {std::string(get_string(*node->column_ref->fields[node->column_ref->n_fields - 1]))};
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return {std::string(get_string(*node->func_call->funcname[node->func_call->n_funcname - 1]))};
    case PG_QUERY__NODE__NODE_TYPE_CAST: {
      const PgQuery__TypeName& type_name = *node->type_cast->type_name;
      DerivedName inner = derive_name(node->type_cast->arg);
      return inner.is_strong
                 ? inner
                 : DerivedName{std::string(get_string(*type_name.names[type_name.n_names - 1])), false};
    }
    case PG_QUERY__NODE__NODE_CASE_EXPR: {
      DerivedName inner = derive_name(node->case_expr->defresult);
      return inner.is_strong ? inner : DerivedName{"case", false};
    }
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return derive_name(node->collate_clause->arg);
    case PG_QUERY__NODE__NODE_A_INDIRECTION: {
      const Node& selector = *node->a_indirection->indirection[0];
      return selector.node_case == PG_QUERY__NODE__NODE_STRING ? DerivedName{selector.string->sval}
                                                               : derive_name(node->a_indirection->arg);
    }
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return derive_subquery_name(*node->sub_link);
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return {"array"};
    case PG_QUERY__NODE__NODE_GROUPING_FUNC:
      return {"grouping"};
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return {"coalesce"};
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR:
      return {node->min_max_expr->op == PG_QUERY__MIN_MAX_OP__IS_GREATEST ? "greatest" : "least"};
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION: {
      // The enumeration value is named like SVFOP_CURRENT_TIMESTAMP_N.
      const std::string name =
          absl::AsciiStrToLower(protobuf_c_enum_descriptor_get_value(
                                    &pg_query__sqlvalue_function_op__descriptor, node->sqlvalue_function->op)
                                    ->name);
      return {name.substr(6, name.size() - (name.ends_with("_n") ? 8 : 6))};
    }
    case PG_QUERY__NODE__NODE_A_EXPR:
      if (node->a_expr->kind == PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF) return {"nullif"};
      [[fallthrough]];
    default:
      return {"?column?", false};
  }
}

}  // namespace

bool is_star(const Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF &&
         node.column_ref->fields[node.column_ref->n_fields - 1]->node_case == PG_QUERY__NODE__NODE_A_STAR;
}

std::string derive_column_name(const Node& node) { return derive_name(&node).name; }

void check_target_count(size_t count) {
  constexpr size_t kMaxTargetCount = 1664;
  if (count > kMaxTargetCount)
    throw_error(sqlstate::kTooManyColumns, "target lists can have at most {} entries", kMaxTargetCount);
}

void Binder::add_bound_size(size_t size) {
  add_current_cost(size);
  bound_size_ += size;
  check_work_memory(bound_size_, "planning");
}

Expression Binder::copy_expression(const Expression& expression) {
  add_bound_size(measure_expression(expression));
  return expression;
}

void Binder::add_table(const Table& table, std::string name) {
  if (std::ranges::count(tables_, name, &VisibleTable::name) > 0)
    throw_unsupported(fmt::format("a second table named {}", name));
  const size_t first_index =
      tables_.empty() ? 0 : tables_.back().first_index + tables_.back().table->columns.size();
  add_enum_types(table);
  tables_.push_back({std::move(name), &table, first_index});
}

const Binder::VisibleTable& Binder::get_visible_table(std::string_view name) const {
  const auto table = std::ranges::find(tables_, name, &VisibleTable::name);
  if (table == tables_.end())
    throw_error(sqlstate::kUndefinedTable, "missing FROM-clause entry for table \"{}\"", name);
  return *table;
}

Expression Binder::bind_column(NodeList fields) {
  if (fields.size() > 2) throw_unsupported("a column name qualified with a schema");
  if (fields.back()->node_case == PG_QUERY__NODE__NODE_A_STAR) throw_unsupported("a whole-row reference");
  const std::string_view name = get_string(*fields.back());
  std::span<const VisibleTable> candidates = tables_;
  if (fields.size() == 2) candidates = {&get_visible_table(get_string(*fields[0])), 1};
  std::optional<Expression> column;
  for (const VisibleTable& candidate : candidates) {
    const std::optional<size_t> index = candidate.table->find_column(name);
    if (!index) continue;
    if (column) throw_error(sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name);
    column = make_reference(ExpressionKind::kColumn, candidate.table->columns[*index].type,
                            candidate.first_index + *index);
  }
  if (column) return std::move(*column);
  if (fields.size() == 1 && std::ranges::count(tables_, name, &VisibleTable::name) > 0)
    throw_unsupported("a whole-row reference");
  if (!tables_.empty() && is_system_column(name))
    throw_unsupported(fmt::format("the system column {}", name));
  throw_error(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", name);
}

Expression Binder::bind_expression(const Node& node, std::string_view clause) {
  clause_ = clause;
  return bind_node(node);
}

Expression Binder::bind_condition(const Node& node, std::string_view clause) {
  return coerce_argument(bind_expression(node, clause), TypeId::kBoolean, clause);
}

void Binder::resolve_untyped(Expression& expression) {
  if (is_untyped(expression.type.id))
    expression = coercer_.coerce_expression(std::move(expression), {TypeId::kText});
}

Expression Binder::coerce_for_assignment(Expression expression, const Column& column) {
  if (!is_castable(expression.type.id, column.type.id, CastContext::kAssignment) ||
      !coercer_.adopt_enum_type(expression, column.type, is_array_type(column.type.id))) {
    throw_error(sqlstate::kDatatypeMismatch, "column \"{}\" is of type {} but expression is of type {}",
                column.name, get_type_name(column.type.id), get_type_name(expression.type.id));
  }
  return coercer_.coerce_expression(std::move(expression), column.type, CastContext::kAssignment);
}

Expression Binder::coerce_argument(Expression expression, TypeId type, std::string_view construct) {
  if (!is_castable(expression.type.id, type, CastContext::kAssignment)) {
    throw_error(sqlstate::kDatatypeMismatch, "argument of {} must be type {}, not type {}", construct,
                get_type_name(type), get_type_name(expression.type.id));
  }
  return coercer_.coerce_expression(std::move(expression), {type}, CastContext::kAssignment);
}

}  // namespace redoguard::sql
