#include "cluster/apply/apply_shard.h"

#include "common/base/check.h"

namespace redoguard {
namespace {

constexpr double kLongRecoveryPeriodCount = 1.0 / 8;
// A page with more changes per period is worth a slot in the cache.
constexpr size_t kMaxBufferedSizePerPage = kPageSize / 4;

constexpr Duration kHistoryPollInterval = 1ms;

using MergeState = ChangeBuffer::MergeState;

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
               context_.stream_count),
      cache_(context_.settings.cache_size / context_.settings.worker_count, history_),
      handoff_reader_(loop, context_, worker_index,
                      std::bind_front(&ApplyShard::add_inherited_changes, this)),
      loader_(loop, context_, cache_, handoff_reader_,
              std::bind_front(&ApplyShard::handle_loaded_pages, this)),
      version_store_(loop, context_, worker_index),
      archiver_(loop, context_, cache_, history_, version_store_,
                std::bind_front(&ApplyShard::add_query, this), [this] { writer_.send_covered_writes(); }),
      writer_(loop, context_, cache_, archiver_, std::bind_front(&ApplyShard::keep_replaced_page, this),
              [this] { schedule_slice(); }),
      queries_(context_, cache_, history_, loader_, version_store_),
      buffer_(context_.settings),
      handoff_buffer_(context_.handoff_scn,
                      context_.settings.handoff_log_size / context_.settings.worker_count),
      history_timer_(loop.create_timer([this] { schedule_slice(); })) {}

ApplyShard::~ApplyShard() { loop_.announce_bulk_work(context_.settings.get_worker_memory_size()); }

Scn ApplyShard::get_first_changed_scn() const {
  return std::min(writer_.get_first_unwritten_scn(DirtyState::kChanged), buffer_.get_first_scn());
}

WriteProgress ApplyShard::get_write_progress() const {
  if (!handoff_reader_.is_complete() || writer_.get_skip_reporter().has_unrecorded_changes())
    return {context_.written_scn, context_.handoff_scn};
  const Scn formatted_scn = writer_.get_first_unwritten_scn(DirtyState::kFormatted);
  const Scn first_scn = std::min(formatted_scn, get_first_changed_scn());
  return {{first_scn.value - 1},
          {std::min(formatted_scn, archiver_.get_first_uncopied_format_scn()).value - 1}};
}

void ApplyShard::add_batch(std::shared_ptr<ApplyBatch> batch) {
  batches_.push_back(std::move(batch));
  if (!*is_slice_scheduled_) run_slice();
}

void ApplyShard::add_query(std::shared_ptr<PageQuery> query, std::vector<uint32_t> indexes) {
  queries_.add_query(std::move(query), std::move(indexes));
  schedule_slice();
}

void ApplyShard::set_reader_demand(const ReaderDemand& demand) {
  archiver_.set_snapshots(demand.snapshot_scns);
  writer_.set_has_readers(demand.has_readers);
  archiver_.set_has_readers(demand.has_readers);
}

void ApplyShard::resume_background_io() {
  archiver_.record_first_commit_point();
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
  const bool awaits_history = archiver_.is_history_full();
  bool can_apply_more = !awaits_history && apply_changes();
  const bool can_answer_more = queries_.process_queries();
  loader_.send_reads();
  version_store_.send_reads();
  // Merges and page writes add to the history too.
  if (awaits_history) {
    if (!history_timer_->is_scheduled()) history_timer_->start_after(kHistoryPollInterval);
  } else if (!is_background_io_paused_) {
    can_apply_more |= merge_due_changes() && !batches_.empty();
    if (!buffer_.is_full()) handoff_reader_.read_next_bucket([this] { schedule_slice(); });
    loader_.send_queued_reads();
    writer_.write_due_pages();
  }
  if (can_apply_more || can_answer_more) schedule_slice();
}

bool ApplyShard::apply_changes() {
  for (uint32_t count = 0; !batches_.empty() && !has_failed_; ++count) {
    if (count == context_.settings.slice_change_count || archiver_.is_history_full()) return true;
    ApplyBatch& batch = *batches_.front();
    const std::vector<ChangeReference>& changes = batch.changes[worker_index_];
    prefetch_memory(changes);
    if (!process_change(changes[next_change_index_])) {
      is_background_io_paused_ = false;
      return false;
    }
    constexpr size_t kChangesPerProgressReport = 128;
    if (++next_change_index_ % kChangesPerProgressReport == 0) ++*context_.partial_progress_count;
    if (next_change_index_ < changes.size()) continue;
    next_change_index_ = 0;
    if (batch.merged_period_count > kLongRecoveryPeriodCount) is_background_io_paused_ = false;
    writer_.advance_redo_clock(batch.merged_period_count, handoff_buffer_.get_total_size());
    if (--batch.unfinished_worker_count == 0) context_.on_batch_applied();
    batches_.pop_front();
  }
  return false;
}

bool ApplyShard::process_change(const ChangeReference& reference) {
  const PageChange change = reference.get_change();
  CachedPage* cached = cache_.find_page(reference.page_id);
  if (cached == nullptr || cached->dirty_state == DirtyState::kClean) {
    const ChangeBuffer::Entry* entry = buffer_.find_entry(reference.page_id);
    // Earlier changes must hold the checkpoint back even if a format follows, because a cut may void it.
    const bool needs_stored_page =
        change.header.is_format == 0 || !handoff_reader_.is_complete() || entry != nullptr;
    const bool starts_merge = should_merge(entry, change);
    if (!starts_merge && entry == nullptr && cached != nullptr && should_write_through(*cached, change)) {
      writer_.add_due_page(reference.page_id);
    } else if (!starts_merge ||
               (cached == nullptr ? needs_stored_page : cached->state == PageState::kLoading)) {
      return buffer_change(cached, reference, starts_merge);
    }
    if ((cached == nullptr || !cached->is_unwritten()) && !writer_.can_add_dirty_page()) return false;
    if (cached == nullptr) cached = &cache_.insert_page(reference.page_id);
    if (entry != nullptr) finish_merge(*cached, *entry);
  }
  if (!apply_change(*cached, change, reference.scn, reference.get_dependencies())) return false;
  cached->is_referenced = true;
  if (std::exchange(cached->stored_history, std::nullopt)) {
    const bool is_bulk_format =
        change.header.is_format != 0 && change.ranges.size() >= context_.settings.min_bulk_format_size;
    writer_.add_dirty_page(*cached, is_bulk_format ? DirtyState::kFormatted : DirtyState::kChanged,
                           reference.scn, writer_.get_clock());
  }
  if (cached->dirty_state == DirtyState::kChanged) add_to_handoff_log(reference.scn, change, true);
  return true;
}

void ApplyShard::add_to_handoff_log(Scn scn, const PageChange& change, bool is_applied) {
  handoff_buffer_.add_change(scn, change);
  if (change.header.is_format != 0) archiver_.record_logged_format(change.header.page_id, scn, is_applied);
}

// While all pages with unwritten changes fit into the cache, they are kept there.
bool ApplyShard::should_merge(const ChangeBuffer::Entry* entry, const PageChange& change) const {
  return change.header.is_format != 0 ||
         writer_.get_unwritten_count() + buffer_.get_waiting_count() < cache_.get_capacity() / 2 ||
         (entry != nullptr ? entry->changes.size() : 0) + change.ranges.size() > kMaxBufferedSizePerPage;
}

// A page that has not changed for a period will probably not change again in this one. Buffering the change
// would then save no write, and cost a second read after the eviction of the page.
bool ApplyShard::should_write_through(const CachedPage& cached, const PageChange& change) const {
  return cached.was_sent_to_writer && cached.state == PageState::kValid && !writer_.needs_space() &&
         change.header.previous_scn < get_first_changed_scn();
}

bool ApplyShard::buffer_change(CachedPage* cached, const ChangeReference& reference, bool starts_merge) {
  const ChangeBuffer::Entry* previous = buffer_.find_entry(reference.page_id);
  if (previous != nullptr && previous->merge_state != MergeState::kNotStarted) starts_merge = false;
  if (buffer_.is_full() || (starts_merge && !writer_.can_add_dirty_page())) return false;
  const PageChange change = reference.get_change();
  const bool is_loaded = cached != nullptr && cached->state != PageState::kLoading;
  if (is_loaded) {
    if (!apply_change(*cached, change, reference.scn, reference.get_dependencies())) return false;
    cached->is_referenced = true;
  }
  ChangeBuffer::Entry& entry = buffer_.add_change(reference.scn, change, writer_.get_clock());
  if (starts_merge) start_merge(reference.page_id, cached, entry, MergeState::kLoadingToCache);
  add_to_handoff_log(reference.scn, change, is_loaded);
  return true;
}

bool ApplyShard::merge_due_changes() {
  // After a failure the entries must keep the checkpoint back.
  if (has_failed_ || buffer_.get_waiting_count() == 0) return false;
  writer_.start_timer();
  const size_t max_loading_count =
      std::min<size_t>(2 * context_.settings.io_page_count, cache_.get_capacity() / 8);
  const size_t entry_count = buffer_.get_waiting_count() + buffer_.get_loading_count();
  while (buffer_.get_loading_count() < max_loading_count && writer_.can_add_dirty_page()) {
    const std::optional<PageId> page_id = buffer_.find_due_page(writer_.get_clock());
    if (!page_id) break;
    merge_group(*page_id);
  }
  return buffer_.get_waiting_count() + buffer_.get_loading_count() < entry_count;
}

// Adjacent pages are read and written together. `due_page_id` comes first, because the cache may fill.
void ApplyShard::merge_group(PageId due_page_id) {
  const PageId group_start = get_group_start(due_page_id);
  for (uint64_t index = 0; index < kGroupPageCount && writer_.can_add_dirty_page(); ++index) {
    const PageId page_id{group_start.value + (due_page_id.value + index) % kGroupPageCount};
    ChangeBuffer::Entry* entry = buffer_.find_entry(page_id);
    if (entry == nullptr || entry->merge_state != MergeState::kNotStarted) continue;
    CachedPage* cached = cache_.find_page(page_id);
    if (cached != nullptr && cached->state != PageState::kLoading) {
      finish_merge(*cached, *entry);
    } else {
      start_merge(page_id, cached, *entry, MergeState::kLoadingToWrite);
      ++loading_counts_[group_start];
    }
  }
  if (!loading_counts_.contains(group_start)) writer_.add_due_group(group_start);
}

void ApplyShard::start_merge(PageId page_id, const CachedPage* cached, ChangeBuffer::Entry& entry,
                             MergeState state) {
  buffer_.set_merge_state(page_id, entry, state);
  writer_.add_merging_page();
  if (cached == nullptr) loader_.queue_page(page_id);
}

void ApplyShard::finish_merge(CachedPage& cached, const ChangeBuffer::Entry& entry) {
  if (std::exchange(cached.stored_history, std::nullopt))
    writer_.add_dirty_page(cached, DirtyState::kChanged, entry.first_scn, entry.first_clock);
  buffer_.remove_entry(cached.page_id);
}

void ApplyShard::apply_buffered_changes(CachedPage& cached, ChangeBuffer::Entry& entry) {
  bool is_applied = true;
  for (ByteSpan changes = entry.changes; is_applied && !changes.empty();) {
    const bool is_first = changes.size() == entry.changes.size();
    const auto [scn, change] = take_listed_change(changes);
    is_applied = apply_change(cached, change, scn, nullptr, is_first ? entry.combined_scn : kMaxScn);
  }
  if (entry.merge_state == MergeState::kNotStarted) return;
  writer_.remove_merging_page();
  const PageId group_start = get_group_start(cached.page_id);
  if (entry.merge_state == MergeState::kLoadingToCache) {
    cached.is_referenced = true;
  } else if (--loading_counts_.at(group_start) == 0) {
    loading_counts_.erase(group_start);
    writer_.add_due_group(group_start);
  }
  if (is_applied) return finish_merge(cached, entry);
  buffer_.set_merge_state(cached.page_id, entry, MergeState::kNotStarted);
}

void ApplyShard::add_inherited_changes(const HandoffPage& page, ByteSpan changes) {
  const CachedPage* cached = cache_.find_page(page.page_id);
  REDOGUARD_CHECK(cached == nullptr || cached->state == PageState::kLoading, "page_id={}", page.page_id);
  buffer_.add_inherited_changes(page, changes);
}

void ApplyShard::keep_replaced_page(const CachedPage& cached, const Page& stored) {
  history_.attach_stored_version(cached.uncached_format, stored);
  archiver_.record_change(cached.page_id, stored.header.scn, cached.page->header.scn);
}

void ApplyShard::handle_loaded_pages(const std::vector<CachedPage*>& pages) {
  for (CachedPage* page : pages) {
    if (ChangeBuffer::Entry* entry = buffer_.find_entry(page->page_id)) apply_buffered_changes(*page, *entry);
    if (archiver_.is_history_full()) merge_loaded_page(*page);
    queries_.handle_loaded_page(*page);
  }
  run_slice();
}

// Each load of a clean page adds its buffered changes to the history again, so repeated scans could keep the
// history full and block apply.
void ApplyShard::merge_loaded_page(CachedPage& cached) {
  const ChangeBuffer::Entry* entry = buffer_.find_entry(cached.page_id);
  if (entry == nullptr || has_failed_) return;
  if (writer_.can_add_dirty_page()) finish_merge(cached, *entry);
  writer_.write_due_pages();
}

bool ApplyShard::apply_change(CachedPage& cached, PageChange change, Scn scn, const char* dependencies,
                              Scn combined_scn) {
  const bool is_format = change.header.is_format != 0;
  // Redo restores an outdated page only if the page has every change up to the checkpoint.
  if (cached.is_outdated && cached.page->header.scn < scn) {
    cached.is_outdated = false;
    if (!is_format && cached.page->header.scn < combined_scn &&
        cached.page->header.scn < change.header.previous_scn)
      loader_.mark_damaged(cached);
  }
  const bool is_valid = cached.state == PageState::kValid;
  // No stored page is newer than recovery_end_scn, so beyond it a newer page is of another history.
  const bool is_recovering = scn <= context_.recovery_end_scn;
  if (is_valid && is_recovering && cached.page->header.scn >= scn) return true;
  if (!is_valid && !is_format) {
    // After a mismatch the stored page may be the intact one, and the checkpoint stays below the change.
    if (has_failed_) return false;
    writer_.get_skip_reporter().add_change(cached.page_id, scn);
    return true;
  }
  // During recovery the page may lack versions before this change, and a read must not skip them. Redo has
  // every version before a format, but the handoff log drops those between two formats.
  const bool may_skip_versions =
      is_format ? scn <= context_.handoff_scn
                : is_recovering &&
                      (combined_scn != kMaxScn || change.header.previous_scn != cached.page->header.scn);
  // A change from the handoff log may combine several, of which the stored page has the first.
  if (is_valid && cached.page->header.scn >= combined_scn)
    change.header.previous_scn = cached.page->header.scn;

  const bool was_damaged = is_format && loader_.clear_damage(cached.page_id);
  if (was_damaged) writer_.get_skip_reporter().record_format(cached.page_id);
  const HistoryPosition history =
      may_skip_versions || was_damaged
          ? HistoryPosition{}
          : history_.save_before_image(is_valid ? cached.page : nullptr, cached.metadata, change);
  const Scn previous_scn = cached.page->header.scn;
  if (apply_page_change(*cached.page, change, scn) != ChangeOutcome::kApplied) {
    report_mismatch(cached, change, combined_scn > context_.written_scn ? std::min(combined_scn, scn) : scn);
    return false;
  }
  cached.state = PageState::kValid;
  if (cached.dirty_state == DirtyState::kClean && !cached.stored_history)
    cached.stored_history = cached.metadata.history;
  cached.metadata = {dependencies != nullptr ? load_unaligned<ScnVector>(dependencies)
                                             : ScnVector::make_uniform(scn, context_.stream_count),
                     history};
  if (is_valid) {
    history_.count_change(*cached.page, cached.metadata, cached.images);
    archiver_.record_change(cached.page_id, previous_scn, scn);
  } else {
    cached.uncached_format = history;
    archiver_.record_uncached_format(cached.page_id, scn);
  }
  if (cached.dirty_state != DirtyState::kFormatted) add_changed_lines(cached.changed_lines, change);
  return true;
}

// A change touches the redo, the index, a slot and a page, each of which is usually a processor cache miss.
void ApplyShard::prefetch_memory(const std::vector<ChangeReference>& changes) const {
  constexpr size_t kStageDistance = 4;
  if (const size_t index = next_change_index_ + 3 * kStageDistance; index < changes.size()) {
    cache_.prefetch_index_entry(changes[index].page_id);
    __builtin_prefetch(changes[index].change);
    __builtin_prefetch(changes[index].change + sizeof(PageChangeHeader));
    __builtin_prefetch(changes[index].get_dependencies());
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
  const bool has_newer_page = expected_scn < page_scn && page_scn < scn;
  const std::string_view cause = has_newer_page
                                     ? "the primary changed an outdated page"
                                     : "page SCN mismatch (lost page write or redo of another history)";
  context_.on_failure({fmt::format("{}: page_id={} page_scn={} expected_page_scn={} record_scn={}", cause,
                                   cached.page_id, page_scn, expected_scn, scn),
                       scn, has_newer_page});
  loader_.mark_damaged(cached);
}

}  // namespace redoguard
