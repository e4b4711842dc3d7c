#include "cluster/writer/page_ownership.h"

#include <absl/container/flat_hash_set.h>

#include <bit>

#include "common/base/check.h"
#include "common/base/prefetch.h"

namespace redoguard {
namespace {

constexpr size_t kMaxLoadPageCount = 256;
constexpr size_t kMaxPageSlotCount = size_t{1} << 20;  // Each membership change clears them.
constexpr Duration kLoadTimeout = 60s;
constexpr Duration kLoadRetryDelay = 10ms;
constexpr size_t kEvictionStepCount = 1024;
// The end of a large transaction unpins all its pages at once. Evicting them in one call would stall commits.
constexpr size_t kMaxEvictionVisitCount = 4096;
constexpr double kMaxFormattedCacheFraction = 1.0 / 16;
constexpr size_t kFillingPageCount = 16;
// The miss score rises if more than one in this many programs loads a page. About there, a load costs the
// writer as much as the buckets that would save it.
constexpr uint32_t kMissWeight = 16;
constexpr uint32_t kMaxMissScore = 1024 * kMissWeight;
// An outdated hint makes its holder request the page, which renews this time.
constexpr Duration kHintLifetime = 1s;

using State = WriterPage::State;

std::shared_ptr<Page> copy_page(const char* content) {
  std::shared_ptr<Page> page = allocate_page();
  std::memcpy(static_cast<void*>(page.get()), content, kPageSize);
  return page;
}

}  // namespace

PageOwnership::PageOwnership(EventLoop& loop, std::string site, const WriterSettings& settings,
                             MemberLinks& links, Callbacks callbacks)
    : loop_(loop),
      site_(std::move(site)),
      settings_(settings),
      links_(links),
      callbacks_(std::move(callbacks)),
      retry_timer_(loop.create_timer([this] {
        // One request each, so that a damaged page fails only the transactions that need it.
        for (const PageId page_id : std::exchange(failed_loads_, {})) load_pages({page_id});
      })) {}

void PageOwnership::change_membership(const SiteView& view) {
  loop_.announce_bulk_work(pages_.size() * kPageSize);
  pages_.clear();
  directory_.clear();
  formatted_queue_.clear();
  eviction_queue_.clear();
  transfer_queue_.clear();
  unsent_hints_.clear();
  unsent_loads_.clear();
  failed_loads_.clear();
  miss_score_ = 0;
  applier_.emplace(loop_, Address{site_, view.applier.instance, Service::kApplier});
  applier_token_ = view.applier.token;
  epoch_ = view.record.configuration.epoch;
  const bool is_applier = view.applier.instance == links_.get_instance();
  capacity_ = (settings_.cache_size + (is_applier ? 0 : settings_.applier_cache_size)) / kPageSize;
  // Growing a large table would stall commits for milliseconds.
  pages_.reserve(2 * capacity_);
  directory_.reserve(2 * capacity_);
  page_slots_.assign(std::min(std::bit_ceil(2 * capacity_), kMaxPageSlotCount), nullptr);
}

InstanceId PageOwnership::get_page_home(PageId page_id) const {
  const std::span<const Assignment> writers = links_.get_stream_writers();
  return writers[get_home_stream(page_id, writers.size())].instance;
}

template <typename T>
void PageOwnership::deliver_message(InstanceId instance, T message) {
  if (instance != links_.get_instance()) return links_.send_message(instance, std::move(message));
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
  return *(get_page_slot(page_id) = page.get());
}

WriterPage* PageOwnership::find_page_in_table(PageId page_id) {
  const auto page = pages_.find(page_id);
  return page == pages_.end() ? nullptr : get_page_slot(page_id) = page->second.get();
}

void PageOwnership::prefetch_entries(std::span<const PageId> page_ids) {
  for (const PageId page_id : page_ids) {
    const WriterPage* page = get_page_slot(page_id);
    if (page == nullptr) continue;
    prefetch_address(page);
    prefetch_address(&page->dependencies);
  }
  for (const PageId page_id : page_ids) {
    const WriterPage* page = get_page_slot(page_id);
    if (page == nullptr || page->page_id != page_id) pages_.prefetch(page_id);
  }
}

WriterPage& PageOwnership::request_page(PageId page_id) {
  WriterPage& page = get_or_create_page(page_id, eviction_queue_);
  if (page.state == State::kNotOwned) {
    page.state = State::kRequested;
    page.generation = ++last_generation_;
    deliver_message(get_page_home(page_id), RequestPage{.page_id = page_id, .generation = page.generation});
  } else if (page.is_held() && !page.content) {
    start_load(page);
  }
  return page;
}

WriterPage* PageOwnership::claim_page(PageId page_id) {
  if (WriterPage* page = find_page(page_id); page != nullptr && page->state != State::kNotOwned) {
    return page->is_held() ? page : nullptr;
  }
  const OwnershipGeneration generation{links_.get_instance(), ++last_generation_};
  if (get_page_home(page_id) != generation.instance || !directory_.emplace(page_id, generation).second)
    return nullptr;
  WriterPage& page = get_or_create_page(page_id, formatted_queue_);
  // The transactions that filled a page are no sign that it will be used again.
  if (formatted_queue_.size() > kFillingPageCount)
    formatted_queue_.rbegin()[kFillingPageCount]->is_referenced = false;
  page.state = State::kOwned;
  page.generation = generation.number;
  page.content.reset();
  page.dependencies = {};
  return &page;
}

void PageOwnership::unpin_page(WriterPage& page) {
  REDOGUARD_CHECK(page.pin_count > 0, "page_id={}", page.page_id);
  if (--page.pin_count > 0) return;
  if (!page.is_in_eviction_queue) eviction_queue_.push_back(&page);
  page.is_in_eviction_queue = true;
  queue_transfer(page);
}

void PageOwnership::end_retention(WriterPage& page) {
  page.is_retained = false;
  if (page.pin_count == 0 && !std::exchange(page.is_in_eviction_queue, true))
    eviction_queue_.push_back(&page);
}

void PageOwnership::process_message(const RequestPage& message) {
  const OwnershipGeneration previous =
      std::exchange(directory_[message.page_id], {message.header.sender, message.generation});
  if (previous == OwnershipGeneration{})
    return deliver_message(message.header.sender, GrantPage{.page_id = message.page_id});
  deliver_message(previous.instance, TransferPage{.page_id = message.page_id,
                                                  .generation = previous.number,
                                                  .successor = message.header.sender});
}

void PageOwnership::process_message(const TransferPage& message) {
  WriterPage* page = find_page(message.page_id);
  if (page == nullptr || page->state == State::kNotOwned || page->generation != message.generation) {
    // That generation ended with an eviction, and its ReleasePage crossed this message.
    return deliver_message(message.successor, GrantPage{.page_id = message.page_id});
  }
  page->successor = message.successor;
  queue_transfer(*page);
}

void PageOwnership::process_message(const GrantPage& message) {
  WriterPage* page = find_page(message.page_id);
  REDOGUARD_CHECK(page != nullptr && page->state == State::kRequested, "page_id={}", message.page_id);
  if (message.page.size() != kPageSize) return start_load(*page);
  ++transfer_count_;
  transfer_wait_count_ += std::max<size_t>(page->waiters.size(), 1);
  install_content(*page, message.page.data(), message.dependencies);
}

void PageOwnership::process_message(const ReleasePage& message) {
  const auto entry = directory_.find(message.page_id);
  if (entry != directory_.end() &&
      entry->second == OwnershipGeneration{message.header.sender, message.generation}) {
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
  if (loop_.get_time() >= std::ranges::max(hint_deadlines_)) return;
  unsent_hints_.push_back({page_id, copy_page(get_object_bytes(*page.content).data())});
}

void PageOwnership::send_accepted_hints(Scn accepted_scn) {
  const auto end = std::ranges::find_if(
      unsent_hints_, [&](const UnsentHint& hint) { return hint.content->header.scn > accepted_scn; });
  // Only the newest version of each page.
  absl::flat_hash_set<PageId> sent_pages;
  for (auto hint = std::make_reverse_iterator(end); hint != unsent_hints_.rend(); ++hint) {
    if (!sent_pages.insert(hint->page_id).second) continue;
    for (const InstanceId peer : links_.get_peers()) {
      if (loop_.get_time() >= hint_deadlines_[get_own_stream(peer)]) continue;
      links_.send_message(peer,
                          ReplaceHint{{}, hint->page_id, {hint->content, get_object_bytes(*hint->content)}});
    }
  }
  unsent_hints_.erase(unsent_hints_.begin(), end);
}

void PageOwnership::start_load(WriterPage& page) {
  page.state = State::kLoading;
  unsent_loads_.push_back(page.page_id);
  if (pages_.size() >= capacity_) miss_score_ = std::min(miss_score_ + kMissWeight, kMaxMissScore);
}

size_t PageOwnership::get_max_plain_leaf_count() const {
  return std::max(settings_.max_plain_leaf_count, miss_score_ > kMaxMissScore / 2 ? 0 : capacity_);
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
  applier_->send_request(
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
  callbacks_.on_arrival(page);
  queue_transfer(page);
}

// Without content the page can still move on or be formatted, and the next request asks the applier again.
void PageOwnership::report_damage(WriterPage& page, const Error& damage) {
  page.content.reset();
  page.dependencies = {};
  page.state = State::kOwned;
  callbacks_.on_damage(page, damage);
  queue_transfer(page);
}

void PageOwnership::queue_transfer(WriterPage& page) {
  if (page.successor == InstanceId{} || page.is_in_transfer_queue) return;
  page.is_in_transfer_queue = true;
  transfer_queue_.push_back(&page);
}

void PageOwnership::send_pages(Scn accepted_scn) {
  // Before the transfers, so that a split leaf arrives after its new parent.
  send_accepted_hints(accepted_scn);
  for (WriterPage* page : std::exchange(transfer_queue_, {})) {
    page->is_in_transfer_queue = false;
    if (page->state != State::kOwned || page->pin_count > 0) continue;
    if (!announcements.request_departure(*page) || page->own_change_scn > accepted_scn) {
      queue_transfer(*page);
    } else {
      transfer_page(*page);
    }
  }
}

void PageOwnership::transfer_page(WriterPage& page) {
  hint_deadlines_[get_own_stream(page.successor)] = loop_.get_time() + kHintLifetime;
  GrantPage grant{.page_id = page.page_id, .dependencies = page.dependencies};
  if (page.content) grant.page = {page.content, get_object_bytes(*page.content)};
  if (!page.is_hint) page.content.reset();
  page.state = State::kNotOwned;
  deliver_message(std::exchange(page.successor, {}), std::move(grant));
  if (page.has_waiters()) request_page(page.page_id);
}

bool PageOwnership::discard_content(WriterPage& page) const {
  if (page.is_referenced || !is_published(page)) return false;
  page.content.reset();
  return true;
}

void PageOwnership::evict_pages() {
  for (size_t skip_count = 0, visit_count = 0;
       formatted_queue_.size() + eviction_queue_.size() > capacity_ && skip_count < kEvictionStepCount &&
       visit_count < kMaxEvictionVisitCount;
       ++visit_count) {
    std::deque<WriterPage*>& queue =
        formatted_queue_.size() > kMaxFormattedCacheFraction * capacity_ ? formatted_queue_ : eviction_queue_;
    WriterPage* page = queue.front();
    queue.pop_front();
    if (page->pin_count > 0 || page->is_retained) {
      page->is_in_eviction_queue = false;
      continue;
    }
    const bool is_idle = page->state == State::kNotOwned || (page->is_held() && is_published(*page));
    if (page->is_referenced || !is_idle || page->has_waiters() || !announcements.request_departure(*page)) {
      page->is_referenced = false;
      eviction_queue_.push_back(page);
      ++skip_count;
      continue;
    }
    const PageId page_id = page->page_id;
    if (page->state == State::kOwned) {
      deliver_message(get_page_home(page_id),
                      ReleasePage{.page_id = page_id, .generation = page->generation});
    }
    if (get_page_slot(page_id) == page) get_page_slot(page_id) = nullptr;
    pages_.erase(page_id);
  }
}

}  // namespace redoguard
