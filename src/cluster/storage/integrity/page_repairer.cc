#include "cluster/storage/integrity/page_repairer.h"

#include <spdlog/spdlog.h>

#include "cluster/storage/integrity/repair_sources.h"
#include "common/protocol/applier_messages.h"

namespace redoguard::storage {
namespace {

// The read of a corrupt page waits for two requests.
constexpr Duration kPageRequestTimeout = 1s;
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
  pages_.enable_repair([this](std::vector<PageVersion> versions, std::function<void(PageBatch)> callback) {
    const std::vector<std::string> sites = list_repair_sources(context_.settings, context_.view.record);
    if (sites.empty()) return callback({});
    const auto search = std::make_shared<VersionSearch>(
        VersionSearch{std::move(versions), {}, sites.size(), std::move(callback)});
    // A read waits, so a site that hangs must not delay the request to the next one.
    for (const std::string& site : sites) tasks_.start_task(fetch_stored_versions(site, search));
  });
}

void PageRepairer::continue_repairs() {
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
  if (status && search->callback) {
    SourceRead<ReadPages> read{{status->view.storage_start_id, status->view.record.revision},
                               {.skips_repair = true}};
    for (const PageVersion& version : search->versions) read.request.page_ids.push_back(version.page_id);
    const auto response = send_request({site, {}, Service::kPageStorage}, read);
    const Result<PageImages> images = co_await response;
    const bool is_complete = images && images->pages.size() == search->versions.size() * kPageSize;
    for (size_t index = 0; is_complete && index < search->versions.size(); ++index) {
      const auto [page_id, scn] = search->versions[index];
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

Task<PageBatch> PageRepairer::fetch_pages_as_of(const std::string& site,
                                                const std::vector<PageVersion>& minimum_versions, Scn scn) {
  const std::optional<StorageStatus> status = co_await fetch_source_status(site);
  if (!status || has_unreliable_pages(*status) || status->view.applier.instance == InstanceId{} ||
      (status->unchecked_pages_id != 0 &&
       status->unchecked_pages_id != store_.get_status().unchecked_pages_id))
    co_return PageBatch();
  const ClusterConfiguration& configuration = status->view.record.configuration;
  GetPagesAsOf request{status->view.applier.token, configuration.epoch};
  for (const PageVersion& version : minimum_versions) request.pages.push_back({version.page_id, scn});
  const auto response = send_request({site, status->view.applier.instance, Service::kApplier}, request);
  const Result<DescribedVersions> versions = co_await response;
  PageBatch pages;
  if (!versions || versions->descriptions.size() != request.pages.size() ||
      versions->pages.size() != request.pages.size() * kPageSize)
    co_return pages;
  for (size_t index = 0; index < minimum_versions.size(); ++index) {
    const auto [page_id, minimum_scn] = minimum_versions[index];
    auto page = load_unaligned<Page>(versions->pages.data() + index * kPageSize);
    // The source may have deleted a page that the redo of this site still changes.
    const bool is_hole = page.header.scn == Scn{};
    if (versions->descriptions[index].error ||
        (page.header.scn < minimum_scn && (minimum_scn <= scn || is_hole)))
      continue;
    if (!is_hole) seal_page(page, configuration.database_id, page_id);
    pages[page_id] = SharedBytes(is_hole ? Bytes(kPageSize, '\0') : Bytes(get_object_bytes(page)));
  }
  co_return pages;
}

Task<> PageRepairer::run_repair() {
  is_repairing_ = true;
  const Future<std::vector<PageVersion>> retry = pages_.retry_repairs();
  std::vector<PageVersion> minimum_versions = co_await retry;
  const SiteRecord record = context_.view.record;
  // Recovery expects no newer page, and no change before the checkpoint to be missing.
  const Scn scn = store_.get_status().checkpoint.page_scn_limit;
  const std::vector<std::string> sites = list_repair_sources(context_.settings, record);
  PageBatch pages;
  for (const std::string& site : sites) {
    if (minimum_versions.empty() || context_.loop.get_time() < next_replacement_time_) break;
    PageBatch site_pages = co_await fetch_pages_as_of(site, minimum_versions, scn);
    std::erase_if(minimum_versions,
                  [&](const PageVersion& version) { return site_pages.contains(version.page_id); });
    pages.merge(site_pages);
  }
  next_repair_time_ = context_.loop.get_time() + kPageRepairInterval;
  if (pages.empty()) {
    is_repairing_ = false;
  } else {
    control_queue_.enqueue_task(replace_pages(std::move(pages), record, scn));
  }
}

// The new applier reads its checkpoint through the control queue, and so starts after the write.
Task<> PageRepairer::replace_pages(PageBatch pages, SiteRecord record, Scn scn) {
  const StorageStatus status = store_.get_status();
  if (status.view.record.revision == record.revision && status.checkpoint.scn <= scn &&
      !has_unreliable_pages(status)) {
    spdlog::warn("restarting apply with pages of another site: first_page_id={} page_count={} scn={}",
                 pages.begin()->first, pages.size(), scn);
    membership_.discard_cached_pages();
    const Future<bool> completion = pages_.replace_corrupt_pages(std::move(pages));
    co_await completion;
    next_replacement_time_ = context_.loop.get_time() + kPageReplacementInterval;
  }
  is_repairing_ = false;
}

}  // namespace redoguard::storage
