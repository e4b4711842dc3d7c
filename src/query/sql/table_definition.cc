#include "query/sql/table_definition.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "query/sql/array.h"
#include "query/sql/binder.h"
#include "query/sql/column_codec.h"
#include "query/sql/computation.h"
#include "query/sql/expression_text.h"
#include "query/sql/operators.h"

namespace redoguard::sql {
namespace {

void convert_literals(Expression& expression, TimestampReader read_timestamp) {
  for (Expression& argument : expression.arguments) convert_literals(argument, read_timestamp);
  if (!is_literal_conversion(expression)) return;
  Arena arena;
  const ExecutionContext context;
  const Evaluator evaluator{context, arena};
  const auto convert_timestamp = [&](Value text) {
    return Value::make_integer(read_timestamp(text.get_bytes()));
  };
  const auto target = static_cast<TypeId>(expression.integer);
  Value value = evaluator.evaluate_expression(expression.arguments[0]);
  if (target == TypeId::kTimestampTz) {
    value = convert_timestamp(value);
  } else if (target == get_array_type(TypeId::kTimestampTz)) {
    value = parse_text_array(TypeId::kText, value.get_bytes(), {}, arena, nullptr);
    value = convert_elements(TypeId::kText, TypeId::kTimestampTz, value, arena, convert_timestamp);
  } else {
    value = evaluator.evaluate_expression(expression);
  }
  expression = make_constant(expression.type, value);
}

Expression load_expression(Table& table, const StoredExpression& stored, const Column* default_column) {
  absl::flat_hash_map<std::string_view, int64_t> timestamps;
  for (const TimestampLiteral& literal : stored.timestamp_literals) {
    add_current_cost(WorkMeter::kRowCost);
    timestamps.emplace(literal.text, literal.value);
  }
  Expression expression =
      bind_stored_expression(table, stored.text, default_column, [&](std::string_view text) {
        const auto found = timestamps.find(text);
        if (found == timestamps.end())
          throw_error(sqlstate::kDataCorrupted, "the catalog lacks the value of the literal '{}'", text);
        return found->second;
      });
  table.memory_size += stored.text.size() + measure_expression(expression);
  return expression;
}

// A pending NOT NULL is a check, so that every update enforces it and no plan relies on it.
CheckConstraint make_not_null_check(const Table& table, size_t column_index) {
  Expression column = make_reference(ExpressionKind::kColumn, table.columns[column_index].type, column_index);
  return {.condition = make_negation(make_null_test(std::move(column))),
          .is_valid = false,
          .is_pending = true,
          .not_null_column = table.columns[column_index].name};
}

Table compute_table(const TableDefinition& definition, const TreeId& tree) {
  Table table = build_columns(definition);
  table.tree = tree;
  table.key_columns = definition.key_columns;
  table.key_name = definition.key_name;
  table.indexes = definition.indexes;
  table.memory_size += table.indexes.size() * sizeof(Index);
  for (const size_t index : table.key_columns) {
    Column& column = table.columns[index];
    column.is_in_value = column.type.id == TypeId::kNumeric || column.type.id == TypeId::kInterval ||
                         column.type == Type{TypeId::kChar};
  }
  for (size_t index = 0; index < table.columns.size(); ++index) {
    Column& column = table.columns[index];
    table.can_have_large_values |= column.is_in_value && can_be_large(column.type.id);
    if (!column.default_text.empty())
      column.default_value = load_expression(table, definition.columns[index].default_value, &column);
    if (definition.columns[index].is_not_null_pending)
      table.checks.push_back(make_not_null_check(table, index));
  }
  for (const CheckDefinition& check : definition.checks) {
    table.checks.push_back({check.name, load_expression(table, check.condition, nullptr),
                            check.condition.text, check.is_valid, check.is_pending});
  }
  std::ranges::stable_sort(table.checks, {}, &CheckConstraint::name);
  return table;
}

}  // namespace

bool TableDefinition::has_pending_parts() const {
  return std::ranges::any_of(columns, &ColumnDefinition::is_not_null_pending) ||
         std::ranges::any_of(checks, &CheckDefinition::is_pending) ||
         std::ranges::any_of(indexes, &Index::is_pending);
}

void TableDefinition::complete_pending_parts() {
  for (ColumnDefinition& column : columns)
    column.is_not_null |= std::exchange(column.is_not_null_pending, false);
  for (CheckDefinition& check : checks) check.is_valid |= std::exchange(check.is_pending, false);
  for (Index& index : indexes) index.is_pending = false;
}

void TableDefinition::reset_row_format() {
  for (ColumnDefinition& column : columns) column.initial_value.clear();
  for (Index& index : indexes) {
    index.tree = {};
    index.is_pending = true;
  }
}

std::vector<std::string> TableDefinition::list_index_names() const {
  std::vector<std::string> names;
  if (!key_columns.empty()) names.push_back(key_name);
  for (const Index& index : indexes) names.push_back(index.name);
  return names;
}

Table build_columns(const TableDefinition& definition) {
  Table table{.name = definition.name};
  for (const ColumnDefinition& column : definition.columns) {
    add_current_cost(WorkMeter::kOperandCost + column.default_value.text.size() +
                     column.initial_value.size());
    table.columns.push_back({.name = column.name,
                             .type = column.get_type(),
                             .is_not_null = column.is_not_null,
                             .default_text = column.default_value.text,
                             .initial_value = column.initial_value});
    table.added_column_count += column.initial_value.empty() ? 0 : 1;
    table.memory_size += sizeof(Column) + column.initial_value.size();
  }
  return table;
}

Table build_table(const TableDefinition& definition, const TreeId& tree) {
  return run_computation([](const auto&... arguments) { return compute_table(arguments...); }, definition,
                         tree);
}

void check_table_memory(const TableDefinition& definition) {
  Table table = build_columns(definition);
  const auto add_expression = [&table](const StoredExpression& stored, const Column* default_column) {
    if (!stored.text.empty()) load_expression(table, stored, default_column);
    check_work_memory(table.memory_size, "the definition of a table");
  };
  for (size_t index = 0; index < table.columns.size(); ++index)
    add_expression(definition.columns[index].default_value, &table.columns[index]);
  for (const CheckDefinition& check : definition.checks) add_expression(check.condition, nullptr);
}

Expression bind_stored_expression(const Table& table, std::string_view text, const Column* default_column,
                                  TimestampReader read_timestamp) {
  const ParsedExpression parsed(text);
  Binder binder({});
  binder.add_table(table, table.name);
  Expression expression = default_column == nullptr ? binder.bind_condition(parsed.get_root(), "CHECK")
                                                    : binder.bind_expression(parsed.get_root(), "DEFAULT");
  if (default_column != nullptr) {
    if (contains_kind(expression, ExpressionKind::kColumn))
      throw_unsupported("a column reference in DEFAULT");
    expression = binder.coerce_for_assignment(std::move(expression), *default_column);
  }
  if (binder.uses_session_functions()) throw_unsupported("a session function in a table definition");
  if (contains_kind(expression, ExpressionKind::kSlot))
    throw_error(sqlstate::kUndefinedParameter, "a table definition has no parameters");
  convert_literals(expression, read_timestamp);
  return expression;
}

}  // namespace redoguard::sql
