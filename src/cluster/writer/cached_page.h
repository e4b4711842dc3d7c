#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "cluster/writer/peer_messages.h"

namespace redoguard {

struct WriterTransaction;

// How the sliced run uses a page. Other transactions may read the committed version, but not change it.
enum class PageLock : uint8_t { kNone, kRead, kWrite };

// What one writer knows about one page.
struct WriterPage {
  enum class State : uint8_t {
    kNotOwned,
    kRequested,
    kLoading,  // Owned; the content is on its way from the applier.
    // `content` is the newest version; nullptr if the page is damaged or was claimed for a format that rolled
    // back.
    kOwned,
  };

  PageId page_id;
  std::shared_ptr<Page> content;  // Unless kOwned: an immutable old version, or nullptr.
  State state = State::kNotOwned;
  PageLock lock = PageLock::kNone;
  bool is_hint = false;  // Keep `content` when the ownership moves on.
  bool is_referenced = false;
  bool is_awaiting_flush = false;
  uint32_t pin_count =
      0;                 // Transactions that hold the page while they wait for one with a higher identifier.
  InstanceId successor;  // Gets the page once it is unpinned and its redo is durable.
  InstanceId last_origin;
  uint64_t execution_number = 0;  // The last execution that used the page,
  uint32_t write_index = 0;       // and its index + 1 among the pages which that execution writes.
  uint64_t tenure_number = 0;
  ScnVector dependencies;
  TimePoint contention_horizon;
  TimePoint next_announcement_time;
  absl::InlinedVector<WriterTransaction*, 1> waiters;

  // Once another instance has asked for the page, only existing pins keep it in use.
  [[nodiscard]] bool is_held() const {
    return state == State::kOwned && (successor == InstanceId{} || pin_count > 0);
  }
  [[nodiscard]] bool is_readable() const { return is_held() && content; }
};

// The content is uninitialized.
inline std::shared_ptr<Page> allocate_page() { return std::shared_ptr<Page>(new Page); }

}  // namespace redoguard
