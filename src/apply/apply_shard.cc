#include "apply/apply_shard.h"

namespace redoguard {
namespace {

constexpr uint64_t kLongRecoveryDivisor = 8;

void add_changed_lines(LineMask& lines, const PageChange& change) {
  if (change.header.is_format != 0) lines = LineMask::make_full();
  for (ByteSpan ranges = change.ranges; !ranges.empty();) {
    const ByteRange range = take_byte_range(ranges);
    lines.add_range(sizeof(PageHeader) + range.offset, range.bytes.size());
  }
}

}  // namespace

ApplyShard::ApplyShard(EventLoop& loop, ShardContext context, uint32_t worker_index)
    : loop_(loop),
      context_(std::move(context)),
      worker_index_(worker_index),
      history_(context_.settings.version_history_size / context_.settings.worker_count,
               context_.thread_count),
      cache_(context_.settings.cache_size / context_.settings.worker_count, history_),
      loader_(loop, context_, cache_, std::bind_front(&ApplyShard::handle_loaded_pages, this)),
      writer_(loop, context_, cache_, [this] { schedule_slice(); }),
      queries_(context_, cache_, history_, loader_),
      deferred_(context_, cache_.get_capacity()),
      handoff_buffer_(context_.handoff_scn,
                      context_.settings.handoff_log_size / context_.settings.worker_count) {}

WriteProgress ApplyShard::get_write_progress() const {
  const Scn formatted_scn = writer_.get_first_unwritten_scn(DirtyState::kFormatted);
  const Scn first_scn = std::min(
      {formatted_scn, writer_.get_first_unwritten_scn(DirtyState::kChanged), deferred_.get_first_scn()});
  return {{first_scn.value - 1}, {formatted_scn.value - 1}};
}

void ApplyShard::add_batch(std::shared_ptr<ApplyBatch> batch) {
  batches_.push_back(std::move(batch));
  if (!*is_slice_scheduled_) run_slice();
}

void ApplyShard::add_query(std::shared_ptr<PageQuery> query, std::vector<uint32_t> indexes) {
  queries_.add_query(std::move(query), std::move(indexes));
  schedule_slice();
}

void ApplyShard::resume_background_io() {
  is_background_io_paused_ = false;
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
  const bool can_apply_more = apply_changes();
  const bool can_answer_more = queries_.process_queries();
  loader_.send_reads();
  if (!is_background_io_paused_) {
    loader_.send_queued_reads();
    writer_.write_due_pages();
  }
  if (can_apply_more || can_answer_more) schedule_slice();
}

bool ApplyShard::apply_changes() {
  for (uint32_t count = 0; !batches_.empty() && !has_failed_; ++count) {
    if (count == context_.settings.slice_change_count) return true;
    ApplyBatch& batch = *batches_.front();
    const std::vector<ChangeReference>& changes = batch.changes[worker_index_];
    prefetch_memory(changes);
    if (!process_change(changes[next_change_index_])) {
      is_background_io_paused_ = false;
      return false;
    }
    if (++next_change_index_ < changes.size()) continue;
    next_change_index_ = 0;
    if (batch.merged_size > context_.settings.checkpoint_redo_size / kLongRecoveryDivisor)
      is_background_io_paused_ = false;
    writer_.advance_redo_clock(batch.merged_size, handoff_buffer_.get_total_size());
    if (--batch.unfinished_worker_count == 0) context_.on_batch_applied();
    batches_.pop_front();
  }
  return false;
}

bool ApplyShard::process_change(const ChangeReference& reference) {
  const PageChange change = reference.get_change();
  CachedPage* cached = cache_.find_page(reference.page_id);
  // The handoff log omits changes that the data files hold, so even its formats need the stored page.
  const bool needs_stored_page = change.header.is_format == 0 || reference.record == nullptr;
  if (cached == nullptr ? needs_stored_page : cached->state == PageState::kLoading)
    return defer_change(cached, reference);
  if ((cached == nullptr || !cached->is_unwritten()) && !writer_.can_add_dirty_page()) return false;
  if (cached == nullptr) cached = &cache_.insert_page(reference.page_id);
  const char* dependencies = reference.record != nullptr ? reference.get_dependencies() : nullptr;
  if (!apply_change(*cached, change, reference.scn, dependencies)) return false;
  if (cached->dirty_state == DirtyState::kChanged) handoff_buffer_.add_change(reference.scn, change);
  return true;
}

bool ApplyShard::defer_change(CachedPage* cached, const ChangeReference& reference) {
  if (!deferred_.can_add_change(cached)) return false;
  if (!DeferredChanges::has_changes(cached)) {
    if (!writer_.can_add_dirty_page()) return false;
    writer_.add_deferred_page();
  }
  deferred_.add_change(cached != nullptr ? *cached : loader_.queue_page(reference.page_id), reference);
  handoff_buffer_.add_change(reference.scn, reference.get_change());
  return true;
}

void ApplyShard::handle_loaded_pages(const std::vector<CachedPage*>& pages) {
  for (CachedPage* page : pages) {
    if (DeferredChanges::has_changes(page)) {
      writer_.remove_deferred_page();
      deferred_.apply_changes(*page, [&](const PageChange& change, Scn scn, const char* dependencies) {
        return apply_change(*page, change, scn, dependencies);
      });
    }
    queries_.handle_loaded_page(*page);
  }
  run_slice();
}

bool ApplyShard::apply_change(CachedPage& cached, const PageChange& change, Scn scn,
                              const char* dependencies) {
  const bool is_format = change.header.is_format != 0;
  const bool is_valid = cached.state == PageState::kValid;
  // No stored page is newer than recovery_end_scn, so beyond it a newer page is of another history.
  const bool is_recovering = scn <= context_.recovery_end_scn;
  if (is_valid ? is_recovering && cached.page->header.scn >= scn : !is_format) return true;

  const bool was_damaged = is_format && loader_.clear_damage(cached.page_id);
  const HistoryPosition history =
      is_recovering || was_damaged
          ? HistoryPosition{}
          : history_.save_before_image(is_valid ? cached.page : nullptr, cached.metadata, change);
  if (apply_page_change(*cached.page, change, scn) != ChangeOutcome::kApplied) {
    report_mismatch(cached, change, scn);
    return false;
  }
  cached.state = PageState::kValid;
  cached.is_referenced = true;
  cached.metadata = {dependencies != nullptr ? load_unaligned<ScnVector>(dependencies)
                                             : ScnVector::make_uniform(scn, context_.thread_count),
                     history};
  if (cached.dirty_state == DirtyState::kClean) writer_.add_dirty_page(cached, scn, is_format);
  if (cached.dirty_state == DirtyState::kChanged) add_changed_lines(cached.changed_lines, change);
  return true;
}

// A change touches the redo, the index, a slot and a page, each of which is usually a processor cache miss.
void ApplyShard::prefetch_memory(const std::vector<ChangeReference>& changes) const {
  constexpr size_t kStageDistance = 4;
  if (const size_t index = next_change_index_ + 3 * kStageDistance; index < changes.size()) {
    cache_.prefetch_index_entry(changes[index].page_id);
    __builtin_prefetch(changes[index].change);
    __builtin_prefetch(changes[index].change + sizeof(PageChangeHeader));
    if (changes[index].record != nullptr) __builtin_prefetch(changes[index].get_dependencies());
  }
  if (const size_t index = next_change_index_ + 2 * kStageDistance; index < changes.size())
    cache_.prefetch_slot(changes[index].page_id);
  if (const size_t index = next_change_index_ + kStageDistance; index < changes.size())
    cache_.prefetch_page_bytes(changes[index].page_id, changes[index].get_change().ranges);
}

void ApplyShard::report_mismatch(CachedPage& cached, const PageChange& change, Scn scn) {
  has_failed_ = true;
  const Scn page_scn = cached.page->header.scn;
  const Scn expected_scn = change.header.previous_scn;
  context_.on_failure(fmt::format("{}: page_id={} page_scn={} expected_page_scn={} record_scn={}",
                                  describe_page_mismatch(page_scn, expected_scn, scn), cached.page_id,
                                  page_scn, expected_scn, scn));
  loader_.mark_damaged(cached);
}

}  // namespace redoguard
