#pragma once

// A statement sees the rows from before its start, whatever its functions write meanwhile. So do the
// statements of the STABLE functions that it calls. The store has only the current rows, so the previous ones
// are kept here.

#include <absl/container/flat_hash_set.h>

#include "query/sql/executor/query_state.h"

namespace redoguard::sql {

// Whether a write has removed a row from its key.
enum class RowMovement : uint8_t { kNone, kInTable };

// What the functions of one statement have changed in one table.
class HiddenChanges {
 public:
  // `row` is empty if the key was absent.
  void record_row(Execution& writer, ByteSpan key, std::span<const Value> row, RowMovement movement);
  // Follows record_row for a row whose entry in `index` has changed.
  void record_index_movement(Execution& writer, ByteSpan key, const Index& index);

  [[nodiscard]] size_t get_change_count() const { return change_log_.size(); }
  // Keeps the first `change_count` changes. The previous rows stay valid, so it keeps all of them.
  void truncate_changes(size_t change_count);

  [[nodiscard]] bool contains_key(ByteSpan key) const { return changes_.contains(Change{key, kNoTree}); }
  // For a row that `source` has loaded from the store. Loads its previous version in place of a changed one.
  // Returns false if the scan must skip it.
  [[nodiscard]] bool restore_row(Execution& execution, const RowSource& source, ByteSpan key) const;
  // Loads each previous row that `source` can no longer find, and passes its key, until `visit_row` returns
  // false.
  bool visit_moved_rows(Execution& execution, const RowSource& source,
                        absl::FunctionRef<bool(ByteSpan key)> visit_row) const;

 private:
  // A key of `rows_`, and the stamp of the index in which its row has moved, or one of the constants.
  using Change = std::pair<ByteSpan, uint64_t>;
  static constexpr uint64_t kNoTree = UINT64_MAX;  // Every write has this change.
  static constexpr uint64_t kAllTrees = UINT64_MAX - 1;

  void add_change(Execution& writer, ByteSpan key, uint64_t tree_stamp);
  [[nodiscard]] bool has_moved(const RowSource& source, ByteSpan key) const;

  ChangedRows rows_;
  ChangedRows moved_keys_;  // Without values. The keys with a previous row that has ever moved in a tree.
  ChangedRows moved_table_keys_;         // The subset for kAllTrees.
  absl::flat_hash_set<Change> changes_;  // Those that are not rolled back.
  std::vector<Change> change_log_;       // The same in their order.
  size_t max_change_count_ = 0;
  WorkMemory memory_{"a statement that reads the table that it changes"};
};

// The state of the HiddenChanges of `caller` and its enclosing statements at the start of a subtransaction.
class HiddenChangesSavepoint {
 public:
  explicit HiddenChangesSavepoint(const Execution& caller);

  void roll_back_changes() const;

 private:
  const Execution& caller_;
  absl::flat_hash_map<const HiddenChanges*, size_t> change_counts_;
};

// Those of the enclosing statements of `writer` that can still read `table`.
[[nodiscard]] std::vector<HiddenChanges*> open_hidden_changes(const Execution& writer, const Table& table);
// nullptr if `reader` sees the current rows of `table`.
[[nodiscard]] const HiddenChanges* find_hidden_changes(const Execution& reader, const Table& table);

}  // namespace redoguard::sql
