#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/writer/cached_page.h"
#include "cluster/writer/peer_group.h"

namespace redoguard {

// Finds the pages that clients of several instances use in turn so often that moving them would be the
// bottleneck. It counts the instance where a transaction arrived, not where it ran, so forwarding does not
// hide contention, and a page that only one instance's clients use is never contended.
class ContentionTracker {
 public:
  ContentionTracker(const WriterSettings& settings, PeerGroup& peers) : settings_(settings), peers_(peers) {}

  // A transaction from `origin` has used `pages`.
  void record_use(std::span<WriterPage* const> pages, InstanceId origin, TimePoint now) {
    const Duration interval = settings_.contention_interval;
    int cold_page_count = 0;
    for (WriterPage* page : pages) {
      const InstanceId last_origin = std::exchange(page->last_origin, origin);
      if (last_origin == origin) continue;
      if (last_origin != InstanceId{} && page->contention_horizon <= now) ++cold_page_count;
      // A leaky bucket: each alternation adds one interval, and time drains it.
      page->contention_horizon =
          std::clamp(page->contention_horizon + interval, now + interval, now + kCapacity * interval);
      announce_if_contended(*page, now);
    }
    record_cold_alternations(std::min(cold_page_count, kMaxColdPageCount), now);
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
  // Whether the clients of different instances share so many pages that one writer should run everything.
  [[nodiscard]] bool are_all_pages_contended() const { return is_contended(kAllPages); }
  void expire_pages(TimePoint now) {
    absl::erase_if(deadlines_, [now](const auto& entry) { return entry.second < now; });
  }

 private:
  static constexpr int kThreshold = 6;
  static constexpr int kCapacity = 24;
  static constexpr size_t kContendedWaiterCount = 4;
  static constexpr PageId kAllPages{UINT64_MAX};
  static constexpr int kMaxColdPageCount = 4;  // So that one large transaction decides nothing.
  static constexpr int kTransactionsPerColdPage = 4;

  // Each such alternation is a transfer, or would be one without forwarding. Frequently used pages do not
  // count: they include the writer's own guard and allocation pages, which only forwarding makes shared.
  void record_cold_alternations(int page_count, TimePoint now) {
    const Duration interval = settings_.sharing_interval;
    const Duration threshold = settings_.contention_lifetime / 5;
    // Transactions drain this bucket too, so a workload in which most of them stay local is left alone.
    sharing_horizon_ = std::min(
        std::max(sharing_horizon_, now) + page_count * interval - interval / kTransactionsPerColdPage,
        now + 2 * threshold);
    if (sharing_horizon_ >= now + threshold)
      announce_periodically(kAllPages, next_sharing_announcement_time_, now);
  }

  void announce_if_contended(WriterPage& page, TimePoint now) {
    if (page.contention_horizon >= now + kThreshold * settings_.contention_interval)
      announce_periodically(page.page_id, page.next_announcement_time, now);
  }

  void announce_periodically(PageId page_id, TimePoint& next_time, TimePoint now) {
    if (now < next_time) return;
    next_time = now + settings_.contention_lifetime / 3;
    announce_page(page_id, now, settings_.contention_lifetime);
  }

  const WriterSettings& settings_;
  PeerGroup& peers_;
  absl::flat_hash_map<PageId, TimePoint> deadlines_;
  bool has_new_page_ = false;
  TimePoint sharing_horizon_;
  TimePoint next_sharing_announcement_time_;
};

}  // namespace redoguard
