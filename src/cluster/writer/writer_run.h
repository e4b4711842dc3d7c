#pragma once

#include "cluster/writer/fetched_values.h"
#include "cluster/writer/page_ownership.h"
#include "common/base/check.h"
#include "common/base/mutation.h"

namespace redoguard {

// One run of a program on the writer's pages. Each run ends with roll_back_changes
// or commit_changes.
class WriterRun : public PageAccess, public ValueAccess, public ChangeReporter, public RunControl {
 public:
  WriterRun(EventLoop& loop, StreamIndex stream, StreamIndex stream_count)
      : loop_(loop), own_stream_(stream), context_{*this, *this, *this, *this, stream, stream_count} {}
  WriterRun(const WriterRun&) = delete;
  WriterRun& operator=(const WriterRun&) = delete;

  virtual void roll_back_changes() = 0;
  // Returns the size of the record, or 0 if nothing was written. Required before commit_changes.
  [[nodiscard]] virtual uint64_t prepare_record() = 0;
  // Appends the record to `frame`, stamps the pages, and adds `scn` to the dependencies.
  virtual void commit_changes(Scn scn, Bytes& frame) = 0;
  void add_dependency(StreamIndex stream, Scn scn) {
    dependencies_[stream] = std::max(dependencies_[stream], scn);
  }

  [[nodiscard]] const RunContext& get_context() const { return context_; }
  // The stream of the record. RunContext::stream may be another one.
  [[nodiscard]] StreamIndex get_record_stream() const { return own_stream_; }
  [[nodiscard]] const ScnVector& get_dependencies() const { return dependencies_; }
  [[nodiscard]] std::span<WriterPage* const> get_used_pages() const { return used_pages_; }
  [[nodiscard]] std::span<const PageId> get_missing_pages() const { return missing_pages_; }
  // Only the first few of a large transaction.
  [[nodiscard]] std::span<const PageId> get_changed_hints() const { return changed_hints_; }

  void report_changed_hint(PageId page_id) final {
    if (changed_hints_.size() < kMaxReportedPageCount && std::ranges::count(changed_hints_, page_id) == 0) {
      changed_hints_.push_back(page_id);
    }
  }
  [[nodiscard]] bool is_incomplete() const final { return is_incomplete_; }
  [[nodiscard]] uint64_t generate_random() final { return loop_.generate_random(); }

 protected:
  // The work of a run is counted in row operations. The first use of a page counts as this many.
  static constexpr size_t kPageWorkCount = 4;

  [[nodiscard]] static size_t get_value_work_count(const ValueReference& reference) {
    return (reference.size / kPageSize + 1) * kPageWorkCount;
  }
  // A page that has been formatted since the failure of its load is readable again.
  [[nodiscard]] static bool is_optional_page_damaged(WriterTransaction& transaction, PageOwnership& ownership,
                                                     PageId page_id) {
    const WriterPage* page = ownership.find_page(page_id);
    return transaction.optional_pages.add_page(page_id) && (page == nullptr || !page->is_readable());
  }
  void set_request_values(const std::optional<StoredValues>& values) {
    context_.request_values = values ? std::optional(values->position) : std::nullopt;
  }
  void select_allocation_stream(bool uses_next_stream) {
    context_.stream = uses_next_stream ? (own_stream_ + 1) % context_.stream_count : own_stream_;
  }
  void record_missing_page(PageId page_id) {
    is_incomplete_ = true;
    if (missing_pages_.empty() || missing_pages_.back() != page_id) missing_pages_.push_back(page_id);
  }
  // Adds `scn` to the dependencies and returns the vector of the written pages.
  ScnVector add_own_dependency(Scn scn) {
    dependencies_[own_stream_] = scn;
    if (!is_mutation_enabled(Mutation::kNonTransitiveVectors)) return dependencies_;
    ScnVector own_dependency;
    own_dependency[own_stream_] = scn;
    return own_dependency;
  }

  EventLoop& loop_;
  ScnVector dependencies_;
  std::vector<WriterPage*> used_pages_;
  std::vector<PageId> missing_pages_;
  std::vector<PageId> changed_hints_;
  bool is_incomplete_ = false;

 private:
  static constexpr size_t kMaxReportedPageCount = 16;

  StreamIndex own_stream_;
  RunContext context_;
};

}  // namespace redoguard
