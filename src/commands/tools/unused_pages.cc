#include "commands/tools/unused_pages.h"

#include "commands/tools/snapshot_hold.h"
#include "query/collector/reference_scan.h"
#include "query/tree/page_allocator.h"

namespace redoguard {
namespace {

std::vector<TreeId> list_trees(const RunContext& run) {
  std::vector<TreeId> trees{kCatalogTree};
  for (const sql::TableRecord& record : list_table_records(run)) {
    trees.push_back(record.tree);
    for (const sql::IndexDefinition& index : record.definition.indexes) trees.push_back(index.tree);
  }
  return trees;
}

}  // namespace

std::set<PageId> list_free_tree_pages(const RunContext& run) {
  std::set<PageId> page_ids;
  for (const TreeId& tree : list_trees(run))
    std::ranges::copy(list_unused_tree_pages(run, tree), std::inserter(page_ids, page_ids.end()));
  return page_ids;
}

Result<std::optional<Scn>> find_unused_scn(BlockingClient& client, const std::string& site,
                                           const std::vector<PageId>& page_ids, Duration timeout) try {
  const SiteView view = get_value_or_throw(client.send_request({site}, GetStorageStatus{}, timeout)).view;
  const Address applier{site, view.applier.instance, Service::kApplier};
  const Scn scn =
      get_value_or_throw(client.send_request(applier, GetApplierStatus{}, timeout)).progress.published_scn;
  if (scn == Scn{}) return make_error(ErrorCode::kUnavailable, "site {} has no commit point", site);
  const SnapshotHold snapshot_hold(client, {applier}, scn, timeout);
  SnapshotPageAccess snapshot = open_applier_snapshot(
      view, scn, [&](const GetPagesAsOf& request) { return client.send_request(applier, request, timeout); });
  const RunContext& run = snapshot.get_context();
  const std::vector<PageRange> free_extent_pages = list_free_extent_pages(run);
  std::set<PageId> used_page_ids(page_ids.begin(), page_ids.end());
  std::erase_if(used_page_ids, [&](PageId page_id) { return contains_page(free_extent_pages, page_id); });
  if (used_page_ids.empty()) return scn;
  return std::ranges::includes(list_free_tree_pages(run), used_page_ids) ? std::optional(scn) : std::nullopt;
} catch (const TreeError& error) {
  return make_error(error.get_code(), "cannot list the unused pages: {}", error.what());
} catch (const sql::SqlError& error) {
  return make_error(ErrorCode::kCorruption, "cannot list the unused pages: {}", error.what());
}

}  // namespace redoguard
