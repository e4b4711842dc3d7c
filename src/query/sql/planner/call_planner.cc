// Separates the arguments of a stored call from the call, so that a session can evaluate them for the writer.

#include <algorithm>

#include "query/sql/planner/planner.h"

namespace redoguard::sql {
namespace {

// Appends the expressions of `node` in their order of evaluation. Returns false unless each is evaluated
// unconditionally. `call_candidate_count` is the number of those that are evaluated exactly once.
bool list_unconditional_expressions(PlanNode& node, std::vector<Expression*>& expressions,
                                    size_t& call_candidate_count) {
  std::vector<Expression>* values = nullptr;
  if (auto* scan = std::get_if<FunctionScanNode>(&node.operation)) {
    expressions.push_back(&scan->call);
    call_candidate_count = 1;
    return true;
  }
  if (auto* rows = std::get_if<ValuesNode>(&node.operation); rows != nullptr && rows->rows.size() == 1) {
    values = rows->rows.data();
  } else if (auto* projection = std::get_if<ProjectNode>(&node.operation);
             projection != nullptr &&
             list_unconditional_expressions(node.inputs[0], expressions, call_candidate_count)) {
    values = &projection->values;
  } else {
    return false;
  }
  for (Expression& value : *values) expressions.push_back(&value);
  if (node.inputs.empty() || std::holds_alternative<ValuesNode>(node.inputs[0].operation))
    call_candidate_count = expressions.size();
  return true;
}

bool depends_only_on_slots(const Expression& expression) {
  return !expression.is_volatile && expression.kind != ExpressionKind::kExternal &&
         expression.kind != ExpressionKind::kColumn &&
         std::ranges::all_of(expression.arguments, depends_only_on_slots);
}

void collect_slot_indexes(const Expression& expression, std::set<size_t>& indexes) {
  if (expression.kind == ExpressionKind::kSlot) indexes.insert(expression.integer);
  for (const Expression& argument : expression.arguments) collect_slot_indexes(argument, indexes);
}

}  // namespace

bool is_only_argument_operand(const Plan& plan, size_t index) {
  const auto is_parameter = [index](const Expression& argument) {
    return argument.kind == ExpressionKind::kSlot && std::cmp_equal(argument.integer, index);
  };
  return plan.has_call_arguments && std::ranges::none_of(plan.body->call_arguments, is_parameter) &&
         std::ranges::count(plan.body->transferred_slots, index, &TransferredSlot::index) == 0;
}

void plan_call_arguments(Planner& planner) {
  Plan& plan = planner.plan;
  PlanBody& body = planner.body;
  auto* query = std::get_if<QueryPlan>(&body.operation);
  std::vector<Expression*> expressions;
  size_t call_candidate_count = 0;
  if (query == nullptr || body.created_table || planner.binder.is_in_routine() ||
      plan.uses_session_functions || planner.binder.assigns_sequences() ||
      body.explain_mode != ExplainMode::kNone || !body.subqueries.empty() ||
      !planner.binder.with_items.empty() ||
      !list_unconditional_expressions(query->root, expressions, call_candidate_count))
    return;
  const std::span candidates = std::span(expressions).first(call_candidate_count);
  const auto call = std::ranges::find_if(candidates, [](const Expression* expression) {
    return expression->kind == ExpressionKind::kExternal && expression->bytes == kStoredCallMarker;
  });
  if (call == candidates.end()) return;
  std::vector<TypeId> slot_types = plan.parameter_types;
  for (const Expression& invariant : body.invariants) slot_types.push_back(invariant.type.id);
  const size_t first_argument_index = slot_types.size();
  for (Expression& argument : (*call)->arguments) {
    if (!depends_only_on_slots(argument)) continue;
    body.call_arguments.push_back(
        std::exchange(argument, make_reference(ExpressionKind::kSlot, argument.type, slot_types.size())));
    slot_types.push_back(argument.type.id);
  }
  plan.has_call_arguments = !body.call_arguments.empty();
  std::set<size_t> slot_indexes;
  for (const Expression* expression : expressions) collect_slot_indexes(*expression, slot_indexes);
  for (const size_t index : slot_indexes) {
    const bool is_stored = index >= first_argument_index && plan.kind == StatementKind::kUpdate &&
                           slot_types[index] != TypeId::kChar;
    body.transferred_slots.push_back({index, slot_types[index], is_stored});
  }
}

}  // namespace redoguard::sql
