#include "cluster/operator/seed_attempt.h"

#include <spdlog/spdlog.h>

#include "cluster/control/role_rules.h"
#include "cluster/operator/pending_writes.h"
#include "cluster/operator/seed_space.h"
#include "cluster/operator/segment_transfer.h"
#include "cluster/operator/target_export.h"
#include "common/base/mutation.h"

namespace redoguard {
namespace {

// Storing the progress empties the pipeline, and segments are most of a large database.
constexpr uint64_t kSegmentProgressFactor = 8;
// A copy can take hours, and is useless from the moment at which the source recycles its redo.
constexpr Duration kSourceCheckInterval = 1s;

CopyProgress make_seed_progress(const StorageStatus& source) {
  return {false, source.view.storage_start_id, source.checkpoint, {}, source.page_limit};
}

// Also holds the source's present checkpoint.
Task<Result<>> refresh_source(SiteCopy& copy) {
  Result<StorageStatus> storage = co_await copy.reader->acquire_hold(HoldScope::kCheckpoint);
  Result<SiteStatus> source = decode_site_status(std::move(storage));
  if (!source) co_return get_outcome(source);
  if (!source->is_open_primary_of(copy.record) || !copy.reader->is_open_on(source->storage)) {
    co_return make_error(ErrorCode::kUnavailable, "the primary changed before the copy");
  }
  copy.source = std::move(*source);
  co_return Result<>();
}

// Returns whether the seed replaces the target's database, and refuses a loss that the options do not permit.
Task<Result<bool>> check_replacement(SiteCopy& copy) {
  const SiteStatus& target = copy.target;
  const bool has_gap = has_redo_gap(copy.source, target);
  // An earlier attempt finished the seed, and only its last response was lost.
  if (copy.has_begun_seed && target.is_in_epoch_of(copy.record) && !has_gap) co_return false;
  // copy.source may be older than the target's status, and then lacks the redo that was shipped meanwhile.
  const Result<> outcome = co_await refresh_source(copy);
  if (!outcome) co_return tl::unexpected(outcome.error());
  if (copy.options.discards_data) co_return true;
  if (!is_redo_on_primary(copy.record, copy.site, target, copy.source)) {
    co_return make_error(ErrorCode::kConflict,
                         "site {0} may hold transactions that the primary lacks; run `redoguard rejoin {0}`, "
                         "or add --discard-data",
                         copy.site);
  }
  if (target.has_page_that_primary_lost() || !copy.lost_commit.empty()) {
    co_return make_error(
        ErrorCode::kConflict,
        "site {} holds a commit that the primary's disk lost ({}); save it with "
        "`redoguard redo dump`, then add --discard-data",
        copy.site,
        copy.lost_commit.empty() ? target.storage.corruptions.get_description() : copy.lost_commit);
  }
  const bool is_replaced = has_gap || !target.storage.corruptions.is_empty();
  if (is_replaced && may_hold_lost_commit(target, copy.source)) {
    co_return make_error(
        ErrorCode::kConflict,
        "site {} may hold a commit that the primary's disk lost, because the primary's pages "
        "were accepted with discard-page-scns; add --discard-data, which exports all its rows first",
        copy.site);
  }
  co_return is_replaced;
}

// Whether the disk of `target` has lost unknown parts of what a seed has stored.
bool has_lost_copy(const SiteStatus& target) {
  const CorruptionList& corruptions = target.storage.corruptions;
  return corruptions.has_corruption(CorruptionKind::kIncompletePageScnIndex) ||
         corruptions.has_corruption(CorruptionKind::kLostSegments);
}

// The next attempt starts from a newer checkpoint.
Result<> make_recycling_retryable(Result<> outcome) {
  if (!outcome && outcome.error().code == ErrorCode::kNotFound)
    outcome.error().code = ErrorCode::kUnavailable;
  return outcome;
}

Task<Result<>> select_newest_checkpoint(SiteCopy& copy) {
  Result<> outcome = co_await refresh_source(copy);
  if (outcome) outcome = co_await copy.reader->select_checkpoint(copy.source.storage.checkpoint);
  if (!outcome) co_return outcome;
  const Result<StorageStatus> status = co_await copy.reader->confirm_source();
  co_return get_outcome(status);
}

// The target may have the last intact copy of anything.
Task<Result<>> verify_source(SiteCopy& copy) {
  Result<> outcome = co_await copy.reader->verify_database(copy.source.storage.page_limit);
  if (outcome) outcome = co_await select_newest_checkpoint(copy);
  const std::vector<StreamPosition> tails = copy.source.get_tails();
  if (outcome) outcome = co_await copy.reader->verify_frames(copy.source.storage.checkpoint.starts, tails);
  copy.is_source_redo_verified = outcome.has_value();
  co_return make_recycling_retryable(outcome);
}

Task<Result<>> export_before_seed(SiteCopy& copy) {
  const std::optional<ExportPlan> plan = find_due_export(copy, ErasureScope::kDatabase);
  if (!plan) co_return copy.options.discards_data ? download_from_target(copy) : Result<>();
  const Result<ExportReport> report = co_await export_from_target(copy, *plan);
  co_return get_outcome(report);
}

Task<Result<uint64_t>> open_values(SiteCopy& copy, const CopyProgress& progress) {
  const auto ranges = co_await copy.reader->list_value_ranges(progress.next_position);
  if (!ranges) co_return tl::unexpected(ranges.error());
  copy.reader->select_values(
      *ranges, {.batch_size = uint64_t{copy.context.settings.copy_batch_page_count} * kPageSize});
  co_return get_total_size(*ranges);
}

Task<Result<>> describe_seed(SiteCopy& copy, CopyProgress progress) {
  const std::string& source_site = copy.record.configuration.primary_site;
  const Result<uint64_t> value_size = co_await open_values(copy, progress);
  if (!value_size) co_return get_outcome(value_size);
  copy.summary += fmt::format(
      "{} MiB of segments and {} pages would be copied from site {} to site {}", *value_size / kMebibyte,
      progress.page_limit.value - progress.next_page_id.value, source_site, copy.site);
  co_return Result<>();
}

// The target's checkpoint is set first, because the other sites retain redo from there.
Task<Result<>> begin_seed(SiteCopy& copy) {
  // During the export, the primary may have failed, or recycled the redo after its earlier checkpoint.
  Result<> outcome = co_await select_newest_checkpoint(copy);
  if (!outcome) co_return explain_source_corruption(copy, make_recycling_retryable(outcome));
  spdlog::info("starting a seed: site={}", copy.site);
  SiteControlState control{copy.record, copy.record.get_epoch_ids()};
  control.exported_epoch_id = copy.exported_epoch_id;
  control.copy.emplace();
  outcome = co_await reset_target(copy, control, copy.source.storage.checkpoint);
  if (!outcome) co_return outcome;
  control.copy = make_seed_progress(copy.source.storage);
  co_return co_await update_target(copy, SiteRole::kEmpty, copy.record.configuration, control);
}

Task<Result<>> resume_seed(SiteCopy& copy) {
  const Result<StorageStatus> status = co_await copy.reader->acquire_hold(HoldScope::kRetainedRedo);
  if (!status) co_return get_outcome(status);
  const Result<> outcome = co_await copy.reader->select_checkpoint(copy.target.control.copy->checkpoint);
  co_return make_recycling_retryable(outcome);
}

struct ValueCopy {
  uint64_t total_size = 0;  // Includes what earlier attempts copied.
  bool is_finished = false;
};

// Returns when the values are finished, or `progress` is due to be stored.
Task<Result<>> copy_values(SiteCopy& copy, ValueCopy& values, CopyProgress& progress) {
  const OperatorSettings& settings = copy.context.settings;
  const SegmentSink sink =
      make_site_segment_sink(copy.context, copy.site, copy.target.storage.view.record.revision);
  PendingWrites writes;
  for (uint64_t read_size = 0;;) {
    const bool may_read = !values.is_finished &&
                          read_size < kSegmentProgressFactor * settings.copy_progress_page_count * kPageSize;
    while (writes.size() >= (may_read ? settings.copy_batch_count : 1)) {
      const Result<> outcome = co_await wait_for_oldest_write(copy.context, writes);
      if (!outcome) co_return outcome;
    }
    if (!may_read) co_return Result<>();
    const Result<ValueBatch> batch = co_await copy.reader->read_values();
    if (!batch) co_return get_outcome(batch);
    for (const SegmentPart& part : batch->parts) writes.push_back(sink(part.position, part.bytes));
    read_size += batch->read_size;
    values.is_finished = batch->is_last;
    if (!batch->resume_position) continue;
    progress.next_position = *batch->resume_position;
    progress.copied_segment_size = values.total_size - batch->unread_size;
  }
}

Task<Result<>> copy_database(SiteCopy& copy) {
  SiteControlState control = copy.target.control;
  CopyProgress& progress = *control.copy;
  const Result<uint64_t> value_size = co_await open_values(copy, progress);
  if (!value_size) co_return get_outcome(value_size);
  ValueCopy values{progress.copied_segment_size + *value_size,
                   *value_size == 0 || is_mutation_enabled(Mutation::kSeedWithoutSegments)};
  const uint64_t total_size = progress.page_limit.value * kPageSize + values.total_size;
  for (TimePoint check_time = copy.context.loop.get_time();;) {
    if (const TimePoint now = copy.context.loop.get_time(); now - check_time >= kSourceCheckInterval) {
      check_time = now;
      const Result<SiteStatus> source = co_await fetch_valid_source(copy);
      if (!source) co_return get_outcome(source);
    }
    if (copy.options.on_progress)
      copy.options.on_progress(progress.next_page_id.value * kPageSize + progress.copied_segment_size,
                               total_size);
    Result<> outcome;
    if (progress.next_page_id < progress.page_limit) {
      const Result<std::vector<PageId>> page_ids =
          co_await copy.reader->list_pages(progress.next_page_id, progress.page_limit);
      if (!page_ids) co_return get_outcome(page_ids);
      outcome = co_await copy_pages(copy, *page_ids);
    } else if (!values.is_finished) {
      outcome = co_await copy_values(copy, values, progress);
    } else {
      co_return co_await complete_page_copy(copy, progress);
    }
    progress.checkpoint.page_scn_limit =
        std::max(progress.checkpoint.page_scn_limit, copy.reader->get_consistent_scn());
    if (outcome) outcome = co_await update_target(copy, SiteRole::kEmpty, copy.record.configuration, control);
    if (!outcome) co_return make_retryable(outcome);
  }
}

// Otherwise a backup whose command is stopped, or does not reach the new site, disappears from `status` and
// loses its redo once every site has been replaced.
Task<Result<>> copy_backup_holds(SiteCopy& copy) {
  const auto is_followed = [](const RetentionHold& hold) { return hold.backup && hold.backup->is_followed; };
  if (std::ranges::none_of(copy.source.storage.holds, is_followed)) co_return Result<>();
  const Duration timeout = copy.context.get_request_timeout();
  const Result<SiteStatus> source =
      co_await copy.context.clients.fetch_site_status(copy.record.configuration.primary_site, timeout);
  if (!source) co_return get_outcome(source);
  for (const RetentionHold& hold : source->storage.holds) {
    if (!is_followed(hold)) continue;
    // The target cannot continue a base backup that began before its checkpoint.
    const StoreHold request{make_backup_hold(*hold.backup, hold.epoch, hold.offsets), HoldScope::kExplicit,
                            copy.record.configuration.database_id};
    const Result<StorageStatus> status =
        co_await copy.context.clients.send_storage_request(copy.site, request, timeout);
    if (!status && status.error().code != ErrorCode::kLimitExceeded)
      co_return make_retryable(get_outcome(status));
  }
  co_return Result<>();
}

}  // namespace

Task<Result<>> attempt_seed(SiteCopy& copy) {
  const SiteStatus& target = copy.target;
  if (!target.is_empty()) {
    const Result<bool> is_replaced = co_await check_replacement(copy);
    if (!is_replaced) co_return tl::unexpected(is_replaced.error());
    if (!*is_replaced) {
      if (!copy.has_begun_seed) {
        copy.summary = fmt::format("site {} needs no seed{}", copy.site,
                                   copy.context.settings.is_dry_run
                                       ? ""
                                       : ", so nothing was copied; --discard-data forces a copy\n");
      }
      co_return Result<>();
    }
  }
  Result<> outcome = co_await check_void_export(copy);
  if (!outcome) co_return outcome;
  if (!copy.reader->is_database_verified() || !copy.is_source_redo_verified) {
    outcome = co_await verify_source(copy);
    // The check can take long enough for the target to become the primary.
    if (outcome) outcome = co_await fetch_sites(copy);
    if (!outcome) co_return explain_source_corruption(copy, outcome);
    co_return co_await attempt_seed(copy);
  }
  if (!target.is_empty() && !copy.has_checked_space) {
    outcome = co_await check_seed_space(copy);
    copy.has_checked_space = outcome.has_value();
    if (outcome) outcome = co_await fetch_sites(copy);
    if (!outcome) co_return outcome;
    co_return co_await attempt_seed(copy);
  }
  if (is_comparison_due(copy)) {
    outcome = compare_with_source(copy);
    if (outcome) outcome = co_await fetch_sites(copy);
    if (!outcome) co_return outcome;
    co_return co_await attempt_seed(copy);
  }
  const std::optional<CopyProgress>& stored = target.control.copy;
  // The redo after the checkpoint of an earlier command may change a skipped page.
  // An earlier command may have filled the disk with data that the primary has deleted since.
  const bool needs_space =
      copy.options.discards_data && !copy.has_begun_seed && target.storage.view.is_disk_full;
  const bool can_resume = stored && !stored->is_rewind && !has_lost_copy(target) && !needs_space &&
                          target.is_in_epoch_of(copy.record) &&
                          stored->source_start_id == copy.source.storage.view.storage_start_id &&
                          is_redo_retained(copy.source, stored->checkpoint) &&
                          (copy.has_begun_seed || !copy.reader->has_skipped_pages());
  if (is_target_open(copy) && !target.is_in_epoch_of(copy.record) && !copy.context.settings.is_dry_run)
    outcome = co_await close_target(copy);
  if (outcome) outcome = co_await export_before_seed(copy);
  if (outcome && can_resume && !stored->are_pages_copied) outcome = co_await resume_seed(copy);
  if (!outcome) co_return outcome;
  if (copy.context.settings.is_dry_run) {
    const CopyProgress progress = can_resume ? *stored : make_seed_progress(copy.source.storage);
    co_return co_await describe_seed(copy, progress);
  }
  if (!can_resume) outcome = co_await begin_seed(copy);
  copy.has_begun_seed = target.is_empty();
  if (outcome && !target.control.copy->are_pages_copied) outcome = co_await copy_database(copy);
  if (outcome) outcome = co_await copy_backup_holds(copy);
  if (outcome) outcome = co_await open_standby(copy);
  co_return outcome;
}

}  // namespace redoguard
