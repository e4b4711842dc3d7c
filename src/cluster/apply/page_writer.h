#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <list>

#include "cluster/apply/page_cache.h"
#include "cluster/apply/shard_protocol.h"
#include "cluster/apply/skip_reporter.h"
#include "cluster/apply/version_archiver.h"
#include "common/protocol/page_line_messages.h"

namespace redoguard {

// Writes the dirty pages of one shard to the data files, oldest first and at an even rate.
//
// Its clock counts checkpoint periods: it advances by 1 per period of redo, per
// `handoff_log_size` bytes of the handoff log or per checkpoint interval, whichever is fastest. A page is
// written when it has been dirty for about one period, so a page that changes constantly costs one write per
// period.
class PageWriter {
 public:
  using ReplacedPageHandler = std::function<void(const CachedPage& cached, const Page& stored)>;

  // `on_progress` runs after pages have become evictable or the timer has advanced the clock.
  PageWriter(EventLoop& loop, const ShardContext& context, PageCache& cache, VersionArchiver& archiver,
             ReplacedPageHandler on_replaced_page, std::function<void()> on_progress);

  // False: the cache has no room for another unwritten page.
  [[nodiscard]] bool can_add_dirty_page() const { return unwritten_count_ < cache_.get_capacity() * 13 / 16; }
  // True: the cache is so full of unwritten pages that writes are urgent.
  [[nodiscard]] bool needs_space() const;
  [[nodiscard]] size_t get_unwritten_count() const { return unwritten_count_; }
  [[nodiscard]] double get_clock() const { return clock_; }
  // `page` was clean, and its first unwritten change was made by the record `scn` at `clock`.
  void add_dirty_page(CachedPage& page, DirtyState state, Scn scn, double clock);
  // A page that is loaded for a merge counts as unwritten.
  void add_merging_page() { ++unwritten_count_; }
  void remove_merging_page() { --unwritten_count_; }
  // Writes the changed pages of the group before their period ends.
  void add_due_group(PageId group_start);
  // The same for one page, once such pages fill a request.
  void add_due_page(PageId page_id);
  [[nodiscard]] size_t get_due_entry_count() const { return due_groups_.size() + due_page_ids_.size(); }
  // `merged_period_count` as in ApplyBatch; `logged_size` is what the shard has added to the handoff log.
  void advance_redo_clock(double merged_period_count, uint64_t logged_size);
  void set_has_readers(bool has_readers) { has_readers_ = has_readers; }
  [[nodiscard]] SkipReporter& get_skip_reporter() { return skip_reporter_; }
  [[nodiscard]] const SkipReporter& get_skip_reporter() const { return skip_reporter_; }
  void write_due_pages();
  // Lets time advance the clock for one more timer interval.
  void start_timer();
  // The durable Checkpoint::page_scn_limit. Copies of newer pages are held until it covers them.
  void set_page_scn_limit(Scn limit);
  // Sends the copies that wait neither for that limit nor for the archiver.
  void send_covered_writes();
  // The first change that is not in the data files, of the pages that are or were last in `state`; kMaxScn if
  // there is none.
  [[nodiscard]] Scn get_first_unwritten_scn(DirtyState state) const;
  // Starts no more writes, and calls `on_drained` once none is in flight.
  void drain_writes(std::function<void()> on_drained);

 private:
  struct DirtyList {
    DirtyState state;
    double period;      // The time for which a page stays in the list, in units of the clock.
    double credit = 0;  // The number of pages that the even rate allows now.
    absl::btree_map<std::pair<Scn, PageId>, CachedPage*> pages;  // By first_dirty_scn.

    [[nodiscard]] const CachedPage& get_oldest_page() const { return *pages.begin()->second; }
  };
  struct PendingWrite {
    WritePages request;
    std::vector<CachedPage*> pages;
    std::vector<std::optional<Scn>> read_scns;  // As in CachedPage. Empty after the first attempt.
    Scn first_dirty_scn = kMaxScn;
    Scn newest_scn;
    std::optional<uint64_t> archive_sequence;  // Follows the versions that this write replaces.
    bool is_reading_replaced_pages = false;
    bool is_in_flight = false;
  };

  void advance_clock(double step);
  void handle_timer();
  [[nodiscard]] bool is_write_due(const DirtyList& list) const;
  [[nodiscard]] size_t get_target_page_count() const;
  void select_page(const DirtyList& list, PageId page_id, std::vector<CachedPage*>& pages);
  void select_group(const DirtyList& list, PageId group_start, std::vector<CachedPage*>& pages);
  bool copy_oldest_pages(DirtyList& list);
  bool copy_due_groups();
  bool copy_due_pages();
  // Returns false if `pages` is empty.
  bool copy_pages(DirtyList& list, std::vector<CachedPage*> pages);
  // Whether a snapshot may need the stored version that a format of `page` has replaced unread.
  [[nodiscard]] bool is_predecessor_needed(const CachedPage& page) const;
  [[nodiscard]] bool is_write_deferred(const CachedPage& page) const;
  void read_replaced_pages(PendingWrite& write);
  // Whether storage probably still has the version of `page` that was loaded.
  [[nodiscard]] bool was_read_recently(const CachedPage& page) const;
  void send_write(std::list<PendingWrite>::iterator write);
  void finish_write(std::list<PendingWrite>::iterator write, const Result<EmptyResponse>& response);
  void report_if_drained();

  const ShardContext& context_;
  PageCache& cache_;
  VersionArchiver& archiver_;
  ReplacedPageHandler on_replaced_page_;
  const size_t max_write_count_;  // Limits `writes_`.
  std::function<void()> on_progress_;
  RpcClient storage_;
  SkipReporter skip_reporter_;
  std::unique_ptr<Timer> timer_;
  // A formatted page is usually filled once and never changed again, so keeping it dirty gains nothing,
  // and a successor has to read the redo since its format.
  DirtyList formatted_{DirtyState::kFormatted, 1.0 / 64};
  DirtyList changed_{DirtyState::kChanged, 1};
  // These two are not drained while the oldest pages are due. An entry that is dropped only delays a write.
  absl::btree_set<PageId> due_groups_;
  std::deque<PageId> due_page_ids_;
  std::list<PendingWrite> writes_;
  size_t unwritten_count_ = 0;
  Scn page_scn_limit_;
  double clock_ = 0;
  double merged_period_count_ = 0;
  uint64_t logged_size_ = 0;
  double clock_at_timer_start_ = 0;
  Duration idle_duration_{};  // Since the last batch, in timer intervals.
  bool has_write_failed_ = false;
  bool has_readers_ = false;
  bool is_draining_ = false;
  std::function<void()> on_drained_;
};

}  // namespace redoguard
