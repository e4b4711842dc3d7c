#include "query/program/recording_page_access.h"

#include <algorithm>

#include "query/tree/node.h"

namespace redoguard {
namespace {

// Whether PostgreSQL makes such a statement wait for the row locks of its tables.
bool needs_table_lock(sql::StatementKind kind) {
  return kind > sql::StatementKind::kCreateTable && kind != sql::StatementKind::kCreateIndex;
}

}  // namespace

const RunContext& RecordingPageAccess::start_statement(const ProgramStatement& statement,
                                                       const sql::Plan& plan) {
  const bool is_locking_read = request_.kind == ProgramKind::kLockingRead;
  locks_tables_ = checks_locks_ && needs_table_lock(plan.kind);
  checks_writes_ = checks_locks_ && lock_table_.may_have_reservations() && !request_.ignores_reservations &&
                   plan.kind != sql::StatementKind::kSelect;
  reserves_rows_ = is_locking_read && statement.reserves_rows && !request_.ignores_reservations;
  records_leaves_ = reserves_rows_ || statement.action == StatementAction::kVerify;
  reserves_leaves_ = reserves_rows_ && sql::is_range_scan(plan);
  is_reserving_new_row_ = false;
  scanned_tree_stamp_.reset();
  read_leaves_.clear();
  return is_locking_read || checks_writes_ || locks_tables_ || records_leaves_ ? recording_run_ : run_;
}

const Page* RecordingPageAccess::read_page(PageId page_id) {
  if (request_.kind == ProgramKind::kLockingRead && ++read_page_count_ > kMaxLockingReadPageCount) {
    throw StatementStopped{ProgramStatus::kNeedsSession};
  }
  const Page* page = run_.pages.read_page(page_id);
  if (!records_leaves_ || page == nullptr || !is_page_with_rows(*page)) return page;
  if (read_leaves_.size() <= kMaxKeyCount) read_leaves_.push_back(page_id);
  // An index scan also reads leaves of the table, but reserves those rows by key.
  const uint64_t tree_stamp = load_field<NodeHeader>(*page, 0).tree_stamp;
  if (reserves_leaves_ && !scanned_tree_stamp_) scanned_tree_stamp_ = tree_stamp;
  if (scanned_tree_stamp_ == tree_stamp) {
    reserve_scanned_leaf(page_id, *page, tree_stamp);
  } else {
    check_leaf_of_new_row(page_id);
  }
  return page;
}

void RecordingPageAccess::reserve_scanned_leaf(PageId page_id, const Page& leaf, uint64_t tree_stamp) {
  add_reservation(get_leaf_key(page_id));
  has_blocking_row_ = false;
  // An owner with a claim could deadlock on a row outside the bounds of its scan.
  if (lock_table_.is_empty() || lock_table_.has_claim(request_.owner_id)) return;
  const Node node(leaf);
  for (size_t index = 0; index < node.get_entry_count(); ++index)
    record_scanned_row(tree_stamp, node.get_entry(index).key);
}

void RecordingPageAccess::record_scanned_row(uint64_t tree_stamp, ByteSpan key) {
  if (scanned_tree_stamp_ != tree_stamp || has_blocking_row_) return;
  const LockKey row_key = get_row_key(tree_stamp, key);
  has_blocking_row_ = lock_table_.has_conflict(make_table_request(request_), Lock::make_reservation(row_key));
  if (has_blocking_row_) add_reservation(row_key);
}

void RecordingPageAccess::check_leaf_of_new_row(PageId page_id) {
  const LockKey leaf_key = get_leaf_key(page_id);
  if (is_reserving_new_row_ && lock_table_.is_reserved_by_other(leaf_key, request_.owner_id))
    add_reservation(leaf_key);
}

const Page* RecordingPageAccess::open_page_for_write(PageId page_id) {
  if (checks_writes_) check_write(get_leaf_key(page_id));
  return run_.pages.open_page_for_write(page_id);
}

void RecordingPageAccess::record_row_access(uint64_t tree_stamp, ByteSpan key) {
  const LockKey row_key = get_row_key(tree_stamp, key);
  if (locks_tables_ && tree_stamp == kCatalogTree.stamp)
    lock_recorder_.add_lock({get_table_key(key), LockKind::kTable});
  if (checks_writes_) check_write(row_key);
  if (!reserves_rows_) return;
  add_reservation(row_key);
  is_reserving_new_row_ = !lock_table_.is_claimed_by(Lock::make_reservation(row_key), request_.owner_id);
  // If the row is in the leaf of the previous one, TreeStore does not call read_page again.
  if (!read_leaves_.empty()) check_leaf_of_new_row(read_leaves_.back());
}

void RecordingPageAccess::add_reservation(LockKey key) {
  if (std::ranges::find(reserved_keys_, key) != reserved_keys_.end()) return;
  if (reserved_keys_.size() < kMaxKeyCount) {
    reserved_keys_.push_back(key);
    lock_recorder_.add_lock(Lock::make_reservation(key));
  } else if (request_.kind == ProgramKind::kLockingRead) {
    throw StatementStopped{ProgramStatus::kNeedsSession};
  }
}

void RecordingPageAccess::check_write(LockKey key) {
  if (lock_table_.is_reserved_by_other(key, request_.owner_id) ||
      lock_table_.has_remote_conflict(Lock::make_reservation(key)))
    add_reservation(key);
}

}  // namespace redoguard
