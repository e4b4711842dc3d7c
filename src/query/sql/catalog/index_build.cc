#include "query/sql/catalog/index_build.h"

#include <algorithm>

#include "query/sql/catalog/pending_change.h"
#include "query/sql/table/large_value_store.h"
#include "query/sql/table/row_codec.h"
#include "query/sql/types/value_codec.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMaxErasedMarkerCount = 4096;
constexpr size_t kMaxAwaitedRowsSize = kMebibyte;

// Computes the index entries of stored rows.
class EntryComputer {
 public:
  EntryComputer(TreeStore& store, const Table& table) : table_(table), row_(table.columns.size()) {
    large_values_.attach_run(&store.get_run(), table.tree, WorkMeter::find_current());
  }

  // The row borrows from the arguments.
  const Value* load_row(ByteSpan key, ByteSpan value) {
    arena_.release_memory();
    add_current_cost(WorkMeter::kRowCost + value.size() / 2);
    decode_row_key(table_, key, arena_, row_.data());
    decode_row_value(table_, value, arena_, large_values_, row_.data());
    return row_.data();
  }

  // Of the loaded row. Valid until the next call.
  IndexEntry compute_entry(const Index& index, ByteSpan row_key) {
    entry_.clear();
    append_index_entry(table_, index, row_.data(), row_key, entry_);
    ByteSpan encoding = entry_;
    return take_index_entry(encoding);
  }

  [[nodiscard]] LargeValueStore& get_large_values() { return large_values_; }

 private:
  const Table& table_;
  LargeValueStore large_values_;
  Arena arena_;
  std::vector<Value> row_;
  Bytes entry_;
};

class PendingEntryScanner {
 public:
  PendingEntryScanner(TreeStore& store, const Table& table, ScannedEntryConsumer consume_entry)
      : table_(table), computer_(store, table), consume_entry_(consume_entry) {
    for (const Index& index : table.indexes) {
      if (!index.is_pending) continue;
      std::ranges::copy_if(index.used_columns, std::back_inserter(used_columns_),
                           [&](size_t column_index) { return column_index < table.columns.size(); });
    }
  }

  // A row whose entries need a large value waits, so that one request fetches many values.
  void add_row(ByteSpan key, ByteSpan value) {
    const Value* row = computer_.load_row(key, value);
    LargeValueStore& large_values = computer_.get_large_values();
    bool needs_value = false;
    for (const size_t index : used_columns_) {
      const LazyBytes* lazy = row[index].find_lazy_bytes();
      if (lazy == nullptr || !lazy->value.is_reference()) continue;
      large_values.add_prefetched_value(row[index]);
      needs_value = true;
    }
    if (!needs_value) return emit_entries(key);
    append_byte_string(key, awaited_rows_);
    append_byte_string(value, awaited_rows_);
    if (large_values.is_prefetch_full() || awaited_rows_.size() >= kMaxAwaitedRowsSize) emit_awaited_rows();
  }

  void emit_awaited_rows() {
    if (awaited_rows_.empty()) return;
    computer_.get_large_values().prefetch_values();
    for (ByteSpan rows = awaited_rows_; !rows.empty();) {
      const ByteSpan key = take_byte_string(rows);
      computer_.load_row(key, take_byte_string(rows));
      emit_entries(key);
    }
    awaited_rows_.clear();
  }

 private:
  void emit_entries(ByteSpan row_key) {
    for (size_t position = 0; position < table_.indexes.size(); ++position) {
      const Index& index = table_.indexes[position];
      if (!index.is_pending) continue;
      const IndexEntry entry = computer_.compute_entry(index, row_key);
      if (entry.key.empty()) continue;
      check_key_size(entry.key, index.name);
      consume_entry_(static_cast<uint8_t>(position), entry.key, encode_entry_value(entry, row_key, value_));
    }
  }

  const Table& table_;
  EntryComputer computer_;
  ScannedEntryConsumer consume_entry_;
  std::vector<size_t> used_columns_;
  Bytes awaited_rows_;
  Bytes value_;
};

// Tells for ascending keys whether they have a marker. It seeks only after it has passed one.
class MarkerFinder {
 public:
  MarkerFinder(TreeStore& store, const TreeId& tree) : store_(store), tree_(tree) {}

  bool has_marker(ByteSpan entry_key) {
    const ByteSpan marked_key = entry_key.substr(0, kMaxKeySize - 1);
    if (next_marked_key_ && *next_marked_key_ < marked_key) {
      TreeCursor cursor(store_, tree_, {make_marker_key(entry_key)});
      next_marked_key_ =
          cursor.advance_row() ? std::optional(Bytes(cursor.get_key().substr(1))) : std::nullopt;
    }
    return next_marked_key_ == marked_key;
  }

 private:
  TreeStore& store_;
  TreeId tree_;
  std::optional<Bytes> next_marked_key_ = Bytes();  // nullopt after the last marker.
};

}  // namespace

bool has_only_pending_indexes(const Table& table) {
  return std::ranges::any_of(table.indexes, &Index::is_pending) &&
         std::ranges::none_of(table.checks, &CheckConstraint::is_pending) &&
         std::ranges::none_of(table.foreign_keys, &ForeignKey::is_pending);
}

void scan_pending_entries(TreeStore& store, const Table& table, ChangeProgress& progress,
                          size_t max_row_count, ScannedEntryConsumer consume_entry) {
  PendingEntryScanner scanner(store, table, consume_entry);
  Bytes next_key = progress.last_key + '\0';
  TreeCursor cursor(store, table.tree, {progress.next_key, next_key});
  for (size_t row_count = 0; cursor.advance_row(); ++row_count) {
    if (row_count == max_row_count) {
      next_key = cursor.get_key();
      break;
    }
    if (const std::optional<ByteSpan> value = cursor.read_value()) scanner.add_row(cursor.get_key(), *value);
  }
  scanner.emit_awaited_rows();
  progress.next_key = std::move(next_key);
}

void load_scanned_entries(TreeStore& store, const Table& table, const Index& index, ByteSpan entries,
                          TimeZone time_zone) {
  MarkerFinder markers(store, index.tree);
  EntryComputer computer(store, table);
  const auto load_current_row = [&](ByteSpan row_key) {
    const std::optional<ByteSpan> value = store.find_value(table.tree, row_key);
    return value ? computer.load_row(row_key, *value) : nullptr;
  };
  while (!entries.empty()) {
    const ByteSpan key = take_byte_string(entries);
    const ByteSpan value = take_byte_string(entries);
    const ByteSpan row_key = get_indexed_row_key(key, value);
    if (markers.has_marker(key) &&
        (load_current_row(row_key) == nullptr || computer.compute_entry(index, row_key).key != key))
      continue;
    if (store.insert_derived_row(index.tree, key, value) ||
        find_indexed_row_key(store, index.tree, key) == row_key || store.get_run().control.is_incomplete())
      continue;
    if (const Value* row = load_current_row(row_key))
      throw make_index_build_error(table, index, row, time_zone);
    report_index_mismatch(store.get_run(), index);
  }
}

bool erase_next_markers(TreeStore& store, const Table& table) {
  size_t erased_count = 0;
  for (const Index& index : table.indexes) {
    if (!index.is_pending) continue;
    for (TreeCursor cursor(store, index.tree, {make_marker_key({})}); cursor.advance_row();) {
      if (erased_count++ == kMaxErasedMarkerCount) return false;
      store.erase_derived_row(index.tree, cursor.get_key());
    }
  }
  return true;
}

}  // namespace redoguard::sql
