#pragma once

#include "query/program/program.h"
#include "query/program/reservation_table.h"

namespace redoguard {

[[nodiscard]] ReservationKey get_leaf_key(PageId page_id);

// Records which rows and leaves the statements of one program read, and which reservations block their
// writes.
class RecordingPageAccess final : public PageAccess, public RowObserver {
 public:
  // Each list of keys or leaves is cut off after this many and one more.
  static constexpr size_t kMaxKeyCount = 256;
  // A preview that reads more pages throws StatementStopped.
  static constexpr size_t kMaxPreviewPageCount = 1024;

  RecordingPageAccess(const RunContext& run, const ReservationTable& reservations,
                      const ReservationRequest& request)
      : run_(run),
        recording_run_{*this,      run.values,       run.changes, run.control,
                       run.stream, run.stream_count, this,        run.request_values},
        reservations_(reservations),
        request_(request) {}
  RecordingPageAccess(const RecordingPageAccess&) = delete;
  RecordingPageAccess& operator=(const RecordingPageAccess&) = delete;

  // Returns the context in which the statement must run, which records nothing if nothing is needed.
  [[nodiscard]] const RunContext& start_statement(const ProgramStatement& statement, const sql::Plan& plan);

  // Of the last statement, if it is verified.
  [[nodiscard]] const std::vector<PageId>& get_read_leaves() const { return read_leaves_; }
  // For a preview, what its statements reserve or wait for. For a commit, the reservations that block it.
  [[nodiscard]] std::vector<ReservationKey>& get_needed_keys() { return needed_keys_; }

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
  void add_needed_key(ReservationKey key);
  void reserve_scanned_leaf(PageId page_id, const Page& leaf, uint64_t tree_stamp);
  void check_leaf_of_new_row(PageId page_id);
  void check_write(ReservationKey key);

  const RunContext& run_;
  RunContext recording_run_;
  const ReservationTable& reservations_;
  const ReservationRequest& request_;
  size_t read_page_count_ = 0;
  std::vector<ReservationKey> needed_keys_;
  // Of the current statement.
  bool checks_writes_ = false;
  bool reserves_rows_ = false;
  bool records_leaves_ = false;
  bool reserves_leaves_ = false;       // A range scan also depends on the absence of rows.
  bool is_reserving_new_row_ = false;  // The last accessed row must wait for a reservation of its leaf.
  bool has_blocking_row_ = false;      // The program waits for a row of the last scanned leaf.
  std::optional<uint64_t> scanned_tree_stamp_;
  std::vector<PageId> read_leaves_;
};

}  // namespace redoguard
