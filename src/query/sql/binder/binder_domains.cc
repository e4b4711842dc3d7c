// The part of Binder that finds the domain of an expression, whose Type is only the base type.

#include <algorithm>

#include "query/sql/binder/binder.h"

namespace redoguard::sql {
namespace {

// The operands of which `node` returns one unchanged. It has no domain if there are none.
std::vector<const Node*> list_result_operands(const Node& node) {
  constexpr auto kValueFunctions =
      std::to_array<std::string_view>({"lag", "lead", "first_value", "last_value", "nth_value"});
  std::vector<const Node*> operands;
  if (node.node_case == PG_QUERY__NODE__NODE_COLLATE_CLAUSE) {
    operands.push_back(node.collate_clause->arg);
  } else if (node.node_case == PG_QUERY__NODE__NODE_COALESCE_EXPR) {
    operands.assign(node.coalesce_expr->args, node.coalesce_expr->args + node.coalesce_expr->n_args);
  } else if (node.node_case == PG_QUERY__NODE__NODE_MIN_MAX_EXPR) {
    operands.assign(node.min_max_expr->args, node.min_max_expr->args + node.min_max_expr->n_args);
  } else if (node.node_case == PG_QUERY__NODE__NODE_CASE_EXPR && node.case_expr->defresult != nullptr) {
    operands.push_back(node.case_expr->defresult);
    for (const Node* branch : NodeList(node.case_expr->args, node.case_expr->n_args))
      operands.push_back(branch->case_when->result);
  } else if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && node.func_call->over != nullptr) {
    const PgQuery__FuncCall& call = *node.func_call;
    if (std::ranges::count(kValueFunctions, get_string(*call.funcname[call.n_funcname - 1])) == 0) return {};
    // The third argument is the default of lag or lead.
    for (size_t index = 0; index < call.n_args; index += 2) operands.push_back(call.args[index]);
  }
  return operands;
}

// The operands of which `node` builds an array.
std::vector<const Node*> list_array_elements(const Node& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR)
    return {node.a_array_expr->elements, node.a_array_expr->elements + node.a_array_expr->n_elements};
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && derive_column_name(node) == "array_agg")
    return {node.func_call->args, node.func_call->args + node.func_call->n_args};
  return {};
}

}  // namespace

DomainName merge_domains(const DomainName& first, const DomainName& second) {
  if (!first || !second) return std::nullopt;
  if (first == second || first->name.empty()) return first;
  return second->name.empty() ? second : std::nullopt;
}

DomainName find_array_domain(const DomainName& element) {
  return element && !element->name.empty() ? DomainName(make_domain_array_name()) : std::nullopt;
}

DomainName Binder::find_domain(const Node& node) const {
  if (node_domains_.empty()) return std::nullopt;
  if (const auto found = node_domains_.find(&node); found != node_domains_.end()) return found->second;
  const std::vector<const Node*> elements = list_array_elements(node);
  const std::vector<const Node*> operands = elements.empty() ? list_result_operands(node) : elements;
  DomainName domain = operands.empty() ? std::nullopt : find_domain(*operands[0]);
  for (size_t index = 1; domain && index < operands.size(); ++index)
    domain = merge_domains(domain, find_domain(*operands[index]));
  return elements.empty() ? domain : find_array_domain(domain);
}

}  // namespace redoguard::sql
