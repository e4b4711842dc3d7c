#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "common/protocol/engine.h"
#include "query/tree/read_ahead.h"

namespace redoguard {

// Returns one entry per page, all as of one snapshot. It may block, return nullptr for a page, or throw.
using PageFetcher = std::function<std::vector<SnapshotPagePointer>(std::span<const PageId>)>;
// Returns one verified value per reference. It may block, return empty bytes for a missing value, or throw.
using ValueFetcher = std::function<std::vector<SharedBytes>(std::span<const ValueReference>)>;
using PageReadAhead = ReadAhead<PageId, SnapshotPagePointer>;
using ValueReadAhead = ReadAhead<ValueReference, SharedBytes>;

// The pages of one snapshot, with private copies of those that the transaction changes. It holds all private
// copies, and about 2 * kGenerationPageCount other pages plus those of the value being read. Referenced
// values are limited in the same way by kGenerationValueSize.
class SnapshotPageAccess final : public PageAccess,
                                 public ValueAccess,
                                 public ChangeReporter,
                                 public RunControl {
 public:
  static constexpr size_t kGenerationPageCount = 256;
  static constexpr size_t kGenerationValueSize = kGenerationPageCount * kPageSize;

  // `random_seed` must differ between transactions: it determines tree stamps and catalog version IDs.
  // Without `value_fetcher`, the run must not read a referenced value.
  SnapshotPageAccess(PageFetcher fetcher, StreamIndex stream_count, uint64_t random_seed,
                     ValueFetcher value_fetcher = {});
  SnapshotPageAccess(const SnapshotPageAccess&) = delete;
  SnapshotPageAccess& operator=(const SnapshotPageAccess&) = delete;

  // Makes prefetch_pages and prefetch_values return at once, so that the run overlaps its fetches.
  void enable_read_ahead(PageReadAhead::Starter page_starter, ValueReadAhead::Starter value_starter) {
    page_read_ahead_.set_starter(std::move(page_starter));
    value_read_ahead_.set_starter(std::move(value_starter));
  }

  [[nodiscard]] const RunContext& get_context() const { return context_; }
  // The merge of the vectors of all pages that were read; the argument of Engine::confirm_read.
  [[nodiscard]] const ScnVector& get_dependencies() const { return dependencies_; }
  // Includes the argument of count_memory.
  [[nodiscard]] size_t get_private_page_count() const {
    return private_pages_.size() + overlay_size_ / kPageSize;
  }
  [[nodiscard]] size_t get_shared_page_count() const { return recent_pages_.size() + older_pages_.size(); }
  // The pages for which the fetcher returned nullptr, in order of first use.
  [[nodiscard]] const std::vector<PageId>& get_missing_pages() const { return missing_pages_; }
  [[nodiscard]] const std::vector<ValueReference>& get_missing_values() const { return missing_values_; }

  const Page* read_page(PageId page_id) override;
  const Page* read_hint(PageId page_id) override;
  const Page* open_page_for_write(PageId page_id) override;
  const Page* format_page(PageId page_id) override;
  void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) override;
  void prefetch_pages(std::span<const PageId> page_ids) override;
  std::optional<ByteSpan> read_value(const ValueReference& reference) override;
  void prefetch_values(std::span<const ValueReference> references) override;
  void count_memory(int64_t size_delta) override { overlay_size_ += size_delta; }
  bool release_memory() override;
  // The private pages are never stored, so a leak has no effect, whereas a fetch could fail.
  [[nodiscard]] bool should_skip_optional_page(PageId page_id) override {
    return find_private_page(page_id) == nullptr;
  }
  void defer_action(std::optional<PageId> /*page_id*/, Action action) override { action(context_); }
  [[nodiscard]] bool is_incomplete() const override {
    return !missing_pages_.empty() || !missing_values_.empty();
  }
  [[nodiscard]] uint64_t generate_random() override;

 private:
  const Page* find_private_page(PageId page_id) const;
  const SnapshotPage* find_shared_page(PageId page_id);
  const SnapshotPage* load_shared_page(PageId page_id);
  void fetch_values(std::span<const ValueReference> references);
  void add_value(const ValueReference& reference, const SharedBytes& value);
  std::optional<ByteSpan> find_value(const ValueReference& reference);

  PageFetcher fetcher_;
  ValueFetcher value_fetcher_;
  PageReadAhead page_read_ahead_;
  ValueReadAhead value_read_ahead_;
  RunContext context_;
  uint64_t random_state_;
  ScnVector dependencies_;
  absl::flat_hash_map<PageId, std::unique_ptr<Page>> private_pages_;
  absl::flat_hash_map<PageId, SnapshotPagePointer> recent_pages_;
  absl::flat_hash_map<PageId, SnapshotPagePointer> older_pages_;
  std::vector<PageId> missing_pages_;
  absl::flat_hash_set<PageId> missing_page_set_;
  absl::flat_hash_map<ValueReference, SharedBytes> recent_values_;
  absl::flat_hash_map<ValueReference, SharedBytes> older_values_;
  size_t recent_value_size_ = 0;
  size_t overlay_size_ = 0;
  std::vector<ValueReference> missing_values_;
};

}  // namespace redoguard
