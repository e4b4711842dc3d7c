#pragma once

#include "writer/page_ownership.h"

namespace redoguard {

// One run of a program on the writer's own pages. It changes them in place and can undo that. The object is
// reused, so that a run allocates nothing but new pages.
class Execution final : public PageAccess {
 public:
  struct Split {
    PageId page_id;
    PageId sibling_id;
  };

  Execution(EventLoop& loop, ThreadIndex thread, ThreadIndex thread_count)
      : loop_(loop), thread_(thread), thread_count_(thread_count) {}

  // Each run ends with roll_back_changes or commit_changes.
  void start_run(PageOwnership& ownership);
  void roll_back_changes();
  // Merges the written ranges and returns the size of the record. Required before commit_changes.
  [[nodiscard]] uint64_t prepare_record();
  // Appends the record to `frame`, stamps the pages, and adds `scn` to the dependencies.
  void commit_changes(Scn scn, Bytes& frame);

  [[nodiscard]] bool has_changes() const { return written_count_ > 0; }
  [[nodiscard]] const ScnVector& get_dependencies() const { return dependencies_; }
  [[nodiscard]] std::span<WriterPage* const> get_used_pages() const { return used_pages_; }
  [[nodiscard]] std::span<const PageId> get_missing_pages() const { return missing_pages_; }
  // These two list only the first few of a large transaction.
  [[nodiscard]] std::span<const PageId> get_changed_hints() const { return changed_hints_; }
  [[nodiscard]] std::span<const Split> get_splits() const { return splits_; }

  const Page* read_page(PageId page_id) override;
  const Page* read_hint(PageId page_id) override;
  const Page* open_page_for_write(PageId page_id) override;
  const Page* format_page(PageId page_id) override;
  void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) override;
  void append_annotation(ByteSpan bytes) override { annotation_.append(bytes); }
  void prefetch_pages(std::span<const PageId> page_ids) override { ownership_->prefetch_entries(page_ids); }
  void report_changed_hint(PageId page_id) override;
  void report_split(PageId page_id, PageId sibling_id) override;
  [[nodiscard]] bool is_incomplete() const override { return !missing_pages_.empty(); }
  [[nodiscard]] ThreadIndex get_thread() const override { return thread_; }
  [[nodiscard]] ThreadIndex get_thread_count() const override { return thread_count_; }
  [[nodiscard]] uint64_t generate_random() override { return loop_.generate_random(); }

 private:
  struct WrittenPage {
    WriterPage* page = nullptr;
    bool is_format = false;
    std::shared_ptr<Page> replaced_content;  // What a rollback of the format restores.
    std::vector<ByteRangeHeader> ranges;
  };
  struct UndoEntry {
    char* destination;
    size_t size;
  };

  WriterPage* use_page(PageId page_id);
  void record_use(WriterPage& page);
  WrittenPage& get_written_page(WriterPage& page);
  void finish_run();

  EventLoop& loop_;
  ThreadIndex thread_;
  ThreadIndex thread_count_;
  PageOwnership* ownership_ = nullptr;
  uint64_t number_ = 0;
  ScnVector dependencies_;
  std::vector<WriterPage*> used_pages_;
  std::vector<PageId> missing_pages_;
  std::vector<PageId> changed_hints_;
  std::vector<Split> splits_;
  std::vector<WrittenPage> written_pages_;  // Entries past written_count_ only keep their capacity.
  size_t written_count_ = 0;
  WrittenPage* last_written_ = nullptr;
  std::vector<UndoEntry> undo_entries_;
  Bytes undo_bytes_;
  Bytes annotation_;
  uint64_t record_size_ = 0;
};

}  // namespace redoguard
