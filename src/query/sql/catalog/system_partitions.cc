#include "query/sql/catalog/system_partitions.h"

#include <algorithm>

#include "query/sql/catalog/system_types.h"
#include "query/sql/parser/parse_tree.h"
#include "query/sql/table/partition_bounds.h"
#include "query/sql/types/array.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

const SystemTable* find_parent_table(SystemSchema& schema, const SystemTable& table) {
  return table.partition ? schema.find_table(table.partition->parent_table) : nullptr;
}

const SystemIndex* find_parent_index(SystemSchema& schema, const SystemTable& table,
                                     const SystemIndex& index) {
  const SystemTable* parent = find_parent_table(schema, table);
  if (parent == nullptr || (index.is_primary && !table.partition->has_inherited_primary_key)) return nullptr;
  const auto found = std::ranges::find(
      parent->all_indexes, index.is_primary ? parent->key_name : index.parent_index, &Index::name);
  return found == parent->all_indexes.end() ? nullptr : &*found;
}

// The relation with `oid` and then its parent. Empty unless it is partitioned or a partition.
std::vector<Value> list_ancestor_oids(SystemSchema& schema, int64_t oid) {
  const auto [table, index, constraint] = schema.find_object(oid);
  if (table == nullptr || constraint != nullptr) return {};
  if (table->partition_key) return {Value::make_integer(oid)};
  const SystemTable* parent = find_parent_table(schema, *table);
  const SystemIndex* parent_index = index != nullptr ? find_parent_index(schema, *table, *index) : nullptr;
  if (parent == nullptr || (index != nullptr && parent_index == nullptr)) return {};
  return {Value::make_integer(oid),
          Value::make_integer(parent_index != nullptr ? parent_index->oid : parent->oid)};
}

std::string format_typed_constant(Type type, Value value, TimeZone time_zone) {
  const std::string text = format_bound_value(type.id, value, time_zone);
  return text.starts_with('\'') && type.id != TypeId::kEnum ? text + "::" + format_type(type) : text;
}

// The condition that the columns from `position` on are at or above a lower bound, or below an upper one.
// `values` are the remaining ones of `bound`. Empty if it always holds.
std::string format_bound_condition(const Table& table, const PartitionBound& bound, bool is_lower,
                                   size_t position, ByteSpan values, TimeZone time_zone) {
  if (values.empty()) return "";
  const Column& column = table.columns[table.partition->columns[position]];
  const std::string name = format_identifier(column.name);
  const std::string literal =
      format_typed_constant(column.type, take_encoded_value(column.type.id, values), time_zone);
  if (values.empty()) {
    const bool is_inclusive = is_lower != bound.ends_with_maximum;
    return fmt::format("({} {}{} {})", name, is_lower ? '>' : '<', is_inclusive ? "=" : "", literal);
  }
  return fmt::format("(({0} {1} {2}) OR (({0} = {2}) AND {3}))", name, is_lower ? '>' : '<', literal,
                     format_bound_condition(table, bound, is_lower, position + 1, values, time_zone));
}

std::string format_range_condition(const Table& partition, TimeZone time_zone) {
  const PartitionLink& link = *partition.partition;
  std::vector<std::string> conditions;
  conditions.reserve(link.columns.size() + 2);
  for (const size_t index : link.columns)
    conditions.push_back(fmt::format("({} IS NOT NULL)", format_identifier(partition.columns[index].name)));
  conditions.push_back(format_bound_condition(partition, link.lower, true, 0, link.lower.values, time_zone));
  conditions.push_back(format_bound_condition(partition, link.upper, false, 0, link.upper.values, time_zone));
  std::erase(conditions, "");
  return conditions.size() == 1 ? conditions[0] : fmt::format("({})", fmt::join(conditions, " AND "));
}

}  // namespace

void add_inheritance_rows(SystemRowWriter& writer) {
  SystemSchema& schema = writer.execution.schema;
  for (const SystemTable& table : schema.get_tables()) {
    const SystemTable* parent = find_parent_table(schema, table);
    if (parent == nullptr) continue;
    writer.add_row({{"inhrelid", table.oid}, {"inhparent", parent->oid}, {"inhseqno", 1}});
    for (const SystemIndex& index : table.all_indexes) {
      if (const SystemIndex* parent_index = find_parent_index(schema, table, index))
        writer.add_row({{"inhrelid", index.oid}, {"inhparent", parent_index->oid}, {"inhseqno", 1}});
    }
  }
}

void add_partitioned_tables(SystemRowWriter& writer) {
  const std::deque<SystemTable>& tables = writer.execution.schema.get_tables();
  for (const SystemTable& table : tables) {
    if (!table.partition_key) continue;
    std::vector<size_t> numbers;
    std::vector<int64_t> classes;
    std::vector<int64_t> collations;
    for (const size_t index : table.partition_key->columns) {
      numbers.push_back(index + 1);
      classes.push_back(get_operator_class_oid(table.columns[index].type.id));
      collations.push_back(get_type_properties(table.columns[index].type.id).collation_oid);
    }
    const auto default_partition = std::ranges::find_if(tables, [&table](const SystemTable& other) {
      return other.partition && other.partition->is_default && other.partition->parent_table == table.name;
    });
    writer.add_row({{"partrelid", table.oid},
                    {"partnatts", numbers.size()},
                    {"partdefid", default_partition == tables.end() ? 0 : default_partition->oid},
                    {"partattrs", fmt::format("{{{}}}", fmt::join(numbers, ","))},
                    {"partclass", fmt::format("{{{}}}", fmt::join(classes, ","))},
                    {"partcollation", fmt::format("{{{}}}", fmt::join(collations, ","))}});
  }
}

void set_class_partition_cells(SystemRowWriter& writer, const SystemTable& table, const SystemIndex* index) {
  SystemSchema& schema = writer.execution.schema;
  if (table.partition_key) {
    const bool has_partition = std::ranges::any_of(
        schema.get_tables(), [&table](const Table& other) { return are_parent_and_partition(table, other); });
    writer.set_cells(
        {{"relkind", index != nullptr ? "I" : "p"}, {"relfilenode", 0}, {"relhassubclass", has_partition}});
    if (index == nullptr) writer.set_cells({{"relam", 0}});
  } else if (table.partition && index != nullptr) {
    writer.set_cells({{"relispartition", find_parent_index(schema, table, *index) != nullptr}});
  } else if (table.partition) {
    writer.set_cells({{"relispartition", true},
                      {"relpartbound", format_partition_bounds(table, writer.execution.context.time_zone)}});
  }
}

void set_constraint_partition_cells(SystemRowWriter& writer, const SystemTable& table,
                                    const SystemConstraint& constraint) {
  SystemSchema& schema = writer.execution.schema;
  if (table.partition_key && constraint.foreign_key != nullptr) writer.set_cells({{"connoinherit", false}});
  const SystemTable* parent = find_parent_table(schema, table);
  if (parent == nullptr) return;
  std::string_view parent_name = constraint.name;
  if (constraint.foreign_key != nullptr) parent_name = constraint.foreign_key->parent_constraint;
  if (constraint.index != nullptr) {
    const SystemIndex* parent_index = find_parent_index(schema, table, *constraint.index);
    parent_name = parent_index != nullptr ? std::string_view(parent_index->name) : "";
  }
  const auto inherited = std::ranges::find(parent->constraints, parent_name, &SystemConstraint::name);
  if (inherited == parent->constraints.end() ||
      (inherited->check == nullptr) != (constraint.check == nullptr))
    return;
  writer.set_cells({{"conislocal", false},
                    {"coninhcount", 1},
                    {"connoinherit", false},
                    {"conparentid", constraint.check != nullptr ? 0 : inherited->oid}});
}

Value get_partition_key_definition(SystemExecution& execution, std::span<const Value> arguments) {
  const SystemTable* table = execution.schema.find_object(arguments[0].get_integer()).table;
  if (table == nullptr || table->oid != arguments[0].get_integer() || !table->partition_key) return {};
  return execution.arena.copy_bytes(
      fmt::format("RANGE ({})", fmt::join(format_index_columns(*table, table->partition_index), ", ")));
}

Value get_partition_constraint_definition(SystemExecution& execution, std::span<const Value> arguments) {
  const SystemTable* table = execution.schema.find_object(arguments[0].get_integer()).table;
  if (table == nullptr || table->oid != arguments[0].get_integer() || !table->partition) return {};
  const TimeZone time_zone = execution.context.time_zone;
  if (!table->partition->is_default)
    return execution.arena.copy_bytes(format_range_condition(*table, time_zone));
  std::vector<std::string> conditions;
  for (const SystemTable& other : execution.schema.get_tables()) {
    if (other.partition && !other.partition->is_default &&
        other.partition->parent_id == table->partition->parent_id)
      conditions.push_back(format_range_condition(other, time_zone));
  }
  if (conditions.empty()) return {};
  return execution.arena.copy_bytes(fmt::format("(NOT ({}))", fmt::join(conditions, " OR ")));
}

Value get_partition_root(SystemExecution& execution, std::span<const Value> arguments) {
  const std::vector<Value> oids = list_ancestor_oids(execution.schema, arguments[0].get_integer());
  return oids.empty() ? Value() : oids.back();
}

Value list_partition_ancestors(SystemExecution& execution, std::span<const Value> arguments) {
  return make_array(get_base_type(TypeId::kRegclass),
                    list_ancestor_oids(execution.schema, arguments[0].get_integer()), execution.arena);
}

}  // namespace redoguard::sql
