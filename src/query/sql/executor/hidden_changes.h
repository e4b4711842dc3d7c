#pragma once

// A statement sees the rows from before its start, whatever its functions write meanwhile. So do the
// statements of the STABLE functions that it calls. The store has only the current rows, so the previous ones
// are kept here.

#include "query/sql/executor/query_state.h"

namespace redoguard::sql {

// How far a write has moved a row.
enum class RowMovement : uint8_t { kNone, kInIndex, kInTable };

// What the functions of one statement have changed in one table.
class HiddenChanges {
 public:
  // `row` is empty if the key was absent.
  void record_row(Execution& writer, ByteSpan key, std::span<const Value> row, RowMovement movement);

  [[nodiscard]] bool contains_key(ByteSpan key) const { return rows_.get_rows().contains(key); }
  // For a row that `source` has loaded from the store. Loads its previous version in place of a changed one.
  // Returns false if the scan must skip it.
  [[nodiscard]] bool restore_row(Execution& execution, const RowSource& source, ByteSpan key) const;
  // Loads each previous row that `source` can no longer find, and passes its key, until `visit_row` returns
  // false.
  bool visit_moved_rows(Execution& execution, const RowSource& source,
                        absl::FunctionRef<bool(ByteSpan key)> visit_row) const;

 private:
  [[nodiscard]] const ChangedRows& get_moved_keys(const RowSource& source) const {
    return source.index != nullptr ? moved_index_keys_ : moved_table_keys_;
  }

  ChangedRows rows_;
  ChangedRows moved_index_keys_;  // These two have no values, and only keys with a previous row.
  ChangedRows moved_table_keys_;
};

// Those of the enclosing statements of `writer` that can still read `table`.
[[nodiscard]] std::vector<HiddenChanges*> open_hidden_changes(const Execution& writer, const Table& table);
// nullptr if `reader` sees the current rows of `table`.
[[nodiscard]] const HiddenChanges* find_hidden_changes(const Execution& reader, const Table& table);

}  // namespace redoguard::sql
