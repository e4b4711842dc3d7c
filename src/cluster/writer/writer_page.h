#pragma once

#include <memory>

#include "cluster/writer/transaction.h"

namespace redoguard {

// How the sliced run uses a page. Other transactions may read the committed version, but not change it.
enum class PageLock : uint8_t { kNone, kRead, kWrite };

// What one writer knows about one page.
struct alignas(64) WriterPage {
  enum class State : uint8_t {
    kNotOwned,
    kRequested,
    kLoading,  // Owned; the content is on its way from the applier.
    kOwned,    // `content` is the newest version. If it is nullptr, only the applier has that.
  };

  PageId page_id;
  std::shared_ptr<Page> content;  // Unless kOwned: an immutable old version, or nullptr.
  State state = State::kNotOwned;
  PageLock lock = PageLock::kNone;
  bool is_hint = false;  // Keep `content` when the ownership moves on.
  bool is_referenced = false;
  bool is_in_eviction_queue = true;  // False only while it is pinned or retained.
  bool is_retained = false;          // It is not evicted, but may move to another instance.
  bool is_in_transfer_queue = false;
  bool is_awaited_by_sliced_run = false;
  uint32_t pin_count = 0;
  InstanceId successor;      // Gets the page once it is unpinned and its redo is accepted.
  uint64_t run_number = 0;   // The last short run that used the page,
  uint32_t write_index = 0;  // and its index + 1 among the pages which that run writes.
  Scn own_change_scn;        // The last record of this writer that changed the page.
  ScnVector dependencies;
  uint64_t generation = 0;
  uint64_t announcement_number = 0;  // See AnnouncementTracker.
  TransactionQueue<WriterTransaction> waiters;

  // Once another instance has asked for the page, only existing pins keep it in use.
  [[nodiscard]] bool is_held() const {
    return state == State::kOwned && (successor == InstanceId{} || pin_count > 0);
  }
  [[nodiscard]] bool is_readable() const { return is_held() && content; }
  [[nodiscard]] bool has_waiters() const { return is_awaited_by_sliced_run || !waiters.empty(); }
};

// The content is uninitialized.
inline std::shared_ptr<Page> allocate_page() { return std::shared_ptr<Page>(new Page); }

}  // namespace redoguard
