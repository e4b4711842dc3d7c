#pragma once

#include <optional>
#include <vector>

#include "cluster/apply/version_history.h"
#include "common/protocol/line_mask.h"

namespace redoguard {

enum class PageState : uint8_t { kLoading, kValid, kDamaged };

// The list of PageWriter that holds a page.
enum class DirtyState : uint8_t {
  kClean,
  kFormatted,  // Its first unwritten change is a format that fills much of it.
  kChanged,
};

struct CachedPage {
  Page* page = nullptr;
  PageState state = PageState::kLoading;
  DirtyState dirty_state = DirtyState::kClean;
  bool is_being_written = false;
  bool is_referenced = false;
  bool is_probationary = false;
  bool is_read_queued = false;  // kLoading, and PageLoader has not started the read.
  bool is_outdated = false;     // It is in PageImages::outdated_page_ids, and no change has been applied.
  bool was_sent_to_writer = false;
  PageId page_id;
  LineMask changed_lines;       // Since the page was loaded or copied for a write.
  std::optional<Scn> read_scn;  // Of the version that was loaded, until the page is copied for a write.
  uint64_t insert_number = 0;   // PageCache::get_insert_count when it got its slot.
  VersionMetadata metadata;
  ImageChain images;
  // Until the page is written: the before-image of a format that found the page uncached.
  HistoryPosition uncached_format;
  Scn first_dirty_scn;
  double first_dirty_clock = 0;
  // Set while `page` is clean but has changes of the ChangeBuffer applied: the history of the stored version.
  std::optional<HistoryPosition> stored_history;

  [[nodiscard]] bool is_unwritten() const { return dirty_state != DirtyState::kClean || is_being_written; }
};

// A fixed number of page slots with CLOCK replacement. Pages that are loading or unwritten are not evicted;
// the callers keep them below the capacity.
class PageCache {
 public:
  PageCache(size_t size, VersionHistory& history);

  [[nodiscard]] CachedPage* find_page(PageId page_id) const {
    const auto entry = index_.find(page_id);
    return entry == index_.end() ? nullptr : entry->second;
  }
  // Processor cache hints; call each a few changes after the previous one.
  void prefetch_index_entry(PageId page_id) const { index_.prefetch(page_id); }
  void prefetch_slot(PageId page_id) const;
  void prefetch_page_bytes(PageId page_id, ByteSpan ranges) const;
  // `page_id` must not be cached. The slot is kLoading, has arbitrary content, and continues the page's
  // history.
  CachedPage& insert_page(PageId page_id);
  // Unless it is referenced again, `page` is evicted before others, so that a stream of appended pages
  // neither displaces the working set nor touches all the memory of the cache.
  void mark_probationary(CachedPage& page);
  // The cached pages whose version is newer than `scn`.
  [[nodiscard]] std::vector<PageId> list_pages_after(Scn scn) const;
  [[nodiscard]] size_t get_capacity() const { return memory_.size() / kPageSize; }
  [[nodiscard]] uint64_t get_insert_count() const { return insert_count_; }

 private:
  [[nodiscard]] Page* get_slot_page(const CachedPage& slot) const {
    return reinterpret_cast<Page*>(memory_.data()) + (&slot - slots_.data());
  }
  // nullptr if a slot that was never used is the better choice.
  CachedPage* select_victim();

  VersionHistory& history_;
  MappedMemory memory_;
  std::vector<CachedPage> slots_;  // Never reallocated.
  size_t clock_index_ = 0;
  uint64_t insert_count_ = 0;
  std::deque<CachedPage*> probationary_slots_;  // Oldest first.
  absl::flat_hash_map<PageId, CachedPage*> index_;
};

}  // namespace redoguard
