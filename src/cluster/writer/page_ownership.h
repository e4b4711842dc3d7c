#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "cluster/writer/cached_page.h"
#include "cluster/writer/peer_group.h"
#include "common/protocol/applier_messages.h"

namespace redoguard {

// One writer's pages and its part of the ownership directory, for one membership.
//
// The home of a page remembers only its last requester and tells that one who comes next, so the requesters
// form a queue and a transfer takes three messages. A page leaves only after its redo is durable, and is
// evicted only after the applier has published it; so the applier has the newest version of every page that
// nobody owns.
class PageOwnership {
 public:
  // `on_arrival` gets each page that has become readable, and pins it for its waiters. `on_damage` gets each
  // page that the applier cannot supply, and refuses its waiters.
  PageOwnership(EventLoop& loop, const std::string& site, const SiteView& view,
                const WriterSettings& settings, PeerGroup& peers, std::function<void(WriterPage&)> on_arrival,
                std::function<void(WriterPage&, const Error&)> on_damage);

  // All changes of earlier memberships are at or below `scn`. Required before the first request_page.
  void set_membership_scn(Scn scn) { membership_scn_ = scn; }

  [[nodiscard]] WriterPage* find_page(PageId page_id) {
    const auto page = pages_.find(page_id);
    return page == pages_.end() ? nullptr : page->second.get();
  }
  // Overlaps the cache misses of find_page and of the first use of these pages.
  void prefetch_entries(std::span<const PageId> page_ids);
  // Starts to acquire the page unless it is here or on its way. A page that is about to leave is requested
  // again only if it has waiters by then.
  WriterPage& request_page(PageId page_id);
  // Returns the page, possibly without content, if it is held or can be taken without a message.
  [[nodiscard]] WriterPage* claim_page(PageId page_id);
  void unpin_page(WriterPage& page);
  // Sends the present version of an owned page to the other instances, as a hint, once it is durable.
  void publish_hint(PageId page_id);

  // The own stream is durable up to `scn`.
  void advance_durable_scn(Scn scn);
  void send_page_loads();
  void evict_pages(Scn published_scn);
  [[nodiscard]] size_t get_page_count() const { return pages_.size(); }
  [[nodiscard]] uint64_t get_transfer_count() const { return transfer_count_; }

  void process_message(const RequestPage& message);
  void process_message(const TransferPage& message);
  void process_message(const GrantPage& message);
  void process_message(const ReleasePage& message);
  void process_message(const ReplaceHint& message);

 private:
  struct UnsentHint {
    PageId page_id;
    std::shared_ptr<const Page> content;
  };

  template <typename T>
  void deliver_message(InstanceId instance, T message);
  WriterPage& get_or_create_page(PageId page_id, std::deque<WriterPage*>& queue);
  void start_load(WriterPage& page);
  void load_pages(std::vector<PageId> page_ids);
  void install_content(WriterPage& page, const char* content, const ScnVector& dependencies);
  void report_damage(WriterPage& page, const Error& damage);
  void send_durable_hints();
  void transfer_if_possible(WriterPage& page);

  EventLoop& loop_;
  const WriterSettings& settings_;
  PeerGroup& peers_;
  std::function<void(WriterPage&)> on_arrival_;
  std::function<void(WriterPage&, const Error&)> on_damage_;
  RpcClient applier_;
  FencingToken applier_token_;
  Epoch epoch_;
  Scn membership_scn_;
  Scn durable_scn_;
  absl::flat_hash_map<PageId, std::unique_ptr<WriterPage>> pages_;
  // Every page is in one of these. Most formatted pages are filled once and never used again, so they are
  // evicted first; one that is used again moves to the other queue, which is in second-chance order.
  std::deque<WriterPage*> formatted_queue_;
  std::deque<WriterPage*> eviction_queue_;
  absl::flat_hash_map<PageId, Tenure> directory_;
  std::vector<WriterPage*> pages_awaiting_flush_;
  std::vector<UnsentHint> unsent_hints_;  // In SCN order. Their redo is not durable yet.
  std::vector<PageId> unsent_loads_;
  std::vector<PageId> failed_loads_;
  std::unique_ptr<Timer> retry_timer_;
  uint64_t last_tenure_number_ = 0;
  uint64_t transfer_count_ = 0;
};

}  // namespace redoguard
