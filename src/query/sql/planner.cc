#include "query/sql/planner.h"

#include <algorithm>

#include "query/sql/catalog.h"
#include "query/sql/constant_folding.h"

namespace redoguard::sql {
namespace {

using enum ExpressionKind;

// Moves the largest subexpressions that satisfy `predicate` into slots.
void hoist_subexpressions(Planner& planner, Expression& expression, bool (*predicate)(const Expression&)) {
  if (predicate(expression)) {
    const size_t index = planner.plan.parameter_types.size() + planner.body.invariants.size();
    planner.body.invariants.push_back(
        std::exchange(expression, make_reference(kSlot, expression.type, index)));
  }
  for (Expression& argument : expression.arguments) hoist_subexpressions(planner, argument, predicate);
}

bool is_immutable_operation(const Expression& expression) {
  return expression.is_immutable && expression.kind >= kCall;
}

void collect_conjuncts(Expression& expression, std::vector<Expression*>& conjuncts) {
  if (expression.kind != kAnd) return conjuncts.push_back(&expression);
  for (Expression& argument : expression.arguments) collect_conjuncts(argument, conjuncts);
}

std::optional<KeyBound> match_key_comparison(const Table& table, size_t key_position,
                                             const Expression& condition) {
  if (condition.kind != kComparison) return std::nullopt;
  const Expression& left = condition.arguments[0];
  const Expression& right = condition.arguments[1];
  const int64_t comparison = condition.integer;
  if (is_key_column(table, key_position, left) && right.is_invariant) return KeyBound{comparison, right};
  if (!is_key_column(table, key_position, right) || !left.is_invariant) return std::nullopt;
  return KeyBound{(comparison & kEqual) | ((comparison & kLess) != 0 ? kGreater : 0) |
                      ((comparison & kGreater) != 0 ? kLess : 0),
                  left};
}

// Returns whether `condition` holds exactly for the values of the key column that it appends to `values`.
bool match_key_values(const Table& table, size_t key_position, const Expression& condition,
                      std::vector<Expression>& values) {
  if (condition.kind == kOr) {
    return std::ranges::all_of(condition.arguments, [&](const Expression& alternative) {
      return match_key_values(table, key_position, alternative, values);
    });
  }
  if (condition.kind == kIn && is_key_column(table, key_position, condition.arguments[0])) {
    values.insert(values.end(), condition.arguments.begin() + 1, condition.arguments.end());
    return true;
  }
  std::optional<KeyBound> bound = match_key_comparison(table, key_position, condition);
  if (!bound || bound->comparison != kEqual) return false;
  values.push_back(std::move(bound->value));
  return true;
}

void derive_key_conditions(const Table& table, RowSource& source) {
  constexpr size_t kMaxCombinationCount = 250'000;
  std::vector<Expression*> conjuncts;
  collect_conjuncts(*source.filter, conjuncts);
  size_t combination_count = 1;
  for (size_t position = 0; position < table.key_columns.size(); ++position) {
    std::vector<Expression> fewest_values;
    Expression* chosen_conjunct = nullptr;
    for (Expression* conjunct : conjuncts) {
      std::vector<Expression> values;
      if (match_key_values(table, position, *conjunct, values) &&
          (fewest_values.empty() || values.size() < fewest_values.size())) {
        fewest_values = std::move(values);
        chosen_conjunct = conjunct;
      }
    }
    combination_count *= fewest_values.size();
    if (chosen_conjunct == nullptr || combination_count > kMaxCombinationCount) {
      for (const Expression* conjunct : conjuncts) {
        std::optional<KeyBound> bound = match_key_comparison(table, position, *conjunct);
        if (bound && bound->comparison != (kLess | kGreater)) source.bounds.push_back(std::move(*bound));
      }
      return;
    }
    source.key_values.push_back(std::move(fewest_values));
    // Checking each row against a long IN list again would take quadratic time.
    *chosen_conjunct = make_constant({TypeId::kBoolean}, Value::make_boolean(true));
  }
  source.is_single_key = combination_count == 1 && !table.key_columns.empty();
}

}  // namespace

bool is_key_column(const Table& table, size_t key_position, const Expression& expression) {
  if (expression.kind != kColumn || key_position >= table.key_columns.size()) return false;
  const size_t index = table.key_columns[key_position];
  // Text cast to char compares without its trailing spaces.
  return std::cmp_equal(expression.integer, index) &&
         (expression.type.id == TypeId::kChar) == (table.columns[index].type.id == TypeId::kChar);
}

const Table& Planner::open_table(const PgQuery__RangeVar& relation) {
  table_name = get_table_name(relation);
  body.table = tables.find_entry(table_name, {});
  if (run == nullptr) {
    if (body.table == nullptr) throw_undefined_table(table_name);
    plan.memory_size += body.table->memory_size;
    return *body.table;
  }
  TreeStore store(*run);
  if (table_name == kReplicationViewName) {
    plan.uses_session_functions = true;
  } else {
    plan.reads_table = true;
    plan.catalog_stamp = store.get_catalog_stamp().value_or(0);
  }
  if (body.table == nullptr || body.table->catalog_stamp != plan.catalog_stamp) {
    Table table = load_table(store, table_name);
    table.catalog_stamp = plan.catalog_stamp;
    body.table = std::make_shared<const Table>(std::move(table));
    if (!run->control.is_incomplete()) tables.store_entry(table_name, {}, body.table);
  }
  plan.memory_size += body.table->memory_size;
  return *body.table;
}

const Table& Planner::open_table_for_write(const PgQuery__RangeVar& relation) {
  const Table& table = open_table(relation);
  if (table.is_replication_view) throw_unsupported(fmt::format("a change of the view {}", table.name));
  return table;
}

std::vector<Expression> Planner::set_result_columns(std::vector<NamedExpression> targets) {
  plan.returns_rows = true;
  std::vector<Expression> expressions;
  for (NamedExpression& target : targets) {
    binder.resolve_untyped(target.expression);
    plan.columns.push_back({std::move(target.name), target.expression.type});
    expressions.push_back(std::move(target.expression));
  }
  return expressions;
}

void Planner::finish_binding() {
  plan.parameter_types = binder.get_parameter_types();
  plan.uses_session_functions |= binder.uses_session_functions();
  if (plan.uses_session_functions && plan.kind != StatementKind::kSelect &&
      plan.kind != StatementKind::kCopyTo) {
    throw_unsupported("a session function in a statement that writes");
  }
}

void Planner::hoist_invariants(Expression& expression) {
  // Hoisting and key conditions add up to one node per node.
  plan.memory_size += 2 * measure_expression(expression);
  hoist_subexpressions(*this, expression, is_literal_conversion);
  if (has_immutable_condition(expression)) {
    body.invariants.push_back(expression);
  } else {
    hoist_subexpressions(*this, expression, is_immutable_operation);
  }
  simplify_expression(expression);
}

void Planner::plan_row_source(RowSource& source) {
  if (!source.filter) return;
  hoist_invariants(*source.filter);
  if (body.table) derive_key_conditions(*body.table, source);
}

}  // namespace redoguard::sql
