#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "query/tree/tree_id.h"

namespace redoguard {

// A copy-on-write overlay of a run, with a stack of undo levels. No change reaches the base run, so a writer
// runs rolled-back statements here without producing redo. Levels change only between statements.
class SavepointPages final : PageAccess, RunControl {
 public:
  explicit SavepointPages(const RunContext& base)
      : base_(&base), context_{*this,       base.values,       changes_, *this,
                               base.stream, base.stream_count, nullptr,  base.request_values} {}
  SavepointPages(const SavepointPages&) = delete;
  SavepointPages& operator=(const SavepointPages&) = delete;

  // Returns the overlay of `base`, which shows the same pages as the argument of the constructor.
  [[nodiscard]] const RunContext& wrap_run(const RunContext& base);

  void push_level() { levels_.emplace_back(); }
  // Removes the top level and undoes its changes.
  void roll_back_level();
  // Removes the top level. Its changes become those of the level below, if there is one.
  void release_level();
  [[nodiscard]] size_t get_level_count() const { return levels_.size(); }
  // Changed pages and their earlier versions.
  [[nodiscard]] size_t get_page_count() const { return pages_.size() + saved_page_count_; }

 private:
  using PageMap = absl::flat_hash_map<PageId, std::unique_ptr<Page>>;

  [[nodiscard]] Page* find_changed_page(PageId page_id) const;
  // Saves the current version in the top level. A page that the overlay lacks starts all zero.
  Page& prepare_change(PageId page_id);

  const Page* read_page(PageId page_id) override;
  const Page* read_hint(PageId page_id) override;
  const Page* open_page_for_write(PageId page_id) override;
  const Page* format_page(PageId page_id) override { return &(prepare_change(page_id) = {}); }
  void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) override;
  void prefetch_pages(std::span<const PageId> page_ids) override;
  [[nodiscard]] bool is_incomplete() const override { return base_->control.is_incomplete(); }
  [[nodiscard]] uint64_t generate_random() override { return base_->control.generate_random(); }
  void count_work(size_t unit_count) override { base_->control.count_work(unit_count); }
  void count_memory(int64_t size_delta) override { base_->control.count_memory(size_delta); }
  bool release_memory() override { return base_->control.release_memory(); }
  [[nodiscard]] bool should_skip_optional_page(PageId page_id) override {
    return !pages_.contains(page_id) && base_->control.should_skip_optional_page(page_id);
  }
  void defer_action(std::optional<PageId> /*page_id*/, Action action) override { action(context_); }

  const RunContext* base_;
  ChangeReporter changes_;
  RunContext context_;
  PageMap pages_;
  // The version of each page before the level's first change of it; nullptr for that of the base run.
  std::vector<PageMap> levels_;
  size_t saved_page_count_ = 0;
};

}  // namespace redoguard
