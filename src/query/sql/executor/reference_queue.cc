#include "query/sql/executor/reference_queue.h"

#include <algorithm>

#include "query/sql/table/foreign_key.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMinDeduplicatedEventCount = 16;
constexpr size_t kInitialEventCount = 4;

// The transaction may still complete a partly NULL key of a deferrable MATCH FULL constraint.
bool needs_key_check(const Table& table, const ForeignKey& key, const Value* row) {
  if (!key.is_match_full || !key.is_deferrable) return needs_parent_row(table, key, row);
  return !std::ranges::all_of(key.columns, [row](size_t index) { return row[index].is_null(); });
}

}  // namespace

void ReferenceQueue::record_parent_change(const Table& table, const Value* old_row, const Value* new_row) {
  ReferenceEvent event{&table, nullptr, encode_columns(table, table.referenced_columns, old_row)};
  if (new_row != nullptr) event.new_values = encode_columns(table, table.referenced_columns, new_row);
  if (event.old_values != event.new_values) add_event(std::move(event));
}

void ReferenceQueue::record_change(const Table& table, const Value* old_row, const Value* new_row) {
  if (old_row != nullptr && !table.referenced_columns.empty()) record_parent_change(table, old_row, new_row);
  if (new_row == nullptr) return;
  for (const ForeignKey& key : table.foreign_keys) {
    Bytes values = encode_columns(table, key.columns, new_row);
    // The update may move the row to a key that a pending change has already passed.
    if (old_row != nullptr && !key.is_pending && values == encode_columns(table, key.columns, old_row))
      continue;
    if (!needs_key_check(table, key, new_row)) continue;
    if (events_.size() < kMinDeduplicatedEventCount || queued_keys_.emplace(&key, values).second)
      add_event({&table, &key, {}, std::move(values)});
  }
}

void ReferenceQueue::add_event(ReferenceEvent event) {
  memory_size_ += sizeof(event) + event.old_values.size() + event.new_values.size();
  check_work_memory(memory_size_, "the foreign key checks of a statement");
  if (events_.empty()) events_.reserve(kInitialEventCount);
  events_.push_back(std::move(event));
}

std::vector<ReferenceEvent> ReferenceQueue::take_events() {
  queued_keys_.clear();
  memory_size_ = 0;
  taken_count_ += events_.size();
  return std::exchange(events_, {});
}

}  // namespace redoguard::sql
