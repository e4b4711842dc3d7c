#include "cluster/operator/rejoin_attempt.h"

#include <spdlog/spdlog.h>

#include "cluster/control/epoch_history.h"
#include "cluster/control/role_rules.h"
#include "cluster/operator/dropped_redo.h"
#include "cluster/operator/target_export.h"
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
Result<> check_rewind(const std::string& site, const SiteStatus& status, Scn common_scn) {
  if (status.storage.checkpoint.page_scn_limit > status.get_watermark()) {
    return make_seed_refusal(site, "site {} holds copied pages that are newer than its redo", site);
  }
  if (status.has_page_that_primary_lost())
    return make_seed_refusal(site, "site {} holds a commit that the disk of its primary lost", site);
  // Storage would not return the copied pages either.
  for (const CorruptionKind kind : {CorruptionKind::kIncompletePageScnIndex, CorruptionKind::kLostPageScn}) {
    if (const Corruption* corruption = status.storage.corruptions.find_corruption(kind))
      return make_seed_refusal(site, "site {} is damaged: {}", site, corruption->message);
  }
  // A dropped transaction may have removed the last reference to a segment.
  if (status.storage.deletion_scn > common_scn && !is_mutation_enabled(Mutation::kRewindIgnoresDeletion)) {
    return make_seed_refusal(site, "site {} has deleted values that rows before SCN {} may reference", site,
                             status.storage.deletion_scn);
  }
  return {};
}

// The target erases its redo after `checkpoint` and receives it again, so the primary's copy must be intact.
Task<Result<>> check_source_redo(const SiteCopy& copy, const Checkpoint& checkpoint,
                                 std::vector<StreamPosition> ends) {
  Result<> outcome = make_error(ErrorCode::kNotFound, "recycled");
  if (is_redo_retained(copy.source, checkpoint)) {
    outcome = co_await copy.reader->verify_frames(checkpoint.starts, ends);
  }
  // After another promotion, a start need not be a frame boundary.
  if (!outcome &&
      (outcome.error().code == ErrorCode::kNotFound || outcome.error().code == ErrorCode::kInvalidArgument))
    co_return make_seed_refusal(copy.site, "the primary has recycled the redo after SCN {}", checkpoint.scn);
  co_return explain_source_corruption(copy, outcome);
}

struct RewindPlan {
  Scn common_scn;
  CopyProgress progress;
  std::vector<PageId> page_ids;  // Ascending.
};

// Makes every check of a rewind and changes nothing, so a refused site keeps a database that can be opened.
// The site's redo stays intact until all pages are copied, so a repeated run finds the same pages.
Task<Result<RewindPlan>> plan_rewind(SiteCopy& copy, EpochCut limit) {
  // An interrupted rewind to a lower SCN may have copied pages of another history. Release 0.3.0 stored no
  // SCN.
  const Scn previous_scn = copy.target.control.copy.value_or(CopyProgress{}).checkpoint.scn;
  if (previous_scn != Scn{})
    clamp_cut(limit, {limit.epoch, limit.ends, ScnVector::make_uniform(previous_scn, limit.ends.size())});
  const Scn common_scn = get_kept_scn(limit);
  Result<> outcome = check_rewind(copy.site, copy.target, common_scn);
  if (outcome) outcome = co_await check_void_export(copy);
  if (!outcome) co_return tl::unexpected(outcome.error());
  const auto starts = find_common_starts(copy.site, copy.target.storage, limit);
  if (!starts) co_return make_seed_refusal(copy.site, "{}", starts.error().message);
  const Result<DroppedRedo> dropped = co_await scan_dropped_redo(copy.context, copy.site, copy.target.storage,
                                                                 limit, *starts, kRewindReaderName);
  if (!dropped &&
      (dropped.error().code == ErrorCode::kNotFound || dropped.error().code == ErrorCode::kCorruption)) {
    co_return make_seed_refusal(copy.site, "{}", dropped.error().message);
  }
  if (!dropped) co_return tl::unexpected(dropped.error());

  // An earlier plan may have verified other pages.
  open_source(copy);
  const Result<StorageStatus> held_status = co_await copy.reader->acquire_hold(HoldScope::kRetainedRedo);
  if (!held_status) co_return tl::unexpected(held_status.error());
  // Recovery starts before the site's own checkpoint, the source's checkpoint and the dropped redo.
  RewindPlan plan{
      common_scn,
      {true, copy.source.storage.view.storage_start_id, {common_scn, dropped->starts, common_scn}},
      {dropped->page_ids.begin(), dropped->page_ids.end()}};
  Checkpoint& checkpoint = plan.progress.checkpoint;
  for (const Checkpoint* other : {&copy.target.storage.checkpoint, &copy.source.storage.checkpoint}) {
    checkpoint.scn = std::min(checkpoint.scn, other->scn);
    for (StreamIndex stream = 0; stream < limit.ends.size(); ++stream) {
      StreamPosition& start = checkpoint.starts[stream];
      if (other->starts[stream].offset < start.offset) start = other->starts[stream];
    }
  }
  if (copy.target.storage.page_deletion_scn > checkpoint.scn) {
    co_return make_seed_refusal(copy.site, "site {} has deleted pages that the redo after SCN {} may change",
                                copy.site, checkpoint.scn);
  }
  const std::vector<StreamPosition> tails = copy.source.get_tails();
  outcome = co_await check_source_redo(copy, checkpoint, tails);
  if (!outcome) co_return tl::unexpected(outcome.error());
  outcome = co_await copy.reader->verify_pages(plan.page_ids);
  if (!outcome) co_return tl::unexpected(explain_source_corruption(copy, outcome).error());
  outcome = co_await copy.reader->select_checkpoint(checkpoint);
  if (!outcome && outcome.error().code == ErrorCode::kCorruption)
    co_return make_seed_refusal(copy.site, "{}", outcome.error().message);
  if (!outcome) co_return tl::unexpected(outcome.error());
  // The checks can take long enough for the primary to change.
  const Result<SiteStatus> source = co_await fetch_valid_source(copy);
  if (!source) co_return tl::unexpected(explain_source_corruption(copy, get_outcome(source)).error());
  if (!plan.page_ids.empty() && may_hold_lost_commit(copy.target, copy.source)) {
    co_return make_seed_refusal(
        copy.site,
        "the primary's pages were accepted with discard-page-scns, and may lack commits that site {} holds",
        copy.site);
  }
  co_return plan;
}

Task<Result<>> copy_changed_pages(SiteCopy& copy, const std::vector<PageId>& page_ids) {
  for (auto next = page_ids.begin(); next != page_ids.end();) {
    const auto end =
        next + std::min<ptrdiff_t>(copy.context.settings.copy_progress_page_count, page_ids.end() - next);
    const std::vector batch(std::exchange(next, end), end);
    const Result<> outcome = co_await copy_pages(copy, batch);
    if (!outcome) co_return outcome;
    if (copy.options.on_progress)
      copy.options.on_progress((next - page_ids.begin()) * kPageSize, page_ids.size() * kPageSize);
  }
  co_return Result<>();
}

// The target is closed or empty, so its redo and its checkpoint stay as the plan found them.
Task<Result<>> rewind_pages(SiteCopy& copy, const EpochCut& limit) {
  const Result<RewindPlan> plan = co_await plan_rewind(copy, limit);
  if (!plan) co_return get_outcome(plan);
  spdlog::info("rewinding a site: site={} page_count={}", copy.site, plan->page_ids.size());
  const ClusterConfiguration configuration = copy.target.get_configuration();
  const SiteControlState initial_control = copy.target.control;
  SiteControlState control = initial_control;
  control.copy.emplace().is_rewind = true;
  control.copy->checkpoint.scn = plan->common_scn;
  Result<> outcome;
  if (!initial_control.copy && !plan->page_ids.empty()) {
    outcome = co_await copy_first_page(copy, control, plan->page_ids.front());
  } else if (initial_control.copy && initial_control.copy->checkpoint.scn != plan->common_scn) {
    outcome = co_await update_target(copy, SiteRole::kEmpty, configuration, control);
  }
  if (!outcome) co_return outcome;
  outcome = co_await copy_changed_pages(copy, plan->page_ids);
  if (!outcome) co_return outcome;
  outcome = co_await complete_page_copy(copy, plan->progress);
  if (outcome) copy.summary += fmt::format("copied {} pages from the primary\n", plan->page_ids.size());
  co_return outcome;
}

// The site's coordinator may truncate as soon as the export is recorded.
Task<Result<>> export_dropped_transactions(SiteCopy& copy, const ExportPlan& plan) {
  const Result<> outcome = co_await check_void_export(copy, &*plan.limit);
  if (!outcome) co_return outcome;
  const Result<ExportReport> report = co_await export_from_target(copy, plan);
  if (!report) co_return get_outcome(report);
  const ClusterConfiguration configuration = copy.target.get_configuration();
  SiteControlState control = copy.target.control;
  control.newest_record = copy.record;
  control.export_file = copy.options.is_automatic ? report->file : std::string();
  control.exported_epoch_id = copy.exported_epoch_id;
  co_return co_await update_target(copy, copy.target.get_role(), configuration, control);
}

// The end of a rewind erases the target's redo without an export, and keeps the copied pages.
Result<> check_rewind_epoch(const SiteCopy& copy) {
  if (!plan_export(copy.record, copy.site, copy.target, ErasureScope::kDroppedTail)) return {};
  return make_seed_refusal(
      copy.site, "the interrupted rejoin of site {} keeps transactions that epoch {} may have dropped",
      copy.site, copy.record.configuration.epoch);
}

// An interrupted command may have made the plan long ago.
Task<Result<>> finish_rewind(SiteCopy& copy) {
  if (Result<> validity = check_rewind_epoch(copy); !validity) co_return validity;
  const std::vector<StreamPosition> tails = copy.target.get_tails();
  const Result<> outcome = co_await check_source_redo(copy, copy.target.control.copy->checkpoint, tails);
  if (!outcome || copy.context.settings.is_dry_run) co_return outcome;
  co_return co_await open_standby(copy);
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
    if (progress) co_return co_await finish_rewind(copy);
    if (!has_redo_gap(copy.source, target)) co_return Result<>();
    co_return make_error(ErrorCode::kConflict,
                         "the primary has recycled redo that site {0} needs; run `redoguard seed {0}`",
                         copy.site);
  }
  const Result<FollowPlan> plan = plan_following(copy.record, copy.site, target);
  if (!plan) co_return tl::unexpected(plan.error());
  const bool needs_rewind = plan->needs_rewind || progress;
  const std::optional<ExportPlan> due_export = find_due_export(copy, ErasureScope::kDroppedTail);
  if (is_dry_run) {
    Result<ExportReport> report;
    if (due_export) report = co_await export_from_target(copy, *due_export);
    Result<> outcome = due_export ? get_outcome(report) : download_from_target(copy);
    if (outcome && needs_rewind) {
      const Result<RewindPlan> rewind = co_await plan_rewind(copy, plan->limit);
      outcome = get_outcome(rewind);
    }
    if (!outcome) co_return outcome;
    copy.summary +=
        fmt::format("site {} would export and drop what epoch {} did not keep after SCN {}, and copy {}",
                    copy.site, copy.record.configuration.epoch, get_kept_scn(plan->limit),
                    needs_rewind ? "the pages that it changed" : "no pages");
    co_return Result<>();
  }

  Result<> outcome;
  if (is_target_open(copy)) {
    outcome = co_await close_target(copy);
  } else if (due_export) {
    outcome = co_await export_dropped_transactions(copy, *due_export);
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
