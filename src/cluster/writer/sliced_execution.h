#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "cluster/writer/execution.h"
#include "common/fiber/generator.h"

namespace redoguard {

// One run of a large program, in slices between which other transactions commit. It pins and locks each page
// that it uses, and writes to private copies that commit_changes installs in one step.
//
// It takes pages in any order, so its waits for them are bounded. After a timeout the run is incomplete, and
// the scheduler pins the pages in ascending order before the next one.
//
// Destruction unwinds the program and touches no page.
class SlicedExecution final : public WriterPageAccess {
 public:
  enum class Progress : uint8_t { kRunnable, kWaitingForPage, kFinished };

  struct Dependencies {
    EventLoop& loop;
    const WriterSettings& settings;
    PageOwnership& ownership;
    ProgramExecutor& executor;
    Execution& short_execution;  // Idle whenever a slice runs.
    std::function<void()> commit_short_execution;
  };

  struct Outcome {
    bool should_commit = false;
    uint64_t wait_id = 0;  // See ProgramExecutor::get_wait_id.
    Bytes output;
    std::optional<std::string> damage;  // What a deferred action threw.
  };

  SlicedExecution(Dependencies dependencies, SharedBytes program);

  Progress run_slice();
  // Requires kFinished.
  [[nodiscard]] Outcome& get_outcome() { return outcome_; }
  // Requires kFinished. False while a load is under way that would overwrite a formatted page.
  [[nodiscard]] bool are_pages_owned() const;

  // Both release the locks and pins. roll_back_changes is allowed at any time, and no slice may follow it.
  void roll_back_changes() override;
  // Requires are_pages_owned, and a `stream` without records.
  void commit_changes(Scn scn, StreamWriter& stream) override;
  [[nodiscard]] uint64_t prepare_record() override { return record_size_; }

  const Page* read_page(PageId page_id) override;
  const Page* read_hint(PageId page_id) override;
  const Page* open_page_for_write(PageId page_id) override;
  const Page* format_page(PageId page_id) override;
  void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) override;
  void append_annotation(ByteSpan bytes) override;
  void prefetch_pages(std::span<const PageId> page_ids) override;
  // Ends the slice if its work is done.
  void count_work(size_t unit_count) override;
  [[nodiscard]] bool is_sliced() const override { return true; }
  [[nodiscard]] bool is_new_page(PageId page_id) const override;
  void defer_action(std::optional<PageId> page_id, Action action) override;
  bool commit_separately(const Action& action) override;

 private:
  struct LockedPage {
    WriterPage* page = nullptr;
    std::shared_ptr<Page> copy;  // nullptr unless the page is open for writing.
    PageWrites writes;
    bool is_written = false;

    [[nodiscard]] const Page* get_content() const { return copy ? copy.get() : page->content.get(); }
  };

  void run_program();
  void run_deferred_actions();
  void build_record();
  // Returns the page with one more pin, or nullptr after recording it as missing.
  WriterPage* acquire_page(PageId page_id, bool needs_content);
  [[nodiscard]] LockedPage* find_locked_page(PageId page_id) const;
  LockedPage* lock_page(PageId page_id, bool needs_content);
  void unlock_pages();

  Dependencies shared_;
  SharedBytes program_;
  Outcome outcome_;
  Progress progress_ = Progress::kRunnable;
  size_t slice_work_count_ = 0;
  size_t request_count_ = 0;             // Of the pages that the run requested one by one and waited for.
  std::vector<WriterPage*> short_pins_;  // Of the awaited page, and those of a separate transaction.
  std::deque<LockedPage> locked_pages_;
  absl::flat_hash_map<PageId, LockedPage*> locked_page_index_;
  LockedPage* last_written_ = nullptr;
  // Copies, because other transactions change the pages in place.
  absl::flat_hash_map<PageId, std::unique_ptr<Page>> hints_;
  std::deque<Action> deferred_actions_;
  std::deque<Bytes> annotation_parts_;
  uint64_t annotation_size_ = 0;
  uint64_t record_size_ = 0;
  Bytes frame_;          // The record, after room for the frame's header.
  Generator generator_;  // Last, so that the program is unwound first.
};

}  // namespace redoguard
