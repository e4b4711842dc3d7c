#pragma once

// Fills the pending indexes of an online change in key order; README.md has the protocol. A session scans the
// rows on snapshots and sorts their entries, and writers insert those in batches.
//
// Functions throw SqlError and TreeError.

#include "query/sql/catalog/catalog.h"
#include "query/sql/table/index_entry.h"

namespace redoguard::sql {

// Whether `table` has a pending index and no other pending part.
[[nodiscard]] bool has_only_pending_indexes(const Table& table);
[[nodiscard]] inline bool has_remaining_rows(const ChangeProgress& progress) {
  return progress.next_key <= progress.last_key;
}

// `index_position` is in Table::indexes. `key` and `value` are as in the tree of that index.
using ScannedEntryConsumer = absl::FunctionRef<void(uint8_t index_position, ByteSpan key, ByteSpan value)>;

// Passes on the entries that the first `max_row_count` rows of `progress` have in pending indexes, and then
// advances `progress`. It needs a current WorkMeter and a run without missing pages.
void scan_pending_entries(TreeStore& store, const Table& table, ChangeProgress& progress,
                          size_t max_row_count, ScannedEntryConsumer consume_entry);

// Inserts those of `entries` whose rows still have them. It holds the key and the value of each as byte
// strings, in key order.
void load_scanned_entries(TreeStore& store, const Table& table, const Index& index, ByteSpan entries,
                          TimeZone time_zone);

// Erases some markers of the pending indexes. Returns whether none remains.
[[nodiscard]] bool erase_next_markers(TreeStore& store, const Table& table);

}  // namespace redoguard::sql
