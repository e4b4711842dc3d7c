#pragma once

#include "query/session/program.h"
#include "query/session/reservation_table.h"

namespace redoguard {

[[nodiscard]] ReservationKey get_leaf_key(PageId page_id);

// Records which rows and leaves the statements of one program read, and which reservations block their
// writes.
class RecordingPageAccess final : public PageAccess {
 public:
  // Each list of keys or leaves is cut off after this many and one more.
  static constexpr size_t kMaxKeyCount = 256;
  // A preview that reads more pages throws StatementStopped.
  static constexpr size_t kMaxPreviewPageCount = 1024;

  RecordingPageAccess(PageAccess& pages, const ReservationTable& reservations,
                      const ReservationRequest& request)
      : pages_(pages), reservations_(reservations), request_(request) {}

  // Returns the pages on which the statement must run, which record nothing if nothing is needed.
  [[nodiscard]] PageAccess& start_statement(const ProgramStatement& statement, const sql::Plan& plan);
  void finish_statement();

  // Of the last statement, if it is verified.
  [[nodiscard]] const std::vector<PageId>& get_read_leaves() const { return read_leaves_; }
  // For a preview, what its statements reserve. For a commit, the reservations that block it.
  [[nodiscard]] std::vector<ReservationKey>& get_needed_keys() { return needed_keys_; }

  const Page* read_page(PageId page_id) override;
  const Page* open_page_for_write(PageId page_id) override;
  void record_row_access(uint64_t tree_stamp, ByteSpan key) override;
  const Page* read_hint(PageId page_id) override { return pages_.read_hint(page_id); }
  const Page* format_page(PageId page_id) override { return pages_.format_page(page_id); }
  void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) override {
    pages_.write_bytes(page_id, offset, bytes);
  }
  void append_annotation(ByteSpan bytes) override { pages_.append_annotation(bytes); }
  void prefetch_pages(std::span<const PageId> page_ids) override { pages_.prefetch_pages(page_ids); }
  void report_changed_hint(PageId page_id) override { pages_.report_changed_hint(page_id); }
  void report_split(PageId page_id, PageId sibling_id) override { pages_.report_split(page_id, sibling_id); }
  bool release_pages() override { return pages_.release_pages(); }
  [[nodiscard]] bool is_incomplete() const override { return pages_.is_incomplete(); }
  [[nodiscard]] bool is_sliced() const override { return pages_.is_sliced(); }
  [[nodiscard]] bool is_new_page(PageId page_id) const override { return pages_.is_new_page(page_id); }
  void defer_action(std::optional<PageId> page_id, DeferredAction action) override {
    pages_.defer_action(page_id, std::move(action));
  }
  bool commit_separately(const std::function<void(PageAccess&)>& action) override {
    return pages_.commit_separately(action);
  }
  [[nodiscard]] StreamIndex get_stream() const override { return pages_.get_stream(); }
  [[nodiscard]] StreamIndex get_stream_count() const override { return pages_.get_stream_count(); }
  [[nodiscard]] uint64_t generate_random() override { return pages_.generate_random(); }

 private:
  void add_needed_key(ReservationKey key);
  void check_write(ReservationKey key);

  PageAccess& pages_;
  const ReservationTable& reservations_;
  const ReservationRequest& request_;
  size_t read_page_count_ = 0;
  std::vector<ReservationKey> needed_keys_;
  // Of the current statement.
  bool checks_writes_ = false;
  bool reserves_rows_ = false;
  bool records_leaves_ = false;
  bool has_row_access_ = false;
  std::vector<PageId> read_leaves_;
};

}  // namespace redoguard
