#include "query/sql/catalog/table_definition.h"

#include <algorithm>
#include <set>

#include "query/sql/binder/stored_expression.h"
#include "query/sql/catalog/partition_cache.h"
#include "query/sql/functions/operators.h"
#include "query/sql/table/partition_bounds.h"
#include "query/sql/types/column_codec.h"
#include "query/sql/types/computation.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

Expression add_expression(Table& table, const StoredExpression& stored, ExpressionUse use) {
  Expression expression = load_expression(table, stored, use);
  table.memory_size += stored.text.size() + measure_expression(expression);
  return expression;
}

void add_domain(Table& table, size_t column_index, const CatalogObject& domain, bool has_default) {
  const auto definition = decode_record<DomainDefinition>(domain.definition);
  Column& column = table.columns[column_index];
  const Expression value = make_reference(ExpressionKind::kColumn, column.type, column_index);
  const std::string& name = domain.name.name.name;
  if (!has_default && !definition.default_value.text.empty())
    column.default_value =
        add_expression(table, definition.default_value, {ExpressionUse::kDefault, &column});
  if (definition.is_not_null) {
    table.checks.push_back(
        {.condition = make_negation(make_null_test(value)), .not_null_column = column.name, .domain = name});
  }
  for (const CheckDefinition& check : definition.checks) {
    table.checks.push_back(
        {.name = check.name, .condition = load_domain_check(check, value), .domain = name});
    table.memory_size += measure_expression(table.checks.back().condition);
  }
}

Index build_index(Table& table, const IndexDefinition& definition) {
  Index index{definition.name,      definition.tree,          definition.columns,
              definition.is_unique, definition.is_constraint, definition.is_pending};
  index.included_columns = definition.included_columns;
  index.parent_index = definition.parent_index;
  index.is_pending |= definition.is_invalid;
  std::vector<bool> is_used(table.columns.size());
  for (const IndexColumn& column : index.columns) {
    if (column.column_index != IndexColumn::kExpression) is_used[column.column_index] = true;
  }
  for (const StoredExpression& stored : definition.expressions) {
    index.expressions.push_back(
        add_expression(table, stored, {ExpressionUse::kIndexColumn, nullptr, index.name}));
    index.expression_texts.push_back(stored.text);
    mark_used_columns(index.expressions.back(), is_used);
  }
  if (!definition.condition.text.empty()) {
    index.condition =
        add_expression(table, definition.condition, {ExpressionUse::kIndexCondition, nullptr, index.name});
    index.condition_text = definition.condition.text;
    mark_used_columns(*index.condition, is_used);
  }
  for (size_t column_index = 0; column_index < is_used.size(); ++column_index) {
    if (is_used[column_index]) index.used_columns.push_back(column_index);
  }
  table.memory_size += sizeof(Index);
  return index;
}

// A pending NOT NULL is a check, so that every update enforces it and no plan relies on it.
CheckConstraint make_not_null_check(const Table& table, size_t column_index) {
  Expression column = make_reference(ExpressionKind::kColumn, table.columns[column_index].type, column_index);
  return {.condition = make_negation(make_null_test(std::move(column))),
          .is_valid = false,
          .is_pending = true,
          .not_null_column = table.columns[column_index].name};
}

// No plan may use an index or a primary key that some partition lacks.
void add_partition_key(Table& table, const PartitionKey& key) {
  table.partition_key = key;
  for (const size_t index : key.columns) table.partition_index.columns.push_back({index, kPartitionKeyOrder});
  table.partition_cache = std::make_shared<PartitionCache>();
  if (key.is_primary_key_invalid) table.key_columns.clear();
}

Table compute_table(const TableDefinition& definition, const TreeId& tree) {
  Table table = build_columns(definition);
  table.tree = tree;
  table.key_columns = definition.key_columns;
  table.key_name = definition.key_name;
  table.foreign_keys = definition.foreign_keys;
  table.referencing_tables = definition.referencing_tables;
  table.referenced_columns = definition.list_referenced_columns();
  table.partition = definition.partition;
  if (definition.partition_key) add_partition_key(table, *definition.partition_key);
  for (const IndexDefinition& index : definition.indexes) table.indexes.push_back(build_index(table, index));
  for (const size_t index : table.key_columns)
    table.columns[index].is_in_value = !is_determined_by_key(table.columns[index].type);
  for (size_t index = 0; index < table.columns.size(); ++index) {
    Column& column = table.columns[index];
    table.can_have_large_values |= column.is_in_value && can_be_large(column.type.id);
    const ColumnDefinition& stored = definition.columns[index];
    if (!column.default_text.empty())
      column.default_value = add_expression(table, stored.default_value, {ExpressionUse::kDefault, &column});
    if (!stored.generation.text.empty()) {
      column.generation = add_expression(table, stored.generation, {ExpressionUse::kGeneration, &column});
      table.generated_columns.push_back(index);
    }
    if (stored.is_not_null_pending) table.checks.push_back(make_not_null_check(table, index));
    if (stored.user_type && stored.user_type->name.kind == ObjectKind::kDomain)
      add_domain(table, index, *stored.user_type, !column.default_text.empty());
  }
  for (const CheckDefinition& check : definition.checks) {
    table.checks.push_back({check.name, add_expression(table, check.condition, {.object_name = check.name}),
                            check.condition.text, check.is_valid, check.is_pending});
  }
  for (const TriggerDefinition& stored : definition.triggers) {
    Trigger& trigger = table.triggers.emplace_back(Trigger{stored});
    table.memory_size += sizeof(Trigger) + encode_record(stored).size();
    if (!stored.condition.text.empty())
      trigger.bound_condition =
          add_expression(table, stored.condition, {ExpressionUse::kTriggerCondition, nullptr, stored.name});
  }
  table.has_row_expressions = !table.checks.empty() || !table.triggers.empty() ||
                              !table.generated_columns.empty() ||
                              !std::ranges::all_of(table.indexes, &Index::is_plain);
  std::ranges::stable_sort(table.checks, {}, [](const CheckConstraint& check) {
    return std::pair<bool, std::string_view>(check.domain.empty(), check.name);
  });
  return table;
}

}  // namespace

bool TableDefinition::has_pending_parts() const {
  return std::ranges::any_of(columns, &ColumnDefinition::is_not_null_pending) ||
         std::ranges::any_of(checks, &CheckDefinition::is_pending) ||
         std::ranges::any_of(indexes, &IndexDefinition::is_pending) ||
         std::ranges::any_of(foreign_keys, &ForeignKey::is_pending);
}

void TableDefinition::complete_pending_parts() {
  for (ColumnDefinition& column : columns)
    column.is_not_null |= std::exchange(column.is_not_null_pending, false);
  for (CheckDefinition& check : checks) check.is_valid |= std::exchange(check.is_pending, false);
  for (IndexDefinition& index : indexes) index.is_pending = false;
  for (ForeignKey& key : foreign_keys) key.is_valid |= std::exchange(key.is_pending, false);
}

void TableDefinition::reset_row_format() {
  for (ColumnDefinition& column : columns) column.initial_value.clear();
  for (IndexDefinition& index : indexes) {
    index.tree = {};
    index.is_pending = true;
  }
}

std::vector<std::string> TableDefinition::list_index_names() const {
  std::vector<std::string> names;
  if (!key_columns.empty()) names.push_back(QualifiedName{schema, key_name}.get_key());
  for (const IndexDefinition& index : indexes) names.push_back(QualifiedName{schema, index.name}.get_key());
  return names;
}

std::vector<std::string> TableDefinition::list_owned_sequences() const {
  std::vector<std::string> names;
  for (const ColumnDefinition& column : columns)
    names.insert(names.end(), column.owned_sequences.begin(), column.owned_sequences.end());
  return names;
}

std::vector<size_t> TableDefinition::list_referenced_columns() const {
  if (partition) return partition->referenced_columns;
  if (referencing_tables.empty()) return {};
  std::set<size_t> column_indexes(key_columns.begin(), key_columns.end());
  for (const IndexDefinition& index : indexes) {
    if (!index.is_unique || !index.expressions.empty()) continue;
    for (const IndexColumn& column : index.columns) column_indexes.insert(column.column_index);
  }
  return {column_indexes.begin(), column_indexes.end()};
}

void TableDefinition::visit_row_expressions(absl::FunctionRef<void(StoredExpression&)> visit_expression) {
  for (ColumnDefinition& column : columns) {
    if (!column.generation.text.empty()) visit_expression(column.generation);
  }
  for (CheckDefinition& check : checks) visit_expression(check.condition);
  for (IndexDefinition& index : indexes) {
    std::ranges::for_each(index.expressions, visit_expression);
    if (!index.condition.text.empty()) visit_expression(index.condition);
  }
}

void TableDefinition::visit_used_objects(absl::FunctionRef<void(CatalogObject&)> visit_object) {
  const auto visit_expression = [&](StoredExpression& expression) {
    for (UsedObject& used : expression.used_objects) visit_object(used.object);
  };
  for (ColumnDefinition& column : columns) {
    if (column.user_type) visit_object(*column.user_type);
    visit_expression(column.default_value);
  }
  visit_row_expressions(visit_expression);
  for (TriggerDefinition& trigger : triggers) visit_expression(trigger.condition);
}

Table build_columns(const TableDefinition& definition) {
  Table table{.name = definition.name, .schema = definition.schema};
  for (const ColumnDefinition& column : definition.columns) {
    add_current_cost(WorkMeter::kOperandCost + column.default_value.text.size() +
                     column.initial_value.size());
    table.columns.push_back({.name = column.name,
                             .type = column.get_type(),
                             .is_not_null = column.is_not_null,
                             .default_text = column.default_value.text,
                             .initial_value = column.initial_value,
                             .identity = column.identity});
    if (column.user_type && column.user_type->name.kind == ObjectKind::kEnum) {
      table.enum_types.push_back(decode_record<EnumType>(column.user_type->definition));
      table.memory_size += 2 * column.user_type->definition.size();
    }
    if (column.user_type && column.user_type->name.kind == ObjectKind::kDomain)
      table.columns.back().domain = column.user_type->name.name;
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
  const auto measure_stored = [&table](const StoredExpression& stored, ExpressionUse use) {
    if (!stored.text.empty()) add_expression(table, stored, use);
    check_work_memory(table.memory_size, "the definition of a table");
  };
  for (size_t index = 0; index < table.columns.size(); ++index) {
    measure_stored(definition.columns[index].default_value, {ExpressionUse::kDefault, &table.columns[index]});
    measure_stored(definition.columns[index].generation, {ExpressionUse::kGeneration, &table.columns[index]});
  }
  for (const CheckDefinition& check : definition.checks) measure_stored(check.condition, {});
  for (const TriggerDefinition& trigger : definition.triggers)
    measure_stored(trigger.condition, {ExpressionUse::kTriggerCondition});
  for (const IndexDefinition& index : definition.indexes) {
    for (const StoredExpression& stored : index.expressions)
      measure_stored(stored, {ExpressionUse::kIndexColumn});
    measure_stored(index.condition, {ExpressionUse::kIndexCondition});
  }
}

}  // namespace redoguard::sql
