#include "query/session/locked_row_tracker.h"

#include "query/sql/executor/row_write_observer.h"
#include "query/sql/table/table.h"
#include "query/tree/page_allocator.h"
#include "query/tree/tree_store.h"

namespace redoguard {
namespace {

std::optional<size_t> hash_stored_row(TreeStore& store, const TreeId& tree, ByteSpan key) {
  if (tree != kCatalogTree && is_tree_dropped(store.get_run(), tree)) return std::nullopt;
  const std::optional<ByteSpan> value = store.find_value(tree, key);
  return value ? std::optional(std::hash<ByteSpan>()(*value)) : std::nullopt;
}

}  // namespace

void LockedRowTracker::record_row_lock(const sql::Table& table, ByteSpan key,
                                       sql::LockStrength /*strength*/) {
  rows_.push_back({result_row_count_, table.tree, Bytes(key)});
  ++unread_count_;
  memory_size_ += sizeof(LockedRow) + key.size();
}

void LockedRowTracker::record_volatile_read(const sql::Table& table) {
  last_read_indexes_[table.name] = result_row_count_;
  check_volatile_reads();
}

void LockedRowTracker::check_volatile_reads() {
  for (const auto& [table_name, result_index] : last_read_indexes_) {
    if (result_index >= checked_row_count_ && writes_->has_table(table_name))
      refuse_fetch(table_name == sql::kFunctionListName
                       ? "fetching from a query that calls a stored function, after a change of a function,"
                       : "fetching from a query whose volatile function reads a table that has changed since "
                         "its start");
  }
}

void LockedRowTracker::refuse_fetch(std::string_view construct) {
  has_refused_fetch_ = true;
  sql::throw_unsupported(construct);
}

void LockedRowTracker::read_original_rows(const RunContext& run) {
  TreeStore store(run);
  for (; unread_count_ > 0; --unread_count_) {
    LockedRow& row = rows_[rows_.size() - unread_count_];
    row.content_hash = hash_stored_row(store, row.tree, row.key);
  }
}

void LockedRowTracker::check_next_result_row(const RunContext* run) {
  check_volatile_reads();
  std::optional<TreeStore> store;
  if (run != nullptr) store.emplace(*run);
  for (; !rows_.empty() && rows_.front().result_index == checked_row_count_; rows_.pop_front()) {
    const LockedRow& row = rows_.front();
    // A schema change is not among the written rows.
    if (writes_->has_row(row.tree, row.key) ||
        (store && hash_stored_row(*store, row.tree, row.key) != row.content_hash))
      refuse_fetch("fetching a row that the transaction has changed since the start of a locking query");
    memory_size_ -= sizeof(LockedRow) + row.key.size();
  }
  unread_count_ = std::min(unread_count_, rows_.size());
  ++checked_row_count_;
}

}  // namespace redoguard
