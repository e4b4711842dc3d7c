#include "query/sql/catalog/partition_statements.h"

#include <algorithm>
#include <set>

#include "query/sql/catalog/definition_change.h"
#include "query/sql/catalog/partition_store.h"
#include "query/sql/table/large_value_store.h"
#include "query/sql/table/partition_bounds.h"
#include "query/sql/table/row_codec.h"
#include "query/sql/types/computation.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

// A set of partition keys.
struct PartitionKeySet {
  [[nodiscard]] bool contains_key(ByteSpan key) const {
    const auto next = std::ranges::upper_bound(ranges, key, std::less<>(), &KeyRange::lower);
    return next != ranges.begin() && (!next[-1].upper || key < *next[-1].upper);
  }

  std::vector<KeyRange> ranges;  // Ascending and disjoint.
  bool contains_null = false;
};

PartitionKeySet get_complement(const PartitionKeySet& keys) {
  PartitionKeySet complement{{KeyRange()}, !keys.contains_null};
  for (const KeyRange& range : keys.ranges) {
    complement.ranges.back().upper = range.lower;
    if (complement.ranges.back().lower == range.lower) complement.ranges.pop_back();
    if (range.upper) complement.ranges.push_back({*range.upper});
  }
  return complement;
}

// The keys that the partition with `link` takes.
PartitionKeySet get_partition_keys(TreeStore& store, const PartitionLink& link) {
  if (!link.is_default) return {{{link.lower.key, link.upper.key}}};
  PartitionKeySet other_keys;
  visit_partition_ranges(store, link.parent_id, {}, ScanDirection::kForward,
                         [&](const PartitionRange& range) {
                           other_keys.ranges.push_back({range.lower, range.upper});
                           return true;
                         });
  return get_complement(other_keys);
}

// For one column that leads the primary key, a bound is that key after its first byte.
bool has_primary_key_in_range(TreeStore& store, const TreeId& tree, const KeyRange& range) {
  const auto is_maximum = [](const Bytes& bound) { return bound.starts_with(kMaximumBoundMarker); };
  if (is_maximum(range.lower)) return false;
  KeyRange keys{range.lower.empty() ? Bytes() : range.lower.substr(1)};
  if (range.upper && !is_maximum(*range.upper)) keys.upper = range.upper->substr(1);
  return TreeCursor(store, tree, std::move(keys)).advance_row();
}

// Whether `keys` contains the partition key that the `column_indexes` of some row of `record` form. A row
// with a NULL in `required_columns` is ignored.
bool has_row_with_key(SchemaStatement& statement, const TableRecord& record,
                      std::span<const size_t> column_indexes, const PartitionKeySet& keys,
                      std::span<const size_t> required_columns = {}) {
  TreeStore& store = statement.store;
  const Table table = build_table(record.definition, record.tree);
  if (column_indexes.size() == 1 && !table.key_columns.empty() && table.key_columns[0] == column_indexes[0] &&
      std::ranges::all_of(required_columns, [&](size_t index) { return table.columns[index].is_not_null; })) {
    return std::ranges::any_of(keys.ranges, [&](const KeyRange& range) {
      return has_primary_key_in_range(store, table.tree, range);
    });
  }
  LargeValueStore large_values;
  large_values.attach_run(&store.get_run(), table.tree, statement.context.work_meter);
  Arena arena;
  std::vector<Value> row(table.columns.size());
  Bytes key;
  for (TreeCursor cursor(store, table.tree); cursor.advance_row();) {
    arena.release_memory();
    statement.context.add_cost(WorkMeter::kRowCost);
    const std::optional<ByteSpan> value = cursor.read_value();
    // An incomplete run only finds the missing pages.
    if (!value || store.get_run().control.is_incomplete()) continue;
    decode_row_key(table, cursor.get_key(), arena, row.data());
    decode_row_value(table, *value, arena, large_values, row.data());
    if (std::ranges::any_of(required_columns, [&row](size_t index) { return row[index].is_null(); }))
      continue;
    if (encode_partition_key(table, column_indexes, row.data(), key) ? keys.contains_key(key)
                                                                     : keys.contains_null)
      return true;
  }
  return false;
}

// Whether a row of `child` refers through `key` to a row of the partition with `link`.
bool has_referencing_row(SchemaStatement& statement, const TableRecord& child, const ForeignKey& key,
                         const PartitionLink& link) {
  TreeStore& store = statement.store;
  std::vector<size_t> column_indexes;
  column_indexes.reserve(link.columns.size());
  for (const size_t index : link.columns)
    column_indexes.push_back(
        key.columns[std::ranges::find(key.parent_columns, index) - key.parent_columns.begin()]);
  const PartitionKeySet keys = get_partition_keys(store, link);
  if (!child.definition.partition_key)
    return has_row_with_key(statement, child, column_indexes, keys, key.columns);
  const bool has_same_key = child.definition.partition_key->columns == column_indexes && !link.is_default;
  return std::ranges::any_of(list_partition_names(store, child.definition), [&](const std::string& name) {
    const std::optional<TableRecord> record = find_table_record(store, name);
    if (!record || !record->definition.partition) return false;
    const PartitionLink& other = *record->definition.partition;
    const bool is_disjoint = has_same_key && !other.is_default &&
                             (other.upper.key <= link.lower.key || link.upper.key <= other.lower.key);
    return !is_disjoint && has_row_with_key(statement, *record, column_indexes, keys, key.columns);
  });
}

void check_no_referencing_row(SchemaStatement& statement, const TableDefinition& partition) {
  const PartitionLink& link = *partition.partition;
  for (const std::string& name : list_referencing_tables(statement.store, partition)) {
    const std::optional<TableRecord> child = find_table_record(statement.store, name);
    if (!child) continue;
    check_no_pending_change(*child);
    const TableDefinition& definition = child->definition;
    for (const ForeignKey& key : definition.foreign_keys) {
      if (key.parent_table != link.parent_table) continue;
      if (!has_referencing_row(statement, *child, key, link)) continue;
      throw SqlError(
          sqlstate::kForeignKeyViolation,
          fmt::format(R"(removing partition "{}" violates foreign key constraint "{}")",
                      partition.get_local_name(), key.name),
          {}, {.schema = definition.schema, .table = definition.get_local_name(), .constraint = key.name});
    }
  }
}

void attach_table(SchemaStatement& statement, const TableDefinition& parent, const TableRecord& record) {
  const TableDefinition& table = record.definition;
  if (table.partition)
    throw_error(sqlstate::kWrongObjectType, "\"{}\" is already a partition", table.get_local_name());
  if (table.name == parent.name) throw_error(sqlstate::kDuplicateTable, "circular inheritance not allowed");
  if (table.partition_key) throw_unsupported("a partitioned table as a partition");
  for (const std::string& name : table.referencing_tables) {
    if (const auto child = find_table_record(statement.store, name)) check_no_pending_change(*child);
  }
  if (!table.referencing_tables.empty())
    throw_unsupported("ATTACH PARTITION of a table that a foreign key references");
  if (!table.triggers.empty()) throw_unsupported("ATTACH PARTITION of a table with a trigger");
  TableChange change = attach_definition(table, parent, statement);
  check_new_partition_bounds(statement, change.definition);
  const PartitionLink& link = *change.definition.partition;
  if (has_row_with_key(statement, record, link.columns,
                       get_complement(get_partition_keys(statement.store, link)))) {
    throw SqlError(sqlstate::kCheckViolation,
                   fmt::format("partition constraint of relation \"{}\" is violated by some row",
                               table.get_local_name()),
                   {}, {.schema = table.schema, .table = table.get_local_name()});
  }
  // Its rows may refer to each other through the parent, so it must be a partition before they are verified.
  const bool refers_to_parent =
      std::ranges::count(parent.foreign_keys, parent.name, &ForeignKey::parent_table) > 0;
  if (refers_to_parent && TreeCursor(statement.store, record.tree).advance_row())
    throw_unsupported("ATTACH PARTITION of a table with rows to a table that references itself");
  apply_table_change(statement, record, std::move(change));
}

void detach_table(SchemaStatement& statement, const TableDefinition& parent, const TableRecord& record,
                  bool is_concurrent) {
  const TableDefinition& table = record.definition;
  if (!table.partition || table.partition->parent_table != parent.name) {
    throw_error(sqlstate::kUndefinedTable, R"(relation "{}" is not a partition of relation "{}")",
                table.get_local_name(), parent.get_local_name());
  }
  if (is_concurrent && parent.partition_key->has_default_partition) {
    throw_error(sqlstate::kObjectNotInPrerequisiteState,
                "cannot detach partitions concurrently when a default partition exists");
  }
  check_no_referencing_row(statement, table);
  edit_table(statement.store, record, [](TableDefinition& definition) {
    definition.partition.reset();
    for (IndexDefinition& index : definition.indexes) index.parent_index.clear();
    for (ForeignKey& key : definition.foreign_keys) key.parent_constraint.clear();
  });
}

// `index_name` is that of the parent's index or primary key.
bool implements_index(const TableDefinition& partition, const TableDefinition& parent,
                      const std::string& index_name) {
  if (index_name == parent.key_name)
    return partition.partition && partition.partition->has_inherited_primary_key;
  return std::ranges::count(partition.indexes, index_name, &IndexDefinition::parent_index) > 0;
}

// Returns false if the definitions of the two indexes differ.
bool link_index(const TableDefinition& parent, const std::string& parent_name, TableDefinition& partition,
                const std::string& name) {
  if (parent_name == parent.key_name || name == partition.key_name) {
    partition.partition->has_inherited_primary_key = true;
    return parent_name == parent.key_name && name == partition.key_name &&
           parent.key_columns == partition.key_columns;
  }
  const auto parent_index = std::ranges::find(parent.indexes, parent_name, &IndexDefinition::name);
  const auto index = std::ranges::find(partition.indexes, name, &IndexDefinition::name);
  if (parent_index == parent.indexes.end() || index == partition.indexes.end()) return false;
  const auto compare_indexes = [](const TableDefinition& table, const IndexDefinition& first,
                                  const IndexDefinition& second) {
    return are_equivalent_indexes(build_columns(table), first, second);
  };
  return std::exchange(index->parent_index, parent_name).empty() &&
         (index->is_constraint || !parent_index->is_constraint) &&
         run_computation(compare_indexes, partition, *index, *parent_index);
}

void attach_index(SchemaStatement& statement, const ObjectName& parent_index, const ObjectName& index) {
  TreeStore& store = statement.store;
  const std::string& parent_name = parent_index.name.name;
  const std::string& name = index.name.name;
  const TableRecord parent = statement.catalog.get_table(parent_index);
  const TableRecord record = statement.catalog.get_table(index);
  const TableDefinition& table = record.definition;
  if (!parent.definition.partition_key)
    throw_error(sqlstate::kWrongObjectType, "\"{}\" is not a partitioned index", parent_name);
  const std::string message =
      fmt::format(R"(cannot attach index "{}" as a partition of index "{}")", name, parent_name);
  if (!table.partition || table.partition->parent_table != parent.definition.name)
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, message,
                   "It is not an index of a partition of that table.");
  if (implements_index(table, parent.definition, parent_name)) {
    const auto attached = std::ranges::find(table.indexes, parent_name, &IndexDefinition::parent_index);
    if (name == (attached == table.indexes.end() ? table.key_name : attached->name)) return;
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, message, "Another index is already attached.");
  }
  edit_table(store, record, [&](TableDefinition& definition) {
    if (!link_index(parent.definition, parent_name, definition, name))
      throw SqlError(sqlstate::kInvalidObjectDefinition, message, "The index definitions do not match.");
  });
  // Indexes are usually attached in the order of the partitions, so the last ones are tested first.
  const std::vector<std::string> names = list_partition_names(store, parent.definition);
  const bool is_complete = std::all_of(names.rbegin(), names.rend(), [&](const std::string& partition_name) {
    const std::optional<TableRecord> partition = find_table_record(store, partition_name);
    statement.context.add_cost(WorkMeter::kUnitCost);
    return partition && implements_index(partition->definition, parent.definition, parent_name);
  });
  if (!is_complete) return;
  edit_table(store, parent, [&](TableDefinition& definition) {
    if (parent_name == definition.key_name) definition.partition_key->is_primary_key_invalid = false;
    for (IndexDefinition& edited : definition.indexes) edited.is_invalid &= edited.name != parent_name;
  });
}

[[noreturn]] void throw_inherited_change(std::string_view part, const std::string& name,
                                         const TableDefinition& table) {
  throw_error(sqlstate::kInvalidTableDefinition,
              R"(cannot change or drop inherited {} "{}" of relation "{}")", part, name,
              table.get_local_name());
}

void check_inherited_columns(const TableDefinition& parent, const TableChange& change) {
  const TableDefinition& table = change.definition;
  if (!change.sources.back().old_index)
    throw_error(sqlstate::kWrongObjectType, "cannot add column to a partition");
  for (size_t index = 0; index < parent.columns.size(); ++index) {
    const ColumnDefinition& expected = parent.columns[index];
    const ColumnDefinition* column = index < table.columns.size() ? &table.columns[index] : nullptr;
    if (column == nullptr || column->name != expected.name || column->get_type() != expected.get_type() ||
        encode_record(column->user_type) != encode_record(expected.user_type) ||
        change.sources[index].has_conversion || (expected.is_not_null && !column->is_not_null))
      throw_inherited_change("column", expected.name, table);
  }
}

// With ONLY, a new index or primary key is invalid until each partition has attached its own.
void restrict_change_to_parent(const TableDefinition& current, TableChange& change) {
  TableDefinition& definition = change.definition;
  if (definition.foreign_keys.size() > current.foreign_keys.size()) {
    throw_error(sqlstate::kWrongObjectType, "cannot use ONLY for foreign key on partitioned table \"{}\"",
                current.get_local_name());
  }
  if (!change.keeps_columns(current) || definition.columns.size() != current.columns.size() ||
      !std::ranges::equal(current.checks, definition.checks, {}, &CheckDefinition::name,
                          &CheckDefinition::name)) {
    throw_error(sqlstate::kInvalidTableDefinition,
                "the change of table \"{}\" must apply to its partitions too", current.get_local_name());
  }
  if (!definition.key_columns.empty() && definition.key_columns != current.key_columns)
    definition.partition_key->is_primary_key_invalid = true;
  for (IndexDefinition& index : definition.indexes) index.is_invalid |= index.tree == TreeId{};
}

void verify_partition_keys(SchemaStatement& statement, const std::string& partition,
                           const std::set<std::string>& key_names) {
  const std::optional<TableRecord> record = find_table_record(statement.store, partition);
  if (!record) return;  // A page is missing.
  TableChange change = drop_columns(record->definition, {});
  change.follows_parent = true;
  for (ForeignKey& key : change.definition.foreign_keys) key.is_pending = key_names.contains(key.name);
  apply_table_change(statement, *record, std::move(change));
}

}  // namespace

bool is_partition_command(const PgQuery__AlterTableStmt& node) {
  const PgQuery__AlterTableType type = node.cmds[0]->alter_table_cmd->subtype;
  return type >= PG_QUERY__ALTER_TABLE_TYPE__AT_AttachPartition &&
         type <= PG_QUERY__ALTER_TABLE_TYPE__AT_DetachPartitionFinalize;
}

uint64_t run_partition_command(SchemaStatement& statement, const PgQuery__AlterTableStmt& node) {
  const PgQuery__AlterTableCmd& command = *node.cmds[0]->alter_table_cmd;
  const std::optional<ObjectName> parent_name = statement.find_relation(*node.relation, node.missing_ok != 0);
  if (!parent_name) return 0;
  const ObjectName name = *statement.find_relation(*command.def->partition_cmd->name, false);
  if (node.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX) {
    for (const ObjectName* index : {&*parent_name, &name}) {
      if (index->kind != ObjectKind::kIndex)
        throw_error(sqlstate::kWrongObjectType, "\"{}\" is not an index", index->name.name);
    }
    attach_index(statement, *parent_name, name);
    return 0;
  }
  for (const ObjectName* table : {&*parent_name, &name}) {
    if (table->kind != ObjectKind::kTable) throw_missing_table(table->name, *table);
  }
  const TableDefinition parent = statement.catalog.get_table(*parent_name).definition;
  if (!parent.partition_key)
    throw_error(sqlstate::kInvalidObjectDefinition, "table \"{}\" is not partitioned",
                parent.get_local_name());
  const TableRecord record = statement.catalog.get_table(name);
  if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AttachPartition) {
    attach_table(statement, parent, record);
  } else if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DetachPartition) {
    detach_table(statement, parent, record, command.def->partition_cmd->concurrent != 0);
  } else {
    throw_error(sqlstate::kObjectNotInPrerequisiteState, "there is no pending detach of partition \"{}\"",
                name.name.name);
  }
  return 0;
}

void check_new_partition_bounds(SchemaStatement& statement, const TableDefinition& partition) {
  TreeStore& store = statement.store;
  const PartitionLink& link = *partition.partition;
  const auto get_local_name = [&store](const std::string& name) {
    const std::optional<TableRecord> record = find_table_record(store, name);
    return record ? record->definition.get_local_name() : name;
  };
  const std::optional<std::string> default_name = find_default_partition_name(store, link.parent_id);
  if (link.is_default) {
    if (!default_name) return;
    throw_error(sqlstate::kInvalidObjectDefinition,
                R"(partition "{}" conflicts with existing default partition "{}")",
                partition.get_local_name(), get_local_name(*default_name));
  }
  const PartitionKeySet keys = get_partition_keys(store, link);
  if (const std::optional<PartitionRange> other =
          find_partition_range(store, link.parent_id, keys.ranges[0])) {
    throw_error(sqlstate::kInvalidObjectDefinition, R"(partition "{}" would overlap partition "{}")",
                partition.get_local_name(), get_local_name(other->table_name));
  }
  const std::optional<TableRecord> record =
      default_name ? find_table_record(store, *default_name) : std::nullopt;
  if (!record || !has_row_with_key(statement, *record, link.columns, keys)) return;
  const std::string name = record->definition.get_local_name();
  throw SqlError(
      sqlstate::kCheckViolation,
      fmt::format("updated partition constraint for default partition \"{}\" would be violated by some row",
                  name),
      {}, {.schema = record->definition.schema, .table = name});
}

void check_inherited_parts(TreeStore& store, const TableDefinition& current, const TableChange& change) {
  const std::optional<TableRecord> parent = find_table_record(store, current.partition->parent_table);
  if (!parent) return;  // A page is missing.
  const TableDefinition& table = change.definition;
  check_inherited_columns(parent->definition, change);
  if (current.partition->has_inherited_primary_key && table.key_columns != current.key_columns)
    throw_inherited_change("constraint", current.key_name, table);
  for (const CheckDefinition& inherited : parent->definition.checks) {
    const auto old_check = std::ranges::find(current.checks, inherited.name, &CheckDefinition::name);
    const auto check = std::ranges::find(table.checks, inherited.name, &CheckDefinition::name);
    if (check == table.checks.end() || old_check == current.checks.end() ||
        check->condition.text != old_check->condition.text || (old_check->is_valid && !check->is_valid))
      throw_inherited_change("constraint", inherited.name, table);
  }
  for (const IndexDefinition& index : current.indexes) {
    if (!index.parent_index.empty() && !implements_index(table, parent->definition, index.parent_index))
      throw_inherited_change("constraint", index.name, table);
  }
  for (const ForeignKey& key : current.foreign_keys) {
    if (!key.parent_constraint.empty() &&
        std::ranges::count(table.foreign_keys, key.parent_constraint, &ForeignKey::parent_constraint) == 0)
      throw_inherited_change("constraint", key.name, table);
  }
}

std::optional<TableChange> prepare_parent_change(TreeStore& store, const TableDefinition& current,
                                                 TableChange& change) {
  if (!current.partition_key) return std::nullopt;
  if (!change.is_recursive && !list_partition_names(store, current).empty())
    restrict_change_to_parent(current, change);
  TableChange copy = change;
  // The parent has no rows, and so keeps the row format that a new partition gets.
  for (ColumnDefinition& column : change.definition.columns) column.initial_value.clear();
  return copy;
}

void change_partitions(SchemaStatement& statement, const TableDefinition& old_parent,
                       const TableChange& change) {
  std::map<std::string, std::set<std::string>> postponed_keys;  // By partition.
  for (const std::string& name : list_partition_names(statement.store, old_parent)) {
    statement.context.add_cost(WorkMeter::kUnitCost);
    const std::optional<TableRecord> record = find_table_record(statement.store, name);
    // An incomplete run may have applied an earlier change only to the parent.
    if (!record || !record->definition.partition ||
        record->definition.columns.size() != old_parent.columns.size())
      continue;
    TableChange partition_change = follow_parent_change(record->definition, old_parent, change, statement);
    partition_change.cascades = change.cascades_from(old_parent.key_name);
    partition_change.drops_primary_key |=
        change.drops_primary_key && record->definition.partition->has_inherited_primary_key;
    // A key to the parent reads all partitions, so they must all have their new columns first.
    for (ForeignKey& key : partition_change.definition.foreign_keys) {
      if (key.parent_table == old_parent.name && std::exchange(key.is_pending, false))
        postponed_keys[name].insert(key.name);
    }
    apply_table_change(statement, *record, std::move(partition_change));
  }
  for (const auto& [name, key_names] : postponed_keys) verify_partition_keys(statement, name, key_names);
}

std::vector<std::string> list_referencing_tables(TreeStore& store, const TableDefinition& table) {
  if (!table.partition || table.partition->referenced_columns.empty()) return table.referencing_tables;
  const std::optional<TableRecord> parent = find_table_record(store, table.partition->parent_table);
  return parent ? parent->definition.referencing_tables : std::vector<std::string>();
}

}  // namespace redoguard::sql
