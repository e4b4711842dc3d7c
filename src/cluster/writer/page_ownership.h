#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "cluster/writer/announcement_tracker.h"
#include "cluster/writer/messages.h"
#include "cluster/writer/settings.h"
#include "cluster/writer/writer_page.h"
#include "common/protocol/applier_messages.h"

namespace redoguard {

// One writer's pages and its part of the ownership directory.
//
// The home of a page remembers only its last requester and tells that one who comes next, so the requesters
// form a queue and a transfer takes three messages. A page leaves only after its redo is accepted, and is
// evicted only after the applier has published it; so the applier has the newest version of every page that
// nobody owns.
class PageOwnership {
 public:
  struct Callbacks {
    std::function<void(WriterPage&)> on_arrival;  // The page has become readable. Pins it for its waiters.
    std::function<void(WriterPage&, const Error&)>
        on_damage;  // The applier cannot supply it. Ends its waiters.
  };

  PageOwnership(EventLoop& loop, std::string site, const WriterSettings& settings, MemberLinks& links,
                Callbacks callbacks);

  // Drops all pages, of which none may be pinned, retained or awaited, and the directory.
  void change_membership(const SiteView& view);
  // All changes of earlier memberships are at or below `membership_scn`. Required before request_page.
  void set_applier_scns(Scn membership_scn, Scn published_scn) {
    membership_scn_ = membership_scn;
    published_scn_ = published_scn;
  }

  [[nodiscard]] WriterPage* find_page(PageId page_id) {
    WriterPage* page = get_page_slot(page_id);
    return page != nullptr && page->page_id == page_id ? page : find_page_in_table(page_id);
  }
  // Overlaps the cache misses of find_page and of the first use of these pages.
  void prefetch_entries(std::span<const PageId> page_ids);
  // Starts to acquire the page unless it is here or on its way. A page that is about to leave is requested
  // again only if it has waiters by then.
  WriterPage& request_page(PageId page_id);
  // Returns the page, possibly without content, if it is held or can be taken without a message.
  [[nodiscard]] WriterPage* claim_page(PageId page_id);
  void unpin_page(WriterPage& page);
  void end_retention(WriterPage& page);
  // Sends the present version of an owned page as a hint, once it is accepted, to the instances that have
  // recently taken a page from this one. The others run no program on these pages.
  void publish_hint(PageId page_id);

  // Frees the content of an owned page, unless it is in use or the applier could not supply it again.
  bool discard_content(WriterPage& page) const;

  // Sends the hints and the unpinned pages that others have asked for, as far as the own stream is accepted.
  void send_pages(Scn accepted_scn);
  void send_page_loads();
  void evict_pages();
  // Call once per program.
  void count_program() { miss_score_ -= std::min<uint32_t>(miss_score_, 1); }
  // See RunControl. Buckets cost time and redo, so a tree that would fit into the cache gets them only while
  // it competes with others: while many programs miss the full cache.
  [[nodiscard]] size_t get_max_plain_leaf_count() const;
  [[nodiscard]] size_t get_capacity() const { return capacity_; }
  [[nodiscard]] size_t get_page_count() const { return pages_.size(); }
  [[nodiscard]] uint64_t get_transfer_count() const { return transfer_count_; }
  // Counts each transfer once for every transaction that waited for it, and at least once.
  [[nodiscard]] uint64_t get_transfer_wait_count() const { return transfer_wait_count_; }

  void process_message(const RequestPage& message);
  void process_message(const TransferPage& message);
  void process_message(const GrantPage& message);
  void process_message(const ReleasePage& message);
  void process_message(const ReplaceHint& message);

  AnnouncementTracker announcements;

 private:
  struct UnsentHint {
    PageId page_id;
    std::shared_ptr<const Page> content;
  };

  [[nodiscard]] WriterPage*& get_page_slot(PageId page_id) {
    return page_slots_[page_id.value & (page_slots_.size() - 1)];
  }
  [[nodiscard]] WriterPage* find_page_in_table(PageId page_id);
  [[nodiscard]] InstanceId get_page_home(PageId page_id) const;
  template <typename T>
  void deliver_message(InstanceId instance, T message);
  WriterPage& get_or_create_page(PageId page_id, std::deque<WriterPage*>& queue);
  void start_load(WriterPage& page);
  void load_pages(std::vector<PageId> page_ids);
  void install_content(WriterPage& page, const char* content, const ScnVector& dependencies);
  void report_damage(WriterPage& page, const Error& damage);
  void send_accepted_hints(Scn accepted_scn);
  void queue_transfer(WriterPage& page);
  void transfer_page(WriterPage& page);
  [[nodiscard]] bool is_published(const WriterPage& page) const {
    return page.dependencies.get_maximum() <= published_scn_;
  }

  EventLoop& loop_;
  std::string site_;
  const WriterSettings& settings_;
  MemberLinks& links_;
  Callbacks callbacks_;
  std::optional<RpcClient> applier_;
  FencingToken applier_token_;
  Epoch epoch_;
  Scn membership_scn_;
  Scn published_scn_;
  size_t capacity_ = 0;
  absl::flat_hash_map<PageId, std::unique_ptr<WriterPage>> pages_;
  // A direct-mapped cache of `pages_`, whose size is a power of two. The pages of an extent share cache lines
  // here, whereas each lookup in the sparse hash table costs two cache misses and two TLB misses.
  std::vector<WriterPage*> page_slots_{nullptr};
  // Every unpinned page is in one of these. Most formatted pages are filled once and never used again, so
  // they are evicted first; one that is used again moves to the other queue, which is in second-chance order.
  std::deque<WriterPage*> formatted_queue_;
  std::deque<WriterPage*> eviction_queue_;
  absl::flat_hash_map<PageId, OwnershipGeneration> directory_;
  std::vector<WriterPage*> transfer_queue_;
  std::vector<UnsentHint> unsent_hints_;                     // In SCN order. Their redo is not accepted yet.
  std::array<TimePoint, kMaxStreamCount> hint_deadlines_{};  // Each instance gets hints until then.
  std::vector<PageId> unsent_loads_;
  std::vector<PageId> failed_loads_;
  std::unique_ptr<Timer> retry_timer_;
  uint32_t miss_score_ = 0;  // Rises with each load into the full cache, and falls with each program.
  uint64_t last_generation_ = 0;
  uint64_t transfer_count_ = 0;
  uint64_t transfer_wait_count_ = 0;
};

}  // namespace redoguard
