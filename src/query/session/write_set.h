#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "query/sql/functions/row_lock_observer.h"
#include "query/sql/parser/statement.h"

namespace redoguard {

// The tables and rows that a transaction has written since one of its queries was suspended. It keeps only
// hashes, so a collision can report a write that did not happen. `savepoint_number` is that of the last
// savepoint that the transaction has created.
class WriteSet {
 public:
  explicit WriteSet(bool tracks_rows) : tracks_rows_(tracks_rows) {}

  void add_row(const sql::Table& table, ByteSpan key, uint64_t savepoint_number);
  // Counts as a write of every table that a statement of `kind` could change, but of no row.
  void add_schema_change(sql::StatementKind kind, std::string_view command_tag, uint64_t savepoint_number);
  // Forgets the writes since the creation of that savepoint.
  void roll_back_to_savepoint(uint64_t savepoint_number);

  // `name` is a Table::name. A write of a partition is also one of its parent.
  [[nodiscard]] bool has_table(std::string_view name) const;
  // Always false without `tracks_rows`.
  [[nodiscard]] bool has_row(const TreeId& tree, ByteSpan key) const;
  [[nodiscard]] size_t get_memory_size() const {
    return entries_.capacity() * sizeof(Entry) + hashes_.capacity() * (sizeof(size_t) + 1);
  }

 private:
  struct Entry {
    size_t hash = 0;
    uint64_t savepoint_number = 0;
  };

  void add_hash(size_t hash, uint64_t savepoint_number);

  bool tracks_rows_;
  absl::flat_hash_set<size_t> hashes_;
  std::vector<Entry> entries_;  // One for each of `hashes_`, in the order of the first writes.
};

}  // namespace redoguard
