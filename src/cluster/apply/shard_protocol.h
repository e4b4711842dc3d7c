#pragma once

// What the coordinator's loop and the workers' loops hand each other.

#include <atomic>
#include <functional>

#include "cluster/apply/applier_settings.h"
#include "common/protocol/applier_messages.h"
#include "common/protocol/handoff_messages.h"

namespace redoguard {

[[nodiscard]] constexpr PageId get_group_start(PageId page_id) {
  return {page_id.value / kGroupPageCount * kGroupPageCount};
}

// Uninitialized pages that can be sent without a copy.
[[nodiscard]] inline std::shared_ptr<Page[]> allocate_pages(size_t page_count) {
  return {static_cast<Page*>(operator new(page_count* kPageSize)),
          [](Page* pages) { operator delete(pages); }};
}

[[nodiscard]] inline SharedBytes share_pages(const std::shared_ptr<Page[]>& pages, size_t page_count) {
  return {pages, {reinterpret_cast<const char*>(pages.get()), page_count * kPageSize}};
}

struct ChangeReference {
  PageId page_id;
  Scn scn;
  const char* record;
  const char* change;

  [[nodiscard]] PageChange get_change() const {
    const auto header = load_unaligned<PageChangeHeader>(change);
    return {header, {change + sizeof(header), header.ranges_size}};
  }
  // An unaligned ScnVector.
  [[nodiscard]] const char* get_dependencies() const { return record + offsetof(RecordHeader, dependencies); }
};

// Consecutive records of the merged order. Only workers that have changes in it receive it.
struct ApplyBatch {
  std::vector<std::vector<ChangeReference>> changes;  // Per worker, in SCN order.
  std::vector<SharedBytes> buffers;                   // Own the records.
  double merged_period_count = 0;  // The checkpoint periods in this and all earlier batches.
  std::atomic<uint32_t> unfinished_worker_count = 0;
};

enum class QueryKind : uint8_t {
  kCurrentPages,  // On the commit path.
  kOldPages,
  kDigests,
  kArchivedPages,  // From the shard's own VersionArchiver.
};

// Each worker fills in the elements of the pages that it owns, and the last one calls `on_finished`.
struct PageQuery {
  QueryKind kind = QueryKind::kOldPages;
  std::vector<PageAsOf> requests;  // kMaxScn asks for the current version.
  std::vector<VersionDescription> descriptions;
  std::shared_ptr<Page[]> pages;    // Unless kDigests.
  std::vector<PageDigest> digests;  // If kDigests.
  std::atomic<uint32_t> unfinished_worker_count = 0;
  // Runs on the coordinator's loop, unless kArchivedPages.
  std::function<void(const PageQuery&)> on_finished;

  void allocate_results() {
    descriptions.resize(requests.size());
    if (kind == QueryKind::kDigests) return digests.resize(requests.size());
    pages = allocate_pages(requests.size());
  }
};

// What the site's snapshot readers need.
struct ReaderDemand {
  std::vector<Scn> snapshot_scns;  // Registered; ascending.
  bool has_readers = false;        // A snapshot may be open, registered or not.

  friend bool operator==(const ReaderDemand&, const ReaderDemand&) = default;
};

// Everything that is fixed for the life of a shard. The callbacks are thread-safe.
struct ShardContext {
  ApplierSettings settings;
  std::string site;
  FencingToken token;
  DatabaseId database_id;
  StreamIndex stream_count = 0;
  // The page_scn_limit of the checkpoint from which apply started. No stored page is newer.
  Scn recovery_end_scn;
  Scn epoch_start_scn;  // Of the epoch in which apply started.
  Scn handoff_scn;      // The end of the predecessor's handoff log, from which redo is merged.
  Scn written_scn;      // The data files held every change up to it when apply started.
  std::function<void()> on_batch_applied;
  std::function<void(std::shared_ptr<PageQuery>)> on_query_finished;
  std::function<void(Scn, bool is_urgent)> on_page_scn_limit_needed;
  std::function<void(PageMismatch)> on_failure;
  std::shared_ptr<std::atomic<uint64_t>> partial_progress_count;  // See ApplierStatus.
  // No open or future snapshot is below this SCN.
  std::shared_ptr<const std::atomic<Scn>> min_snapshot_scn;

  [[nodiscard]] Address get_page_storage_address() const { return {site, {}, Service::kPageStorage}; }
};

}  // namespace redoguard
