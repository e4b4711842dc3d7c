#pragma once

#include <absl/container/inlined_vector.h>

#include "common/protocol/engine.h"

namespace redoguard {

// A short, read-only run on the cached pages of a commit point, which needs no registration. It never waits:
// it is incomplete if a page or a value is missing, and throws LimitExceeded if it is too large.
class CachedPageRun final : PageAccess, ValueAccess, RunControl {
 public:
  struct LimitExceeded {};

  CachedPageRun(SnapshotSource& source, const CommitPoint& commit_point, StreamIndex stream_count)
      : source_(source), commit_point_(commit_point), context_{*this, *this, changes_,
                                                               *this, 0,     stream_count} {}
  CachedPageRun(const CachedPageRun&) = delete;
  CachedPageRun& operator=(const CachedPageRun&) = delete;

  [[nodiscard]] const RunContext& get_context() const { return context_; }
  // The arguments of Engine::validate_pages and Engine::confirm_read.
  [[nodiscard]] std::span<const PageId> get_read_page_ids() const { return read_page_ids_; }
  [[nodiscard]] const ScnVector& get_dependencies() const { return dependencies_; }

  [[nodiscard]] bool is_incomplete() const override { return missing_page_id_ || !missing_values_.empty(); }
  [[nodiscard]] std::optional<PageId> get_missing_page_id() const { return missing_page_id_; }
  [[nodiscard]] std::span<const ValueReference> get_missing_values() const { return missing_values_; }
  // `values` are those of get_missing_values. The statement can then run again.
  void add_missing_values(std::vector<SharedBytes> values);

 private:
  const SnapshotPage* find_page(PageId page_id);

  const Page* read_page(PageId page_id) override;
  const Page* read_hint(PageId page_id) override;
  const Page* open_page_for_write(PageId /*page_id*/) override { throw LimitExceeded{}; }
  const Page* format_page(PageId /*page_id*/) override { throw LimitExceeded{}; }
  void write_bytes(PageId /*page_id*/, size_t /*offset*/, ByteSpan /*bytes*/) override {
    throw LimitExceeded{};
  }
  void prefetch_pages(std::span<const PageId> /*page_ids*/) override {}
  std::optional<ByteSpan> read_value(const ValueReference& reference) override;
  void prefetch_values(std::span<const ValueReference> /*references*/) override {}
  [[nodiscard]] uint64_t generate_random() override { throw LimitExceeded{}; }
  void count_work(size_t unit_count) override;
  void defer_action(std::optional<PageId> /*page_id*/, Action /*action*/) override { throw LimitExceeded{}; }

  SnapshotSource& source_;
  const CommitPoint& commit_point_;
  absl::InlinedVector<std::pair<PageId, SnapshotPagePointer>, 8> pages_;
  absl::InlinedVector<PageId, 4> read_page_ids_;
  ScnVector dependencies_;
  std::optional<PageId> missing_page_id_;
  std::vector<ValueReference> missing_values_;
  std::vector<std::pair<ValueReference, SharedBytes>> values_;
  size_t work_count_ = 0;
  ChangeReporter changes_;
  RunContext context_;
};

}  // namespace redoguard
