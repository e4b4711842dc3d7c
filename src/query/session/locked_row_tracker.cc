#include "query/session/locked_row_tracker.h"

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

void LockedRowTracker::read_original_rows(const RunContext& run) {
  TreeStore store(run);
  for (; unread_count_ > 0; --unread_count_) {
    LockedRow& row = rows_[rows_.size() - unread_count_];
    row.content_hash = hash_stored_row(store, row.tree, row.key);
  }
}

void LockedRowTracker::check_next_result_row(const RunContext* run) {
  std::optional<TreeStore> store;
  if (run != nullptr) store.emplace(*run);
  for (; !rows_.empty() && rows_.front().result_index == checked_row_count_; rows_.pop_front()) {
    const LockedRow& row = rows_.front();
    if (store && hash_stored_row(*store, row.tree, row.key) != row.content_hash)
      sql::throw_unsupported(
          "fetching a row that the transaction has changed since the start of a locking query");
    memory_size_ -= sizeof(LockedRow) + row.key.size();
  }
  unread_count_ = std::min(unread_count_, rows_.size());
  ++checked_row_count_;
}

}  // namespace redoguard
