#include "cluster/operator/rejoin_attempt.h"

#include <spdlog/spdlog.h>

#include "cluster/control/epoch_history.h"
#include "cluster/control/role_rules.h"
#include "cluster/operator/dropped_redo.h"
#include "common/base/mutation.h"
#include "common/protocol/stream_positions.h"

namespace redoguard {
namespace {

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
  if (status.storage.deletion_scn > get_kept_scn(limit) &&
      !is_mutation_enabled(Mutation::kRewindIgnoresDeletion)) {
    return make_seed_refusal(site, "site {} has deleted values that rows before SCN {} may reference", site,
                             status.storage.deletion_scn);
  }
  const auto starts = find_common_starts(site, status.storage, limit);
  if (!starts) return make_seed_refusal(site, "{}", starts.error().message);
  return {};
}

// The site's redo stays intact until all pages are copied, so a repeated run finds the same pages.
Task<Result<>> rewind_pages(SiteCopy& copy, EpochCut limit) {
  // An interrupted rewind to a lower SCN may have copied pages of another history. Release 0.3.0 stored no
  // SCN.
  const Scn previous_scn = copy.target.control.copy.value_or(CopyProgress{}).checkpoint.scn;
  if (previous_scn != Scn{})
    clamp_cut(limit, {limit.epoch, limit.ends, ScnVector::make_uniform(previous_scn, limit.ends.size())});
  const Scn common_scn = get_kept_scn(limit);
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
      co_await scan_dropped_redo(copy.context, copy.site, copy.target.storage, limit);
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
        page_ids.size() < copy.context.settings.copy_progress_page_count) {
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

}  // namespace

Task<Result<>> attempt_rejoin(SiteCopy& copy) {
  const SiteStatus& target = copy.target;
  const std::optional<CopyProgress> progress = target.control.copy;
  const bool is_dry_run = copy.context.settings.is_dry_run;
  if (copy.options.is_automatic && !is_automatic_export_due(copy.record, copy.site, target)) {
    co_return Result<>();
  }
  if (target.is_empty() && !(progress && progress->is_rewind)) {
    co_return make_error(ErrorCode::kConflict, "site {0} has no database; run `redoguard seed {0}`",
                         copy.site);
  }
  if (target.is_in_epoch_of(copy.record) || (progress && progress->are_pages_copied)) {
    if (Result<> outcome = download_from_target(copy); !outcome) co_return outcome;
    if (is_dry_run) copy.summary += fmt::format("site {} has nothing to drop", copy.site);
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
    Result<> outcome =
        needs_export ? get_outcome(export_from_target(copy, plan->limit)) : download_from_target(copy);
    if (outcome && needs_rewind) outcome = check_rewind(copy.site, target, plan->limit);
    if (!outcome) co_return outcome;
    copy.summary +=
        fmt::format("site {} would export and drop what epoch {} did not keep after SCN {}, and copy {}",
                    copy.site, copy.record.configuration.epoch, get_kept_scn(plan->limit),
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
    const Result<ExportReport> report = export_from_target(copy, plan->limit);
    if (!report) co_return get_outcome(report);
    control.export_file = copy.options.is_automatic ? report->file : std::string();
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

}  // namespace redoguard
