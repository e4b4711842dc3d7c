#pragma once

#include <absl/container/flat_hash_set.h>

#include "query/tree/page_layout.h"

namespace redoguard {

// Wraps a run, and finds its read SCN; see ResultMode.
class ReadScnTracker final : PageAccess {
 public:
  explicit ReadScnTracker(const RunContext& run)
      : pages_(run.pages), context_{*this,      run.values,       run.changes,      run.control,
                                    run.stream, run.stream_count, run.row_observer, run.request_values} {}
  ReadScnTracker(const ReadScnTracker&) = delete;
  ReadScnTracker& operator=(const ReadScnTracker&) = delete;

  [[nodiscard]] const RunContext& get_context() const { return context_; }
  [[nodiscard]] Scn get_read_scn() const { return read_scn_; }
  // Applying such a run could overwrite the versions at the read SCN before a session has registered them.
  [[nodiscard]] bool has_many_changes() const { return changed_page_ids_.size() > kMaxChangedPageCount; }

 private:
  static constexpr size_t kMaxChangedPageCount = 256;

  PageId record_change(PageId page_id) {
    if (!has_many_changes()) changed_page_ids_.insert(page_id);
    return page_id;
  }
  const Page* record_page(const Page* page) {
    if (page != nullptr && load_field<PageType>(*page, 0) != PageType::kAllocation)
      read_scn_ = std::max(read_scn_, page->header.scn);
    return page;
  }

  const Page* read_page(PageId page_id) override { return record_page(pages_.read_page(page_id)); }
  const Page* read_hint(PageId page_id) override { return pages_.read_hint(page_id); }
  const Page* open_page_for_write(PageId page_id) override {
    return record_page(pages_.open_page_for_write(record_change(page_id)));
  }
  const Page* format_page(PageId page_id) override { return pages_.format_page(record_change(page_id)); }
  void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) override {
    pages_.write_bytes(page_id, offset, bytes);
  }
  void prefetch_pages(std::span<const PageId> page_ids) override { pages_.prefetch_pages(page_ids); }

  PageAccess& pages_;
  RunContext context_;
  Scn read_scn_;
  absl::flat_hash_set<PageId> changed_page_ids_;
};

}  // namespace redoguard
