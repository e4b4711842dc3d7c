#pragma once

#include "cluster/writer/page_ownership.h"
#include "cluster/writer/stream_writer.h"
#include "common/base/check.h"
#include "common/base/mutation.h"

namespace redoguard {

// One run of a program on the writer's pages, as the scheduler sees it. Each run ends with roll_back_changes
// or commit_changes.
class WriterPageAccess : public PageAccess, public ValueAccess, public ChangeReporter, public RunControl {
 public:
  struct Split {
    PageId page_id;
    PageId sibling_id;
  };

  WriterPageAccess(EventLoop& loop, StreamIndex stream, StreamIndex stream_count)
      : loop_(loop), context_{*this, *this, *this, *this, stream, stream_count} {}
  WriterPageAccess(const WriterPageAccess&) = delete;
  WriterPageAccess& operator=(const WriterPageAccess&) = delete;

  virtual void roll_back_changes() = 0;
  // Returns the size of the record, or 0 if nothing was written. Required before commit_changes.
  [[nodiscard]] virtual uint64_t prepare_record() = 0;
  // Gives the record to `stream`, stamps the pages, and adds `scn` to the dependencies.
  virtual void commit_changes(Scn scn, StreamWriter& stream) = 0;

  [[nodiscard]] const RunContext& get_context() const { return context_; }
  [[nodiscard]] const ScnVector& get_dependencies() const { return dependencies_; }
  [[nodiscard]] std::span<WriterPage* const> get_used_pages() const { return used_pages_; }
  [[nodiscard]] std::span<const PageId> get_missing_pages() const { return missing_pages_; }
  // These two list only the first few of a large transaction.
  [[nodiscard]] std::span<const PageId> get_changed_hints() const { return changed_hints_; }
  [[nodiscard]] std::span<const Split> get_splits() const { return splits_; }

  std::optional<ByteSpan> read_value(const ValueReference& reference) final {
    prefetch_values({&reference, 1});
    return std::nullopt;
  }
  void prefetch_values(std::span<const ValueReference> references) final {
    REDOGUARD_CHECK(references.empty(), "no row holds a value reference");
  }
  void report_changed_hint(PageId page_id) final {
    if (changed_hints_.size() < kMaxReportedPageCount && std::ranges::count(changed_hints_, page_id) == 0) {
      changed_hints_.push_back(page_id);
    }
  }
  void report_split(PageId page_id, PageId sibling_id) final {
    if (splits_.size() < kMaxReportedPageCount) splits_.push_back({page_id, sibling_id});
  }
  [[nodiscard]] bool is_incomplete() const final { return !missing_pages_.empty(); }
  [[nodiscard]] uint64_t generate_random() final { return loop_.generate_random(); }

 protected:
  // The work of a run is counted in row operations. The first use of a page counts as this many.
  static constexpr size_t kPageWorkCount = 16;

  void record_missing_page(PageId page_id) {
    if (missing_pages_.empty() || missing_pages_.back() != page_id) missing_pages_.push_back(page_id);
  }
  // Adds `scn` to the dependencies and returns the vector of the written pages.
  ScnVector add_own_dependency(Scn scn) {
    dependencies_[context_.stream] = scn;
    if (!is_mutation_enabled(Mutation::kNonTransitiveVectors)) return dependencies_;
    ScnVector own_dependency;
    own_dependency[context_.stream] = scn;
    return own_dependency;
  }

  EventLoop& loop_;
  ScnVector dependencies_;
  std::vector<WriterPage*> used_pages_;
  std::vector<PageId> missing_pages_;
  std::vector<PageId> changed_hints_;
  std::vector<Split> splits_;

 private:
  static constexpr size_t kMaxReportedPageCount = 16;

  RunContext context_;
};

}  // namespace redoguard
