#pragma once

#include "query/program/row_lock_recorder.h"

namespace redoguard {

// Records the leaves that the statements of one program read, and adds what follows from their accesses to a
// RowLockRecorder: the reservations of a retry, those that block a write, and the tables of a schema change.
class RecordingPageAccess final : public PageAccess, public RowObserver {
 public:
  // Each list of keys or leaves is cut off after this many and one more.
  static constexpr size_t kMaxKeyCount = 256;
  // A locking read that reads more pages throws StatementStopped.
  static constexpr size_t kMaxLockingReadPageCount = 1024;

  RecordingPageAccess(const RunContext& run, const RowLockTable& lock_table, const LockRequest& request)
      : run_(run),
        recording_run_{*this,      run.values,       run.changes, run.control,
                       run.stream, run.stream_count, this,        run.request_values},
        lock_table_(lock_table),
        request_(request),
        lock_recorder_(lock_table, request),
        // Other transactions can take locks during a sliced run.
        checks_locks_(request.kind == ProgramKind::kCommit &&
                      (!lock_table.is_empty() || run.control.is_sliced())) {}
  RecordingPageAccess(const RecordingPageAccess&) = delete;
  RecordingPageAccess& operator=(const RecordingPageAccess&) = delete;

  // Returns the context in which the statement must run, which records nothing if nothing is needed.
  [[nodiscard]] const RunContext& start_statement(const ProgramStatement& statement, const sql::Plan& plan);

  // For sql::ExecutionContext::lock_observer.
  [[nodiscard]] sql::RowLockObserver* prepare_lock_observer(const ProgramStatement& statement,
                                                            const sql::Plan& plan) {
    const bool takes_locks = statement.locks_rows && request_.kind == ProgramKind::kLockingRead;
    if (!takes_locks && request_.kind == ProgramKind::kLockingRead &&
        (plan.may_lock_in_routine || plan.may_cascade) && statement.action == StatementAction::kReport)
      return &request_detector_;
    if (!takes_locks &&
        !(checks_locks_ && (statement.locks_rows || plan.kind != sql::StatementKind::kSelect)))
      return nullptr;
    lock_recorder_.start_statement(plan, statement.options.savepoint_number);
    return &lock_recorder_;
  }

  // Of the last statement, if it is verified.
  [[nodiscard]] const std::vector<PageId>& get_read_leaves() const { return read_leaves_; }
  [[nodiscard]] RowLockRecorder& get_lock_recorder() { return lock_recorder_; }

  const Page* read_page(PageId page_id) override;
  const Page* open_page_for_write(PageId page_id) override;
  void record_row_access(uint64_t tree_stamp, ByteSpan key) override;
  void record_scanned_row(uint64_t tree_stamp, ByteSpan key) override;
  const Page* read_hint(PageId page_id) override { return run_.pages.read_hint(page_id); }
  const Page* format_page(PageId page_id) override { return run_.pages.format_page(page_id); }
  void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) override {
    run_.pages.write_bytes(page_id, offset, bytes);
  }
  void prefetch_pages(std::span<const PageId> page_ids) override { run_.pages.prefetch_pages(page_ids); }

 private:
  void add_reservation(LockKey key);
  void reserve_scanned_leaf(PageId page_id, const Page& leaf, uint64_t tree_stamp);
  void check_leaf_of_new_row(PageId page_id);
  void check_write(LockKey key);

  const RunContext& run_;
  RunContext recording_run_;
  const RowLockTable& lock_table_;
  const LockRequest& request_;
  RowLockRecorder lock_recorder_;
  LockRequestDetector request_detector_;
  bool checks_locks_;
  size_t read_page_count_ = 0;
  std::vector<LockKey> reserved_keys_;
  // Of the current statement.
  bool checks_writes_ = false;
  bool locks_tables_ = false;
  bool reserves_rows_ = false;
  bool records_leaves_ = false;
  bool reserves_leaves_ = false;       // A range scan also depends on the absence of rows.
  bool is_reserving_new_row_ = false;  // The last accessed row must wait for a reservation of its leaf.
  bool has_blocking_row_ = false;      // The program waits for a row of the last scanned leaf.
  std::optional<uint64_t> scanned_tree_stamp_;
  std::vector<PageId> read_leaves_;
};

}  // namespace redoguard
