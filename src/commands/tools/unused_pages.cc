#include "commands/tools/unused_pages.h"

#include "commands/tools/snapshot_hold.h"
#include "query/collector/reference_scan.h"
#include "query/tree/page_allocator.h"
#include "query/tree/value_usage.h"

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

// The held commit point of a site. Throws TreeError.
class ApplierSnapshot {
 public:
  ApplierSnapshot(BlockingClient& client, const std::string& site, Duration timeout)
      : view_(get_value_or_throw(client.send_request({site}, GetStorageStatus{}, timeout)).view),
        applier_{site, view_.applier.instance, Service::kApplier},
        scn_(fetch_published_scn(client, timeout)),
        hold_(client, {applier_}, scn_, timeout),
        pages_(open_applier_snapshot(view_, scn_, [this, &client, timeout](const GetPagesAsOf& request) {
          return client.send_request(applier_, request, timeout);
        })) {}

  [[nodiscard]] Scn get_scn() const { return scn_; }
  [[nodiscard]] const RunContext& get_context() const { return pages_.get_context(); }

 private:
  Scn fetch_published_scn(BlockingClient& client, Duration timeout) const {
    const Scn scn =
        get_value_or_throw(client.send_request(applier_, GetApplierStatus{}, timeout)).progress.published_scn;
    if (scn != Scn{}) return scn;
    throw TreeError(ErrorCode::kUnavailable, fmt::format("site {} has no commit point", applier_.site));
  }

  const SiteView view_;
  const Address applier_;
  const Scn scn_;
  const SnapshotHold hold_;
  SnapshotPageAccess pages_;
};

}  // namespace

std::set<PageId> list_free_tree_pages(const RunContext& run) {
  std::set<PageId> page_ids;
  for (const TreeId& tree : list_trees(run))
    std::ranges::copy(list_unused_tree_pages(run, tree), std::inserter(page_ids, page_ids.end()));
  return page_ids;
}

Result<std::optional<Scn>> find_unused_scn(BlockingClient& client, const std::string& site,
                                           const std::vector<PageId>& page_ids, Duration timeout) try {
  ApplierSnapshot snapshot(client, site, timeout);
  const Scn scn = snapshot.get_scn();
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

Result<uint64_t> measure_referenced_granules(BlockingClient& client, const std::string& site,
                                             Duration timeout) try {
  ApplierSnapshot snapshot(client, site, timeout);
  std::set<ValuePosition> starts;
  uint64_t size = 0;
  for (const auto& [key, live_size] : read_value_usage(snapshot.get_context()).usage) {
    const StreamRange granule = get_granule(key.granule_start);
    if (starts.insert(key.granule_start).second) size += granule.end.value - granule.start.value;
  }
  return size;
} catch (const TreeError& error) {
  return make_error(error.get_code(), "cannot read the value counters: {}", error.what());
}

}  // namespace redoguard
