#pragma once

// The entries of secondary indexes; README.md has their format. Functions throw SqlError.

#include "query/sql/table/table.h"
#include "query/tree/leaf_request.h"
#include "query/tree/tree_store.h"

namespace redoguard::sql {

// An entry without the key of its row, except as a part of `key`. It borrows from its encoding.
struct IndexEntry {
  [[nodiscard]] bool is_unique_key() const { return !ends_with_row_key && !key.empty(); }

  TreeId tree;
  bool ends_with_row_key = false;  // False if the index is unique and no indexed value is NULL.
  ByteSpan key;  // Empty if a partial index omits the row. Inserting or erasing it then does nothing.
};

// Appends the encoded entry that `index` has for `row`. It may load large values.
void append_index_entry(const Table& table, const Index& index, const Value* row, ByteSpan row_key,
                        Bytes& entries);
// Removes one entry from the front of `entries`.
[[nodiscard]] IndexEntry take_index_entry(ByteSpan& entries);
// Appends the addresses at which `entries` will be inserted.
void append_entry_addresses(ByteSpan entries, std::vector<RowAddress>& addresses);

// The key of the row to which a stored entry refers. The result borrows from an argument.
[[nodiscard]] ByteSpan get_indexed_row_key(ByteSpan entry_key, ByteSpan entry_value);
// The same for the entry with `entry_key`, if it exists. Valid as a result of `store` and as `entry_key`.
[[nodiscard]] std::optional<ByteSpan> find_indexed_row_key(TreeStore& store, const TreeId& tree,
                                                           ByteSpan entry_key);

// The value that the tree stores for `entry`. It is in `buffer`.
ByteSpan encode_entry_value(const IndexEntry& entry, ByteSpan row_key, Bytes& buffer);
// Erasing an entry of a pending index leaves a marker with this key, which follows all entries.
[[nodiscard]] Bytes make_marker_key(ByteSpan entry_key);

// Returns false if another row has an entry with this key. `buffer` is overwritten.
[[nodiscard]] bool insert_index_entry(TreeStore& store, const Index& index, const IndexEntry& entry,
                                      ByteSpan row_key, Bytes& buffer);
void erase_index_entry(TreeStore& store, const Index& index, const IndexEntry& entry, ByteSpan row_key);

// Such as "Key (a, b)=(1, x)".
[[nodiscard]] std::string describe_key(const Table& table, const Index& index, const Value* row,
                                       TimeZone time_zone);
// Throws XX001, unless a missing page can explain that `index` and its table differ.
void report_index_mismatch(const RunContext& run, const Index& index);

}  // namespace redoguard::sql
