#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "cluster/writer/part_pacer.h"
#include "cluster/writer/prepared_pages.h"
#include "cluster/writer/short_run.h"
#include "cluster/writer/writer_context.h"
#include "common/fiber/generator.h"
#include "common/protocol/unlocked_pages.h"

namespace redoguard {

// One run of a large program, in slices between which other transactions commit. It pins and locks each page
// that it uses, and writes to private copies that commit_changes installs in one step. Only pages to which
// nothing refers before that step may be installed earlier, by the parts of record_parts.h.
//
// Destruction unwinds the program and touches no page.
class SlicedRun final : public WriterRun, public UnlockedPages {
 public:
  enum class Progress : uint8_t { kRunnable, kWaiting, kEnded };

  SlicedRun(WriterContext& writer, ShortRun& short_run, WriterTransaction& transaction);

  // No slice may follow kEnded.
  Progress run_slice();
  // Whether the last slice did any work.
  [[nodiscard]] bool has_advanced() const { return slice_work_count_ > 0; }
  // The page that the run waits for, if another instance may hold it.
  [[nodiscard]] std::optional<PageId> get_requested_page() const;
  // The SCN of the first part, until the run commits.
  [[nodiscard]] std::optional<Scn> get_first_part_scn() const { return first_part_scn_; }
  // Whether the appliers may have ended the retention of the parts before a record with the next SCN.
  [[nodiscard]] bool have_parts_expired() const;

  // These three require kEnded. Outcome and output are valid unless the run has failed or is incomplete.
  [[nodiscard]] const std::optional<CommitResult>& get_failure() const { return failure_; }
  [[nodiscard]] const ProgramOutcome& get_outcome() const { return outcome_; }
  [[nodiscard]] ByteSpan get_output() const { return output_; }

  // Repeats the check of row locks, which may change the outcome. The commit must follow in the same step.
  void confirm_row_locks() {
    if (outcome_.should_commit) writer_.executor.confirm_sliced_commit(outcome_, output_);
  }

  // Both release the locks and pins. roll_back_changes is allowed at any time, and no slice may follow it.
  void roll_back_changes() override;
  // Requires a `frame` without records, which it replaces, because the record is too large to be copied.
  void commit_changes(Scn scn, Bytes& frame) override;
  [[nodiscard]] uint64_t prepare_record() override { return record_size_; }

  const Page* read_page(PageId page_id) override;
  const Page* read_hint(PageId page_id) override;
  const Page* open_page_for_write(PageId page_id) override;
  const Page* format_page(PageId page_id) override;
  void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) override;
  void prefetch_pages(std::span<const PageId> page_ids) override;
  std::optional<ByteSpan> read_value(const ValueReference& reference) override;
  void prefetch_values(std::span<const ValueReference> references) override;
  void append_annotation(ByteSpan bytes) override;
  [[nodiscard]] bool is_new_page(PageId page_id) const override;
  void report_unused_page(PageId page_id, size_t withheld_size) override {
    unused_page_ = {page_id, withheld_size};
  }
  // Ends the slice if its work is done, and the run if it holds too much memory.
  void count_work(size_t unit_count) override;
  void count_memory(int64_t size_delta) override { overlay_size_ += size_delta; }
  [[nodiscard]] size_t get_max_plain_leaf_count() const override {
    return writer_.ownership.get_max_plain_leaf_count();
  }
  // A page that was only read keeps its lock, but may lose its content.
  bool release_memory() override;
  [[nodiscard]] bool is_sliced() const override { return true; }
  [[nodiscard]] bool should_skip_optional_page(PageId page_id) override {
    return is_optional_page_damaged(transaction_, writer_.ownership, page_id);
  }
  void defer_action(std::optional<PageId> page_id, Action action) override;
  bool commit_separately(const Action& action) override;

  [[nodiscard]] bool start_preparation() override;
  [[nodiscard]] bool read_committed_pages(Reader read) override;
  void prepare_copy(PageId page_id) override;
  [[nodiscard]] bool has_own_change(PageId page_id) const override;
  void finish_preparation() override;

 private:
  struct LockedPage {
    WriterPage* page = nullptr;
    std::shared_ptr<Page> copy;  // nullptr unless the page is open for writing.
    PageWrites writes;
    bool is_written = false;
    bool holds_content = false;  // The content of `page` counts in memory_size_.
    uint32_t release_count = 0;  // That of the run when it last used the page.
    bool is_unused = false;      // These two are from report_unused_page.
    uint16_t withheld_size = 0;

    [[nodiscard]] const Page* get_content() const { return copy ? copy.get() : page->content.get(); }
  };

  void run_program();
  void run_deferred_actions();
  // Fails the run unless the sites have room for its remaining new pages and a record of `record_size`.
  void check_disk_space(uint64_t record_size, uint64_t parts_size);
  void write_parts();
  void withhold_annotation();
  // Commits one byte of withheld_annotation_ as a part, if the last part is a quarter of the horizon old.
  void renew_part_retention();
  // In SCNs; 0 without a part.
  [[nodiscard]] uint64_t get_last_part_age() const;
  // Commits the changes of `pages`, which have `changes_size` bytes, and `annotation`.
  void commit_part(std::span<LockedPage* const> pages, uint64_t changes_size, ByteSpan annotation);
  void wait_for_pacer(Timer& poll_timer);
  static void install_copy(LockedPage& locked, Scn scn, const ScnVector& dependencies);
  void build_record();
  void wait_for_event();
  // Does not return: the run is destroyed without another slice.
  void fail_run(CommitOutcome outcome, std::string reason);
  [[nodiscard]] CommitOutcome classify_value_failure(const Error& error) const;
  // Returns the page with one more pin, or nullptr after recording it as missing.
  WriterPage* acquire_page(PageId page_id, bool needs_content);
  // Returns the readable page with one more pin.
  WriterPage& wait_for_page(PageId page_id);
  void collect_missing_page(PageId page_id);
  // Adds the pages that `short_run_` has missed to separate_pins_. Returns false if this run is incomplete.
  bool acquire_separate_pages();
  void release_separate_pins();
  [[nodiscard]] bool should_collect_missing_pages() const;
  [[nodiscard]] LockedPage* find_locked_page(PageId page_id) const;
  LockedPage* lock_page(PageId page_id, bool needs_content);
  Page& attach_copy(LockedPage& locked, std::shared_ptr<Page> copy);
  void unlock_pages();

  WriterContext& writer_;
  ShortRun& short_run_;
  WriterTransaction& transaction_;
  ProgramOutcome outcome_;
  Bytes output_;
  std::optional<CommitResult> failure_;
  Progress progress_ = Progress::kRunnable;
  size_t slice_work_count_ = 0;

  size_t request_count_ = 0;  // Of the pages that the run requested one by one and waited for.
  WriterPage* awaited_page_ = nullptr;
  absl::flat_hash_set<PageId> missing_page_index_;
  std::vector<WriterPage*> separate_pins_;  // For the separate transaction that is being tried.
  std::deque<LockedPage> locked_pages_;
  absl::flat_hash_map<PageId, LockedPage*> locked_page_index_;
  LockedPage* last_written_ = nullptr;
  // Copies, because other transactions change the pages in place.
  absl::flat_hash_map<PageId, std::unique_ptr<Page>> hints_;
  PreparedPages prepared_pages_{writer_.ownership};
  uint32_t preparation_count_ = 0;

  uint64_t memory_size_ = 0;   // Of locks, pages, copies and hints.
  uint64_t overlay_size_ = 0;  // From count_memory.
  uint32_t release_count_ = 1;
  uint64_t recent_size_ = 0;               // Of the pages and values that were used since the last release.
  std::vector<LockedPage*> recent_pages_;  // Used since the last release.
  std::vector<LockedPage*> older_pages_;   // Used before it.
  bool has_discarded_content_ = false;

  std::deque<Action> deferred_actions_;
  std::deque<Bytes> annotation_chunks_;
  // Follows the annotation of write_parts, and precedes that of the deferred actions.
  Bytes withheld_annotation_;
  uint64_t annotation_size_ = 0;                          // Of annotation_chunks_ and withheld_annotation_.
  std::optional<std::pair<PageId, size_t>> unused_page_;  // The arguments of the last report_unused_page.
  PartPacer pacer_;
  std::optional<Scn> first_part_scn_;
  Scn last_part_scn_;
  bool has_written_parts_ = false;  // All that precede withheld_annotation_.
  bool has_retention_gap_ = false;  // have_parts_expired() held for one of the parts.
  uint64_t record_size_ = 0;
  uint64_t new_page_count_ = 0;  // Formatted, and in no part.
  Bytes frame_;                  // The record, after room for the frame's header.
  Generator generator_;          // Last, so that the program is unwound first.
};

}  // namespace redoguard
