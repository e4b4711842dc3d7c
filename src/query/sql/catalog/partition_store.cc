#include "query/sql/catalog/partition_store.h"

#include "query/sql/table/partition_bounds.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

constexpr ByteSpan kPartitionRowPrefix("\0r", 2);

// The value of a row, whose key ends with the upper bound.
struct PartitionRowValue {
  std::string table_name;
  Bytes lower;
};

Bytes make_partition_row_prefix(uint64_t parent_id, bool is_default) {
  return Bytes(kPartitionRowPrefix).append(get_object_bytes(parent_id)).append(1, is_default ? 'd' : 'b');
}

std::optional<std::pair<Bytes, Bytes>> make_partition_row(const TableDefinition* table) {
  if (table == nullptr || !table->partition) return std::nullopt;
  const PartitionLink& link = *table->partition;
  return std::pair(make_partition_row_prefix(link.parent_id, link.is_default) + link.upper.key,
                   encode_record(PartitionRowValue{table->name, link.lower.key}));
}

std::optional<PartitionRange> read_next_range(TreeCursor& cursor, size_t prefix_size) {
  while (cursor.advance_row()) {
    add_current_cost(WorkMeter::kRowCost);
    const std::optional<ByteSpan> value = cursor.read_value();
    if (!value) continue;
    auto [table_name, lower] = decode_record<PartitionRowValue>(*value);
    return PartitionRange{std::move(table_name), std::move(lower),
                          Bytes(cursor.get_key().substr(prefix_size))};
  }
  return std::nullopt;
}

}  // namespace

bool visit_partition_ranges(TreeStore& store, uint64_t parent_id, const KeyRange& keys,
                            ScanDirection direction,
                            absl::FunctionRef<bool(const PartitionRange&)> visit_range) {
  const Bytes prefix = make_partition_row_prefix(parent_id, false);
  KeyRange rows{prefix + keys.lower + '\0', get_prefix_end(prefix)};
  if (direction == ScanDirection::kReverse && keys.upper) {
    // The partition after this one starts at or above `keys.upper`.
    TreeCursor cursor(store, kCatalogTree, {prefix + *keys.upper, rows.upper});
    if (cursor.advance_row()) rows.upper = Bytes(cursor.get_key()) + '\0';
  }
  TreeCursor cursor(store, kCatalogTree, std::move(rows), direction);
  while (const std::optional<PartitionRange> range = read_next_range(cursor, prefix.size())) {
    if (!keys.upper || range->lower < *keys.upper) {
      if (!visit_range(*range)) return false;
    } else if (direction == ScanDirection::kForward) {
      break;
    }
  }
  return true;
}

std::optional<PartitionRange> find_partition_range(TreeStore& store, uint64_t parent_id,
                                                   const KeyRange& keys) {
  std::optional<PartitionRange> first;
  visit_partition_ranges(store, parent_id, keys, ScanDirection::kForward,
                         [&first](const PartitionRange& range) {
                           first = range;
                           return false;
                         });
  return first;
}

std::optional<PartitionRange> find_partition_range(TreeStore& store, uint64_t parent_id, ByteSpan key) {
  return find_partition_range(store, parent_id, KeyRange{Bytes(key), Bytes(key) + '\0'});
}

std::optional<std::string> find_default_partition_name(TreeStore& store, uint64_t parent_id) {
  const std::optional<ByteSpan> value =
      store.find_value(kCatalogTree, make_partition_row_prefix(parent_id, true));
  if (!value) return std::nullopt;
  return decode_record<PartitionRowValue>(*value).table_name;
}

std::vector<std::string> list_partition_names(TreeStore& store, const TableDefinition& table) {
  std::vector<std::string> names;
  if (!table.partition_key) return names;
  visit_partition_ranges(store, table.partition_key->id, {}, ScanDirection::kForward,
                         [&names](const PartitionRange& range) {
                           names.push_back(range.table_name);
                           return true;
                         });
  if (std::optional<std::string> name = find_default_partition_name(store, table.partition_key->id))
    names.push_back(std::move(*name));
  return names;
}

void update_partition_rows(TreeStore& store, const TableDefinition* old_table,
                           const TableDefinition* new_table) {
  const auto old_row = make_partition_row(old_table);
  const auto new_row = make_partition_row(new_table);
  if (old_row == new_row) return;
  if (old_row) store.erase_derived_row(kCatalogTree, old_row->first);
  if (new_row) put_derived_row(store, new_row->first, new_row->second);
}

bool is_row_in_partition(TreeStore& store, const Table& partition, const Value* row) {
  const PartitionLink& link = *partition.partition;
  Bytes key;
  if (!encode_partition_key(partition, link.columns, row, key)) return link.is_default;
  return link.is_default ? !find_partition_range(store, link.parent_id, ByteSpan(key))
                         : link.contains_key(key);
}

}  // namespace redoguard::sql
