// Marks the operators below a SKIP LOCKED clause, so that a repetition evaluates nothing for a row that the
// deciding run has not evaluated. See LockDecisions.

#include <algorithm>

#include "query/sql/functions/functions.h"
#include "query/sql/planner/query_planner.h"

namespace redoguard::sql {
namespace {

// Whether `expression` may raise an error for only some rows.
bool may_fail_for_row(const Expression& expression) {
  if (expression.is_invariant) return false;
  return expression.kind == ExpressionKind::kCall || expression.kind == ExpressionKind::kNullableCall ||
         expression.kind == ExpressionKind::kExternal ||
         std::ranges::any_of(expression.arguments, may_fail_for_row);
}

// Lets the deciding run omit the unavailable rows in its scan too, unless that could hide an error. The
// caller ensures that the query has no side effects.
void omit_unavailable_rows(const RowLock& lock, PlanNode& node) {
  const auto* projection = std::get_if<ProjectNode>(&node.operation);
  if (projection != nullptr && std::ranges::any_of(projection->values, may_fail_for_row)) return;
  if (projection != nullptr || std::holds_alternative<SortNode>(node.operation))
    return omit_unavailable_rows(lock, node.inputs.front());
  auto* scan = std::get_if<TableScanNode>(&node.operation);
  if (scan != nullptr && scan->row_key_register == lock.row_key_register && !lock.table->partition_key &&
      !(scan->source.filter &&
        (has_side_effects(*scan->source.filter) || may_fail_for_row(*scan->source.filter))))
    scan->source.omits_unavailable_rows = true;
}

// The first inputs of `node`, of which an omitted row only removes the result rows that contain it.
size_t count_preserved_inputs(const PlanNode& node) {
  if (const auto* join = std::get_if<JoinNode>(&node.operation)) return join->nullable_registers ? 1 : 2;
  const auto is_row_operator = []<typename Operation>(const Operation& /*operation*/) {
    return std::disjunction_v<std::is_same<Operation, FilterNode>, std::is_same<Operation, ProjectNode>,
                              std::is_same<Operation, ProjectSetNode>, std::is_same<Operation, SortNode>,
                              std::is_same<Operation, MaterializeNode>, std::is_same<Operation, AppendNode>,
                              std::is_same<Operation, HashLookupNode>>;
  };
  return std::visit(is_row_operator, node.operation) ? node.inputs.size() : 0;
}

bool may_write(const Expression& expression) {
  return (expression.kind == ExpressionKind::kExternal && has_side_effects(expression)) ||
         std::ranges::any_of(expression.arguments, may_write);
}

// See EffectSite::input_registers.
std::vector<size_t> list_write_inputs(const PlanNode& node) {
  RegisterSet registers;
  const auto add_inputs = [&registers](const Expression& expression) {
    if (may_write(expression)) add_registers(expression, registers);
  };
  if (const auto* scan = std::get_if<TableScanNode>(&node.operation); scan != nullptr && scan->source.filter)
    add_inputs(*scan->source.filter);
  if (const auto* filter = std::get_if<FilterNode>(&node.operation)) add_inputs(filter->condition);
  if (const auto* projection = std::get_if<ProjectNode>(&node.operation)) {
    std::ranges::for_each(projection->values, add_inputs);
    // Its own results have no value yet.
    for (size_t index = 0; index < projection->values.size(); ++index)
      registers.erase(projection->first_register + index);
  }
  return {registers.begin(), registers.end()};
}

class SkippedRowMarker {
 public:
  SkippedRowMarker(const Planner& planner, const RowLock& lock, bool is_volatile)
      : lock_(lock),
        statement_hash_(planner.statement_hash),
        has_functions_(!planner.binder.functions.empty()),
        is_volatile_(is_volatile) {}

  enum class Path : uint8_t {
    kNone,         // The operator does not read the rows of the lock.
    kPure,         // Evaluating such a row up to this operator can only raise an error.
    kRecordsRows,  // It can have an effect, and the rows are recorded before each one.
  };

  // `site_count` is the number of operators with an effect between `node` and the lock.
  Path mark_operators(PlanNode& node, size_t site_count = 0) const {
    if (auto* scan = std::get_if<TableScanNode>(&node.operation)) {
      if (scan->row_key_register != lock_.row_key_register) return Path::kNone;
      RowSource& source = scan->source;
      source.skip_locked_strength = lock_.strength;
      if (source.filter && may_have_effect(*source.filter)) source.effect_site = make_site(node, 0);
      return source.effect_site ? Path::kRecordsRows : Path::kPure;
    }
    const bool has_effect = may_have_effect(node);
    if (has_effect) ++site_count;
    Path result = Path::kNone;
    for (PlanNode& input : std::span(node.inputs).first(count_preserved_inputs(node))) {
      Path path = mark_operators(input, site_count);
      if (path != Path::kNone && has_effect) {
        input.effect_sites.emplace_back(lock_, make_site(node, site_count));
        path = Path::kRecordsRows;
      }
      // The inputs of an AppendNode are scans with the same filter.
      result = std::max(result, path);
    }
    return result;
  }

 private:
  // Unlike PlanNode::id, the `site_number` of a projection does not depend on the indexes of the tables.
  [[nodiscard]] EffectSite make_site(const PlanNode& node, size_t site_number) const {
    const std::array<uint64_t, 4> parts{statement_hash_, lock_.row_key_register, node.operation.index(),
                                        site_number};
    return {std::hash<ByteSpan>()(get_object_bytes(parts)), list_write_inputs(node)};
  }

  // Any stored function counts, because it may raise a notice.
  [[nodiscard]] bool may_have_effect(const Expression& expression) const {
    return has_side_effects(expression) ||
           (has_functions_ && contains_kind(expression, ExpressionKind::kExternal));
  }

  [[nodiscard]] bool may_have_effect(const PlanNode& node) const {
    if (const auto* filter = std::get_if<FilterNode>(&node.operation))
      return may_have_effect(filter->condition);
    if (const auto* projection = std::get_if<ProjectNode>(&node.operation)) {
      return std::ranges::any_of(projection->values,
                                 [this](const Expression& value) { return may_have_effect(value); });
    }
    const bool only_keeps_rows = std::holds_alternative<SortNode>(node.operation) ||
                                 std::holds_alternative<MaterializeNode>(node.operation) ||
                                 std::holds_alternative<AppendNode>(node.operation);
    return !only_keeps_rows && (has_functions_ || is_volatile_);
  }

  const RowLock& lock_;
  uint64_t statement_hash_;
  bool has_functions_;
  bool is_volatile_;
};

}  // namespace

bool mark_skipped_rows(const Planner& planner, const Query& query, bool has_distinct_rows, PlanNode& input) {
  bool has_effect = false;
  for (const RowLock& lock : query.locks) {
    if (lock.wait_policy != LockWaitPolicy::kSkipLocked) continue;
    has_effect |= SkippedRowMarker(planner, lock, query.is_volatile).mark_operators(input) ==
                  SkippedRowMarker::Path::kRecordsRows;
    if (has_distinct_rows && !query.is_volatile) omit_unavailable_rows(lock, input);
  }
  return has_effect;
}

}  // namespace redoguard::sql
