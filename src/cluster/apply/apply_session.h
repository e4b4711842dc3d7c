#pragma once

#include "cluster/apply/credit_controller.h"
#include "cluster/apply/handoff_writer.h"
#include "cluster/apply/leased_times.h"
#include "cluster/apply/recovery_reader.h"
#include "cluster/apply/redo_feed.h"
#include "cluster/apply/worker_pool.h"

namespace redoguard {

// One run of apply from a checkpoint, under one applier token: merges, hands batches to the workers and
// tracks what they have applied. Used on the coordinator's loop. Its owner destroys the shards with it.
class ApplySession {
 public:
  struct Callbacks {
    // The commit point has advanced. `batches` hold all changes since the previous call.
    std::function<void(const std::vector<std::shared_ptr<ApplyBatch>>& batches)> on_published;
    std::function<void(const std::string& failure)> on_failure;
    // Whether a reader or a page request waits for the next commit point.
    std::function<bool()> is_commit_point_awaited;
  };

  ApplySession(EventLoop& loop, WorkerPool& workers, const ApplierSettings& settings, std::string site,
               const SiteView& view, const RecoveryStart& start, Callbacks callbacks);

  // Returns false if a new cut voids redo that may be applied. The caller must then drain the session and
  // start another.
  [[nodiscard]] bool update_record(const SiteRecord& record);
  // Stops all work. `on_drained` runs, not inside a method of the session, when no write to storage is in
  // flight.
  void drain_writes(std::function<void()> on_drained);
  void offer_frames(const OfferFrames& offer);
  void offer_leased_time(const OfferLeasedTime& offer);
  [[nodiscard]] std::vector<OpenParts> list_open_parts() const;
  void set_reader_demand(const ReaderDemand& demand);
  // Call when a commit point becomes awaited.
  void schedule_merge();
  // Call every `tick_interval`.
  void handle_tick();
  // The SCNs of `query` must be published.
  void submit_query(const std::shared_ptr<PageQuery>& query);

  // False while the site is closed or the session drains; the commit point may then be of an abandoned
  // history.
  [[nodiscard]] bool is_open() const { return feed_ != nullptr; }
  [[nodiscard]] bool has_commit_point() const { return has_commit_point_; }
  [[nodiscard]] Scn get_published_scn() const { return has_commit_point_ ? applied_.scn : Scn{}; }
  [[nodiscard]] WallTime get_published_time() const;
  [[nodiscard]] PageId get_page_limit() const { return page_limit_; }
  [[nodiscard]] const std::string& get_permanent_failure() const { return failure_; }
  [[nodiscard]] ApplierStatus get_status() const;

 private:
  struct PendingBatch {
    std::shared_ptr<ApplyBatch> batch;
    MergePosition end;
    uint64_t record_count = 0;
    uint64_t max_record_size = 0;
    uint64_t history_size = 0;  // The most bytes of before-images that one worker may save for it.
  };

  // Returns a thread-safe function that runs `function` on the coordinator's loop if the session still
  // exists.
  template <typename Function>
  auto bind_to_loop(Function function);
  [[nodiscard]] ShardContext make_shard_context(const RecoveryStart& start);
  void skip_handoff_log(const RecoveryStart& start);
  void add_change(ApplyBatch& batch, const ChangeReference& reference);
  void announce_reader_demand();
  void update_min_snapshot_scn();
  void open_feed();
  void close_feed();
  [[nodiscard]] Scn get_merge_limit() const;
  void update_write_limit();
  void merge_records();
  [[nodiscard]] uint64_t get_batch_history_limit() const;
  [[nodiscard]] bool is_batch_due();
  [[nodiscard]] PendingBatch build_batch();
  void finish_batches();
  void recycle_batch(ApplyBatch& batch);
  void publish_leased_time();
  void update_published_time();
  void update_credit();
  void collect_write_progress();
  void extend_handoff_log();
  void handle_checkpoint_write();
  void report_if_drained();

  EventLoop& loop_;
  WorkerPool& workers_;
  const ApplierSettings& settings_;
  const std::string site_;
  const FencingToken token_;
  const Scn recovery_end_scn_;
  Callbacks callbacks_;
  SiteRecord record_;
  Scn protected_scn_;  // The highest offered in this epoch.
  std::unique_ptr<RedoMerger> merger_;
  std::unique_ptr<RedoFeed> feed_;
  Checkpointer checkpointer_;
  HandoffWriter handoff_writer_;
  Scn announced_page_scn_limit_;
  bool limits_primary_;  // This site is the primary or the synchronous standby.
  CreditController credit_controller_;
  LeasedTimes leased_times_;
  // Until then, a standby has only stored frames, which may have been dated ahead when they arrived.
  bool has_received_time_ = false;
  ReaderDemand reader_demand_;
  ReaderDemand announced_demand_;  // Includes `held_commit_points_`.
  // The commit points before large records, with the times until which new snapshots may have taken them
  // unregistered.
  absl::btree_map<Scn, TimePoint> held_commit_points_;

  MergePosition merged_;  // The end of the last batch.
  MergePosition applied_;
  std::deque<PendingBatch> batches_;
  double merged_period_count_ = 0;
  uint64_t applied_record_count_ = 0;
  std::vector<decltype(ApplyBatch::changes)> spare_change_lists_;
  PageId page_limit_;
  bool has_commit_point_ = false;
  bool is_merge_scheduled_ = false;
  bool has_backlog_ = false;
  TimePoint last_batch_time_;
  std::unique_ptr<Timer> merge_timer_;
  std::string failure_;
  bool has_newer_page_ = false;  // See ApplierStatus.
  const std::shared_ptr<std::atomic<uint64_t>> partial_progress_count_ =
      std::make_shared<std::atomic<uint64_t>>();
  std::shared_ptr<std::atomic<Scn>> min_snapshot_scn_ = std::make_shared<std::atomic<Scn>>();

  uint64_t tick_count_ = 0;
  uint32_t unreported_worker_count_ = 0;  // Of the running collect_write_progress.
  WriteProgress write_progress_;
  uint32_t undrained_worker_count_ = 0;
  std::function<void()> on_drained_;
  std::shared_ptr<const void> lifetime_ = std::make_shared<char>();  // Posted tasks hold weak references.
};

}  // namespace redoguard
