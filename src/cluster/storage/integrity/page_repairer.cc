#include "cluster/storage/integrity/page_repairer.h"

#include <spdlog/spdlog.h>

#include "cluster/storage/integrity/repair_sources.h"
#include "common/protocol/applier_messages.h"

namespace redoguard::storage {
namespace {

// The read of a corrupt page waits for two requests.
constexpr Duration kPageRequestTimeout = 1s;
// A read of a corrupt page waits behind one such request of a larger search.
constexpr size_t kMaxRequestedPageCount = 64;
constexpr Duration kPageRepairInterval = 500ms;
// Each replacement restarts the applier, which must make progress in between.
constexpr Duration kPageReplacementInterval = 10s;

bool has_corrupt_page(const StorageStatus& status) {
  return std::ranges::any_of(status.corruptions.entries, [](const Corruption& corruption) {
    return corruption.kind >= CorruptionKind::kLostPageScn && corruption.kind <= CorruptionKind::kInvalidPage;
  });
}

// The pages of such a site may differ from the others' at the same SCN.
bool has_unreliable_pages(const StorageStatus& status) {
  return std::ranges::any_of(std::array{CorruptionKind::kNewerPage, CorruptionKind::kOutdatedPage,
                                        CorruptionKind::kIncompletePageScnIndex},
                             [&](CorruptionKind kind) { return status.corruptions.has_corruption(kind); });
}

}  // namespace

PageRepairer::PageRepairer(SiteStore& store, PageService& pages, Membership& membership,
                           SerialQueue& control_queue)
    : store_(store),
      context_(store.get_redo_context()),
      pages_(pages),
      membership_(membership),
      control_queue_(control_queue) {}

void PageRepairer::start_repairs() {
  if (!context_.settings.repairs_pages) return;
  pages_.enable_repair(std::bind_front(&PageRepairer::start_version_search, this));
}

void PageRepairer::start_version_search(std::vector<PageVersion> versions,
                                        std::function<void(PageBatch)> callback) {
  const std::vector<std::string> sites = list_repair_sources(context_.settings, context_.view.record);
  if (sites.empty() || versions.empty()) return callback({});
  const auto search = std::make_shared<VersionSearch>(
      VersionSearch{std::move(versions), {}, sites.size(), std::move(callback)});
  // A read waits, so a site that hangs must not delay the request to the next one.
  for (const std::string& site : sites) tasks_.start_task(fetch_stored_versions(site, search));
}

void PageRepairer::continue_repairs() {
  if (store_.get_corruption_registry().is_empty()) retried_page_count_ = kMaxRetriedPageCount;
  if (!context_.settings.repairs_pages || is_repairing_ || store_.get_corruption_registry().is_empty() ||
      context_.loop.get_time() < next_repair_time_ || context_.view.record.role < SiteRole::kStandby)
    return;
  const StorageStatus status = store_.get_status();
  if (has_corrupt_page(status) && !has_unreliable_pages(status)) tasks_.start_task(run_repair());
}

template <typename Request>
Future<Result<typename Request::Response>> PageRepairer::send_request(const Address& address,
                                                                      const Request& request) {
  Future<Result<typename Request::Response>> response;
  clients_.try_emplace(address, context_.loop, address)
      .first->second.send_request(
          request, kPageRequestTimeout,
          [response](Result<typename Request::Response> result) { response.set_value(std::move(result)); });
  return response;
}

Task<std::optional<StorageStatus>> PageRepairer::fetch_source_status(const std::string& site) {
  const auto response = send_request({site}, GetStorageStatus{});
  Result<StorageStatus> status = co_await response;
  const SiteRecord& record = context_.view.record;
  if (!status || std::min(record.role, status->view.record.role) < SiteRole::kStandby ||
      !has_same_history(record, status->view.record))
    co_return std::nullopt;
  co_return std::move(*status);
}

Task<> PageRepairer::fetch_stored_versions(std::string site, std::shared_ptr<VersionSearch> search) {
  const std::optional<StorageStatus> status = co_await fetch_source_status(site);
  for (auto next = search->versions.begin(); status && search->callback;) {
    std::vector<PageVersion> versions;
    for (; next != search->versions.end() && versions.size() < kMaxRequestedPageCount; ++next) {
      if (!search->pages.contains(next->page_id)) versions.push_back(*next);
    }
    if (versions.empty()) break;
    SourceRead<ReadPages> read{{status->view.storage_start_id, status->view.record.revision},
                               {.skips_repair = true}};
    for (const PageVersion& version : versions) read.request.page_ids.push_back(version.page_id);
    const auto response = send_request({site, {}, Service::kPageStorage}, read);
    const Result<PageImages> images = co_await response;
    if (!images || images->pages.size() != versions.size() * kPageSize) break;
    for (size_t index = 0; index < versions.size(); ++index) {
      const auto [page_id, scn] = versions[index];
      const SharedBytes page = images->pages.get_slice(index * kPageSize, kPageSize);
      if (load_unaligned<PageHeader>(page.data()).scn == scn &&
          validate_page(page.get_span(), status->view.record.configuration.database_id, page_id))
        search->pages[page_id] = page;
    }
  }
  const bool is_finished =
      --search->pending_site_count == 0 || search->pages.size() == search->versions.size();
  if (is_finished && search->callback) std::exchange(search->callback, nullptr)(search->pages);
}

// A site stores that SCN before it deletes a page, so the result covers the holes that it has returned.
Task<Scn> PageRepairer::fetch_usable_deletion_scn(const std::string& site) {
  const std::optional<StorageStatus> status = co_await fetch_source_status(site);
  const InstanceId instance = context_.view.applier.instance;
  if (!status || status->page_deletion_scn > store_.get_status().checkpoint.scn || instance == InstanceId{})
    co_return Scn{};
  const auto response =
      send_request({context_.settings.site, instance, Service::kApplier}, GetApplierStatus{});
  const Result<ApplierStatus> applier = co_await response;
  const bool is_usable = applier && applier->progress.published_scn != Scn{} &&
                         applier->oldest_snapshot_scn >= status->page_deletion_scn;
  co_return is_usable ? status->page_deletion_scn : Scn{};
}

Task<> PageRepairer::fetch_pages_as_of(const std::string& site, std::vector<CorruptPage>& pages,
                                       Repair& repair) {
  const std::optional<StorageStatus> status = co_await fetch_source_status(site);
  if (!status || has_unreliable_pages(*status) || status->view.applier.instance == InstanceId{} ||
      (status->unchecked_pages_id != 0 &&
       status->unchecked_pages_id != store_.get_status().unchecked_pages_id))
    co_return;
  const ClusterConfiguration& configuration = status->view.record.configuration;
  GetPagesAsOf request{status->view.applier.token, configuration.epoch};
  for (const CorruptPage& page : pages) request.pages.push_back({page.page_id, repair.scn});
  const auto response = send_request({site, status->view.applier.instance, Service::kApplier}, request);
  const Result<DescribedVersions> versions = co_await response;
  if (!versions || versions->descriptions.size() != request.pages.size() ||
      versions->pages.size() != request.pages.size() * kPageSize)
    co_return;
  PageBatch& fetched_pages = repair.pages.current_pages;
  std::vector<CorruptPage> holes;
  for (size_t index = 0; index < pages.size(); ++index) {
    const CorruptPage& corrupt = pages[index];
    if (versions->descriptions[index].error) continue;
    auto page = load_unaligned<Page>(versions->pages.data() + index * kPageSize);
    if (page.header.scn == Scn{}) {
      holes.push_back(corrupt);
    } else if (!corrupt.can_wait &&
               (page.header.scn >= corrupt.minimum_scn || corrupt.minimum_scn > repair.scn)) {
      seal_page(page, configuration.database_id, corrupt.page_id);
      fetched_pages[corrupt.page_id] = SharedBytes(Bytes(get_object_bytes(page)));
    }
  }
  Scn deletion_scn;
  if (std::ranges::any_of(holes, [](const CorruptPage& hole) { return hole.minimum_scn != Scn{}; }))
    deletion_scn = co_await fetch_usable_deletion_scn(site);
  for (const CorruptPage& hole : holes) {
    if (hole.minimum_scn > deletion_scn) continue;
    fetched_pages[hole.page_id] = SharedBytes(Bytes(kPageSize, '\0'));
    repair.page_deletion_scn = std::max(repair.page_deletion_scn, deletion_scn);
  }
  std::erase_if(pages, [&](const CorruptPage& page) { return fetched_pages.contains(page.page_id); });
}

Task<> PageRepairer::run_repair() {
  is_repairing_ = true;
  const Future<std::vector<CorruptPage>> retry = pages_.retry_repairs(retried_page_count_);
  std::vector<CorruptPage> pages = co_await retry;
  if (context_.loop.get_time() < next_replacement_time_) pages.clear();
  // Recovery expects no newer page, and no change before the checkpoint to be missing.
  Repair repair{context_.view.record.revision, store_.get_status().checkpoint.page_scn_limit};
  const std::vector<std::string> sites = list_repair_sources(context_.settings, context_.view.record);
  for (const std::string& site : sites) {
    if (!pages.empty()) co_await fetch_pages_as_of(site, pages, repair);
  }
  // Without a primary, no other applier may ever reach that SCN.
  std::vector<PageVersion> versions;
  for (const CorruptPage& page : pages) {
    if (!page.can_wait && page.stored_scn != Scn{}) versions.push_back({page.page_id, page.stored_scn});
  }
  const Future<PageBatch> search;
  start_version_search(std::move(versions), [this, search](PageBatch found_pages) {
    context_.loop.post_task(
        [search, found_pages = std::move(found_pages)] { search.set_value(found_pages); });
  });
  repair.pages.stored_versions = co_await search;
  next_repair_time_ = context_.loop.get_time() + kPageRepairInterval;
  if (repair.pages.current_pages.empty() && repair.pages.stored_versions.empty()) {
    is_repairing_ = false;
  } else {
    control_queue_.enqueue_task(replace_pages(std::move(repair)));
  }
}

// The new applier reads its checkpoint through the control queue, and so starts after the write.
Task<> PageRepairer::replace_pages(Repair repair) {
  const StorageStatus status = store_.get_status();
  if (!repair.pages.current_pages.empty()) {
    // On a slow link, only a smaller transfer ends before the next checkpoint.
    const bool is_outdated = status.checkpoint.scn > repair.scn;
    retried_page_count_ = std::clamp<size_t>(is_outdated ? retried_page_count_ / 2 : retried_page_count_ * 2,
                                             1, kMaxRetriedPageCount);
    if (is_outdated) repair.pages.current_pages.clear();
  }
  const size_t page_count = repair.pages.current_pages.size() + repair.pages.stored_versions.size();
  if (page_count != 0 && status.view.record.revision == repair.record_revision &&
      !has_unreliable_pages(status)) {
    spdlog::warn("restarting apply with pages of another site: page_count={} scn={}", page_count, repair.scn);
    co_await store_.permit_page_deletion(repair.page_deletion_scn);
    membership_.discard_cached_pages();
    const Future<bool> completion = pages_.replace_corrupt_pages(std::move(repair.pages));
    co_await completion;
    next_replacement_time_ = context_.loop.get_time() + kPageReplacementInterval;
  }
  is_repairing_ = false;
}

}  // namespace redoguard::storage
