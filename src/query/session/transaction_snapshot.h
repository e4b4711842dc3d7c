#pragma once

#include "query/session/savepoint.h"
#include "query/session/session_context.h"
#include "query/sql/types/decompression_batch.h"
#include "query/tree/savepoint_pages.h"
#include "query/tree/snapshot_page_access.h"

namespace redoguard {

// Waits for the values of `references`, and throws sql::SqlError. `snapshot` tells deleted from damaged ones.
[[nodiscard]] std::vector<SharedBytes> fetch_stored_values(SessionContext& context,
                                                           std::span<const ValueReference> references,
                                                           const CommitPoint& snapshot);

// The snapshot of one transaction. It opens at the first page read, so statements without a table need none.
// Methods, and the pages that they return, may wait and throw sql::SqlError.
class TransactionSnapshot {
 public:
  struct SavedSnapshot {
    std::optional<CommitPoint> commit_point;
    std::shared_ptr<const void> registration;
  };

  explicit TransactionSnapshot(SessionContext& context) : context_(context) {}

  // With the transaction's changes.
  [[nodiscard]] const RunContext& get_run();
  // Without the transaction's changes. Must be destroyed before release_snapshot.
  [[nodiscard]] std::unique_ptr<SnapshotPageAccess> make_unchanged_pages();
  [[nodiscard]] size_t get_changed_page_count() const {
    return (pages_ ? pages_->get_private_page_count() : 0) + (overlay_ ? overlay_->get_page_count() : 0);
  }
  // Called before each write with the innermost savepoint, if any, so that undo_changes can undo the write.
  void prepare_undo(const Savepoint* savepoint);
  // Undoes the writes since `savepoint` for which prepare_undo was called.
  void undo_changes(const Savepoint& savepoint);
  // Undoes all writes, and keeps the snapshot.
  void discard_changes();
  // Opens the snapshot and keeps it until the transaction ends, because a result depends on it.
  Scn pin_snapshot();
  // Like pin_snapshot, for an SCN that the client sees. No later statement may read another state.
  Scn reveal_scn();
  // Moves a pinned snapshot forward to exactly `scn`, unless it is already at or above it.
  void advance_to_scn(Scn scn);
  [[nodiscard]] bool is_scn_revealed() const { return is_scn_revealed_; }
  [[nodiscard]] bool is_pinned() const { return is_pinned_; }
  // Whether the client has received no response since the snapshot was opened.
  [[nodiscard]] bool is_from_current_request() const { return opening_flush_count_ == context_.flush_count; }
  // Waits until this instance has reached `scn`, so that the next snapshot includes it. Returns the SCN
  // reached.
  Scn wait_for_scn(Scn scn);
  // Waits until everything that was read may be revealed to the client.
  void confirm_reads();
  // Like confirm_reads, and also without an open snapshot requires that this instance may answer reads.
  void confirm_lease();

  // Drops a snapshot that served only for planning, so that the next statement sees later commits.
  void release_unpinned_snapshot();
  void release_snapshot();
  [[nodiscard]] SavedSnapshot save_snapshot() const { return {commit_point_, registration_}; }
  // Like release_snapshot, for a pinned snapshot without changes whose reads are confirmed.
  [[nodiscard]] SavedSnapshot take_snapshot();
  void restore_snapshot(SavedSnapshot saved_snapshot);

 private:
  const CommitPoint& open_snapshot();
  PageReadAhead::Waiter start_page_fetch(std::span<const PageId> page_ids);
  ValueReadAhead::Waiter start_value_fetch(std::span<const ValueReference> references);
  void record_reads(const std::vector<SnapshotPagePointer>& pages);
  std::vector<SnapshotPagePointer> fetch_pages(std::span<const PageId> page_ids);

  SessionContext& context_;
  std::optional<CommitPoint> commit_point_;
  std::shared_ptr<const void> registration_;
  std::unique_ptr<SnapshotPageAccess> pages_;
  std::unique_ptr<SavepointPages> overlay_;  // Over `pages_`, from the first write inside a savepoint on.
  std::vector<uint64_t> level_numbers_;      // The Savepoint::number of each level of `overlay_`.
  std::optional<sql::DecompressionBatch::Registration>
      decompression_;  // Of the values that a scan has reached.
  ScnVector dependencies_;
  std::optional<uint64_t> opening_flush_count_;  // Absent for a restored snapshot.
  bool is_pinned_ = false;
  bool is_scn_revealed_ = false;
};

// Throws 55000 if `commit_point` is too old for max_standby_lag.
void check_standby_lag(const SessionContext& context, const CommitPoint& commit_point);
// Waits for Engine::confirm_read, and throws its error.
void confirm_read(SessionContext& context, const CommitPoint& commit_point, const ScnVector& dependencies);

}  // namespace redoguard
