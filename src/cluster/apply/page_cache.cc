#include "cluster/apply/page_cache.h"

#include "common/base/check.h"
#include "common/base/prefetch.h"

namespace redoguard {
namespace {

constexpr size_t kMinCapacity = 16;

bool is_evictable(const CachedPage& page) {
  return !page.is_unwritten() && page.state != PageState::kLoading;
}

}  // namespace

PageCache::PageCache(size_t size, VersionHistory& history)
    : history_(history), memory_(std::max(size / kPageSize, kMinCapacity) * kPageSize) {
  slots_.reserve(get_capacity());
}

void PageCache::prefetch_slot(PageId page_id) const {
  if (const CachedPage* slot = find_page(page_id))
    prefetch_bytes({reinterpret_cast<const char*>(slot), sizeof(*slot)});
}

void PageCache::prefetch_page_bytes(PageId page_id, ByteSpan ranges) const {
  const CachedPage* slot = find_page(page_id);
  if (slot == nullptr) return;
  __builtin_prefetch(slot->page);
  while (!ranges.empty()) __builtin_prefetch(slot->page->body + take_byte_range(ranges).offset);
}

CachedPage& PageCache::insert_page(PageId page_id) {
  CachedPage* victim = select_victim();
  if (victim != nullptr) {
    index_.erase(victim->page_id);
    history_.store_chain(victim->page_id, victim->stored_history.value_or(victim->metadata.history));
  }
  CachedPage& slot = victim != nullptr ? *victim : slots_.emplace_back();
  slot.page = get_slot_page(slot);
  slot.state = PageState::kLoading;
  slot.is_referenced = false;
  slot.is_outdated = false;
  slot.was_sent_to_writer = false;
  slot.page_id = page_id;
  slot.changed_lines = {};
  slot.read_scn.reset();
  slot.insert_number = ++insert_count_;
  slot.stored_history.reset();
  slot.images = {};
  slot.uncached_format = {};
  slot.metadata = {.history = history_.find_chain(page_id)};
  index_.emplace(page_id, &slot);
  return slot;
}

std::vector<PageId> PageCache::list_pages_after(Scn scn) const {
  std::vector<PageId> page_ids;
  for (const CachedPage& slot : slots_) {
    // The maximum is the page's SCN, and costs no access to the page.
    if (slot.metadata.dependencies.get_maximum() > scn) page_ids.push_back(slot.page_id);
  }
  return page_ids;
}

void PageCache::mark_probationary(CachedPage& page) {
  page.is_referenced = false;
  if (!std::exchange(page.is_probationary, true)) probationary_slots_.push_back(&page);
}

CachedPage* PageCache::select_victim() {
  while (probationary_slots_.size() > get_capacity() / 8) {
    CachedPage& slot = *probationary_slots_.front();
    probationary_slots_.pop_front();
    slot.is_probationary = false;
    if (!slot.is_referenced && is_evictable(slot)) return &slot;
  }
  if (slots_.size() < get_capacity()) return nullptr;
  for (size_t visit_count = 0;; ++visit_count) {
    REDOGUARD_CHECK(visit_count < 2 * slots_.size(), "no evictable page: capacity={}", slots_.size());
    CachedPage& slot = slots_[clock_index_];
    if (++clock_index_ == slots_.size()) clock_index_ = 0;
    if (!std::exchange(slot.is_referenced, false) && is_evictable(slot)) return &slot;
  }
}

}  // namespace redoguard
