// Subqueries in expressions. One that is not correlated runs at most once per statement.

#include <algorithm>

#include "query/sql/executor/operators.h"
#include "query/sql/executor/row_hash_table.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

constexpr std::string_view kSubqueryOperation = "a subquery";

struct SubqueryState final : OperatorState {
  bool has_run = false;
  RowBuffer rows{kSubqueryOperation};     // The result; for kAny the rows, except those in `keys`.
  RowHashTable keys{kSubqueryOperation};  // For kAny with an equality: the rows without a NULL.
};

// The encoded result of a subquery of any kind but kAny.
Bytes compute_subquery_result(Execution& execution, const SubqueryPlan& plan) {
  const NestedFrame frame(execution);
  const SubqueryKind kind = plan.test.kind;
  Bytes result;
  if (kind == SubqueryKind::kExists) {
    append_row_value(execution,
                     Value::make_boolean(!run_operator(execution, plan.root, [] { return false; })), result);
    return result;
  }
  const Expression& column = plan.test.values[0];
  Bytes elements;
  run_operator(execution, plan.root, [&] {
    const Value value = execution.evaluate_expression(column);
    if (kind == SubqueryKind::kArray) {
      append_encoded_value(get_base_type(column.type.id), value, elements);
      execution.add_cost(value.get_size());
      check_value_size(elements.size());
    } else if (result.empty()) {
      append_row_value(execution, value, result);
    } else {
      throw_error(sqlstate::kCardinalityViolation,
                  "more than one row returned by a subquery used as an expression");
    }
    return true;
  });
  if (result.empty())
    append_row_value(execution, kind == SubqueryKind::kArray ? Value::make_bytes(elements) : Value(), result);
  return result;
}

// Evaluates `left comparison ANY (rows)`.
class QuantifiedComparison {
 public:
  QuantifiedComparison(Execution& execution, const SubqueryPlan& plan, const Expression& expression,
                       const Evaluator& evaluator)
      : execution_(execution), plan_(plan), test_(plan.test), right_(test_.values.size()) {
    for (size_t index = 0; index < right_.size(); ++index)
      left_.push_back(evaluator.evaluate_expression(expression.arguments[index]));
  }

  Value compare_with_new_rows() {
    run_operator(execution_, plan_.root, [this] {
      evaluate_row();
      return compare_row();
    });
    return result_;
  }

  Value compare_with_kept_rows(SubqueryState& state) {
    if (!std::exchange(state.has_run, true)) keep_rows(state);
    const bool has_null = std::ranges::any_of(left_, &Value::is_null);
    if (!has_null && !state.keys.visit_matches(encode_key(left_), [](ByteSpan /*row*/) { return false; }))
      return Value::make_boolean(true);
    // Only a row of several columns can differ from one with a NULL.
    if (has_null && left_.size() == 1 && !state.keys.is_empty()) return {};
    for (ByteSpan row : state.rows.get_rows()) {
      execution_.start_row();
      for (Value& value : right_) value = take_row_value(row, *execution_.row_arena);
      if (!compare_row() || (result_.is_null() && test_.comparison == kEqual)) break;
    }
    if (has_null && result_.is_false() && matches_key_partially(state.keys)) return {};
    return result_;
  }

 private:
  void evaluate_row() {
    for (size_t index = 0; index < right_.size(); ++index)
      right_[index] = execution_.evaluate_expression(test_.values[index]);
  }

  // Each value is a byte string, which is empty for NULL.
  [[nodiscard]] Bytes encode_key(std::span<const Value> values) const {
    Bytes key;
    for (size_t index = 0; index < values.size(); ++index) {
      Bytes field;
      if (!values[index].is_null()) append_key_value(test_.values[index].type.id, values[index], field);
      append_byte_string(field, key);
    }
    return key;
  }

  // Whether a key equals `left_` in all columns in which that is not NULL.
  [[nodiscard]] bool matches_key_partially(const RowHashTable& keys) const {
    const Bytes left_key = encode_key(left_);
    return !keys.visit_all_rows([&](const KeyedRow& row) {
      ByteSpan key = row.key;
      execution_.add_cost(WorkMeter::kOperandCost + key.size());
      for (ByteSpan left_fields = left_key; !key.empty();) {
        const ByteSpan field = take_byte_string(left_fields);
        if (take_byte_string(key) != field && !field.empty()) return true;
      }
      return false;
    });
  }

  void keep_rows(SubqueryState& state) {
    run_operator(execution_, plan_.root, [&] {
      evaluate_row();
      if (test_.comparison == kEqual && std::ranges::none_of(right_, &Value::is_null)) {
        state.keys.add_key(encode_key(right_));
        return true;
      }
      Bytes row;
      for (const Value value : right_) append_row_value(execution_, value, row);
      state.rows.add_row(row);
      return true;
    });
    state.keys.finish_build();
  }

  // Returns false once the result is true.
  bool compare_row() {
    bool has_null = false;
    for (size_t index = 0; index < left_.size(); ++index) {
      if (left_[index].is_null() || right_[index].is_null()) {
        has_null = true;
        continue;
      }
      execution_.add_cost(WorkMeter::kOperandCost +
                          (left_[index].get_size() + right_[index].get_size()) / 16);
      const int order = compare_values(test_.values[index].type.id, left_[index], right_[index]);
      if ((test_.comparison & (order < 0 ? kLess : order == 0 ? kEqual : kGreater)) == 0) return true;
    }
    result_ = has_null ? Value() : Value::make_boolean(true);
    return has_null;
  }

  Execution& execution_;
  const SubqueryPlan& plan_;
  const SubqueryTest& test_;
  std::vector<Value> left_;
  std::vector<Value> right_;
  Value result_ = Value::make_boolean(false);
};

}  // namespace

Value evaluate_subquery(Execution& execution, const Expression& expression, const Evaluator& evaluator) {
  const SubqueryPlan& plan = *execution.body.subqueries[expression.integer];
  SubqueryState* state =
      plan.test.is_correlated
          ? nullptr
          : &execution.query->get_state<SubqueryState>(execution.body.node_count + expression.integer);
  if (plan.test.kind == SubqueryKind::kAny) {
    QuantifiedComparison comparison(execution, plan, expression, evaluator);
    const NestedFrame frame(execution);
    return state == nullptr ? comparison.compare_with_new_rows() : comparison.compare_with_kept_rows(*state);
  }
  if (state == nullptr) return copy_row_value(compute_subquery_result(execution, plan), evaluator.arena);
  if (!std::exchange(state->has_run, true)) state->rows.add_row(compute_subquery_result(execution, plan));
  ByteSpan result = state->rows.get_rows()[0];
  return take_row_value(result, evaluator.arena);
}

}  // namespace redoguard::sql
