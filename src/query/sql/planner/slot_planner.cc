#include <absl/container/btree_map.h>

#include "query/sql/planner/planner.h"

namespace redoguard::sql {
namespace {

// Collects the slots that a precomputed statement still reads.
class SlotCollector {
 public:
  SlotCollector(const PlanBody& body, const std::set<size_t>& operator_slots) : body_(body) {
    for (const size_t index : operator_slots) slots_[index] = false;
    std::visit([this](const auto& operation) { this->add_operation(operation); }, body.operation);
  }

  // For each index, whether the value can be stored in a row unchanged.
  [[nodiscard]] const absl::btree_map<size_t, bool>& get_slots() const { return slots_; }

 private:
  void add_operation(const SchemaPlan& /*change*/) {}

  void add_operation(const QueryPlan& /*query*/) { add_source(*find_only_source(body_)); }

  void add_operation(const InsertPlan& insert) {
    add_expressions(insert.target.returning);
    add_update(insert.conflict_update);
    if (insert.conflict_filter) add_expression(*insert.conflict_filter);
  }

  void add_operation(const ModifyPlan& modify) {
    add_expressions(modify.target.returning);
    add_source(modify.source);
    if (modify.update) add_update(*modify.update);
  }

  void add_source(const RowSource& source) {
    if (source.filter) add_expression(*source.filter);
    if (source.is_single_key) return;
    for (const std::vector<Expression>& values : source.key_values) add_expressions(values);
    for (const KeyBound& bound : source.bounds) add_expression(bound.value);
  }

  void add_update(const RowUpdate& update) {
    for (const auto& [index, value] : update.assignments) {
      const Column& column = body_.tables[0].table->columns[index];
      add_expression(value, column.is_in_value && column.type.id != TypeId::kChar);
    }
  }

  void add_expressions(const std::vector<Expression>& expressions) {
    for (const Expression& expression : expressions) add_expression(expression);
  }

  void add_expression(const Expression& expression, bool is_stored = false) {
    if (expression.kind == ExpressionKind::kSlot) slots_[expression.integer] |= is_stored;
    const bool selects_argument =
        expression.kind == ExpressionKind::kCase || expression.kind == ExpressionKind::kCoalesce;
    for (const Expression& argument : expression.arguments)
      add_expression(argument, is_stored && selects_argument);
  }

  const PlanBody& body_;
  absl::btree_map<size_t, bool> slots_;
};

}  // namespace

const RowSource* find_only_source(const PlanBody& body) {
  if (const auto* modify = std::get_if<ModifyPlan>(&body.operation)) return &modify->source;
  const auto* query = std::get_if<QueryPlan>(&body.operation);
  if (query == nullptr) return nullptr;
  const PlanNode* node = &query->root;
  while (!node->inputs.empty()) node = node->inputs.data();
  return &std::get<TableScanNode>(node->operation).source;
}

void plan_transferred_slots(Planner& planner) {
  const std::vector<TypeId>& parameter_types = planner.plan.parameter_types;
  PlanBody& body = planner.body;
  const SlotCollector collector(body, planner.operator_slots);
  for (const auto& [index, is_stored] : collector.get_slots()) {
    const TypeId type = index < parameter_types.size()
                            ? parameter_types[index]
                            : body.invariants[index - parameter_types.size()].type.id;
    body.transferred_slots.push_back({index, type, is_stored});
  }
}

}  // namespace redoguard::sql
