#include "apply/apply_shard.h"

namespace redoguard {

ApplyShard::ApplyShard(EventLoop& loop, ShardContext context, uint32_t worker_index)
    : loop_(loop),
      context_(std::move(context)),
      worker_index_(worker_index),
      history_(context_.settings.version_history_size / context_.settings.worker_count,
               context_.thread_count),
      cache_(context_.settings.cache_size / context_.settings.worker_count, history_),
      loader_(loop, context_, cache_,
              [this](const std::vector<CachedPage*>& pages) {
                for (const CachedPage* page : pages) queries_.handle_loaded_page(*page);
                run_slice();
              }),
      writer_(loop, context_, cache_, [this] { schedule_slice(); }),
      queries_(context_, cache_, history_, loader_) {}

void ApplyShard::add_batch(std::shared_ptr<ApplyBatch> batch) {
  batches_.push_back(std::move(batch));
  if (!*is_slice_scheduled_) run_slice();
}

void ApplyShard::add_query(std::shared_ptr<PageQuery> query, std::vector<uint32_t> indexes) {
  queries_.add_query(std::move(query), std::move(indexes));
  schedule_slice();
}

// A posted task, unlike a timer, runs after the requests that other threads have posted meanwhile.
void ApplyShard::schedule_slice() {
  if (std::exchange(*is_slice_scheduled_, true)) return;
  loop_.post_task([this, is_scheduled = std::weak_ptr(is_slice_scheduled_)] {
    if (is_scheduled.expired()) return;
    *is_slice_scheduled_ = false;
    run_slice();
  });
}

void ApplyShard::run_slice() {
  // Apply goes first: nothing may evict the page that was just loaded for the next change.
  const bool can_apply_more = apply_changes();
  const bool can_answer_more = queries_.process_queries();
  loader_.send_reads();
  writer_.write_due_pages();
  if (can_apply_more || can_answer_more) schedule_slice();
}

bool ApplyShard::apply_changes() {
  for (uint32_t count = 0; !batches_.empty() && !has_failed_; ++count) {
    if (count == context_.settings.slice_change_count) return true;
    ApplyBatch& batch = *batches_.front();
    const std::vector<ChangeReference>& changes = batch.changes[worker_index_];
    prefetch_memory(changes);
    if (!apply_change(changes[next_change_index_])) {
      prefetch_pages();
      return false;
    }
    if (prefetched_count_ != 0) --prefetched_count_;
    if (++next_change_index_ < changes.size()) continue;
    next_change_index_ = 0;
    writer_.advance_redo_clock(batch.merged_size);
    if (--batch.unfinished_worker_count == 0) context_.on_batch_applied();
    batches_.pop_front();
  }
  return false;
}

bool ApplyShard::apply_change(const ChangeReference& reference) {
  const PageChange change = reference.get_change();
  const bool is_format = change.header.is_format != 0;
  CachedPage* cached = cache_.find_page(reference.page_id);
  if (cached == nullptr && !is_format) {
    if (loader_.can_load_page(true)) loader_.load_page(reference.page_id).is_referenced = true;
    return false;
  }
  if (cached != nullptr && cached->state == PageState::kLoading) return false;
  if (cached != nullptr && cached->state == PageState::kDamaged && !is_format) return true;
  if ((cached == nullptr || !cached->is_unwritten()) && !writer_.can_add_dirty_page()) return false;

  const Page* previous_page =
      cached != nullptr && cached->state == PageState::kValid ? cached->page : nullptr;
  if (cached == nullptr) cached = &cache_.insert_page(reference.page_id);
  bool needs_before_image = reference.scn > context_.recovery_end_scn;
  if (is_format) {
    if (loader_.clear_damage(reference.page_id)) needs_before_image = false;
    prefetched_formats_.erase(reference.page_id);
    cached->state = PageState::kValid;
  }
  const HistoryPosition history = needs_before_image
                                      ? history_.save_before_image(previous_page, cached->metadata, change)
                                      : HistoryPosition{};
  cached->is_referenced = true;
  switch (apply_page_change(*cached->page, change, reference.scn)) {
    case ChangeOutcome::kApplied:
      break;
    case ChangeOutcome::kAlreadyApplied:
      // No stored page is newer than recovery_end_scn, so beyond it the page is of another history.
      if (reference.scn <= context_.recovery_end_scn) return true;
      [[fallthrough]];
    case ChangeOutcome::kScnMismatch:
      report_mismatch(*cached, reference);
      return false;
  }
  cached->metadata = {load_unaligned<ScnVector>(reference.record + offsetof(RecordHeader, dependencies)),
                      history};
  if (cached->dirty_state == DirtyState::kClean) writer_.add_dirty_page(*cached, reference.scn, is_format);
  return true;
}

// A change touches the redo, the index, a slot and a page, each of which is usually a processor cache miss.
void ApplyShard::prefetch_memory(const std::vector<ChangeReference>& changes) const {
  constexpr size_t kStageDistance = 4;
  if (const size_t index = next_change_index_ + 2 * kStageDistance; index < changes.size()) {
    cache_.prefetch_index_entry(changes[index].page_id);
    __builtin_prefetch(changes[index].change);
    __builtin_prefetch(changes[index].change + sizeof(PageChangeHeader));
    __builtin_prefetch(changes[index].record + offsetof(RecordHeader, dependencies));
  }
  if (const size_t index = next_change_index_ + kStageDistance; index < changes.size()) {
    cache_.prefetch_page_bytes(changes[index].page_id, changes[index].get_change().ranges);
  }
}

// Runs only while apply waits, so a shard whose pages are all cached pays nothing for it.
void ApplyShard::prefetch_pages() {
  const size_t window_count = cache_.get_capacity() / 8;
  size_t index = next_change_index_ + prefetched_count_;
  for (const auto& batch : batches_) {
    const std::vector<ChangeReference>& changes = batch->changes[worker_index_];
    for (; index < changes.size(); ++index, ++prefetched_count_) {
      if (has_failed_ || prefetched_count_ >= window_count || !loader_.can_load_page(false)) return;
      const PageId page_id = changes[index].page_id;
      if (CachedPage* cached = cache_.find_page(page_id)) {
        cached->is_referenced = true;
      } else if (changes[index].get_change().header.is_format != 0) {
        prefetched_formats_.insert(page_id);
      } else if (!prefetched_formats_.contains(page_id)) {
        loader_.load_page(page_id).is_referenced = true;
      }
    }
    index -= changes.size();
  }
}

void ApplyShard::report_mismatch(CachedPage& cached, const ChangeReference& reference) {
  has_failed_ = true;
  context_.on_failure(fmt::format(
      "page SCN mismatch (lost page write or redo of another history): page_id={} page_scn={} "
      "expected_page_scn={} record_scn={}",
      reference.page_id, cached.page->header.scn, reference.get_change().header.previous_scn, reference.scn));
  loader_.mark_damaged(cached);
}

}  // namespace redoguard
