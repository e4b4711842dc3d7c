#pragma once

#include "apply/page_writer.h"
#include "apply/query_processor.h"

namespace redoguard {

// The pages of one worker: applies their changes in SCN order, serves them and writes them. Used only on the
// worker's loop.
class ApplyShard {
 public:
  ApplyShard(EventLoop& loop, ShardContext context, uint32_t worker_index);

  void add_batch(std::shared_ptr<ApplyBatch> batch);
  void add_query(std::shared_ptr<PageQuery> query, std::vector<uint32_t> indexes);
  [[nodiscard]] PageWriter& get_page_writer() { return writer_; }

 private:
  // Does one slice of each kind of work, and schedules itself if more is ready.
  void run_slice();
  void schedule_slice();
  // Returns whether more changes could be applied at once.
  bool apply_changes();
  // Returns false if the change has to wait for a page read or write, or apply has failed.
  bool apply_change(const ChangeReference& reference);
  void prefetch_memory(const std::vector<ChangeReference>& changes) const;
  void prefetch_pages();
  void report_mismatch(CachedPage& cached, const ChangeReference& reference);

  EventLoop& loop_;
  const ShardContext context_;
  const uint32_t worker_index_;
  VersionHistory history_;
  PageCache cache_;
  PageLoader loader_;
  PageWriter writer_;
  QueryProcessor queries_;
  std::deque<std::shared_ptr<ApplyBatch>> batches_;
  size_t next_change_index_ = 0;  // In batches_.front().
  // The number of changes, from the next one, whose pages have been requested if they were missing.
  size_t prefetched_count_ = 0;
  absl::flat_hash_set<PageId> prefetched_formats_;  // Uncached pages that one of those changes formats.
  bool has_failed_ = false;
  // Owned by nothing else; a posted slice holds a weak reference.
  std::shared_ptr<bool> is_slice_scheduled_ = std::make_shared<bool>(false);
};

}  // namespace redoguard
