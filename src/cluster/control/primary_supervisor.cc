#include "cluster/control/primary_supervisor.h"

#include <spdlog/spdlog.h>

#include "cluster/control/role_rules.h"
#include "common/base/mutation.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

Task<StepResult> PrimarySupervisor::execute_step(const RoleInputs& inputs) {
  if (!inputs.get_own_status().is_verified()) co_return co_await open_site(inputs);
  return_monitor_.observe_step(inputs);
  std::optional<ClusterRecord> next = plan_record_maintenance(inputs);

  const ClusterConfiguration& configuration = inputs.record.configuration;
  if (!next && !inputs.record.promotion &&
      configuration.protection_mode == ProtectionMode::kMaximumAvailability) {
    const bool is_due = co_await is_degradation_change_due(inputs);
    // Storage that has stalled renews no membership. It may be why the standby lacks redo, and a degradation
    // would rule out the failover.
    const bool is_storage_responsive = context_.loop.get_time() - context_.member.get_renewal_time() <
                                       3 * context_.settings.membership_renewal_interval;
    if (is_due && (is_storage_responsive || configuration.is_degraded)) {
      spdlog::warn("maximum availability {} waiting for site {}",
                   configuration.is_degraded ? "resumes" : "stops", configuration.synchronous_site);
      next = inputs.record;
      next->configuration.is_degraded = !configuration.is_degraded;
    }
  }
  // A change of the term was drained for and never stored. A new version rules it out, and ends the drain.
  if (!next && inputs.get_own_status().storage.is_early_shipping_drained && !inputs.record.promotion &&
      configuration.switchover_target.empty() && context_.is_serving(inputs)) {
    next = inputs.record;
  }
  if (!next) co_return context_.get_idle_delay();
  auto task = context_.commit_record(inputs, std::move(*next));
  co_return co_await task;
}

Task<StepResult> PrimarySupervisor::change_protection(const RoleInputs& inputs, ProtectionMode mode,
                                                      const std::string& synchronous_site) {
  if (!inputs.get_own_status().is_open_primary_of(inputs.record)) {
    co_return make_error(ErrorCode::kUnavailable, "site {} is not an open primary", inputs.site);
  }
  Result<ClusterRecord> next =
      plan_protection_change(inputs.record, context_.identity.sites, mode, synchronous_site);
  if (!next) co_return tl::unexpected(next.error());
  if (encode_value(*next) == encode_value(inputs.record)) co_return Duration::zero();
  auto task = context_.commit_record(inputs, std::move(*next));
  co_return co_await task;
}

Task<StepResult> PrimarySupervisor::open_site(const RoleInputs& inputs) {
  const SiteStatus& status = inputs.get_own_status();
  const SiteMember& member = context_.member;
  if (member.get_last_view().storage_start_id != status.storage.view.storage_start_id ||
      context_.observer.get_newest_record()->get_id() != inputs.record.get_id()) {
    co_return context_.settings.retry_interval;
  }
  spdlog::info("opening the primary: epoch={}", inputs.record.configuration.epoch);
  const SetSiteVerification request{
      member.get_incarnation(),
      {inputs.record.configuration.protection_term, status.get_durable_vector().get_maximum()}};
  const auto response =
      co_await context_.clients.send_storage_request(inputs.site, request, context_.settings.storage_timeout);
  co_return get_step_result(response);
}

std::optional<ClusterRecord> PrimarySupervisor::plan_record_maintenance(const RoleInputs& inputs) {
  const ClusterRecord& record = inputs.record;
  const TimePoint now = context_.loop.get_time();
  std::optional<ClusterRecord> next;
  if (record.promotion || !record.configuration.switchover_target.empty()) return next;
  if (now >= context_.lease_holder.get_deadline()) return next;

  if (std::exchange(opened_epoch_id_, record.get_epoch_id()) != record.get_epoch_id()) {
    opened_wall_time_ = context_.loop.get_wall_time();
    opened_time_ = now;
    has_recomputed_cut_ = !record.history.back().opened_time;
  }
  if (record.is_detached && context_.is_stored(record) && context_.lease_holder.holds_stored_lease()) {
    spdlog::info("etcd holds the configuration record again");
    next = record;
    next->is_detached = false;
  } else if (!record.history.back().opened_time) {
    // The delay keeps this write from failing the first lease acquisitions of the other instances.
    if (now - opened_time_ < context_.settings.write_lease_duration / 2) return next;
    next = plan_standby_change(inputs).value_or(record);
    next->history.back().opened_time = opened_wall_time_;
  } else if (is_mutation_enabled(Mutation::kRecomputeCut) && !record.configuration.cuts.empty() &&
             !std::exchange(has_recomputed_cut_, true)) {
    next = record;
    next->configuration.cuts.back().kept = inputs.get_own_status().get_durable_vector();
  } else {
    next = plan_standby_change(inputs);
  }
  return next;
}

std::optional<ClusterRecord> PrimarySupervisor::plan_standby_change(const RoleInputs& inputs) const {
  const ClusterRecord& record = inputs.record;
  const ClusterConfiguration& configuration = record.configuration;
  std::optional<ClusterRecord> next = return_monitor_.plan_return(inputs);
  if (next || !record.is_standby_provisional ||
      configuration.protection_mode == ProtectionMode::kMaximumPerformance) {
    return next;
  }
  const SiteStatus* standby = find_site_status(inputs.statuses, configuration.synchronous_site);
  if (standby != nullptr && !return_monitor_.is_apply_check_pending() &&
      standby->storage.view.verification.protection_term == configuration.protection_term) {
    return confirm_synchronous_standby(record);
  }
  if (standby != nullptr && return_monitor_.is_barrier_expected()) return next;
  if (const auto site = find_better_standby(record, context_.identity.sites, inputs.statuses)) {
    spdlog::warn("site {} replaces site {}, which has not caught up, as the synchronous standby", *site,
                 configuration.synchronous_site);
    next = record;
    next->configuration.synchronous_site = *site;
  }
  return next;
}

Task<bool> PrimarySupervisor::is_degradation_change_due(const RoleInputs& inputs) {
  const ClusterConfiguration& configuration = inputs.record.configuration;
  const Duration timeout = context_.settings.downgrade_timeout;
  const Result<WriterStatus> writer = co_await context_.clients.send_request(
      context_.identity.site, context_.identity.instance, Service::kLog, GetWriterStatus{}, timeout);
  const TimePoint now = context_.loop.get_time();
  const bool is_continuous =
      std::exchange(observed_term_, configuration.protection_term) == configuration.protection_term &&
      now - last_sample_time_ < timeout;
  last_sample_time_ = now;
  if (!is_continuous) mismatch_start_time_.reset();
  if (!writer || writer->configuration_version != configuration.version) co_return false;
  const auto link =
      std::ranges::find(writer->links, configuration.synchronous_site, &StandbyLinkStatus::site);
  if (link == writer->links.end()) co_return false;

  // The standby's lag is the time that it takes to reach an SCN that was durable on the primary at the start.
  // A degradation for the primary's own pending writes would rule out the failover from its hanging disk.
  if (!is_continuous || link->durable.get_minimum(configuration.stream_count) >= catch_up_scn_) {
    catch_up_scn_ = inputs.get_own_status().get_watermark();
    catch_up_start_time_ = now;
  }
  Duration lag = std::max(link->silence, link->apply_stall_time);
  for (StreamIndex stream = 0; stream < configuration.stream_count; ++stream) {
    if (link->durable[stream] >= catch_up_scn_) continue;
    // The transfer of one large frame is no failure, but commits that have stopped waiting stay that way.
    const bool counts_large_frames =
        !configuration.is_degraded && stream < link->large_frame_idle_times.size();
    const Duration idle_time = counts_large_frames ? link->large_frame_idle_times[stream] : Duration::max();
    lag = std::max(lag, std::min(now - catch_up_start_time_, idle_time));
  }
  const bool admits_commits = link->is_protecting && !link->is_backlog_full;
  if (!configuration.is_degraded && is_continuous && mismatch_start_time_ && lag >= timeout &&
      now - opened_time_ >= timeout) {
    co_return true;
  }
  const bool is_healthy = admits_commits && !link->needs_seed && lag < timeout / 2;
  if (is_healthy != configuration.is_degraded) {
    mismatch_start_time_.reset();
    co_return false;
  }
  if (!mismatch_start_time_) mismatch_start_time_ = now;
  co_return now - *mismatch_start_time_ >= timeout && (configuration.is_degraded || !admits_commits);
}

}  // namespace redoguard
