#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "common/protocol/engine.h"

namespace redoguard {

// Returns one entry per page, all as of one snapshot. It may block, return nullptr for a page, or throw.
using PageFetcher = std::function<std::vector<SnapshotPagePointer>(std::span<const PageId>)>;

// The pages of one snapshot, with private copies of those that the transaction changes. It holds all private
// copies, and about 2 * kGenerationPageCount other pages plus those of the value being read.
class SnapshotPageAccess final : public PageAccess {
 public:
  static constexpr size_t kGenerationPageCount = 256;

  // `random_seed` must differ between transactions: it determines tree and catalog stamps.
  SnapshotPageAccess(PageFetcher fetcher, StreamIndex stream_count, uint64_t random_seed);

  // The merge of the vectors of all pages that were read; the argument of Engine::confirm_read.
  [[nodiscard]] const ScnVector& get_dependencies() const { return dependencies_; }
  [[nodiscard]] size_t get_private_page_count() const { return private_pages_.size(); }
  [[nodiscard]] size_t get_shared_page_count() const { return recent_pages_.size() + older_pages_.size(); }
  // The pages for which the fetcher returned nullptr, in order of first use.
  [[nodiscard]] const std::vector<PageId>& get_missing_pages() const { return missing_pages_; }

  const Page* read_page(PageId page_id) override;
  const Page* read_hint(PageId page_id) override;
  const Page* open_page_for_write(PageId page_id) override;
  const Page* format_page(PageId page_id) override;
  void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) override;
  void append_annotation(ByteSpan /*bytes*/) override {}
  void prefetch_pages(std::span<const PageId> page_ids) override;
  bool release_pages() override;
  [[nodiscard]] bool is_incomplete() const override { return !missing_pages_.empty(); }
  [[nodiscard]] StreamIndex get_stream() const override { return 0; }
  [[nodiscard]] StreamIndex get_stream_count() const override { return stream_count_; }
  [[nodiscard]] uint64_t generate_random() override;

 private:
  const Page* find_private_page(PageId page_id) const;
  const SnapshotPage* find_shared_page(PageId page_id);
  const SnapshotPage* load_shared_page(PageId page_id);
  void fetch_shared_pages(std::span<const PageId> page_ids);

  PageFetcher fetcher_;
  StreamIndex stream_count_;
  uint64_t random_state_;
  ScnVector dependencies_;
  absl::flat_hash_map<PageId, std::unique_ptr<Page>> private_pages_;
  absl::flat_hash_map<PageId, SnapshotPagePointer> recent_pages_;
  absl::flat_hash_map<PageId, SnapshotPagePointer> older_pages_;
  std::vector<PageId> missing_pages_;
  absl::flat_hash_set<PageId> missing_page_set_;
};

}  // namespace redoguard
