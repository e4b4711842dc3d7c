#pragma once

#include "cluster/apply/page_cache.h"
#include "cluster/apply/version_store.h"

namespace redoguard {

// Copies the page versions that registered snapshots need from one shard's history to its VersionStore. It
// starts for a snapshot after `long_snapshot_age`, or when half of the history is newer, so shorter reads
// cost nothing. Apply waits for it before the history would overwrite a version that is not copied.
class VersionArchiver {
 public:
  using QueryHandler = std::function<void(std::shared_ptr<PageQuery>, std::vector<uint32_t> indexes)>;

  VersionArchiver(EventLoop& loop, const ShardContext& context, const PageCache& cache,
                  VersionHistory& history, VersionStore& store, QueryHandler submit_query,
                  std::function<void()> on_progress);

  // `snapshot_scns` ascend.
  void set_snapshots(const std::vector<Scn>& snapshot_scns);
  // Call when the history has received the version `previous_scn` of a page, which the record `scn` replaces.
  void record_change(PageId page_id, Scn previous_scn, Scn scn) {
    newest_scn_ = std::max(newest_scn_, scn);
    if (history_.get_size_after(marks_.back().position) >= history_.get_size() / kMarkCount) add_mark();
    if (!archived_scns_.empty() && previous_scn <= archived_scns_.back())
      enqueue_if_needed(page_id, previous_scn, scn);
  }
  // The same for a format whose predecessor is only in the data file. Its SCN is unknown, so the newest
  // earlier snapshot may need it.
  void record_uncached_format(PageId page_id, Scn scn) {
    const auto later_snapshot = std::ranges::lower_bound(archived_scns_, scn);
    record_change(page_id, later_snapshot == archived_scns_.begin() ? scn : *std::prev(later_snapshot), scn);
  }
  // Call when a format goes to the handoff log, from which a successor cannot rebuild the previous version.
  // `is_applied` is false if the format is buffered until its page is loaded.
  void record_logged_format(PageId page_id, Scn scn, bool is_applied);
  // The handoff log should end before this SCN, within the limits of request_copy. kMaxScn if there is none.
  [[nodiscard]] Scn get_first_uncopied_format_scn() const;

  // From now on, a snapshot may be open that set_snapshots has not listed yet.
  void record_first_commit_point();
  void set_has_readers(bool has_readers) { has_readers_ = has_readers; }
  // Whether the history must not grow now. The caller polls it.
  [[nodiscard]] bool is_history_full() {
    if (is_check_due_) is_check_due_ = check_history();
    return is_check_due_;
  }

  // Follows all versions that are queued now.
  [[nodiscard]] uint64_t get_end_sequence() const { return end_sequence_; }
  // Whether a page write should wait for the versions before `sequence`, which a successor could not rebuild
  // after that write. If so, they are copied without delay, and `on_progress` follows. A long queue and a
  // failing disk delay no write.
  bool request_copy(uint64_t sequence);

 private:
  static constexpr size_t kMarkCount = 32;

  // The history before `position` has no change after `scn`.
  struct Mark {
    HistoryPosition position;
    Scn scn;
    TimePoint time;
  };

  [[nodiscard]] bool should_await_copy(uint64_t sequence) const;
  [[nodiscard]] bool is_archiving_due(Scn snapshot_scn, HistoryPosition position) const;
  [[nodiscard]] bool is_awaiting_archiving(Scn snapshot_scn) const;
  // The history before the result has no change after `scn`.
  [[nodiscard]] HistoryPosition find_position(Scn scn) const;
  // The start of the history that uncopied versions need.
  [[nodiscard]] std::optional<HistoryPosition> find_needed_position() const;
  // The first mark that is younger than `min_history_age`.
  [[nodiscard]] std::deque<Mark>::const_iterator find_young_mark() const;
  // The start of the history that snapshots may need which set_snapshots has not listed yet.
  [[nodiscard]] HistoryPosition find_unlisted_position() const;
  void update_pinned_position();
  // Returns whether a needed before-image is about to be overwritten, and then hastens the copies.
  bool check_history();
  void release_versions();
  void add_mark();
  void enqueue_if_needed(PageId page_id, Scn previous_scn, Scn scn);
  void enqueue_version(const PageAsOf& key, HistoryPosition position);
  void schedule_step();
  void run_step();
  void update_archived_snapshots();
  void start_archiving(Scn snapshot_scn, HistoryPosition position);
  void abandon_oldest_snapshot();
  void finish_write(const std::vector<PageAsOf>& keys, const Result<>& result);

  EventLoop& loop_;
  const ShardContext& context_;
  const PageCache& cache_;
  VersionHistory& history_;
  VersionStore& store_;
  QueryHandler submit_query_;
  std::function<void()> on_progress_;
  std::deque<Mark> marks_;
  Scn newest_scn_;
  absl::btree_map<Scn, TimePoint> snapshots_;  // With the times at which archiving is due.
  std::vector<Scn> archived_scns_;             // Ascending; the snapshots whose versions are copied.
  Scn first_kept_scn_;                         // Earlier snapshots were abandoned for lack of space.
  std::deque<PageAsOf> queue_;
  // Both ascend. The uncopied versions up to the sequence number need the history from the position on.
  std::deque<std::pair<uint64_t, HistoryPosition>> needed_positions_;
  // Both ascend. The logged format with the SCN has replaced a version up to the sequence number.
  std::deque<std::pair<uint64_t, Scn>> logged_formats_;
  uint64_t end_sequence_ = 0;  // The number of versions that were ever queued.
  uint64_t copied_sequence_ = 0;
  uint64_t requested_sequence_ = 0;
  bool has_commit_point_ = false;
  bool has_readers_ = false;
  bool is_check_due_ = false;  // Set at each mark.
  bool is_copying_ = false;
  bool has_write_failed_ = false;
  bool has_unneeded_versions_ = false;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> inheritance_timer_;  // Runs until the predecessor's readers have registered again.
};

}  // namespace redoguard
