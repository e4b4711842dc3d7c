#include "commands/backup/base_repair.h"

#include <absl/functional/function_ref.h>
#include <spdlog/spdlog.h>

#include "commands/backup/source_selection.h"
#include "common/protocol/stream_positions.h"

namespace redoguard::backup {
namespace {

// Beyond these limits, a new base backup replaces the repair.
constexpr size_t kMaxRepairedPageCount = 4096;
constexpr size_t kMaxRepairedLayerCount = 40;

using Pages = std::map<PageId, SharedBytes>;

// Adds the pages of `site` that `pages` lacks, and that precede or include their mismatching change.
void read_matching_pages(ClusterConnection& cluster, const std::string& site, DatabaseId database_id,
                         const BaseMismatch& mismatch, Pages& pages) {
  ReadPages request;
  for (const auto& [page_id, page] : mismatch.pages) request.page_ids.push_back(page_id);
  const Result<PageImages> images = cluster.start_storage_request(site, request).get();
  for (size_t index = 0; images && index < request.page_ids.size(); ++index) {
    const PageId page_id = request.page_ids[index];
    const SharedBytes image = images->pages.get_slice(index * kPageSize, kPageSize);
    if (!validate_page(image.get_span(), database_id, page_id)) continue;
    const Scn scn = load_unaligned<PageHeader>(image.data()).scn;
    const PageMismatch& page = mismatch.pages.at(page_id);
    if (scn == page.expected_page_scn || scn >= page.record_scn) pages.try_emplace(page_id, image);
  }
}

// Only their recorded SCNs are read.
void visit_page_scns(ClusterConnection& cluster, const std::string& site, PageId page_limit,
                     absl::FunctionRef<void(PageId, Scn)> visit_page) {
  constexpr uint64_t kBatchPageCount = 1024;
  for (PageId start; start < page_limit; start.value += kMaxListedPageCount) {
    const ListStoredPages listing{{start, {start.value + kMaxListedPageCount}}};
    const PageRanges stored = get_value<SiteError>(cluster.start_storage_request(site, listing).get());
    for (PageRange range : stored.ranges) {
      while (range.start < range.end) {
        ReadPages request{.omits_unused_pages = true, .unchanged_scn = kMaxScn, .trusts_page_scns = true};
        for (; range.start < range.end && request.page_ids.size() < kBatchPageCount; ++range.start.value)
          request.page_ids.push_back(range.start);
        const PageImages images = get_value<SiteError>(cluster.start_storage_request(site, request).get());
        size_t index = 0;
        for (const PageRange& pages : images.unchanged_pages) {
          for (PageId page_id = pages.start; page_id < pages.end; ++page_id.value)
            visit_page(page_id, images.unchanged_scns.at(index++));
        }
      }
    }
  }
}

}  // namespace

std::optional<BaseBackup> repair_base(ClusterConnection& cluster, const ClusterState& state,
                                      BackupDirectory& directory, const BaseMismatch& mismatch) {
  const Catalog& catalog = directory.get_catalog();
  BaseBackup base = catalog.series.back().bases[mismatch.base_index];
  if (mismatch.pages.size() > kMaxRepairedPageCount || base.page_layers.size() >= kMaxRepairedLayerCount)
    return std::nullopt;
  Pages pages;
  for (const auto& [site, status] : state.statuses) {
    const size_t page_count = pages.size();
    if (page_count == mismatch.pages.size() || !is_possible_source(status, *state.record)) continue;
    read_matching_pages(cluster, site, catalog.database_id, mismatch, pages);
    if (pages.size() == page_count) continue;
    const ClusterState later_state = cluster.fetch_state();
    const SiteStatus& source = get_unchanged_source(later_state, site, status, *state.record);
    base.end_time = std::max(base.end_time, get_newest_time(source.get_tails()));
  }
  if (pages.size() < mismatch.pages.size()) return std::nullopt;

  BlockHeader header{.unchanged_pages = {{{}, base.page_limit}}};
  Bytes payload;
  for (const auto& [page_id, image] : pages) {
    header.page_ids.push_back(page_id);
    payload += image.get_span();
    base.checkpoint.page_scn_limit =
        std::max(base.get_first_scn(), load_unaligned<PageHeader>(image.data()).scn);
  }
  base.next_page_id = base.page_limit = header.get_page_end();
  directory.append_block(base.page_layers.emplace_back(), header, payload).end = base.page_limit;
  return base;
}

std::optional<std::string> replace_outdated_pages(ClusterConnection& cluster, const ClusterState& state,
                                                  BackupDirectory& directory, Scn& max_skipped_scn) {
  const SiteStatuses::value_type* checked = nullptr;
  Scn deletion_scn;
  for (const auto& entry : state.statuses) {
    const StorageStatus& storage = entry.second.storage;
    if (!is_possible_source(entry.second, *state.record)) continue;
    deletion_scn = std::max(deletion_scn, storage.page_deletion_scn);
    if (storage.unchecked_pages_id == 0 &&
        (checked == nullptr || storage.checkpoint.scn > checked->second.storage.checkpoint.scn))
      checked = &entry;
  }
  if (checked == nullptr) return std::nullopt;
  const auto& [site, status] = *checked;
  std::vector<BaseBackup>& bases = directory.get_catalog().series.back().bases;
  // The archived redo has the later changes, and the comparison with it covers their pages.
  const Scn checkpoint_scn = bases.back().checkpoint.scn;
  const bool may_have_deleted_pages = status.storage.page_deletion_scn < deletion_scn;
  BaseMismatch mismatch{bases.size() - 1};
  PageReader pages(directory, bases.back());
  visit_page_scns(cluster, site, status.storage.page_limit, [&](PageId page_id, Scn scn) {
    if (scn > checkpoint_scn) max_skipped_scn = std::max(max_skipped_scn, scn);
    if (scn > checkpoint_scn || mismatch.pages.size() > kMaxRepairedPageCount) return;
    const Scn base_scn = pages.read_page_scn(page_id);
    if (base_scn < scn && (base_scn != Scn{} || !may_have_deleted_pages))
      mismatch.pages[page_id] = {base_scn, scn, scn};
  });
  if (mismatch.pages.empty()) return std::nullopt;
  std::string description = fmt::format(
      "the base backup has older pages than site {}: first_page_id={} page_count={}; run `redoguard verify`",
      site, mismatch.pages.begin()->first, mismatch.pages.size());
  spdlog::error("{}", description);
  std::optional<BaseBackup> repaired_base = repair_base(cluster, state, directory, mismatch);
  if (!repaired_base) return description;
  bases.back() = std::move(*repaired_base);
  return std::nullopt;
}

}  // namespace redoguard::backup
