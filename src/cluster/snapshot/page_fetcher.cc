#include "cluster/snapshot/page_fetcher.h"

namespace redoguard {

PageFetcher::PageFetcher(EventLoop& loop, const SnapshotSettings& settings, VersionCache& cache)
    : loop_(loop),
      settings_(settings),
      cache_(cache),
      send_timer_(loop.create_timer([this] { send_fetches(); })) {}

void PageFetcher::fetch_pages(const std::vector<PageId>& page_ids, Scn scn, Callback callback) {
  if (page_ids.empty()) return callback(std::vector<SnapshotPagePointer>());
  const auto request = std::make_shared<Request>(
      Request{std::vector<SnapshotPagePointer>(page_ids.size()), page_ids.size(), std::move(callback)});
  const TimePoint deadline = loop_.get_time() + settings_.fetch_timeout;
  for (size_t index = 0; index < page_ids.size(); ++index) {
    Waiter waiter{request, index, deadline};
    if (SnapshotPagePointer version = cache_.find_version(page_ids[index], scn)) {
      finish_waiter(waiter, std::move(version));
      continue;
    }
    const auto [fetch, is_new] = fetches_.try_emplace({page_ids[index], scn});
    fetch->second.waiters.push_back(std::move(waiter));
    if (is_new) unsent_keys_.push_back(fetch->first);
  }
  schedule_send(0s);
}

void PageFetcher::set_route(std::optional<Route> route) {
  route_ = route;
  route_scn_ = {};
  unsent_keys_.clear();
  for (auto& [key, fetch] : fetches_) {
    fetch.is_sent = false;
    unsent_keys_.push_back(key);
  }
  schedule_send(0s);
}

void PageFetcher::schedule_send(Duration delay) {
  if (route_ && !unsent_keys_.empty() && !send_timer_->is_scheduled()) send_timer_->start_after(delay);
}

void PageFetcher::send_fetches() {
  if (!route_) return;
  // The applier reports the changes up to its commit point, and the lists report those after the listed SCN.
  // A successor that is still behind the listed SCN leaves a gap between the two.
  const bool is_gapless = route_scn_ >= cache_.get_listed_scn();
  GetPagesAsOf request{route_->applier_token, route_->epoch};
  const auto send_request = [&] {
    route_->client->send_request(request, settings_.fetch_timeout,
                                 [this, keys = request.pages](const Result<DescribedVersions>& response) {
                                   handle_response(keys, response);
                                 });
    request.pages.clear();
  };
  for (const PageAsOf& key : std::exchange(unsent_keys_, {})) {
    const auto fetch = fetches_.find(key);
    if (fetch == fetches_.end() || std::exchange(fetch->second.is_sent, true)) continue;
    fetch->second.last_scn = is_gapless && key.scn <= cache_.get_listed_scn() ? kMaxScn : key.scn;
    request.pages.push_back(key);
    if (request.pages.size() == settings_.fetch_page_count) send_request();
  }
  if (!request.pages.empty()) send_request();
}

void PageFetcher::handle_response(const std::vector<PageAsOf>& keys,
                                  const Result<DescribedVersions>& response) {
  const bool is_complete = response && response->descriptions.size() == keys.size() &&
                           response->pages.size() == keys.size() * kPageSize;
  for (size_t index = 0; index < keys.size(); ++index) {
    const PageAsOf& key = keys[index];
    const auto fetch = fetches_.find(key);
    if (fetch == fetches_.end()) continue;
    if (!response && response.error().code == ErrorCode::kCorruption) {
      finish_fetch(key, tl::unexpected(response.error()));
    } else if (!is_complete) {
      fetch->second.is_sent = false;
      unsent_keys_.push_back(key);
    } else if (const VersionDescription& description = response->descriptions[index]; description.error) {
      finish_fetch(key, tl::unexpected(*description.error));
    } else {
      auto version = std::make_shared<SnapshotPage>();
      std::memcpy(static_cast<void*>(&version->page), response->pages.data() + index * kPageSize, kPageSize);
      version->dependencies = description.dependencies;
      Scn last_scn = fetch->second.last_scn;
      if (description.next_change_scn != Scn{}) last_scn = {description.next_change_scn.value - 1};
      cache_.insert_version(key.page_id, version, last_scn);
      finish_fetch(key, std::move(version));
    }
  }
  schedule_send(settings_.retry_interval);
}

void PageFetcher::record_change(PageId page_id, Scn scn) {
  for (auto fetch = fetches_.lower_bound({page_id, {}});
       fetch != fetches_.end() && fetch->first.page_id == page_id && fetch->first.scn < scn; ++fetch) {
    fetch->second.last_scn = std::min(fetch->second.last_scn, Scn{scn.value - 1});
  }
}

void PageFetcher::record_gap() {
  for (auto& [key, fetch] : fetches_) fetch.last_scn = key.scn;
}

void PageFetcher::finish_fetch(const PageAsOf& key, const Result<SnapshotPagePointer>& version) {
  const auto fetch = fetches_.extract(key);
  for (const Waiter& waiter : fetch.mapped().waiters) finish_waiter(waiter, version);
}

void PageFetcher::finish_waiter(const Waiter& waiter, const Result<SnapshotPagePointer>& version) {
  Request& request = *waiter.request;
  if (!request.callback) return;
  if (!version) return std::exchange(request.callback, {})(tl::unexpected(version.error()));
  request.pages[waiter.index] = *version;
  if (--request.missing_count == 0) std::exchange(request.callback, {})(std::move(request.pages));
}

// A fetch that was sent stays until its response, which must find the range that the lists left.
void PageFetcher::fail_expired_requests() {
  const TimePoint now = loop_.get_time();
  for (auto entry = fetches_.begin(); entry != fetches_.end();) {
    auto& [key, fetch] = *entry;
    while (!fetch.waiters.empty() && fetch.waiters.front().deadline <= now) {
      finish_waiter(
          fetch.waiters.front(),
          make_error(ErrorCode::kUnavailable, "the applier did not deliver a page in time: page_id={} scn={}",
                     key.page_id, key.scn));
      fetch.waiters.erase(fetch.waiters.begin());
    }
    entry = fetch.waiters.empty() && !fetch.is_sent ? fetches_.erase(entry) : std::next(entry);
  }
  if (fetches_.empty()) unsent_keys_.clear();
}

void PageFetcher::fail_all_requests(const Error& error) {
  unsent_keys_.clear();
  for (const auto& [key, fetch] : std::exchange(fetches_, {})) {
    for (const Waiter& waiter : fetch.waiters) finish_waiter(waiter, tl::unexpected(error));
  }
}

}  // namespace redoguard
