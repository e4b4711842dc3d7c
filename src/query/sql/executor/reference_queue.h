#pragma once

#include <absl/container/flat_hash_set.h>

#include "query/sql/table/table.h"

namespace redoguard::sql {

// A change of a row that a foreign key must check or follow. The values are from encode_columns.
struct ReferenceEvent {
  const Table* table = nullptr;
  // The foreign key for which `table` has got `new_values`. Or nullptr, if a row of `table` has lost
  // `old_values` in its Table::referenced_columns.
  const ForeignKey* key = nullptr;
  Bytes old_values;
  Bytes new_values;  // Empty for a deleted row.
};

// The events of a statement, in their order. Methods throw SqlError.
class ReferenceQueue {
 public:
  // `old_row` is nullptr for an insert, and `new_row` for a delete.
  void record_change(const Table& table, const Value* old_row, const Value* new_row);
  // Only the part for the foreign keys that reference `table`, which has referenced columns.
  void record_parent_change(const Table& table, const Value* old_row, const Value* new_row);
  [[nodiscard]] bool is_empty() const { return events_.empty(); }
  // These two count since its creation.
  [[nodiscard]] uint64_t get_taken_count() const { return taken_count_; }
  [[nodiscard]] uint64_t get_added_count() const { return taken_count_ + events_.size(); }
  std::vector<ReferenceEvent> take_events();

 private:
  void add_event(ReferenceEvent event);

  std::vector<ReferenceEvent> events_;
  absl::flat_hash_set<std::pair<const ForeignKey*, Bytes>> queued_keys_;  // Only in a long queue.
  size_t memory_size_ = 0;
  uint64_t taken_count_ = 0;
};

}  // namespace redoguard::sql
