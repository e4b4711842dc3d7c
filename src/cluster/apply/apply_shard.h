#pragma once

#include "cluster/apply/change_buffer.h"
#include "cluster/apply/handoff_buffer.h"
#include "cluster/apply/page_writer.h"
#include "cluster/apply/query_processor.h"
#include "cluster/apply/version_archiver.h"

namespace redoguard {

// How far the data files hold the changes that a shard has received.
struct WriteProgress {
  Scn written_scn;  // They hold every change up to it.
  Scn handoff_scn;  // They hold every change up to it that is not in the handoff log.
};

// The pages of one worker: applies their changes in SCN order, serves them and writes them. Used only on the
// worker's loop.
class ApplyShard {
 public:
  ApplyShard(EventLoop& loop, ShardContext context, uint32_t worker_index);
  ~ApplyShard();

  void add_batch(std::shared_ptr<ApplyBatch> batch);
  void add_query(std::shared_ptr<PageQuery> query, std::vector<uint32_t> indexes);
  void set_reader_demand(const ReaderDemand& demand);
  // Call at the first commit point.
  void resume_background_io();
  [[nodiscard]] PageWriter& get_page_writer() { return writer_; }
  [[nodiscard]] HandoffBuffer& get_handoff_buffer() { return handoff_buffer_; }
  [[nodiscard]] WriteProgress get_write_progress() const;

 private:
  // Does one slice of each kind of work, and schedules itself if more is ready.
  void run_slice();
  void schedule_slice();
  // Returns whether more changes could be applied at once.
  bool apply_changes();
  // Applies or buffers the change. Returns false if it has to wait for a page read or write, or apply has
  // failed.
  bool process_change(const ChangeReference& reference);
  // `is_applied` is false if `change` is only buffered.
  void add_to_handoff_log(Scn scn, const PageChange& change, bool is_applied);
  // Whether a clean page should become dirty by `change`, after the buffered changes of `entry`, if any.
  [[nodiscard]] bool should_merge(const ChangeBuffer::Entry* entry, const PageChange& change) const;
  // Whether the clean page `cached`, which has no buffered change, should be written right after `change`.
  [[nodiscard]] bool should_write_through(const CachedPage& cached, const PageChange& change) const;
  // The oldest change that is in the change buffer or in an unwritten page that no format has filled.
  [[nodiscard]] Scn get_first_changed_scn() const;
  // `cached` may be nullptr.
  bool buffer_change(CachedPage* cached, const ChangeReference& reference, bool starts_merge);
  // `cached` is kLoading only for a format of a page that is not being read. `dependencies` may be nullptr.
  // Sets `stored_history` if it changes a clean page. Returns false if apply has failed.
  // `combined_scn` as in HandoffPage.
  bool apply_change(CachedPage& cached, PageChange change, Scn scn, const char* dependencies,
                    Scn combined_scn = kMaxScn);
  // Returns whether it freed space in the buffer.
  bool merge_due_changes();
  void merge_group(PageId due_page_id);
  // `cached` is nullptr or kLoading. Requires can_add_dirty_page.
  void start_merge(PageId page_id, const CachedPage* cached, ChangeBuffer::Entry& entry,
                   ChangeBuffer::MergeState state);
  // `cached` is loaded, so it has the changes of `entry`. Requires can_add_dirty_page.
  void finish_merge(CachedPage& cached, const ChangeBuffer::Entry& entry);
  void apply_buffered_changes(CachedPage& cached, ChangeBuffer::Entry& entry);
  void add_inherited_changes(const HandoffPage& page, ByteSpan changes);
  void keep_replaced_page(const CachedPage& cached, const Page& stored);
  void handle_loaded_pages(const std::vector<CachedPage*>& pages);
  void merge_loaded_page(CachedPage& cached);
  void prefetch_memory(const std::vector<ChangeReference>& changes) const;
  void report_mismatch(CachedPage& cached, const PageChange& change, Scn scn);

  EventLoop& loop_;
  const ShardContext context_;
  const uint32_t worker_index_;
  VersionHistory history_;
  PageCache cache_;
  HandoffReader handoff_reader_;
  PageLoader loader_;
  VersionStore version_store_;
  VersionArchiver archiver_;
  PageWriter writer_;
  QueryProcessor queries_;
  ChangeBuffer buffer_;
  absl::flat_hash_map<PageId, uint32_t> loading_counts_;  // Of kLoadingToWrite pages, by their group's start.
  HandoffBuffer handoff_buffer_;
  std::deque<std::shared_ptr<ApplyBatch>> batches_;
  size_t next_change_index_ = 0;          // In batches_.front().
  std::unique_ptr<Timer> history_timer_;  // Runs while apply waits for room in the history.
  bool has_failed_ = false;
  // Page writes and queued reads would delay the first commit point, for which the writers wait. They start
  // earlier if apply waits for them or the recovery is long.
  bool is_background_io_paused_ = true;
  // Owned by nothing else; a posted slice holds a weak reference.
  std::shared_ptr<bool> is_slice_scheduled_ = std::make_shared<bool>(false);
};

}  // namespace redoguard
