#include "cluster/apply/apply_session.h"

#include <spdlog/spdlog.h>

#include "cluster/apply/version_history.h"
#include "common/base/mutation.h"
#include "common/base/reused_buffer.h"

namespace redoguard {
namespace {

constexpr uint64_t kTicksPerCheckpointStep = 5;
// page_scn_limit, and with it the handoff log, trails apply by at most about this many checkpoint periods.
constexpr double kMaxHandoffPeriodCount = 1.0 / 64;
constexpr uint64_t kLongBacklogDivisor = 8;
constexpr uint64_t kMinLargeRecordSize = 64 * kKibibyte;
// A first reader starts at the commit point, so the unpublished batches must not wrap a worker's history. A
// batch ends at one part of it, and no batch starts while the unpublished ones take kMaxUnpublishedPartCount.
constexpr uint64_t kHistoryPartCount = 8;
constexpr uint64_t kMaxUnpublishedPartCount = 3;
constexpr Duration kCommitPointHoldDuration = 1s;

bool is_primary_or_synchronous(const SiteRecord& record, const std::string& site) {
  return record.role == SiteRole::kPrimary || record.configuration.synchronous_site == site;
}

}  // namespace

template <typename Function>
auto ApplySession::bind_to_loop(Function function) {
  return [&loop = loop_, lifetime = std::weak_ptr(lifetime_), function](auto... arguments) {
    loop.post_task([lifetime, function, arguments...] {
      if (!lifetime.expired()) function(arguments...);
    });
  };
}

ApplySession::ApplySession(EventLoop& loop, WorkerPool& workers, const ApplierSettings& settings,
                           std::string site, const SiteView& view, const RecoveryStart& start,
                           Callbacks callbacks)
    : loop_(loop),
      workers_(workers),
      settings_(settings),
      site_(std::move(site)),
      token_(view.applier.token),
      recovery_end_scn_(start.checkpoint.page_scn_limit),
      callbacks_(std::move(callbacks)),
      record_(view.record),
      checkpointer_(loop, settings, site_, token_, start.checkpoint, [this] { handle_checkpoint_write(); }),
      handoff_writer_(loop, settings, site_, token_, start.get_redo_scn()),
      announced_page_scn_limit_(start.checkpoint.page_scn_limit),
      limits_primary_(is_primary_or_synchronous(record_, site_)),
      credit_controller_(settings),
      merged_{start.checkpoint.scn, start.checkpoint.starts},
      applied_(merged_),
      merge_timer_(loop.create_timer([this] { merge_records(); })) {
  workers_.create_shards(make_shard_context(start));
  skip_handoff_log(start);
  open_feed();
}

// The log takes the place of the redo that it covers. Its changes count as applied, because a shard reads
// those of a page before it uses the page.
void ApplySession::skip_handoff_log(const RecoveryStart& start) {
  for (const HandoffSegment& segment : start.segments) {
    if (segment.scn <= start.checkpoint.scn) continue;
    applied_ = merged_ = {segment.scn, segment.starts};
    checkpointer_.add_inherited_position(merged_);
    for (const RetainedTransaction& transaction : segment.retained_transactions)
      checkpointer_.add_inherited_transaction(transaction);
  }
  if (!start.segments.empty()) page_limit_ = start.segments.back().page_limit;
}

ShardContext ApplySession::make_shard_context(const RecoveryStart& start) {
  return {.settings = settings_,
          .site = site_,
          .token = token_,
          .database_id = record_.configuration.database_id,
          .stream_count = record_.configuration.stream_count,
          .recovery_end_scn = recovery_end_scn_,
          .epoch_start_scn = record_.configuration.get_start_scn(),
          .handoff_scn = start.get_redo_scn(),
          .written_scn = start.get_written_scn(),
          .on_batch_applied = bind_to_loop([this] {
            finish_batches();
            merge_records();
          }),
          .on_query_finished =
              bind_to_loop([](const std::shared_ptr<PageQuery>& query) { query->on_finished(*query); }),
          .on_page_scn_limit_needed = bind_to_loop(
              [this](Scn scn, bool is_urgent) { checkpointer_.request_page_scn_limit(scn, is_urgent); }),
          .on_failure = bind_to_loop([this](const PageMismatch& mismatch) {
            if (!failure_.empty()) return;
            failure_ = mismatch.message;
            has_newer_page_ = mismatch.has_newer_page;
            checkpointer_.record_mismatch(mismatch);
            handoff_writer_.invalidate_log();
            spdlog::critical("apply has stopped: {}", failure_);
            callbacks_.on_failure(failure_);
          }),
          .partial_progress_count = partial_progress_count_,
          .min_snapshot_scn = min_snapshot_scn_};
}

bool ApplySession::update_record(const SiteRecord& record) {
  const ClusterConfiguration& configuration = record.configuration;
  // A backlog from before this site became synchronous slows commits down, but must not stop them.
  const bool limits_primary = is_primary_or_synchronous(record, site_);
  if (std::exchange(limits_primary_, limits_primary) != limits_primary)
    credit_controller_ = CreditController(settings_);
  const bool is_same_epoch = configuration.epoch == record_.configuration.epoch;
  if (record.role == record_.role && is_same_epoch &&
      configuration.cuts.size() == record_.configuration.cuts.size()) {
    return true;
  }
  close_feed();
  for (const EpochCut& cut : configuration.cuts) {
    if (record_.configuration.find_cut(cut.epoch) != nullptr) continue;
    if (std::max(merged_.scn, recovery_end_scn_) > cut.kept.get_minimum(configuration.stream_count))
      return false;
    // Heartbeats beyond the cut may have been merged, and storage has dropped them.
    clamp_positions(merged_.starts, cut);
    clamp_positions(applied_.starts, cut);
    for (PendingBatch& pending : batches_) clamp_positions(pending.end.starts, cut);
    checkpointer_.apply_cut(cut);
  }
  protected_scn_ = {};
  record_ = record;
  open_feed();
  return true;
}

// While the site is closed its streams may be truncated, so nothing is read or merged.
void ApplySession::open_feed() {
  if (record_.role != SiteRole::kPrimary && record_.role != SiteRole::kStandby) return;
  merger_ = std::make_unique<RedoMerger>(record_.configuration, merged_.starts, merged_.scn,
                                         std::bind_front(&Checkpointer::record_part_marker, &checkpointer_));
  feed_ = std::make_unique<RedoFeed>(loop_, settings_, site_, *merger_, record_.configuration.stream_count,
                                     [this] { schedule_merge(); });
  update_write_limit();
  schedule_merge();
}

void ApplySession::close_feed() {
  feed_.reset();
  merger_.reset();
  leased_times_.discard_pending_times();
  update_published_time();
  credit_controller_ = CreditController(settings_);
  checkpointer_.set_write_limit({}, {});
}

void ApplySession::offer_frames(const OfferFrames& offer) {
  if (!is_open() || offer.stream >= record_.configuration.stream_count) return;
  if (offer.protected_scn > protected_scn_) {
    protected_scn_ = offer.protected_scn;
    update_write_limit();
  }
  has_received_time_ |= !offer.frames.empty();
  feed_->offer_frames(offer.stream, offer.frames);
  schedule_merge();
}

void ApplySession::offer_leased_time(const OfferLeasedTime& offer) {
  if (!is_open() || offer.stream >= record_.configuration.stream_count) return;
  has_received_time_ = true;
  leased_times_.add_time(offer);
}

std::vector<OpenParts> ApplySession::list_open_parts() const {
  // The start of an epoch releases the parts of the earlier ones.
  const Scn released_scn = std::max(merged_.scn, record_.configuration.get_start_scn());
  std::vector<OpenParts> open_parts;
  for (const auto& transaction : checkpointer_.get_part_retention().list_transactions(merged_.scn)) {
    if (transaction.end_scn > released_scn)
      open_parts.push_back({transaction.stream, transaction.first_scn, merged_.scn});
  }
  return open_parts;
}

void ApplySession::set_reader_demand(const ReaderDemand& demand) {
  reader_demand_ = demand;
  announce_reader_demand();
}

void ApplySession::announce_reader_demand() {
  const TimePoint now = loop_.get_time();
  absl::erase_if(held_commit_points_, [now](const auto& entry) { return entry.second <= now; });
  ReaderDemand demand = reader_demand_;
  demand.has_readers |= !held_commit_points_.empty();
  for (auto& [scn, deadline] : held_commit_points_) {
    if (scn < applied_.scn) deadline = std::min(deadline, now + kCommitPointHoldDuration);
    demand.snapshot_scns.insert(std::ranges::upper_bound(demand.snapshot_scns, scn), scn);
  }
  if (std::exchange(announced_demand_, demand) != demand)
    workers_.visit_shards([demand](ApplyShard& shard) { shard.set_reader_demand(demand); });
  update_min_snapshot_scn();
}

// A first reader starts at the commit point, although the workers are already applying later batches.
void ApplySession::update_min_snapshot_scn() {
  *min_snapshot_scn_ = announced_demand_.has_readers ? Scn{} : std::max(applied_.scn, recovery_end_scn_);
}

Scn ApplySession::get_merge_limit() const {
  if (record_.role == SiteRole::kPrimary) return kMaxScn;
  return std::max({protected_scn_, recovery_end_scn_, merged_.scn});
}

void ApplySession::update_write_limit() {
  const bool is_limited =
      record_.role == SiteRole::kPrimary && !is_mutation_enabled(Mutation::kWriteUnprotectedPage);
  checkpointer_.set_write_limit(record_.configuration.epoch,
                                is_limited
                                    ? std::max(protected_scn_, record_.configuration.get_protected_base_scn())
                                    : get_merge_limit());
}

// A posted task lets page requests and further offers run between batches.
void ApplySession::schedule_merge() {
  if (std::exchange(is_merge_scheduled_, true)) return;
  bind_to_loop([this] {
    is_merge_scheduled_ = false;
    merge_records();
  })();
}

uint64_t ApplySession::get_batch_history_limit() const {
  return settings_.version_history_size / settings_.worker_count / kHistoryPartCount;
}

// After a full batch or queue the next batch follows at once. Otherwise records gather, at least while the
// workers are busy, because each batch costs a wake-up of every worker.
bool ApplySession::is_batch_due() {
  if (has_backlog_) {
    uint64_t history_size = 0;
    for (const PendingBatch& pending : batches_) history_size += pending.history_size;
    return batches_.size() < settings_.max_batch_count &&
           history_size <= kMaxUnpublishedPartCount * get_batch_history_limit() &&
           merged_.record_size - applied_.record_size < settings_.batch_size * settings_.max_batch_count;
  }
  if (!batches_.empty()) return false;
  const Duration delay = last_batch_time_ + settings_.merge_interval - loop_.get_time();
  if (delay <= 0s || callbacks_.is_commit_point_awaited()) return true;
  if (!merge_timer_->is_scheduled()) merge_timer_->start_after(delay);
  return false;
}

void ApplySession::merge_records() {
  if (!is_open() || !failure_.empty()) return;
  feed_->fill_queues();
  if (!is_batch_due()) return;
  PendingBatch pending = build_batch();
  const bool is_first_commit_point =
      !has_commit_point_ && batches_.empty() && merged_.scn >= recovery_end_scn_;
  if (pending.end.scn == merged_.scn && pending.end.starts == merged_.starts && !is_first_commit_point)
    return recycle_batch(*pending.batch);
  const bool is_full = pending.end.record_size - merged_.record_size >= settings_.batch_size ||
                       pending.history_size > get_batch_history_limit();
  merged_period_count_ += count_periods(settings_, merged_, pending.end);
  pending.batch->merged_period_count = merged_period_count_;
  // The record may wrap the history while new snapshots still start before it.
  const bool follows_commit_point =
      has_commit_point_ || (!batches_.empty() && merged_.scn >= recovery_end_scn_);
  if (follows_commit_point &&
      pending.max_record_size >= std::max(get_batch_history_limit(), kMinLargeRecordSize)) {
    held_commit_points_[merged_.scn] = TimePoint::max();
    announce_reader_demand();
  }
  merged_ = pending.end;
  workers_.submit_batch(pending.batch);
  last_batch_time_ = loop_.get_time();
  has_backlog_ = feed_->fill_queues() || is_full;
  if (has_backlog_) schedule_merge();
  batches_.push_back(std::move(pending));
  finish_batches();
}

void ApplySession::add_change(ApplyBatch& batch, const ChangeReference& reference) {
  std::vector<ChangeReference>& references =
      batch.changes[get_partition_index(reference.page_id, batch.changes.size())];
  references.push_back(reference);
  page_limit_.value = std::max(page_limit_.value, reference.page_id.value + 1);
}

ApplySession::PendingBatch ApplySession::build_batch() {
  PendingBatch pending{.batch = std::make_shared<ApplyBatch>()};
  ApplyBatch& batch = *pending.batch;
  if (!spare_change_lists_.empty()) {
    batch.changes = std::move(spare_change_lists_.back());
    spare_change_lists_.pop_back();
  }
  const uint32_t worker_count = workers_.get_worker_count();
  batch.changes.resize(worker_count);
  std::array<const char*, kMaxStreamCount> retained_buffers{};
  const Scn limit = get_merge_limit();
  uint64_t size = 0;
  std::vector<uint64_t> history_sizes(worker_count);
  const uint64_t history_limit = get_batch_history_limit();
  while (size < settings_.batch_size && pending.history_size <= history_limit) {
    std::optional<MergedRecord> merged = merger_->take_next_record(limit);
    if (!merged) break;
    if (merged->is_void) continue;
    if (std::exchange(retained_buffers[merged->stream], merged->buffer->data()) != merged->buffer->data()) {
      batch.buffers.push_back(*merged->buffer);
    }
    if (merged->bytes.size() > settings_.batch_size) loop_.announce_bulk_work(merged->bytes.size());
    size += merged->bytes.size();
    ++pending.record_count;
    pending.max_record_size = std::max(pending.max_record_size, merged->bytes.size());
    const char* record = merged->bytes.data();
    const Record decoded = take_record(merged->bytes);
    if (const std::optional<PartMarker> marker = find_part_marker(decoded)) {
      checkpointer_.record_part_marker(merged->stream, merged->scn, *marker, merged_.starts[merged->stream]);
    }
    for (ByteSpan changes = decoded.changes; !changes.empty();) {
      const char* change_start = changes.data();
      const PageChange change = take_page_change(changes);
      add_change(batch, {change.header.page_id, merged->scn, record, change_start});
      uint64_t& history_size = history_sizes[get_partition_index(change.header.page_id, worker_count)];
      history_size += VersionHistory::get_max_before_image_size(change, record_.configuration.stream_count);
      pending.history_size = std::max(pending.history_size, history_size);
    }
  }
  pending.end = {merger_->get_merged_scn(), merger_->get_merged_positions(), merged_.record_size + size};
  return pending;
}

void ApplySession::finish_batches() {
  std::vector<std::shared_ptr<ApplyBatch>> finished;
  for (; !batches_.empty() && batches_.front().batch->unfinished_worker_count == 0; batches_.pop_front()) {
    PendingBatch& pending = batches_.front();
    applied_ = std::move(pending.end);
    update_published_time();
    applied_record_count_ += pending.record_count;
    finished.push_back(std::move(pending.batch));
    checkpointer_.record_applied_position(applied_);
  }
  if (finished.empty()) return;
  // Below recovery_end_scn_ some stored pages are ahead of the others.
  if (applied_.scn < recovery_end_scn_) return;
  if (!std::exchange(has_commit_point_, true)) {
    spdlog::info("apply reached its first commit point: scn={} applied_size={}", applied_.scn,
                 applied_.record_size);
    workers_.visit_shards(&ApplyShard::resume_background_io);
  }
  callbacks_.on_published(finished);
  update_min_snapshot_scn();
  for (const auto& batch : finished) recycle_batch(*batch);
}

// Fresh memory costs more than filling it.
void ApplySession::recycle_batch(ApplyBatch& batch) {
  for (std::vector<ChangeReference>& changes : batch.changes) clear_buffer(changes, settings_.batch_size);
  spare_change_lists_.push_back(std::move(batch.changes));
}

void ApplySession::submit_query(const std::shared_ptr<PageQuery>& query) {
  if (query->requests.empty()) return bind_to_loop([query] { query->on_finished(*query); })();
  workers_.submit_query(query);
}

void ApplySession::handle_tick() {
  if (!is_open()) return;
  merge_records();
  publish_leased_time();
  if (has_commit_point_) update_credit();
  if (++tick_count_ % kTicksPerCheckpointStep == 0 && unreported_worker_count_ == 0) collect_write_progress();
}

void ApplySession::publish_leased_time() {
  const WallTime previous_time = get_published_time();
  leased_times_.advance_to(applied_.scn, loop_.get_time());
  update_published_time();
  if (get_published_time() != previous_time) callbacks_.on_published({});
}

void ApplySession::update_credit() {
  const ApplierStatus status = get_status();
  ScnVector received_scns;
  for (StreamIndex stream = 0; stream < record_.configuration.stream_count; ++stream)
    received_scns[stream] = feed_->get_tail(stream).scn;
  credit_controller_.add_sample(
      {loop_.get_time(), std::min(status.watermark_scn, get_merge_limit()), applied_.scn,
       applied_.record_size, status.progress.backlog_size, feed_->find_largest_frame_size(applied_.scn),
       status.progress.checkpoint_age_size, received_scns, limits_primary_ && status.failure.empty()});
}

void ApplySession::collect_write_progress() {
  unreported_worker_count_ = workers_.get_worker_count();
  write_progress_ = {applied_.scn, applied_.scn};
  const auto report = bind_to_loop([this](const WriteProgress& progress) {
    write_progress_ = {std::min(write_progress_.written_scn, progress.written_scn),
                       std::min(write_progress_.handoff_scn, progress.handoff_scn)};
    if (--unreported_worker_count_ != 0) return;
    extend_handoff_log();
    checkpointer_.advance_checkpoint(write_progress_.written_scn);
  });
  workers_.visit_shards([report](ApplyShard& shard) { report(shard.get_write_progress()); });
}

void ApplySession::extend_handoff_log() {
  // A site that is far behind cannot take over quickly anyway, and catches up sooner without the log.
  const uint64_t max_size =
      limits_primary_ ? settings_.max_backlog_size : settings_.checkpoint_redo_size / kLongBacklogDivisor;
  if (is_open() &&
      get_status().progress.backlog_size > max_size + feed_->find_largest_frame_size(applied_.scn)) {
    return workers_.visit_shards([](ApplyShard& shard) { shard.get_handoff_buffer().discard_changes(); });
  }
  checkpointer_.limit_uncovered_periods(kMaxHandoffPeriodCount);
  const MergePosition* end = checkpointer_.find_position(write_progress_.handoff_scn);
  if (!is_open() || end == nullptr ||
      !handoff_writer_.start_segment(record_.configuration.epoch, *end, write_progress_.written_scn,
                                     page_limit_, checkpointer_.get_part_retention())) {
    return;
  }
  const auto report = bind_to_loop(
      [this](const std::shared_ptr<HandoffPart>& part) { handoff_writer_.add_part(std::move(*part)); });
  workers_.visit_shards([report, scn = end->scn](ApplyShard& shard) {
    report(std::make_shared<HandoffPart>(shard.get_handoff_buffer().take_changes(scn)));
  });
}

void ApplySession::handle_checkpoint_write() {
  const Scn limit = checkpointer_.get_durable_checkpoint().page_scn_limit;
  if (std::exchange(announced_page_scn_limit_, limit) != limit) {
    workers_.visit_shards([limit](ApplyShard& shard) { shard.get_page_writer().set_page_scn_limit(limit); });
  }
  if (on_drained_) bind_to_loop([this] { report_if_drained(); })();
}

void ApplySession::drain_writes(std::function<void()> on_drained) {
  close_feed();
  on_drained_ = std::move(on_drained);
  undrained_worker_count_ = workers_.get_worker_count();
  const auto report = bind_to_loop([this] {
    --undrained_worker_count_;
    report_if_drained();
  });
  workers_.visit_shards([report](ApplyShard& shard) { shard.get_page_writer().drain_writes(report); });
}

void ApplySession::report_if_drained() {
  if (on_drained_ && undrained_worker_count_ == 0 && !checkpointer_.is_writing())
    std::exchange(on_drained_, {})();
}

void ApplySession::update_published_time() {
  if (!has_received_time_ && record_.role != SiteRole::kPrimary) return;
  const TimePoint now = loop_.get_time();
  leased_times_.update_time(applied_.starts, now, loop_.get_wall_time());
}

WallTime ApplySession::get_published_time() const {
  return has_commit_point_ ? leased_times_.get_time() : WallTime{};
}

ApplierStatus ApplySession::get_status() const {
  std::vector<StreamPosition> tails = merged_.starts;
  for (StreamIndex stream = 0; is_open() && stream < tails.size(); ++stream)
    tails[stream] = feed_->get_tail(stream);
  const Checkpoint& checkpoint = checkpointer_.get_durable_checkpoint();
  std::string failure = failure_.empty() && is_open() ? feed_->get_failure() : failure_;
  const uint64_t received_size = merged_.record_size + (is_open() ? feed_->get_unmerged_size() : 0);
  const ApplyCredit& credit = credit_controller_.get_credit();
  return {.progress = {.applier_token = token_,
                       .published_scn = get_published_scn(),
                       .published_time = get_published_time(),
                       .backlog_size = has_commit_point_ ? received_size - applied_.record_size : 0,
                       .checkpoint_age_size = received_size - checkpointer_.get_durable_record_size(),
                       .credit = credit},
          .watermark_scn = std::ranges::min(tails, {}, &StreamPosition::scn).scn,
          .checkpoint_scn = checkpoint.scn,
          .applied_size = applied_.record_size,
          .applied_record_count = applied_record_count_,
          .backlog_time = credit_controller_.get_backlog_time(),
          .failure = std::move(failure),
          .has_newer_page = has_newer_page_,
          .partial_progress_count = *partial_progress_count_,
          .is_reading_redo = is_open() && feed_->is_reading(),
          .epoch = record_.configuration.epoch,
          .protected_scn = protected_scn_};
}

}  // namespace redoguard
