#include "apply/page_cache.h"

#include "base/check.h"

namespace redoguard {
namespace {

constexpr size_t kMinCapacity = 16;

}  // namespace

PageCache::PageCache(size_t size, VersionHistory& history)
    : history_(history), memory_(std::max(size / kPageSize, kMinCapacity) * kPageSize) {
  slots_.reserve(get_capacity());
}

CachedPage& PageCache::insert_page(PageId page_id) {
  CachedPage& slot = slots_.size() < get_capacity() ? slots_.emplace_back() : evict_page();
  slot.page = reinterpret_cast<Page*>(memory_.data()) + (&slot - slots_.data());
  slot.state = PageState::kLoading;
  slot.is_referenced = false;
  slot.page_id = page_id;
  slot.metadata = {.history = history_.take_chain(page_id)};
  index_.emplace(page_id, &slot);
  return slot;
}

CachedPage& PageCache::evict_page() {
  for (size_t visit_count = 0;; ++visit_count) {
    REDOGUARD_CHECK(visit_count < 2 * slots_.size(), "no evictable page: capacity={}", slots_.size());
    CachedPage& slot = slots_[clock_index_];
    if (++clock_index_ == slots_.size()) clock_index_ = 0;
    if (std::exchange(slot.is_referenced, false) || slot.is_unwritten() ||
        slot.state == PageState::kLoading) {
      continue;
    }
    index_.erase(slot.page_id);
    history_.store_chain(slot.page_id, slot.metadata.history);
    return slot;
  }
}

}  // namespace redoguard
