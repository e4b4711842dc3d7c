#pragma once

#include "cluster/writer/page_writes.h"
#include "cluster/writer/writer_run.h"

namespace redoguard {

// One uninterrupted run of a program. It changes the writer's pages in place and can undo that. The object is
// reused, so that a run allocates nothing but new pages.
class ShortRun final : public WriterRun {
 public:
  ShortRun(EventLoop& loop, StreamIndex stream, StreamIndex stream_count, PageOwnership& ownership)
      : WriterRun(loop, stream, stream_count), ownership_(ownership) {}

  // After `max_work_count` units of work every page counts as missing. So does a page whose lock
  // forbids the access. Without a `transaction`, the run reads no values.
  void start_run(size_t max_work_count, WriterTransaction* transaction);
  // Runs the program of the transaction, and ends it early at the work limit.
  ProgramOutcome execute_program(ProgramExecutor& executor, std::optional<size_t> batch_index, Bytes& output);
  void roll_back_changes() override;
  [[nodiscard]] uint64_t prepare_record() override;
  void commit_changes(Scn scn, Bytes& frame) override;

  // Two reasons for is_incomplete.
  [[nodiscard]] size_t get_work_count() const { return work_count_; }
  [[nodiscard]] bool exceeds_work_limit() const { return work_count_ > max_work_count_; }
  [[nodiscard]] bool needs_locked_page() const { return locked_page_ != nullptr; }
  // The first one. Requires needs_locked_page.
  [[nodiscard]] const WriterPage& get_locked_page() const { return *locked_page_; }

  const Page* read_page(PageId page_id) override;
  const Page* read_hint(PageId page_id) override;
  const Page* open_page_for_write(PageId page_id) override;
  const Page* format_page(PageId page_id) override;
  void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) override;
  void append_annotation(ByteSpan bytes) override { annotation_.append(bytes); }
  // Only for the page of the last write, so that it costs no lookup.
  [[nodiscard]] bool is_new_page(PageId page_id) const override {
    return last_written_ != nullptr && last_written_->writes.is_format() &&
           last_written_->page->page_id == page_id;
  }
  void prefetch_pages(std::span<const PageId> page_ids) override { ownership_.prefetch_entries(page_ids); }
  std::optional<ByteSpan> read_value(const ValueReference& reference) override;
  void prefetch_values(std::span<const ValueReference> references) override;
  void count_work(size_t unit_count) override;
  [[nodiscard]] size_t get_max_plain_leaf_count() const override {
    return ownership_.get_max_plain_leaf_count();
  }
  [[nodiscard]] bool should_skip_optional_page(PageId page_id) override {
    return transaction_ != nullptr && is_optional_page_damaged(*transaction_, ownership_, page_id);
  }
  void defer_action(std::optional<PageId> /*page_id*/, Action action) override { action(get_context()); }

 private:
  struct WrittenPage {
    WriterPage* page = nullptr;
    std::shared_ptr<Page> replaced_content;  // What a rollback of the format restores.
    PageWrites writes;
  };
  struct UndoEntry {
    char* destination;
    size_t size;
  };

  // The page counts as missing if its lock exceeds `max_lock`.
  const Page* use_page(PageId page_id, PageLock max_lock);
  void record_use(WriterPage& page);
  WrittenPage& get_written_page(WriterPage& page);
  void finish_run();

  PageOwnership& ownership_;
  WriterTransaction* transaction_ = nullptr;
  uint64_t number_ = 0;
  size_t work_count_ = 0;
  size_t max_work_count_ = 0;
  PageLock max_read_lock_ = PageLock::kWrite;
  const WriterPage* locked_page_ = nullptr;
  std::vector<WrittenPage> written_pages_;  // Entries past written_count_ only keep their capacity.
  size_t written_count_ = 0;
  WrittenPage* last_written_ = nullptr;
  std::vector<UndoEntry> undo_entries_;
  Bytes undo_bytes_;
  Bytes annotation_;
  uint64_t record_size_ = 0;
};

}  // namespace redoguard
