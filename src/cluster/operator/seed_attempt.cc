#include "cluster/operator/seed_attempt.h"

#include <spdlog/spdlog.h>

#include "cluster/control/early_shipping_rules.h"
#include "cluster/control/epoch_history.h"
#include "cluster/control/role_rules.h"
#include "cluster/operator/page_transfer.h"
#include "cluster/operator/segment_checker.h"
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

Task<Result<>> refresh_source(SiteCopy& copy) {
  Result<SiteStatus> source = co_await copy.context.clients.fetch_site_status(
      copy.record.configuration.primary_site, copy.context.get_request_timeout());
  if (!source) co_return get_outcome(source);
  if (!source->is_open_primary_of(copy.record) ||
      source->storage.view.storage_start_id != copy.source_check.storage_start_id) {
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

// The next attempt starts from a newer checkpoint.
Result<> make_recycling_retryable(Result<> outcome) {
  if (!outcome && outcome.error().code == ErrorCode::kNotFound)
    outcome.error().code = ErrorCode::kUnavailable;
  return outcome;
}

// A transaction may have reused a skipped page between its check and the source's present checkpoint.
Task<Result<>> confirm_skipped_pages(SiteCopy& copy) {
  const ClusterConfiguration& configuration = copy.record.configuration;
  const std::string& site = configuration.primary_site;
  SkippedPages& skipped = copy.source_check.skipped_pages;
  const std::vector<PageId> page_ids(skipped.page_ids.begin(), skipped.page_ids.end());
  SkippedPages confirmed;
  Result<> outcome = co_await check_stored_pages(copy.context, site, configuration.database_id, page_ids,
                                                 copy.options.table_checks, confirmed);
  if (outcome)
    outcome = co_await check_skipped_pages(copy.context, site, copy.source.storage.checkpoint, confirmed);
  if (outcome) skipped = std::move(confirmed);
  co_return outcome;
}

// The target may have the last intact copy of anything. A passed step is not repeated, because its progress
// would restart the timeout in each attempt.
Task<Result<>> check_source(SiteCopy& copy) {
  const ClusterConfiguration& configuration = copy.record.configuration;
  const std::string& site = configuration.primary_site;
  const TableChecks& table_checks = copy.options.table_checks;
  SourceCheck& check = copy.source_check;
  for (PageId next_page_id; !check.are_pages_checked && next_page_id < copy.source.storage.page_limit;) {
    const Result<std::vector<PageId>> page_ids =
        co_await list_stored_pages(copy.context, site, next_page_id, copy.source.storage.page_limit);
    if (!page_ids) co_return get_outcome(page_ids);
    const Result<> outcome = co_await check_stored_pages(copy.context, site, configuration.database_id,
                                                         *page_ids, table_checks, check.skipped_pages);
    if (!outcome) co_return outcome;
  }
  check.are_pages_checked = true;
  if (!check.are_values_checked && table_checks.check_values) {
    if (Result<> outcome = table_checks.check_values(site); !outcome) co_return outcome;
    copy.context.restart_timeout();
  }
  check.are_values_checked = true;
  Result<> outcome = co_await refresh_source(copy);
  if (outcome) outcome = check_source_mismatch(copy);
  const Checkpoint& checkpoint = copy.source.storage.checkpoint;
  const std::vector<StreamPosition> tails = copy.source.get_tails();
  if (outcome) outcome = co_await check_stored_frames(copy.context, site, checkpoint.starts, tails);
  if (outcome) outcome = co_await confirm_skipped_pages(copy);
  check.is_redo_checked = outcome.has_value();
  co_return make_recycling_retryable(outcome);
}

Result<> export_before_seed(SiteCopy& copy) {
  const SiteStatus& target = copy.target;
  const std::optional<CopyProgress>& progress = target.control.copy;
  const bool has_own_redo =
      !target.is_empty() || (progress && progress->is_rewind && !progress->are_pages_copied);
  if (!has_own_redo) return {};
  // Without a limit it is unknown which transactions the primary lacks, so all are exported.
  std::optional<EpochCut> limit;
  if (target.has_page_that_primary_lost()) return get_outcome(export_from_target(copy, limit));
  if (!target.is_in_epoch_of(copy.record)) {
    if (!is_export_due(copy)) return download_from_target(copy);
    if (const Result<FollowPlan> plan = plan_following(copy.record, copy.site, target)) limit = plan->limit;
  } else {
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
  // During the export, the primary may have failed, or recycled the redo after its earlier checkpoint.
  Result<> outcome = co_await refresh_source(copy);
  if (outcome) outcome = check_source_mismatch(copy);
  if (outcome) outcome = co_await confirm_skipped_pages(copy);
  if (!outcome) co_return explain_source_damage(copy, make_recycling_retryable(outcome));
  spdlog::info("starting a seed: site={}", copy.site);
  SiteControlState control{copy.record, copy.record.get_epoch_ids()};
  control.copy.emplace();
  outcome = co_await reset_target(copy, control, copy.source.storage.checkpoint);
  if (!outcome) co_return outcome;
  control.copy = make_seed_progress(copy.source.storage);
  co_return co_await update_target(copy, SiteRole::kEmpty, copy.record.configuration, control);
}

struct SegmentCopy {
  std::span<const StreamRange> remaining_ranges;
  std::vector<StreamRange> unchecked_ranges;  // Copied, and holding a frame that ends in a remaining range.
  SegmentChecker checker;
};

// A damaged frame matters only if a row references a damaged value in it, which the source then repairs.
Task<Result<>> copy_segment_batch(SiteCopy& copy, SegmentCopy& segments, CopyProgress& progress) {
  const std::string& source_site = copy.record.configuration.primary_site;
  const std::span batch =
      take_ranges(segments.remaining_ranges,
                  kSegmentProgressFactor * copy.context.settings.copy_progress_page_count * kPageSize);
  std::vector<StreamRange>& unchecked_ranges = segments.unchecked_ranges;
  unchecked_ranges.insert(unchecked_ranges.end(), batch.begin(), batch.end());
  const SegmentSink write_bytes =
      make_site_segment_sink(copy.context, copy.site, copy.target.storage.view.record.revision);
  bool is_intact = true;
  const SegmentSink sink = [&](ValuePosition position, SharedBytes bytes) {
    is_intact = segments.checker.check_bytes(position, bytes.get_span()) && is_intact;
    return write_bytes(position, std::move(bytes));
  };
  Result<> outcome = co_await transfer_ranges(copy.context, source_site, batch, sink);
  if (outcome && !is_intact && copy.options.table_checks.check_values) {
    outcome = copy.options.table_checks.check_values(source_site);
    copy.source_check.are_values_checked = copy.source_check.is_redo_checked = outcome.has_value();
    if (outcome) outcome = co_await transfer_ranges(copy.context, source_site, unchecked_ranges, write_bytes);
  }
  if (!outcome) co_return outcome;
  progress.copied_segment_size += get_total_size(unchecked_ranges);
  std::erase_if(unchecked_ranges, [&](const StreamRange& range) {
    return segments.remaining_ranges.empty() ||
           ValuePosition{range.stream, range.end} <= segments.checker.get_unchecked_start();
  });
  progress.copied_segment_size -= get_total_size(unchecked_ranges);
  progress.next_position = {batch.back().stream, batch.back().end};
  if (!unchecked_ranges.empty())
    progress.next_position = {unchecked_ranges[0].stream, unchecked_ranges[0].start};
  co_return Result<>();
}

// Segments without a reference are copied too: a commit after the checkpoint may reference a value before it.
Task<Result<>> copy_database(SiteCopy& copy) {
  const std::string& source_site = copy.record.configuration.primary_site;
  SiteControlState control = copy.target.control;
  CopyProgress& progress = *control.copy;
  const auto stored_ranges = co_await list_stored_ranges(copy.context, source_site, progress.next_position,
                                                         progress.checkpoint.starts);
  if (!stored_ranges) co_return get_outcome(stored_ranges);
  SegmentCopy segments{*stored_ranges};
  const uint64_t total_size =
      progress.page_limit.value * kPageSize + progress.copied_segment_size + get_total_size(*stored_ranges);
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
    } else if (!segments.remaining_ranges.empty() && !is_mutation_enabled(Mutation::kSeedWithoutSegments)) {
      outcome = co_await copy_segment_batch(copy, segments, progress);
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
  if (!copy.source_check.is_redo_checked) {
    outcome = co_await check_source(copy);
    // The check can take long enough for the target to become the primary.
    if (outcome) outcome = co_await fetch_sites(copy);
    if (!outcome) co_return explain_source_damage(copy, outcome);
    co_return co_await attempt_seed(copy);
  }
  const std::optional<CopyProgress>& stored = target.control.copy;
  // The redo after the checkpoint of an earlier command may change a skipped page.
  const bool can_resume = stored && !stored->is_rewind && target.is_in_epoch_of(copy.record) &&
                          stored->source_start_id == copy.source.storage.view.storage_start_id &&
                          is_redo_retained(copy.source, stored->checkpoint) &&
                          (copy.has_begun_seed || copy.source_check.skipped_pages.page_ids.empty());
  if (is_target_open(copy) && !target.is_in_epoch_of(copy.record) && !copy.context.settings.is_dry_run)
    outcome = co_await close_target(copy);
  if (outcome) outcome = export_before_seed(copy);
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
