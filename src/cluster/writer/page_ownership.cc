#include "cluster/writer/page_ownership.h"

#include <absl/container/flat_hash_set.h>

#include "common/base/check.h"
#include "common/base/prefetch.h"

namespace redoguard {
namespace {

constexpr size_t kMaxLoadPageCount = 256;
constexpr Duration kLoadTimeout = 60s;
constexpr Duration kLoadRetryDelay = 10ms;
constexpr size_t kEvictionStepCount = 1024;
constexpr size_t kFormattedCacheDivisor = 16;
constexpr size_t kFillingPageCount = 16;

using State = WriterPage::State;

std::shared_ptr<Page> copy_page(const char* content) {
  std::shared_ptr<Page> page = allocate_page();
  std::memcpy(static_cast<void*>(page.get()), content, kPageSize);
  return page;
}

}  // namespace

PageOwnership::PageOwnership(EventLoop& loop, const std::string& site, const SiteView& view,
                             const WriterSettings& settings, PeerGroup& peers,
                             std::function<void(WriterPage&)> on_arrival,
                             std::function<void(WriterPage&, const Error&)> on_damage)
    : loop_(loop),
      settings_(settings),
      peers_(peers),
      on_arrival_(std::move(on_arrival)),
      on_damage_(std::move(on_damage)),
      applier_(loop, {site, view.applier.instance, Service::kApplier}),
      applier_token_(view.applier.token),
      epoch_(view.record.configuration.epoch),
      retry_timer_(loop.create_timer([this] {
        // One request each, so that a damaged page fails only the transactions that need it.
        for (const PageId page_id : std::exchange(failed_loads_, {})) load_pages({page_id});
      })) {
  // Growing a large table would stall commits for milliseconds.
  pages_.reserve(2 * settings.cache_size / kPageSize);
  directory_.reserve(2 * settings.cache_size / kPageSize);
}

template <typename T>
void PageOwnership::deliver_message(InstanceId instance, T message) {
  if (instance != peers_.get_instance()) return peers_.send_message(instance, std::move(message));
  message.header.sender = instance;
  process_message(message);
}

WriterPage& PageOwnership::get_or_create_page(PageId page_id, std::deque<WriterPage*>& queue) {
  std::unique_ptr<WriterPage>& page = pages_[page_id];
  if (!page) {
    page = std::make_unique<WriterPage>();
    page->page_id = page_id;
    queue.push_back(page.get());
  }
  return *page;
}

void PageOwnership::prefetch_entries(std::span<const PageId> page_ids) {
  for (const PageId page_id : page_ids) pages_.prefetch(page_id);
  for (const PageId page_id : page_ids) {
    if (const WriterPage* page = find_page(page_id))
      prefetch_bytes({reinterpret_cast<const char*>(page), sizeof(*page)});
  }
}

WriterPage& PageOwnership::request_page(PageId page_id) {
  WriterPage& page = get_or_create_page(page_id, eviction_queue_);
  if (page.state == State::kNotOwned) {
    page.state = State::kRequested;
    page.tenure_number = ++last_tenure_number_;
    deliver_message(peers_.get_page_home(page_id), RequestPage{{}, page_id, page.tenure_number});
  } else if (page.is_held() && !page.content) {
    start_load(page);
  }
  return page;
}

WriterPage* PageOwnership::claim_page(PageId page_id) {
  if (WriterPage* page = find_page(page_id); page != nullptr && page->state != State::kNotOwned) {
    return page->is_held() ? page : nullptr;
  }
  const Tenure tenure{peers_.get_instance(), ++last_tenure_number_};
  if (peers_.get_page_home(page_id) != tenure.instance || !directory_.emplace(page_id, tenure).second)
    return nullptr;
  WriterPage& page = get_or_create_page(page_id, formatted_queue_);
  // The transactions that filled a page are no sign that it will be used again.
  if (formatted_queue_.size() > kFillingPageCount)
    formatted_queue_.rbegin()[kFillingPageCount]->is_referenced = false;
  page.state = State::kOwned;
  page.tenure_number = tenure.number;
  page.content.reset();
  page.dependencies = {};
  return &page;
}

void PageOwnership::unpin_page(WriterPage& page) {
  --page.pin_count;
  transfer_if_possible(page);
}

void PageOwnership::process_message(const RequestPage& message) {
  const Tenure previous =
      std::exchange(directory_[message.page_id], {message.header.sender, message.tenure_number});
  if (previous == Tenure{}) return deliver_message(message.header.sender, GrantPage{{}, message.page_id});
  deliver_message(previous.instance,
                  TransferPage{{}, message.page_id, previous.number, message.header.sender});
}

void PageOwnership::process_message(const TransferPage& message) {
  WriterPage* page = find_page(message.page_id);
  if (page == nullptr || page->state == State::kNotOwned || page->tenure_number != message.tenure_number) {
    // That tenure ended with an eviction, and its ReleasePage crossed this message.
    return deliver_message(message.successor, GrantPage{{}, message.page_id});
  }
  page->successor = message.successor;
  transfer_if_possible(*page);
}

void PageOwnership::process_message(const GrantPage& message) {
  WriterPage* page = find_page(message.page_id);
  REDOGUARD_CHECK(page != nullptr && page->state == State::kRequested, "page_id={}", message.page_id);
  page->last_origin = message.last_origin;
  page->contention_horizon = loop_.get_time() + message.contention;
  if (message.page.size() != kPageSize) return start_load(*page);
  ++transfer_count_;
  install_content(*page, message.page.data(), message.dependencies);
}

void PageOwnership::process_message(const ReleasePage& message) {
  const auto entry = directory_.find(message.page_id);
  if (entry != directory_.end() && entry->second == Tenure{message.header.sender, message.tenure_number}) {
    directory_.erase(entry);
  }
}

void PageOwnership::process_message(const ReplaceHint& message) {
  REDOGUARD_CHECK(message.page.size() == kPageSize, "page_id={} size={}", message.page_id,
                  message.page.size());
  WriterPage& page = get_or_create_page(message.page_id, eviction_queue_);
  // Successive owners send over different connections, so an older version can arrive later.
  const Scn scn = load_unaligned<PageHeader>(message.page.data()).scn;
  if (page.state == State::kOwned || (page.content && page.content->header.scn >= scn)) return;
  page.content = copy_page(message.page.data());
  page.is_hint = true;
}

void PageOwnership::publish_hint(PageId page_id) {
  WriterPage& page = *find_page(page_id);
  page.is_hint = true;
  unsent_hints_.push_back({page_id, copy_page(get_object_bytes(*page.content).data())});
}

void PageOwnership::send_durable_hints() {
  const auto end = std::ranges::find_if(
      unsent_hints_, [this](const UnsentHint& hint) { return hint.content->header.scn > durable_scn_; });
  // Only the newest version of each page.
  absl::flat_hash_set<PageId> sent_pages;
  for (auto hint = std::make_reverse_iterator(end); hint != unsent_hints_.rend(); ++hint) {
    if (!sent_pages.insert(hint->page_id).second) continue;
    peers_.broadcast_message(
        ReplaceHint{{}, hint->page_id, {hint->content, get_object_bytes(*hint->content)}});
  }
  unsent_hints_.erase(unsent_hints_.begin(), end);
}

void PageOwnership::start_load(WriterPage& page) {
  page.state = State::kLoading;
  unsent_loads_.push_back(page.page_id);
}

void PageOwnership::send_page_loads() {
  for (size_t start = 0; start < unsent_loads_.size(); start += kMaxLoadPageCount) {
    const size_t end = std::min(start + kMaxLoadPageCount, unsent_loads_.size());
    load_pages({unsent_loads_.begin() + start, unsent_loads_.begin() + end});
  }
  unsent_loads_.clear();
}

void PageOwnership::load_pages(std::vector<PageId> page_ids) {
  const GetCurrentPages request{applier_token_, epoch_, membership_scn_, page_ids};
  applier_.send_request(
      request, kLoadTimeout, [this, page_ids = std::move(page_ids)](Result<PageVersions> versions) {
        if (!versions && versions.error().code == ErrorCode::kCorruption && page_ids.size() == 1)
          return report_damage(*find_page(page_ids.front()), versions.error());
        if (!versions) {
          failed_loads_.insert(failed_loads_.end(), page_ids.begin(), page_ids.end());
          if (!retry_timer_->is_scheduled()) retry_timer_->start_after(kLoadRetryDelay);
          return;
        }
        REDOGUARD_CHECK(versions->dependencies.size() == page_ids.size() &&
                        versions->pages.size() == page_ids.size() * kPageSize);
        for (size_t index = 0; index < page_ids.size(); ++index) {
          install_content(*find_page(page_ids[index]), versions->pages.data() + index * kPageSize,
                          versions->dependencies[index]);
        }
      });
}

void PageOwnership::install_content(WriterPage& page, const char* content, const ScnVector& dependencies) {
  // A new buffer, because the network may still be reading the old one.
  page.content = copy_page(content);
  page.dependencies = dependencies;
  page.state = State::kOwned;
  on_arrival_(page);
  transfer_if_possible(page);
}

// Without content the page can still move on or be formatted, and the next request asks the applier again.
void PageOwnership::report_damage(WriterPage& page, const Error& damage) {
  page.content.reset();
  page.dependencies = {};
  page.state = State::kOwned;
  on_damage_(page, damage);
  transfer_if_possible(page);
}

void PageOwnership::transfer_if_possible(WriterPage& page) {
  if (page.successor == InstanceId{} || page.state != State::kOwned || page.pin_count > 0) return;
  if (page.dependencies[get_own_stream(peers_.get_instance())] > durable_scn_) {
    if (!std::exchange(page.is_awaiting_flush, true)) pages_awaiting_flush_.push_back(&page);
    return;
  }
  GrantPage grant{
      {}, page.page_id, page.dependencies, page.last_origin, page.contention_horizon - loop_.get_time()};
  if (page.content) grant.page = {page.content, get_object_bytes(*page.content)};
  if (!page.is_hint) page.content.reset();
  page.state = State::kNotOwned;
  deliver_message(std::exchange(page.successor, {}), std::move(grant));
  if (!page.waiters.empty()) request_page(page.page_id);
}

void PageOwnership::advance_durable_scn(Scn scn) {
  durable_scn_ = scn;
  // Before the transfers, so that a split leaf arrives after its new parent.
  send_durable_hints();
  for (WriterPage* page : std::exchange(pages_awaiting_flush_, {})) {
    page->is_awaiting_flush = false;
    transfer_if_possible(*page);
  }
}

void PageOwnership::evict_pages(Scn published_scn) {
  const size_t capacity = settings_.cache_size / kPageSize;
  for (size_t skip_count = 0; pages_.size() > capacity && skip_count < kEvictionStepCount;) {
    std::deque<WriterPage*>& queue =
        formatted_queue_.size() > capacity / kFormattedCacheDivisor ? formatted_queue_ : eviction_queue_;
    WriterPage* page = queue.front();
    queue.pop_front();
    const bool is_idle = page->state == State::kNotOwned ||
                         (page->state == State::kOwned && page->successor == InstanceId{} &&
                          page->pin_count == 0 && page->dependencies.get_maximum() <= published_scn);
    if (std::exchange(page->is_referenced, false) || !is_idle || !page->waiters.empty()) {
      eviction_queue_.push_back(page);
      ++skip_count;
      continue;
    }
    const PageId page_id = page->page_id;
    if (page->state == State::kOwned) {
      deliver_message(peers_.get_page_home(page_id), ReleasePage{{}, page_id, page->tenure_number});
    }
    pages_.erase(page_id);
  }
}

}  // namespace redoguard
