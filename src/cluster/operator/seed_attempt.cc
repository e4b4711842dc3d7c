#include "cluster/operator/seed_attempt.h"

#include <spdlog/spdlog.h>

#include "cluster/control/early_shipping_rules.h"
#include "cluster/control/epoch_history.h"
#include "cluster/control/role_rules.h"
#include "cluster/operator/page_transfer.h"
#include "cluster/operator/segment_transfer.h"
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

// Whether the open primary has accepted everything that the site holds.
bool is_contained_in(const std::string& name, const SiteStatus& site, const SiteStatus& primary,
                     const ClusterRecord& record) {
  if (may_hold_unflushed_frames(record, name, site, primary)) return true;
  return site.is_in_epoch_of(record) && std::ranges::equal(site.storage.streams, primary.storage.streams,
                                                           [](const auto& own, const auto& other) {
                                                             return own.tail.scn <= other.tail.scn;
                                                           });
}

// Returns whether the seed replaces the target's database, and refuses a loss that the options do not permit.
Task<Result<bool>> check_replacement(SiteCopy& copy) {
  const SiteStatus& target = copy.target;
  const bool has_gap = has_redo_gap(copy.source, target);
  // An earlier attempt finished the seed, and only its last response was lost.
  if (copy.has_begun_seed && target.is_in_epoch_of(copy.record) && !has_gap) co_return false;
  // copy.source may be older than the target's status, and then lacks the redo that was shipped meanwhile.
  Result<SiteStatus> source = co_await copy.context.clients.fetch_site_status(
      copy.record.configuration.primary_site, copy.context.get_request_timeout());
  if (!source) co_return tl::unexpected(source.error());
  if (!source->is_open_primary_of(copy.record)) {
    co_return make_error(ErrorCode::kUnavailable, "the primary changed before the copy");
  }
  copy.source = std::move(*source);
  if (copy.options.discards_data) co_return true;
  if (!is_contained_in(copy.site, target, copy.source, copy.record)) {
    co_return make_error(ErrorCode::kConflict,
                         "site {0} may hold transactions that the primary lacks; run `redoguard rejoin {0}`, "
                         "or add --discard-data",
                         copy.site);
  }
  if (target.has_page_that_primary_lost()) {
    co_return make_error(ErrorCode::kConflict,
                         "site {} holds a commit that the primary's disk lost ({}); save it with "
                         "`redoguard redo dump`, then add --discard-data",
                         copy.site, target.storage.damage);
  }
  co_return has_gap || !target.storage.damage.empty();
}

Result<> export_before_seed(SiteCopy& copy) {
  const SiteStatus& target = copy.target;
  const std::optional<CopyProgress>& progress = target.control.copy;
  const bool has_own_redo =
      !target.is_empty() || (progress && progress->is_rewind && !progress->are_pages_copied);
  if (!has_own_redo) return {};
  // Without a limit it is unknown which transactions the primary lacks, so all are exported.
  std::optional<EpochCut> limit;
  if (!target.is_in_epoch_of(copy.record)) {
    if (target.control.exported_epoch_id == copy.record.get_epoch_id()) return download_from_target(copy);
    if (const Result<FollowPlan> plan = plan_following(copy.record, copy.site, target)) limit = plan->limit;
  } else if (!target.has_page_that_primary_lost()) {
    if (is_contained_in(copy.site, target, copy.source, copy.record)) {
      return copy.options.discards_data ? download_from_target(copy) : Result<>();
    }
    limit = {copy.record.configuration.epoch, copy.source.get_tails(), copy.source.get_durable_vector()};
  }
  return get_outcome(export_from_target(copy, limit));
}

Task<Result<>> describe_seed(SiteCopy& copy, CopyProgress progress) {
  const std::string& source_site = copy.record.configuration.primary_site;
  const auto ranges = co_await list_stored_ranges(copy.context, source_site, progress.next_position,
                                                  progress.checkpoint.starts);
  if (!ranges) co_return get_outcome(ranges);
  copy.summary +=
      fmt::format("{} MiB of segments and {} pages would be copied from site {} to site {}",
                  get_total_size(*ranges) / kMebibyte,
                  progress.page_limit.value - progress.next_page_id.value, source_site, copy.site);
  co_return Result<>();
}

// The target's checkpoint is set first, because the other sites retain redo from there.
Task<Result<>> begin_seed(SiteCopy& copy) {
  spdlog::info("starting a seed: site={}", copy.site);
  SiteControlState control{copy.record, copy.record.get_epoch_ids()};
  control.copy.emplace();
  Result<> outcome = co_await update_target(copy, SiteRole::kEmpty, copy.record.configuration, control);
  if (!outcome) co_return outcome;
  const StorageStatus& source = copy.source.storage;
  const ResetStreams request{copy.target.storage.view.record.revision, source.checkpoint, true};
  const auto response = co_await copy.context.clients.send_storage_request(
      copy.site, request, copy.context.get_request_timeout());
  if (!response) co_return make_retryable(get_outcome(response));
  control.copy = make_seed_progress(source);
  co_return co_await update_target(copy, SiteRole::kEmpty, copy.record.configuration, control);
}

// Segments without a reference are copied too: a commit after the checkpoint may reference a value before it.
Task<Result<>> copy_database(SiteCopy& copy) {
  const std::string& source_site = copy.record.configuration.primary_site;
  SiteControlState control = copy.target.control;
  CopyProgress& progress = *control.copy;
  const auto stored_ranges = co_await list_stored_ranges(copy.context, source_site, progress.next_position,
                                                         progress.checkpoint.starts);
  if (!stored_ranges) co_return get_outcome(stored_ranges);
  std::span<const StreamRange> ranges = *stored_ranges;
  const uint64_t total_size =
      progress.page_limit.value * kPageSize + progress.copied_segment_size + get_total_size(ranges);
  const uint64_t max_page_count = copy.context.settings.copy_progress_page_count;
  for (TimePoint check_time = copy.context.loop.get_time();;) {
    if (const TimePoint now = copy.context.loop.get_time(); now - check_time >= kSourceCheckInterval) {
      check_time = now;
      const Result<SiteStatus> source = co_await fetch_valid_source(copy, progress);
      if (!source) co_return get_outcome(source);
    }
    if (copy.options.on_progress)
      copy.options.on_progress(progress.next_page_id.value * kPageSize + progress.copied_segment_size,
                               total_size);
    Result<> outcome;
    if (progress.next_page_id < progress.page_limit) {
      const Result<std::vector<PageId>> page_ids =
          co_await list_stored_pages(copy.context, source_site, progress.next_page_id, progress.page_limit);
      if (!page_ids) co_return get_outcome(page_ids);
      outcome = co_await copy_pages(copy, *page_ids);
    } else if (!ranges.empty() && !is_mutation_enabled(Mutation::kSeedWithoutSegments)) {
      const std::span batch = take_ranges(ranges, kSegmentProgressFactor * max_page_count * kPageSize);
      const SegmentSink sink =
          make_site_segment_sink(copy.context, copy.site, copy.target.storage.view.record.revision);
      outcome = co_await transfer_ranges(copy.context, source_site, batch, sink);
      progress.next_position = {batch.back().stream, batch.back().end};
      progress.copied_segment_size += get_total_size(batch);
    } else {
      co_return co_await complete_page_copy(copy, progress);
    }
    if (outcome) outcome = co_await update_target(copy, SiteRole::kEmpty, copy.record.configuration, control);
    if (!outcome) co_return make_retryable(outcome);
  }
}

}  // namespace

Task<Result<>> attempt_seed(SiteCopy& copy) {
  const SiteStatus& target = copy.target;
  if (!target.is_empty()) {
    const Result<bool> is_replaced = co_await check_replacement(copy);
    if (!is_replaced) co_return tl::unexpected(is_replaced.error());
    if (!*is_replaced) {
      if (copy.context.settings.is_dry_run) copy.summary = fmt::format("site {} needs no seed", copy.site);
      co_return Result<>();
    }
  }
  const std::optional<CopyProgress>& stored = target.control.copy;
  const bool can_resume = stored && !stored->is_rewind && target.is_in_epoch_of(copy.record) &&
                          stored->source_start_id == copy.source.storage.view.storage_start_id &&
                          is_redo_retained(copy.source, stored->checkpoint);
  Result<> outcome = export_before_seed(copy);
  if (!outcome) co_return outcome;
  if (copy.context.settings.is_dry_run) {
    const CopyProgress progress = can_resume ? *stored : make_seed_progress(copy.source.storage);
    co_return co_await describe_seed(copy, progress);
  }
  if (!can_resume) outcome = co_await begin_seed(copy);
  copy.has_begun_seed = target.is_empty();
  if (outcome && !target.control.copy->are_pages_copied) outcome = co_await copy_database(copy);
  if (outcome) outcome = co_await open_standby(copy);
  co_return outcome;
}

}  // namespace redoguard
