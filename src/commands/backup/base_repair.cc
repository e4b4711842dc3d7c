#include "commands/backup/base_repair.h"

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

}  // namespace redoguard::backup
