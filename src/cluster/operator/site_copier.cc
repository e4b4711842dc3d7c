#include "cluster/operator/site_copier.h"

#include <spdlog/spdlog.h>

#include "cluster/operator/dropped_redo.h"
#include "cluster/operator/page_transfer.h"
#include "cluster/operator/segment_transfer.h"
#include "common/base/mutation.h"

namespace redoguard {
namespace {

// Storing the progress empties the pipeline, and segments are most of a large database.
constexpr uint64_t kSegmentProgressFactor = 8;

uint64_t get_total_size(std::span<const StreamRange> ranges) {
  uint64_t size = 0;
  for (const StreamRange& range : ranges) size += range.end.value - range.start.value;
  return size;
}

// Removes the first elements of `ranges`, about `max_size` bytes, and returns them.
std::span<const StreamRange> take_ranges(std::span<const StreamRange>& ranges, uint64_t max_size) {
  size_t count = 0;
  for (uint64_t size = 0; count < ranges.size() && size < max_size; ++count)
    size += get_total_size(ranges.subspan(count, 1));
  return std::exchange(ranges, ranges.subspan(count)).first(count);
}

CopyProgress make_seed_progress(const StorageStatus& source) {
  return {false, source.view.storage_start_id, source.checkpoint, {}, source.page_limit};
}

// The redo also needs the pages that it changes, even if a later transaction frees them.
bool is_redo_retained(const SiteStatus& source, const Checkpoint& checkpoint) {
  return source.storage.page_deletion_scn <= checkpoint.scn &&
         std::ranges::equal(
             checkpoint.starts, source.storage.streams,
             [](const auto& start, const auto& stream) { return start.offset >= stream.start.offset; });
}

// Whether the primary has everything that the site holds.
bool is_contained_in(const SiteStatus& site, const SiteStatus& primary, const ClusterRecord& record) {
  return site.is_in_epoch_of(record) && std::ranges::equal(site.storage.streams, primary.storage.streams,
                                                           [](const auto& own, const auto& other) {
                                                             return own.tail.scn <= other.tail.scn;
                                                           });
}

template <typename... Arguments>
tl::unexpected<Error> make_seed_refusal(const std::string& site, fmt::format_string<Arguments...> format,
                                        Arguments&&... arguments) {
  return make_error(ErrorCode::kConflict, "{}; run `redoguard seed {} --discard-data`",
                    fmt::format(format, std::forward<Arguments>(arguments)...), site);
}

// A rewind finds the pages to copy in the site's own redo.
Result<> check_rewind(const std::string& site, const SiteStatus& status, const EpochCut& limit) {
  if (status.storage.checkpoint.page_scn_limit > status.get_watermark()) {
    return make_seed_refusal(site, "site {} holds copied pages that are newer than its redo", site);
  }
  // A dropped transaction may have removed the last reference to a segment.
  if (status.storage.deletion_scn > limit.kept.get_minimum(limit.ends.size()) &&
      !is_mutation_enabled(Mutation::kRewindIgnoresDeletion)) {
    return make_seed_refusal(site, "site {} has deleted values that rows before SCN {} may reference", site,
                             status.storage.deletion_scn);
  }
  const auto starts = find_common_starts(site, status.storage, limit);
  if (!starts) return make_seed_refusal(site, "{}", starts.error().message);
  return {};
}

// A write that is refused because the site record has changed is retried from the new state.
Result<> make_retryable(Result<> outcome) {
  if (!outcome &&
      (outcome.error().code == ErrorCode::kConflict || outcome.error().code == ErrorCode::kFenced)) {
    outcome.error().code = ErrorCode::kUnavailable;
  }
  return outcome;
}

}  // namespace

Task<Result<std::string>> SiteCopier::seed_site(std::string site, CopyOptions options) {
  return repeat_attempt(std::move(site), std::move(options), &SiteCopier::attempt_seed);
}

Task<Result<std::string>> SiteCopier::rejoin_site(std::string site, CopyOptions options) {
  return repeat_attempt(std::move(site), std::move(options), &SiteCopier::attempt_rejoin);
}

Task<Result<std::string>> SiteCopier::repeat_attempt(std::string site, CopyOptions options, Attempt attempt) {
  Copy copy{std::move(site), std::move(options)};
  Result<> outcome = context_.check_site_name(copy.site);
  while (outcome) {
    outcome = co_await fetch_sites(copy);
    if (outcome) outcome = co_await (this->*attempt)(copy);
    if (outcome) break;
    const Error error = outcome.error();
    outcome = co_await context_.wait_before_retry(error);
  }
  if (outcome && context_.settings.is_dry_run) co_return copy.summary;
  if (outcome) outcome = co_await context_.wait_for_standby(copy.site, copy.record, 24h);
  if (!outcome) co_return make_error(outcome.error().code, "{}{}", copy.summary, outcome.error().message);
  // The barrier is a position from before the wait, during which the primary has written more.
  const Result<> backlog =
      co_await context_.wait_for_backlog(copy.site, copy.record.configuration.primary_site);
  co_return fmt::format(
      "{}site {} is a standby in epoch {}{}", copy.summary, copy.site, copy.record.configuration.epoch,
      backlog ? " and has caught up" : ", but has not caught up: " + backlog.error().message);
}

Task<Result<>> SiteCopier::fetch_sites(Copy& copy) {
  Result<ClusterState> state = co_await context_.fetch_state();
  if (!state) co_return tl::unexpected(state.error());
  copy.record = std::move(*state->record);
  const ClusterConfiguration& configuration = copy.record.configuration;
  if (copy.site == configuration.primary_site ||
      (copy.record.promotion && copy.record.promotion->target == copy.site)) {
    co_return make_error(ErrorCode::kConflict, "site {} is the primary of epoch {}; it is never overwritten",
                         copy.site, configuration.epoch);
  }
  const SiteStatus* source = find_site_status(state->statuses, configuration.primary_site);
  const SiteStatus* target = find_site_status(state->statuses, copy.site);
  if (source == nullptr || !source->is_open_primary_of(copy.record)) {
    co_return make_error(ErrorCode::kUnavailable, "the primary, site {}, is not open",
                         configuration.primary_site);
  }
  if (target == nullptr) {
    co_return make_error(ErrorCode::kUnavailable, "the storage of site {} is unreachable", copy.site);
  }
  const ClusterConfiguration& own = target->get_configuration();
  if (own.database_id != DatabaseId{} && own.database_id != configuration.database_id) {
    co_return make_error(ErrorCode::kConflict,
                         "site {} holds another database: database_id={} expected_database_id={}", copy.site,
                         own.database_id, configuration.database_id);
  }
  copy.source = *source;
  copy.target = *target;
  co_await context_.clients.fetch_apply_failure(copy.site, copy.target, context_.settings.status_timeout);
  co_return Result<>();
}

Task<Result<>> SiteCopier::update_target(Copy& copy, SiteRole role, const ClusterConfiguration& configuration,
                                         const SiteControlState& control) {
  Result<SiteStatus> status = co_await context_.clients.update_site_record(
      copy.site, copy.target, role, configuration, control, context_.get_request_timeout());
  if (!status) co_return make_retryable(get_outcome(status));
  copy.target = std::move(*status);
  co_return Result<>();
}

Result<> SiteCopier::export_transactions(Copy& copy, const std::optional<EpochCut>& limit) {
  if (!copy.options.export_transactions) return {};
  return copy.options.export_transactions(limit, copy.record.configuration.epoch)
      .map([&](const std::string& summary) {
        copy.summary = summary + "\n";
        context_.restart_timeout();
      });
}

// Returns whether the seed replaces the target's database, and refuses a loss that the options do not permit.
Task<Result<bool>> SiteCopier::check_replacement(Copy& copy) {
  const SiteStatus& target = copy.target;
  const bool has_gap = has_redo_gap(copy.source, target);
  // An earlier attempt finished the seed, and only its last response was lost.
  if (copy.has_begun_seed && target.is_in_epoch_of(copy.record) && !has_gap) co_return false;
  // copy.source may be older than the target's status, and then lacks the redo that was shipped meanwhile.
  Result<SiteStatus> source = co_await context_.clients.fetch_site_status(
      copy.record.configuration.primary_site, context_.get_request_timeout());
  if (!source) co_return tl::unexpected(source.error());
  if (!source->is_open_primary_of(copy.record)) {
    co_return make_error(ErrorCode::kUnavailable, "the primary changed before the copy");
  }
  copy.source = std::move(*source);
  if (copy.options.discards_data) co_return true;
  if (!is_contained_in(target, copy.source, copy.record)) {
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

Result<> SiteCopier::export_before_seed(Copy& copy) {
  const SiteStatus& target = copy.target;
  const std::optional<CopyProgress>& progress = target.control.copy;
  const bool has_own_redo =
      !target.is_empty() || (progress && progress->is_rewind && !progress->are_pages_copied);
  if (!has_own_redo) return {};
  // Without a limit it is unknown which transactions the primary lacks, so all are exported.
  std::optional<EpochCut> limit;
  if (!target.is_in_epoch_of(copy.record)) {
    if (target.control.exported_epoch_id == copy.record.get_epoch_id()) return {};
    if (const Result<FollowPlan> plan = plan_following(copy.record, copy.site, target)) limit = plan->limit;
  } else if (!target.has_page_that_primary_lost()) {
    if (is_contained_in(target, copy.source, copy.record)) return {};
    limit = {copy.record.configuration.epoch, copy.source.get_tails(), copy.source.get_durable_vector()};
  }
  return export_transactions(copy, limit);
}

Task<Result<>> SiteCopier::attempt_seed(Copy& copy) {
  const SiteStatus& target = copy.target;
  if (!target.is_empty()) {
    const Result<bool> is_replaced = co_await check_replacement(copy);
    if (!is_replaced) co_return tl::unexpected(is_replaced.error());
    if (!*is_replaced) {
      if (context_.settings.is_dry_run) copy.summary = fmt::format("site {} needs no seed", copy.site);
      co_return Result<>();
    }
  }
  const std::optional<CopyProgress>& stored = target.control.copy;
  const bool can_resume = stored && !stored->is_rewind && target.is_in_epoch_of(copy.record) &&
                          stored->source_start_id == copy.source.storage.view.storage_start_id &&
                          is_redo_retained(copy.source, stored->checkpoint);
  Result<> outcome = export_before_seed(copy);
  if (!outcome) co_return outcome;
  if (context_.settings.is_dry_run) {
    const CopyProgress progress = can_resume ? *stored : make_seed_progress(copy.source.storage);
    co_return co_await describe_seed(copy, progress);
  }
  if (!can_resume) outcome = co_await begin_seed(copy);
  copy.has_begun_seed = target.is_empty();
  if (outcome && !target.control.copy->are_pages_copied) outcome = co_await copy_database(copy);
  if (outcome) outcome = co_await open_standby(copy);
  co_return outcome;
}

Task<Result<>> SiteCopier::describe_seed(Copy& copy, CopyProgress progress) {
  const std::string& source_site = copy.record.configuration.primary_site;
  const auto ranges =
      co_await list_stored_ranges(context_, source_site, progress.next_position, progress.checkpoint.starts);
  if (!ranges) co_return get_outcome(ranges);
  copy.summary +=
      fmt::format("{} MiB of segments and {} pages would be copied from site {} to site {}",
                  get_total_size(*ranges) / kMebibyte,
                  progress.page_limit.value - progress.next_page_id.value, source_site, copy.site);
  co_return Result<>();
}

// Segments without a reference are copied too: a commit after the checkpoint may reference a value before it.
Task<Result<>> SiteCopier::copy_database(Copy& copy) {
  const std::string& source_site = copy.record.configuration.primary_site;
  SiteControlState control = copy.target.control;
  CopyProgress& progress = *control.copy;
  const auto stored_ranges =
      co_await list_stored_ranges(context_, source_site, progress.next_position, progress.checkpoint.starts);
  if (!stored_ranges) co_return get_outcome(stored_ranges);
  std::span<const StreamRange> ranges = *stored_ranges;
  const uint64_t total_size =
      progress.page_limit.value * kPageSize + progress.copied_segment_size + get_total_size(ranges);
  const uint64_t max_page_count = context_.settings.copy_progress_page_count;
  while (true) {
    if (copy.options.on_progress)
      copy.options.on_progress(progress.next_page_id.value * kPageSize + progress.copied_segment_size,
                               total_size);
    Result<> outcome;
    if (progress.next_page_id < progress.page_limit) {
      const Result<std::vector<PageId>> page_ids =
          co_await list_stored_pages(context_, source_site, progress.next_page_id, progress.page_limit);
      if (!page_ids) co_return get_outcome(page_ids);
      outcome = co_await copy_pages(copy, *page_ids);
    } else if (!ranges.empty() && !is_mutation_enabled(Mutation::kSeedWithoutSegments)) {
      const std::span batch = take_ranges(ranges, kSegmentProgressFactor * max_page_count * kPageSize);
      const SegmentTransfer transfer{source_site, copy.site, copy.target.storage.view.record.revision};
      outcome = co_await transfer_ranges(context_, transfer, batch);
      progress.next_position = {batch.back().stream, batch.back().end};
      progress.copied_segment_size += get_total_size(batch);
    } else {
      co_return co_await complete_page_copy(copy, progress);
    }
    if (outcome) outcome = co_await update_target(copy, SiteRole::kEmpty, copy.record.configuration, control);
    if (!outcome) co_return make_retryable(outcome);
  }
}

// The target's checkpoint is set first, because the other sites retain redo from there.
Task<Result<>> SiteCopier::begin_seed(Copy& copy) {
  spdlog::info("starting a seed: site={}", copy.site);
  SiteControlState control{copy.record, copy.record.get_epoch_ids()};
  control.copy.emplace();
  Result<> outcome = co_await update_target(copy, SiteRole::kEmpty, copy.record.configuration, control);
  if (!outcome) co_return outcome;
  const StorageStatus& source = copy.source.storage;
  const ResetStreams request{copy.target.storage.view.record.revision, source.checkpoint, true};
  const auto response =
      co_await context_.clients.send_storage_request(copy.site, request, context_.get_request_timeout());
  if (!response) co_return make_retryable(get_outcome(response));
  control.copy = make_seed_progress(source);
  co_return co_await update_target(copy, SiteRole::kEmpty, copy.record.configuration, control);
}

Task<Result<>> SiteCopier::copy_pages(const Copy& copy, const std::vector<PageId>& page_ids) {
  const ClusterConfiguration& configuration = copy.record.configuration;
  const bool is_rewind = copy.target.control.copy->is_rewind;
  const PageTransfer transfer{configuration.primary_site,
                              copy.site,
                              configuration.database_id,
                              {copy.target.storage.view.record.revision},
                              !is_rewind};
  Result<> outcome = co_await transfer_pages(context_, transfer, page_ids);
  // A lost write of a rewind leaves a newer page, which storage detects only until it restarts.
  if (outcome && is_rewind) outcome = co_await check_transferred_pages(context_, transfer, page_ids);
  co_return make_retryable(outcome);
}

// Stores that the target's pages belong to the source's history, which must not have changed during the copy.
Task<Result<>> SiteCopier::complete_page_copy(Copy& copy, CopyProgress progress) {
  const Result<SiteStatus> source = co_await context_.clients.fetch_site_status(
      copy.record.configuration.primary_site, context_.get_request_timeout());
  if (!source) co_return tl::unexpected(source.error());
  if (!source->is_open_primary_of(copy.record) ||
      source->storage.view.storage_start_id != progress.source_start_id) {
    co_return make_error(ErrorCode::kUnavailable, "the primary changed or restarted during the copy");
  }
  // The primary may not have known of the copy yet, so the next attempt can succeed.
  if (source->storage.page_deletion_scn > progress.checkpoint.scn) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the primary deleted pages during the copy: page_deletion_scn={}",
                         source->storage.page_deletion_scn);
  }
  if (!is_redo_retained(*source, progress.checkpoint)) {
    co_return make_error(
        ErrorCode::kLimitExceeded,
        "the primary recycled redo that site {} needs during the copy; free disk space, raise redo_retention "
        "or repeat the command under less load",
        copy.site);
  }
  progress.checkpoint.page_scn_limit =
      std::max(progress.checkpoint.page_scn_limit, source->storage.checkpoint.page_scn_limit);
  if (!progress.is_rewind) progress.deletion_scn = source->storage.deletion_scn;
  progress.are_pages_copied = true;
  const SiteControlState control{copy.record, copy.record.get_epoch_ids(), 0, 0, std::move(progress)};
  co_return co_await update_target(copy, SiteRole::kEmpty, copy.record.configuration, control);
}

Task<Result<>> SiteCopier::open_standby(Copy& copy) {
  SiteControlState control = copy.target.control;
  const ResetStreams request{copy.target.storage.view.record.revision, control.copy->checkpoint, false,
                             control.copy->deletion_scn};
  const auto response =
      co_await context_.clients.send_storage_request(copy.site, request, context_.get_request_timeout());
  if (!response) co_return make_retryable(get_outcome(response));
  control.copy.reset();
  const ClusterConfiguration configuration = copy.target.get_configuration();
  co_return co_await update_target(copy, SiteRole::kStandby, configuration, control);
}

Task<Result<>> SiteCopier::attempt_rejoin(Copy& copy) {
  const SiteStatus& target = copy.target;
  const std::optional<CopyProgress> progress = target.control.copy;
  const bool is_dry_run = context_.settings.is_dry_run;
  if (target.is_empty() && !(progress && progress->is_rewind)) {
    co_return make_error(ErrorCode::kConflict, "site {0} has no database; run `redoguard seed {0}`",
                         copy.site);
  }
  if (target.is_in_epoch_of(copy.record) || (progress && progress->are_pages_copied)) {
    if (is_dry_run) copy.summary = fmt::format("site {} has nothing to drop", copy.site);
    if (progress && !is_dry_run) co_return co_await open_standby(copy);
    if (!has_redo_gap(copy.source, target)) co_return Result<>();
    co_return make_error(ErrorCode::kConflict,
                         "the primary has recycled redo that site {0} needs; run `redoguard seed {0}`",
                         copy.site);
  }
  const Result<FollowPlan> plan = plan_following(copy.record, copy.site, target);
  if (!plan) co_return tl::unexpected(plan.error());
  const bool needs_rewind = plan->needs_rewind || progress;
  const bool needs_export =
      (plan->needs_export || needs_rewind) && target.control.exported_epoch_id != copy.record.get_epoch_id();
  if (is_dry_run) {
    Result<> outcome = needs_export ? export_transactions(copy, plan->limit) : Result<>();
    if (outcome && needs_rewind) outcome = check_rewind(copy.site, target, plan->limit);
    if (!outcome) co_return outcome;
    copy.summary += fmt::format(
        "site {} would export and drop what epoch {} did not keep after SCN {}, and copy {}", copy.site,
        copy.record.configuration.epoch, plan->limit.kept.get_minimum(plan->limit.ends.size()),
        needs_rewind ? "the pages that it changed" : "no pages");
    co_return Result<>();
  }

  const ClusterConfiguration configuration = target.get_configuration();
  SiteControlState control = target.control;
  control.newest_record = copy.record;
  Result<> outcome;
  if (target.get_role() == SiteRole::kPrimary || target.get_role() == SiteRole::kStandby) {
    outcome = co_await update_target(copy, SiteRole::kClosed, configuration, control);
  } else if (needs_export) {
    outcome = export_transactions(copy, plan->limit);
    if (!outcome) co_return outcome;
    control.exported_epoch_id = copy.record.get_epoch_id();
    outcome = co_await update_target(copy, target.get_role(), configuration, control);
  } else if (needs_rewind) {
    outcome = co_await rewind_pages(copy, plan->limit);
  }
  if (!outcome) co_return outcome;
  // Without a rewind the site's coordinator does the rest.
  co_return make_error(ErrorCode::kUnavailable, "site {} has not followed epoch {}{}", copy.site,
                       copy.record.configuration.epoch,
                       target.storage.view.members.empty() ? "; none of its instances is running" : "");
}

// The site's redo stays intact until all pages are copied, so a repeated run finds the same pages.
Task<Result<>> SiteCopier::rewind_pages(Copy& copy, EpochCut limit) {
  // An interrupted rewind to a lower SCN may have copied pages of another history. Release 0.3.0 stored no
  // SCN.
  const Scn previous_scn = copy.target.control.copy.value_or(CopyProgress{}).checkpoint.scn;
  if (previous_scn != Scn{})
    clamp_cut(limit, {limit.epoch, limit.ends, ScnVector::make_uniform(previous_scn, limit.ends.size())});
  const Scn common_scn = limit.kept.get_minimum(limit.ends.size());
  // The first check precedes the change of role, so a refused site keeps a database that can be opened.
  if (Result<> validity = check_rewind(copy.site, copy.target, limit); !validity) co_return validity;
  if (!copy.target.control.copy || common_scn != previous_scn) {
    // The applier may write pages until the role changes, so the plan is made again afterwards.
    SiteControlState control = copy.target.control;
    control.copy.emplace().is_rewind = true;
    control.copy->checkpoint.scn = common_scn;
    const ClusterConfiguration configuration = copy.target.get_configuration();
    co_return co_await update_target(copy, SiteRole::kEmpty, configuration, control);
  }
  const Result<DroppedRedo> dropped =
      co_await scan_dropped_redo(context_, copy.site, copy.target.storage, limit);
  if (!dropped && dropped.error().code == ErrorCode::kNotFound) {
    co_return make_seed_refusal(copy.site, "{}", dropped.error().message);
  }
  if (!dropped) co_return tl::unexpected(dropped.error());

  // Recovery starts before the site's own checkpoint, the source's checkpoint and the dropped redo.
  CopyProgress progress{
      true, copy.source.storage.view.storage_start_id, {common_scn, dropped->starts, common_scn}};
  for (const Checkpoint* checkpoint : {&copy.target.storage.checkpoint, &copy.source.storage.checkpoint}) {
    progress.checkpoint.scn = std::min(progress.checkpoint.scn, checkpoint->scn);
    for (StreamIndex stream = 0; stream < limit.ends.size(); ++stream) {
      StreamPosition& start = progress.checkpoint.starts[stream];
      if (checkpoint->starts[stream].offset < start.offset) start = checkpoint->starts[stream];
    }
  }
  if (!is_redo_retained(copy.source, progress.checkpoint)) {
    co_return make_seed_refusal(copy.site, "the primary has recycled the redo after SCN {}",
                                progress.checkpoint.scn);
  }
  if (copy.target.storage.page_deletion_scn > progress.checkpoint.scn) {
    co_return make_seed_refusal(copy.site, "site {} has deleted pages that the redo after SCN {} may change",
                                copy.site, progress.checkpoint.scn);
  }

  spdlog::info("rewinding a site: site={} page_count={}", copy.site, dropped->page_ids.size());
  std::vector<PageId> page_ids;
  uint64_t copied_page_count = 0;
  for (const PageId page_id : dropped->page_ids) {
    page_ids.push_back(page_id);
    if (++copied_page_count < dropped->page_ids.size() &&
        page_ids.size() < context_.settings.copy_progress_page_count) {
      continue;
    }
    const Result<> outcome = co_await copy_pages(copy, page_ids);
    if (!outcome) co_return outcome;
    page_ids.clear();
    if (copy.options.on_progress)
      copy.options.on_progress(copied_page_count * kPageSize, dropped->page_ids.size() * kPageSize);
  }
  const Result<> outcome = co_await complete_page_copy(copy, progress);
  if (outcome) copy.summary += fmt::format("copied {} pages from the primary\n", copied_page_count);
  co_return outcome;
}

}  // namespace redoguard
