#include "query/sql/table/partition_bounds.h"

#include <absl/strings/str_replace.h>

#include "query/sql/table/row_constraints.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

std::string format_bound(const Table& partition, const PartitionBound& bound, TimeZone time_zone) {
  std::vector<std::string> texts;
  ByteSpan values = bound.values;
  for (const size_t column_index : partition.partition->columns) {
    const TypeId type = partition.columns[column_index].type.id;
    if (values.empty()) {
      texts.emplace_back(bound.ends_with_maximum ? "MAXVALUE" : "MINVALUE");
    } else {
      texts.push_back(format_bound_value(type, take_encoded_value(type, values), time_zone));
    }
  }
  return fmt::format("({})", fmt::join(texts, ", "));
}

}  // namespace

bool encode_partition_key(const Table& table, std::span<const size_t> column_indexes, const Value* row,
                          Bytes& key) {
  key.clear();
  for (const size_t index : column_indexes) {
    if (row[index].is_null()) return false;
    append_sort_key(table.columns[index].type.id, row[index], kPartitionKeyOrder, key);
  }
  return true;
}

std::string format_bound_value(TypeId type, Value value, TimeZone time_zone) {
  if (type == TypeId::kBoolean) return value.is_true() ? "true" : "false";
  std::string text = format_value(type, value, time_zone);
  const bool has_literal_type =
      type == TypeId::kInteger || (type == TypeId::kNumeric && text.find('.') != std::string::npos);
  if (has_literal_type && !text.starts_with('-')) return text;
  return fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", "''"}}));
}

std::string format_partition_bounds(const Table& partition, TimeZone time_zone) {
  const PartitionLink& link = *partition.partition;
  if (link.is_default) return "DEFAULT";
  return fmt::format("FOR VALUES FROM {} TO {}", format_bound(partition, link.lower, time_zone),
                     format_bound(partition, link.upper, time_zone));
}

bool are_parent_and_partition(const Table& first, const Table& second) {
  return (first.partition && first.partition->parent_table == second.name) ||
         (second.partition && second.partition->parent_table == first.name);
}

SqlError make_partition_violation(const Table& partition) {
  return {
      sqlstate::kCheckViolation,
      fmt::format(R"(new row for relation "{}" violates partition constraint)", partition.get_local_name()),
      {},
      {.schema = partition.schema, .table = partition.get_local_name()}};
}

SqlError make_missing_partition_error(const Table& parent, const Value* row, TimeZone time_zone) {
  std::vector<std::string> names;
  std::vector<std::string> texts;
  for (const size_t index : parent.partition_key->columns) {
    const Column& column = parent.columns[index];
    names.push_back(column.name);
    texts.push_back(row[index].is_null() ? "null" : format_value(column.type.id, row[index], time_zone));
  }
  return mark_shown_columns(
      {sqlstate::kCheckViolation,
       fmt::format(R"(no partition of relation "{}" found for row)", parent.get_local_name()),
       fmt::format("Partition key of the failing row contains ({}) = ({}).", fmt::join(names, ", "),
                   fmt::join(texts, ", ")),
       {.schema = parent.schema, .table = parent.get_local_name()}},
      parent, parent.partition_key->columns);
}

}  // namespace redoguard::sql
