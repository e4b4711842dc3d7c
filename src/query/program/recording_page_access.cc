#include "query/program/recording_page_access.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "query/tree/node.h"

namespace redoguard {
namespace {

bool is_leaf(const Page* page) {
  return page != nullptr && load_field<PageType>(*page, 0) == PageType::kNode && Node(*page).get_level() == 0;
}

ReservationKey get_row_key(uint64_t tree_stamp, ByteSpan key) { return absl::HashOf(tree_stamp, key); }

}  // namespace

ReservationKey get_leaf_key(PageId page_id) { return absl::HashOf(page_id); }

const RunContext& RecordingPageAccess::start_statement(const ProgramStatement& statement,
                                                       const sql::Plan& plan) {
  const bool is_preview = request_.kind == ProgramKind::kPreview;
  checks_writes_ = !is_preview && !reservations_.is_empty() && !request_.ignores_reservations &&
                   plan.kind != sql::StatementKind::kSelect;
  reserves_rows_ = is_preview && statement.reserves_rows;
  records_leaves_ = reserves_rows_ || statement.action == StatementAction::kVerify;
  reserves_leaves_ = reserves_rows_ && sql::is_range_scan(plan);
  is_reserving_new_row_ = false;
  scanned_tree_stamp_.reset();
  read_leaves_.clear();
  return is_preview || checks_writes_ || records_leaves_ ? recording_run_ : run_;
}

const Page* RecordingPageAccess::read_page(PageId page_id) {
  if (request_.kind == ProgramKind::kPreview && ++read_page_count_ > kMaxPreviewPageCount) {
    throw StatementStopped{ProgramStatus::kNeedsSession};
  }
  const Page* page = run_.pages.read_page(page_id);
  if (!records_leaves_ || !is_leaf(page)) return page;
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
  add_needed_key(get_leaf_key(page_id));
  has_blocking_row_ = false;
  // An owner with a claim could deadlock on a row outside the bounds of its scan.
  if (reservations_.is_empty() || reservations_.has_claim(request_.owner_id)) return;
  const Node node(leaf);
  for (size_t index = 0; index < node.get_entry_count(); ++index)
    record_scanned_row(tree_stamp, node.get_entry(index).key);
}

void RecordingPageAccess::record_scanned_row(uint64_t tree_stamp, ByteSpan key) {
  if (scanned_tree_stamp_ != tree_stamp || has_blocking_row_) return;
  const ReservationKey row_key = get_row_key(tree_stamp, key);
  has_blocking_row_ = reservations_.is_claimed_by_other(row_key, request_.owner_id);
  if (has_blocking_row_) add_needed_key(row_key);
}

void RecordingPageAccess::check_leaf_of_new_row(PageId page_id) {
  const ReservationKey leaf_key = get_leaf_key(page_id);
  if (is_reserving_new_row_ && reservations_.blocks_read(leaf_key, request_.owner_id))
    add_needed_key(leaf_key);
}

const Page* RecordingPageAccess::open_page_for_write(PageId page_id) {
  if (checks_writes_) check_write(get_leaf_key(page_id));
  return run_.pages.open_page_for_write(page_id);
}

void RecordingPageAccess::record_row_access(uint64_t tree_stamp, ByteSpan key) {
  const ReservationKey row_key = get_row_key(tree_stamp, key);
  if (checks_writes_) check_write(row_key);
  if (!reserves_rows_) return;
  add_needed_key(row_key);
  is_reserving_new_row_ = !reservations_.is_claimed_by(row_key, request_.owner_id);
  // If the row is in the leaf of the previous one, TreeStore does not call read_page again.
  if (!read_leaves_.empty()) check_leaf_of_new_row(read_leaves_.back());
}

void RecordingPageAccess::add_needed_key(ReservationKey key) {
  if (needed_keys_.size() <= kMaxKeyCount && std::ranges::find(needed_keys_, key) == needed_keys_.end()) {
    needed_keys_.push_back(key);
  }
}

void RecordingPageAccess::check_write(ReservationKey key) {
  if (reservations_.is_claimed_by_other(key, request_.owner_id)) add_needed_key(key);
}

}  // namespace redoguard
