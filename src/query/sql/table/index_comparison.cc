#include "query/sql/table/index_comparison.h"

#include <absl/hash/hash.h>

#include "query/sql/table/index_entry.h"
#include "query/sql/table/large_value_store.h"
#include "query/sql/table/row_codec.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {
namespace {

std::vector<uint64_t> sum_expected_entries(TreeStore& store, const Table& table) {
  std::vector<uint64_t> sums(table.indexes.size());
  LargeValueStore large_values;
  large_values.attach_run(&store.get_run(), table.tree);
  Arena arena;
  std::vector<Value> row(table.columns.size());
  Bytes buffer;
  for (TreeCursor cursor(store, table.tree); cursor.advance_row();) {
    arena.release_memory();
    decode_row_key(table, cursor.get_key(), arena, row.data());
    decode_row_value(table, cursor.read_value().value_or(""), arena, large_values, row.data());
    for (size_t position = 0; position < sums.size(); ++position) {
      buffer.clear();
      append_index_entry(table, table.indexes[position], row.data(), cursor.get_key(), buffer);
      ByteSpan entry = buffer;
      if (const ByteSpan key = take_index_entry(entry).key; !key.empty())
        sums[position] += absl::HashOf(key, cursor.get_key());
    }
  }
  return sums;
}

uint64_t sum_stored_entries(TreeStore& store, const Index& index) {
  uint64_t sum = 0;
  for (TreeCursor cursor(store, index.tree); cursor.advance_row();)
    sum += absl::HashOf(cursor.get_key(),
                        get_indexed_row_key(cursor.get_key(), cursor.read_value().value_or("")));
  return sum;
}

}  // namespace

std::vector<std::string> list_mismatched_indexes(const RunContext& run, const Table& table) {
  if (table.indexes.empty()) return {};
  TreeStore store(run);
  const std::vector<uint64_t> expected_sums = sum_expected_entries(store, table);
  std::vector<std::string> names;
  for (size_t position = 0; position < expected_sums.size(); ++position) {
    const Index& index = table.indexes[position];
    if (!index.is_pending && sum_stored_entries(store, index) != expected_sums[position])
      names.push_back(index.name);
  }
  return names;
}

}  // namespace redoguard::sql
