#include "query/sql/table/index_entry.h"

#include "query/sql/table/row_codec.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

// Followed by the key.
struct [[gnu::packed]] EntryHeader {
  uint64_t tree_root;
  uint64_t tree_stamp;
  uint32_t key_size;
  uint8_t ends_with_row_key;
};

Value get_column_value(const Table& table, const Value* row, size_t column_index) {
  return column_index < table.columns.size() ? row[column_index]
                                             : table.get_column(column_index).get_initial_value();
}

// Calls `visit_value` with the type, the value and the order of each key column. Returns false instead if a
// partial index omits the row.
bool visit_computed_key(const Table& table, const Index& index, const Value* row,
                        absl::FunctionRef<void(TypeId, Value, SortOrder)> visit_value) {
  // The expressions are immutable.
  const ExecutionContext context{.work_meter = WorkMeter::find_current()};
  Arena arena;
  const Evaluator evaluator{context, arena, {}, {row, table.columns.size()}};
  if (index.condition && !evaluator.evaluate_expression(*index.condition).is_true()) return false;
  auto expression = index.expressions.begin();
  for (const auto& [column_index, order] : index.columns) {
    if (column_index != IndexColumn::kExpression) {
      visit_value(table.get_column(column_index).type.id, get_column_value(table, row, column_index), order);
    } else {
      visit_value(expression->type.id, evaluator.evaluate_expression(*expression), order);
      ++expression;
    }
  }
  return true;
}

}  // namespace

void append_index_entry(const Table& table, const Index& index, const Value* row, ByteSpan row_key,
                        Bytes& entries) {
  const size_t offset = entries.size();
  entries.append(sizeof(EntryHeader), '\0');
  bool ends_with_row_key = !index.is_unique;
  const auto append_value = [&](TypeId type, Value value, SortOrder order) {
    ends_with_row_key |= value.is_null();
    append_sort_key(type, value, order, entries);
    check_work_memory(entries.size(), "the index entries of a row");
  };
  if (index.is_plain()) {
    for (const auto& [column_index, order] : index.columns)
      append_value(table.get_column(column_index).type.id, get_column_value(table, row, column_index), order);
  } else if (!visit_computed_key(table, index, row, append_value)) {
    ends_with_row_key = false;
  }
  if (ends_with_row_key) entries.append(row_key);
  const EntryHeader header{index.tree.root.value, index.tree.stamp,
                           static_cast<uint32_t>(entries.size() - offset - sizeof(EntryHeader)),
                           static_cast<uint8_t>(ends_with_row_key)};
  std::memcpy(entries.data() + offset, &header, sizeof(header));
}

IndexEntry take_index_entry(ByteSpan& entries) {
  const auto header = load_unaligned<EntryHeader>(take_bytes(entries, sizeof(EntryHeader)).data());
  return {{{header.tree_root}, header.tree_stamp},
          header.ends_with_row_key != 0,
          take_bytes(entries, header.key_size)};
}

void append_entry_addresses(ByteSpan entries, std::vector<RowAddress>& addresses) {
  while (!entries.empty()) {
    const IndexEntry entry = take_index_entry(entries);
    addresses.push_back({entry.tree, entry.key.substr(0, kMaxKeySize), true});
  }
}

ByteSpan get_indexed_row_key(ByteSpan entry_key, ByteSpan entry_value) {
  const size_t suffix_size = take_varint(entry_value);
  if (suffix_size > entry_key.size()) throw_truncated_value(suffix_size, entry_key.size());
  return suffix_size == 0 ? entry_value : entry_key.substr(entry_key.size() - suffix_size);
}

std::optional<ByteSpan> find_indexed_row_key(TreeStore& store, const TreeId& tree, ByteSpan entry_key) {
  const std::optional<ByteSpan> value = !entry_key.empty() && entry_key.size() <= kMaxKeySize
                                            ? store.find_value(tree, entry_key)
                                            : std::nullopt;
  return value ? std::optional(get_indexed_row_key(entry_key, *value)) : std::nullopt;
}

ByteSpan encode_entry_value(const IndexEntry& entry, ByteSpan row_key, Bytes& buffer) {
  buffer.clear();
  append_varint(entry.ends_with_row_key ? row_key.size() : 0, buffer);
  if (!entry.ends_with_row_key) buffer.append(row_key);
  return buffer;
}

Bytes make_marker_key(ByteSpan entry_key) { return '\xFF' + Bytes(entry_key.substr(0, kMaxKeySize - 1)); }

bool insert_index_entry(TreeStore& store, const Index& index, const IndexEntry& entry, ByteSpan row_key,
                        Bytes& buffer) {
  if (entry.key.empty()) return true;
  check_key_size(entry.key, index.name);
  encode_entry_value(entry, row_key, buffer);
  // No other row has this key, and a complete index has no entry without its row.
  if (entry.ends_with_row_key && !index.is_pending) {
    return store.insert_new_derived_row(index.tree, entry.key, buffer) ||
           store.get_run().control.is_incomplete();
  }
  // The build of an index also meets the rows for which a writer has inserted the entry.
  return store.insert_derived_row(index.tree, entry.key, buffer) ||
         (index.is_pending && find_indexed_row_key(store, index.tree, entry.key) == row_key) ||
         store.get_run().control.is_incomplete();
}

void erase_index_entry(TreeStore& store, const Index& index, const IndexEntry& entry, ByteSpan row_key) {
  if (entry.key.empty()) return;
  // A pending index may lack the entry, or have that of a duplicate which its build has not found yet.
  if (find_indexed_row_key(store, index.tree, entry.key) == row_key) {
    store.erase_derived_row(index.tree, entry.key);
  } else if (!index.is_pending) {
    report_index_mismatch(store.get_run(), index);
  }
  // The build may have read the entry from a snapshot, and must not insert it afterwards.
  if (index.is_pending) std::ignore = store.insert_derived_row(index.tree, make_marker_key(entry.key), {});
}

std::string describe_key(const Table& table, const Index& index, const Value* row, TimeZone time_zone) {
  std::vector<std::string> names;
  names.reserve(index.columns.size());
  auto text = index.expression_texts.begin();
  for (const auto& [column_index, order] : index.columns) {
    names.push_back(column_index == IndexColumn::kExpression
                        ? *text++
                        : quote_identifier(table.get_column(column_index).name));
  }
  std::vector<std::string> values;
  visit_computed_key(table, index, row, [&](TypeId type, Value value, SortOrder /*order*/) {
    values.push_back(value.is_null() ? "null" : format_value(type, value, time_zone));
  });
  return fmt::format("Key ({})=({})", fmt::join(names, ", "), fmt::join(values, ", "));
}

void report_index_mismatch(const RunContext& run, const Index& index) {
  if (run.control.is_incomplete()) return;
  throw_error(sqlstate::kDataCorrupted, "index \"{}\" does not match its table; drop it and create it again",
              index.name);
}

}  // namespace redoguard::sql
