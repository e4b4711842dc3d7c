#pragma once

#include <absl/container/flat_hash_map.h>

#include "writer/cached_page.h"
#include "writer/peer_group.h"

namespace redoguard {

// Finds the pages that clients of several instances use in turn so often that moving them would be the
// bottleneck. It counts the instance where a transaction arrived, not where it ran, so forwarding does not
// hide contention, and a page that only one instance's clients use is never contended.
class ContentionTracker {
 public:
  ContentionTracker(const WriterSettings& settings, PeerGroup& peers) : settings_(settings), peers_(peers) {}

  void record_use(WriterPage& page, InstanceId origin, TimePoint now) {
    if (std::exchange(page.last_origin, origin) == origin) return;
    // A leaky bucket: each alternation adds one interval, and time drains it.
    const Duration interval = settings_.contention_interval;
    page.contention_horizon =
        std::clamp(page.contention_horizon + interval, now + interval, now + kCapacity * interval);
    announce_if_contended(page, now);
  }

  // Otherwise each new last leaf of an increasing key would move between instances until it is found
  // contended.
  void record_split(const WriterPage& page, WriterPage& sibling, TimePoint now) {
    sibling.last_origin = page.last_origin;
    sibling.contention_horizon = page.contention_horizon;
    announce_if_contended(sibling, now);
  }

  // A page that many transactions wait for moves too slowly to count alternations. A queue for it here while
  // another instance wants it too is evidence enough.
  void record_wait(WriterPage& page, TimePoint now) {
    if (page.waiters.size() < kContendedWaiterCount || page.successor == InstanceId{}) return;
    page.contention_horizon =
        std::max(page.contention_horizon, now + 2 * kThreshold * settings_.contention_interval);
    announce_if_contended(page, now);
  }

  void announce_page(PageId page_id, TimePoint now, Duration lifetime) {
    mark_contended(page_id, now + lifetime);
    peers_.broadcast_message(AnnounceContention{{}, page_id, lifetime});
  }
  void mark_contended(PageId page_id, TimePoint deadline) {
    const auto [entry, is_new] = deadlines_.try_emplace(page_id, deadline);
    entry->second = std::max(entry->second, deadline);
    has_new_page_ |= is_new;
  }
  // Whether a page has become contended since the last call.
  [[nodiscard]] bool take_new_page_flag() { return std::exchange(has_new_page_, false); }
  [[nodiscard]] bool is_contended(PageId page_id) const { return deadlines_.contains(page_id); }
  void expire_pages(TimePoint now) {
    absl::erase_if(deadlines_, [now](const auto& entry) { return entry.second < now; });
  }

 private:
  static constexpr int kThreshold = 6;
  static constexpr int kCapacity = 24;
  static constexpr size_t kContendedWaiterCount = 4;

  void announce_if_contended(WriterPage& page, TimePoint now) {
    if (page.contention_horizon < now + kThreshold * settings_.contention_interval ||
        now < page.next_announcement_time)
      return;
    page.next_announcement_time = now + settings_.contention_lifetime / 3;
    announce_page(page.page_id, now, settings_.contention_lifetime);
  }

  const WriterSettings& settings_;
  PeerGroup& peers_;
  absl::flat_hash_map<PageId, TimePoint> deadlines_;
  bool has_new_page_ = false;
};

}  // namespace redoguard
