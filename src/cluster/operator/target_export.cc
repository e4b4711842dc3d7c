#include "cluster/operator/target_export.h"

#include "cluster/control/epoch_history.h"
#include "cluster/control/messages.h"
#include "common/protocol/stream_positions.h"

namespace redoguard {

std::optional<ExportPlan> find_due_export(const SiteCopy& copy, ErasureScope scope) {
  std::optional<ExportPlan> plan =
      plan_export(copy.record, copy.site, copy.target, scope, {&copy.source, !copy.lost_commit.empty()});
  const SiteControlState& control = copy.target.control;
  const bool repeats_export = copy.options.export_transactions && !copy.has_exported &&
                              control.export_file.empty() &&
                              (copy.target.get_role() == SiteRole::kClosed || control.copy);
  if (plan && plan->is_recorded && !repeats_export) return std::nullopt;
  return plan;
}

Task<Result<ExportReport>> export_from_target(SiteCopy& copy, const ExportPlan& plan) {
  const uint64_t epoch_id = copy.record.get_epoch_id();
  if (!copy.options.export_transactions) {
    copy.exported_epoch_id = epoch_id;
    co_return ExportReport{};
  }
  const uint64_t revision = copy.target.storage.view.record.revision;
  Result<ExportReport> report = copy.options.export_transactions(
      {plan.limit, copy.record.configuration.epoch, revision, false, plan.is_recorded, epoch_id});
  if (report) {
    copy.summary = report->summary + "\n";
    copy.has_exported = true;
    copy.exported_epoch_id = epoch_id;
    copy.context.restart_timeout();
  } else if (report.error().code == ErrorCode::kUnavailable) {
    // An export may take longer than the timeout, and must be repeated if the site record has changed.
    const Result<SiteStatus> target =
        co_await copy.context.clients.fetch_site_status(copy.site, copy.context.settings.request_timeout);
    if (target && target->storage.view.record.revision != revision) copy.context.restart_timeout();
  }
  co_return report;
}

Result<> download_from_target(SiteCopy& copy) {
  const std::string& stored_file = copy.target.control.export_file;
  if (!copy.options.download_export || stored_file.empty() || copy.has_exported) return {};
  // The file can be that of an earlier failover.
  if (!copy.target.is_in_epoch_of(copy.record) &&
      copy.target.control.exported_epoch_id != copy.record.get_epoch_id())
    return {};
  return copy.options.download_export(stored_file).map([&](const std::string& summary) {
    copy.summary = summary + "\n";
    copy.has_exported = true;
    copy.context.restart_timeout();
  });
}

Task<Result<>> check_void_export(const SiteCopy& copy, const EpochCut* limit) {
  const auto is_retained = [limit](const EpochCut& cut) {
    return limit != nullptr && has_reached_offsets(limit->ends, cut.ends);
  };
  if (!copy.options.export_transactions ||
      std::ranges::all_of(list_cuts_with_void_redo(copy.record, copy.site, copy.target), is_retained))
    co_return Result<>();
  const auto response = copy.context.clients.send_request(
      copy.site, {}, Service::kProcess, GetVoidExportStatus{}, copy.context.get_request_timeout());
  const Result<VoidExportStatus> status = co_await response;
  if (!status || status->epoch_id == copy.target.control.epoch_ids.back()) co_return get_outcome(status);
  co_return make_error(
      ErrorCode::kUnavailable,
      "site {0} has not exported the transactions that its promotion dropped; see `redoguard status`, "
      "or give them up with `redoguard seed {0} --discard-data --no-export`",
      copy.site);
}

bool is_comparison_due(const SiteCopy& copy) {
  return copy.options.find_lost_commit && copy.lost_commit.empty() &&
         !copy.target.has_page_that_primary_lost() &&
         copy.compared_start_id != copy.source.storage.view.storage_start_id &&
         plan_export(copy.record, copy.site, copy.target, ErasureScope::kDatabase, {.has_lost_commit = true});
}

Result<> compare_with_source(SiteCopy& copy) {
  const std::optional<ExportPlan> plan =
      plan_export(copy.record, copy.site, copy.target, ErasureScope::kDatabase, {&copy.source});
  std::optional<EpochCut> limit = plan ? plan->limit : std::nullopt;
  if (const Result<FollowPlan> following = plan_following(copy.record, copy.site, copy.target))
    limit = following->limit;
  // An export without a limit has every row in any case.
  if (!plan || plan->limit) {
    Result<std::string> lost_commit =
        copy.options.find_lost_commit(copy.record.configuration.primary_site, limit);
    if (!lost_commit) return make_retryable(get_outcome(lost_commit));
    copy.lost_commit = std::move(*lost_commit);
    copy.context.restart_timeout();
  }
  copy.compared_start_id = copy.source.storage.view.storage_start_id;
  return {};
}

}  // namespace redoguard
