#include "query/sql/table/foreign_key.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "query/sql/catalog/partition_cache.h"
#include "query/sql/table/index_entry.h"
#include "query/sql/table/row_codec.h"
#include "query/sql/table/row_constraints.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

SqlError make_child_error(const Table& child, const ForeignKey& key, std::string detail) {
  return {sqlstate::kForeignKeyViolation,
          fmt::format(R"(insert or update on table "{}" violates foreign key constraint "{}")",
                      child.get_local_name(), key.name),
          std::move(detail),
          {.schema = child.schema, .table = child.get_local_name(), .constraint = key.name}};
}

SqlError make_partly_null_error(const Table& child, const ForeignKey& key) {
  return make_child_error(child, key, "MATCH FULL does not allow mixing of null and nonnull key values.");
}

std::string describe_columns(const Table& table, std::span<const size_t> column_indexes,
                             std::span<const Value> values, TimeZone time_zone) {
  std::vector<std::string> names;
  std::vector<std::string> texts;
  for (const size_t index : column_indexes) {
    texts.push_back(format_value(table.columns[index].type.id, values[names.size()], time_zone));
    names.push_back(table.columns[index].name);
  }
  return fmt::format("Key ({})=({})", fmt::join(names, ", "), fmt::join(texts, ", "));
}

// A referencing column can have a wider integer type.
bool is_in_type_range(TypeId type, Value value) {
  if (type == TypeId::kSmallint) return std::in_range<int16_t>(value.get_integer());
  return type != TypeId::kInteger || std::in_range<int32_t>(value.get_integer());
}

const Index& get_referenced_index(const Table& parent, const ForeignKey& key) {
  for (const Index& index : parent.indexes) {
    if (!index.is_pending && is_referenced_index(index, key)) return index;
  }
  throw_unsupported("a foreign key to a unique key that the same statement adds to a table with rows");
}

}  // namespace

Bytes encode_columns(const Table& table, std::span<const size_t> column_indexes, const Value* row) {
  Bytes bytes;
  for (const size_t index : column_indexes)
    append_encoded_value(table.columns[index].type.id, row[index], bytes);
  return bytes;
}

std::vector<Value> decode_columns(const Table& table, std::span<const size_t> column_indexes,
                                  ByteSpan bytes) {
  std::vector<Value> values;
  for (const size_t index : column_indexes)
    values.push_back(take_encoded_value(table.columns[index].type.id, bytes));
  return values;
}

bool is_referenced_index(const Index& index, const ForeignKey& key) {
  return index.is_unique && index.is_plain() &&
         std::ranges::is_permutation(index.columns, make_index_columns(key.parent_columns), {},
                                     &IndexColumn::column_index, &IndexColumn::column_index);
}

bool needs_parent_row(const Table& child, const ForeignKey& key, const Value* row) {
  const auto null_count =
      std::ranges::count_if(key.columns, [row](size_t index) { return row[index].is_null(); });
  if (key.is_match_full && null_count > 0 && null_count < std::ssize(key.columns))
    throw make_partly_null_error(child, key);
  return null_count == 0;
}

bool has_parent_row(TreeStore& store, const Table& parent, const ForeignKey& key,
                    std::span<const Value> values) {
  absl::InlinedVector<Value, 32> row(parent.columns.size());
  for (size_t position = 0; position < values.size(); ++position) {
    const size_t index = key.parent_columns[position];
    if (values[position].is_null() || !is_in_type_range(parent.columns[index].type.id, values[position]))
      return false;
    row[index] = values[position];
  }
  if (parent.partition_key) {
    const PartitionPointer partition = parent.partition_cache->route_row(store, parent, row.data());
    return partition != nullptr && has_parent_row(store, *partition, key, values);
  }
  Bytes buffer;
  if (std::ranges::is_permutation(parent.key_columns, key.parent_columns)) {
    encode_row_key(parent, row.data(), buffer);
    return store.find_value(parent.tree, buffer).has_value();
  }
  const Index& index = get_referenced_index(parent, key);
  append_index_entry(parent, index, row.data(), {}, buffer);
  ByteSpan entry = buffer;
  return find_indexed_row_key(store, index.tree, take_index_entry(entry).key).has_value();
}

SqlError make_missing_parent_error(const Reference& reference, std::span<const Value> values,
                                   TimeZone time_zone) {
  const auto& [child, key, parent] = reference;
  if (std::ranges::any_of(values, &Value::is_null)) return make_partly_null_error(child, key);
  const std::string predicate = fmt::format(R"( is not present in table "{}".)", parent.get_local_name());
  return mark_shown_columns(
      make_child_error(child, key, describe_columns(child, key.columns, values, time_zone) + predicate),
      child, key.columns, "Key" + predicate);
}

SqlError make_remaining_child_error(const Reference& reference, std::span<const Value> values,
                                    TimeZone time_zone) {
  const auto& [child, key, parent] = reference;
  const std::string predicate =
      fmt::format(R"( is still referenced from table "{}".)", child.get_local_name());
  SqlError error(
      sqlstate::kForeignKeyViolation,
      fmt::format(R"(update or delete on table "{}" violates foreign key constraint "{}" on table "{}")",
                  parent.get_local_name(), key.name, child.get_local_name()),
      describe_columns(parent, key.parent_columns, values, time_zone) + predicate,
      {.schema = child.schema, .table = child.get_local_name(), .constraint = key.name});
  return mark_shown_columns(std::move(error), parent, key.parent_columns, "Key" + predicate);
}

}  // namespace redoguard::sql
