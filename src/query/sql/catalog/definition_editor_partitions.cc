// The part of DefinitionEditor that declares partition keys and bounds, and derives a partition from its
// parent.

#include <algorithm>

#include "query/sql/binder/binder.h"
#include "query/sql/catalog/definition_editor.h"
#include "query/sql/functions/functions.h"
#include "query/sql/functions/implication.h"
#include "query/sql/table/partition_bounds.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

// The sequences and the identity stay with the parent.
ColumnDefinition make_inherited_column(ColumnDefinition column) {
  if (std::exchange(column.identity, Identity::kNone) != Identity::kNone) column.default_value = {};
  column.owned_sequences.clear();
  column.comment.reset();
  return column;
}

bool have_same_column_type(const ColumnDefinition& first, const ColumnDefinition& second) {
  return first.get_type() == second.get_type() &&
         encode_record(first.user_type) == encode_record(second.user_type);
}

bool are_equivalent_definitions(const Table& columns, const StoredExpression& first,
                                const StoredExpression& second) {
  if (first.text.empty() || second.text.empty()) return first.text == second.text;
  return are_equivalent(load_expression(columns, first, {ExpressionUse::kConversion}),
                        load_expression(columns, second, {ExpressionUse::kConversion}));
}

// Also true for equal texts of different releases. That suffices for checks and generated columns, of which
// each partition evaluates its own, but not for indexes, which a plan chooses by those of the parent.
bool are_equivalent_declarations(const Table& columns, const StoredExpression& first,
                                 const StoredExpression& second) {
  if (are_equivalent_definitions(columns, first, second)) return true;
  return are_equivalent_definitions(columns, apply_current_rules(columns, first),
                                    apply_current_rules(columns, second));
}

// Empty for any other expression than a column name.
std::string_view get_bound_keyword(const Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF && node.column_ref->n_fields == 1
             ? get_string(*node.column_ref->fields[0])
             : "";
}

void check_attached_columns(const TableDefinition& table, const Table& columns,
                            const TableDefinition& parent) {
  for (const ColumnDefinition& column : table.columns) {
    if (std::ranges::count(parent.columns, column.name, &ColumnDefinition::name) == 0) {
      throw_error(sqlstate::kDatatypeMismatch, R"(table "{}" contains column "{}" not found in parent "{}")",
                  table.get_local_name(), column.name, parent.get_local_name());
    }
  }
  for (const ColumnDefinition& expected : parent.columns) {
    const std::optional<size_t> index = columns.find_column(expected.name);
    if (!index)
      throw_error(sqlstate::kDatatypeMismatch, R"(child table is missing column "{}")", expected.name);
    const ColumnDefinition& column = table.columns[*index];
    if (!have_same_column_type(column, expected)) {
      throw_error(sqlstate::kDatatypeMismatch, R"(child table "{}" has different type for column "{}")",
                  table.get_local_name(), column.name);
    }
    if (expected.is_not_null && !column.is_not_null)
      throw_error(sqlstate::kDatatypeMismatch, R"(column "{}" in child table must be marked NOT NULL)",
                  column.name);
  }
  if (!std::ranges::equal(table.columns, parent.columns, {}, &ColumnDefinition::name,
                          &ColumnDefinition::name))
    throw_unsupported("a partition whose columns have another order than those of its parent");
  for (size_t index = 0; index < table.columns.size(); ++index) {
    if (!are_equivalent_declarations(columns, table.columns[index].generation,
                                     parent.columns[index].generation)) {
      throw_error(sqlstate::kDatatypeMismatch,
                  R"(column "{}" in child table has a conflicting generation expression)",
                  table.columns[index].name);
    }
  }
}

// Whether `change` gives the rows other values or columns than they store.
bool rewrites_columns(const TableDefinition& old_parent, const TableChange& change) {
  const std::vector<ColumnDefinition>& columns = change.definition.columns;
  return change.needs_rewrite &&
         (!std::ranges::equal(old_parent.columns, columns, have_same_column_type) ||
          std::ranges::any_of(change.sources, [](const TableChange::ColumnSource& source) {
            return source.has_conversion || !source.old_index;
          }));
}

}  // namespace

bool are_equivalent_indexes(const Table& columns, const IndexDefinition& first,
                            const IndexDefinition& second) {
  const auto is_equivalent = [&columns](const StoredExpression& left, const StoredExpression& right) {
    return are_equivalent_definitions(columns, left, right);
  };
  return first.is_unique == second.is_unique &&
         encode_record(first.columns) == encode_record(second.columns) &&
         first.included_columns == second.included_columns &&
         is_equivalent(first.condition, second.condition) &&
         std::ranges::equal(first.expressions, second.expressions, is_equivalent);
}

void DefinitionEditor::set_partition_key(const PgQuery__PartitionSpec& node) {
  const std::string_view strategy = node.strategy;
  if (strategy == "list" || strategy == "hash")
    throw_unsupported(strategy == "list" ? "PARTITION BY LIST" : "PARTITION BY HASH");
  if (strategy != "range")
    throw_error(sqlstate::kInvalidParameterValue, "unrecognized partitioning strategy \"{}\"", strategy);
  if (node.n_part_params > kMaxKeyColumnCount)
    throw_error(sqlstate::kTooManyColumns, "cannot partition using more than {} columns", kMaxKeyColumnCount);
  PartitionKey key;
  for (const Node* parameter : NodeList(node.part_params, node.n_part_params)) {
    const PgQuery__PartitionElem& element = *parameter->partition_elem;
    const std::string_view name = element.expr != nullptr ? get_bound_keyword(*element.expr) : element.name;
    if (name.empty()) throw_unsupported("an expression in a partition key");
    require_only_fields(element.base, {"name", "expr", "collation"});
    if (element.n_collation > 0) check_collation({element.collation, element.n_collation});
    if (is_system_column(name))
      throw_error(sqlstate::kInvalidObjectDefinition, "cannot use system column \"{}\" in partition key",
                  name);
    const ColumnDefinition& column =
        definition_.columns[key.columns.emplace_back(get_columns().get_column_index(name))];
    if (!column.generation.text.empty())
      throw_error(sqlstate::kInvalidObjectDefinition, "cannot use generated column \"{}\" in partition key",
                  name);
    if (get_element_type(column.get_type().id) == TypeId::kJson) {
      throw_error(sqlstate::kUndefinedObject,
                  "data type json has no default operator class for access method \"btree\"");
    }
  }
  definition_.partition_key = std::move(key);
}

// Each partition enforces a unique key by itself, so equal keys must belong to one partition.
void DefinitionEditor::check_partitioned_table() const {
  const auto check_unique_key = [this](const std::vector<IndexColumn>& columns, std::string_view kind) {
    for (const size_t index : definition_.partition_key->columns) {
      if (std::ranges::count(columns, index, &IndexColumn::column_index) > 0) continue;
      throw SqlError(
          sqlstate::kFeatureNotSupported,
          "unique constraint on partitioned table must include all partitioning columns",
          fmt::format(R"({} constraint on table "{}" lacks column "{}" which is part of the partition key.)",
                      kind, definition_.get_local_name(), definition_.columns[index].name));
    }
  };
  if (!definition_.key_columns.empty())
    check_unique_key(make_index_columns(definition_.key_columns), "PRIMARY KEY");
  for (const IndexDefinition& index : definition_.indexes) {
    if (index.is_unique) check_unique_key(index.columns, "UNIQUE");
  }
  for (const ForeignKey& key : definition_.foreign_keys) {
    if (key.is_valid || key.is_pending) continue;
    throw_error(sqlstate::kWrongObjectType, "cannot add NOT VALID foreign key on partitioned table \"{}\"",
                definition_.get_local_name());
  }
}

void DefinitionEditor::check_not_partition_column(size_t column_index, std::string_view verb) const {
  const bool is_used =
      (definition_.partition_key &&
       std::ranges::count(definition_.partition_key->columns, column_index) > 0) ||
      (definition_.partition && std::ranges::count(definition_.partition->columns, column_index) > 0);
  if (!is_used) return;
  throw_error(sqlstate::kInvalidTableDefinition,
              R"(cannot {} column "{}" because it is part of the partition key of relation "{}")", verb,
              definition_.columns[column_index].name, definition_.get_local_name());
}

void DefinitionEditor::create_partition(const PgQuery__CreateStmt& node) {
  if (node.partspec != nullptr) throw_unsupported("a partitioned table as a partition");
  require_only_fields(node.base,
                      {"relation", "table_elts", "options", "if_not_exists", "inh_relations", "partbound"});
  const TableDefinition parent =
      environment_.catalog->get_table(get_relation_name(*node.inh_relations[0]->range_var)).definition;
  if (!parent.partition_key)
    throw_error(sqlstate::kInvalidObjectDefinition, "\"{}\" is not partitioned", parent.get_local_name());
  std::ranges::transform(parent.columns, std::back_inserter(definition_.columns), make_inherited_column);
  columns_.reset();
  for (const CheckDefinition& check : parent.checks) inherit_check(check, true);
  attach_to_parent(parent, *node.partbound);
}

void DefinitionEditor::add_column_options(const PgQuery__ColumnDef& node,
                                          std::vector<DeclaredConstraint>& constraints) {
  require_only_fields(node.base, {"colname", "is_local", "constraints"});
  const size_t column_index = get_columns().get_column_index(node.colname);
  for (size_t index = 0; index < node.n_constraints; ++index) {
    const PgQuery__Constraint* constraint = node.constraints[index]->constraint;
    const PgQuery__ConstrType type = constraint->contype;
    if (type == PG_QUERY__CONSTR_TYPE__CONSTR_IDENTITY || type == PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED ||
        type >= PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE)
      throw_unsupported("GENERATED or DEFERRABLE in the column options of a partition");
    definition_.columns[column_index].is_not_null |= type == PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL;
    if (type < PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT) continue;
    constraints.push_back({constraint, column_index});
    if (index + 1 < node.n_constraints)
      constraints.back().end_offset = node.constraints[index + 1]->constraint->location;
  }
}

PartitionBound DefinitionEditor::evaluate_bound(NodeList nodes, std::string_view clause) {
  const std::vector<size_t>& column_indexes = definition_.partition->columns;
  if (nodes.size() != column_indexes.size())
    throw_error(sqlstate::kInvalidTableDefinition,
                "{} must specify exactly one value per partitioning column", clause);
  PartitionBound bound;
  std::string_view first_keyword;
  for (size_t position = 0; position < nodes.size(); ++position) {
    const std::string_view keyword = get_bound_keyword(*nodes[position]);
    if (!keyword.empty() && keyword != "minvalue" && keyword != "maxvalue")
      throw_unsupported("a column reference in a partition bound");
    if (first_keyword.empty()) first_keyword = keyword;
    if (keyword != first_keyword) {
      throw_error(sqlstate::kDatatypeMismatch, "every bound following {0} must also be {0}",
                  first_keyword == "minvalue" ? "MINVALUE" : "MAXVALUE");
    }
    if (!keyword.empty()) continue;
    const Column& column = get_columns().columns[column_indexes[position]];
    Binder binder({});
    binder.set_object_resolver(environment_.catalog);
    binder.add_table(get_columns(), definition_.get_local_name());
    const Expression expression =
        binder.coerce_for_assignment(binder.bind_expression(*nodes[position], "partition bound"), column);
    if (contains_kind(expression, ExpressionKind::kSlot))
      throw_error(sqlstate::kUndefinedParameter, "a partition bound has no parameters");
    if (!expression.is_invariant || binder.uses_session_functions())
      throw_unsupported("a column, a volatile function or a session function in a partition bound");
    Arena arena;
    const Value value = Evaluator{environment_.context, arena}.evaluate_expression(expression);
    if (value.is_null())
      throw_error(sqlstate::kInvalidObjectDefinition, "cannot specify NULL in range bound");
    append_encoded_value(column.type.id, value, bound.values);
    append_sort_key(column.type.id, value, kPartitionKeyOrder, bound.key);
  }
  bound.ends_with_maximum = first_keyword == "maxvalue";
  if (bound.ends_with_maximum) bound.key += kMaximumBoundMarker;
  return bound;
}

void DefinitionEditor::attach_to_parent(const TableDefinition& parent,
                                        const PgQuery__PartitionBoundSpec& bounds) {
  check_attached_columns(definition_, get_columns(), parent);
  definition_.partition = {.parent_table = parent.name,
                           .parent_id = parent.partition_key->id,
                           .columns = parent.partition_key->columns,
                           .is_default = bounds.is_default != 0,
                           .referenced_columns = parent.list_referenced_columns()};
  if (PartitionLink& link = *definition_.partition; !link.is_default) {
    if (std::string_view(bounds.strategy) != "r")
      throw_error(sqlstate::kInvalidTableDefinition, "invalid bound specification for a range partition");
    link.lower = evaluate_bound({bounds.lowerdatums, bounds.n_lowerdatums}, "FROM");
    link.upper = evaluate_bound({bounds.upperdatums, bounds.n_upperdatums}, "TO");
    if (link.lower.key >= link.upper.key) {
      throw_error(sqlstate::kInvalidObjectDefinition, "empty range bound specified for partition \"{}\"",
                  definition_.get_local_name());
    }
  }
  for (const CheckDefinition& expected : parent.checks) {
    const auto check = std::ranges::find(definition_.checks, expected.name, &CheckDefinition::name);
    if (check == definition_.checks.end())
      throw_error(sqlstate::kDatatypeMismatch, "child table is missing constraint \"{}\"", expected.name);
    if (!are_equivalent_declarations(get_columns(), check->condition, expected.condition)) {
      throw_error(sqlstate::kDatatypeMismatch,
                  R"(child table "{}" has different definition for check constraint "{}")",
                  definition_.get_local_name(), expected.name);
    }
    check->is_pending = expected.is_valid && !check->is_valid;
  }
  if (!parent.key_columns.empty()) inherit_primary_key(parent);
  for (const IndexDefinition& index : parent.indexes) inherit_index(index);
  for (const ForeignKey& key : parent.foreign_keys) inherit_foreign_key(key, false);
}

void DefinitionEditor::inherit_primary_key(const TableDefinition& parent) {
  if (definition_.key_columns.empty()) add_key({.columns = parent.key_columns, .is_primary = true});
  if (definition_.key_columns != parent.key_columns) {
    throw_error(sqlstate::kInvalidTableDefinition, "multiple primary keys for table \"{}\" are not allowed",
                definition_.get_local_name());
  }
  definition_.partition->has_inherited_primary_key = true;
}

void DefinitionEditor::inherit_index(const IndexDefinition& parent_index) {
  for (IndexDefinition& index : definition_.indexes) {
    if (!index.parent_index.empty() || (parent_index.is_constraint && !index.is_constraint) ||
        !are_equivalent_indexes(get_columns(), index, parent_index))
      continue;
    index.parent_index = parent_index.name;
    return;
  }
  IndexDefinition index{.columns = parent_index.columns,
                        .is_unique = parent_index.is_unique,
                        .is_constraint = parent_index.is_constraint,
                        .expressions = parent_index.expressions,
                        .condition = parent_index.condition,
                        .included_columns = parent_index.included_columns,
                        .parent_index = parent_index.name};
  std::vector<std::string> column_names;
  auto expression = index.expressions.begin();
  for (const IndexColumn& column : index.columns) {
    const std::string name = column.column_index == IndexColumn::kExpression
                                 ? derive_column_name(ParsedExpression(expression++->text).get_root())
                                 : definition_.columns[column.column_index].name;
    column_names.push_back(name == "?column?" ? "expr" : name);
  }
  add_index(std::move(index), std::move(column_names));
}

void DefinitionEditor::inherit_check(const CheckDefinition& parent_check, bool is_verified) {
  const bool must_be_valid = parent_check.is_valid || parent_check.is_pending;
  const auto check = std::ranges::find(definition_.checks, parent_check.name, &CheckDefinition::name);
  StoredExpression condition = parent_check.condition;
  if (check != definition_.checks.end() &&
      are_equivalent_declarations(get_columns(), check->condition, condition)) {
    check->is_pending |= must_be_valid && !check->is_valid;
    return;
  }
  check_new_constraint_name(parent_check.name);
  definition_.checks.push_back(
      {parent_check.name, std::move(condition), must_be_valid && is_verified, must_be_valid && !is_verified});
}

void DefinitionEditor::inherit_foreign_key(const ForeignKey& parent_key, bool is_verified) {
  ForeignKey key = parent_key;
  key.parent_constraint = parent_key.name;
  key.is_valid = is_verified;
  key.is_pending = !is_verified;
  const auto get_meaning = [](const ForeignKey& described) {
    return std::tie(described.columns, described.parent_table, described.parent_columns,
                    described.update_action, described.delete_action, described.is_match_full,
                    described.is_deferrable, described.is_initially_deferred);
  };
  for (ForeignKey& existing : definition_.foreign_keys) {
    if (existing.parent_constraint == parent_key.name) {
      key.name = existing.name;
      existing = std::move(key);
      return;
    }
  }
  for (ForeignKey& existing : definition_.foreign_keys) {
    if (existing.parent_constraint.empty() && existing.is_valid &&
        get_meaning(existing) == get_meaning(key)) {
      existing.parent_constraint = parent_key.name;
      return;
    }
  }
  if (size_t number = 0; has_constraint(key.name)) {
    key.name = choose_default_name(definition_.get_local_name(), "", "fkey", number,
                                   [this](std::string_view name) { return has_constraint(name); });
  }
  definition_.foreign_keys.push_back(std::move(key));
}

void DefinitionEditor::follow_parent_change(const TableDefinition& old_parent, const TableChange& change) {
  const TableDefinition& parent = change.definition;
  std::erase_if(definition_.checks, [&](const CheckDefinition& check) {
    const auto old_check = std::ranges::find(old_parent.checks, check.name, &CheckDefinition::name);
    if (old_check == old_parent.checks.end()) return false;
    const auto new_check = std::ranges::find(parent.checks, check.name, &CheckDefinition::name);
    return new_check == parent.checks.end() || encode_record(*new_check) != encode_record(*old_check);
  });
  follow_column_changes(old_parent, change);
  follow_index_changes(old_parent, change);
  for (const CheckDefinition& check : parent.checks) inherit_check(check, !check.is_pending);
  for (const ForeignKey& key : parent.foreign_keys) inherit_foreign_key(key, !key.is_pending);
}

void DefinitionEditor::follow_column_changes(const TableDefinition& old_parent, const TableChange& change) {
  const bool needs_rewrite = rewrites_columns(old_parent, change);
  for (size_t old_index = old_parent.columns.size(); old_index-- > 0;) {
    if (change.find_new_index(old_index)) continue;
    if (const std::optional<size_t> index = get_columns().find_column(old_parent.columns[old_index].name))
      drop_column(*index);
  }
  for (size_t index = 0; index < change.sources.size(); ++index) {
    const TableChange::ColumnSource& source = change.sources[index];
    ColumnDefinition expected = make_inherited_column(change.definition.columns[index]);
    if (!source.old_index) {
      definition_.columns.push_back(std::move(expected));
      columns_.reset();
      continue;
    }
    const ColumnDefinition previous = make_inherited_column(old_parent.columns[*source.old_index]);
    ColumnDefinition& column = definition_.columns[index];
    if (expected.name != previous.name) rename_column(previous.name, expected.name);
    const bool changes_type = source.has_conversion || !have_same_column_type(expected, previous);
    if ((change.is_recursive &&
         encode_record(expected.default_value) != encode_record(previous.default_value)) ||
        (changes_type && column.default_value.text == previous.default_value.text))
      column.default_value = expected.default_value;
    if (changes_type) follow_type_change(index, expected, needs_rewrite);
    if (expected.is_not_null || expected.is_not_null_pending) {
      column.is_not_null_pending = !column.is_not_null;
    } else if (previous.is_not_null && column.identity == Identity::kNone &&
               (definition_.partition->has_inherited_primary_key ||
                std::ranges::count(definition_.key_columns, index) == 0)) {
      column.is_not_null = false;
    }
  }
  change_.sources = change.sources;
  change_.needs_rewrite |= needs_rewrite;
}

void DefinitionEditor::follow_type_change(size_t column_index, const ColumnDefinition& parent_column,
                                          bool converts_values) {
  ColumnDefinition& column = definition_.columns[column_index];
  const ColumnDefinition old_column = column;
  column.type_oid = parent_column.type_oid;
  column.type_modifier = parent_column.type_modifier;
  column.user_type = parent_column.user_type;
  columns_.reset();
  rebind_expressions(column_index, old_column);
  if (converts_values) revalidate_constraints(column_index);
}

// An index keeps its tree when it is renamed, and a new one has none.
void DefinitionEditor::follow_index_changes(const TableDefinition& old_parent, const TableChange& change) {
  const TableDefinition& parent = change.definition;
  if (definition_.partition->has_inherited_primary_key && definition_.key_columns != parent.key_columns) {
    drop_primary_key();
    definition_.partition->has_inherited_primary_key = false;
  }
  if (!parent.key_columns.empty() && !parent.partition_key->is_primary_key_invalid)
    inherit_primary_key(parent);
  if (definition_.key_columns.empty()) definition_.partition->has_inherited_primary_key = false;
  std::vector<IndexDefinition> indexes;
  for (IndexDefinition& index : definition_.indexes) {
    const auto old_index = std::ranges::find(old_parent.indexes, index.parent_index, &IndexDefinition::name);
    if (old_index != old_parent.indexes.end()) {
      const auto new_index = std::ranges::find(parent.indexes, old_index->tree, &IndexDefinition::tree);
      if (new_index == parent.indexes.end()) continue;
      index.parent_index = new_index->name;
    }
    indexes.push_back(std::move(index));
  }
  definition_.indexes = std::move(indexes);
  for (const IndexDefinition& index : parent.indexes) {
    if (index.tree == TreeId{} && !index.is_invalid) inherit_index(index);
  }
}

}  // namespace redoguard::sql
